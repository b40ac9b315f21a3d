//! Moves are checked by applying them until the planner finds no more.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use clast_codec::{Layout, LayoutKind, Matrix, Profile};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::Rebalancing::{Deferred, Disabled, Immediate};
use super::*;
use crate::placement::{has_one_site_per_group, place_volume};
use crate::{Generation, Liveness, Membership, Node, Slot, Timestamp, Volume, VolumeId};

const PROFILE: Profile = Profile::DEFAULT;
const TERABYTE: u64 = 1 << 40;
const SLOT_LENGTH: u64 = 1 << 30;

struct Cluster {
    /// The layout of the next volumes.
    layout: Layout,
    topology: Topology,
    volumes: Vec<Volume>,
    cross_site_move_count: usize,
    rng: ChaCha8Rng,
}

impl Cluster {
    fn new(site_count: u16, nodes_per_site: u16) -> Self {
        let mut cluster = Self {
            layout: PROFILE.group_layout(),
            topology: Topology::default(),
            volumes: Vec::new(),
            cross_site_move_count: 0,
            rng: ChaCha8Rng::seed_from_u64(1),
        };
        for index in 0..site_count * nodes_per_site {
            cluster.add_node(index / nodes_per_site, TERABYTE);
        }
        cluster
    }

    fn add_node(&mut self, site: u16, capacity_bytes: u64) -> NodeId {
        let id = NodeId(self.topology.nodes().count() as u32);
        self.topology.insert_node(Node {
            capacity_bytes,
            free_bytes: capacity_bytes,
            ..Node::new(id, "node", SiteId(site))
        });
        id
    }

    fn modify_nodes(&mut self, ids: impl IntoIterator<Item = u32>, modify: impl Fn(&mut Node)) {
        for id in ids {
            let mut node = self.topology.get_node(NodeId(id)).unwrap().clone();
            modify(&mut node);
            self.topology.insert_node(node);
        }
    }

    fn add_volumes(&mut self, count: u64) {
        for id in 0..count {
            let counts = self.count_slots();
            let holders = place_volume(
                self.layout,
                &self.topology,
                |_| true,
                |id| counts[&id],
                &mut self.rng,
            );
            let slots = holders
                .unwrap()
                .into_iter()
                .map(|node| Slot::new(node, Generation(1)));
            self.volumes.push(Volume {
                committed_length: SLOT_LENGTH,
                layout: self.layout.kind(),
                ..Volume::new(
                    VolumeId(id),
                    Arc::new(Matrix::zero(self.layout.slot_count(), 32)),
                    slots.collect(),
                )
            });
        }
    }

    /// Adds `count` volumes of each layout.
    fn add_mixed_volumes(&mut self, count: u64) {
        for layout in PROFILE.iter_layouts() {
            self.layout = layout;
            self.add_volumes(count);
        }
    }

    fn count_slots(&self) -> BTreeMap<NodeId, usize> {
        let mut counts: BTreeMap<_, _> = self.topology.nodes().map(|node| (node.id, 0)).collect();
        for node in self.volumes.iter().flat_map(Volume::iter_nodes) {
            *counts.get_mut(&node).unwrap() += 1;
        }
        counts
    }

    /// Applies moves until there are none, checks I3 after each, and returns their number.
    fn apply_moves(&mut self, rebalancing: Rebalancing) -> usize {
        let (mut move_count, mut counts) = (0, self.count_slots());
        for _ in 0..50 {
            let previous_count = move_count;
            for volume in &mut self.volumes {
                let topology = &self.topology;
                let limit = topology
                    .get_site_slot_limit(volume.get_layout(PROFILE))
                    .max(count_largest_site(topology, volume));
                let planner =
                    MovePlanner::new(PROFILE, topology, counts.clone(), |_| true, rebalancing);
                for Newcomer { slot, node } in planner.plan_moves(volume, &mut self.rng) {
                    let source = std::mem::replace(&mut volume.slots[slot.as_usize()].node, node);
                    volume.slots[slot.as_usize()].generation = Generation(1);
                    *counts.get_mut(&source).unwrap() -= 1;
                    *counts.get_mut(&node).unwrap() += 1;
                    move_count += 1;
                    self.cross_site_move_count +=
                        usize::from(get_site(topology, source) != get_site(topology, node));
                }
                assert_eq!(
                    BTreeSet::from_iter(volume.iter_nodes()).len(),
                    volume.slots.len()
                );
                assert!(count_largest_site(topology, volume) <= limit);
            }
            if move_count == previous_count {
                return move_count;
            }
        }
        panic!("moves have not stopped after {move_count}");
    }

