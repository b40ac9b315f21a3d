//! Chooses the holders of a new volume, and the replacement for one slot.
//!
//! A group that lies in one site is repaired without traffic between sites, and a site that holds
//! one group can fail without data loss, so each group gets a site of its own where possible.
//! Slots that do not fit are spread over the least loaded sites, within the site limit (I3).
//! The longer groups of a grid choose first, so they go to the sites that are emptiest at the time.
//!
//! Among equivalent nodes the choice falls on the fewest slots per byte of capacity. Balancing has the
//! same measure, so it need not move what was just written.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use clast_codec::{Layout, LayoutKind};
use rand::Rng;
use rand::seq::SliceRandom;

use crate::capacity::{accepts_data, get_capacity};
use crate::spread::UnitRowPreference;
use crate::{Node, NodeId, SiteId, SlotIndex, Topology};

/// Costs vary randomly by up to this many slots, so that planners with one view choose differently.
const MAX_COST_JITTER: f64 = 0.5;

/// Too few nodes are usable to give every slot its own node within the site limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "a volume needs {slot_count} nodes that are up and have free space, \
     at most {site_limit} per site, but only {placed_count} qualify"
)]
pub struct PlacementError {
    /// The slots of a volume.
    pub slot_count: usize,
    /// The most slots that one site may hold.
    pub site_limit: usize,
    /// The slots for which a node was found.
    pub placed_count: usize,
}

/// Returns the holders of a new volume, in slot order.
///
/// Candidates are the nodes that [accept data](accepts_data) and satisfy `is_usable`.
/// `get_slot_count` gives the number of slots that a node already holds. A grid is placed only where
/// it survives the loss of any site, even if the cluster has no such limit.
pub fn place_volume(
    layout: Layout,
    topology: &Topology,
    is_usable: impl Fn(&Node) -> bool,
    get_slot_count: impl Fn(NodeId) -> usize,
    rng: &mut impl Rng,
) -> Result<Vec<NodeId>, PlacementError> {
    let preference = &UnitRowPreference::default();
    place_spread_volume(layout, topology, is_usable, get_slot_count, preference, rng)
}

/// Like [`place_volume`], and puts the unit rows on the nodes that `preference` favors.
pub fn place_spread_volume(
    layout: Layout,
    topology: &Topology,
    is_usable: impl Fn(&Node) -> bool,
    get_slot_count: impl Fn(NodeId) -> usize,
    preference: &UnitRowPreference,
    rng: &mut impl Rng,
) -> Result<Vec<NodeId>, PlacementError> {
    let site_limit = match layout.kind() {
        LayoutKind::Groups => topology.get_site_slot_limit(layout),
        LayoutKind::Grid => layout.tolerance(),
    };
    let mut sites = collect_sites(topology, site_limit, is_usable, get_slot_count, rng);
    let mut groups: Vec<_> = (layout.iter_groups())
        .map(|slots| {
            let unit_count = slots
                .clone()
                .filter(|&slot| preference.is_unit_slot(slot))
                .count();
            for site in sites.values_mut() {
                site.prefer_unsaturated_nodes(unit_count, preference);
            }
            take_from_one_site(&mut sites, slots.len())
        })
        .collect();
    let home_counts = Vec::from_iter(groups.iter().map(Vec::len));
    for (group, slots) in groups.iter_mut().zip(layout.iter_groups()) {
        for _ in group.len()..slots.len() {
            group.extend(take_from_one_site(&mut sites, 1));
        }
    }
    let placed_count = groups.iter().map(Vec::len).sum();
    if placed_count < layout.slot_count() {
        return Err(PlacementError {
            slot_count: layout.slot_count(),
            site_limit,
            placed_count,
        });
    }
    let mut holders = groups.concat();
    for (slots, home_count) in layout.iter_groups().zip(home_counts) {
        // Borrowed nodes come last. They stay there as far as those slots are outside the cross
        // groups, because their sites have a slot of every cross group already.
        let end = match layout.cross_group_count() {
            0 => slots.end,
            cross_group_count => slots.start + home_count.max(cross_group_count),
        };
        assign_unit_rows(&mut holders[slots.start..end], slots.start, preference, rng);
    }
    Ok(holders)
}

