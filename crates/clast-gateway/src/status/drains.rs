//! What is left on the nodes and disks that are being drained, and which nodes have been removed.

use std::collections::BTreeMap;
use std::time::Duration;

use clast_metadata::{ClusterView, NodeRemoval};
use clast_planner::{
    DiskDrain, DiskDrainState, DiskId, DiskState, Generation, Node, NodeId, Timestamp, VolumeId,
};

use super::move_rates::{Direction, MoveRates};
use super::moves::compute_percent_done;
use super::summary::{DrainReport, MoveProgress, RemovalReport};
use super::{NodeReport, StatusReport, format_count};

/// How long a finished removal is reported.
const REMOVAL_DISPLAY_DURATION: Duration = Duration::from_hours(7 * 24);

/// What the volume table lists on one node or disk.
#[derive(Default)]
struct Remainder {
    slot_count: usize,
    byte_count: u64,
    transfer_count: usize,
    /// The slots that cannot move, because their volume lacks a slot.
    degraded_count: usize,
    /// Retained, salvaged and staged files. Counted only for a disk.
    other_file_count: usize,
    /// The first of its volumes that is stuck.
    stuck_volume: Option<String>,
}

/// By node and disk. `None` stands for the whole node.
type Remainders = BTreeMap<NodeId, BTreeMap<Option<DiskId>, Remainder>>;

/// Returns the drains of nodes and those of disks. Visits every slot if there is one. `report` supplies
/// the nodes, Raft groups and stuck volumes.
pub(super) fn describe_drains(
    report: &StatusReport,
    view: &ClusterView,
    rates: &MoveRates,
) -> (Vec<DrainReport>, Vec<DrainReport>) {
    let remainders = count_remainders(report, view);
    let (mut node_drains, mut disk_drains) = (Vec::new(), Vec::new());
    for (&id, remainders) in &remainders {
        let Some(node) = view.topology().get_node(id) else {
            continue;
        };
        let Some(node_report) = report.nodes.iter().find(|entry| entry.name == node.name) else {
            continue;
        };
        for (disk, remainder) in remainders {
            let drain = Drain {
                report,
                node,
                node_report,
                remainder,
                rates,
            };
            match disk {
                None => node_drains.push(drain.describe_node()),
                Some(disk) => disk_drains.extend(drain.describe_disk(*disk)),
            }
        }
    }
    (node_drains, disk_drains)
}

/// Describes those of `removals` that are recent.
pub(super) fn describe_removals(removals: Vec<NodeRemoval>, now: Timestamp) -> Vec<RemovalReport> {
    let removals = (removals.into_iter())
        .filter(|removal| now.saturating_duration_since(removal.time) < REMOVAL_DISPLAY_DURATION);
    Vec::from_iter(removals.map(|NodeRemoval { name, time }| {
        let time = humantime::format_rfc3339_seconds(time.into()).to_string();
        RemovalReport {
            node: name,
            summary: format!("removed at {time}; safe to switch off"),
            time,
        }
    }))
}

/// The drain of `node`, or of one of its disks.
struct Drain<'a> {
    report: &'a StatusReport,
    node: &'a Node,
    node_report: &'a NodeReport,
    remainder: &'a Remainder,
    rates: &'a MoveRates,
}

