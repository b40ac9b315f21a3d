//! How many slots of one volume a site may hold (I3).

use std::collections::BTreeMap;

use clast_codec::{Layout, LayoutKind, Profile};

use crate::capacity::accepts_data;
use crate::{Membership, Node, SiteId, Topology, Volume};

impl Topology {
    /// Returns [`get_site_slot_limit`] for these nodes, in linear time. A provisional limit
    /// is raised until the nodes that accept data can hold a volume, but never for a grid.
    pub fn get_site_slot_limit(&self, layout: Layout) -> usize {
        let profile = layout.profile();
        let limit = get_site_slot_limit(profile, self.count_site_members());
        if !self.is_site_limit_provisional || layout.kind() == LayoutKind::Grid {
            return limit;
        }
        let node_counts = self.count_site_nodes(accepts_data);
        (limit..profile.min_slot_count())
            .find(|&limit| count_spare_nodes(profile, limit, &node_counts) >= 0)
            .unwrap_or(profile.min_slot_count())
    }

    /// Returns how many nodes can fail before the site limit prevents a new volume, or minus the number
    /// of missing nodes. Returns `None` if there is no limit, or a provisional one.
    pub fn count_spare_nodes_within_site_limit(&self, profile: Profile) -> Option<i64> {
        let node_counts = self.count_site_nodes(accepts_data);
        let limit = get_site_slot_limit(profile, self.count_site_members());
        (limit < profile.min_slot_count() && !self.is_site_limit_provisional)
            .then(|| count_spare_nodes(profile, limit, &node_counts))
    }

    /// Returns whether the transfers of `volume` add no slot to a site beyond the limit, which may
    /// have fallen since they began.
    pub fn permits_transfers(&self, profile: Profile, volume: &Volume) -> bool {
        let get_site = |node| self.get_node(node).map(|node| node.site);
        let previous_sites = Vec::from_iter(volume.slots.iter().map(|slot| get_site(slot.node)));
        let mut sites = previous_sites.clone();
        for transfer in &volume.transfers {
            sites[transfer.slot.as_usize()] = get_site(transfer.node);
        }
        let count_slots = |sites: &[_], site| sites.iter().filter(|&&other| other == site).count();
        volume.transfers.iter().all(|transfer| {
            let site = get_site(transfer.node);
            let count = count_slots(&sites, site);
            count <= count_slots(&previous_sites, site)
                || count <= self.get_site_slot_limit(volume.get_layout(profile))
        })
    }

    fn count_site_members(&self) -> Vec<usize> {
        self.count_site_nodes(|node| node.membership != Membership::Removed)
    }

    fn count_site_nodes(&self, is_counted: impl Fn(&Node) -> bool) -> Vec<usize> {
        let mut counts = BTreeMap::<SiteId, usize>::new();
        for node in self.nodes().filter(|node| is_counted(node)) {
            *counts.entry(node.site).or_default() += 1;
        }
        counts.into_values().collect()
    }
}

/// Returns how many slots of one volume a site may hold.
///
/// The limit is the profile's tolerance, so that a volume survives the loss of a site. There is no
/// limit if `member_counts`, each site's nodes that are not removed, cannot hold a volume that way.
pub fn get_site_slot_limit(
    profile: Profile,
    member_counts: impl IntoIterator<Item = usize>,
) -> usize {
    let member_counts = Vec::from_iter(member_counts);
    if count_spare_nodes(profile, profile.tolerance(), &member_counts) >= 0 {
        profile.tolerance()
    } else {
        profile.min_slot_count()
    }
}

/// Returns whether a provisional limit becomes strict: the sites that have a node beyond the limit can
/// hold a volume, or the limit [preserves the spare nodes](preserves_spare_nodes).
pub fn has_site_limit_slack(profile: Profile, member_counts: Vec<usize>) -> bool {
    let large_sites = (member_counts.iter()).filter(|&&count| count > profile.tolerance());
    large_sites.count() * profile.tolerance() >= profile.min_slot_count()
        || preserves_spare_nodes(profile, member_counts)
}

/// Returns whether the largest sites can keep the limit through `tolerance` node failures, or through as
/// many as they would survive without the smallest of them and without a limit.
pub fn preserves_spare_nodes(profile: Profile, mut member_counts: Vec<usize>) -> bool {
    member_counts.sort_unstable_by(|left, right| right.cmp(left));
    (1..=member_counts.len()).any(|site_count| {
        let other_count: usize = member_counts[..site_count - 1].iter().sum();
        let required_count =
            (other_count.saturating_sub(profile.min_slot_count())).min(profile.tolerance());
        count_spare_nodes(profile, profile.tolerance(), &member_counts[..site_count])
            >= required_count as i64
    })
}

