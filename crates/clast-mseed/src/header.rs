//! Record headers of miniSEED 2 (SEED 2.4, chapter 8) and miniSEED 3.

use std::ops::RangeInclusive;

use chrono::NaiveDate;
use serde::{Deserialize, Serialize};

use crate::channel::find_codes;
use crate::{IndexVersion, Interval, Time, TimeSpan, blockette, legacy};

/// The length of the longest record that is indexed.
pub const MAX_RECORD_LENGTH: usize = 1 << 20;

/// The fixed header of version 2. Every record of either version is at least this long.
pub(crate) const SIGNATURE_LENGTH: usize = 48;

pub(crate) const VERSION3_HEADER_LENGTH: usize = 40;
pub(crate) const TIME_CORRECTION_APPLIED: u8 = 0x02;
const NANOSECONDS_PER_TICK: i64 = 100_000;

/// The years by which libmseed recognizes a little-endian version 2 header.
const CONVENTIONAL_YEARS: RangeInclusive<u16> = 1900..=2100;
/// The whole years that [`Time`] can hold.
const REPRESENTABLE_YEARS: RangeInclusive<u16> = 1678..=2261;

/// A publication version; higher is better. The version 2 codes R, D, Q and M are 1 to 4.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Quality(pub u8);

impl Quality {
    pub(crate) fn from_code(code: u8) -> Option<Self> {
        let index = b"RDQM".iter().position(|&known| known == code)?;
        Some(Self(index as u8 + 1))
    }

    /// Returns the version 2 code. An unknown version (0) is D, which means indeterminate.
    pub fn to_code(self) -> char {
        match self.0 {
            1 => 'R',
            0 | 2 => 'D',
            3 => 'Q',
            _ => 'M',
        }
    }
}

/// The fields of a record that the index needs.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Header<'a> {
    /// The format version: 2 or 3.
    pub version: u8,
    /// The codes as the record stores them.
    pub source: &'a [u8],
    /// The data quality.
    pub quality: Quality,
    /// The time of the first sample, with all corrections.
    pub start: Time,
    /// Samples per second, or 0 for text and other data without a rate.
    pub sample_rate: f64,
    /// The number of samples.
    pub sample_count: u32,
    /// The record length, unless it is a version 2 record without blockette 1000.
    pub length: Option<usize>,
    /// The rules by which the header was parsed.
    pub(crate) rules: IndexVersion,
}

impl Header<'_> {
    /// Returns the times of the first and last sample, with the rate.
    pub fn get_span(&self) -> TimeSpan {
        let mut end = self.start;
        if self.sample_rate > 0.0 {
            let period_count = f64::from(self.sample_count.saturating_sub(1));
            end = end.add_seconds(period_count / self.sample_rate);
        }
        if self.rules != IndexVersion::V1 {
            end = end.subtract_leap_seconds_since(self.start);
        }
        TimeSpan {
            interval: Interval {
                start: self.start,
                end,
            },
            sample_rate: self.sample_rate,
        }
    }
}

/// Why bytes do not start with a usable header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HeaderError {
    /// The bytes have no signature of either version.
    #[error("not a miniSEED data record")]
    NoSignature,
    /// The bytes end before the header does.
    #[error("the header is incomplete")]
    Incomplete,
    /// The time, the blockette chain, the record length or the sample rate is invalid.
    #[error("the header has an invalid time, blockette, record length or sample rate")]
    InvalidField,
    /// A version 3 identifier has no FDSN codes.
    #[error("the source identifier is not of the form FDSN:NET_STA_LOC_B_S_SS")]
    UnsupportedIdentifier,
}

/// Fixed-width fields in one byte order.
#[derive(Clone, Copy)]
pub(crate) struct Fields<'a> {
    pub bytes: &'a [u8],
    pub is_big_endian: bool,
}

impl<'a> Fields<'a> {
    /// Detects the byte order of the header at the start of `bytes`.
    pub fn from_record(bytes: &'a [u8]) -> Option<Self> {
        Some(Signature::parse(bytes, IndexVersion::LATEST)?.fields)
    }

