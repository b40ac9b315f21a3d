//! Removes the samples of a record that are outside time windows.
//!
//! A trimmed record keeps the header, blockettes, encoding and byte order of its source. Samples
//! stay in it wherever removing them would change the value or the time of another one.

use std::ops::{Range, RangeInclusive};

use crate::blockette::get_blockette_length;
use crate::encoding::{STEIM1, STEIM2, TEXT, get_sample_width};
use crate::header::{Fields, SIGNATURE_LENGTH, read_pending_correction};
use crate::scanner::compute_checksum;
use crate::steim::{FRAME_LENGTH, FrameCursor, Steim};
use crate::{Header, Interval, Record, Time, parse_header};

/// The length of blockette 1001, which has the microseconds of the start time.
const EXTENSION_LENGTH: usize = 8;
/// Parsing a header may examine padding, but none beyond this offset.
const MAX_PARSED_LENGTH: usize = 128 << 10;
/// The resolution of a version 2 start time.
const NANOSECONDS_PER_MICROSECOND: i64 = 1000;

/// The next results of trimming one record. They can be far longer than it, so they come in steps.
#[derive(Default)]
pub struct TrimmedRecords {
    /// Each record with its start time. Without the last, they are shorter than their source.
    pub records: Vec<(Time, Vec<u8>)>,
    /// The start time of the following record, if there is one.
    pub next_start: Option<Time>,
}

/// Builds one record for each run of the samples of the record `bytes` in `windows`, which are
/// ascending and disjoint. Returns `None` if `bytes` must be used as they are.
///
/// `resume_time` is `None` at first, and then the `next_start` of the previous result. Only the first
/// call can return `None`.
pub fn trim_record(
    bytes: &[u8],
    windows: &[Interval],
    resume_time: Option<Time>,
) -> Option<TrimmedRecords> {
    let header = parse_header(bytes).ok()?;
    let sample_count = header.sample_count as usize;
    let end = header.get_sample_time(sample_count.checked_sub(1)?);
    // Readers and recorders disagree on the times of the samples after a leap second.
    if header.sample_rate == 0.0 || end.has_leap_second_since(header.start) {
        return None;
    }
    let start = resume_time.unwrap_or(header.start);
    let mut ranges = iter_sample_ranges(header, Interval { start, end }, windows).peekable();
    match ranges.peek() {
        None => return Some(TrimmedRecords::default()),
        Some(range) if range.len() == sample_count => return None,
        Some(_) => {}
    }
    let layout = Layout::parse(Record { header, bytes })?;
    let mut payload = layout.decode_payload(sample_count)?;
    let (mut trimmed, mut total_length) = (TrimmedRecords::default(), 0);
    for range in ranges {
        let start = header.get_sample_time(range.start);
        if total_length >= bytes.len() {
            trimmed.next_start.get_or_insert(start);
            // The first call goes on to check that all later records can be built.
            if resume_time.is_some() {
                break;
            }
        }
        let samples = payload.extract_samples(range.clone());
        let (mut output, length) = match header.version {
            2 => layout.build_version2(start, range.len(), &samples)?,
            _ => {
                let output = layout.build_version3(start, range.len(), &samples);
                let length = output.len();
                (output, length)
            }
        };
        output.resize(length.min(MAX_PARSED_LENGTH).max(output.len()), 0);
        // The new start may be in a year that a header cannot have.
        if parse_header(&output).ok()?.start != start {
            return None;
        }
        if trimmed.next_start.is_none() {
            output.resize(length, 0);
            output.shrink_to_fit();
            total_length += length;
            trimmed.records.push((start, output));
        }
    }
    Some(trimmed)
}

impl Header<'_> {
    fn get_sample_time(&self, index: usize) -> Time {
        self.start.add_seconds(index as f64 / self.sample_rate)
    }

    /// Returns the last of `indices` at whose time a record of this version can start.
    fn find_exact_start(&self, mut indices: RangeInclusive<usize>) -> Option<usize> {
        indices.rfind(|&index| {
            self.version == 3 || self.get_sample_time(index).0 % NANOSECONDS_PER_MICROSECOND == 0
        })
    }

    /// Returns the number of leading samples whose time satisfies `predicate`.
    fn count_samples(&self, predicate: impl Fn(Time) -> bool) -> usize {
        let (mut low, mut high) = (0, self.sample_count as usize);
        while low < high {
            let middle = usize::midpoint(low, high);
            match predicate(self.get_sample_time(middle)) {
                true => low = middle + 1,
                false => high = middle,
            }
        }
        low
    }
}

