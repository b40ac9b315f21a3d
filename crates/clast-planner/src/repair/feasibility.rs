//! Where the usable slots of a volume suffice for a read or a repair.

use std::collections::BTreeSet;
use std::ops::Range;

use clast_codec::{Profile, RankTracker, SlotSet};

use super::chain::is_usable;
use super::{ChainConstraints, ChainPlanner, UnrepairableRange};
use crate::{RangeSet, Slot, SlotIndex, Topology, Volume};

/// Returns the unreleased ranges whose losses I1 does not cover and that satisfy `predicate`,
/// which takes the indices of the slots that have the range. A slot that fails `is_counted` has none.
fn find_ranges(
    profile: Profile,
    volume: &Volume,
    is_counted: impl Fn(SlotIndex, &Slot) -> bool,
    predicate: impl Fn(&[usize]) -> bool,
) -> RangeSet {
    let slots = Vec::from_iter(
        volume
            .iter_slots()
            .filter(|&(index, slot)| is_counted(index, slot)),
    );
    let layout = volume.get_layout(profile);
    let is_tolerated = |present: SlotSet| {
        layout.is_tolerated(SlotSet::from_iter(0..layout.slot_count()) - present)
    };
    let undamaged = slots.iter().filter(|(_, slot)| slot.damaged.is_empty());
    if is_tolerated(undamaged.map(|(index, _)| index.as_usize()).collect()) {
        return RangeSet::default();
    }
    let damaged = slots.iter().flat_map(|(_, slot)| slot.damaged.iter());
    let edges = damaged.flat_map(|range| [range.start, range.end]);
    let edges = BTreeSet::from_iter(edges.chain([0, volume.committed_length]));
    let is_selected = |range: &Range<u64>| {
        let holders = slots
            .iter()
            .filter(|(_, slot)| !slot.damaged.overlaps(range));
        let indices = Vec::from_iter(holders.map(|(index, _)| index.as_usize()));
        !is_tolerated(indices.iter().copied().collect()) && predicate(&indices)
    };
    let ranges = edges
        .iter()
        .zip(edges.iter().skip(1))
        .map(|(&start, &end)| start..end);
    RangeSet::from_iter(ranges.filter(is_selected)).difference(&volume.released)
}

fn build_row_space(profile: Profile, volume: &Volume, indices: &[usize]) -> RankTracker {
    let mut tracker = RankTracker::new(profile.symbol_count());
    for &index in indices {
        tracker.insert(volume.matrix.row(index));
    }
    tracker
}

/// Returns the ranges in which more slots are unavailable or damaged than I1 covers.
pub fn find_ranges_beyond_tolerance(
    profile: Profile,
    topology: &Topology,
    volume: &Volume,
) -> RangeSet {
    find_ranges(
        profile,
        volume,
        |_, slot| slot.is_available(topology),
        |_| true,
    )
}

/// Returns the ranges that the slots which satisfy `is_counted` cannot decode.
pub fn find_rank_deficient_ranges(
    profile: Profile,
    volume: &Volume,
    is_counted: impl Fn(SlotIndex, &Slot) -> bool,
) -> RangeSet {
    find_ranges(profile, volume, is_counted, |indices| {
        !volume.matrix.is_decodable_from(indices.iter().copied())
    })
}

/// Returns the ranges that the usable slots cannot decode, including those marked as unreferenced.
/// Whatever could destroy a fragment must consider all of these (I10).
pub fn find_all_undecodable_ranges(
    profile: Profile,
    topology: &Topology,
    volume: &Volume,
) -> RangeSet {
    find_rank_deficient_ranges(profile, volume, |_, slot| is_usable(topology, slot))
}

/// Returns the ranges that the usable slots cannot decode, and that are not marked as unreferenced.
pub fn find_undecodable_ranges(profile: Profile, topology: &Topology, volume: &Volume) -> RangeSet {
    find_all_undecodable_ranges(profile, topology, volume).difference(&volume.unreferenced)
}

/// Returns the marked ranges that their recorded damage makes undecodable, whichever holders are up.
pub fn find_unreferenced_holes(profile: Profile, volume: &Volume) -> RangeSet {
    find_rank_deficient_ranges(profile, volume, |_, _| true).intersection(&volume.unreferenced)
}

/// Returns the ranges in which the usable slots do not span `row`.
pub fn find_unrepairable_ranges(
    profile: Profile,
    topology: &Topology,
    volume: &Volume,
    row: &[u8],
) -> RangeSet {
    find_ranges(
        profile,
        volume,
        |_, slot| is_usable(topology, slot),
        |indices| !build_row_space(profile, volume, indices).contains(row),
    )
}

/// Checks that the usable slots span the row of `slot` wherever they are undamaged.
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
        constraints: &ChainConstraints::default(),
    };
    planner.check_slot(slot)
}

/// Returns the slots whose transfer has its newcomer and enough helpers. Any other transfer stays
/// in the volume table, so that it resumes when they return.
pub fn list_active_transfers(
    profile: Profile,
    topology: &Topology,
    volume: &Volume,
) -> Vec<SlotIndex> {
    let transfers = volume.transfers.iter().filter(|transfer| {
        let slot = &volume.slots[transfer.slot.as_usize()];
        let is_blocked_range_repair = slot.node == transfer.node
            && slot.is_available(topology)
            && !volume.has_all_slots(topology)
            && find_unrepairable_ranges(profile, topology, volume, &transfer.row) == slot.damaged;
        topology.is_file_readable(transfer.node, transfer.generation)
            && !is_blocked_range_repair
            && check_repairable(profile, topology, volume, transfer.slot).is_ok()
    });
    transfers.map(|transfer| transfer.slot).collect()
}