    /// Starts moves, without committing any, until the budget allows no more. Returns the number of
    /// transfers that each node then receives.
    fn start_moves(&mut self) -> BTreeMap<NodeId, usize> {
        let mut counts = self.count_slots();
        for index in 0..self.volumes.len() {
            let (topology, volume) = (&self.topology, &self.volumes[index]);
            let running = (self.volumes.iter()).filter(|volume| !volume.transfers.is_empty());
            let planner = MovePlanner::new(PROFILE, topology, counts.clone(), |_| true, Immediate)
                .with_budget(MoveBudget::new(PROFILE, topology, running));
            if volume.has_all_slots(topology) && planner.can_start_moves(volume, &mut self.rng) {
                for newcomer in planner.plan_moves(volume, &mut self.rng) {
                    let holder = self.volumes[index].slots[newcomer.slot.as_usize()].node;
                    *counts.get_mut(&holder).unwrap() -= 1;
                    *counts.get_mut(&newcomer.node).unwrap() += 1;
                    add_transfer(&mut self.volumes[index], newcomer);
                }
            }
        }
        let mut transfer_counts = BTreeMap::new();
        for transfer in self.volumes.iter().flat_map(|volume| &volume.transfers) {
            *transfer_counts.entry(transfer.node).or_default() += 1;
        }
        transfer_counts
    }

    fn has_one_site_per_group(&self) -> bool {
        self.volumes.iter().all(|volume| {
            has_one_site_per_group(
                volume.get_layout(PROFILE),
                &self.topology,
                &Vec::from_iter(volume.iter_nodes()),
            )
        })
    }

    fn plan_evacuation(&mut self) -> Result<BTreeMap<NodeId, Evacuation>, EvacuationError> {
        plan_evacuation(
            PROFILE,
            &self.topology,
            &self.volumes,
            self.count_slots(),
            BTreeMap::new(),
            &mut self.rng,
        )
    }
}

fn add_transfer(volume: &mut Volume, Newcomer { slot, node }: Newcomer) {
    volume.transfers.push(crate::Transfer {
        slot,
        node,
        generation: Generation(2),
        row: vec![0; 32],
        audited_length: 0,
        omitted: Default::default(),
    });
}

fn count_largest_site(topology: &Topology, volume: &Volume) -> usize {
    let mut sites = Vec::from_iter(volume.iter_nodes().map(|node| get_site(topology, node)));
    sites.sort_unstable();
    sites.chunk_by(PartialEq::eq).map(<[_]>::len).max().unwrap()
}

#[test]
fn new_volumes_need_no_moves_although_free_space_differs() {
    for layout in PROFILE.iter_layouts() {
        let mut cluster = Cluster {
            layout,
            ..Cluster::new(6, 10)
        };
        cluster.modify_nodes((0..60).step_by(3), |node| node.free_bytes /= 2);
        for _ in 0..60 {
            cluster.add_volumes(1);
            assert_eq!(cluster.apply_moves(Immediate), 0);
        }
    }
}

#[test]
fn small_imbalance_is_left_to_expected_volumes() {
    let mut cluster = Cluster::new(6, 10);
    cluster.add_volumes(1);
    let mut count_moves = |volume_count, rebalancing, owner| {
        cluster.volumes[0].owner = owner;
        cluster
            .volumes
            .resize(volume_count, cluster.volumes[0].clone());
        let counts = cluster.count_slots();
        let planner = MovePlanner::new(PROFILE, &cluster.topology, counts, |_| true, rebalancing);
        planner
            .plan_moves(&cluster.volumes[0], &mut cluster.rng)
            .len()
    };
    assert_eq!(count_moves(2, Deferred, None), 0);
    assert_eq!(count_moves(2, Immediate, None), 6);
    assert_eq!(count_moves(3, Deferred, None), 6);
    let owner = Some(crate::GatewaySession {
        gateway: crate::GatewayId(1),
        number: 1,
    });
    assert_eq!(count_moves(3, Deferred, owner), 0);
    assert_eq!(count_moves(3, Immediate, owner), 6);
}