/// Permutes `holders`, whose slots start at `first_slot`, so that the nodes which `preference`
/// favors have the unit rows. Those serve all healthy reads.
fn assign_unit_rows(
    holders: &mut [NodeId],
    first_slot: usize,
    preference: &UnitRowPreference,
    rng: &mut impl Rng,
) {
    let mut nodes = holders.to_vec();
    nodes.shuffle(rng);
    nodes.sort_by_key(|&node| preference.get_rank(node));
    let mut indices = Vec::from_iter(0..holders.len());
    indices.sort_by_key(|index| !preference.is_unit_slot(first_slot + index));
    for (index, node) in indices.into_iter().zip(nodes) {
        holders[index] = node;
    }
}

/// Returns a node for `slot`, or `None` if no candidate satisfies I3.
///
/// `holders[i]` is the node that holds or will hold slot `i`, or `None` if that is undecided; the
/// entry of `slot` itself is ignored. The site with the most slots of the same group is preferred,
/// then one without a slot of the same cross group, then the one with the fewest slots of the volume.
/// The other parameters are as in [`place_volume`].
pub fn choose_replacement(
    layout: Layout,
    topology: &Topology,
    holders: &[Option<NodeId>],
    slot: SlotIndex,
    is_usable: impl Fn(&Node) -> bool,
    get_slot_count: impl Fn(NodeId) -> usize,
    rng: &mut impl Rng,
) -> Option<NodeId> {
    let other_holders: BTreeMap<NodeId, usize> = (holders.iter().enumerate())
        .filter(|&(index, _)| index != slot.as_usize())
        .filter_map(|(index, holder)| Some(((*holder)?, index)))
        .collect();
    let is_candidate = |node: &Node| !other_holders.contains_key(&node.id) && is_usable(node);
    let site_limit = topology.get_site_slot_limit(layout);
    let mut sites = collect_sites(topology, site_limit, is_candidate, get_slot_count, rng);

    let cross_group = layout.cross_group_of(slot.as_usize());
    let (mut neighbor_counts, mut cross_group_sites) =
        (BTreeMap::<SiteId, usize>::new(), BTreeSet::new());
    for (&holder, &index) in &other_holders {
        if let Some(node) = topology.get_node(holder)
            && let Some(site) = sites.get_mut(&node.site)
        {
            site.slot_count += 1;
            if layout.group_of(index) == layout.group_of(slot.as_usize()) {
                *neighbor_counts.entry(node.site).or_default() += 1;
            } else if cross_group.is_some() && layout.cross_group_of(index) == cross_group {
                cross_group_sites.insert(node.site);
            }
        }
    }
    let (_, site) = (sites.iter_mut())
        .filter(|(_, site)| site.count_vacancies() > 0)
        .min_by_key(|(id, site)| {
            (
                Reverse(neighbor_counts.get(id)),
                cross_group_sites.contains(id),
                site.get_rank(1),
            )
        })?;
    site.take_nodes(1).pop()
}

/// Returns whether each group of `holders` lies in one site that holds no other group.
pub fn has_one_site_per_group(layout: Layout, topology: &Topology, holders: &[NodeId]) -> bool {
    let get_site = |&holder: &NodeId| topology.get_node(holder).map(|node| node.site);
    let mut used_sites = BTreeSet::new();
    layout.iter_groups().all(|slots| {
        let group = &holders[slots];
        let site = get_site(&group[0]);
        group.iter().all(|holder| get_site(holder) == site) && used_sites.insert(site)
    })
}

/// A site's share of the volume being placed.
struct Site {
    /// Unused candidates with their costs, best first.
    candidates: Vec<(u64, NodeId)>,
    slot_count: usize,
    slot_limit: usize,
    /// The unit rows of the current group that would be on saturated nodes.
    overlap_count: usize,
}

impl Site {
    /// Moves the cheapest `unit_count` candidates that are not saturated before all others.
    fn prefer_unsaturated_nodes(&mut self, unit_count: usize, preference: &UnitRowPreference) {
        self.candidates.sort_unstable();
        let unsaturated =
            (self.candidates).extract_if(.., |(_, node)| !preference.is_saturated(*node));
        let preferred = Vec::from_iter(unsaturated.take(unit_count));
        self.overlap_count = unit_count - preferred.len();
        self.candidates.splice(..0, preferred);
    }

