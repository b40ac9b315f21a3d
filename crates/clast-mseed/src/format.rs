//! The stored form of an index.
//!
//! A preamble (the format version and the directory's length, as 1 and 4 bytes, little-endian) is
//! followed by the directory and one section per series, so that a query reads only the section
//! that it needs. Both are MessagePack with positional fields. Blocks are stored as differences,
//! which MessagePack encodes in few bytes. Zeros may follow the directory, within its length, and
//! the last section.

use std::cmp::Reverse;
use std::ops::Range;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::version::IndexVersion;
use crate::{Block, FileIndex, Interval, SeriesId, SeriesIndex, Summary, TimeSpan};

/// The length of the bytes that locate the directory.
pub const PREAMBLE_LENGTH: usize = 5;

/// A series gets a further extent after a gap of this many seconds, so that a record with a wrong
/// date does not make its file a candidate for every window in between.
const MIN_EXTENT_GAP: f64 = 86_400.0;
/// The extents that the series of one file share, beyond one for each.
const MAX_EXTRA_EXTENT_COUNT: usize = 1000;

/// The bytes are not a stored index.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid time index: {0}")]
pub struct FormatError(String);

/// A period in which a series has samples, possibly with gaps.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Extent {
    /// The times of the first and last sample.
    pub interval: Interval,
    /// The sample rate, if the extent is a single span.
    pub sample_rate: Option<f64>,
}

/// The coarse description of one series.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DirectoryEntry {
    /// The series.
    pub id: SeriesId,
    /// Ascending, disjoint periods that contain every sample.
    pub extents: Vec<Extent>,
    section_length: u32,
}

/// The first part of a stored index.
#[derive(Clone, Debug, PartialEq)]
pub struct Directory {
    /// The rules that built the index.
    pub version: IndexVersion,
    /// What was indexed.
    pub summary: Summary,
    /// Each series, with the byte range of its section in the stored index.
    pub entries: Vec<(DirectoryEntry, Range<u64>)>,
}

impl Directory {
    /// Returns the length of the preamble and directory of the index that starts with `bytes`.
    pub fn decode_length(bytes: &[u8]) -> Result<u64, FormatError> {
        Ok(decode_preamble(bytes)?.1)
    }

    /// Returns the version of the index that starts with `bytes`.
    pub fn decode_version(bytes: &[u8]) -> Result<IndexVersion, FormatError> {
        Ok(decode_preamble(bytes)?.0)
    }

    /// Decodes the directory of the index that starts with `bytes`.
    pub fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        let (version, mut offset) = decode_preamble(bytes)?;
        let (summary, entries): (_, Vec<DirectoryEntry>) =
            decode_value(get_slice(bytes, PREAMBLE_LENGTH as u64..offset)?)?;
        let locate_section = |entry: DirectoryEntry| {
            let start = offset;
            offset += u64::from(entry.section_length);
            (entry, start..offset)
        };
        let entries = entries.into_iter().map(locate_section).collect();
        Ok(Self {
            version,
            summary,
            entries,
        })
    }
}

impl FileIndex {
    /// Returns the stored form.
    pub fn encode(&self) -> Vec<u8> {
        self.encode_padded(0, 0)
    }

    /// Returns the stored form, with the given numbers of zeros before and after the sections.
    pub fn encode_padded(&self, leading_length: usize, trailing_length: usize) -> Vec<u8> {
        let (mut entries, mut sections) = (Vec::new(), Vec::new());
        for (id, series) in &self.series {
            let section_start = sections.len();
            series.encode(&mut sections);
            entries.push(DirectoryEntry {
                id: id.clone(),
                extents: compute_extents(&series.spans, MAX_EXTRA_EXTENT_COUNT / self.series.len()),
                section_length: (sections.len() - section_start) as u32,
            });
        }
        let mut directory = Vec::new();
        encode_value(&mut directory, &(&self.summary, entries));
        directory.resize(directory.len() + leading_length, 0);
        sections.resize(sections.len() + trailing_length, 0);
        let length = (directory.len() as u32).to_le_bytes();
        [&[self.version as u8][..], &length, &directory, &sections].concat()
    }

    /// Decodes the whole stored form.
    pub fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        let Directory {
            version,
            summary,
            entries,
        } = Directory::decode(bytes)?;
        let series = entries.into_iter().map(|(entry, section)| {
            Ok((entry.id, SeriesIndex::decode(get_slice(bytes, section)?)?))
        });
        Ok(Self {
            version,
            summary,
            series: series.collect::<Result<_, _>>()?,
        })
    }
}

