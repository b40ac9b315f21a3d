//! Finds intact data among the slots and ranges that the volume table lists as lost or damaged.
//!
//! Those marks are never withdrawn, and disks that are absent for a minute can set more of them than
//! a volume tolerates. What passes a new audit may serve as a helper, and is still replaced.

use std::borrow::Cow;
use std::collections::BTreeMap;

use clast_planner::{RangeSet, Slot, SlotIndex, SlotState, Topology, Volume};
use futures::future::join_all;

use crate::audit::{AuditSubject, audit_range};
use crate::context::{Context, get_peer};

/// The marked ranges of each slot that have passed an audit.
#[derive(Default)]
pub(super) struct ReverifiedRanges(BTreeMap<SlotIndex, RangeSet>);

impl ReverifiedRanges {
    pub async fn audit_volume(context: &Context, topology: &Topology, volume: &Volume) -> Self {
        let audits = volume
            .iter_slots()
            .map(|(index, _)| audit_slot(context, topology, volume, index));
        Self(join_all(audits).await.into_iter().flatten().collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns `volume` without the marks on these ranges, for planning chains.
    pub fn clear_marks<'a>(&self, volume: &'a Volume) -> Cow<'a, Volume> {
        let mut cleared = Cow::Borrowed(volume);
        for (index, ranges) in &self.0 {
            let slot = &mut cleared.to_mut().slots[index.as_usize()];
            slot.damaged = get_marked_ranges(volume, slot);
            slot.state = SlotState::Active;
            ranges.iter().for_each(|range| slot.damaged.remove(range));
        }
        cleared
    }
}

fn get_marked_ranges(volume: &Volume, slot: &Slot) -> RangeSet {
    let mut ranges = slot.damaged.clone();
    if slot.state == SlotState::Lost {
        for range in volume.released.find_gaps(0..volume.committed_length) {
            ranges.insert(range);
        }
    }
    ranges
}

async fn audit_slot(
    context: &Context,
    topology: &Topology,
    volume: &Volume,
    index: SlotIndex,
) -> Option<(SlotIndex, RangeSet)> {
    let slot = &volume.slots[index.as_usize()];
    let subject = AuditSubject {
        peer: get_peer(topology.get_node(slot.node).filter(|node| node.is_up())?),
        slot_file: volume.get_slot_file(index),
        row: volume.matrix.row(index.as_usize()),
        volume,
    };
    let mut verified = RangeSet::default();
    for range in get_marked_ranges(volume, slot).iter() {
        let outcome = audit_range(context, &subject, range.clone(), u64::MAX)
            .await
            .ok()?;
        verified.insert(range);
        outcome
            .damaged
            .into_iter()
            .for_each(|range| verified.remove(range));
    }
    (!verified.is_empty()).then_some((index, verified))
}
