//! Record headers of miniSEED 2 (SEED 2.4, chapter 8) and miniSEED 3.

use std::cmp::Ordering;
use std::ops::RangeInclusive;

use chrono::NaiveDate;
use serde::{Deserialize, Serialize};

use crate::{IndexVersion, Interval, Time, TimeSpan};

/// The length of the longest record that is indexed.
pub const MAX_RECORD_LENGTH: usize = 1 << 20;

/// The fixed header of version 2. Every record of either version is at least this long.
pub(crate) const SIGNATURE_LENGTH: usize = 48;

pub(crate) const VERSION3_HEADER_LENGTH: usize = 40;
pub(crate) const TIME_CORRECTION_APPLIED: u8 = 0x02;
pub(crate) const NANOSECONDS_PER_TICK: i64 = 100_000;

/// A publication version; higher is better. The version 2 codes R, D, Q and M are 1 to 4.
///
/// An unknown version (0) has the code D, so it ranks between versions 1 and 2.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Quality(pub u8);

impl Ord for Quality {
    fn cmp(&self, other: &Self) -> Ordering {
        let get_rank = |&Self(version): &Self| (version != 1, version);
        get_rank(self).cmp(&get_rank(other))
    }
}

impl PartialOrd for Quality {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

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
        let mut interval = self.get_nominal_interval();
        if self.rules != IndexVersion::V1 {
            interval.end = interval.end.subtract_leap_seconds_since(self.start);
        }
        TimeSpan {
            interval,
            sample_rate: self.sample_rate,
        }
    }

    /// Returns the times of the first and last sample on a clock that ignores leap seconds, as many
    /// recorders and readers do. The result contains the interval of [`Self::get_span`].
    pub fn get_nominal_interval(&self) -> Interval {
        let (start, mut end) = (self.start, self.start);
        if self.sample_rate > 0.0 {
            let period_count = f64::from(self.sample_count.saturating_sub(1));
            end = end.add_seconds(period_count / self.sample_rate);
        }
        Interval { start, end }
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
    pub fn read_time(self, offset: usize, years: RangeInclusive<u16>) -> Option<Time> {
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
