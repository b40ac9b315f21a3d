//! Builds the index of a file from those of its parts.
//!
//! Each part is indexed as if it were a file, so a record that a part boundary splits is skipped on
//! both sides. The skipped bytes around such a boundary, a *seam*, are then indexed in the same way.
//!
//! That is wrong if the length or validity of a record depends on bytes across the boundary. So each
//! boundary is also crossed by a single scan, from a position before anything that the end of the left
//! part can have affected. If that scan finds the same records and arrives at a position of the right
//! part's scan, both agree from there on. Otherwise the caller must index the whole file.

use std::collections::BTreeMap;
use std::ops::Range;

use foldhash::HashMap;

use crate::blockette::MAX_INFERRED_LENGTH;
use crate::header::SIGNATURE_LENGTH;
use crate::index::{check_limits, estimate_memory};
use crate::indexer::MAX_BLOCK_LENGTH;
use crate::{
    Block, FileIndex, IndexLimitError, IndexVersion, Indexer, MAX_RECORD_LENGTH, SeriesId,
    SeriesIndex, SkipReason, SkippedRange, Summary,
};

/// How far a seam extends from its boundary at most.
const MAX_DISTANCE: u64 = MAX_RECORD_LENGTH as u64;
/// The bytes after the start of a record that can determine its length.
const LOOKAHEAD_LENGTH: u64 = (MAX_INFERRED_LENGTH + SIGNATURE_LENGTH) as u64;
/// The end of a part affects no record that starts further from it than this.
const AFFECTED_LENGTH: u64 = MAX_DISTANCE + SIGNATURE_LENGTH as u64;

/// Tests whether a part boundary changes which records are indexed.
pub struct BoundaryCheck {
    /// The bytes of the file that the check needs.
    pub range: Range<u64>,
    boundary: u64,
    seam: Option<Range<u64>>,
    /// The offset up to which the scans are compared. The rest of `range` is their lookahead.
    compared_end: u64,
    /// Whether `range` ends with the file.
    is_end: bool,
    version: IndexVersion,
}

impl BoundaryCheck {
    /// Returns whether assembly is certain to find the same records in the `bytes` of `range` as a
    /// single scan.
    pub fn is_assembly_exact(&self, bytes: &[u8]) -> bool {
        let whole = self.index_range(bytes, self.range.start..self.compared_end, self.range.end);
        whole
            .zip(self.assemble_index(bytes))
            .is_some_and(|(whole, assembled)| {
                whole.has_same_records(&assembled)
                    && whole.summary.has_same_layout(&assembled.summary)
                    && !whole.summary.is_skipped_list_full()
            })
    }

    fn assemble_index(&self, bytes: &[u8]) -> Option<FileIndex> {
        let (start, mut assembler) = (self.range.start, Assembler::new(self.version));
        for (range, input_end) in [
            (start..self.boundary, self.boundary),
            (self.boundary..self.compared_end, self.range.end),
        ] {
            let index = self.index_range(bytes, range.clone(), input_end)?;
            assembler.add_part(range.end - range.start, index).ok()?;
        }
        let seams = self.seam.iter().map(|seam| {
            let index = self.index_range(bytes, seam.clone(), seam.end)?;
            Some((seam.start - start..seam.end - start, index))
        });
        assembler.finish(seams.collect::<Option<_>>()?).ok()
    }

    /// Indexes `range` of the file in a scan that sees the bytes up to `input_end`. Only at the end
    /// of [`Self::range`] may that scan expect more.
    fn index_range(&self, bytes: &[u8], range: Range<u64>, input_end: u64) -> Option<FileIndex> {
        let [start, end] =
            [range.start, input_end].map(|offset| (offset - self.range.start) as usize);
        let is_end = self.is_end || input_end < self.range.end;
        let length = (range.end - range.start) as usize;
        Indexer::index_prefix(self.version, &bytes[start..end], length, is_end)
    }
}

