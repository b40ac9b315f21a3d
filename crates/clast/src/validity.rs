//! The command-line syntax of a credential's validity period.

use std::time::{Duration, SystemTime};

use anyhow::ensure;

const MAX_VALIDITY: Duration = Duration::from_hours(100 * 8766);

/// Parses a duration such as `90d`, and returns the time at which it ends.
pub fn parse_expiry(text: &str) -> anyhow::Result<SystemTime> {
    let duration = humantime::parse_duration(text)?;
    ensure!(
        (Duration::from_secs(1)..=MAX_VALIDITY).contains(&duration),
        "expected a duration from 1s to 100y"
    );
    Ok(SystemTime::now() + duration)
}
