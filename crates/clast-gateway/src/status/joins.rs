//! The progress of the nodes that moves are filling.

use std::collections::{BTreeMap, BTreeSet};

use clast_metadata::ClusterView;
use clast_planner::capacity::can_store;
use clast_planner::repair::{MovePlanner, Rebalancing};
use clast_planner::{NodeId, SiteId};

use super::move_rates::{Direction, MoveRates};
use super::moves::compute_percent_done;
use super::summary::{JoinReport, MoveProgress};
use super::{StatusReport, format_count};

/// Visits every slot if some node is far below its share.
pub(super) fn describe_joins(
    report: &StatusReport,
    view: &ClusterView,
    rates: &MoveRates,
) -> Vec<JoinReport> {
    let (topology, mut slot_counts) = (view.topology(), view.count_planned_slots());
    let planner = MovePlanner::new(
        report.profile,
        topology,
        slot_counts.clone(),
        |_| true,
        Rebalancing::Immediate,
    );
    let nodes = Vec::from_iter(planner.iter_underfilled_nodes());
    if nodes.is_empty() {
        return Vec::new();
    }
    let mut transfer_counts = BTreeMap::<NodeId, usize>::new();
    for transfer in view
        .volumes_with_transfers()
        .flat_map(|volume| &volume.transfers)
    {
        *transfer_counts.entry(transfer.node).or_default() += 1;
    }
    let sites = BTreeSet::from_iter(nodes.iter().map(|(node, _)| node.site));
    let site_volumes = count_site_volumes(view, sites);
    let reports = nodes.into_iter().filter_map(|(node, share)| {
        let volumes = &site_volumes[&node.site];
        let transfer_count = transfer_counts.remove(&node.id).unwrap_or(0);
        let slot_count = slot_counts
            .remove(&node.id)
            .unwrap_or(0)
            .saturating_sub(transfer_count);
        // A node holds one slot of a volume at most.
        let share = share.min(volumes.count);
        let remaining_slot_count = share.checked_sub(slot_count).filter(|&count| count > 0)?;
        let mean_length = volumes.stored_length / volumes.count as u64;
        let remaining_bytes = remaining_slot_count as u64 * mean_length;
        let mut progress = MoveProgress {
            remaining_slot_count,
            remaining_bytes,
            percent_done: Some(compute_percent_done(remaining_slot_count, share)),
            transfer_count,
            remaining_seconds: rates.estimate_seconds(
                node.id,
                Direction::Incoming,
                remaining_bytes,
            ),
            obstacles: Vec::new(),
        };
        progress.add_obstacles([
            (!view.settings().rebalance)
                .then(|| "waits for `clast cluster set --rebalance on`".into()),
            (!can_store(node, mean_length)).then(|| "waits for free space on the node".into()),
            (volumes.degraded_count > 0 && transfer_count == 0).then(|| {
                let volumes = format_count(volumes.degraded_count, "degraded volume");
                format!("waits for the repair or the holders of {volumes}")
            }),
        ]);
        Some(JoinReport {
            node: node.name.clone(),
            summary: progress.format_summary(),
            progress,
        })
    });
    reports.collect()
}

/// The volumes with data that have a slot in one site.
#[derive(Default)]
struct SiteVolumes {
    count: usize,
    /// The sum over one slot of each.
    stored_length: u64,
    /// Those that lack a slot, so that none of their slots moves.
    degraded_count: usize,
}

fn count_site_volumes(
    view: &ClusterView,
    sites: BTreeSet<SiteId>,
) -> BTreeMap<SiteId, SiteVolumes> {
    let topology = view.topology();
    let mut totals =
        BTreeMap::from_iter(sites.into_iter().map(|site| (site, SiteVolumes::default())));
    for volume in view.volumes().filter(|volume| volume.committed_length > 0) {
        let is_degraded = !volume.has_all_slots(topology);
        let holders = volume
            .slots
            .iter()
            .filter_map(|slot| topology.get_node(slot.node));
        for site in BTreeSet::from_iter(holders.map(|node| node.site)) {
            if let Some(volumes) = totals.get_mut(&site) {
                volumes.count += 1;
                volumes.stored_length += volume.get_stored_length();
                volumes.degraded_count += usize::from(is_degraded);
            }
        }
    }
    totals
}
