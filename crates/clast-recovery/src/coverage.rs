//! Classifies the offsets of a volume by the slots that have them and those that are known not to.
//!
//! A slot without a reachable file may have any record, so nothing is given up on its account.

use std::collections::BTreeSet;
use std::ops::Range;

use clast_codec::{Matrix, Profile};
use clast_planner::RangeSet;

/// What the reachable files of one slot show.
#[derive(Clone, Default)]
pub(crate) struct SlotCoverage {
    /// The records of the file that becomes the slot, and of those that are retained with it.
    pub chosen: RangeSet,
    /// The records of any of its files.
    pub present: RangeSet,
    /// Those of them that an audit has shown to be no manifest copies.
    pub data: RangeSet,
    /// The ranges for which the entry retains a file that is unreachable.
    pub retained: RangeSet,
    /// Those for which it retains a file that its node did not list. A stale entry names such files,
    /// but they may also be on an unmounted disk.
    pub unlisted: RangeSet,
    /// Below this offset, no unreachable file of the slot has any other record.
    /// `None` if no file bears witness to the volume's length.
    pub witnessed_length: Option<u64>,
    /// Whether such a file is known to have been the slot. Any other may be an unfinished transfer of
    /// format 2 or older, whose header does not say so.
    pub has_confirmed_witness: bool,
}

impl SlotCoverage {
    /// Returns whether an unreachable file may have records in `holes`, or beyond the known length.
    pub(crate) fn may_have_other_file(&self, holes: &RangeSet) -> bool {
        let mut retained_ranges = self.retained.iter().chain(self.unlisted.iter());
        self.witnessed_length.is_none() || retained_ranges.any(|range| holes.overlaps(&range))
    }

    /// Returns the ranges below the witnessed length for which no file of the slot has a record.
    pub(crate) fn find_gaps(&self) -> Vec<Range<u64>> {
        (self.present).find_gaps(0..self.witnessed_length.unwrap_or(0))
    }

    /// Returns the ranges that the slot is known to lack, if its files have no record.
    pub(crate) fn find_holes_if_empty(&self) -> Option<RangeSet> {
        let length = self.witnessed_length.filter(|_| self.present.is_empty())?;
        let mut holes = RangeSet::default();
        holes.extend(self.retained.find_gaps(0..length));
        Some(holes.difference(&self.unlisted))
    }
}

/// The offsets of a volume, by what can be done with them.
#[derive(Default)]
pub(crate) struct Coverage {
    pub decodable: RangeSet,
    /// Undecodable, and missing from so few slots that no release explains it.
    pub unexplained: RangeSet,
    /// Undecodable, without a manifest copy, and missing from the inside of a file. If no manifest
    /// refers to it, it is no loss, and probably a release that some holders missed.
    pub partly_released: RangeSet,
    /// Undecodable, and missing from the inside of more files than the tolerance, as after a release.
    pub explained: RangeSet,
    /// Explained, and every slot is known to have it or to lack it, so no returning file adds anything.
    pub settled: RangeSet,
    /// Undecodable, even if every unreachable file returns.
    pub irrecoverable: RangeSet,
    /// May become decodable, and no file that is known to have been a slot lacks it.
    pub unrefuted: RangeSet,
    /// The end of the last undecodable record that most files have.
    pub probable_length: u64,
    /// The end of the last record that may have been committed and may become decodable.
    pub possible_length: u64,
}

/// Whether a record that `missing_count` of `file_count` files lack was probably committed. By I2,
/// all of those files would have to be stale or forged.
pub(crate) fn may_be_committed(profile: Profile, missing_count: usize, file_count: usize) -> bool {
    missing_count <= profile.tolerance() && 2 * missing_count < file_count
}

impl Coverage {
    pub(crate) fn new(profile: Profile, matrix: &Matrix, slots: &[SlotCoverage]) -> Self {
        let ranges = (slots.iter())
            .flat_map(|slot| {
                [
                    &slot.chosen,
                    &slot.present,
                    &slot.data,
                    &slot.retained,
                    &slot.unlisted,
                ]
            })
            .flat_map(RangeSet::iter);
        let mut boundaries = BTreeSet::from([0, u64::MAX]);
        boundaries.extend(ranges.flat_map(|range| [range.start, range.end]));
        boundaries.extend(slots.iter().filter_map(|slot| slot.witnessed_length));
        let mut coverage = Self::default();
        for (&start, &end) in boundaries.iter().zip(boundaries.iter().skip(1)) {
            coverage.add_range(profile, matrix, slots, start..end);
        }
        coverage
    }

    /// No slot changes within `range`.
    fn add_range(
        &mut self,
        profile: Profile,
        matrix: &Matrix,
        slots: &[SlotCoverage],
        range: Range<u64>,
    ) {
        let Range { start, end } = range;
        let can_decode = |is_usable: &dyn Fn(&SlotCoverage) -> bool| {
            let usable = (0..slots.len()).filter(|&index| is_usable(&slots[index]));
            matrix.is_decodable_from(usable)
        };
        if can_decode(&|slot| slot.chosen.contains(start)) {
            return self.decodable.insert(range);
        }
        let is_present = |slot: &SlotCoverage| slot.present.contains(start);
        let is_absent = |slot: &SlotCoverage| {
            !is_present(slot) && !slot.retained.contains(start) && slot.witnessed_length.is_some()
        };
        let present_count = slots.iter().filter(|slot| is_present(slot)).count();
        // An unlisted file is taken to have the record, unless most of the other slots have a hole.
        let other_holes = slots.iter().filter(|slot| {
            is_absent(slot) && !slot.unlisted.contains(start) && slot.witnessed_length >= Some(end)
        });
        let is_probably_released = other_holes.count() > present_count;
        let is_missing = |slot: &SlotCoverage| {
            is_absent(slot) && (is_probably_released || !slot.unlisted.contains(start))
        };
        let missing_count = slots.iter().filter(|slot| is_missing(slot)).count();
        let is_unexplained = missing_count <= profile.tolerance();
        if may_be_committed(profile, missing_count, missing_count + present_count) {
            self.probable_length = end;
        }
        if is_unexplained || (present_count > 0 && can_decode(&|slot| !is_missing(slot))) {
            self.possible_length = end;
            // An unconfirmed witness counts only against a record that no file has.
            let refutes = |slot: &SlotCoverage| {
                is_missing(slot) && (slot.has_confirmed_witness || present_count == 0)
            };
            if !slots.iter().any(refutes) {
                self.unrefuted.insert(range.clone());
            }
        }
        let has_hole = |slot: &SlotCoverage| is_missing(slot) && slot.witnessed_length >= Some(end);
        if slots.iter().filter(|slot| has_hole(slot)).count() > profile.tolerance() {
            self.explained.insert(range.clone());
            if slots.iter().all(|slot| is_present(slot) || has_hole(slot)) {
                self.settled.insert(range.clone());
            }
        }
        let is_partly_released =
            slots.iter().any(has_hole) && slots.iter().any(|slot| slot.data.contains(start));
        if is_unexplained && is_partly_released {
            self.partly_released.insert(range);
        } else if is_unexplained {
            self.unexplained.insert(range);
        } else if !can_decode(&|slot| !has_hole(slot)) {
            self.irrecoverable.insert(range);
        }
    }
}