    fn count_vacancies(&self) -> usize {
        let allowed_count = self.slot_limit.saturating_sub(self.slot_count);
        allowed_count.min(self.candidates.len())
    }

    /// Orders sites by their fitness for `slot_count` more slots, best first.
    fn get_rank(&self, slot_count: usize) -> impl Ord + use<> {
        let accepted_count = self.count_vacancies().min(slot_count);
        let highest_cost = self.candidates[..accepted_count].iter().max().copied();
        (
            self.slot_count,
            Reverse(accepted_count),
            self.overlap_count,
            highest_cost,
        )
    }

    /// Assigns slots to the cheapest candidates, at most `slot_count` of them.
    fn take_nodes(&mut self, slot_count: usize) -> Vec<NodeId> {
        let accepted_count = self.count_vacancies().min(slot_count);
        self.slot_count += accepted_count;
        let accepted = self.candidates.drain(..accepted_count);
        accepted.map(|(_, node)| node).collect()
    }
}

fn collect_sites(
    topology: &Topology,
    slot_limit: usize,
    is_usable: impl Fn(&Node) -> bool,
    get_slot_count: impl Fn(NodeId) -> usize,
    rng: &mut impl Rng,
) -> BTreeMap<SiteId, Site> {
    let mut sites = BTreeMap::new();
    for node in topology.nodes() {
        if !accepts_data(node) || !is_usable(node) {
            continue;
        }
        let jitter = rng.random_range(0.0..MAX_COST_JITTER);
        let cost = (get_slot_count(node.id) as f64 + 1.0 + jitter) / get_capacity(node);
        let site = sites.entry(node.site).or_insert(Site {
            candidates: Vec::new(),
            slot_count: 0,
            slot_limit,
            overlap_count: 0,
        });
        // Positive floating-point numbers are ordered like their bit patterns.
        site.candidates.push((cost.to_bits(), node.id));
    }
    for site in sites.values_mut() {
        site.candidates.sort_unstable();
    }
    sites
}

/// Assigns up to `slot_count` slots to nodes of the best site.
fn take_from_one_site(sites: &mut BTreeMap<SiteId, Site>, slot_count: usize) -> Vec<NodeId> {
    (sites.values_mut())
        .filter(|site| site.count_vacancies() > 0)
        .min_by_key(|site| site.get_rank(slot_count))
        .map_or_else(Vec::new, |site| site.take_nodes(slot_count))
}

#[cfg(test)]
mod tests {
    use clast_codec::Profile;
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const GROUPS: Layout = Profile::DEFAULT.group_layout();
    const TERABYTE: u64 = 1 << 40;

    /// Node IDs are `100 * site + index`.
    fn build_topology(site_sizes: &[u32]) -> Topology {
        let build_node = |site: u16, index| Node {
            capacity_bytes: TERABYTE,
            free_bytes: TERABYTE / 2,
            ..Node::new(NodeId(u32::from(site) * 100 + index), "node", SiteId(site))
        };
        (0..)
            .zip(site_sizes)
            .flat_map(|(site, &size)| (0..size).map(move |index| build_node(site, index)))
            .collect()
    }

    fn get_site(node: NodeId) -> u32 {
        node.0 / 100
    }

    fn place_without_site(
        topology: &Topology,
        down_site: Option<u16>,
    ) -> Result<Vec<NodeId>, PlacementError> {
        let is_usable = |node: &Node| Some(node.site.0) != down_site;
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        place_volume(GROUPS, topology, is_usable, |_| 0, &mut rng)
    }

    /// Returns the sorted slot counts of the sites, after checking that `holders` are distinct.
    fn count_slots_by_site(holders: &[NodeId]) -> Vec<usize> {
        assert_eq!(BTreeSet::from_iter(holders).len(), holders.len());
        let mut counts = BTreeMap::new();
        for &holder in holders {
            *counts.entry(get_site(holder)).or_default() += 1;
        }
        let mut counts: Vec<_> = counts.into_values().collect();
        counts.sort_unstable();
        counts
    }

