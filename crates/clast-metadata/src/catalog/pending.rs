//! The pending changes of a shard, and an index that lists them.
//!
//! Every write deletes a row of [`PENDING_CHANGES`], and the store keeps that tombstone until a
//! compaction into its last level. A scan of the table would visit them all, so its cost would grow
//! with the shard. The index has at most 256 rows, which are never deleted.

use clast_raft::{ReadView, Transaction};

use super::publication::PendingChange;
use super::schema::{PENDING_CHANGES, PENDING_NAMES};
use crate::FileName;
use crate::error::Outcome;
use crate::table::Key;

/// Returns the key of the row of [`PENDING_NAMES`] that lists `name`.
fn compute_partition(name: &FileName) -> u8 {
    blake3::hash(&name.to_key_bytes()).as_bytes()[0]
}

/// Makes `change` the pending change of its key.
pub(super) fn put_pending(transaction: &mut Transaction, change: &PendingChange) -> Outcome<()> {
    let name = change.manifest.get_name();
    PENDING_CHANGES.put(transaction, &name, change)?;
    let partition = compute_partition(&name);
    let mut names = (PENDING_NAMES.get(transaction, partition)?).unwrap_or_default();
    names.insert(name);
    PENDING_NAMES.put(transaction, partition, &names)
}

/// Removes the pending change of the key `name`, if it has one.
pub(super) fn delete_pending(transaction: &mut Transaction, name: &FileName) -> Outcome<()> {
    let partition = compute_partition(name);
    let mut names = (PENDING_NAMES.get(transaction, partition)?).unwrap_or_default();
    if names.remove(name) {
        PENDING_NAMES.put(transaction, partition, &names)?;
        PENDING_CHANGES.delete(transaction, name)?;
    }
    Ok(())
}

/// Returns up to `limit` keys that have a pending change, in an arbitrary but fixed order.
pub(super) fn list_pending_names(view: &ReadView, limit: usize) -> Outcome<Vec<FileName>> {
    let mut names = Vec::new();
    for partition in PENDING_NAMES.scan_prefix(view, (), ())? {
        names.extend(partition?.into_iter().take(limit - names.len()));
        if names.len() == limit {
            break;
        }
    }
    Ok(names)
}
