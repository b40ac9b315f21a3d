//! What the operator should do about a status report.
//!
//! Instructions must not conflict. Each node therefore gets at most one [`NodeAction`], and no action
//! removes a node or discards a disk while the data is at risk.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use clast_planner::DiskState;
use clast_runtime::names::format_names;

use super::{NodeReport, RepairState, Safety, StatusReport, format_count};

const MIN_FREE_SPACE_PERCENT: u64 = 10;

/// What to do with one node, most urgent first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum NodeAction {
    RestoreSite,
    InterruptMaintenance,
    RestartFormerHolder,
    RestartHolder,
    RestartVoter,
    InspectQuarantine,
    RestartEmpty,
    RemoveDrained,
}

/// Returns the actions, most urgent first.
pub(super) fn list_actions(
    report: &StatusReport,
    safety: Safety,
    repair_delay: Duration,
) -> Vec<String> {
    let is_at_risk = safety >= Safety::AtRisk;
    let precaution = is_at_risk.then(|| {
        "Do not wipe or remove any node, even one that is down, and stop none that holds data or a vote unless \
         `clast cluster ok-to-stop` agrees."
            .to_owned()
    });
    let mut actions = Vec::from_iter(advise_on_quorum(report));
    if !report.is_current {
        // All other advice would rest on an outdated state, or need a quorum.
        actions.extend(advise_on_replicas(report).into_iter().chain(precaution));
        return actions;
    }
    actions.extend(advise_on_queries(report));
    actions.extend(advise_on_nodes(report, is_at_risk, repair_delay));
    actions.extend(precaution);
    actions.extend(advise_on_disks(report, is_at_risk));
    actions.extend(advise_on_unreadable_data(report));
    actions.extend(advise_on_last_disks(report));
    actions.extend(advise_on_writes(report));
    actions.extend(advise_on_voters(report));
    actions.extend(advise_on_replicas(report));
    actions.extend(advise_on_repair(report));
    actions.extend(advise_on_gateways(report));
    actions.extend(advise_on_space(report));
    actions.extend(advise_on_sites(report).filter(|_| safety == Safety::Safe));
    // A scrub competes with repair for the disks.
    actions.extend(advise_on_scrub(report).filter(|_| !is_at_risk));
    actions
}

fn advise_on_quorum(report: &StatusReport) -> Option<String> {
    let groups = report.iter_leaderless_groups();
    let names = format_names(groups.map(|group| &group.name))
        .or_else(|| (!report.is_current).then(|| "cluster".into()))?;
    let voters = report
        .iter_leaderless_groups()
        .flat_map(|group| &group.unreachable_voters);
    let instruction = match format_names(BTreeSet::from_iter(voters)) {
        Some(voters) => {
            format!("restart the missing voters {voters}, or repair the network to them")
        }
        None => "check this gateway's network and the voters' logs".into(),
    };
    Some(format!(
        "Restore the metadata quorum ({names}): {instruction}. Only if most voters are destroyed, see \
         `clast cluster recover --help`."
    ))
}

fn advise_on_queries(report: &StatusReport) -> Option<String> {
    report.raft_groups.iter().find_map(|group| {
        let (leader, error) = group.leader.as_ref().zip(group.query_error.as_ref())?;
        Some(format!(
            "If this lasts and `clast cluster ok-to-stop` agrees, restart {leader}, which leads {} and \
             fails its queries: {error}.",
            group.name
        ))
    })
}

fn select_node_action(
    report: &StatusReport,
    node: &NodeReport,
    is_at_risk: bool,
) -> Option<NodeAction> {
    if node.is_up {
        return node.is_quarantined.then_some(NodeAction::InspectQuarantine);
    }
    if report
        .iter_leaderless_groups()
        .any(|group| group.unreachable_voters.contains(&node.name))
    {
        // The advice on the quorum covers it.
        None
    } else if node.maintenance_end.is_some() {
        (is_at_risk || count_missing_writable_nodes(report) > 0)
            .then_some(NodeAction::InterruptMaintenance)
    } else if report
        .sites
        .iter()
        .any(|site| site.is_down && site.name == node.site)
    {
        Some(NodeAction::RestoreSite)
    } else if node.retained_file_count > 0 {
        Some(NodeAction::RestartFormerHolder)
    } else if node.has_data() && is_at_risk {
        Some(NodeAction::RestartHolder)
    } else if node.membership == "removing" && !is_at_risk {
        None
    } else if node.is_quarantined {
        Some(NodeAction::InspectQuarantine)
    } else if node.has_data() {
        Some(NodeAction::RestartHolder)
    } else if report.count_votes(node) > 0 {
        Some(NodeAction::RestartVoter)
    } else if node.is_active() {
        Some(NodeAction::RestartEmpty)
    } else {
        (!is_at_risk).then_some(NodeAction::RemoveDrained)
    }
}

