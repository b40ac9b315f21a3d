//! A replica's persistent state, and openraft's storage traits on top of it.

mod activity;
mod ballast;
mod damage;
mod digest;
mod export;
#[cfg(feature = "fault-injection")]
mod faults;
mod file;
mod import;
mod log;
mod log_check;
mod log_writer;
mod scrub;
mod sequence;
mod snapshot;
mod space;
mod state;
mod store;
#[cfg(test)]
mod tests;
mod uncached;
mod view;
mod watermark;

pub(crate) use activity::{Activity, OperationKind, STALL_TIMEOUT};
pub(crate) use ballast::{BALLAST_FILE, release_ballast, resize_ballast};
pub(crate) use damage::Severity;
pub(crate) use digest::{ComparisonStep, RangeDigest, RowRange};
pub(crate) use export::{Export, ExportDescription, RowChunk};
pub(crate) use file::{
    add_missing_checksum, create_directory, move_directory, probe_write, read_file, remove_file,
    write_file,
};
pub(crate) use import::{Import, ImportProgress};
pub(crate) use log::LogStore;
pub(crate) use scrub::{list_directory, measure_tables, verify_files};
pub(crate) use snapshot::{SnapshotData, SnapshotReader, SnapshotReceiver};
pub(crate) use space::{REPLICAS_DIRECTORY, measure_allocated_size};
pub(crate) use state::StateStore;
pub(crate) use store::Store;
pub use store::StoreError;
pub(crate) use uncached::evict_file;
pub use view::{ReadView, Transaction};
pub(crate) use watermark::{has_logged_entries, read_acknowledged_log_id};