/// A block, relative to the one before it.
#[derive(Serialize, Deserialize)]
struct StoredBlock {
    byte_gap: u64,
    record_bytes: u32,
    other_bytes: u32,
    time_gap: i64,
    duration: i64,
}

impl SeriesIndex {
    fn encode(&self, output: &mut Vec<u8>) {
        let predecessors = std::iter::once(Block::default()).chain(self.blocks.iter().copied());
        let blocks = self
            .blocks
            .iter()
            .zip(predecessors)
            .map(|(block, previous)| StoredBlock {
                byte_gap: block.offset.wrapping_sub(previous.get_range().end),
                record_bytes: block.record_bytes,
                other_bytes: block.length.wrapping_sub(block.record_bytes),
                time_gap: block.first_second.wrapping_sub(previous.last_second),
                duration: block.last_second.wrapping_sub(block.first_second),
            });
        encode_value(output, &(Vec::from_iter(blocks), &self.spans));
    }

    /// Decodes one section of a stored index.
    pub fn decode(section: &[u8]) -> Result<Self, FormatError> {
        let (stored_blocks, spans): (Vec<StoredBlock>, _) = decode_value(section)?;
        let blocks = stored_blocks
            .iter()
            .scan(Block::default(), |block, stored| {
                let first_second = block.last_second.wrapping_add(stored.time_gap);
                *block = Block {
                    offset: block.get_range().end.wrapping_add(stored.byte_gap),
                    length: stored.record_bytes.wrapping_add(stored.other_bytes),
                    record_bytes: stored.record_bytes,
                    first_second,
                    last_second: first_second.wrapping_add(stored.duration),
                };
                Some(*block)
            });
        Ok(Self {
            blocks: blocks.collect(),
            spans,
        })
    }
}

/// Splits `spans`, which are sorted by start, at up to `max_split_count` of their longest gaps.
fn compute_extents(spans: &[TimeSpan], max_split_count: usize) -> Vec<Extent> {
    let mut gaps = Vec::new();
    let mut covered_end = None;
    for (index, span) in spans.iter().enumerate() {
        let gap = covered_end.map_or(0.0, |start| {
            Interval {
                start,
                end: span.interval.start,
            }
            .get_duration()
        });
        if gap >= MIN_EXTENT_GAP {
            gaps.push((Reverse(gap as u64), index));
        }
        covered_end = covered_end.max(Some(span.interval.end));
    }
    gaps.sort_unstable();
    let mut boundaries = vec![0, spans.len()];
    boundaries.extend(gaps.iter().take(max_split_count).map(|&(_, index)| index));
    boundaries.sort_unstable();
    let build_extent = |&[start, end]: &[usize; 2]| {
        let intervals = spans[start..end].iter().map(|span| span.interval);
        Some(Extent {
            interval: intervals.reduce(Interval::extend_to)?,
            sample_rate: (end - start == 1).then_some(spans[start].sample_rate),
        })
    };
    boundaries
        .array_windows()
        .filter_map(build_extent)
        .collect()
}

/// Returns the version of an index, and the length of its preamble and directory.
fn decode_preamble(bytes: &[u8]) -> Result<(IndexVersion, u64), FormatError> {
    let (version, length) = match bytes.first_chunk::<PREAMBLE_LENGTH>() {
        Some(&[1, length @ ..]) => (IndexVersion::V1, length),
        Some(&[2, length @ ..]) => (IndexVersion::V2, length),
        _ => {
            let message = format!("unsupported format version {:?}", bytes.first());
            return Err(FormatError(message));
        }
    };
    Ok((
        version,
        PREAMBLE_LENGTH as u64 + u64::from(u32::from_le_bytes(length)),
    ))
}

fn get_slice(bytes: &[u8], range: Range<u64>) -> Result<&[u8], FormatError> {
    let slice = bytes.get(range.start as usize..range.end as usize);
    slice.ok_or_else(|| FormatError(format!("range {range:?} exceeds its {} bytes", bytes.len())))
}

fn encode_value(output: &mut Vec<u8>, value: &impl Serialize) {
    rmp_serde::encode::write(output, value).expect("index types are serializable");
}

fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, FormatError> {
    rmp_serde::from_slice(bytes).map_err(|error| FormatError(error.to_string()))
}
