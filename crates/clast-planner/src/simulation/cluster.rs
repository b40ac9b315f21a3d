//! The simulated nodes, their failures and the placement of the tracked volumes.

use std::sync::Arc;

use clast_codec::{Layout, Matrix};
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::SimulationConfig;
use crate::placement::{PlacementError, place_volume};
use crate::repair::{Newcomer, choose_newcomers};
use crate::{Generation, Membership, Node, NodeId, SiteId, Slot, Topology, Volume, VolumeId};

#[derive(Clone, Copy)]
enum Failure {
    /// One node.
    Single,
    /// From 2 to `tolerance` nodes anywhere.
    Burst,
    /// `outage_node_count` nodes of one site.
    SiteOutage,
    /// `tolerance` holders of one tracked volume. A random burst rarely hits more than two.
    HolderBurst,
}

/// Occurrences per 1,000 events.
const FAILURE_WEIGHTS: [(Failure, u32); 4] = [
    (Failure::Single, 900),
    (Failure::Burst, 88),
    (Failure::SiteOutage, 10),
    (Failure::HolderBurst, 2),
];

/// Nodes `2i` and `2i + 1` replace each other in turn, so the topology does not grow.
pub(super) struct Cluster {
    pub topology: Topology,
    pub volumes: Vec<Volume>,
    config: SimulationConfig,
    /// Element `i` is node `2i` or `2i + 1`, in site `i % group_count`.
    live_nodes: Vec<NodeId>,
    rng: ChaCha8Rng,
}

impl Cluster {
    pub fn new(
        config: SimulationConfig,
        layout: Layout,
        matrix: &Arc<Matrix>,
        rng: ChaCha8Rng,
    ) -> Result<Self, PlacementError> {
        let mut cluster = Self {
            topology: Topology::default(),
            volumes: Vec::new(),
            config,
            live_nodes: vec![NodeId::default(); config.node_count],
            rng,
        };
        for index in 0..config.node_count as u32 {
            cluster.replace_node(NodeId(2 * index));
        }
        for id in (0..config.volume_count.get() as u64).map(VolumeId) {
            let Self { topology, rng, .. } = &mut cluster;
            let holders = place_volume(layout, topology, |_| true, |_| 0, rng)?;
            let create_slot = |node| Slot::new(node, Generation::default());
            let slots = holders.into_iter().map(create_slot).collect();
            cluster.volumes.push(Volume {
                layout: layout.kind(),
                ..Volume::new(id, matrix.clone(), slots)
            });
        }
        Ok(cluster)
    }

    /// Draws one failure, replaces its nodes by empty ones, and returns their count.
    pub fn fail_random_nodes(&mut self) -> usize {
        let (profile, rng) = (self.config.profile, &mut self.rng);
        let (failure, _) = FAILURE_WEIGHTS
            .choose_weighted(rng, |&(_, weight)| weight)
            .expect("the weights are positive");
        let (candidates, count) = match failure {
            Failure::Single => (self.live_nodes.clone(), 1),
            Failure::Burst => (
                self.live_nodes.clone(),
                rng.random_range(profile.tolerance().min(2)..=profile.tolerance()),
            ),
            Failure::SiteOutage => {
                let site = rng.random_range(0..profile.group_count());
                let nodes = self.live_nodes[site..].iter().copied();
                (
                    nodes.step_by(profile.group_count()).collect(),
                    self.config.outage_node_count,
                )
            }
            Failure::HolderBurst => {
                let volume = &self.volumes[rng.random_range(0..self.volumes.len())];
                (volume.iter_nodes().collect(), profile.tolerance())
            }
        };
        for &node in candidates.choose_multiple(rng, count) {
            self.replace_node(node);
        }
        count.min(candidates.len())
    }

    fn replace_node(&mut self, lost: NodeId) {
        let (index, replacement) = (lost.0 as usize / 2, NodeId(lost.0 ^ 1));
        let site = SiteId((index % self.config.profile.group_count()) as u16);
        self.topology.insert_node(Node {
            membership: Membership::Removed,
            ..Node::new(lost, "", site)
        });
        self.topology.insert_node(Node::new(replacement, "", site));
        self.live_nodes[index] = replacement;
    }

    /// Assigns a node to each slot of the volume whose holder was lost.
    pub fn choose_newcomers(&mut self, volume_index: usize) -> Vec<Newcomer> {
        let volume = &self.volumes[volume_index];
        let lost_slots: Vec<_> = volume
            .iter_slots()
            .filter_map(|(index, slot)| (!slot.is_available(&self.topology)).then_some(index))
            .collect();
        if lost_slots.is_empty() {
            return Vec::new();
        }
        let newcomers = choose_newcomers(
            self.config.profile,
            &self.topology,
            volume,
            &lost_slots,
            |_| true,
            |_| 0,
            &mut self.rng,
        );
        assert_eq!(
            newcomers.len(),
            lost_slots.len(),
            "the replacement of each lost node is a spare node of its site"
        );
        newcomers
    }

    pub fn commit_repair(&mut self, volume_index: usize, newcomers: &[Newcomer], matrix: Matrix) {
        let volume = &mut self.volumes[volume_index];
        volume.matrix = Arc::new(matrix);
        for newcomer in newcomers {
            volume.slots[newcomer.slot.as_usize()].node = newcomer.node;
        }
    }
}
