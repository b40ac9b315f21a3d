//! Whether the usable slots of a volume suffice for a repair.

use clast_codec::Profile;

use super::{ChainPlanner, Exclusions, UnrepairableRange};
use crate::{SlotIndex, Topology, Volume};

/// Checks that the usable helpers span the row of `slot` in every unreleased range.
pub fn check_repairable(
    profile: Profile,
    topology: &Topology,
    volume: &Volume,
    slot: SlotIndex,
) -> Result<(), UnrepairableRange> {
    let planner = ChainPlanner {
        profile,
        topology,
        volume,
        exclusions: &Exclusions::default(),
    };
    planner.check_slot(slot)
}

/// Returns the slots whose transfer has its newcomer and enough unmarked helpers. Any other
/// transfer stays in the volume table, so that it resumes when they return.
pub fn list_active_transfers(
    profile: Profile,
    topology: &Topology,
    volume: &Volume,
) -> Vec<SlotIndex> {
    let slots = volume
        .transfers
        .iter()
        .filter(|transfer| topology.is_readable(transfer.node))
        .map(|transfer| transfer.slot);
    slots
        .filter(|&slot| check_repairable(profile, topology, volume, slot).is_ok())
        .collect()
}
