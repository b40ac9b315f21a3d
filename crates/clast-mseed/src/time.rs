//! UTC times and closed intervals.

use std::fmt;
use std::str::FromStr;

use chrono::{DateTime, Datelike, NaiveDate, NaiveDateTime, TimeDelta, Timelike};
use serde::{Deserialize, Serialize};

const NANOSECONDS_PER_SECOND: i64 = 1_000_000_000;
/// The days since 1970 that follow a step of UTC, from 1972-01-01 to 2017-01-01. Stored indices
/// depend on this list, so only a future day may be added.
const LEAP_SECOND_DAYS: [i64; 28] = [
    730, 912, 1096, 1461, 1826, 2191, 2557, 2922, 3287, 3652, 4199, 4564, 4929, 5660, 6574, 7305,
    7670, 8217, 8582, 8947, 9496, 10043, 10592, 13149, 14245, 15522, 16617, 17167,
];

/// Nanoseconds since 1970, without leap seconds. Arithmetic saturates, in 1677 and 2262.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Time(pub i64);

impl Time {
    /// Converts whole seconds since 1970.
    pub fn from_seconds(seconds: i64) -> Self {
        Self(seconds.saturating_mul(NANOSECONDS_PER_SECOND))
    }

    /// Returns the seconds since 1970, rounded down.
    pub fn to_seconds(self) -> i64 {
        self.0.div_euclid(NANOSECONDS_PER_SECOND)
    }

    /// Adds `seconds`, rounded to the nearest nanosecond.
    pub fn add_seconds(self, seconds: f64) -> Self {
        self.add_nanoseconds((seconds * 1e9 + 0.5_f64.copysign(seconds)) as i64)
    }

    pub(crate) fn add_nanoseconds(self, nanoseconds: i64) -> Self {
        Self(self.0.saturating_add(nanoseconds))
    }

    /// Converts a time that was computed as `start` plus elapsed seconds to UTC.
    pub(crate) fn subtract_leap_seconds_since(self, start: Self) -> Self {
        let get_midnight = |day: &i64| Self::from_seconds(day * 86_400);
        let first_index = LEAP_SECOND_DAYS.partition_point(|day| get_midnight(day) <= start);
        LEAP_SECOND_DAYS[first_index..]
            .iter()
            .fold(self, |time, day| {
                let corrected = time.add_nanoseconds(-NANOSECONDS_PER_SECOND);
                if corrected >= get_midnight(day) {
                    corrected
                } else {
                    time
                }
            })
    }

    /// Returns whether UTC has a step after `start` and up to this time.
    pub(crate) fn has_leap_second_since(self, start: Self) -> bool {
        let seconds = start.to_seconds() + 1..=self.to_seconds();
        LEAP_SECOND_DAYS
            .iter()
            .any(|day| seconds.contains(&(day * 86_400)))
    }

    /// Returns the 11 bytes of a miniSEED 3 time.
    pub(crate) fn encode_version3(self) -> [u8; 11] {
        let time = DateTime::from_timestamp_nanos(self.0);
        let mut bytes = [0; 11];
        bytes[..4].copy_from_slice(&time.nanosecond().to_le_bytes());
        bytes[4..6].copy_from_slice(&(time.year() as u16).to_le_bytes());
        bytes[6..8].copy_from_slice(&(time.ordinal() as u16).to_le_bytes());
        bytes[8..].copy_from_slice(&[time.hour() as u8, time.minute() as u8, time.second() as u8]);
        bytes
    }

    /// Returns the 10 bytes of a big-endian miniSEED 2 time, which has units of 0.1 ms, and then
    /// the remaining microseconds, from -50 to 49.
    pub(crate) fn encode_version2(self) -> [u8; 11] {
        // libmseed rounds half a microsecond away from 1970.
        let rounded = self
            .add_nanoseconds(-i64::from(self.0 < 0))
            .round_to_date_time();
        let time = rounded + TimeDelta::microseconds(50);
        let microsecond = time.nanosecond() / 1000;
        let mut bytes = [0; 11];
        bytes[..2].copy_from_slice(&(time.year() as u16).to_be_bytes());
        bytes[2..4].copy_from_slice(&(time.ordinal() as u16).to_be_bytes());
        bytes[4..7].copy_from_slice(&[time.hour() as u8, time.minute() as u8, time.second() as u8]);
        bytes[8..10].copy_from_slice(&((microsecond / 100) as u16).to_be_bytes());
        bytes[10] = ((microsecond % 100) as u8).wrapping_sub(50);
        bytes
    }

