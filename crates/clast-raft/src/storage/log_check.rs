//! Checks, when a store is opened, that its log has no gap and continues its state.

use fjall::Keyspace;
use openraft::LogIdOptionExt;

use super::log_writer::{PURGED_KEY, build_entry_key, scan_entries};
use super::store::read_value;
use super::{ReadView, StoreError};
use crate::types::LogId;

/// Reads every key of `log` unless it `has_batch_numbers`, which show a gap by themselves.
pub(super) fn check_log(
    log: &Keyspace,
    state: &ReadView,
    has_batch_numbers: bool,
) -> Result<(), StoreError> {
    let first_index = read_value::<LogId>(log, PURGED_KEY)?.next_index();
    if first_index > state.applied_index + 1 {
        return Err(StoreError::Corrupt(format!(
            "the state ends at index {}, but the log starts at index {first_index}",
            state.applied_index
        )));
    }
    if !has_batch_numbers {
        for (index, row) in (first_index..).zip(scan_entries(log, first_index..u64::MAX)) {
            if *row.key()? != build_entry_key(index) {
                return Err(StoreError::Corrupt(format!("the log lacks entry {index}")));
            }
        }
    }
    Ok(())
}
