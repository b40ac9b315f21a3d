//! What the operator should do about a status report.

use std::time::Duration;

use clast_planner::DiskState;

use super::{NodeReport, Safety, StatusReport, format_names};

const MIN_FREE_SPACE_PERCENT: u64 = 10;

/// Returns the actions, most urgent first.
pub(super) fn list_actions(
    report: &StatusReport,
    safety: Safety,
    repair_delay: Duration,
) -> Vec<String> {
    let mut actions = Vec::from_iter(advise_on_quorum(report));
    actions.extend(advise_on_queries(report));
    if safety >= Safety::AtRisk {
        actions.push(
            "Do not wipe or remove any node, even one that is down, and stop none unless \
             `clast cluster ok-to-stop` agrees."
                .into(),
        );
    }
    actions.extend(advise_on_unreadable_data(report));
    actions.extend(advise_on_disks(report));
    actions.extend(advise_on_maintenance(report).filter(|_| safety >= Safety::AtRisk));
    actions.extend(advise_on_nodes(report, repair_delay));
    actions.extend(advise_on_voters(report));
    actions.extend(advise_on_replicas(report));
    actions.extend(advise_on_repair(report));
    actions.extend(advise_on_space(report));
    actions.extend(advise_on_scrub(report));
    actions
}

fn advise_on_quorum(report: &StatusReport) -> Option<String> {
    let groups = report.iter_leaderless_groups();
    let names = format_names(groups.map(|group| &group.name))
        .or_else(|| (!report.is_current).then(|| "cluster".into()))?;
    Some(format!(
        "Restore the metadata quorum ({names}): check this gateway's network and restart the \
         voters. Only if most of them are destroyed, see `clast cluster recover --help`."
    ))
}

fn advise_on_queries(report: &StatusReport) -> Option<String> {
    report.raft_groups.iter().find_map(|group| {
        let (leader, error) = group.leader.as_ref().zip(group.query_error.as_ref())?;
        Some(format!(
            "If this lasts, restart {leader}, which leads {} and fails its queries: {error}.",
            group.name
        ))
    })
}

fn advise_on_unreadable_data(report: &StatusReport) -> impl Iterator<Item = String> {
    let former_holders = report
        .nodes
        .iter()
        .filter(|node| !node.is_up && node.retained_file_count > 0);
    [
        format_names(former_holders.map(|node| &node.name)).map(|names| {
            format!("Restart {names} with the same disks, which may have fragments that repair could not restore.")
        }),
        (report.durability.count_unacknowledged_volumes() > 0).then(|| {
            "Run `clast integrity unreadable` to list the affected files. Uploading the original bytes \
             again restores a file. If one is lost for good, run `clast integrity acknowledge s3://BUCKET/KEY`.".into()
        }),
    ]
    .into_iter()
    .flatten()
}

fn advise_on_disks(report: &StatusReport) -> impl Iterator<Item = String> {
    use DiskState::{Failed, Healthy, Missing, Slow, Stalled};
    [Failed, Missing, Stalled, Slow, Healthy].into_iter().filter_map(|state| {
        let disks = report.faulty_disks.iter().filter(|disk| disk.state == state);
        let names = Vec::from_iter(disks.map(|disk| format!("{}:{}", disk.node, disk.directory)));
        let names = format_names(&names)?;
        Some(match state {
            Failed => format!(
                "Replace the failed disk of {names}. A new one is used as soon as it is mounted."
            ),
            Missing => format!(
                "Mount the missing disk of {names}, or a replacement. To use the directory \
                     as it is, run `clast cluster replace-disk NAME DIRECTORY`."
            ),
            Stalled => format!(
                "Check the stalled disk of {names}, its cable and its controller. Its slots \
                     are down until it answers or they are repaired."
            ),
            Slow => format!("Check the slow disk of {names}, and replace it if it stays slow."),
            Healthy => format!(
                "Replace the disk of {names}, which has failed before. If it is sound, run \
                     `clast cluster replace-disk NAME DIRECTORY`."
            ),
        })
    })
}

