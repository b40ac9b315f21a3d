//! Chooses the holders of slots whose real holder is unknown. No I/O.

use clast_codec::Profile;
use clast_planner::{Generation, NodeId, SlotState, Topology, Volume};
use clast_rpc::FormatVersion;

/// Marks the slots whose holder is not in `topology` as lost and as having no holder, for which the
/// `cluster` group then registers a placeholder.
///
/// In format 1 the group may reuse a retired placeholder, which blocks the volume's repair, so such
/// a slot is assigned to a registered node if one is spare. It has no file there.
pub(crate) fn replace_unknown_holders(
    profile: Profile,
    topology: &Topology,
    format: FormatVersion,
    volume: &mut Volume,
) {
    for index in 0..volume.slots.len() {
        if topology.get_node(volume.slots[index].node).is_none() {
            let spare_node = (format == FormatVersion::V1)
                .then(|| find_spare_node(profile, topology, volume, index));
            volume.slots[index].node = spare_node.flatten().unwrap_or_default();
            volume.slots[index].state = SlotState::Lost;
        }
    }
}

/// Requests a new generation for each slot that still has the placeholder of an earlier recovery.
///
/// A returning file ends the wait for an unknown holder only if its generation is lower than the
/// placeholder's, and the lost history may have repaired the slot.
pub(crate) fn renew_placeholder_generations(topology: &Topology, volume: &mut Volume) {
    for slot in &mut volume.slots {
        if (topology.get_node(slot.node)).is_some_and(|node| node.address.ip().is_unspecified()) {
            slot.generation = Generation::default();
        }
    }
}

/// Prefers the site of the slot's group, and then the site with the fewest slots.
fn find_spare_node(
    profile: Profile,
    topology: &Topology,
    volume: &Volume,
    index: usize,
) -> Option<NodeId> {
    let sites = Vec::from_iter(
        (volume.slots.iter()).map(|slot| topology.get_node(slot.node).map(|node| node.site)),
    );
    let layout = volume.get_layout(profile);
    let group_sites = &sites[layout.group_slots(layout.group_of(index))];
    let spare_nodes = (topology.nodes()).filter(|node| volume.iter_nodes().all(|id| id != node.id));
    let best = spare_nodes.min_by_key(|node| {
        let site = Some(node.site);
        let slot_count = sites.iter().filter(|&&other| other == site).count();
        (!group_sites.contains(&site), slot_count, node.is_up())
    });
    best.map(|node| node.id)
}
