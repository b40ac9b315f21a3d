//! Builds the index of a byte stream that arrives in slices of any length.

use foldhash::HashMap;

use crate::index::{check_limits, estimate_memory};
use crate::scanner::{Boundary, Item, scan_item};
use crate::{
    Block, FileIndex, Header, IndexLimitError, IndexVersion, Record, SeriesId, SeriesIndex, Summary,
};

/// The bounds of [`Builder::target_block_bytes`]. The default is the greater: half a default symbol.
const MIN_TARGET_BYTES: u32 = 16 << 10;
const MAX_TARGET_BYTES: u32 = 64 << 10;
/// A block ends before a longer run of other bytes, which a query then does not fetch.
const MAX_BLOCK_GAP: u64 = 256 << 10;
pub(crate) const MAX_BLOCK_LENGTH: u64 = 2 << 20;

/// The least input that is copied to complete an item that began in an earlier slice.
const MIN_COPY_LENGTH: usize = 8 << 10;

/// Indexes a byte stream. The result does not depend on how the stream is sliced.
#[derive(Default)]
pub struct Indexer {
    builder: Builder,
    /// The start of an item that needs more input.
    pending: Vec<u8>,
}

impl Indexer {
    /// Creates an indexer that follows the rules of `version`.
    pub fn new(version: IndexVersion) -> Self {
        let mut indexer = Self::default();
        indexer.builder.version = version;
        indexer
    }

    /// Sets the size of blocks for a stream that is stored in symbols of `symbol_length` bytes, each
    /// of which costs a query a disk read.
    #[must_use]
    pub fn with_symbol_length(mut self, symbol_length: usize) -> Self {
        let target_bytes = (symbol_length / 2).try_into().unwrap_or(u32::MAX);
        self.builder.target_block_bytes =
            Some(target_bytes.clamp(MIN_TARGET_BYTES, MAX_TARGET_BYTES));
        self
    }

    /// Processes the next `bytes` of the stream.
    pub fn push(&mut self, bytes: &[u8]) {
        let mut copied_length = 0;
        while self.pending.len() > copied_length {
            if copied_length == bytes.len() {
                return;
            }
            let end = bytes
                .len()
                .min(copied_length + self.pending.len().max(MIN_COPY_LENGTH));
            self.pending.extend(&bytes[copied_length..end]);
            copied_length = end;
            let consumed_length = self.builder.scan_bytes(&self.pending, false);
            self.pending.drain(..consumed_length);
        }
        let bytes = &bytes[copied_length - self.pending.len()..];
        let consumed_length = self.builder.scan_bytes(bytes, false);
        bytes[consumed_length..].clone_into(&mut self.pending);
    }

    /// Estimates the bytes that the index needs so far, until it is encoded.
    pub fn get_memory_size(&self) -> usize {
        estimate_memory(self.builder.series.len(), self.builder.entry_count)
            + self.pending.capacity()
    }

    /// Returns the index of the first `length` of `bytes`, or `None` if a record extends beyond
    /// `length`, or if the result depends on input after `bytes`. `is_end` is true if none follows.
    pub(crate) fn index_prefix(
        version: IndexVersion,
        bytes: &[u8],
        length: usize,
        is_end: bool,
    ) -> Option<FileIndex> {
        let mut indexer = Self::new(version);
        let (builder, mut position) = (&mut indexer.builder, 0);
        while position < length {
            let mut item = scan_item(&bytes[position..], version, builder.get_boundary(is_end))?;
            if let Item::Filler {
                length: filler_length,
                ..
            } = &mut item
            {
                *filler_length = (length - position).min(*filler_length);
            }
            position += builder.add_item(item);
        }
        indexer.finish().ok().filter(|_| position == length)
    }

    /// Ends the stream and returns its index.
    pub fn finish(mut self) -> Result<FileIndex, IndexLimitError> {
        self.builder.scan_bytes(&self.pending, true);
        let Builder {
            version,
            summary,
            mut series,
            series_by_id,
            entry_count,
            ..
        } = self.builder;
        check_limits(series.len(), entry_count)?;
        let take_series = |(id, index)| (id, std::mem::take(&mut series[index]));
        let series = series_by_id.into_iter().map(take_series).collect();
        Ok(FileIndex::new(version, summary, series))
    }
}

/// Indexes `bytes` as a whole file.
pub fn index_bytes(bytes: &[u8]) -> Result<FileIndex, IndexLimitError> {
    let mut indexer = Indexer::default();
    indexer.push(bytes);
    indexer.finish()
}

