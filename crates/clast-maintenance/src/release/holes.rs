//! Asks the holders which marked ranges their files lack.
//!
//! A recovery does not audit every file, so an entry can list files for a range that its lost history released.

use clast_planner::{NodeId, RangeSet, SlotFileId, Topology, Volume};
use clast_runtime::audit::{AUDIT_TIMEOUT, AuditSubject, audit_batch, get_batch_length};
use clast_runtime::cluster::ClusterHandle;
use futures::future::join_all;

/// Returns `volume` with what its slots and retained files lack in `ranges`. A file that gives no
/// answer, or has a read error, keeps its records (I11).
pub(super) async fn add_audited_holes(
    cluster: &ClusterHandle,
    topology: &Topology,
    volume: &Volume,
    ranges: &RangeSet,
) -> Volume {
    let find_holes = async |slot_file: SlotFileId, node: NodeId, ranges: RangeSet| {
        let mut holes = RangeSet::default();
        let Some(node) = topology.get_node(node).filter(|node| node.is_up()) else {
            return holes;
        };
        let subject = AuditSubject {
            slot_file,
            ..AuditSubject::for_slot(volume, slot_file.slot, node)
        };
        let length = get_batch_length(cluster.profile);
        for mut range in Vec::from_iter(ranges.iter()) {
            while !range.is_empty() {
                let audit = audit_batch(cluster, &subject, range.clone(), length, AUDIT_TIMEOUT);
                let Ok((report, _)) = audit.await else {
                    return holes;
                };
                range.start = report.end;
                if !report.has_read_errors {
                    holes.extend(report.damaged);
                }
            }
        }
        holes
    };
    let slot_audits = Vec::from_iter(volume.iter_slots().map(|(index, slot)| {
        let listed_ranges = ranges.difference(&slot.damaged);
        find_holes(volume.get_slot_file(index), slot.node, listed_ranges)
    }));
    let file_audits = Vec::from_iter(volume.retained_files.iter().map(|file| {
        let listed_ranges = ranges.intersection(&file.ranges);
        find_holes(file.get_id(volume.id), file.node, listed_ranges)
    }));
    let mut audited = volume.clone();
    for (slot, holes) in audited.slots.iter_mut().zip(join_all(slot_audits).await) {
        slot.damaged.extend(holes.iter());
    }
    for (file, holes) in (audited.retained_files.iter_mut()).zip(join_all(file_audits).await) {
        file.ranges = file.ranges.difference(&holes);
    }
    audited
}
