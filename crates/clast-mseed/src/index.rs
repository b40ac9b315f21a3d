//! The time index of one file, and its assembly from the indices of parts.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Channel, HeaderError, IndexVersion, Interval, Quality, Time, TimeSpan, join_spans};

/// Keeps a file's catalog rows within one log entry.
const MAX_SERIES_COUNT: usize = 20_000;
/// Bounds the memory of an index. It exceeds the number of 512-byte records in 2 GB.
const MAX_ENTRY_COUNT: usize = 4_000_000;
/// Further skipped ranges are counted but not listed.
const MAX_SKIPPED_RANGE_COUNT: usize = 100;

/// A file's index would exceed a limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the miniSEED file has more than {MAX_SERIES_COUNT} channels or needs more than \
     {MAX_ENTRY_COUNT} time index entries; split it into several files"
)]
pub struct IndexLimitError;

pub(crate) fn check_limits(series_count: usize, entry_count: usize) -> Result<(), IndexLimitError> {
    let is_within_limits = series_count <= MAX_SERIES_COUNT && entry_count <= MAX_ENTRY_COUNT;
    is_within_limits.then_some(()).ok_or(IndexLimitError)
}

/// Estimates the bytes of an index while it is built and encoded, with the spare capacity of its lists.
pub(crate) fn estimate_memory(series_count: usize, entry_count: usize) -> usize {
    512 * series_count + 96 * entry_count
}

/// Identifies a series: the records of one channel and quality that have samples.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SeriesId {
    /// The codes.
    pub channel: Channel,
    /// The quality.
    pub quality: Quality,
}

/// A byte range that starts and ends with a record of one series.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Block {
    /// The offset in the file.
    pub offset: u64,
    /// The length of the range, which may include other series and skipped bytes.
    pub length: u32,
    /// The total length of the series' own records.
    pub record_bytes: u32,
    pub(crate) first_second: i64,
    pub(crate) last_second: i64,
}

impl Block {
    /// Returns the byte range in the file.
    pub fn get_range(&self) -> Range<u64> {
        self.offset..self.offset.wrapping_add(self.length.into())
    }

    /// Returns an interval that contains every sample of the series in the block.
    pub fn get_interval(&self) -> Interval {
        Interval {
            start: Time::from_seconds(self.first_second),
            end: Time::from_seconds(self.last_second).add_nanoseconds(999_999_999),
        }
        .restore_leap_second()
    }
}

/// The index of one series in one file.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct SeriesIndex {
    /// The locations of the records, by ascending offset.
    pub blocks: Vec<Block>,
    /// The times of the samples, by ascending start.
    pub spans: Vec<TimeSpan>,
}

impl SeriesIndex {
    pub(crate) fn count_entries(&self) -> usize {
        self.blocks.len() + self.spans.len()
    }

    pub(crate) fn append_span(&mut self, span: TimeSpan) {
        match self.spans.last_mut() {
            Some(last) if last.is_continued_by(&span) => last.interval.end = span.interval.end,
            _ => self.spans.push(span),
        }
    }

    /// Returns whether the last record of `span` may contain a leap second, which the index has
    /// subtracted from its end.
    pub fn may_end_with_leap_second(&self, span: TimeSpan) -> bool {
        let has_leap_second_at_end = |block: &Block| {
            let overlap = block.get_interval().intersect(span.interval);
            overlap.is_some_and(|overlap| {
                overlap.end == span.interval.end && overlap.has_leap_second()
            })
        };
        span.interval.has_leap_second() && self.blocks.iter().any(has_leap_second_at_end)
    }

    /// Returns the blocks that may have samples in `windows`, which are ascending and disjoint.
    pub fn find_blocks(&self, windows: &[Interval]) -> Vec<Block> {
        let Some((first, last)) = windows.first().zip(windows.last()) else {
            return Vec::new();
        };
        let (start, end) = (first.start.to_seconds() - 1, last.end.to_seconds());
        (self.blocks.iter().copied())
            .filter(|block| block.last_second >= start && block.first_second <= end)
            .filter(|block| block.get_interval().intersect_all(windows).next().is_some())
            .collect()
    }
}