    fn count_slots_by_node(topology: &Topology, volume_count: usize) -> BTreeMap<NodeId, usize> {
        let mut rng = ChaCha8Rng::seed_from_u64(2);
        let mut counts: BTreeMap<_, _> = topology.nodes().map(|node| (node.id, 0)).collect();
        for _ in 0..volume_count {
            let holders = place_volume(GROUPS, topology, |_| true, |id| counts[&id], &mut rng);
            for holder in holders.unwrap() {
                *counts.get_mut(&holder).unwrap() += 1;
            }
        }
        counts
    }

    /// Replaces the holders of the first `lost_count` slots of a volume in turn.
    fn replace_slots(topology: &Topology, lost_count: usize) -> (Vec<NodeId>, Option<Vec<NodeId>>) {
        let original = place_without_site(topology, None).unwrap();
        let is_usable = |node: &Node| !original[..lost_count].contains(&node.id);
        let mut holders: Vec<_> = original.iter().copied().map(Some).collect();
        holders[..lost_count].fill(None);
        let rng = &mut ChaCha8Rng::seed_from_u64(3);
        for index in 0..lost_count {
            let slot = SlotIndex::from_usize(index);
            holders[index] =
                choose_replacement(GROUPS, topology, &holders, slot, is_usable, |_| 0, rng);
        }
        (original, holders.into_iter().collect())
    }

    #[test]
    fn slots_are_spread_over_any_number_of_sites() {
        let cases: [(&[u32], &[usize], bool); 7] = [
            (&[50], &[48], false),
            (&[20; 3], &[16; 3], false),
            (&[20; 4], &[8, 8, 16, 16], false),
            (&[20; 5], &[9, 9, 10, 10, 10], false),
            (&[10; 6], &[8; 6], true),
            (&[10, 10, 7, 10, 10, 10], &[7, 8, 8, 8, 8, 9], false),
            (&[3, 10, 10, 10, 7, 10, 10, 10], &[8; 6], true),
        ];
        for (site_sizes, expected_counts, expected_alignment) in cases {
            let topology = build_topology(site_sizes);
            let holders = place_without_site(&topology, None).unwrap();
            assert_eq!(count_slots_by_site(&holders), expected_counts);
            let is_aligned = has_one_site_per_group(GROUPS, &topology, &holders);
            assert_eq!(is_aligned, expected_alignment, "{site_sizes:?}");
        }
    }

    fn get_grid() -> Layout {
        Profile::DEFAULT.get_layout(LayoutKind::Grid).unwrap()
    }

    fn place_grid(topology: &Topology) -> Result<Vec<NodeId>, PlacementError> {
        place_volume(
            get_grid(),
            topology,
            |_| true,
            |_| 0,
            &mut ChaCha8Rng::seed_from_u64(1),
        )
    }

    #[test]
    fn a_grid_is_placed_only_with_at_most_ten_slots_in_each_site() {
        let cases = [
            (&[60][..], None, false),
            (&[20; 4], None, false),
            (&[20, 20, 20, 20, 9], None, false),
            (&[8; 6], None, false),
            (&[20; 5], Some(&[10; 5][..]), false),
            (&[8, 8, 9, 8, 9, 8], Some(&[8, 8, 8, 8, 9, 9]), true),
            (&[8, 8, 8, 20, 8, 8], Some(&[8, 8, 8, 8, 8, 10]), false),
        ];
        for is_provisional in [false, true] {
            for (site_sizes, expected_counts, expected_alignment) in cases {
                let mut topology = build_topology(site_sizes);
                topology.is_site_limit_provisional = is_provisional;
                let holders = place_grid(&topology).ok();
                let counts = holders.as_deref().map(count_slots_by_site);
                assert_eq!(counts.as_deref(), expected_counts, "{site_sizes:?}");
                let is_aligned =
                    |holders: Vec<_>| has_one_site_per_group(get_grid(), &topology, &holders);
                assert_eq!(holders.is_some_and(is_aligned), expected_alignment);
            }
        }
    }