/// Yields the sample indices to keep in `interval`, as nonempty ranges with gaps between them. A range
/// starts before its window if the record cannot express the time of the window's first sample.
fn iter_sample_ranges(
    header: Header<'_>,
    interval: Interval,
    windows: &[Interval],
) -> impl Iterator<Item = Range<usize>> {
    let ranges = interval.intersect_all(windows).map(move |window| {
        header.count_samples(|time| time < window.start)
            ..header.count_samples(|time| time <= window.end)
    });
    let mut ranges = ranges.filter(|range| !range.is_empty()).peekable();
    std::iter::from_fn(move || {
        let mut range = ranges.next()?;
        range.start = header.find_exact_start(0..=range.start).unwrap_or(0);
        while let Some(next) = ranges.next_if(|next| {
            header
                .find_exact_start(range.end + 1..=next.start)
                .is_none()
        }) {
            range.end = next.end;
        }
        Some(range)
    })
}

/// The samples of a record.
enum Payload<'a> {
    Compressed {
        steim: Steim,
        frames: &'a [u8],
        samples: Vec<i32>,
        cursor: FrameCursor,
    },
    Uncompressed {
        width: usize,
        bytes: &'a [u8],
    },
}

impl Payload<'_> {
    /// Returns a payload in the same encoding that has the samples in `range`, which must follow the
    /// range of the previous call.
    fn extract_samples(&mut self, range: Range<usize>) -> Vec<u8> {
        match self {
            Self::Compressed {
                steim,
                frames,
                samples,
                cursor,
            } => steim.trim_frames(frames, samples, range, cursor),
            Self::Uncompressed { width, bytes } => {
                bytes[range.start * *width..range.end * *width].to_vec()
            }
        }
    }
}

/// The positions of the fields that trimming changes.
struct Layout<'a> {
    fields: Fields<'a>,
    payload_offset: usize,
    encoding: u8,
    is_payload_big_endian: bool,
    /// The type and the byte range of each blockette.
    blockettes: Vec<(u16, Range<usize>)>,
}

impl<'a> Layout<'a> {
    /// Returns `None` if blockettes overlap each other or the payload.
    fn parse(Record { header, bytes }: Record<'a>) -> Option<Self> {
        let fields = Fields::from_record(bytes)?;
        if header.version == 3 {
            return Some(Self {
                fields,
                payload_offset: bytes
                    .len()
                    .checked_sub(fields.read_u32(36).ok()? as usize)?,
                encoding: bytes[15],
                // Only the order of Steim frames matters.
                is_payload_big_endian: true,
                blockettes: Vec::new(),
            });
        }
        let mut layout = Self {
            fields,
            payload_offset: fields.read_u16(44).ok()?.into(),
            // Readers assume these without blockette 1000.
            encoding: STEIM1,
            is_payload_big_endian: fields.is_big_endian,
            blockettes: Vec::new(),
        };
        bytes.get(SIGNATURE_LENGTH..layout.payload_offset)?;
        let read_offset = |offset| fields.read_u16(offset).ok().map(usize::from);
        let mut offset = read_offset(46)?;
        while offset != 0 {
            let (kind, next_offset) = (fields.read_u16(offset).ok()?, read_offset(offset + 2)?);
            let max_end = match next_offset {
                0 => layout.payload_offset,
                _ => next_offset.min(layout.payload_offset),
            };
            let end = get_blockette_length(kind).map_or(max_end, |length| offset + length);
            if !(offset + 4..=max_end).contains(&end) {
                return None;
            }
            if kind == 1000 {
                layout.encoding = bytes[offset + 4];
                layout.is_payload_big_endian = bytes[offset + 5] != 0;
            }
            layout.blockettes.push((kind, offset..end));
            offset = next_offset;
        }
        Some(layout)
    }