/// Bytes that were not indexed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SkippedRange {
    /// The byte range in the file.
    pub range: Range<u64>,
    /// What was found at the start of the range.
    pub reason: SkipReason,
}

/// What was indexed and what was not.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// The number of valid records.
    pub record_count: u64,
    /// Their total length.
    pub record_bytes: u64,
    /// From the start of the first valid record to the end of the last.
    pub record_range: Option<Range<u64>>,
    /// The first ranges outside the valid records.
    pub skipped: Vec<SkippedRange>,
}

impl Summary {
    pub(crate) fn add_skipped_range(&mut self, range: Range<u64>, reason: SkipReason) {
        let has_capacity = !self.is_skipped_list_full();
        match self.skipped.last_mut() {
            _ if range.is_empty() => {}
            Some(last) if last.range.end == range.start && last.reason == reason => {
                last.range.end = range.end
            }
            _ if has_capacity => self.skipped.push(SkippedRange { range, reason }),
            _ => {}
        }
    }

    /// Returns whether further skipped ranges may be unlisted.
    pub(crate) fn is_skipped_list_full(&self) -> bool {
        self.skipped.len() >= MAX_SKIPPED_RANGE_COUNT
    }

    /// Returns whether both summaries have as many records, and list the same bytes as skipped.
    pub fn has_same_layout(&self, other: &Self) -> bool {
        let [left, right] = [self, other].map(|summary| {
            let runs =
                (summary.skipped).chunk_by(|left, right| left.range.end == right.range.start);
            runs.map(|run| run[0].range.start..run[run.len() - 1].range.end)
        });
        self.record_count == other.record_count && left.eq(right)
    }

    pub(crate) fn extend_record_range(&mut self, range: Range<u64>) {
        self.record_range.get_or_insert(range.clone()).end = range.end;
    }
}

/// The index of a file, or of any byte range that was scanned as if it were one.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct FileIndex {
    /// The rules that built the index.
    pub version: IndexVersion,
    /// What was indexed.
    pub summary: Summary,
    /// The index of each series.
    pub series: BTreeMap<SeriesId, SeriesIndex>,
}

impl FileIndex {
    /// Returns the index of `size` bytes in which nothing resembles miniSEED.
    pub fn from_unrecognized(size: u64) -> Self {
        let mut index = Self::default();
        index
            .summary
            .add_skipped_range(0..size, SkipReason::Unrecognized);
        index
    }

    /// Returns whether both indices have the same series, times and amount of records. Their blocks
    /// may differ, because those depend on the part boundaries.
    pub fn has_same_records(&self, other: &Self) -> bool {
        let [left, right] =
            [self, other].map(|index| index.series.iter().map(|(id, series)| (id, &series.spans)));
        self.summary.record_bytes == other.summary.record_bytes && left.eq(right)
    }

    /// Creates an index from series whose spans are in any order.
    pub(crate) fn new(
        version: IndexVersion,
        summary: Summary,
        mut series: BTreeMap<SeriesId, SeriesIndex>,
    ) -> Self {
        for SeriesIndex { spans, .. } in series.values_mut().filter(|series| series.spans.len() > 1)
        {
            let joined = join_spans(spans.drain(..).map(|span| (span, ())).collect());
            spans.extend(joined.into_iter().map(|(span, ())| span));
        }
        Self {
            version,
            summary,
            series,
        }
    }
}

/// Why bytes were not indexed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum SkipReason {
    /// The bytes have no known structure.
    #[error("not miniSEED")]
    Unrecognized,
    /// The bytes belong to SEED but hold no samples.
    #[error("SEED control headers or noise records")]
    ControlRecords,
    /// The input ends, or another record starts, inside a record.
    #[error("truncated record")]
    Truncated,
    /// See [`HeaderError::InvalidField`].
    #[error("invalid time, blockette or sample rate, or a record length above 1 MiB")]
    InvalidHeader,
    /// See [`HeaderError::UnsupportedIdentifier`].
    #[error("{}", HeaderError::UnsupportedIdentifier)]
    UnsupportedIdentifier,
    /// A version 3 record fails its checksum.
    #[error("CRC mismatch")]
    ChecksumMismatch,
}
