//! What repair is doing about the missing bytes.

use std::collections::BTreeSet;

use clast_planner::capacity::accepts_data;
use clast_planner::repair::{RepairSchedule, list_active_transfers};
use clast_planner::{Timestamp, Topology, Volume};

use super::StatusReport;
use super::activity::{ActivitySample, count_audited_bytes, estimate_repair_seconds};
use super::summary::{RepairProgress, RepairState};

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
