//! Plans are checked by executing them on coefficient rows.

mod delays;
mod grid;
mod partial;
mod resumption;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use clast_codec::{Layout, Matrix, Profile, certify, combine_rows, draw_certified_matrix};
use rand::seq::index::sample;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::{
    Generation, Liveness, Node, RangeSet, Slot, SlotIndex, SlotState, Timestamp, Transfer, Volume,
    VolumeId,
};

const FAILURE_TIME_MS: u64 = 1_000_000;
const VOLUME_LENGTH: u64 = 1000;
const DELAYS: RepairDelays = RepairDelays {
    repair_delay: Duration::from_secs(5),
    site_outage_delay: Duration::from_secs(30),
};

static DEFAULT_MATRIX: LazyLock<Matrix> = LazyLock::new(|| {
    draw_certified_matrix(
        Profile::DEFAULT.group_layout(),
        &mut ChaCha8Rng::seed_from_u64(1),
    )
});

/// One volume with group `g` in site `g`.
struct Cluster {
    profile: Profile,
    topology: Topology,
    volume: Volume,
    constraints: ChainConstraints,
    rng: ChaCha8Rng,
}

impl Cluster {
    fn new(spare_count_per_site: usize) -> Self {
        Self::with_matrix(
            Profile::DEFAULT.group_layout(),
            DEFAULT_MATRIX.clone(),
            spare_count_per_site,
        )
    }

    fn with_matrix(layout: Layout, matrix: Matrix, spare_count_per_site: usize) -> Self {
        let profile = layout.profile();
        let slots =
            (0..layout.slot_count() as u32).map(|index| Slot::new(NodeId(index), Generation(1)));
        let mut volume = Volume::new(VolumeId(1), Arc::new(matrix), slots.collect());
        (volume.layout, volume.committed_length) = (layout.kind(), VOLUME_LENGTH);
        let mut cluster = Self {
            profile,
            topology: Topology::default(),
            volume,
            constraints: ChainConstraints::default(),
            rng: ChaCha8Rng::seed_from_u64(2),
        };
        for slot in 0..layout.slot_count() {
            cluster.add_node(layout.group_of(slot));
        }
        for index in 0..spare_count_per_site * profile.group_count() {
            cluster.add_node(index % profile.group_count());
        }
        cluster
    }

    fn add_node(&mut self, site: usize) -> NodeId {
        let id = NodeId(self.topology.nodes().count() as u32);
        self.topology
            .insert_node(Node::new(id, format!("node-{id}"), SiteId(site as u16)));
        id
    }

    fn fail_node(&mut self, id: NodeId, time_ms: u64) {
        let mut node = self.topology.get_node(id).unwrap().clone();
        node.liveness = Liveness::Down {
            since: Timestamp(time_ms),
        };
        self.topology.insert_node(node);
    }

    fn fail_holders(&mut self, slots: impl IntoIterator<Item = usize>) {
        for slot in slots {
            self.fail_node(self.volume.slots[slot].node, FAILURE_TIME_MS);
        }
    }

    fn assess_volume(&self) -> Option<Assessment> {
        RepairSchedule::new(self.profile, DELAYS, &self.topology).assess_volume(&self.volume)
    }

    fn get_delay_ms(&self) -> u64 {
        self.assess_volume()
            .unwrap()
            .start_time
            .0
            .saturating_sub(FAILURE_TIME_MS)
    }

    fn assign_slots(&mut self, slots: &[SlotIndex]) -> Vec<Newcomer> {
        choose_newcomers(
            self.profile,
            &self.topology,
            &self.volume,
            slots,
            |_| true,
            |_| 0,
            &mut self.rng,
        )
    }

    fn draw_due_targets(&mut self, mode: Option<RepairMode>, draw_index: u64) -> Vec<Target> {
        let slots = self
            .assess_volume()
            .unwrap()
            .get_due_slots(Timestamp(u64::MAX));
        let newcomers = self.assign_slots(&slots);
        draw_targets(
            self.profile,
            &self.topology,
            &self.volume,
            &newcomers,
            mode,
            draw_index,
        )
    }

