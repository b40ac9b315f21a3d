//! Ranges of offsets, and sets of them.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use thin_vec::ThinVec;

/// Splits `range` into consecutive ranges of at most `length` bytes.
pub fn split_range(range: Range<u64>, length: u64) -> impl Iterator<Item = Range<u64>> {
    let end = range.end;
    range
        .step_by(length as usize)
        .map(move |start| start..end.min(start + length))
}

/// A set of offsets, kept as ascending, non-empty ranges that neither overlap nor touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct RangeSet {
    /// One word while it is empty, as it is in almost every slot of the volume table.
    ranges: ThinVec<Range<u64>>,
}

impl RangeSet {
    /// Adds the offsets of `range`.
    pub fn insert(&mut self, mut range: Range<u64>) {
        if range.is_empty() {
            return;
        }
        let first = self
            .ranges
            .partition_point(|stored| stored.end < range.start);
        let end = self
            .ranges
            .partition_point(|stored| stored.start <= range.end);
        if first < end {
            range.start = range.start.min(self.ranges[first].start);
            range.end = range.end.max(self.ranges[end - 1].end);
        }
        self.ranges.splice(first..end, [range]);
    }

    /// Removes the offsets of `range`.
    pub fn remove(&mut self, range: Range<u64>) {
        let indices = self.find_overlapping(&range);
        if indices.is_empty() {
            return;
        }
        let remainders = [
            self.ranges[indices.start].start..range.start,
            range.end..self.ranges[indices.end - 1].end,
        ];
        self.ranges.splice(
            indices,
            remainders.into_iter().filter(|range| !range.is_empty()),
        );
    }

    /// Returns the offsets that are not in `other`.
    pub fn difference(&self, other: &Self) -> Self {
        self.iter()
            .flat_map(|range| other.find_gaps(range))
            .collect()
    }

    /// Returns the offsets that are also in `other`.
    pub fn intersection(&self, other: &Self) -> Self {
        self.difference(&self.difference(other))
    }

    /// Returns whether `offset` is in the set.
    pub fn contains(&self, offset: u64) -> bool {
        self.overlaps(&(offset..offset.saturating_add(1)))
    }

    /// Returns whether any offset of `range` is in the set.
    pub fn overlaps(&self, range: &Range<u64>) -> bool {
        !self.find_overlapping(range).is_empty()
    }

    /// Returns whether every offset of `range` is in the set.
    pub fn covers(&self, range: &Range<u64>) -> bool {
        match &self.ranges[self.find_overlapping(range)] {
            [stored] => stored.start <= range.start && range.end <= stored.end,
            _ => range.is_empty(),
        }
    }

    /// Returns the parts of `range` that are not in the set, ascending.
    pub fn find_gaps(&self, range: Range<u64>) -> Vec<Range<u64>> {
        let overlapping = &self.ranges[self.find_overlapping(&range)];
        let starts = [range.start]
            .into_iter()
            .chain(overlapping.iter().map(|stored| stored.end));
        let ends = overlapping
            .iter()
            .map(|stored| stored.start)
            .chain([range.end]);
        starts
            .zip(ends)
            .map(|(start, end)| start..end)
            .filter(|gap| !gap.is_empty())
            .collect()
    }

    /// Iterates over the maximal ranges, ascending.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Range<u64>> + Clone {
        self.ranges.iter().cloned()
    }

    /// Returns the number of offsets in the set.
    pub fn total_length(&self) -> u64 {
        self.iter().map(|range| range.end - range.start).sum()
    }

    /// Returns whether the set has no offsets.
    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty()
    }

    /// Returns the indices of the stored ranges that share an offset with `range`.
    fn find_overlapping(&self, range: &Range<u64>) -> Range<usize> {
        if range.is_empty() {
            return 0..0;
        }
        self.ranges
            .partition_point(|stored| stored.end <= range.start)
            ..self
                .ranges
                .partition_point(|stored| stored.start < range.end)
    }
}

impl Extend<Range<u64>> for RangeSet {
    fn extend<Ranges: IntoIterator<Item = Range<u64>>>(&mut self, ranges: Ranges) {
        ranges.into_iter().for_each(|range| self.insert(range));
    }
}

impl FromIterator<Range<u64>> for RangeSet {
    fn from_iter<Ranges: IntoIterator<Item = Range<u64>>>(ranges: Ranges) -> Self {
        // Ascending insertion only touches the end of the vector.
        let mut ranges = Vec::from_iter(ranges);
        ranges.sort_by_key(|range| range.start);
        let mut set = Self::default();
        set.extend(ranges);
        set
    }
}

impl From<Vec<(u64, u64)>> for RangeSet {
    fn from(bounds: Vec<(u64, u64)>) -> Self {
        bounds.into_iter().map(|(start, end)| start..end).collect()
    }
}

impl From<RangeSet> for Vec<(u64, u64)> {
    fn from(set: RangeSet) -> Self {
        set.iter().map(|range| (range.start, range.end)).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    /// Includes empty and reversed ranges.
    fn generate_range() -> impl Strategy<Value = Range<u64>> {
        (2..50_u64, 0..16_u64).prop_map(|(start, length)| start..start + length - 2)
    }

    proptest! {
        #[test]
        fn operations_match_a_set_of_offsets(
            operations in prop::collection::vec((any::<bool>(), generate_range()), 0..24),
            query in generate_range(),
        ) {
            let mut set = RangeSet::default();
            let mut model = BTreeSet::new();
            for (is_insert, range) in operations {
                if is_insert {
                    model.extend(range.clone());
                    set.insert(range);
                } else {
                    model.retain(|offset| !range.contains(offset));
                    set.remove(range);
                }
            }
            let is_member = |offset| model.contains(&offset);
            prop_assert!(set.iter().flatten().eq(model.iter().copied()));
            prop_assert!(set.iter().all(|range| !range.is_empty()));
            prop_assert!(set.ranges.windows(2).all(|pair| pair[0].end < pair[1].start));
            prop_assert_eq!(set.total_length(), model.len() as u64);
            prop_assert_eq!(set.contains(query.start), is_member(query.start));
            prop_assert_eq!(set.overlaps(&query), query.clone().any(is_member));
            prop_assert_eq!(set.covers(&query), query.clone().all(is_member));
            let other = RangeSet::from_iter([query.clone()]);
            let (shared, exclusive): (Vec<u64>, Vec<u64>) = model.iter().partition(|offset| query.contains(offset));
            prop_assert!(set.intersection(&other).iter().flatten().eq(shared));
            prop_assert!(set.difference(&other).iter().flatten().eq(exclusive));
            let gaps = set.find_gaps(query.clone()).into_iter().flatten();
            prop_assert!(gaps.eq(query.filter(|&offset| !is_member(offset))));
        }
    }

    #[test]
    fn deserialized_bounds_are_normalized() {
        let set = RangeSet::from(vec![(7, 9), (5, 1), (0, 3), (2, 4)]);
        assert_eq!(Vec::from_iter(set.iter()), [0..4, 7..9]);
    }
}
