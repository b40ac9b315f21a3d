//! What repair is doing about the missing bytes.

use std::collections::BTreeSet;

use clast_codec::Profile;
use clast_metadata::ClusterView;
use clast_planner::placement::accepts_data;
use clast_planner::repair::{RepairSchedule, list_active_transfers};
use clast_planner::{Timestamp, Topology, Transfer, Volume};
use serde::{Deserialize, Serialize};

use super::StatusReport;
use super::activity::{ActivitySample, estimate_repair_seconds};

/// Whether redundancy is being restored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RepairState {
    /// No byte is missing.
    #[default]
    Idle,
    /// Every missing slot is within its repair delay or its maintenance window.
    Waiting,
    /// Slots are due or in transfer.
    Running,
    /// Some repair cannot finish without an operator. Others may be running.
    Blocked,
}

/// The progress of repair towards full redundancy.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct RepairProgress {
    /// Whether redundancy is being restored.
    pub state: RepairState,
    /// Why `state` is `Blocked`.
    pub blocked_reason: Option<String>,
    /// The missing bytes without `in_flight_bytes`.
    pub remaining_bytes: u64,
    /// The missing bytes that uncommitted transfers had stored and audited at their last checkpoints.
    pub in_flight_bytes: u64,
    /// The part of `remaining_bytes` that is not due yet.
    pub waiting_bytes: u64,
    /// The time until the first of `waiting_bytes` are due.
    pub next_start_seconds: Option<u64>,
    /// The time that the due bytes will take at the recent rate, if `state` is `Running`.
    pub remaining_seconds: Option<u64>,
}

/// Visits every slot of `unhealthy_volumes`. `report` is complete except for its progress and verdict.
pub(super) fn describe_progress<'a>(
    report: &StatusReport,
    topology: &Topology,
    schedule: &RepairSchedule<'_>,
    unhealthy_volumes: impl Iterator<Item = &'a Volume>,
    activity: &[ActivitySample],
) -> RepairProgress {
    let (mut progress, now) = (RepairProgress::default(), Timestamp::now());
    if report.durability.missing_bytes == 0 {
        return progress;
    }
    let (mut has_due_slot, mut volume_ids, mut unplaceable_volume_count) =
        (false, BTreeSet::new(), 0);
    for volume in unhealthy_volumes.filter(|volume| volume.get_referenced_length() > 0) {
        volume_ids.insert(volume.id.0);
        unplaceable_volume_count += usize::from(lacks_spare_nodes(
            topology,
            volume,
            report.writable_node_count,
        ));
        let active_slots = list_active_transfers(report.profile, topology, volume);
        let assessment = schedule.assess_volume(volume);
        for &(slot, due_time) in assessment
            .iter()
            .flat_map(|assessment| assessment.due_times())
        {
            let is_active = active_slots.contains(&slot);
            if !is_active && due_time > now {
                let seconds = (due_time.0 - now.0).div_ceil(1000);
                progress.next_start_seconds =
                    Some(seconds.min(progress.next_start_seconds.unwrap_or(seconds)));
                progress.waiting_bytes += volume.get_referenced_length();
                continue;
            }
            has_due_slot = true;
            // A slot that is only damaged lacks far less than its transfer has copied.
            if is_active && !volume.slots[slot.as_usize()].is_available(topology) {
                let transfers = volume
                    .transfers
                    .iter()
                    .filter(|transfer| transfer.slot == slot);
                let length: u64 = transfers
                    .map(|transfer| count_audited_bytes(volume, transfer))
                    .sum();
                progress.in_flight_bytes += length.min(volume.get_referenced_length());
            }
        }
    }
    progress.remaining_bytes = report
        .durability
        .missing_bytes
        .saturating_sub(progress.in_flight_bytes);
    progress.waiting_bytes = progress.waiting_bytes.min(progress.remaining_bytes);
    progress.blocked_reason = find_blocked_reason(report, &volume_ids, unplaceable_volume_count);
    progress.state = match (&progress.blocked_reason, has_due_slot) {
        (Some(_), _) => RepairState::Blocked,
        (None, true) => RepairState::Running,
        (None, false) => RepairState::Waiting,
    };
    if progress.state == RepairState::Running {
        let due_bytes = progress.remaining_bytes - progress.waiting_bytes;
        progress.remaining_seconds = estimate_repair_seconds(activity, due_bytes);
    }
    progress
}

/// Returns the bytes that all transfers, committed or not, have stored and audited.
pub(super) fn count_restored_bytes(view: &ClusterView) -> u64 {
    let lengths = view.volumes_with_transfers().flat_map(|volume| {
        (volume.transfers.iter()).map(|transfer| count_audited_bytes(volume, transfer))
    });
    view.repair_counters().restored_bytes + lengths.sum::<u64>()
}

/// Counts the transfers that have their helpers and their new holder.
pub(super) fn count_active_transfers(profile: Profile, view: &ClusterView) -> usize {
    (view.volumes_with_transfers())
        .map(|volume| list_active_transfers(profile, view.topology(), volume).len())
        .sum()
}

fn count_audited_bytes(volume: &Volume, transfer: &Transfer) -> u64 {
    let ranges = volume.released.find_gaps(0..transfer.audited_length);
    ranges.iter().map(|range| range.end - range.start).sum()
}

/// Returns whether more slots of `volume` need a new holder than there are nodes without one of its slots.
fn lacks_spare_nodes(topology: &Topology, volume: &Volume, writable_node_count: usize) -> bool {
    let slots = volume.slots.iter().filter(|slot| {
        !slot.is_available(topology) || topology.get_node(slot.node).is_some_and(accepts_data)
    });
    slots.count() > writable_node_count
}

/// `volume_ids` are the volumes with missing bytes, of which `unplaceable_volume_count` lack spare nodes.
fn find_blocked_reason(
    report: &StatusReport,
    volume_ids: &BTreeSet<u64>,
    unplaceable_volume_count: usize,
) -> Option<String> {
    let total = report.volume_count;
    if !report.is_current {
        Some("the `cluster` group does not answer".into())
    } else if let count @ 1.. = report.durability.count_unacknowledged_volumes() {
        Some(format!(
            "too few slots are usable in {count} of {total} volumes"
        ))
    } else if unplaceable_volume_count > 0 {
        Some(format!(
            "too few spare nodes have free space for {unplaceable_volume_count} of {total} volumes"
        ))
    } else {
        let stuck = report
            .stuck_volumes
            .iter()
            .find(|stuck| volume_ids.contains(&stuck.id))?;
        Some(format!(
            "the repair of volume {} fails: {}",
            stuck.id, stuck.reason
        ))
    }
}