fn advise_on_voters(report: &StatusReport) -> Option<String> {
    let (group, _) = report.find_weakened_group()?;
    let (name, voter_count) = (&group.name, report.profile.voter_count());
    Some(match format_names(&group.inactive_voters) {
        Some(voters) => format!(
            "{name} lacks the votes of {voters}. Start those that are down; a running node \
             rejoins by itself."
        ),
        None => format!(
            "Add nodes that may vote: {name} has {} of {voter_count} voters.",
            group.voters.len()
        ),
    })
}

fn advise_on_replicas(report: &StatusReport) -> Option<String> {
    let names = format_names(report.list_damaged_replica_nodes())?;
    Some(format!(
        "Check the metadata disk of {names}. If it is full, free space or add nodes to its site. \
         A damaged replica is rebuilt without an operator."
    ))
}

fn advise_on_maintenance(report: &StatusReport) -> Option<String> {
    let nodes = (report.nodes.iter()).filter(|node| !node.is_up && node.maintenance_end.is_some());
    let names = format_names(nodes.map(|node| &node.name))?;
    Some(format!(
        "Interrupt the maintenance and restart {names} if possible."
    ))
}

fn is_unexpectedly_down(node: &NodeReport) -> bool {
    !node.is_up && node.maintenance_end.is_none()
}

fn advise_on_nodes(report: &StatusReport, repair_delay: Duration) -> impl Iterator<Item = String> {
    let find_nodes = |predicate: fn(&&NodeReport) -> bool| {
        format_names(report.nodes.iter().filter(predicate).map(|node| &node.name))
    };
    let stopped_gateways = report.gateways.iter().filter(|gateway| !gateway.is_up);
    let slot_count = report.profile.slot_count();
    let missing_count = slot_count.saturating_sub(report.writable_node_count);
    [
        find_nodes(|node| is_unexpectedly_down(node) && node.slot_count > 0).map(|names| {
            format!(
                "Restart {names} if possible. Otherwise repair begins {} after a failure, or \
                 later in a site outage.",
                humantime::format_duration(repair_delay)
            )
        }),
        (missing_count > 0).then(|| {
            format!(
                "Writes need {slot_count} live nodes with free space: restart or add at least \
                 {missing_count}."
            )
        }),
        find_nodes(|node| node.is_quarantined).map(|names| {
            format!("Inspect {names}, in quarantine. `clast integrity findings` says why.")
        }),
        find_nodes(|node| {
            is_unexpectedly_down(node) && node.slot_count + node.retained_file_count == 0
        })
        .filter(|_| report.is_metadata_available())
        .map(|names| {
            format!("No data depends on {names}. Restart each, or run `clast cluster remove NAME`.")
        }),
        format_names(stopped_gateways.map(|gateway| &gateway.name)).map(|names| {
            format!("Restart {names} if clients still use it, or run `clast cluster remove NAME`.")
        }),
    ]
    .into_iter()
    .flatten()
}

fn advise_on_repair(report: &StatusReport) -> Option<String> {
    let first = report.stuck_volumes.first().filter(|_| report.is_current)?;
    Some(format!(
        "Unblock the repair of volume {} ({} blocked in all): {}.",
        first.id, report.stuck_volume_count, first.reason
    ))
}

fn advise_on_scrub(report: &StatusReport) -> Option<String> {
    let (count, total) = (report.scrub.overdue_volume_count, report.volume_count);
    (count > 0)
        .then(|| format!("Run `clast scrub --wait`: it is overdue for {count} of {total} volumes."))
}

fn advise_on_space(report: &StatusReport) -> Option<String> {
    let full_nodes = report.nodes.iter().filter(|node| {
        node.is_up && node.free_bytes < node.capacity_bytes / 100 * MIN_FREE_SPACE_PERCENT
    });
    let names = format_names(full_nodes.map(|node| &node.name))?;
    Some(format!(
        "Add capacity: less than {MIN_FREE_SPACE_PERCENT}% is free on {names}."
    ))
}