/// Returns how many nodes can fail, wherever they are, before sites of `node_counts` cannot hold a
/// volume within `limit`. A negative result is the number of missing nodes.
pub(crate) fn count_spare_nodes(profile: Profile, limit: usize, node_counts: &[usize]) -> i64 {
    let usable_count: usize = node_counts.iter().map(|&count| count.min(limit)).sum();
    let mut surplus = usable_count as i64 - profile.min_slot_count() as i64;
    let (mut spare_count, mut node_counts) = (surplus, node_counts.to_vec());
    // Failures in the smallest sites use up the surplus first, after their nodes beyond the limit.
    node_counts.sort_unstable();
    for count in node_counts {
        if surplus >= 0 {
            spare_count += count.saturating_sub(limit) as i64;
        }
        surplus -= count.min(limit) as i64;
    }
    spare_count
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::placement::place_volume;
    use crate::{Liveness, NodeId, Timestamp};

    /// The first `down_count` nodes of the last site are down. Node IDs are `100 * site + index`.
    fn build_topology(site_sizes: &[u32], down_count: u32) -> Topology {
        let sites = (0..).zip(site_sizes.iter().rev());
        let nodes = sites.flat_map(|(site, &size)| (0..size).map(move |index| (site, index)));
        Topology::from_iter(nodes.map(|(site, index): (u16, u32)| Node {
            capacity_bytes: 1 << 40,
            free_bytes: 1 << 39,
            liveness: match site == 0 && index < down_count {
                true => Liveness::Down {
                    since: Timestamp(0),
                },
                false => Liveness::Up,
            },
            ..Node::new(NodeId(u32::from(site) * 100 + index), "node", SiteId(site))
        }))
    }

    #[test]
    fn site_limit_applies_once_a_volume_can_satisfy_it() {
        assert_eq!(
            get_site_slot_limit(Profile::DEFAULT, [20, 20, 20, 20, 7]),
            48
        );
        assert_eq!(
            get_site_slot_limit(Profile::DEFAULT, [20, 20, 20, 20, 8]),
            10
        );
    }

    #[test]
    fn only_a_growing_cluster_exceeds_the_limit_and_only_as_far_as_it_must() {
        for (profile, site_sizes, down_count, expected_count) in [
            (Profile::SMALL, &[6, 6, 3][..], 0, Some(3)),
            (Profile::SMALL, &[6, 6, 3], 1, Some(4)),
            (Profile::SMALL, &[4, 4, 3], 1, None),
            (Profile::SMALL, &[6, 6, 6], 4, None),
            (Profile::DEFAULT, &[16, 16, 16, 10, 10], 2, Some(10)),
            (Profile::DEFAULT, &[16, 16, 16, 10, 10], 10, Some(13)),
            (Profile::DEFAULT, &[20; 5], 13, None),
            (Profile::DEFAULT, &[14; 5], 14, None),
            (Profile::DEFAULT, &[17; 5], 17, None),
        ] {
            let mut topology = build_topology(site_sizes, down_count);
            topology.is_site_limit_provisional =
                !has_site_limit_slack(profile, topology.count_site_members());
            let holders = place_volume(
                profile.group_layout(),
                &topology,
                |_| true,
                |_| 0,
                &mut rand::rng(),
            );
            let max_count = holders.ok().and_then(|holders| {
                let count_slots = |site| holders.iter().filter(|node| node.0 / 100 == site).count();
                (0..6).map(count_slots).max()
            });
            assert_eq!(
                max_count, expected_count,
                "{site_sizes:?}, {down_count} down"
            );
        }
    }

    #[test]
    fn a_limit_that_is_not_provisional_is_never_raised() {
        let topology = build_topology(&[16, 16, 16, 10, 10], 10);
        assert_eq!(
            topology.get_site_slot_limit(Profile::DEFAULT.group_layout()),
            10
        );
    }

    #[test]
    fn a_provisional_limit_is_not_raised_for_a_grid() {
        let mut topology = build_topology(&[16, 16, 16, 10, 10], 10);
        topology.is_site_limit_provisional = true;
        let limits = Profile::DEFAULT
            .iter_layouts()
            .map(|layout| topology.get_site_slot_limit(layout));
        assert!(limits.eq([13, 10]));
    }

    #[test]
    fn spare_nodes_are_those_of_the_worst_failures() {
        for (down_count, expected_count) in [(0, 1), (1, 0), (2, -1)] {
            let topology = build_topology(&[4, 4, 4], down_count);
            let count = topology.count_spare_nodes_within_site_limit(Profile::SMALL);
            assert_eq!(count, Some(expected_count));
        }
        assert_eq!(count_spare_nodes(Profile::DEFAULT, 10, &[10; 6]), 12);
        assert_eq!(count_spare_nodes(Profile::DEFAULT, 10, &[20; 6]), 32);
    }
}