fn advise_on_nodes(
    report: &StatusReport,
    is_at_risk: bool,
    repair_delay: Duration,
) -> impl Iterator<Item = String> {
    let mut names_by_action = BTreeMap::<_, BTreeSet<_>>::new();
    for node in &report.nodes {
        if let Some(action) = select_node_action(report, node, is_at_risk) {
            let name = if action == NodeAction::RestoreSite {
                &node.site
            } else {
                &node.name
            };
            names_by_action.entry(action).or_default().insert(name);
        }
    }
    let is_running = report.repair.progress.state == RepairState::Running
        && report.repair.progress.waiting_bytes == 0;
    let is_blocked = report.repair.progress.state == RepairState::Blocked;
    let needs_nodes = is_at_risk || is_blocked || count_missing_writable_nodes(report) > 0;
    names_by_action
        .into_iter()
        .filter_map(move |(action, names)| {
            let names = format_names(names)?;
            Some(match action {
                NodeAction::RestoreSite => {
                    format!("Check the power and network of {names}, and start the nodes there.")
                }
                NodeAction::InterruptMaintenance => {
                    format!("Interrupt the maintenance and restart {names} if possible.")
                }
                NodeAction::RestartFormerHolder => format!(
                    "Restart {names} with the same disks, which may have fragments that repair \
                 could not restore. If the disks are destroyed, `clast volume release-unreferenced \
                 --all` ends the wait for the ranges that no file uses."
                ),
                NodeAction::RestartHolder if is_blocked => {
                    format!("Restart {names} if possible, because repair is blocked.")
                }
                NodeAction::RestartHolder if is_running => {
                    format!("Restart {names} if possible. Repair is already under way.")
                }
                NodeAction::RestartHolder => format!(
                    "Restart {names} if possible. Otherwise repair begins {} after a failure, or \
                 later in a site outage.",
                    humantime::format_duration(repair_delay)
                ),
                NodeAction::RestartVoter => {
                    format!("Restart {names}, whose votes the metadata lacks.")
                }
                NodeAction::InspectQuarantine => {
                    format!("Inspect {names}, in quarantine. `clast integrity findings` says why.")
                }
                NodeAction::RestartEmpty if needs_nodes => {
                    format!("Restart {names} to make room for repairs and uploads.")
                }
                NodeAction::RestartEmpty => format!(
                    "No data depends on {names}. Restart each, or run `clast cluster remove NAME`."
                ),
                NodeAction::RemoveDrained => format!(
                    "The drain of {names} is complete. Unless a node will return, run \
                 `clast cluster remove NAME`."
                ),
            })
        })
}