    fn find_unrepairable_ranges(&self, slot: u16) -> RangeSet {
        find_unrepairable_ranges(
            self.profile,
            &self.topology,
            &self.volume,
            self.volume.matrix.row(slot.into()),
        )
    }

    fn get_planner(&self) -> ChainPlanner<'_> {
        ChainPlanner {
            profile: self.profile,
            topology: &self.topology,
            volume: &self.volume,
            constraints: &self.constraints,
        }
    }

    /// Plans `targets` and asserts that the chains produce their rows from usable helpers.
    fn plan_and_verify(&self, targets: &[Target], range: Range<u64>) -> RangePlan {
        let plan = self.get_planner().plan_range(targets, range).unwrap();
        let mut produced = Vec::new();
        for chain in &plan.chains {
            let mut rows: Vec<Vec<u8>> = Vec::new();
            for hop in &chain.hops {
                let slot = &self.volume.slots[hop.slot.as_usize()];
                assert!(slot.is_available(&self.topology) && !slot.damaged.overlaps(&plan.range));
                rows.push(self.volume.matrix.row(hop.slot.as_usize()).to_vec());
                let rank = Matrix::from_rows(self.profile.symbol_count(), &rows).compute_rank();
                assert!(
                    rank < self.profile.symbol_count(),
                    "I4: a helper can decode"
                );
                if hop.is_source() {
                    continue;
                }
                let inputs: Vec<_> = rows.iter().map(Vec::as_slice).collect();
                rows = hop
                    .weights
                    .iter()
                    .map(|weights| combine_rows(weights, &inputs))
                    .collect();
            }
            assert_eq!(rows.len(), chain.targets.len());
            produced.extend(
                chain
                    .targets
                    .iter()
                    .zip(rows)
                    .map(|(target, row)| Target { row, ..*target }),
            );
        }
        produced.sort_by_key(|target| target.slot);
        assert_eq!(produced, targets);
        plan
    }

    fn plan_single_chain(&mut self) -> Chain {
        let targets = self.draw_due_targets(Some(RepairMode::Systematic), 0);
        let [chain] = self
            .plan_and_verify(&targets, 0..VOLUME_LENGTH)
            .chains
            .try_into()
            .unwrap();
        chain
    }

    fn commit_targets(&mut self, targets: &[Target]) {
        self.volume.matrix = Arc::new(apply_targets(&self.volume.matrix, targets));
        for target in targets {
            self.volume.slots[target.slot.as_usize()] = Slot::new(target.node, Generation(2));
        }
        let holders: BTreeSet<_> = self.volume.slots.iter().map(|slot| slot.node).collect();
        assert_eq!(holders.len(), self.volume.slots.len());
    }

    fn count_site_slots(&self, site: u16) -> usize {
        let slots = self.volume.slots.iter();
        slots
            .filter(|slot| get_site(&self.topology, slot.node) == Some(SiteId(site)))
            .count()
    }
}

#[test]
fn one_loss_is_repaired_from_seven_neighbours_in_its_site() {
    for slot in 0..48 {
        let mut cluster = Cluster::new(2);
        cluster.fail_holders([slot]);
        let chain = cluster.plan_single_chain();
        assert_eq!(chain.hops.len(), 7);
        assert_eq!(chain.count_transferred_fragments(), 7);
        assert_eq!(chain.count_cross_site_fragments(&cluster.topology), 0);
        let is_exact = chain.targets[0].row == DEFAULT_MATRIX.row(slot);
        assert_eq!(is_exact, DEFAULT_MATRIX.unit_symbol(slot).is_some());
    }
}