    #[test]
    fn borrowed_nodes_get_the_slots_outside_the_cross_groups() {
        for site_sizes in [[8, 8, 8, 20, 8, 8], [10, 10, 10, 7, 7, 7]] {
            let holders = place_grid(&build_topology(&site_sizes)).unwrap();
            for cross_group in 0..7 {
                let slots = get_grid().cross_group_slots(cross_group);
                let sites = BTreeSet::from_iter(slots.map(|slot| get_site(holders[slot])));
                assert_eq!(sites.len(), 6, "{site_sizes:?}");
            }
        }
    }

    #[test]
    fn a_borrowed_replacement_prefers_a_site_without_its_cross_group() {
        let topology = build_topology(&[12; 6]);
        let original = place_grid(&topology).unwrap();
        let mut holders = Vec::from_iter(original.iter().copied().map(Some));
        // The site of group 1 is then no emptier than those of groups 2 to 5.
        holders[9] = None;
        let is_usable = |node: &Node| get_site(node.id) != get_site(original[0]);
        for seed in 0..20 {
            let rng = &mut ChaCha8Rng::seed_from_u64(seed);
            let node = choose_replacement(
                get_grid(),
                &topology,
                &holders,
                SlotIndex(0),
                is_usable,
                |_| 0,
                rng,
            );
            assert_eq!(node.map(get_site), Some(get_site(original[9])));
        }
    }

    #[test]
    fn only_the_group_of_a_down_site_is_spread() {
        let holders = place_without_site(&build_topology(&[30; 6]), Some(2)).unwrap();
        assert_eq!(count_slots_by_site(&holders), [9, 9, 10, 10, 10]);
        let is_local = |group: &&[NodeId]| {
            let sites = BTreeSet::from_iter(group.iter().copied().map(get_site));
            sites.len() == 1
        };
        assert_eq!(holders.chunks(8).filter(is_local).count(), 5);
    }

    #[test]
    fn site_limit_is_never_relaxed_for_an_outage() {
        let error = place_without_site(&build_topology(&[30; 5]), Some(0)).unwrap_err();
        assert_eq!((error.placed_count, error.site_limit), (40, 10));
    }

    #[test]
    fn equal_nodes_get_equal_shares_across_unequal_sites() {
        let topology = build_topology(&[10, 10, 10, 10, 10, 10, 15, 15, 15, 15]);
        let counts = count_slots_by_node(&topology, 250);
        let is_balanced = counts.values().all(|count| (99..=101).contains(count));
        assert!(is_balanced, "{counts:?}");
    }

    #[test]
    fn shares_follow_capacity_and_exclude_a_full_node() {
        let mut topology = build_topology(&[30; 6]);
        for (id, free_bytes) in [(0, TERABYTE / 2), (1, 1 << 20)] {
            let node = topology.get_node(NodeId(id)).unwrap().clone();
            topology.insert_node(Node {
                free_bytes,
                capacity_bytes: 2 * TERABYTE,
                ..node
            });
        }
        let counts = count_slots_by_node(&topology, 300);
        assert_eq!(counts[&NodeId(1)], 0);
        let ratio = counts[&NodeId(0)] as f64 / counts[&NodeId(2)] as f64;
        assert!((1.8..2.2).contains(&ratio), "{ratio}");
    }

    #[test]
    fn replacement_stays_in_the_site_of_its_group() {
        for lost_count in [1, 2, 8] {
            let topology = build_topology(&[16; 6]);
            let (original, holders) = replace_slots(&topology, lost_count);
            let holders = holders.unwrap();
            assert_ne!(holders[0], original[0]);
            assert_eq!(count_slots_by_site(&holders), [8; 6]);
            assert!(has_one_site_per_group(GROUPS, &topology, &holders));
        }
    }

    #[test]
    fn replacement_borrows_only_within_the_site_limit() {
        let (_, holders) = replace_slots(&build_topology(&[9; 6]), 3);
        assert_eq!(count_slots_by_site(&holders.unwrap()), [6, 8, 8, 8, 9, 9]);
        let (_, holders) = replace_slots(&build_topology(&[12; 5]), 8);
        assert_eq!(holders, None);
    }
}
