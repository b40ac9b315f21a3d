//! Decides whether a stored time index answers queries as the latest parsing rules would.
//!
//! Equal series and times do not suffice. A query splits each block by the rules of its index, and those
//! of version 1 fail on some of their own blocks. So every block is split here, as the file streams by.

use std::cmp::Reverse;

use clast_mseed::{Block, FileIndex, IndexVersion, SeriesId, split_block};

pub(crate) struct IndexCheck {
    index: FileIndex,
    series_ids: Vec<SeriesId>,
    /// The unchecked blocks by descending end, each with its position in `series_ids`.
    blocks: Vec<(Block, usize)>,
    max_block_length: usize,
    /// The latest bytes of the file, which start at `window_offset`.
    window: Vec<u8>,
    window_offset: u64,
    has_difference: bool,
}

impl IndexCheck {
    pub fn new(index: FileIndex) -> Self {
        let mut blocks = Vec::new();
        for (position, series) in index.series.values().enumerate() {
            blocks.extend(series.blocks.iter().map(|&block| (block, position)));
        }
        blocks.sort_unstable_by_key(|(block, _)| Reverse(block.get_range().end));
        let lengths = blocks.iter().map(|(block, _)| block.length as usize);
        Self {
            series_ids: index.series.keys().cloned().collect(),
            max_block_length: lengths.max().unwrap_or(0),
            index,
            blocks,
            window: Vec::new(),
            window_offset: 0,
            has_difference: false,
        }
    }

    /// Processes the next `bytes` of the file.
    pub fn push_bytes(&mut self, bytes: &[u8]) {
        self.window.extend_from_slice(bytes);
        let end = self.window_offset + self.window.len() as u64;
        while !self.has_difference
            && let Some((block, position)) = self
                .blocks
                .pop_if(|(block, _)| block.get_range().end <= end)
        {
            self.has_difference = !self.is_block_valid(&block, &self.series_ids[position]);
        }
        if self.window.len() > 2 * self.max_block_length {
            self.window
                .drain(..self.window.len() - self.max_block_length);
            self.window_offset = end - self.max_block_length as u64;
        }
    }

    /// Returns whether both rules find the same records in `block`, within its time interval.
    fn is_block_valid(&self, block: &Block, id: &SeriesId) -> bool {
        let start = (block.offset - self.window_offset) as usize;
        let bytes = &self.window[start..][..block.length as usize];
        let [stored, latest] = [self.index.version, IndexVersion::LATEST].map(|version| {
            let records = split_block(bytes, block, version, &id.channel, id.quality)?;
            Some(Vec::from_iter((records.iter()).map(|record| {
                (record.bytes.as_ptr_range(), record.header.get_span())
            })))
        });
        stored == latest
            && latest.is_some_and(|records| {
                (records.iter()).all(|(_, span)| {
                    block.get_interval().extend_to(span.interval) == block.get_interval()
                })
            })
    }

    /// Returns the result, given the `latest` index of the same bytes.
    pub fn has_same_answers(&self, latest: &FileIndex) -> bool {
        let [stored_lengths, latest_lengths] = [&self.index, latest].map(|index| {
            index.series.values().map(|series| {
                let lengths = series
                    .blocks
                    .iter()
                    .map(|block| u64::from(block.record_bytes));
                lengths.sum::<u64>()
            })
        });
        !self.has_difference
            && self.blocks.is_empty()
            && self.index.has_same_records(latest)
            && self.index.summary.has_same_layout(&latest.summary)
            && stored_lengths.eq(latest_lengths)
    }
}