#[test]
fn several_losses_share_one_chain_that_visits_each_site_once() {
    let mut rng = ChaCha8Rng::seed_from_u64(3);
    for (group, loss_count) in (0..6).flat_map(|group| (2..=8).map(move |count| (group, count))) {
        let mut cluster = Cluster::new(8);
        cluster.fail_holders(
            sample(&mut rng, 8, loss_count)
                .iter()
                .map(|index| group * 8 + index),
        );
        let chain = cluster.plan_single_chain();
        assert_eq!(chain.targets.len(), loss_count);
        assert!(chain.hops.len() <= 32);
        let mut sites: Vec<_> = chain
            .hops
            .iter()
            .map(|hop| get_site(&cluster.topology, hop.node))
            .collect();
        sites.dedup();
        assert_eq!(sites.len(), sites.iter().collect::<BTreeSet<_>>().len());
        // With no survivor in the site, all 8 rows are delivered from outside instead of 7.
        let limit = 5 * (loss_count - 1) + usize::from(loss_count == 8);
        assert!(chain.count_cross_site_fragments(&cluster.topology) <= limit);
        // Within sites, each helper sends one fragment, and the last one the targets' rows.
        assert!(chain.count_transferred_fragments() <= limit + 32 + loss_count);
    }
}

#[test]
fn a_global_repair_of_one_of_two_losses_takes_only_the_missing_rank_from_their_site() {
    for first_slot in (0..48).step_by(8) {
        let mut cluster = Cluster::new(2);
        cluster.fail_holders([first_slot]);
        let targets = cluster.draw_due_targets(None, 0);
        cluster.fail_holders([first_slot + 1]);
        let chain = &cluster.plan_and_verify(&targets, 0..VOLUME_LENGTH).chains[0];
        let is_neighbour = |hop: &&Hop| hop.slot.as_usize() / 8 == first_slot / 8;
        assert_eq!(chain.hops.iter().filter(is_neighbour).count(), 32 - 4 * 7);
        assert_eq!(chain.count_cross_site_fragments(&cluster.topology), 4);
    }
}

#[test]
fn an_exclusion_of_sources_or_of_their_edge_makes_every_hop_combine() {
    let mut cluster = Cluster::new(4);
    cluster.fail_holders(0..4);
    let chain = cluster.plan_single_chain();
    let index = chain
        .hops
        .windows(2)
        .position(|pair| pair.iter().all(Hop::is_source));
    let (source, receiver, _) = chain.iter_edges().nth(index.unwrap()).unwrap();
    for (excludes_sources, edges) in [(true, [].into()), (false, [(source, receiver)].into())] {
        cluster.constraints = ChainConstraints {
            excludes_sources,
            edges,
            ..ChainConstraints::default()
        };
        assert!(!cluster.plan_single_chain().hops.iter().any(Hop::is_source));
    }
}

#[test]
fn sources_send_within_their_group_when_one_site_has_all_groups() {
    let mut cluster = Cluster::new(1);
    let move_node = |node: &Node| Node::new(node.id, node.name.clone(), SiteId(0));
    cluster.topology = cluster.topology.nodes().map(move_node).collect();
    cluster.fail_holders(0..3);
    let chain = cluster.plan_single_chain();
    assert!(chain.hops.iter().any(Hop::is_source));
    let get_group = |hop: &Hop| cluster.profile.group_layout().group_of(hop.slot.as_usize());
    for pair in chain.hops.windows(2).filter(|pair| pair[0].is_source()) {
        assert_eq!(get_group(&pair[0]), get_group(&pair[1]));
    }
}

#[test]
fn every_helper_combines_in_some_spans() {
    let mut cluster = Cluster::new(1);
    cluster.fail_holders([0]);
    let targets = cluster.draw_due_targets(None, 0);
    let last_nodes = BTreeSet::from_iter((0..64).map(|index| {
        let plan = cluster.plan_and_verify(&targets, index << 27..u64::MAX);
        plan.chains[0].hops[6].node
    }));
    assert_eq!(last_nodes.len(), 7);
}

#[test]
fn a_lost_site_is_spread_over_the_others_within_the_site_limit() {
    let mut cluster = Cluster::new(0);
    for site in (1..6).cycle().take(25) {
        cluster.add_node(site);
    }
    cluster.fail_holders(0..8);
    let chain = cluster.plan_single_chain();
    assert!(chain.count_cross_site_fragments(&cluster.topology) <= 5 * 7);
    cluster.commit_targets(&chain.targets);
    assert_eq!(cluster.assess_volume(), None);
    assert!((1..6).all(|site| cluster.count_site_slots(site) <= 10));
}

