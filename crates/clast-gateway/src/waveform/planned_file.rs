//! The part of a manifest that a query needs. A query over thousands of files reads a few chunks of
//! each, and lasts as long as its client takes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use clast_metadata::ChunkRef;

pub(super) struct PlannedFile {
    pub bucket: String,
    pub key: String,
    /// By the offset of their end in the file.
    chunks: BTreeMap<u64, ChunkRef>,
}

impl PlannedFile {
    pub fn new(bucket: String, key: String) -> Self {
        let chunks = BTreeMap::new();
        Self {
            bucket,
            key,
            chunks,
        }
    }

    /// Keeps those of the file's `chunks` that overlap any of `ranges`.
    pub fn add_chunks(&mut self, chunks: &[ChunkRef], ranges: impl Iterator<Item = Range<u64>>) {
        let ends = Vec::from_iter(chunks.iter().scan(0, |end, chunk| {
            *end += u64::from(chunk.address.length);
            Some(*end)
        }));
        for range in ranges {
            let first_index = ends.partition_point(|&end| end <= range.start);
            for (&end, &chunk) in ends.iter().zip(chunks).skip(first_index) {
                self.chunks.insert(end, chunk);
                if end >= range.end {
                    break;
                }
            }
        }
    }

    /// Returns the chunks that hold `range`, and `range` relative to the first of them. All must
    /// have been added.
    pub fn locate_range(&self, range: Range<u64>) -> (Arc<[ChunkRef]>, Range<u64>) {
        let chunks = self
            .chunks
            .range(range.start + 1..)
            .map(|(end, &chunk)| (end - u64::from(chunk.address.length), chunk))
            .take_while(|&(start, _)| start < range.end);
        let offset = chunks.clone().next().map_or(0, |(start, _)| start);
        (
            chunks.map(|(_, chunk)| chunk).collect(),
            range.start - offset..range.end - offset,
        )
    }
}

#[cfg(test)]
mod tests {
    use clast_codec::Hash;
    use clast_planner::ChunkAddress;

    use super::*;

    #[test]
    fn only_the_chunks_of_the_ranges_are_kept_and_located() {
        let chunks =
            [(0, 4), (4, 4), (8, 1), (9, 4), (13, 4), (17, 2)].map(|(offset, length)| ChunkRef {
                address: ChunkAddress {
                    offset,
                    length,
                    ..ChunkAddress::from_bytes(&[0; ChunkAddress::ENCODED_LENGTH])
                },
                hash: Hash::default(),
            });
        let mut file = PlannedFile::new(String::new(), String::new());
        file.add_chunks(&chunks, [18..99, 4..13].into_iter());
        assert_eq!(file.chunks.len(), 4);
        for (range, indices, expected) in [
            (4..8, 1..2, 0..4),
            (7..10, 1..4, 3..6),
            (18..19, 5..6, 1..2),
        ] {
            assert_eq!(file.locate_range(range), (chunks[indices].into(), expected));
        }
    }
}