/// Combines the indices of parts and seams.
#[derive(Default)]
pub struct Assembler {
    version: IndexVersion,
    /// The byte range and summary of each part.
    parts: Vec<(Range<u64>, Summary)>,
    /// For each part, the offset within it of its last block, where a record is known to start.
    last_block_offsets: Vec<Option<u64>>,
    series: HashMap<SeriesId, SeriesIndex>,
    entry_count: usize,
}

impl Assembler {
    /// Creates an assembler for indices of `version`.
    pub fn new(version: IndexVersion) -> Self {
        Self {
            version,
            ..Self::default()
        }
    }

    /// Adds the `index` of the next part, which has `size` bytes.
    pub fn add_part(&mut self, size: u64, index: FileIndex) -> Result<(), IndexLimitError> {
        let offset = self.parts.last().map_or(0, |(range, _)| range.end);
        let last_blocks = index
            .series
            .values()
            .filter_map(|series| series.blocks.last());
        self.last_block_offsets
            .push(last_blocks.map(|block| block.offset).max());
        self.parts.push((offset..offset + size, index.summary));
        self.add_series(offset, index.series)
    }

    /// Estimates the bytes that the index needs so far, until it is encoded.
    pub fn get_memory_size(&self) -> usize {
        estimate_memory(self.series.len(), self.entry_count)
    }

    fn add_series(
        &mut self,
        offset: u64,
        added: BTreeMap<SeriesId, SeriesIndex>,
    ) -> Result<(), IndexLimitError> {
        for (id, SeriesIndex { blocks, spans }) in added {
            let series = self.series.entry(id).or_default();
            self.entry_count -= series.count_entries();
            series.blocks.extend(blocks.into_iter().map(|block| Block {
                offset: offset + block.offset,
                ..block
            }));
            spans.into_iter().for_each(|span| series.append_span(span));
            self.entry_count += series.count_entries();
        }
        check_limits(self.series.len(), self.entry_count)
    }

    /// Yields the boundary at the end of each part but the last, and its seam if it has one.
    fn iter_boundaries(&self) -> impl Iterator<Item = (u64, Option<Range<u64>>)> {
        self.parts
            .array_windows()
            .map(|[(left_range, left), (right_range, right)]| {
                let boundary = right_range.start;
                let left_size = boundary - left_range.start;
                let tail_length =
                    left_size - left.record_range.as_ref().map_or(0, |range| range.end);
                let head_length = right.record_range.as_ref().map(|range| range.start);
                let is_other_format = left_size >= MAX_DISTANCE
                    && head_length.is_none()
                    && *left == FileIndex::from_unrecognized(left_size).summary;
                let start = boundary - tail_length.min(MAX_DISTANCE);
                let end = boundary
                    + head_length
                        .unwrap_or(right_range.end - boundary)
                        .min(MAX_DISTANCE);
                (
                    boundary,
                    (!is_other_format && tail_length > 0).then_some(start..end),
                )
            })
    }

    /// Returns the byte ranges of the seams, in ascending order.
    pub fn find_seams(&self) -> Vec<Range<u64>> {
        let mut seams: Vec<Range<u64>> = Vec::new();
        for seam in self.iter_boundaries().filter_map(|(_, seam)| seam) {
            match seams.last_mut() {
                Some(previous) if previous.end > seam.start => previous.end = seam.end,
                _ => seams.push(seam),
            }
        }
        seams
    }

