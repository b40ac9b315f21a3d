//! Finds the ranges that the lost history of `cluster` released.
//!
//! A holder that was down during a release, or was being filled, still has the records. One slot
//! that proves a range therefore does not show that the range can be decoded.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use clast_codec::Matrix;
use clast_planner::{RangeSet, SlotIndex, Volume};
use clast_protocol::CountHoleBytes;
use clast_protocol::record::ChunkKind;
use clast_rpc::Payload;
use clast_runtime::cluster::{ClusterHandle, get_peer};
use futures::future::join_all;

/// Short, because one stalled holder delays the scan of each of its volumes by this much.
const HOLE_COUNT_TIMEOUT: Duration = Duration::from_secs(2);

/// Sorts `slots` by descending hole bytes, so that the first has applied the most releases.
pub(crate) async fn sort_by_hole_bytes(
    cluster: &ClusterHandle,
    volume: &Volume,
    slots: &mut [SlotIndex],
) {
    let view = &cluster.get_view();
    let hole_bytes = join_all(volume.iter_slots().map(|(index, slot)| async move {
        let holder = view
            .topology()
            .get_node(slot.node)
            .filter(|_| slot.is_available(view.topology()))?;
        let request = CountHoleBytes {
            slot_file: volume.get_slot_file(index),
        };
        let result = cluster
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

/// What the audited slots of one volume have shown.
#[derive(Default)]
pub(crate) struct ReleaseEvidence {
    /// The ranges in which each slot claims to have no valid record.
    pub absences: BTreeMap<SlotIndex, RangeSet>,
    /// The ranges that slots were known to lack before the scan.
    pub gaps: RangeSet,
    /// The proven records that overlap `gaps` or `absences`, except for manifest copies.
    pub partial_releases: RangeSet,
    /// The records that one slot has proven and another lacks. Further slots are audited on these
    /// and not on `absences`, because honest nodes would confirm a claim that splits a record.
    disputed: RangeSet,
    /// The manifest copies among them, which count as released only if they were stored again.
    disputed_copies: RangeSet,
}

impl ReleaseEvidence {
    pub fn add_absence(&mut self, slot: SlotIndex, range: Range<u64>) {
        self.absences.entry(slot).or_default().insert(range);
    }

    pub fn add_proven_record(&mut self, kind: ChunkKind, range: Range<u64>) {
        let is_disputed = self.absences.values().any(|absent| absent.overlaps(&range));
        if kind != ChunkKind::ManifestCopy && (is_disputed || self.gaps.overlaps(&range)) {
            self.partial_releases.insert(range.clone());
        }
        if is_disputed {
            self.disputed.insert(range.clone());
            if kind == ChunkKind::ManifestCopy {
                self.disputed_copies.insert(range);
            }
        }
    }

    pub fn iter_disputed_ranges(&self) -> impl Iterator<Item = Range<u64>> {
        self.disputed.iter()
    }

    /// Returns the ranges that cannot be decoded even with every slot that was not audited. By I1,
    /// more slots lack them than failures can explain.
    pub fn find_released_ranges(&self, matrix: &Matrix) -> RangeSet {
        let ranges = self.absences.values().flat_map(RangeSet::iter);
        let boundaries = BTreeSet::from_iter(ranges.flat_map(|range| [range.start, range.end]));
        let mut released = RangeSet::default();
        for (&start, &end) in boundaries.iter().zip(boundaries.iter().skip(1)) {
            let other_slots = (0..matrix.row_count()).filter(|&index| {
                self.absences
                    .get(&SlotIndex::from_usize(index))
                    .is_none_or(|absent| !absent.contains(start))
            });
            if !matrix.is_decodable_from(other_slots) {
                released.insert(start..end);
            }
        }
        self.disputed_copies
            .iter()
            .for_each(|range| released.remove(range));
        released
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_undecodable_range_without_a_manifest_copy_is_released() {
        let matrix = clast_codec::draw_certified_matrix(
            clast_codec::Profile::SMALL.group_layout(),
            &mut rand::rng(),
        );
        let mut evidence = ReleaseEvidence::default();
        let all_but_one = [1, 2, 3, 4, 5, 6, 7, 8];
        for (start, slots) in [
            (0, &[0, 1, 2][..]),
            (10, &[2, 5, 6, 7, 8]),
            (20, &all_but_one),
            (30, &all_but_one),
        ] {
            for &slot in slots {
                evidence.add_absence(SlotIndex(slot), start..start + 10);
            }
        }
        evidence.add_proven_record(ChunkKind::Attachment, 20..30);
        evidence.add_proven_record(ChunkKind::ManifestCopy, 30..40);
        assert_eq!(
            evidence.find_released_ranges(&matrix),
            vec![(20, 30)].into()
        );
    }

    #[test]
    fn absence_inside_a_record_disputes_the_whole_record() {
        let mut evidence = ReleaseEvidence::default();
        evidence.add_absence(SlotIndex(0), 10..15);
        for range in [0..10, 10..20, 20..30] {
            evidence.add_proven_record(ChunkKind::Attachment, range);
        }
        assert_eq!(evidence.disputed, vec![(10, 20)].into());
    }
}