    /// Returns the field at `offset` in big-endian order.
    pub fn read_array<const N: usize>(self, offset: usize) -> Result<[u8; N], HeaderError> {
        let field = self.bytes.get(offset..).and_then(<[u8]>::first_chunk);
        let mut field = *field.ok_or(HeaderError::Incomplete)?;
        if !self.is_big_endian {
            field.reverse();
        }
        Ok(field)
    }

    pub fn read_u16(self, offset: usize) -> Result<u16, HeaderError> {
        self.read_array(offset).map(u16::from_be_bytes)
    }

    pub fn read_u32(self, offset: usize) -> Result<u32, HeaderError> {
        self.read_array(offset).map(u32::from_be_bytes)
    }

    /// Reads a year, day, hour, minute and second. Second 60 is the start of the next minute.
    fn read_time(self, offset: usize, years: RangeInclusive<u16>) -> Option<Time> {
        let (year, day) = (self.read_u16(offset).ok()?, self.read_u16(offset + 2).ok()?);
        let time_of_day = self.bytes.get(offset + 4..)?.first_chunk()?;
        if !years.contains(&year) || !(1..=366).contains(&day) || !is_time_of_day(time_of_day) {
            return None;
        }
        let [hour, minute, second] = time_of_day.map(i64::from);
        let days = NaiveDate::from_yo_opt(year.into(), 1)?.to_epoch_days() + i32::from(day) - 1;
        Some(Time::from_seconds(
            ((i64::from(days) * 24 + hour) * 60 + minute) * 60 + second,
        ))
    }
}

/// What the first [`SIGNATURE_LENGTH`] bytes of a record determine.
#[derive(Clone, Copy)]
pub(crate) struct Signature<'a> {
    version: u8,
    pub rules: IndexVersion,
    pub fields: Fields<'a>,
    quality: Quality,
    start_second: Time,
}

impl<'a> Signature<'a> {
    #[inline]
    pub fn parse(bytes: &'a [u8], rules: IndexVersion) -> Option<Self> {
        let fixed: &[u8; SIGNATURE_LENGTH] = bytes.first_chunk()?;
        let read_in_order = |version, quality, time_offset, is_big_endian| {
            let fields = Fields {
                bytes,
                is_big_endian,
            };
            let years = match (rules, version, is_big_endian) {
                (IndexVersion::V1, ..) | (_, 2, false) => CONVENTIONAL_YEARS,
                _ => REPRESENTABLE_YEARS,
            };
            Some(Self {
                version,
                rules,
                fields,
                quality,
                start_second: fields.read_time(time_offset, years)?,
            })
        };
        if fixed.starts_with(b"MS\x03") {
            return read_in_order(3, Quality(fixed[32]), 8, false);
        }
        if !has_version2_prefix(fixed)
            || rules == IndexVersion::V1 && !legacy::are_codes_valid(&fixed[8..20])
        {
            return None;
        }
        let quality = Quality::from_code(fixed[6])?;
        // Three days of 2056 are valid in both orders. The first blockette's offset, which is
        // normally 48, decides which order is tried first.
        let is_big_endian = fixed[46..48] != [48, 0];
        read_in_order(2, quality, 20, is_big_endian)
            .or_else(|| read_in_order(2, quality, 20, !is_big_endian))
    }

    /// Returns false if the codes have the bytes 0 or 255, as small uncompressed samples do.
    pub fn is_distinct_from_samples(&self) -> bool {
        self.version == 3
            || !self.fields.bytes[8..20]
                .iter()
                .any(|byte| matches!(byte, 0 | 255))
    }

    /// Returns the start time, given the offset of its year and its fraction of a second.
    fn compute_start(&self, offset: usize, nanoseconds: i64) -> Result<Time, HeaderError> {
        let (year, day) = (
            self.fields.read_u16(offset)?,
            self.fields.read_u16(offset + 2)?,
        );
        let is_valid = self.rules == IndexVersion::V1
            || nanoseconds < 1_000_000_000
                && NaiveDate::from_yo_opt(year.into(), day.into()).is_some();
        let start = is_valid.then(|| self.start_second.add_nanoseconds(nanoseconds));
        start.ok_or(HeaderError::InvalidField)
    }
}