    /// Returns the checks that must all pass for [`Self::finish`] to find the records of the whole
    /// file, or `None` if no checks can show that.
    pub fn list_checks(&self) -> Option<Vec<BoundaryCheck>> {
        let file_size = self.parts.last().map_or(0, |(range, _)| range.end);
        let mut checks = Vec::<BoundaryCheck>::new();
        for (index, (boundary, seam)) in self.iter_boundaries().enumerate() {
            let start = self.find_check_start(index, seam.as_ref())?;
            if checks.last().is_some_and(|last| last.compared_end > start) {
                return None;
            }
            let seam_end = seam.as_ref().map_or(boundary, |seam| seam.end);
            // Without a seam or a record before the boundary, only a signature can cross it.
            let lookahead_length = match seam.is_some() || self.parts[index].1.record_count > 0 {
                true => LOOKAHEAD_LENGTH,
                false => SIGNATURE_LENGTH as u64,
            };
            let end = file_size.min(seam_end + lookahead_length);
            checks.push(BoundaryCheck {
                range: start..end,
                boundary,
                seam,
                // The last record of a file can depend on the length of its predecessor.
                compared_end: if end == file_size { end } else { seam_end },
                is_end: end == file_size,
                version: self.version,
            });
        }
        Some(checks)
    }

    /// Returns an offset outside any record of the part `index`, before everything that the end of
    /// that part can have affected. Returns `None` if its summary does not reveal one.
    fn find_check_start(&self, index: usize, seam: Option<&Range<u64>>) -> Option<u64> {
        let (part, summary) = &self.parts[index];
        if summary.is_skipped_list_full() {
            return None;
        }
        let size = part.end - part.start;
        let tail_start = match seam {
            Some(seam) => seam.start - part.start,
            None => size.saturating_sub(SIGNATURE_LENGTH as u64),
        };
        // A block that starts earlier ends too far from the boundary to be affected by it.
        let block_start = self.last_block_offsets[index]
            .filter(|start| size - start <= MAX_BLOCK_LENGTH + AFFECTED_LENGTH);
        // The records that the part has found after a truncated one may be the payload of that one.
        let affected_start = size.saturating_sub(AFFECTED_LENGTH);
        let truncated_start = (summary.skipped.iter())
            .find(|skipped| {
                skipped.reason == SkipReason::Truncated && skipped.range.end > affected_start
            })
            .map(|skipped| skipped.range.start.max(affected_start));
        let start = block_start
            .into_iter()
            .chain(truncated_start)
            .fold(tail_start, u64::min);
        let is_in_damaged_record = summary.skipped.iter().any(|skipped| {
            skipped.reason == SkipReason::ChecksumMismatch
                && (skipped.range.start + 1..skipped.range.end).contains(&start)
        });
        (!is_in_damaged_record).then_some(part.start + start)
    }

    /// Returns the index of the file, given that of each range from [`Self::find_seams`].
    pub fn finish(
        mut self,
        seams: Vec<(Range<u64>, FileIndex)>,
    ) -> Result<FileIndex, IndexLimitError> {
        let mut summary = Summary::default();
        let (mut seams, mut seam_end) = (seams.into_iter().peekable(), 0);
        for (part_range, part) in std::mem::take(&mut self.parts) {
            let seam = seams.next_if(|(range, _)| range.start < part_range.end);
            let seam_start = seam.as_ref().map_or(u64::MAX, |(range, _)| range.start);
            append_summary(&mut summary, part, part_range.start, seam_end..seam_start);
            if let Some((range, index)) = seam {
                seam_end = range.end;
                self.add_series(range.start, index.series)?;
                append_summary(&mut summary, index.summary, range.start, range);
            }
        }
        for series in self.series.values_mut() {
            series.blocks.sort_by_key(|block| block.offset);
        }
        Ok(FileIndex::new(
            self.version,
            summary,
            self.series.into_iter().collect(),
        ))
    }
}

/// Appends the summary of the bytes at `offset`. Its skipped ranges count only within `scope`.
fn append_summary(summary: &mut Summary, added: Summary, offset: u64, scope: Range<u64>) {
    summary.record_count += added.record_count;
    summary.record_bytes += added.record_bytes;
    if let Some(range) = added.record_range {
        summary.extend_record_range(offset + range.start..offset + range.end);
    }
    for SkippedRange { range, reason } in added.skipped {
        let range = scope.start.max(offset + range.start)..scope.end.min(offset + range.end);
        summary.add_skipped_range(range, reason);
    }
}