impl Drain<'_> {
    fn describe_node(&self) -> DrainReport {
        let (slot_count, file_count) = (
            self.node_report.slot_count,
            self.node_report.retained_file_count,
        );
        let mut progress = self.describe_moves(slot_count, self.node.initial_drain_slot_count);
        (progress.obstacles).extend(
            (file_count > 0)
                .then(|| format!("holds {}", format_count(file_count, "retained file"))),
        );
        let final_summary = if self.node.is_up() {
            "safe to stop"
        } else {
            "drained and stopped"
        };
        self.build_report(
            progress,
            self.report.count_votes(self.node_report),
            final_summary,
        )
    }

    fn describe_disk(&self, id: DiskId) -> Option<DrainReport> {
        let (disk, drain) = (self.node.disks.find_disk(id)?, &self.node.disks.drains[&id]);
        let Remainder {
            slot_count,
            other_file_count,
            ..
        } = *self.remainder;
        let mut progress = self.describe_moves(slot_count, Some(drain.files.len()));
        let is_gone = matches!(disk.state, DiskState::Failed | DiskState::Missing);
        progress.obstacles.extend(match drain.state {
            DiskDrainState::Requested => Some("waits for the node to confirm the drain".into()),
            _ if other_file_count > 0 => Some(format!(
                "holds {} that a repair needs",
                format_count(other_file_count, "file")
            )),
            DiskDrainState::Confirmed if slot_count == 0 && !is_gone => {
                Some("waits for the deletion of its superseded files".into())
            }
            DiskDrainState::Confirmed | DiskDrainState::Empty => None,
        });
        let vote_count =
            usize::from(drain.has_metadata_store) * self.report.count_votes(self.node_report);
        let final_summary = match disk.state {
            DiskState::Missing => "drained and unmounted",
            _ if drain.has_metadata_store => {
                "safe to switch off once the node is stopped, because it has the metadata store"
            }
            _ => "safe to switch off",
        };
        let disks = &self.node.disks;
        let has_active_disk = disks.entries.iter().any(|other| {
            other.state.is_serving()
                && other
                    .get_id()
                    .is_some_and(|id| !disks.drains.contains_key(&id))
        });
        Some(DrainReport {
            directory: Some(disk.directory.clone()),
            is_last_disk: disk.state.is_serving() && !has_active_disk,
            ..self.build_report(progress, vote_count, final_summary)
        })
    }

    fn describe_moves(&self, slot_count: usize, initial_slot_count: Option<usize>) -> MoveProgress {
        let remainder = self.remainder;
        let mut progress = MoveProgress {
            remaining_slot_count: slot_count,
            remaining_bytes: remainder.byte_count,
            percent_done: initial_slot_count.map(|total| compute_percent_done(slot_count, total)),
            transfer_count: remainder.transfer_count,
            remaining_seconds: (self.rates)
                .estimate_seconds(self.node.id, Direction::Outgoing, remainder.byte_count)
                .filter(|_| remainder.stuck_volume.is_none()),
            obstacles: Vec::new(),
        };
        progress.add_obstacles([
            (remainder.degraded_count > 0).then(|| {
                let volumes = format_count(remainder.degraded_count, "degraded volume");
                format!("waits for the repair or the holders of {volumes}")
            }),
            remainder.stuck_volume.clone(),
        ]);
        progress
    }

    fn build_report(
        &self,
        mut progress: MoveProgress,
        raft_group_count: usize,
        final_summary: &str,
    ) -> DrainReport {
        let is_known = self.report.is_metadata_available() && !self.report.has_lost_history();
        let obstacles = [
            (raft_group_count > 0).then(|| {
                let groups = format_count(raft_group_count, "Raft group");
                format!("votes in {groups} until another node can take over")
            }),
            (!is_known).then(|| "not confirmed by the metadata".to_owned()),
        ];
        progress.obstacles.extend(obstacles.into_iter().flatten());
        let is_safe_to_stop = progress.remaining_slot_count == 0 && progress.obstacles.is_empty();
        DrainReport {
            node: self.node.name.clone(),
            directory: None,
            is_last_disk: false,
            raft_group_count,
            is_safe_to_stop,
            summary: match is_safe_to_stop {
                true => final_summary.into(),
                false => progress.format_summary(),
            },
            progress,
        }
    }
}

fn count_remainders(report: &StatusReport, view: &ClusterView) -> Remainders {
    let (topology, mut remainders) = (view.topology(), Remainders::new());
    for node in topology.nodes() {
        let disks = node.disks.drains.keys().copied().map(Some);
        for disk in disks.chain(node.is_draining().then_some(None)) {
            remainders
                .entry(node.id)
                .or_default()
                .insert(disk, Remainder::default());
        }
    }
    if remainders.is_empty() {
        return remainders;
    }
    let stuck_reasons = BTreeMap::from_iter(
        (report.stuck_volumes.iter()).map(|stuck| (VolumeId(stuck.id), &stuck.reason)),
    );
    let is_on_disk = |node: NodeId, disk: DiskId, generation: Generation| {
        let drain = topology
            .get_node(node)
            .and_then(|node| node.disks.drains.get(&disk));
        drain.is_some_and(|drain: &DiskDrain| drain.files.contains(&generation))
    };
    for volume in view.volumes() {
        for (index, slot) in volume.iter_slots() {
            for (disk, remainder) in remainders.get_mut(&slot.node).into_iter().flatten() {
                if disk.is_some_and(|disk| !is_on_disk(slot.node, disk, slot.generation)) {
                    continue;
                }
                let is_moving = (volume.transfers.iter()).any(|transfer| transfer.slot == index);
                remainder.slot_count += 1;
                remainder.byte_count += volume.get_stored_length();
                remainder.transfer_count += usize::from(is_moving);
                remainder.degraded_count +=
                    usize::from(!is_moving && !volume.has_all_slots(topology));
                if let Some(reason) = stuck_reasons.get(&volume.id) {
                    (remainder.stuck_volume).get_or_insert_with(|| {
                        format!("blocked by volume {}: {reason}", volume.id)
                    });
                }
            }
        }
        let staged_files = (volume.transfers.iter())
            .map(|transfer| (volume.get_transfer_file(transfer), transfer.node));
        for (file, node) in volume.iter_kept_files().chain(staged_files) {
            for (disk, remainder) in remainders.get_mut(&node).into_iter().flatten() {
                remainder.other_file_count +=
                    usize::from(disk.is_some_and(|disk| is_on_disk(node, disk, file.generation)));
            }
        }
    }
    remainders
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn removal_is_reported_for_a_week() {
        const DAY_MS: u64 = 86_400_000;
        let removals = [("old", DAY_MS), ("recent", 2 * DAY_MS)].map(|(name, time)| NodeRemoval {
            name: name.into(),
            time: Timestamp(time),
        });
        let reports = describe_removals(removals.into(), Timestamp(8 * DAY_MS));
        let lines = Vec::from_iter(
            reports
                .iter()
                .map(|report| (&*report.node, &*report.summary)),
        );
        assert_eq!(
            lines,
            [(
                "recent",
                "removed at 1970-01-03T00:00:00Z; safe to switch off"
            )]
        );
    }
}
