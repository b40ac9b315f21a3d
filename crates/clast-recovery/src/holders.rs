//! Chooses the holders of slots whose real holder is unknown. No I/O.

use clast_planner::{Generation, NodeId, SlotState, Topology, Volume};

/// Marks the slots whose holder is not in `topology` as lost and as having no holder, for which the
/// `cluster` group then registers a placeholder.
pub(crate) fn replace_unknown_holders(topology: &Topology, volume: &mut Volume) {
    for slot in &mut volume.slots {
        if topology.get_node(slot.node).is_none() {
            (slot.node, slot.state) = (NodeId::default(), SlotState::Lost);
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
