//! Chooses between two files of one slot on different disks.
//!
//! The file of a volume without records is created again while its disk has failed, and that disk
//! can return later.

use std::sync::Arc;

use super::SlotFile;
use super::condition::Condition;

/// Makes the more advanced of `current` and `found` the current one. Neither has had a restart check.
pub(super) fn merge_initial_file(current: &mut Arc<SlotFile>, mut found: Arc<SlotFile>) {
    if is_behind(current, &found) {
        std::mem::swap(current, &mut found);
    }
    delete_if_obsolete(found, current);
}

/// Keeps `current`, which is served, unless it is invalid and `returned` is more advanced. Its loss has
/// been reported by then, so only audits and repairs may read `returned`.
pub(super) fn merge_returned_file(current: &mut Arc<SlotFile>, mut returned: Arc<SlotFile>) {
    if current.get_condition() == Condition::Invalid && is_behind(current, &returned) {
        let reason = "an outdated file of its slot was found before its disk returned";
        returned.degrade_condition(Condition::Invalid, &reason);
        std::mem::swap(current, &mut returned);
    }
    delete_if_obsolete(returned, current);
}

fn is_behind(file: &SlotFile, other: &SlotFile) -> bool {
    (file.get_write_epoch(), file.length()) < (other.get_write_epoch(), other.length())
}

/// Deletes `unused` if it is intact and has no records (I10) and an older write epoch than `current` (I9).
/// A restart without the disk of `current` would otherwise take it for that file, and report a loss.
fn delete_if_obsolete(unused: Arc<SlotFile>, current: &SlotFile) {
    // The length of a file that failed to load may be unknown.
    if !unused.is_lost()
        && unused.length() == 0
        && unused.get_write_epoch() < current.get_write_epoch()
    {
        unused.queue().clone().spawn_control(move || {
            if let Err(error) = unused.delete_file() {
                tracing::warn!(slot_file = ?unused.id(), %error, "cannot delete an obsolete slot file");
            }
        });
    }
}

#[cfg(test)]
mod tests;