#[test]
fn joining_nodes_get_their_share_by_capacity_and_nothing_else_moves() {
    let mut cluster = Cluster::new(6, 13);
    cluster.add_volumes(200);
    cluster.apply_moves(Immediate);
    let new_nodes = [1, 2].map(|factor| cluster.add_node(0, factor * TERABYTE));
    assert_eq!(cluster.apply_moves(Disabled), 0);
    let move_count = cluster.apply_moves(Immediate);
    let counts = cluster.count_slots();
    assert_eq!(move_count, counts[&new_nodes[0]] + counts[&new_nodes[1]]);
    for node in cluster
        .topology
        .nodes()
        .filter(|node| node.site == SiteId(0))
    {
        let count_per_terabyte = counts[&node.id] as u64 * TERABYTE / node.capacity_bytes;
        assert!((95..=105).contains(&count_per_terabyte), "{counts:?}");
    }
}

#[test]
fn groups_placed_during_a_site_outage_move_home_even_without_rebalancing() {
    for rebalancing in [Immediate, Disabled] {
        let mut cluster = Cluster::new(6, 10);
        cluster.modify_nodes(0..10, |node| {
            node.liveness = Liveness::Down {
                since: Timestamp(0),
            }
        });
        cluster.add_mixed_volumes(20);
        cluster.apply_moves(rebalancing);
        cluster.modify_nodes(0..10, |node| node.liveness = Liveness::Up);
        cluster.apply_moves(rebalancing);
        assert!(cluster.has_one_site_per_group());
        assert_eq!(cluster.cross_site_move_count, 40 * PROFILE.min_group_size());
    }
}

#[test]
fn a_cluster_that_gains_sites_spreads_its_groups_over_them() {
    for site_count in [1, 3, 4, 5] {
        let mut cluster = Cluster::new(site_count, 60 / site_count);
        cluster.add_volumes(10);
        for index in site_count * 9..54 {
            cluster.add_node(index / 9, TERABYTE);
            cluster.apply_moves(Immediate);
        }
        assert!(cluster.has_one_site_per_group(), "{site_count}");
    }
}

#[test]
fn grids_of_five_sites_spread_over_a_sixth() {
    let mut cluster = Cluster::new(5, 12);
    cluster.add_mixed_volumes(10);
    for _ in 0..8 {
        cluster.add_node(5, TERABYTE);
        cluster.apply_moves(Immediate);
    }
    assert!(cluster.has_one_site_per_group());
}

#[test]
fn a_drain_is_refused_if_only_the_smaller_layout_fits_afterwards() {
    for (kind, is_possible) in [(LayoutKind::Groups, true), (LayoutKind::Grid, false)] {
        for is_provisional in [false, true] {
            let mut cluster = Cluster::new(5, 12);
            cluster.layout = PROFILE.get_layout(kind).unwrap();
            cluster.topology.is_site_limit_provisional = is_provisional;
            cluster.add_volumes(5);
            cluster.modify_nodes(0..3, |node| node.membership = Membership::Draining);
            assert_eq!(cluster.plan_evacuation().is_ok(), is_possible);
        }
    }
}

#[test]
fn a_drain_moves_what_its_preview_says() {
    let mut cluster = Cluster::new(6, 9);
    cluster.add_volumes(18);
    cluster.modify_nodes(0..2, |node| node.membership = Membership::Draining);
    let (preview, counts) = (cluster.plan_evacuation().unwrap(), cluster.count_slots());
    for (node, evacuation) in &preview {
        assert_eq!(evacuation.byte_count, counts[node] as u64 * SLOT_LENGTH);
    }
    let sum_field =
        |get_field: fn(&Evacuation) -> usize| preview.values().map(get_field).sum::<usize>();
    assert_eq!(sum_field(|evacuation| evacuation.cross_site_slot_count), 18);
    assert_eq!(
        sum_field(|evacuation| evacuation.slot_count),
        cluster.apply_moves(Disabled)
    );
    assert_eq!(cluster.plan_evacuation(), Ok(BTreeMap::new()));

    cluster.modify_nodes(0..2, |node| node.membership = Membership::Active);
    cluster.apply_moves(Immediate);
    assert!(cluster.has_one_site_per_group());
}