/// Returns whether `fixed` has the sequence number, quality code and time of day of version 2.
#[inline]
pub(crate) fn has_version2_prefix(fixed: &[u8; SIGNATURE_LENGTH]) -> bool {
    Quality::from_code(fixed[6]).is_some()
        && matches!(fixed[7], b' ' | 0)
        && fixed[..6]
            .iter()
            .all(|byte| matches!(byte, b'0'..=b'9' | b' ' | 0))
        && is_time_of_day(&fixed[24..27])
}

pub(crate) fn is_time_of_day(bytes: &[u8]) -> bool {
    matches!(bytes, [..=23, ..=59, ..=60])
}

/// Parses the header at the start of `bytes`. The rest of the record may be absent.
pub fn parse_header(bytes: &[u8]) -> Result<Header<'_>, HeaderError> {
    complete_header(Signature::parse(bytes, IndexVersion::LATEST).ok_or(HeaderError::NoSignature)?)
}

/// Parses the rest of the header that starts with `signature`.
pub(crate) fn complete_header(signature: Signature<'_>) -> Result<Header<'_>, HeaderError> {
    let mut header = match signature.version {
        2 => parse_version2(signature)?,
        _ => parse_version3(signature)?,
    };
    if header.sample_rate < 0.0 {
        header.sample_rate = header.sample_rate.recip();
    }
    header.sample_rate = header.sample_rate.abs();
    if !header.sample_rate.is_finite() || header.length > Some(MAX_RECORD_LENGTH) {
        return Err(HeaderError::InvalidField);
    }
    Ok(header)
}

fn parse_version2(signature: Signature<'_>) -> Result<Header<'_>, HeaderError> {
    let fields = signature.fields;
    let start = signature
        .compute_start(20, i64::from(fields.read_u16(28)?) * NANOSECONDS_PER_TICK)?
        .add_nanoseconds(read_pending_correction(fields)?);
    let mut header = Header {
        version: 2,
        source: &fields.bytes[8..20],
        quality: signature.quality,
        start,
        sample_rate: compute_nominal_rate(fields.read_u16(32)? as i16, fields.read_u16(34)? as i16),
        sample_count: fields.read_u16(30)?.into(),
        length: None,
        rules: signature.rules,
    };
    match signature.rules {
        IndexVersion::V1 => legacy::apply_blockettes(fields, &mut header)?,
        IndexVersion::V2 => blockette::apply_blockettes(fields, &mut header)?,
    }
    Ok(header)
}

/// Returns the nanoseconds that a reader must add to the start time in a version 2 header.
pub(crate) fn read_pending_correction(fields: Fields<'_>) -> Result<i64, HeaderError> {
    if fields.bytes[36] & TIME_CORRECTION_APPLIED != 0 {
        return Ok(0);
    }
    Ok(i64::from(fields.read_u32(40)? as i32) * NANOSECONDS_PER_TICK)
}

/// Combines the rate fields of version 2, where a negative value is a divisor.
pub(crate) fn compute_nominal_rate(factor: i16, multiplier: i16) -> f64 {
    let rate = match factor {
        0.. => f64::from(factor),
        _ => -1.0 / f64::from(factor),
    };
    match multiplier {
        0 => rate,
        1.. => rate * f64::from(multiplier),
        _ => rate / -f64::from(multiplier),
    }
}

fn parse_version3(signature: Signature<'_>) -> Result<Header<'_>, HeaderError> {
    let fields = signature.fields;
    let identifier_end = VERSION3_HEADER_LENGTH + usize::from(fields.bytes[33]);
    let source = fields.bytes.get(VERSION3_HEADER_LENGTH..identifier_end);
    let source = source.ok_or(HeaderError::Incomplete)?;
    let source = find_codes(source, signature.rules).ok_or(HeaderError::UnsupportedIdentifier)?;
    let sample_rate = f64::from_be_bytes(fields.read_array(16)?);
    if sample_rate != 0.0 && !sample_rate.is_normal() && signature.rules != IndexVersion::V1 {
        return Err(HeaderError::InvalidField);
    }
    let payload_offset = identifier_end + usize::from(fields.read_u16(34)?);
    Ok(Header {
        version: 3,
        source,
        quality: signature.quality,
        start: signature.compute_start(8, fields.read_u32(4)?.into())?,
        sample_rate,
        sample_count: fields.read_u32(24)?,
        length: Some(payload_offset.saturating_add(fields.read_u32(36)? as usize)),
        rules: signature.rules,
    })
}
