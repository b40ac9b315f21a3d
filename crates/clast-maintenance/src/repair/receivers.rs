//! Spreads concurrent repairs over the spare nodes, without a message between gateways.
//!
//! The repairs of one failure are planned at the same moment from the same view, so all would choose
//! the emptiest node, and its disk would set their rate. Each plan therefore first replays the choices
//! of the volumes just before its own. A wrong prediction costs only speed.
//!
//! That includes the slots of a disk that has failed in a live node, which would otherwise all be
//! written through that node's link.

use std::collections::BTreeMap;

use clast_codec::Profile;
use clast_metadata::ClusterView;
use clast_planner::capacity::{accepts_data, count_disks};
use clast_planner::repair::{Newcomer, choose_next_newcomers};
use clast_planner::{Node, NodeId, SlotIndex, Topology, Volume, VolumeId};
use rand::rngs::StdRng;

use super::throttle::get_node_rate;
use rand::{Rng, SeedableRng};

/// Volumes with equal losses start in ID order, so concurrent repairs have nearby IDs.
const BLOCK_VOLUME_COUNT: u64 = 128;
/// Bounds the CPU time of one plan.
const MAX_REPLAYED_SLOT_COUNT: usize = 32;
/// Added to a node's slot count for each slot that it receives.
const TRANSFER_PENALTY: usize = 1 << 22;
/// A lost slot that leaves its node is moved back later, which a shorter wait does not justify.
const MIN_BACKLOG_SECONDS: f64 = 0.1;

/// The number of slots that each node receives, or is about to.
pub(super) struct ReceiverLoads<'a> {
    profile: Profile,
    view: &'a ClusterView,
    transfer_counts: BTreeMap<NodeId, usize>,
}

impl<'a> ReceiverLoads<'a> {
    /// Predicts the loads that a repair of volume `id` will meet.
    pub fn predict_loads(profile: Profile, view: &'a ClusterView, id: VolumeId) -> Self {
        let mut loads = Self {
            profile,
            view,
            transfer_counts: BTreeMap::new(),
        };
        for volume in view.volumes_with_transfers() {
            loads.add_transfers(volume.transfers.iter().map(|transfer| transfer.node));
        }
        let (mut predecessors, mut slot_count) = (Vec::new(), 0);
        let volumes = (id.0 - id.0 % BLOCK_VOLUME_COUNT..id.0)
            .filter_map(|id| view.get_volume(VolumeId(id)))
            .filter(|volume| volume.transfers.is_empty() && !volume.has_all_slots(view.topology()));
        for volume in volumes {
            let slots = Vec::from_iter(
                (volume.iter_slots())
                    .filter(|(_, slot)| !slot.is_available(view.topology()))
                    .map(|(index, _)| index),
            );
            slot_count += slots.len();
            predecessors.push((volume, slots));
            if slot_count >= MAX_REPLAYED_SLOT_COUNT {
                (predecessors, slot_count) = (Vec::new(), 0);
            }
        }
        for (volume, slots) in predecessors {
            let newcomers = loads.choose_newcomers(volume, &slots, |_| true, |_| 0);
            loads.add_transfers(newcomers.iter().map(|newcomer| newcomer.node));
        }
        loads
    }

    /// Prefers the nodes that receive the fewest slots, and among them the emptiest. `get_penalty`
    /// is added to a node's slot count.
    pub fn choose_newcomers(
        &self,
        volume: &Volume,
        slots: &[SlotIndex],
        is_usable: impl Fn(&Node) -> bool,
        get_penalty: impl Fn(NodeId) -> usize,
    ) -> Vec<Newcomer> {
        let (topology, rng) = (
            self.view.topology(),
            &mut StdRng::seed_from_u64(volume.id.0),
        );
        let get_penalty = |node| {
            TRANSFER_PENALTY * self.transfer_counts.get(&node).unwrap_or(&0) + get_penalty(node)
        };
        // The plans of different blocks cannot predict each other, so in a large table chance must
        // outweigh the slot counts.
        let max_jitter = (self.view.volume_count()).saturating_sub(BLOCK_VOLUME_COUNT as usize);
        let jitters = BTreeMap::from_iter(
            (topology.nodes()).map(|node| (node.id, rng.random_range(0..=max_jitter))),
        );
        let get_load = |node| self.view.count_node_volumes(node) + jitters[&node];
        let mut newcomers = choose_next_newcomers(
            self.profile,
            topology,
            volume,
            slots,
            &is_usable,
            |node| get_penalty(node) + get_load(node),
            rng,
        );
        for index in 0..newcomers.len() {
            let holder = find_holder_of_lost_file(topology, volume, newcomers[index]);
            let Some(holder) = holder.filter(|holder| self.has_backlog(holder.id, volume)) else {
                continue;
            };
            // A node of the same site leaves the site limit as it is (I3).
            let spare_nodes = topology.nodes().filter(|node| {
                node.site == holder.site
                    && accepts_data(node)
                    && is_usable(node)
                    && volume.iter_nodes().all(|other| other != node.id)
                    && newcomers.iter().all(|other| other.node != node.id)
            });
            // A tie keeps the holder, so that the slot need not move back.
            let get_rank = |node: &&Node| {
                let penalty = get_penalty(node.id) / count_disks(node);
                (penalty, node.id != holder.id, get_load(node.id))
            };
            newcomers[index].node = (spare_nodes.chain([holder]).min_by_key(get_rank))
                .unwrap_or(holder)
                .id;
        }
        newcomers
    }

    /// Assumes that the other slots that `node` receives are as long as that of `volume`.
    fn has_backlog(&self, node: NodeId, volume: &Volume) -> bool {
        let slot_count = self.transfer_counts.get(&node).copied().unwrap_or(0);
        let length = slot_count as f64 * volume.get_stored_length() as f64;
        length > MIN_BACKLOG_SECONDS * get_node_rate(self.view, node) as f64
    }

    fn add_transfers(&mut self, receivers: impl Iterator<Item = NodeId>) {
        for node in receivers {
            *self.transfer_counts.entry(node).or_default() += 1;
        }
    }
}

/// Returns the node of `newcomer` if it is the slot's holder, has no usable file to copy from, and has
/// not begun the transfer.
fn find_holder_of_lost_file<'a>(
    topology: &'a Topology,
    volume: &Volume,
    newcomer: Newcomer,
) -> Option<&'a Node> {
    let slot = &volume.slots[newcomer.slot.as_usize()];
    let has_begun = (volume.transfers.iter()).any(|transfer| transfer.node == newcomer.node);
    (topology.get_node(slot.node))
        .filter(|node| node.id == newcomer.node && !slot.is_available(topology) && !has_begun)
}
