//! Finds the ranges that the lost history of `cluster` released.
//!
//! A holder that was down during a release, or was being filled, still has the records. One slot
//! that proves a range therefore does not show that the range can be decoded.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use clast_codec::{Matrix, Profile};
use clast_node::protocol::CountHoleBytes;
use clast_planner::{RangeSet, SlotIndex, Volume};
use clast_rpc::Payload;
use futures::future::join_all;

use super::reconcile::has_full_rank;
use crate::context::{Context, get_peer};

/// Short, because one stalled holder delays the scan of each of its volumes by this much.
const HOLE_COUNT_TIMEOUT: Duration = Duration::from_secs(2);

/// Sorts `slots` by descending hole bytes, so that the first has applied the most releases.
pub(super) async fn sort_by_hole_bytes(
    context: &Context,
    volume: &Volume,
    slots: &mut [SlotIndex],
) {
    let view = &context.cluster.get_view();
    let hole_bytes = join_all(volume.iter_slots().map(|(index, slot)| async move {
        let holder = view
            .topology()
            .get_node(slot.node)
            .filter(|_| slot.is_available(view.topology()))?;
        let request = CountHoleBytes {
            slot_file: volume.get_slot_file(index),
        };
        let result = context
            .rpc
            .call(
                &get_peer(holder),
                &request,
                Payload::empty(),
                HOLE_COUNT_TIMEOUT,
            )
            .await;
        result.ok().map(|(byte_count, _)| byte_count)
    }))
    .await;
    slots.sort_by_key(|slot| Reverse(hole_bytes[slot.as_usize()]));
}

/// The ranges in which the audited slots of one volume have no valid record.
#[derive(Default)]
pub(super) struct Absences(BTreeMap<SlotIndex, RangeSet>);

impl Absences {
    pub fn get_slot_ranges(&mut self, slot: SlotIndex) -> &mut RangeSet {
        self.0.entry(slot).or_default()
    }

    pub fn iter_ranges(&self) -> impl Iterator<Item = Range<u64>> {
        self.0.values().flat_map(RangeSet::iter)
    }

    /// Returns the ranges that more slots lack than failures can explain, unless they are `proven`
    /// by some slot and the other slots may still decode them.
    pub fn find_released_ranges(
        &self,
        profile: Profile,
        matrix: &Matrix,
        proven: &RangeSet,
    ) -> RangeSet {
        let ranges = self.iter_ranges().chain(proven.iter());
        let boundaries = BTreeSet::from_iter(ranges.flat_map(|range| [range.start, range.end]));
        let mut released = RangeSet::default();
        for (&start, &end) in boundaries.iter().zip(boundaries.iter().skip(1)) {
            let other_slots = (0..profile.slot_count()).filter(|&index| {
                self.0
                    .get(&SlotIndex::from_usize(index))
                    .is_none_or(|absent| !absent.contains(start))
            });
            let lacking_count = profile.slot_count() - other_slots.clone().count();
            if lacking_count > profile.tolerance()
                && !(proven.contains(start)
                    && has_full_rank(profile, other_slots.map(|index| matrix.row(index))))
            {
                released.insert(start..end);
            }
        }
        released
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn range_is_released_only_if_many_slots_lack_it_and_it_cannot_be_decoded() {
        let matrix = clast_codec::draw_certified_matrix(Profile::SMALL, &mut rand::rng());
        let mut absences = Absences::default();
        for (start, slots) in [
            (0, &[0, 1, 2][..]),
            (10, &[2, 5, 6, 7, 8]),
            (20, &[1, 2, 3, 4, 5, 6, 7, 8]),
            (30, &[0, 1, 2]),
            (40, &[0, 1, 2, 3]),
        ] {
            for &slot in slots {
                absences
                    .get_slot_ranges(SlotIndex(slot))
                    .insert(start..start + 10);
            }
        }
        let released =
            absences.find_released_ranges(Profile::SMALL, &matrix, &vec![(0, 30)].into());
        assert_eq!(released, vec![(20, 30), (40, 50)].into());
    }
}
