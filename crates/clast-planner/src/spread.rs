//! Spreads the unit rows of volumes, which serve all healthy reads, over the nodes.
//!
//! Files that were written together are read together. A gateway therefore fills several volumes at
//! once, whose unit rows are on different disks.

use std::collections::BTreeSet;

use clast_codec::{Matrix, Profile};
use rustc_hash::FxHashMap;

use crate::capacity::{accepts_data, get_capacity};
use crate::{NodeId, Topology, Volume};

/// Returns how many volumes a gateway can fill at once: as many as have room for disjoint unit rows,
/// besides the coded rows of one.
pub fn compute_active_volume_count(profile: Profile, topology: &Topology) -> usize {
    let nodes = topology.nodes().filter(|node| accepts_data(node));
    let disk_count: usize = nodes.map(|node| node.disks.entries.len().max(1)).sum();
    1 + disk_count.saturating_sub(profile.min_slot_count()) / profile.symbol_count()
}

/// Which nodes should get the unit rows of a new volume. The default has no preference.
#[derive(Clone, Debug, Default)]
pub struct UnitRowPreference {
    /// The slots of the new volume that have unit rows.
    unit_slots: BTreeSet<usize>,
    /// The nodes that have their share of the unit rows of the gateway's active volumes.
    saturated_nodes: BTreeSet<NodeId>,
    /// By how much each node's unit rows exceed their usual fraction of its slots. A volume counts in
    /// units of 1 / its slot count.
    surpluses: FxHashMap<NodeId, isize>,
}

impl UnitRowPreference {
    /// Describes a volume with `matrix` that joins the `open_volumes` of a gateway, which fills
    /// `active_count` volumes at once. Unit rows are balanced over `recent_volumes`.
    pub fn new<'a>(
        profile: Profile,
        topology: &Topology,
        matrix: &Matrix,
        active_count: usize,
        open_volumes: impl IntoIterator<Item = &'a Volume>,
        recent_volumes: impl IntoIterator<Item = &'a Volume>,
    ) -> Self {
        let mut surpluses = FxHashMap::<NodeId, isize>::default();
        for volume in recent_volumes {
            for slot in &volume.slots {
                *surpluses.entry(slot.node).or_default() -= profile.symbol_count() as isize;
            }
            for node in iter_unit_holders(volume) {
                *surpluses.entry(node).or_default() += volume.slots.len() as isize;
            }
        }
        Self {
            unit_slots: iter_unit_slots(matrix).collect(),
            saturated_nodes: find_saturated_nodes(profile, topology, active_count, open_volumes),
            surpluses,
        }
    }

    /// Counts the unit rows of `volume` on nodes that already have their share.
    pub fn count_overlapping_rows(&self, volume: &Volume) -> usize {
        (iter_unit_holders(volume).filter(|&node| self.is_saturated(node))).count()
    }

    pub(crate) fn is_unit_slot(&self, slot: usize) -> bool {
        self.unit_slots.contains(&slot)
    }

    pub(crate) fn is_saturated(&self, node: NodeId) -> bool {
        self.saturated_nodes.contains(&node)
    }

    /// Orders nodes by their fitness for a unit row, best first.
    pub(crate) fn get_rank(&self, node: NodeId) -> impl Ord + use<> {
        let surplus = self.surpluses.get(&node).copied().unwrap_or(0);
        (self.is_saturated(node), surplus)
    }
}

fn iter_unit_slots(matrix: &Matrix) -> impl Iterator<Item = usize> {
    (0..matrix.row_count()).filter(|&slot| matrix.unit_symbol(slot).is_some())
}

fn iter_unit_holders(volume: &Volume) -> impl Iterator<Item = NodeId> {
    iter_unit_slots(&volume.matrix).map(|slot| volume.slots[slot].node)
}

