//! Which sites are down, and which the cluster cannot lose.

use std::collections::{BTreeMap, BTreeSet};

use clast_codec::Profile;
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

/// Adds the sites without which a decodable range of `volume` is below full rank.
fn add_needed_sites(
    profile: Profile,
    topology: &Topology,
    volume: &Volume,
    needed_sites: &mut BTreeSet<SiteId>,
) {
    // A slot that is not usable has no site.
    let slot_sites = Vec::from_iter(volume.slots.iter().map(|slot| {
        let node = topology.get_node(slot.node)?;
        is_usable(topology, slot).then_some(node.site)
    }));
    for &site in BTreeSet::from_iter(slot_sites.iter().flatten()) {
        let is_remaining = |index: usize| slot_sites[index].is_some_and(|other| other != site);
        let group_ranks = (0..profile.group_count()).map(|group| {
            let slots = profile
                .group_layout()
                .group_slots(group)
                .filter(|&index| is_remaining(index) && volume.slots[index].damaged.is_empty());
            slots.count().min(profile.min_group_size() - 1)
        });
        // Random rows with a spare dimension lack full rank with a probability of about 2^-16. That
        // does not justify an elimination for each volume and site in every report.
        if needed_sites.contains(&site) || group_ranks.sum::<usize>() > profile.symbol_count() {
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
