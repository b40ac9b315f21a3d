//! Splits a byte range into segments, the units of admission and read-ahead.
//!
//! A segment is the touched part of one chunk, or several chunks whose records are adjacent in one
//! volume and are therefore fetched with one request per holder.

use std::{collections::HashSet, ops::Range, sync::Arc};

use bytes::Bytes;
use clast_codec::Profile;
use clast_metadata::ChunkRef;
use futures::future::try_join_all;

use super::{
    ReadError,
    fetch::Fetcher,
    request::{RecordBatch, get_record_range},
};

/// The most record bytes in one request for adjacent chunks. A response has to stay in a core's L2
/// cache until it is hashed.
const MAX_BATCH_LENGTH: u64 = 320 << 10;

/// A nonempty byte range of one chunk.
struct ChunkSlice {
    chunk: ChunkRef,
    range: Range<usize>,
    symbol_length: usize,
}

impl ChunkSlice {
    fn get_symbol_range(&self) -> Range<usize> {
        self.range.start / self.symbol_length..self.range.end.div_ceil(self.symbol_length)
    }

    /// Cuts the touched `symbols` to the byte range.
    fn trim_symbols(&self, symbols: Vec<Bytes>) -> impl Iterator<Item = Bytes> {
        self.get_symbol_range().zip(symbols).map(|(index, symbol)| {
            let offset = index * self.symbol_length;
            let end = (self.range.end - offset).min(self.symbol_length);
            symbol.slice(self.range.start.saturating_sub(offset)..end)
        })
    }
}

pub(super) struct Segment {
    fetcher: Arc<Fetcher>,
    slices: Vec<ChunkSlice>,
    record_range: Range<u64>,
}

impl Segment {
    /// Returns the bytes of the touched symbols.
    pub fn get_memory_cost(&self) -> usize {
        self.slices
            .iter()
            .map(|slice| slice.get_symbol_range().len() * slice.symbol_length)
            .sum()
    }

    /// Returns the verified bytes of the segment, in one buffer per symbol.
    pub async fn read_buffers(self) -> Result<Vec<Bytes>, ReadError> {
        let batch = (self.slices.len() > 1).then(|| Arc::new(RecordBatch::new(self.record_range)));
        let reads = self.slices.iter().map(|slice| {
            self.fetcher.get_symbols(
                slice.chunk,
                slice.get_symbol_range().collect(),
                batch.clone(),
            )
        });
        let chunks = self.slices.iter().zip(try_join_all(reads).await?);
        Ok(chunks
            .flat_map(|(slice, symbols)| slice.trim_symbols(symbols))
            .collect())
    }

    fn can_append(&self, slice: &ChunkSlice, record_range: &Range<u64>) -> bool {
        let first = &self.slices[0];
        slice.chunk.address.volume == first.chunk.address.volume
            && record_range.start == self.record_range.end
            && record_range.end - self.record_range.start <= MAX_BATCH_LENGTH
            && slice.get_symbol_range() == first.get_symbol_range()
            && !self.fetcher.is_cached(&first.chunk)
            && !self.fetcher.is_cached(&slice.chunk)
    }
}

/// Iterates over the segments of a byte range.
#[derive(Clone)]
pub(super) struct SegmentCursor {
    fetcher: Arc<Fetcher>,
    chunks: Arc<[ChunkRef]>,
    chunk_index: usize,
    /// The unread bytes, relative to the start of the chunk at `chunk_index`.
    remaining: Range<u64>,
}

impl SegmentCursor {
    pub fn new(
        fetcher: Arc<Fetcher>,
        chunks: Arc<[ChunkRef]>,
        range: Range<u64>,
    ) -> Result<Self, ReadError> {
        let size = chunks
            .iter()
            .map(|chunk| u64::from(chunk.address.length))
            .sum();
        if range.start > range.end || range.end > size {
            return Err(ReadError::InvalidRange { range, size });
        }
        Ok(Self {
            fetcher,
            chunks,
            chunk_index: 0,
            remaining: range,
        })
    }

    /// Returns, for each unread volume with suspect slots, its first segment and whether the suspects
    /// outnumber the losses that the volume is certified for.
    pub fn find_degraded_volumes(mut self) -> Vec<(Segment, bool)> {
        let profile = self.fetcher.context.profile;
        let (mut visited, mut degraded) = (HashSet::new(), Vec::new());
        while let Some(slice) = self.peek_slice(profile) {
            if visited.insert(slice.chunk.address.volume)
                && let suspect_count @ 1.. = self.fetcher.count_suspect_slots(&slice.chunk)
                && let Some(segment) = self.clone().next()
            {
                degraded.push((segment, suspect_count > profile.tolerance()));
            }
            self.remaining.start = slice.range.end as u64;
        }
        degraded
    }

    /// Returns the first unread slice, after skipping the chunks before it.
    fn peek_slice(&mut self, profile: Profile) -> Option<ChunkSlice> {
        while !self.remaining.is_empty() {
            let chunk = self.chunks[self.chunk_index];
            let length = u64::from(chunk.address.length);
            let Range { start, end } = self.remaining;
            if start < length {
                let range = start as usize..end.min(length) as usize;
                return Some(ChunkSlice {
                    chunk,
                    range,
                    symbol_length: profile.symbol_length(length as usize),
                });
            }
            self.remaining = start - length..end - length;
            self.chunk_index += 1;
        }
        None
    }
}

impl Iterator for SegmentCursor {
    type Item = Segment;

    fn next(&mut self) -> Option<Segment> {
        let profile = self.fetcher.context.profile;
        let offset = self.peek_slice(profile)?.chunk.address.offset;
        let mut segment = Segment {
            fetcher: self.fetcher.clone(),
            slices: Vec::new(),
            record_range: offset..offset,
        };
        while let Some(slice) = self.peek_slice(profile) {
            let record_range = get_record_range(profile, &slice.chunk);
            if !segment.slices.is_empty() && !segment.can_append(&slice, &record_range) {
                break;
            }
            self.remaining.start = slice.range.end as u64;
            segment.record_range.end = record_range.end;
            segment.slices.push(slice);
        }
        Some(segment)
    }
}