fn advise_on_disks(report: &StatusReport, is_at_risk: bool) -> impl Iterator<Item = String> {
    use DiskState::{Failed, Healthy, Missing, Slow, Stalled};
    [Failed, Missing, Stalled, Slow, Healthy]
        .into_iter()
        .filter_map(move |state| {
            let disks = report
                .faulty_disks
                .iter()
                .filter(|disk| disk.state == state);
            let names =
                Vec::from_iter(disks.map(|disk| format!("{}:{}", disk.node, disk.directory)));
            let names = format_names(&names)?;
            Some(match state {
                Failed | Missing if is_at_risk => format!(
                    "Try to return the {state} disk of {names} to service. If you must replace it, \
                 keep its content until the data is safe."
                ),
                Slow | Healthy if is_at_risk => {
                    format!("Keep the faulty disk of {names} in service until the data is safe.")
                }
                Failed => format!(
                    "Replace the failed disk of {names}. A new one is used as soon as it is \
                 mounted."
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

/// Lists the nodes whose working disks are all draining.
fn list_nodes_without_active_disk(report: &StatusReport) -> BTreeSet<&String> {
    let drains = report.disk_drains.iter().filter(|drain| drain.is_last_disk);
    drains.map(|drain| &drain.node).collect()
}

fn advise_on_last_disks(report: &StatusReport) -> Option<String> {
    let names = format_names(list_nodes_without_active_disk(report))?;
    Some(format!(
        "Every working disk of {names} is draining, and takes no new data. Until another disk \
         works there, you can undo a drain with `clast cluster activate NAME --disk DIRECTORY`."
    ))
}

fn advise_on_unreadable_data(report: &StatusReport) -> Option<String> {
    (report.durability.count_unacknowledged_volumes() > 0).then(|| {
        "Run `clast integrity unreadable` to list the affected files. Uploading the original bytes \
         again restores a file. If one is lost for good, run \
         `clast integrity acknowledge s3://BUCKET/KEY`."
            .into()
    })
}

fn count_missing_writable_nodes(report: &StatusReport) -> usize {
    (-report.count_spare_nodes()).max(0) as usize
}

fn advise_on_writes(report: &StatusReport) -> Option<String> {
    let count = count_missing_writable_nodes(report);
    let mut site_clause = String::new();
    if report.writable_node_count + count > report.profile.min_slot_count() {
        let limit = report.profile.tolerance();
        site_clause = format!(", in sites that have fewer than {limit}");
    }
    (count > 0).then(|| {
        format!(
            "To accept uploads, restart or add at least {} with free space{site_clause}.",
            format_count(count, "node")
        )
    })
}

fn advise_on_voters(report: &StatusReport) -> Option<String> {
    let (group, _) = report.find_weakened_group()?;
    let (name, voter_count) = (&group.name, report.profile.voter_count());
    if group.inactive_voters.is_empty() {
        let count = group.voters.len();
        return Some(format!(
            "Add nodes that may vote: {name} has {count} of {voter_count} voters."
        ));
    }
    let running_voters = report.nodes.iter().filter(|node| {
        node.is_up
            && group.inactive_voters.contains(&node.name)
            && !group.damaged_replicas.contains_key(&node.name)
    });
    let voters = format_names(running_voters.map(|node| &node.name))?;
    Some(format!(
        "{name} lacks the votes of {voters}. A running node rejoins by itself; if this lasts, \
         read its log."
    ))
}

fn advise_on_replicas(report: &StatusReport) -> Option<String> {
    let names = format_names(report.list_damaged_replica_nodes())?;
    Some(format!(
        "Check the metadata disk of {names}. If it is full, free space or add nodes to its site. \
         A damaged replica is rebuilt without an operator."
    ))
}

fn advise_on_repair(report: &StatusReport) -> Option<String> {
    let first = report.stuck_volumes.first()?;
    Some(format!(
        "Unblock the repair of volume {} ({} blocked in all): {}.",
        first.id, report.stuck_volume_count, first.reason
    ))
}

fn advise_on_gateways(report: &StatusReport) -> Option<String> {
    let stopped_gateways = report.gateways.iter().filter(|gateway| !gateway.is_up);
    let names = format_names(stopped_gateways.map(|gateway| &gateway.name))?;
    Some(format!(
        "Restart {names} if clients still use it. A gateway has no data, so \
         `clast cluster remove NAME` is safe for it."
    ))
}

fn advise_on_space(report: &StatusReport) -> Option<String> {
    let draining_nodes = list_nodes_without_active_disk(report);
    let full_nodes = report.nodes.iter().filter(|node| {
        node.is_up
            && !draining_nodes.contains(&node.name)
            && node.is_active()
            && node.free_bytes < node.capacity_bytes / 100 * MIN_FREE_SPACE_PERCENT
    });
    let names = format_names(full_nodes.map(|node| &node.name))?;
    Some(format!(
        "Add capacity: less than {MIN_FREE_SPACE_PERCENT}% is free on {names}."
    ))
}

/// Applies if the layout itself depends on a site, which one group per site would end.
fn advise_on_sites(report: &StatusReport) -> Option<String> {
    let (site_count, node_count) = (
        report.profile.group_count(),
        report.profile.min_group_size(),
    );
    let is_dependent =
        (report.sites.iter()).any(|site| site.is_needed_for_data || site.is_needed_for_quorum);
    (is_dependent && report.nodes_down == 0 && node_count <= report.profile.tolerance()).then(
        || {
            format!(
                "To survive the loss of a site, run {site_count} sites with at least {node_count} \
             nodes each, some of which may vote. Slots and votes then move by themselves."
            )
        },
    )
}

fn advise_on_scrub(report: &StatusReport) -> Option<String> {
    let (count, total) = (report.scrub.overdue_volume_count, report.volume_count);
    (count > 0)
        .then(|| format!("Run `clast scrub --wait`: it is overdue for {count} of {total} volumes."))
}