#[test]
fn slots_without_a_newcomer_are_omitted() {
    let mut cluster = Cluster::new(0);
    for _ in 0..3 {
        cluster.add_node(5);
    }
    cluster.fail_holders([0, 1, 2, 3, 40]);
    let targets = cluster.draw_due_targets(None, 0);
    assert_eq!(targets.len(), 3);
    cluster.plan_and_verify(&targets, 0..VOLUME_LENGTH);
    cluster.commit_targets(&targets);
    assert_eq!(cluster.count_site_slots(5), 10);
}

#[test]
fn a_transfer_under_way_and_a_live_holder_are_preferred() {
    let mut cluster = Cluster::new(8);
    let node = cluster.add_node(0);
    cluster.fail_holders([0]);
    let row = DEFAULT_MATRIX.row(0).to_vec();
    cluster.volume.transfers.push(Transfer {
        slot: SlotIndex(0),
        node,
        generation: Generation(2),
        row,
        audited_length: 0,
        omitted: RangeSet::default(),
    });
    cluster.volume.slots[9].state = SlotState::Lost;
    let targets = cluster.draw_due_targets(None, 0);
    assert_eq!([targets[0].node, targets[1].node], [node, NodeId(9)]);

    cluster.fail_node(node, FAILURE_TIME_MS);
    assert_ne!(cluster.draw_due_targets(None, 0)[0].node, node);
}

#[test]
fn a_slot_with_a_live_holder_moves_within_its_site() {
    for (slot, expected_helper_count) in [(0, 1), (7, 7)] {
        let mut cluster = Cluster::new(1);
        let newcomers = cluster.assign_slots(&[SlotIndex(slot)]);
        // The old holder stands in for a neighbour that is down.
        cluster.fail_holders([1]);
        let mode = Some(RepairMode::Systematic);
        let targets = draw_targets(
            cluster.profile,
            &cluster.topology,
            &cluster.volume,
            &newcomers,
            mode,
            0,
        );
        let chain = &cluster.plan_and_verify(&targets, 0..VOLUME_LENGTH).chains[0];
        assert_eq!(chain.hops.len(), expected_helper_count);
        assert_eq!(chain.count_cross_site_fragments(&cluster.topology), 0);
    }
}

#[test]
fn an_excluded_edge_reorders_the_chain() {
    let mut cluster = Cluster::new(1);
    cluster.fail_holders([0]);
    let list_edges = |chain: &Chain| -> Vec<_> {
        let edges = chain.iter_edges();
        edges
            .map(|(sender, receiver, _)| (sender, receiver))
            .collect()
    };
    let edges = list_edges(&cluster.plan_single_chain());
    cluster.constraints.edges.extend(&edges);
    let chain = cluster.plan_single_chain();
    assert_eq!(chain.hops.len(), 7);
    assert!(list_edges(&chain).iter().all(|edge| !edges.contains(edge)));
}

#[test]
fn an_excluded_or_isolated_helper_is_replaced_from_other_sites() {
    let helper = NodeId(3);
    let excluded = ChainConstraints {
        helpers: [helper].into(),
        ..ChainConstraints::default()
    };
    let isolated = ChainConstraints {
        edges: (0..54).map(|id| (helper, NodeId(id))).collect(),
        ..ChainConstraints::default()
    };
    for constraints in [excluded, isolated] {
        let mut cluster = Cluster {
            constraints,
            ..Cluster::new(1)
        };
        cluster.fail_holders([0]);
        let chain = cluster.plan_single_chain();
        assert!(
            chain
                .hops
                .iter()
                .all(|hop| hop.node != helper && hop.weights.len() <= 1)
        );
    }
}

#[test]
fn damage_in_twenty_slots_is_repaired_range_by_range() {
    let mut cluster = Cluster::new(0);
    for (slot, start) in cluster
        .volume
        .slots
        .iter_mut()
        .zip((0..).step_by(40))
        .take(20)
    {
        slot.damaged.insert(start..start + 100);
    }
    let targets = cluster.draw_due_targets(Some(RepairMode::Fresh), 0);
    assert_eq!(targets.len(), 20);
    assert_eq!(apply_targets(&DEFAULT_MATRIX, &targets), *DEFAULT_MATRIX);
    assert!(cluster.find_unrepairable_ranges(0).is_empty());
    let mut start = 0;
    while start < VOLUME_LENGTH {
        start = cluster
            .plan_and_verify(&targets, start..VOLUME_LENGTH)
            .range
            .end;
    }
}

