//! The part of a manifest that a query needs. A query over thousands of files reads a few stripes of
//! each, and lasts as long as its client takes.

use std::collections::BTreeMap;
use std::ops::Range;

use clast_metadata::{Stripe, StripeList};
use clast_mseed::Channel;
use clast_objects::ObjectError;
use clast_planner::ChunkAddress;

use crate::WaveformError;

pub(crate) struct PlannedFile {
    pub bucket: String,
    pub key: String,
    /// By the offset of their end in the file.
    stripes: BTreeMap<u64, Stripe>,
}

impl PlannedFile {
    pub fn new(bucket: String, key: String) -> Self {
        Self {
            bucket,
            key,
            stripes: BTreeMap::new(),
        }
    }

    pub fn describe_failure(&self, channel: &Channel, cause: ObjectError) -> WaveformError {
        WaveformError::from_failed_read(&self.bucket, &self.key, channel, cause)
    }

    /// Keeps those of the file's `stripes` that overlap any of `ranges`.
    pub fn add_stripes(&mut self, stripes: &StripeList, ranges: impl Iterator<Item = Range<u64>>) {
        for (start, stripe) in ranges.flat_map(|range| stripes.iter_range(range)) {
            self.stripes.insert(start + stripe.length(), stripe.clone());
        }
    }

    /// Returns the address of the added stripe that has the byte at `offset`.
    pub fn find_address(&self, offset: u64) -> Option<ChunkAddress> {
        let (_, stripe) = self.stripes.range(offset + 1..).next()?;
        stripe.chunks().first().map(|chunk| chunk.address)
    }

    /// Returns the stripes that hold `range`, and `range` relative to the first of them. All must
    /// have been added.
    pub fn locate_range(&self, range: Range<u64>) -> (StripeList, Range<u64>) {
        let stripes = (self.stripes.range(range.start + 1..))
            .map(|(end, stripe)| (end - stripe.length(), stripe))
            .take_while(|&(start, _)| start < range.end);
        let offset = stripes.clone().next().map_or(0, |(start, _)| start);
        (
            stripes.map(|(_, stripe)| stripe.clone()).collect(),
            range.start - offset..range.end - offset,
        )
    }
}

#[cfg(test)]
mod tests {
    use clast_codec::{Hash, Profile};
    use clast_metadata::ChunkRef;
    use clast_planner::stripe::StripeGeometry;

    use super::*;

    #[test]
    fn only_the_stripes_of_the_ranges_are_kept_and_located() {
        let profile = Profile::new(4, 3, 3, 3, 256).unwrap();
        let chunk = ChunkRef {
            address: ChunkAddress::default(),
            hash: Hash::default(),
        };
        let stripes = [(400, 0), (400, 1), (100, 0), (400, 2), (400, 3), (200, 0)].map(
            |(length, rotation)| {
                let geometry = StripeGeometry::new(profile, length, rotation);
                Stripe::new(geometry, vec![chunk; geometry.depth()])
            },
        );
        let select_stripes = |indices: Range<usize>| stripes[indices].iter().cloned().collect();
        let mut file = PlannedFile::new(String::new(), String::new());
        file.add_stripes(&select_stripes(0..6), [1800..9900, 400..1300].into_iter());
        assert_eq!(file.stripes.len(), 4);
        for (range, indices, expected) in [
            (400..800, 1..2, 0..400),
            (700..1000, 1..4, 300..600),
            (1800..1900, 5..6, 100..200),
        ] {
            assert_eq!(
                file.locate_range(range),
                (select_stripes(indices), expected)
            );
        }
    }
}
