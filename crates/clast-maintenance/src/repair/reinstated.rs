//! Audits a slot's file that a recovery has reinstated, before its replacement is deleted.
//!
//! A recovery keeps the old entry of a slot whose holder is absent. The lost history may have found
//! that file damaged and replaced it, and the replacement is then the only trace of the finding.

use clast_metadata::ClusterView;
use clast_planner::SlotFileId;
use clast_protocol::IoClass;
use clast_runtime::audit::{AUDIT_TIMEOUT, get_batch_length};
use clast_runtime::cluster::ClusterHandle;

use super::salvage::CollectError;
use crate::integrity::{FindingCounters, ObservedSlot};

/// Succeeds unless `superseded_file` is from before a recovery and newer than its slot's current file,
/// and that file does not pass an audit. Commits any damage.
pub(super) async fn verify_reinstated_file(
    cluster: &ClusterHandle,
    finding_counters: &FindingCounters,
    view: &ClusterView,
    superseded_file: SlotFileId,
) -> Result<(), CollectError> {
    let SlotFileId {
        slot, generation, ..
    } = superseded_file;
    let Some(volume) = view.get_volume(superseded_file.volume).filter(|volume| {
        generation.get_recovery_epoch() < view.next_generation().get_recovery_epoch()
            && (volume.slots.get(slot.as_usize())).is_some_and(|slot| slot.generation < generation)
    }) else {
        return Ok(());
    };
    let observed = ObservedSlot {
        cluster,
        finding_counters,
        view,
        volume,
        slot,
        class: IoClass::Background,
    };
    let batch_length = get_batch_length(cluster.profile);
    for mut range in volume.released.find_gaps(0..volume.committed_length) {
        while !range.is_empty() {
            let inspection = observed
                .inspect_range(range.clone(), batch_length, AUDIT_TIMEOUT)
                .await?;
            match inspection {
                // A concurrent release leaves no progress, and needs a new view.
                Some(inspection)
                    if inspection.damaged.is_empty() && inspection.end > range.start =>
                {
                    range.start = inspection.end;
                }
                _ => return Err(CollectError::UnverifiedSlot),
            }
        }
    }
    Ok(())
}
