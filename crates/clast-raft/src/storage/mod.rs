//! A replica's persistent state, and openraft's log storage on top of it.

mod activity;
mod ballast;
mod damage;
mod digest;
mod error;
mod export;
#[cfg(feature = "fault-injection")]
mod faults;
mod file;
mod import;
mod log;
mod log_check;
mod log_writer;
mod open;
mod scrub;
mod sequence;
mod snapshot;
mod space;
mod store;
#[cfg(test)]
mod tests;
mod uncached;
mod view;
mod watermark;

pub(crate) use activity::{Activity, OperationKind, STALL_TIMEOUT};
pub(crate) use ballast::{BALLAST_FILE, release_ballast, resize_ballast};
pub(crate) use digest::{COMPARISON_KEY, RangeDigest};
pub(crate) use error::Severity;
pub use error::StoreError;
pub(crate) use export::{Export, ExportDescription, RowChunk};
pub(crate) use file::{
    add_missing_checksum, create_directory, move_directory, probe_write, read_file, remove_file,
    write_file,
};
pub(crate) use import::{Import, ImportProgress};
pub(crate) use log::LogStore;
pub(crate) use scrub::{list_directory, measure_tables, verify_files};
pub(crate) use snapshot::{
    APPLIED_LOG_ID_KEY, MEMBERSHIP_KEY, SnapshotData, SnapshotReader, SnapshotReceiver,
    read_snapshot_meta,
};
pub(crate) use space::{REPLICAS_DIRECTORY, measure_allocated_size};
pub(crate) use store::Store;
pub(crate) use uncached::evict_file;
pub use view::{ReadView, Transaction};
pub(crate) use watermark::{has_logged_entries, read_acknowledged_log_id};
