//! Splits a byte range into segments, the units of admission and read-ahead.
//!
//! A segment is the touched part of one stripe, so a download needs only one more run for each lost
//! one. Plain stripes whose records are adjacent in one volume are merged, which gives them runs too.

use std::ops::Range;

use bytes::Bytes;
use clast_codec::{Hash, Profile};
use clast_metadata::{Stripe, StripeList};
use clast_runtime::admission::{Demand, Resource};

use super::{
    ReadError,
    window::{ChunkRead, SymbolMap, get_record_range},
};

const MAX_MERGED_CHUNK_COUNT: usize = 8;
/// A request for a run counts as this many bytes of fetches, in addition to its own.
const RUN_COST: usize = 256 << 10;

#[derive(Default)]
pub(super) struct Segment {
    pub reads: Vec<ChunkRead>,
    /// The touched symbols in file order, and the requested range of each.
    blocks: Vec<((Hash, usize), Range<usize>)>,
    memory_cost: usize,
}

impl Segment {
    /// Returns the bytes of the touched symbols.
    pub fn get_memory_cost(&self) -> usize {
        self.memory_cost
    }

    /// Returns the work that the segment causes for the nodes, in bytes.
    pub fn compute_fetch_cost(&self) -> usize {
        let symbols = self.reads.iter().fold(0, |set, read| set | read.symbols);
        self.memory_cost + RUN_COST * symbols.count_ones() as usize
    }

    pub fn compute_demand(&self) -> Demand {
        Demand::new(Resource::ReadData, self.memory_cost)
            .with_bytes(Resource::Fetches, self.compute_fetch_cost())
    }

    /// Returns the bytes of the segment in file order, given the `symbols` of its reads.
    pub fn assemble_buffers(&self, symbols: &SymbolMap) -> Vec<Bytes> {
        let blocks = self.blocks.iter();
        blocks
            .map(|(key, range)| symbols[key].bytes.slice(range.clone()))
            .collect()
    }

    fn append_range(&mut self, profile: Profile, stripe: &Stripe, range: Range<usize>) {
        let (layout, first_index) = (stripe.get_layout(profile), self.reads.len());
        self.reads
            .extend(stripe.chunks().iter().map(|&chunk| ChunkRead {
                chunk,
                symbols: 0,
                stripe_key: stripe.chunks()[0].hash,
            }));
        for (position, range) in layout.iter_blocks(range) {
            let read = &mut self.reads[first_index + position.chunk];
            read.symbols |= 1 << position.symbol;
            self.blocks
                .push(((read.chunk.hash, position.symbol), range));
            self.memory_cost += layout.block_length();
        }
    }
}

/// Iterates over the segments of a byte range.
#[derive(Clone)]
pub(super) struct SegmentCursor {
    profile: Profile,
    stripes: StripeList,
    remaining: Range<u64>,
    /// A longer part of a stripe is split between two runs.
    max_length: usize,
}

impl SegmentCursor {
    pub fn new(
        profile: Profile,
        stripes: StripeList,
        range: Range<u64>,
        max_length: usize,
    ) -> Result<Self, ReadError> {
        let size = stripes.size();
        if range.start > range.end || range.end > size {
            return Err(ReadError::InvalidRange { range, size });
        }
        Ok(Self {
            profile,
            stripes,
            remaining: range,
            max_length,
        })
    }

    /// Returns the next segment and the cursor after it. The segment ends with the first run that
    /// makes it longer than `max_length`.
    pub fn peek_segment(&self, max_length: usize) -> Option<(Segment, Self)> {
        let mut cursor = self.clone();
        cursor.max_length = max_length.min(self.max_length);
        let segment = cursor.next()?;
        cursor.max_length = self.max_length;
        Some((segment, cursor))
    }

    /// Iterates over the unread stripes, with the file offset of each.
    pub fn iter_stripes(&self) -> impl Iterator<Item = (u64, &Stripe)> {
        self.stripes.iter_range(self.remaining.clone())
    }

    /// Returns the first unread segment at or after the file offset `offset`.
    pub fn find_segment(&self, offset: u64) -> Option<Segment> {
        let mut cursor = self.clone();
        cursor.remaining.start = offset.max(self.remaining.start);
        cursor.next()
    }

    fn can_merge(&self, segment: &Segment, stripe: &Stripe, length: usize) -> bool {
        let (last_chunk, address) = (
            &segment.reads[segment.reads.len() - 1].chunk,
            stripe.chunks()[0].address,
        );
        stripe.geometry().is_plain()
            && segment.reads.len() < MAX_MERGED_CHUNK_COUNT
            && segment.memory_cost + length <= self.max_length
            && address.volume == last_chunk.address.volume
            && address.offset == get_record_range(self.profile, last_chunk).end
    }
}

impl Iterator for SegmentCursor {
    type Item = Segment;

    fn next(&mut self) -> Option<Segment> {
        let mut segment = Segment::default();
        for (offset, stripe) in self.stripes.iter_range(self.remaining.clone()) {
            let start = (self.remaining.start - offset) as usize;
            let mut end = (self.remaining.end - offset).min(stripe.length()) as usize;
            if !segment.reads.is_empty() && !self.can_merge(&segment, stripe, end - start) {
                break;
            }
            let is_split = end - start > self.max_length && !stripe.geometry().is_plain();
            if is_split {
                let run_length =
                    stripe.chunks().len() * stripe.get_layout(self.profile).block_length();
                end = end.min((start + self.max_length.max(1)).next_multiple_of(run_length));
            }
            segment.append_range(self.profile, stripe, start..end);
            self.remaining.start = offset + end as u64;
            if !stripe.geometry().is_plain() {
                break;
            }
        }
        (!segment.reads.is_empty()).then_some(segment)
    }
}