/// Shares follow capacity, as those of slots do, so that balancing need not move what was placed.
fn find_saturated_nodes<'a>(
    profile: Profile,
    topology: &Topology,
    active_count: usize,
    open_volumes: impl IntoIterator<Item = &'a Volume>,
) -> BTreeSet<NodeId> {
    if active_count == 1 {
        // The new volume is a successor, which receives nothing while the other is open.
        return BTreeSet::new();
    }
    let mut row_counts = FxHashMap::<NodeId, f64>::default();
    for node in open_volumes.into_iter().flat_map(iter_unit_holders) {
        *row_counts.entry(node).or_default() += 1.0;
    }
    let nodes = topology.nodes().filter(|node| accepts_data(node));
    let rows_per_byte = (active_count * profile.symbol_count()) as f64
        / nodes.clone().map(get_capacity).sum::<f64>();
    nodes
        .filter(|node| row_counts.get(&node.id) >= Some(&(rows_per_byte * get_capacity(node))))
        .map(|node| node.id)
        .collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::sync::Arc;

    use clast_codec::{Layout, draw_matrix};
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::placement::{has_one_site_per_group, place_spread_volume};
    use crate::{Generation, Node, SiteId, Slot, VolumeId};

    const PROFILE: Profile = Profile::DEFAULT;
    const GATEWAY_COUNT: usize = 6;

    fn build_topology(node_count: u32) -> Topology {
        let build_node = |id| Node {
            capacity_bytes: 1 << 40,
            free_bytes: 1 << 39,
            ..Node::new(NodeId(id), "node", SiteId(id as u16 % 6))
        };
        (0..node_count).map(build_node).collect()
    }

    fn count_by_node(nodes: impl Iterator<Item = NodeId>) -> BTreeMap<NodeId, usize> {
        let mut counts = BTreeMap::new();
        nodes.for_each(|node| *counts.entry(node).or_default() += 1);
        counts
    }

    fn compute_count_difference(nodes: impl Iterator<Item = NodeId>) -> usize {
        let counts = count_by_node(nodes);
        counts.values().max().unwrap() - counts.values().min().unwrap()
    }

    /// The gateways take turns to create a volume, which replaces their oldest active one.
    fn place_volumes(layout: Layout, topology: &Topology, volume_count: u64) -> Vec<Volume> {
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        let matrix = Arc::new(draw_matrix(layout, rng));
        let active_count = compute_active_volume_count(PROFILE, topology);
        let mut volumes = Vec::<Volume>::new();
        for id in 0..volume_count {
            let owned = (volumes.iter().rev().skip(GATEWAY_COUNT - 1)).step_by(GATEWAY_COUNT);
            let open = owned.take(active_count - 1);
            let preference =
                UnitRowPreference::new(PROFILE, topology, &matrix, active_count, open, &volumes);
            let counts = count_by_node(volumes.iter().flat_map(Volume::iter_nodes));
            let get_count = |node| counts.get(&node).copied().unwrap_or(0);
            let holders =
                place_spread_volume(layout, topology, |_| true, get_count, &preference, rng);
            let holders = holders.unwrap();
            assert!(has_one_site_per_group(layout, topology, &holders));
            let slots = holders.iter().map(|&node| Slot::new(node, Generation(1)));
            volumes.push(Volume::new(VolumeId(id), matrix.clone(), slots.collect()));
        }
        volumes
    }

    #[test]
    fn active_volumes_grow_with_the_disks() {
        let counts = [0, 60, 80, 180, 600]
            .map(|node_count| compute_active_volume_count(PROFILE, &build_topology(node_count)));
        assert_eq!(counts, [1, 1, 2, 5, 18]);
    }

    #[test]
    fn active_volumes_of_a_gateway_have_disjoint_unit_rows() {
        for layout in PROFILE.iter_layouts() {
            let volumes = place_volumes(layout, &build_topology(180), 120);
            for active in Vec::from_iter(volumes.iter().step_by(GATEWAY_COUNT)).windows(5) {
                let holders = active.iter().copied().flat_map(iter_unit_holders);
                assert_eq!(count_by_node(holders).len(), 160, "{layout:?}");
            }
        }
    }

    #[test]
    fn slots_and_unit_rows_stay_balanced() {
        for (layout, node_count) in PROFILE
            .iter_layouts()
            .flat_map(|layout| [(layout, 60), (layout, 180)])
        {
            let volumes = place_volumes(layout, &build_topology(node_count), 120);
            let differences = [
                compute_count_difference(volumes.iter().flat_map(Volume::iter_nodes)),
                compute_count_difference(volumes.iter().flat_map(iter_unit_holders)),
            ];
            // Over 12 seeds, unit rows differed by up to 6 without cross groups and up to 7 on the grid.
            let max_difference = if layout.kind().is_groups() { 6 } else { 8 };
            assert!(
                differences[0] <= 2 && differences[1] <= max_difference,
                "{differences:?}, {node_count} nodes, {layout:?}"
            );
        }
    }
}