    /// Returns `None` if the encoding is unknown or the data invalid.
    fn decode_payload(&self, sample_count: usize) -> Option<Payload<'a>> {
        let payload = &self.fields.bytes[self.payload_offset..];
        Some(match self.encoding {
            TEXT => return None,
            STEIM1 | STEIM2 => {
                let steim = Steim {
                    is_steim2: self.encoding == STEIM2,
                    is_big_endian: self.is_payload_big_endian,
                };
                Payload::Compressed {
                    steim,
                    frames: payload,
                    samples: steim.decode_samples(payload, sample_count)?,
                    cursor: FrameCursor::default(),
                }
            }
            encoding => {
                let width = get_sample_width(encoding)?;
                let bytes = payload.get(..sample_count * width)?;
                Payload::Uncompressed { width, bytes }
            }
        })
    }

    fn build_version3(&self, start: Time, sample_count: usize, payload: &[u8]) -> Vec<u8> {
        let mut record = [&self.fields.bytes[..self.payload_offset], payload].concat();
        record[4..15].copy_from_slice(&start.encode_version3());
        record[24..28].copy_from_slice(&(sample_count as u32).to_le_bytes());
        record[36..40].copy_from_slice(&(payload.len() as u32).to_le_bytes());
        let checksum = compute_checksum(&record);
        record[28..32].copy_from_slice(&checksum);
        record
    }

    /// Returns a record without its padding, and its padded length. That is the length of the source,
    /// unless a new blockette or a split Steim-1 word does not fit.
    fn build_version2(
        &self,
        start: Time,
        sample_count: usize,
        payload: &[u8],
    ) -> Option<(Vec<u8>, usize)> {
        let mut record = self.fields.bytes[..self.payload_offset].to_vec();
        let correction = read_pending_correction(self.fields).ok()?;
        let [time @ .., microseconds] = start.add_nanoseconds(-correction).encode_version2();
        record[20..30].copy_from_slice(&time);
        if !self.fields.is_big_endian {
            for offset in [20, 22, 28] {
                record.swap(offset, offset + 1);
            }
        }
        self.write_u16(&mut record, 30, sample_count)?;
        let mut extension_offset = self.find_blockette(1001);
        if extension_offset.is_none() && microseconds != 0 {
            extension_offset = Some(self.append_extension(&mut record)?);
        }
        if let Some(offset) = extension_offset {
            record[offset + 5] = microseconds;
            if record[offset + 7] != 0 {
                record[offset + 7] = payload.len().div_ceil(FRAME_LENGTH).try_into().unwrap_or(0);
            }
        }
        record.extend(payload);
        let mut length = self.fields.bytes.len();
        if record.len() > length {
            length = record.len().next_power_of_two();
            record[self.find_blockette(1000)? + 6] = length.ilog2() as u8;
        }
        Some((record, length))
    }

    /// Returns the offset of the last blockette of `kind`, which is the one that applies.
    fn find_blockette(&self, kind: u16) -> Option<usize> {
        let (_, range) = self
            .blockettes
            .iter()
            .rfind(|blockette| blockette.0 == kind)?;
        Some(range.start)
    }

    /// Adds an empty blockette 1001 to `record`, which has no payload yet, and returns its offset.
    fn append_extension(&self, record: &mut Vec<u8>) -> Option<usize> {
        let (link_offset, offset) = match self.blockettes.last() {
            Some((_, range)) => (range.start + 2, range.end.next_multiple_of(4)),
            None => (46, SIGNATURE_LENGTH),
        };
        let end = offset + EXTENSION_LENGTH;
        let payload_offset = record.len().max(end.next_multiple_of(FRAME_LENGTH));
        record.resize(payload_offset, 0);
        record[offset..end].fill(0);
        record[39] = (self.blockettes.len() + 1).try_into().ok()?;
        self.write_u16(record, 44, payload_offset)?;
        self.write_u16(record, link_offset, offset)?;
        self.write_u16(record, offset, 1001)?;
        Some(offset)
    }

    fn write_u16(&self, record: &mut [u8], offset: usize, value: usize) -> Option<()> {
        let value = u16::try_from(value).ok()?;
        record[offset..offset + 2].copy_from_slice(&match self.fields.is_big_endian {
            true => value.to_be_bytes(),
            false => value.to_le_bytes(),
        });
        Some(())
    }
}
