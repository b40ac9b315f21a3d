//! What is left on the nodes that are being drained or removed.

use std::collections::BTreeMap;

use bytesize::ByteSize;
use clast_metadata::ClusterView;
use clast_planner::{NodeId, VolumeId};

use super::summary::DrainReport;
use super::{StatusReport, format_count};

/// Visits every slot if any node is draining. `report` supplies the nodes, Raft groups and stuck volumes.
pub(super) fn describe_drains(report: &StatusReport, view: &ClusterView) -> Vec<DrainReport> {
    let byte_counts = count_remaining_bytes(view);
    let is_known = report.is_metadata_available() && !report.has_lost_history();
    let nodes = report.nodes.iter().filter(|node| !node.is_active());
    Vec::from_iter(nodes.filter_map(|node| {
        let id = view.topology().find_node(&node.name)?.id;
        let (remaining_bytes, raft_group_count) =
            (*byte_counts.get(&id)?, report.count_votes(node));
        let stuck_volume = report.stuck_volumes.iter().find(|stuck| {
            view.get_volume(VolumeId(stuck.id))
                .is_some_and(|volume| volume.iter_nodes().any(|holder| holder == id))
        });
        let obstacles = [
            (node.slot_count > 0).then(|| {
                format!(
                    "{} ({}) left to move",
                    format_count(node.slot_count, "slot"),
                    ByteSize(remaining_bytes)
                )
            }),
            (node.retained_file_count > 0).then(|| {
                format!(
                    "holds {}",
                    format_count(node.retained_file_count, "retained file")
                )
            }),
            (raft_group_count > 0).then(|| {
                format!(
                    "votes in {} until another node can take over",
                    format_count(raft_group_count, "Raft group")
                )
            }),
            stuck_volume.map(|stuck| format!("blocked by volume {}: {}", stuck.id, stuck.reason)),
            (!is_known).then(|| "not confirmed by the metadata".to_owned()),
        ];
        let obstacles = Vec::from_iter(obstacles.into_iter().flatten());
        Some(DrainReport {
            node: node.name.clone(),
            remaining_bytes,
            raft_group_count,
            is_safe_to_stop: obstacles.is_empty(),
            summary: match (obstacles.is_empty(), node.is_up) {
                (true, true) => "safe to stop".into(),
                (true, false) => "drained and stopped".into(),
                (false, _) => obstacles.join("; "),
            },
        })
    }))
}

fn count_remaining_bytes(view: &ClusterView) -> BTreeMap<NodeId, u64> {
    let nodes = view.topology().nodes().filter(|node| node.is_draining());
    let mut byte_counts = BTreeMap::from_iter(nodes.map(|node| (node.id, 0)));
    if byte_counts.is_empty() {
        return byte_counts;
    }
    for volume in view.volumes() {
        for slot in &volume.slots {
            if let Some(byte_count) = byte_counts.get_mut(&slot.node) {
                *byte_count += volume.get_stored_length();
            }
        }
    }
    byte_counts
}
