//! Builds the index of a file from those of its parts.
//!
//! Each part is indexed as if it were a file, so a record that a part boundary splits is skipped on
//! both sides. The skipped bytes around such a boundary, a *seam*, are then indexed in the same way.

use std::collections::BTreeMap;
use std::ops::Range;

use foldhash::HashMap;

use crate::index::check_limits;
use crate::{
    Block, FileIndex, IndexLimitError, IndexVersion, MAX_RECORD_LENGTH, SeriesId, SeriesIndex,
    SkippedRange, Summary,
};

/// Combines the indices of parts and seams.
#[derive(Default)]
pub struct Assembler {
    version: IndexVersion,
    /// The byte range and summary of each part.
    parts: Vec<(Range<u64>, Summary)>,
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
        self.parts.push((offset..offset + size, index.summary));
        self.add_series(offset, index.series)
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

    /// Returns the byte ranges of the seams, in ascending order.
    pub fn find_seams(&self) -> Vec<Range<u64>> {
        const MAX_DISTANCE: u64 = MAX_RECORD_LENGTH as u64;
        let mut seams: Vec<Range<u64>> = Vec::new();
        for [(left_range, left), (right_range, right)] in self.parts.array_windows() {
            let boundary = right_range.start;
            let left_size = boundary - left_range.start;
            let tail_length = left_size - left.record_range.as_ref().map_or(0, |range| range.end);
            let head_length = right.record_range.as_ref().map(|range| range.start);
            let is_other_format = left_size >= MAX_DISTANCE
                && head_length.is_none()
                && *left == FileIndex::from_unrecognized(left_size).summary;
            if tail_length > 0 && !is_other_format {
                let start = boundary - tail_length.min(MAX_DISTANCE);
                let end = boundary
                    + head_length
                        .unwrap_or(right_range.end - boundary)
                        .min(MAX_DISTANCE);
                match seams.last_mut() {
                    Some(previous) if previous.end > start => previous.end = end,
                    _ => seams.push(start..end),
                }
            }
        }
        seams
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
