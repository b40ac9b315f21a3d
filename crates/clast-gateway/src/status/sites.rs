//! Which sites are down, and which the cluster cannot lose.

use std::collections::{BTreeMap, BTreeSet};

use clast_codec::{Layout, Profile, SlotSet};
use clast_metadata::ClusterView;
use clast_planner::repair::{find_all_undecodable_ranges, find_rank_deficient_ranges, is_usable};
use clast_planner::{SiteId, Topology, Volume};

use super::summary::SiteReport;
use super::{NodeReport, RaftGroupReport, StatusReport, get_site_name};

/// Visits every slot. `report` supplies the nodes and the Raft groups.
pub(super) fn describe_sites(report: &StatusReport, view: &ClusterView) -> Vec<SiteReport> {
    let (topology, mut needed_sites) = (view.topology(), BTreeSet::new());
    for volume in view
        .volumes()
        .filter(|volume| volume.get_referenced_length() > 0)
    {
        add_needed_sites(report.profile, topology, volume, &mut needed_sites);
    }
    let needed_names = Vec::from_iter(
        needed_sites
            .into_iter()
            .map(|site| get_site_name(topology, site)),
    );
    let mut nodes_by_site = BTreeMap::<_, Vec<_>>::new();
    for node in &report.nodes {
        nodes_by_site.entry(&node.site).or_default().push(node);
    }
    Vec::from_iter(nodes_by_site.into_iter().map(|(name, nodes)| {
        SiteReport {
            name: name.clone(),
            is_down: nodes.iter().all(|node| !node.is_up)
                && nodes.iter().any(|node| node.is_active() || node.has_data()),
            is_needed_for_data: needed_names.contains(name),
            is_needed_for_quorum: report
                .raft_groups
                .iter()
                .any(|group| is_quorum_dependent(group, &nodes)),
        }
    }))
}

fn is_quorum_dependent(group: &RaftGroupReport, nodes: &[&NodeReport]) -> bool {
    let active_voters = nodes.iter().filter(|node| {
        group.voters.contains(&node.name) && !group.inactive_voters.contains(&node.name)
    });
    group
        .quorum_margin
        .is_some_and(|margin| (0..active_voters.count() as i64).contains(&margin))
}

/// Spares each report an elimination for most volumes and sites. Without cross groups, random rows
/// with a spare dimension lack full rank with a probability of about 2^-16.
fn is_probably_decodable(layout: Layout, slots: SlotSet) -> bool {
    let count_dimensions = |group: SlotSet| (group & slots).len().min(group.len() - 1);
    layout.is_tolerated(SlotSet::from_iter(0..layout.slot_count()) - slots)
        || (layout.cross_group_count() == 0
            && layout
                .iter_local_checks()
                .map(count_dimensions)
                .sum::<usize>()
                > layout.symbol_count())
}

/// Adds the sites without which a decodable range of `volume` is below full rank.
fn add_needed_sites(
    profile: Profile,
    topology: &Topology,
    volume: &Volume,
    needed_sites: &mut BTreeSet<SiteId>,
) {
    let layout = volume.get_layout(profile);
    // A slot that is not usable has no site.
    let slot_sites = Vec::from_iter(volume.slots.iter().map(|slot| {
        let node = topology.get_node(slot.node)?;
        is_usable(topology, slot).then_some(node.site)
    }));
    for &site in BTreeSet::from_iter(slot_sites.iter().flatten()) {
        let is_remaining = |index: usize| slot_sites[index].is_some_and(|other| other != site);
        let is_intact =
            |&index: &usize| is_remaining(index) && volume.slots[index].damaged.is_empty();
        let intact_slots = SlotSet::from_iter((0..layout.slot_count()).filter(is_intact));
        if needed_sites.contains(&site) || is_probably_decodable(layout, intact_slots) {
            continue;
        }
        let lost_ranges =
            find_rank_deficient_ranges(profile, volume, |index, _| is_remaining(index.as_usize()))
                .difference(&volume.unreferenced)
                .difference(&find_all_undecodable_ranges(profile, topology, volume));
        if !lost_ranges.is_empty() {
            needed_sites.insert(site);
        }
    }
}