    /// Rounds to the nearest microsecond, the resolution of miniSEED 2 and the FDSN services.
    fn round_to_date_time(self) -> NaiveDateTime {
        let rounded = self.0.saturating_add(500).div_euclid(1000);
        DateTime::from_timestamp_nanos(rounded.saturating_mul(1000)).naive_utc()
    }
}

/// The text is not an ISO 8601 time.
#[derive(Debug, thiserror::Error)]
#[error("invalid time {0:?}: expected YYYY-MM-DD[Thh:mm[:ss[.ffffff]]], in UTC")]
pub struct InvalidTime(String);

impl FromStr for Time {
    type Err = InvalidTime;

    fn from_str(text: &str) -> Result<Self, InvalidTime> {
        let normalized = text.trim().to_ascii_uppercase().replacen(' ', "T", 1);
        let utc = normalized.strip_suffix('Z').unwrap_or(&normalized);
        let parsed = NaiveDateTime::parse_from_str(utc, "%Y-%m-%dT%H:%M:%S%.f")
            .or_else(|_| NaiveDateTime::parse_from_str(utc, "%Y-%m-%dT%H:%M"))
            .or_else(|_| NaiveDate::parse_from_str(utc, "%Y-%m-%d").map(NaiveDateTime::from))
            .or_else(|_| DateTime::parse_from_rfc3339(&normalized).map(|time| time.naive_utc()));
        // A year with fewer digits may be a day or a month.
        let time = parsed.ok().filter(|_| utc.find('-') == Some(4));
        let time = time.ok_or_else(|| InvalidTime(text.to_owned()))?.and_utc();
        Ok(Self::from_seconds(time.timestamp()).add_nanoseconds(time.nanosecond().into()))
    }
}

impl fmt::Display for Time {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let time = self.round_to_date_time();
        let (date, hour, minute, second) = (time.date(), time.hour(), time.minute(), time.second());
        let microsecond = time.nanosecond() / 1000;
        write!(
            formatter,
            "{date}T{hour:02}:{minute:02}:{second:02}.{microsecond:06}Z"
        )
    }
}

/// The times from `start` to `end`, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Interval {
    /// The first time.
    pub start: Time,
    /// The last time.
    pub end: Time,
}

impl Interval {
    /// Every representable time.
    pub const ALL: Self = Self {
        start: Time(i64::MIN),
        end: Time(i64::MAX),
    };

    /// Returns the times that are in both intervals, if there are any.
    pub fn intersect(self, other: Self) -> Option<Self> {
        let (start, end) = (self.start.max(other.start), self.end.min(other.end));
        (start <= end).then_some(Self { start, end })
    }

    /// Iterates over the intersections with `sorted`, whose intervals are ascending and disjoint.
    pub fn intersect_all(self, sorted: &[Self]) -> impl Iterator<Item = Self> {
        let first_index = sorted.partition_point(|other| other.end < self.start);
        sorted[first_index..]
            .iter()
            .map_while(move |&other| self.intersect(other))
    }

    /// Returns the smallest interval that contains both intervals.
    pub fn extend_to(self, other: Self) -> Self {
        Self {
            start: self.start.min(other.start),
            end: self.end.max(other.end),
        }
    }

    /// Returns the union of `intervals` as ascending, disjoint intervals.
    pub fn compute_union(mut intervals: Vec<Self>) -> Vec<Self> {
        intervals.sort_unstable();
        intervals.dedup_by(|next, previous| {
            let overlaps = next.start <= previous.end;
            if overlaps {
                *previous = previous.extend_to(*next);
            }
            overlaps
        });
        intervals
    }

    /// Returns the interval with `seconds` added on both sides.
    pub fn add_margin(self, seconds: f64) -> Self {
        Self {
            start: self.start.add_seconds(-seconds),
            end: self.end.add_seconds(seconds),
        }
    }

    /// Returns the smallest interval of whole microseconds that contains this one.
    pub fn round_outward(self) -> Self {
        let round_down = |time: Time| time.add_nanoseconds(-time.0.rem_euclid(1000));
        Self {
            start: round_down(self.start),
            end: round_down(self.end.add_nanoseconds(999)),
        }
    }

    /// Returns whether UTC has a step after `start` and up to `end`.
    pub fn has_leap_second(self) -> bool {
        self.end.has_leap_second_since(self.start)
    }

    /// Adds one second to `end` if the interval contains a leap second. An index subtracts that second
    /// from the end of a record, although the recorder may have ignored it.
    pub fn restore_leap_second(self) -> Self {
        let end = self
            .end
            .add_seconds(f64::from(u8::from(self.has_leap_second())));
        Self { end, ..self }
    }

    /// Returns the seconds from `start` to `end`.
    pub fn get_duration(self) -> f64 {
        self.end.0.saturating_sub(self.start.0) as f64 / 1e9
    }
}