#[derive(Default)]
struct Builder {
    version: IndexVersion,
    /// A block ends once it has this many bytes of its own series.
    target_block_bytes: Option<u32>,
    offset: u64,
    previous_length: usize,
    summary: Summary,
    entry_count: usize,
    series: Vec<SeriesIndex>,
    series_by_id: HashMap<SeriesId, usize>,
    /// By version, quality and undecoded codes, so that a record costs no allocation.
    series_by_key: HashMap<Vec<u8>, usize>,
    current_key: Vec<u8>,
    current_series: usize,
}

impl Builder {
    /// Adds the items at the start of `bytes` that are decided, and returns their length.
    fn scan_bytes(&mut self, bytes: &[u8], is_end: bool) -> usize {
        let mut position = 0;
        while check_limits(self.series.len(), self.entry_count).is_ok() {
            let boundary = self.get_boundary(is_end);
            let Some(item) = scan_item(&bytes[position..], self.version, boundary) else {
                return position;
            };
            position += self.add_item(item);
        }
        bytes.len()
    }

    fn get_boundary(&self, is_end: bool) -> Boundary {
        let previous_length = self.previous_length;
        match is_end {
            true => Boundary::InputEnd { previous_length },
            false => Boundary::Open,
        }
    }

    /// Returns the length of `item`.
    fn add_item(&mut self, item: Item<'_>) -> usize {
        let (length, skip_reason) = match item {
            Item::Record(record) => {
                self.add_record(&record);
                (record.bytes.len(), None)
            }
            Item::Rejected { length, reason } => (length, Some(reason)),
            Item::Filler { length, reason } => match self.summary.skipped.last() {
                Some(last) if last.range.end == self.offset => (length, Some(last.reason)),
                _ => (length, Some(reason)),
            },
        };
        let range = self.offset..self.offset + length as u64;
        self.offset = range.end;
        if let Some(reason) = skip_reason {
            self.summary.add_skipped_range(range, reason);
        }
        length
    }

    fn add_record(&mut self, Record { header, bytes }: &Record<'_>) {
        let (offset, length) = (self.offset, bytes.len() as u32);
        self.previous_length = bytes.len();
        self.summary.record_count += 1;
        self.summary.record_bytes += u64::from(length);
        self.summary
            .extend_record_range(offset..offset + u64::from(length));
        if header.sample_count == 0 {
            return;
        }
        self.select_series(header);
        let series = &mut self.series[self.current_series];
        self.entry_count -= series.count_entries();
        let span = header.get_span();
        series.append_span(span);
        let block = Block {
            offset,
            length,
            record_bytes: length,
            first_second: span.interval.start.to_seconds(),
            last_second: span.interval.end.to_seconds(),
        };
        append_block(
            &mut series.blocks,
            block,
            self.target_block_bytes.unwrap_or(MAX_TARGET_BYTES),
        );
        self.entry_count += series.count_entries();
    }

    /// Makes the series of `header` current, and creates it if it is new.
    fn select_series(&mut self, header: &Header<'_>) {
        let (key, prefix) = (&mut self.current_key, [header.version, header.quality.0]);
        if key.split_first_chunk() == Some((&prefix, header.source)) {
            return;
        }
        key.clear();
        key.extend(prefix);
        key.extend(header.source);
        if let Some(&index) = self.series_by_key.get(key) {
            self.current_series = index;
            return;
        }
        let id = SeriesId {
            channel: header.get_channel(),
            quality: header.quality,
        };
        self.current_series = *self.series_by_id.entry(id).or_insert_with(|| {
            self.series.push(SeriesIndex::default());
            self.series.len() - 1
        });
        // Padding and letter case give one series any number of keys.
        if self.series_by_key.len() < 2 * self.series.len() {
            self.series_by_key.insert(key.clone(), self.current_series);
        }
    }
}

fn append_block(blocks: &mut Vec<Block>, next: Block, target_bytes: u32) {
    match blocks.last_mut() {
        Some(last)
            if last.record_bytes < target_bytes
                && next.offset - last.get_range().end <= MAX_BLOCK_GAP
                && next.get_range().end - last.offset <= MAX_BLOCK_LENGTH =>
        {
            last.length = (next.get_range().end - last.offset) as u32;
            last.record_bytes += next.record_bytes;
            last.first_second = last.first_second.min(next.first_second);
            last.last_second = last.last_second.max(next.last_second);
        }
        _ => blocks.push(next),
    }
}
