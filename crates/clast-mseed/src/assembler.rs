//! Builds the index of a file from those of its parts.
//!
//! Each part is indexed as if it were a file, so a record that a part boundary splits is skipped on
//! both sides. The skipped bytes around such a boundary, a *seam*, are then indexed in the same way.
//!
//! That is wrong if the length or validity of a record depends on bytes across the boundary. So the
//! surroundings of each boundary are indexed both whole and in pieces, and if the results differ, the
//! caller must index the whole file.

use std::collections::BTreeMap;
use std::ops::Range;

use foldhash::HashMap;

use crate::blockette::MAX_INFERRED_LENGTH;
use crate::header::SIGNATURE_LENGTH;
use crate::index::check_limits;
use crate::indexer::MAX_BLOCK_LENGTH;
use crate::{
    Block, FileIndex, IndexLimitError, IndexVersion, Indexer, MAX_RECORD_LENGTH, SeriesId,
    SeriesIndex, SkippedRange, Summary,
};

/// How far a seam extends from its boundary at most.
const MAX_DISTANCE: u64 = MAX_RECORD_LENGTH as u64;
/// The bytes after the start of a record that can determine its length.
const LOOKAHEAD_LENGTH: u64 = (MAX_INFERRED_LENGTH + SIGNATURE_LENGTH) as u64;

/// Tests whether the part boundaries in a range of a file change which records are indexed.
pub struct BoundaryCheck {
    /// The bytes of the file that the check needs.
    pub range: Range<u64>,
    /// The offsets within `range` at which parts end, relative to its start.
    boundaries: Vec<usize>,
    version: IndexVersion,
}

impl BoundaryCheck {
    /// Returns whether assembly finds the same records in the `bytes` of `range` as a single scan.
    pub fn is_assembly_exact(&self, bytes: &[u8]) -> Result<bool, IndexLimitError> {
        let index_slice = |range: Range<usize>| {
            let mut indexer = Indexer::new(self.version);
            indexer.push(&bytes[range]);
            indexer.finish()
        };
        let (mut assembler, mut start) = (Assembler::new(self.version), 0);
        for &end in self.boundaries.iter().chain([&bytes.len()]) {
            assembler.add_part((end - start) as u64, index_slice(start..end)?)?;
            start = end;
        }
        let seams = assembler.find_seams().into_iter().map(|range| {
            index_slice(range.start as usize..range.end as usize).map(|index| (range, index))
        });
        let assembled = assembler.finish(seams.collect::<Result<_, _>>()?)?;
        let whole = index_slice(0..bytes.len())?;
        Ok(whole.has_same_records(&assembled)
            && whole.summary.has_same_layout(&assembled.summary)
            && !whole.summary.is_skipped_list_full())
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

    /// Yields the index of each part that miniSEED may continue from, the boundary at its end, and
    /// the skipped bytes around that boundary.
    fn iter_boundaries(&self) -> impl Iterator<Item = (usize, u64, Range<u64>)> {
        let pairs = self.parts.array_windows().enumerate();
        pairs.filter_map(|(index, [(left_range, left), (right_range, right)])| {
            let boundary = right_range.start;
            let left_size = boundary - left_range.start;
            let tail_length = left_size - left.record_range.as_ref().map_or(0, |range| range.end);
            let head_length = right.record_range.as_ref().map(|range| range.start);
            let is_other_format = left_size >= MAX_DISTANCE
                && head_length.is_none()
                && *left == FileIndex::from_unrecognized(left_size).summary;
            let start = boundary - tail_length.min(MAX_DISTANCE);
            let end = boundary
                + head_length
                    .unwrap_or(right_range.end - boundary)
                    .min(MAX_DISTANCE);
            (!is_other_format).then_some((index, boundary, start..end))
        })
    }

    /// Returns the byte ranges of the seams, in ascending order.
    pub fn find_seams(&self) -> Vec<Range<u64>> {
        let mut seams: Vec<Range<u64>> = Vec::new();
        for (_, boundary, skipped) in self.iter_boundaries() {
            match seams.last_mut() {
                _ if skipped.start == boundary => {}
                Some(previous) if previous.end > skipped.start => previous.end = skipped.end,
                _ => seams.push(skipped),
            }
        }
        seams
    }

    /// Returns the checks that must all pass for [`Self::finish`] to find the records of the whole file.
    pub fn list_checks(&self) -> Vec<BoundaryCheck> {
        let file_size = self.parts.last().map_or(0, |(range, _)| range.end);
        let create_check = |(index, boundary, skipped): (usize, u64, Range<u64>)| {
            let block_start =
                self.last_block_offsets[index].map(|offset| self.parts[index].0.start + offset);
            // A block that starts earlier ends too far from the boundary to be affected by it.
            let start = block_start
                .filter(|start| boundary - start <= MAX_BLOCK_LENGTH + MAX_DISTANCE)
                .unwrap_or(skipped.start);
            let range = start..file_size.min(skipped.end + LOOKAHEAD_LENGTH);
            let ends = self.parts[index..].iter().map(|(part, _)| part.end);
            let boundaries = ends.take_while(|&end| end < range.end);
            BoundaryCheck {
                boundaries: boundaries.map(|end| (end - start) as usize).collect(),
                range,
                version: self.version,
            }
        };
        self.iter_boundaries().map(create_check).collect()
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
