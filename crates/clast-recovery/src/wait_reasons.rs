//! Decides whether a volume must stay unreconciled, and explains that to the operator.

use std::collections::BTreeMap;
use std::sync::Arc;

use clast_metadata::ClusterView;
use clast_planner::{Membership, Node, Topology, VolumeId};
use clast_runtime::names::format_names;
use parking_lot::Mutex;

use crate::reconcile::{Evidence, Reconciled};

const MAX_EXPLAINED_VOLUME_COUNT: usize = 5;

/// Why the last attempt left a volume unreconciled.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum WaitReason {
    #[error("no node has shown the file that these slots had before the recovery: {0}")]
    MissingFiles(String),
    #[error("these nodes do not answer or have a disk that is out of use: {0}")]
    AbsentNodes(String),
    #[error("a decodable range could not be read")]
    UnreadRange,
    #[error("a decodable waveform index could not be read")]
    UnreadIndex,
    #[error("the last attempt failed: {0}")]
    Failure(String),
}

/// The reasons of the volumes that this gateway reconciles.
#[derive(Clone, Default)]
pub struct WaitReasons(pub(crate) Arc<Mutex<BTreeMap<VolumeId, WaitReason>>>);

/// Returns the status notice about unreconciled volumes, if there are any.
pub fn describe_unreconciled_volumes(reasons: &WaitReasons, view: &ClusterView) -> Option<String> {
    let volumes = Vec::from_iter(view.volumes().filter(|volume| volume.is_awaiting_files()));
    let ids = format_names(&Vec::from_iter(
        volumes.iter().map(|volume| volume.id.to_string()),
    ))?;
    let mut notice = format!(
        "Slot files that a recovery could not reach may hold more of these volumes: {ids}. Start \
         any node that still has its disks from before the recovery. If none can return, run \
         `clast volume finalize ID`."
    );
    let reasons = reasons.0.lock();
    let explanations = volumes.iter().filter_map(|volume| {
        let reason = reasons.get(&volume.id)?;
        Some(format!(" Volume {} waits because {reason}.", volume.id))
    });
    notice.extend(explanations.take(MAX_EXPLAINED_VOLUME_COUNT));
    Some(notice)
}

fn iter_members(topology: &Topology) -> impl Iterator<Item = &Node> {
    (topology.nodes()).filter(|node| node.membership != Membership::Removed)
}

/// Names the nodes that may have slot files which `evidence` lacks, if there are any.
pub(crate) fn find_absent_nodes(topology: &Topology, evidence: &Evidence) -> Option<WaitReason> {
    let absent_nodes = iter_members(topology).filter(|node| {
        !evidence.listed_nodes.contains(&node.id)
            || (node.disks.entries.iter()).any(|disk| !disk.state.is_serving())
    });
    format_names(absent_nodes.map(|node| &node.name)).map(WaitReason::AbsentNodes)
}

/// Returns `None` if no file can return that would make more of the volume decodable.
pub(crate) fn find_awaited_files(
    topology: &Topology,
    evidence: &Evidence,
    reconciled: &Reconciled,
) -> Option<WaitReason> {
    if !reconciled.is_provisional {
        return None;
    }
    let slots = Vec::from_iter(reconciled.awaited_slots.iter().map(usize::to_string));
    format_names(&slots)
        .filter(|_| !was_never_written(topology, evidence, reconciled))
        .map(WaitReason::MissingFiles)
        .or_else(|| find_absent_nodes(topology, evidence))
}

/// Returns whether the volume's files were never created, provided that no node is absent.
///
/// A committed record is on every holder (I2). No file has one here, and whichever nodes were the
/// holders, more of them than the tolerance still have files from the volume's recovery epoch or before.
fn was_never_written(topology: &Topology, evidence: &Evidence, reconciled: &Reconciled) -> bool {
    let emptied_nodes = iter_members(topology).filter(|node| {
        (evidence.oldest_generations.get(&node.id))
            .is_none_or(|oldest| oldest.get_recovery_epoch() > evidence.id.get_recovery_epoch())
    });
    let (profile, files) = (evidence.profile, &evidence.files);
    reconciled.volume.committed_length == 0
        && files.iter().all(|file| file.runs.is_empty())
        && (evidence.listed_files.iter()).all(|&id| files.iter().any(|file| file.id == id))
        && emptied_nodes.count() + profile.tolerance() < profile.min_slot_count()
}
