//! Assigns a node to each slot under repair.

use std::collections::BTreeMap;

use clast_codec::Profile;
use rand::Rng;

use super::{get_site, select_next_slots};
use crate::capacity::accepts_data;
use crate::placement::choose_replacement;
use crate::{Node, NodeId, SlotIndex, Topology, Volume};

/// The node that will hold a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Newcomer {
    /// The slot to fill.
    pub slot: SlotIndex,
    /// Its next holder.
    pub node: NodeId,
}

/// The free space that each node needs in order to become a newcomer of one volume.
pub struct SpaceRequirements {
    slot_length: u64,
    /// The nodes that have a transfer under way.
    bytes_by_node: BTreeMap<NodeId, u64>,
}

impl SpaceRequirements {
    /// A node needs room for a slot of `volume` and for the rest of its transfers in
    /// `volumes_with_transfers`. To resume a transfer of `volume`, it needs room only for that one.
    pub fn new<'a>(
        volume: &Volume,
        volumes_with_transfers: impl Iterator<Item = &'a Volume>,
    ) -> Self {
        let (slot_length, mut bytes_by_node) = (volume.get_stored_length(), BTreeMap::new());
        for (node, length) in volumes_with_transfers.flat_map(iter_remaining_lengths) {
            *bytes_by_node.entry(node).or_insert(slot_length) += length;
        }
        bytes_by_node.extend(iter_remaining_lengths(volume));
        Self {
            slot_length,
            bytes_by_node,
        }
    }

    /// Returns the bytes that `node` must be able to store.
    pub fn get_required_bytes(&self, node: NodeId) -> u64 {
        *self.bytes_by_node.get(&node).unwrap_or(&self.slot_length)
    }
}

fn iter_remaining_lengths(volume: &Volume) -> impl Iterator<Item = (NodeId, u64)> {
    volume.transfers.iter().map(|transfer| {
        let gaps = volume
            .released
            .find_gaps(transfer.audited_length..volume.committed_length);
        (
            transfer.node,
            gaps.iter().map(|gap| gap.end - gap.start).sum(),
        )
    })
}

/// Chooses a newcomer for each of `slots` within I3, and returns them in slot order. A slot for
/// which no node qualifies is omitted.
///
/// The preference is: the target of a transfer under way, which keeps its audited prefix; the
/// current holder if it is up and only its file is lost, down or damaged; a node of the group's site; a
/// node of another site. `is_usable` filters the writable nodes, and `get_slot_count` gives a
/// node's load.
pub fn choose_newcomers(
    profile: Profile,
    topology: &Topology,
    volume: &Volume,
    slots: &[SlotIndex],
    is_usable: impl Fn(&Node) -> bool,
    get_slot_count: impl Fn(NodeId) -> usize,
    rng: &mut impl Rng,
) -> Vec<Newcomer> {
    // Choosing the target of a transfer resumes that transfer, which needs the staged file.
    let is_usable = |node: &Node| {
        let mut transfers = volume.transfers.iter();
        is_usable(node)
            && !transfers
                .any(|transfer| transfer.node == node.id && node.is_disk_down(transfer.generation))
    };
    let is_eligible = |node: &NodeId| {
        topology
            .get_node(*node)
            .is_some_and(|node| accepts_data(node) && is_usable(node))
    };
    let is_spare =
        |node: &Node| is_usable(node) && volume.slots.iter().all(|slot| slot.node != node.id);
    let mut slots = slots.to_vec();
    slots.sort_unstable();
    loop {
        let mut holders = list_preferred_holders(profile, topology, volume, &slots, is_eligible);
        // Groups take the spare nodes of their own sites before any group borrows one.
        for may_borrow in [false, true] {
            for &slot in &slots {
                holders[slot.as_usize()] = holders[slot.as_usize()].or_else(|| {
                    choose_replacement(
                        volume.get_layout(profile),
                        topology,
                        &holders,
                        slot,
                        is_spare,
                        &get_slot_count,
                        rng,
                    )
                    .filter(|&node| {
                        may_borrow || is_in_group_site(profile, topology, volume, slot, node)
                    })
                });
            }
        }
        let newcomers: Vec<_> = slots
            .iter()
            .map_while(|&slot| {
                Some(Newcomer {
                    slot,
                    node: holders[slot.as_usize()]?,
                })
            })
            .collect();
        if newcomers.len() == slots.len() {
            return newcomers;
        }
        // An omitted slot keeps its holder, which counts towards its site's limit again. The
        // choices made while it was vacant may then break I3, so they are made again without it.
        slots.remove(newcomers.len());
    }
}

/// Like [`choose_newcomers`], for the slots that [`select_next_slots`] keeps. No slot waits for one
/// that has no newcomer.
pub fn choose_next_newcomers(
    profile: Profile,
    topology: &Topology,
    volume: &Volume,
    slots: &[SlotIndex],
    is_usable: impl Fn(&Node) -> bool,
    get_slot_count: impl Fn(NodeId) -> usize,
    rng: &mut impl Rng,
) -> Vec<Newcomer> {
    let mut choose = |slots: &[SlotIndex]| {
        choose_newcomers(
            profile,
            topology,
            volume,
            slots,
            &is_usable,
            &get_slot_count,
            rng,
        )
    };
    let newcomers = choose(slots);
    let slots = Vec::from_iter(newcomers.iter().map(|newcomer| newcomer.slot));
    let next_slots = select_next_slots(volume.get_layout(profile), topology, volume, &slots);
    if next_slots == slots {
        return newcomers;
    }
    // A slot that waits still counts towards the limit of its site, so a subset could break I3.
    let next_newcomers = choose(&next_slots);
    if next_newcomers.is_empty() {
        newcomers
    } else {
        next_newcomers
    }
}

/// Returns each slot's next holder, or `None` for those of `slots` that need a spare node.
fn list_preferred_holders(
    profile: Profile,
    topology: &Topology,
    volume: &Volume,
    slots: &[SlotIndex],
    is_eligible: impl Fn(&NodeId) -> bool,
) -> Vec<Option<NodeId>> {
    // The transfers are known to satisfy I3 only together.
    let can_resume = volume
        .transfers
        .iter()
        .all(|transfer| slots.contains(&transfer.slot))
        && topology.permits_transfers(profile, volume);
    let holders = volume.iter_slots().map(|(index, slot)| {
        if !slots.contains(&index) {
            return Some(slot.node);
        }
        let transfer = volume
            .transfers
            .iter()
            .find(|transfer| can_resume && transfer.slot == index);
        let newcomer = transfer.map(|transfer| transfer.node);
        let has_bad_file = !slot.is_intact() || !slot.is_available(topology);
        let current_holder = (has_bad_file || slot.is_draining(topology)).then_some(slot.node);
        newcomer.or(current_holder).filter(&is_eligible)
    });
    holders.collect()
}

fn is_in_group_site(
    profile: Profile,
    topology: &Topology,
    volume: &Volume,
    slot: SlotIndex,
    node: NodeId,
) -> bool {
    let layout = volume.get_layout(profile);
    volume.slots[layout.group_slots(layout.group_of(slot.as_usize()))]
        .iter()
        .any(|slot| get_site(topology, slot.node) == get_site(topology, node))
}
