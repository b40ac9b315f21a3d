//! Spreads concurrent repairs over the spare nodes, without a message between gateways.
//!
//! The repairs of one failure are planned at the same moment from the same view, so all would choose
//! the emptiest node, and its disk would set their rate. Each plan therefore first replays the choices
//! of the volumes just before its own. A wrong prediction costs only speed.

use std::collections::{BTreeMap, BTreeSet};

use clast_codec::Profile;
use clast_metadata::ClusterView;
use clast_planner::repair::{Newcomer, choose_next_newcomers, list_active_transfers};
use clast_planner::{Node, NodeId, SiteId, SlotIndex, Volume, VolumeId};
use rand::SeedableRng;
use rand::rngs::StdRng;

/// Volumes with equal losses start in ID order, so concurrent repairs have nearby IDs.
const BLOCK_VOLUME_COUNT: u64 = 128;
/// Bounds the CPU time of one plan.
const MAX_REPLAYED_SLOT_COUNT: usize = 32;
/// Added to a node's slot count for each slot that it receives.
const TRANSFER_PENALTY: usize = 1 << 12;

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
        let get_load = |node| {
            let transfer_count = self.transfer_counts.get(&node).unwrap_or(&0);
            self.view.count_node_volumes(node)
                + TRANSFER_PENALTY * transfer_count
                + get_penalty(node)
        };
        choose_next_newcomers(
            self.profile,
            self.view.topology(),
            volume,
            slots,
            is_usable,
            get_load,
            &mut StdRng::seed_from_u64(volume.id.0),
        )
    }

    fn add_transfers(&mut self, receivers: impl Iterator<Item = NodeId>) {
        for node in receivers {
            *self.transfer_counts.entry(node).or_default() += 1;
        }
    }
}

/// Returns the sites that are receiving a slot of a volume that lacks one.
pub(super) fn list_repairing_sites(profile: Profile, view: &ClusterView) -> BTreeSet<SiteId> {
    let (topology, mut sites) = (view.topology(), BTreeSet::new());
    for volume in view.volumes_with_transfers() {
        for transfer in &volume.transfers {
            if let Some(node) = topology.get_node(transfer.node)
                && !sites.contains(&node.site)
                && !volume.has_all_slots(topology)
                && list_active_transfers(profile, topology, volume).contains(&transfer.slot)
            {
                sites.insert(node.site);
            }
        }
    }
    sites
}