#[test]
fn a_disk_drain_moves_only_its_own_slots_with_or_without_a_spare_node() {
    for nodes_per_site in [8, 12] {
        let mut cluster = Cluster::new(6, nodes_per_site);
        cluster.add_volumes(18);
        let slots = cluster
            .volumes
            .iter_mut()
            .flat_map(|volume| &mut volume.slots);
        let slots = slots.filter(|slot| slot.node == NodeId(0)).step_by(2);
        let slot_count = slots.map(|slot| slot.generation = Generation(2)).count();
        let drain = crate::DiskDrain {
            files: [Generation(2)].into(),
            ..Default::default()
        };
        cluster.modify_nodes([0], |node| {
            node.disks.drains = [(crate::DiskId(1), drain.clone())].into()
        });
        let preview = cluster.plan_evacuation().unwrap();
        let counts = preview
            .iter()
            .map(|(node, evacuation)| (node.0, evacuation.slot_count));
        assert_eq!(Vec::from_iter(counts), [(0, slot_count)]);
        assert_eq!(cluster.apply_moves(Disabled), slot_count);
        assert_eq!(cluster.plan_evacuation(), Ok(BTreeMap::new()));
        assert!(cluster.has_one_site_per_group());
    }
}

#[test]
fn a_drain_needs_a_destination_with_room_for_every_slot() {
    for (capacity_gibibytes, is_possible) in [(10, false), (11, true)] {
        let mut cluster = Cluster::new(6, 8);
        cluster.add_volumes(10);
        cluster.add_node(0, capacity_gibibytes << 30);
        cluster.modify_nodes([0], |node| node.membership = Membership::Removing);
        assert_eq!(cluster.plan_evacuation().is_ok(), is_possible);
    }
}

#[test]
fn an_interrupted_move_resumes_only_while_its_reason_holds() {
    let mut cluster = Cluster::new(6, 8);
    cluster.add_volumes(1);
    let newcomer = Newcomer {
        slot: crate::SlotIndex(0),
        node: cluster.add_node(6, TERABYTE),
    };
    for (membership, expected) in [(Membership::Draining, true), (Membership::Active, false)] {
        cluster.modify_nodes([cluster.volumes[0].slots[0].node.0], |node| {
            node.membership = membership
        });
        let planner = MovePlanner::new(
            PROFILE,
            &cluster.topology,
            cluster.count_slots(),
            |_| true,
            Immediate,
        );
        assert_eq!(
            planner.is_move_useful(&cluster.volumes[0], newcomer),
            expected
        );
    }
}

#[test]
fn released_ranges_need_no_space_on_the_target_of_a_drain() {
    let mut cluster = Cluster::new(6, 10);
    cluster.add_volumes(1);
    cluster.volumes[0].released.insert(1024..SLOT_LENGTH);
    let free_bytes = crate::capacity::compute_reserve_bytes(TERABYTE) + SLOT_LENGTH / 2;
    cluster.modify_nodes(0..60, |node| node.free_bytes = free_bytes);
    let holder = cluster.volumes[0].slots[0].node;
    cluster.modify_nodes([holder.0], |node| node.membership = Membership::Draining);
    cluster.plan_evacuation().unwrap();
    assert_eq!(cluster.apply_moves(Disabled), 1);
}

#[test]
fn each_joining_node_receives_three_moves_per_disk_at_once() {
    let mut cluster = Cluster::new(6, 30);
    cluster.add_volumes(200);
    let [small, large] = [(); 2].map(|()| cluster.add_node(0, TERABYTE));
    cluster.modify_nodes([large.0], |node| {
        node.disks.entries = vec![Default::default(); 4]
    });
    assert_eq!(cluster.start_moves(), [(small, 3), (large, 12)].into());
}

#[test]
fn a_repair_postpones_rebalancing_in_its_own_site_and_no_drain() {
    let mut cluster = Cluster::new(6, 30);
    cluster.add_volumes(200);
    let [near, far] = [0, 1].map(|site| cluster.add_node(site, TERABYTE));
    let (slot, _) = (cluster.volumes[0].iter_slots())
        .find(|(_, slot)| slot.node.0 < 30)
        .unwrap();
    let lost = &mut cluster.volumes[0].slots[slot.as_usize()];
    lost.state = crate::SlotState::Lost;
    let node = lost.node;
    add_transfer(&mut cluster.volumes[0], Newcomer { slot, node });
    assert_eq!(cluster.start_moves(), [(node, 1), (far, 3)].into());

    cluster.volumes[1..]
        .iter_mut()
        .for_each(|volume| volume.transfers.clear());
    cluster.modify_nodes([(node.0 + 1) % 30], |node| {
        node.membership = Membership::Draining
    });
    let counts = cluster.start_moves();
    let site_count: usize = counts.range(..NodeId(30)).map(|(_, count)| count).sum();
    // The node sends four. The empty node takes three, and the repair is the other transfer.
    assert_eq!((counts[&near], site_count), (3, 2));
}
