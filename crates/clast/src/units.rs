//! The syntax of durations and sizes in options and configuration files.

use std::str::FromStr;
use std::time::{Duration, SystemTime};

use anyhow::ensure;
use bytesize::ByteSize;

const MAX_VALIDITY: Duration = Duration::from_hours(100 * 8766);
const MIN_CAPACITY: ByteSize = ByteSize::kib(64);

/// Parses a duration such as `15m`.
pub fn parse_duration(text: &str) -> anyhow::Result<humantime::Duration> {
    // humantime reads this unit as months.
    let mut units = text.split(|character: char| !character.is_alphabetic());
    ensure!(
        !units.any(|unit| unit == "M"),
        "the unit M is ambiguous; write m for minutes, or months"
    );
    Ok(text.parse()?)
}

/// Parses a time limit, for which 0 could be mistaken for "unlimited".
pub fn parse_timeout(text: &str) -> anyhow::Result<humantime::Duration> {
    let duration = parse_duration(text)?;
    ensure!(!duration.is_zero(), "expected a duration above 0");
    Ok(duration)
}

/// Parses the size of a volume or memory budget.
pub fn parse_capacity(text: &str) -> anyhow::Result<ByteSize> {
    let size = ByteSize::from_str(text).map_err(anyhow::Error::msg)?;
    ensure!(
        size >= MIN_CAPACITY,
        "expected at least {MIN_CAPACITY}; a number without a unit is in bytes"
    );
    Ok(size)
}

/// Parses a duration such as `90d`, and returns the time at which it ends.
pub fn parse_expiry(text: &str) -> anyhow::Result<SystemTime> {
    let duration = *parse_duration(text)?;
    ensure!(
        (Duration::from_secs(1)..=MAX_VALIDITY).contains(&duration),
        "expected a duration from 1s to 100y"
    );
    Ok(SystemTime::now() + duration)
}

/// Parses a UTC time in RFC 3339 format, or a date, which stands for its start.
pub fn parse_utc_time(text: &str) -> anyhow::Result<SystemTime> {
    humantime::parse_rfc3339_weak(text)
        .or_else(|_| humantime::parse_rfc3339(&format!("{text}T00:00:00Z")))
        .map_err(|_| anyhow::anyhow!("expected YYYY-MM-DD or YYYY-MM-DDTHH:MM:SSZ"))
}