#[test]
fn a_range_without_enough_rank_is_reported() {
    let mut cluster = Cluster::new(1);
    for slot in &mut cluster.volume.slots[..20] {
        slot.damaged.insert(100..200);
    }
    cluster.fail_holders([47]);
    assert_eq!(cluster.find_unrepairable_ranges(0), vec![(100, 200)].into());
    assert!(cluster.find_unrepairable_ranges(47).is_empty());
}

#[test]
fn a_transfer_without_enough_helpers_is_not_active() {
    let mut cluster = Cluster::new(1);
    cluster.volume.slots[0].state = SlotState::Lost;
    cluster.volume.transfers.push(crate::Transfer {
        slot: SlotIndex(0),
        node: cluster.volume.slots[0].node,
        generation: crate::Generation(99),
        row: DEFAULT_MATRIX.row(0).to_vec(),
        audited_length: 0,
        omitted: RangeSet::default(),
    });
    let list_slots = |cluster: &Cluster| {
        list_active_transfers(Profile::DEFAULT, &cluster.topology, &cluster.volume)
    };
    assert_eq!(list_slots(&cluster), [SlotIndex(0)]);
    cluster.fail_holders(1..20);
    assert_eq!(list_slots(&cluster), []);
}

#[test]
fn churn_keeps_every_matrix_certified_in_both_modes() {
    let profile = Profile::SMALL;
    for mode in [RepairMode::Systematic, RepairMode::Fresh] {
        let mut rng = ChaCha8Rng::seed_from_u64(4);
        let mut cluster = Cluster::with_matrix(
            profile.group_layout(),
            draw_certified_matrix(profile.group_layout(), &mut rng),
            0,
        );
        for _ in 0..300 {
            let loss_count = rng.random_range(1..=profile.tolerance());
            for slot in sample(&mut rng, profile.group_layout().slot_count(), loss_count) {
                cluster.fail_holders([slot]);
                cluster.add_node(profile.group_layout().group_of(slot));
            }
            let matrix = cluster.volume.matrix.clone();
            let targets = (0..100)
                .map(|draw_index| cluster.draw_due_targets(Some(mode), draw_index))
                .find(|targets| {
                    certify(profile.group_layout(), &apply_targets(&matrix, targets)).is_ok()
                })
                .unwrap();
            cluster.plan_and_verify(&targets, 0..VOLUME_LENGTH);
            cluster.commit_targets(&targets);
            assert_eq!(cluster.assess_volume(), None);
        }
        let matrix = &cluster.volume.matrix;
        let unit_row_count = (0..profile.group_layout().slot_count())
            .filter_map(|slot| matrix.unit_symbol(slot))
            .count();
        let expected = if mode == RepairMode::Fresh {
            0
        } else {
            profile.symbol_count()
        };
        assert_eq!(unit_row_count, expected);
    }
}

#[test]
fn repair_mode_parses_in_any_letter_case() {
    assert_eq!(" Fresh".parse::<RepairMode>().unwrap(), RepairMode::Fresh);
    assert!(
        "exact"
            .parse::<RepairMode>()
            .unwrap_err()
            .to_string()
            .contains("\"exact\"")
    );
}

#[test]
fn required_space_counts_only_the_unfinished_part_of_transfers() {
    let idle = Cluster::new(0).volume;
    let mut staged = idle.clone();
    staged.released.insert(900..VOLUME_LENGTH);
    staged.transfers.push(Transfer {
        slot: SlotIndex(0),
        node: NodeId(98),
        generation: Generation(2),
        row: Vec::new(),
        audited_length: 600,
        omitted: RangeSet::default(),
    });
    for (volume, expected) in [(&staged, [300, 900]), (&idle, [1300, 1000])] {
        let requirements = SpaceRequirements::new(volume, [&staged].into_iter());
        assert_eq!(
            [98, 99].map(|id| requirements.get_required_bytes(NodeId(id))),
            expected
        );
    }
}
