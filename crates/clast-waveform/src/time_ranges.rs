//! Finds files of any format by the source and the times that their uploader has stated.

use std::collections::{BTreeMap, BTreeSet};

use clast_metadata::{DatedChange, RangeCursor, RangePage, RangeRow, RangeSelector, TimeRange};
use clast_mseed::{Interval, InvalidTime, Time};
use clast_planner::Timestamp;
use clast_rpc::FormatVersion;
use serde::{Deserialize, Serialize};

use crate::{WaveformError, Waveforms};

/// The names of the user metadata that states the source, the start and the end.
pub const METADATA_NAMES: [&str; 3] =
    ["clast-index-source", "clast-index-start", "clast-index-end"];
const METADATA_PREFIX: &str = "clast-index-";
const MAX_SOURCE_LENGTH: usize = 255;
const MAX_PATTERN_COUNT: usize = 100;
/// The estimated memory of a row in the responses of the shards and in the answer.
const ROW_BYTES: usize = 1024;

/// Why a stated time range or a query for one is malformed.
#[derive(Debug, thiserror::Error)]
pub enum InvalidRange {
    /// The source breaks a rule.
    #[error(
        "invalid source {0:?}: expected 1 to {MAX_SOURCE_LENGTH} printable ASCII characters, without spaces, commas, * and ?"
    )]
    Source(String),
    /// A pattern could match no source.
    #[error(
        "invalid source pattern {0:?}: expected 1 to {MAX_SOURCE_LENGTH} printable ASCII characters, without spaces"
    )]
    Pattern(String),
    /// A query has too many patterns.
    #[error("source has {0} patterns; the limit is {MAX_PATTERN_COUNT}")]
    PatternCount(usize),
    /// A time does not parse.
    #[error("{0}: {1}")]
    Time(&'static str, InvalidTime),
    /// A stated time cannot be stored.
    #[error("{0} is {1:?}; expected a time in the years 1678 to 2261")]
    Year(&'static str, String),
    /// The end precedes the start.
    #[error("the start {0:?} is later than the end {1:?}")]
    Order(String, String),
    /// Only some of the [`METADATA_NAMES`] are present.
    #[error("the metadata {0} is missing; a time range needs all of {METADATA_NAMES:?}")]
    MissingName(&'static str),
    /// A name has the reserved prefix, and so is probably misspelled.
    #[error("the metadata {0:?} is unknown; a time range consists of {METADATA_NAMES:?}")]
    UnknownName(String),
}

fn is_valid_pattern(text: &str) -> bool {
    (1..=MAX_SOURCE_LENGTH).contains(&text.len())
        && text.bytes().all(|byte| byte.is_ascii_graphic())
}

/// Parses the times from `start` to `end`. An absent one is unbounded.
pub fn parse_window(start: Option<&str>, end: Option<&str>) -> Result<Interval, InvalidRange> {
    let parse_time = |name, text: Option<&str>, default| {
        (text.map_or(Ok(default), str::parse)).map_err(|error| InvalidRange::Time(name, error))
    };
    let window = Interval {
        start: parse_time("start", start, Interval::ALL.start)?,
        end: parse_time("end", end, Interval::ALL.end)?,
    };
    match start.zip(end) {
        Some((start, end)) if window.start > window.end => {
            Err(InvalidRange::Order(start.to_owned(), end.to_owned()))
        }
        _ => Ok(window),
    }
}

/// Parses a comma-separated list of source patterns.
pub fn parse_patterns(list: &str) -> Result<Vec<String>, InvalidRange> {
    let patterns = Vec::from_iter(list.split(',').map(str::to_owned));
    match patterns.iter().find(|pattern| !is_valid_pattern(pattern)) {
        Some(pattern) => Err(InvalidRange::Pattern(pattern.clone())),
        None if patterns.len() > MAX_PATTERN_COUNT => {
            Err(InvalidRange::PatternCount(patterns.len()))
        }
        None => Ok(patterns),
    }
}

/// Parses the values of the [`METADATA_NAMES`].
pub fn parse_range([source, start, end]: [&str; 3]) -> Result<TimeRange, InvalidRange> {
    if !is_valid_pattern(source) || source.contains(['*', '?', ',']) {
        return Err(InvalidRange::Source(source.to_owned()));
    }
    let interval = parse_window(Some(start), Some(end))?;
    // Parsing saturates just outside of these years.
    let storable = parse_window(Some("1678-01-01"), Some("2262-01-01"))?;
    for (name, text, time) in [("start", start, interval.start), ("end", end, interval.end)] {
        if !(storable.start..storable.end).contains(&time) {
            return Err(InvalidRange::Year(name, text.to_owned()));
        }
    }
    Ok(TimeRange {
        source: source.to_owned(),
        start: interval.start.0,
        end: interval.end.0,
    })
}

/// Returns the range that the user `metadata` of an upload states, if any.
pub fn parse_metadata(
    metadata: &BTreeMap<String, String>,
) -> Result<Option<TimeRange>, InvalidRange> {
    let names = Vec::from_iter((metadata.keys()).filter(|name| name.starts_with(METADATA_PREFIX)));
    if names.is_empty() {
        return Ok(None);
    }
    if let Some(&name) = (names.iter()).find(|name| !METADATA_NAMES.contains(&name.as_str())) {
        return Err(InvalidRange::UnknownName(name.clone()));
    }
    let [source, start, end] =
        METADATA_NAMES.map(|name| metadata.get(name).ok_or(InvalidRange::MissingName(name)));
    parse_range([source?, start?, end?]).map(Some)
}

/// A file in a [`RangeReport`].
#[derive(Debug, Serialize, Deserialize)]
pub struct FoundFile {
    /// The object key.
    pub key: String,
    /// The file size in bytes.
    pub size: u64,
    /// The stated source.
    pub source: String,
    /// The stated start, rounded to microseconds.
    pub start: String,
    /// The stated end, rounded to microseconds.
    pub end: String,
}

impl From<RangeRow> for FoundFile {
    fn from(row: RangeRow) -> Self {
        Self {
            key: row.position.key,
            size: row.size,
            source: row.source,
            start: Time(row.position.start).to_string(),
            end: Time(row.end).to_string(),
        }
    }
}

/// One page of the answer to a query for time ranges.
#[derive(Debug, Serialize, Deserialize)]
pub struct RangeReport {
    /// Ordered by start and key.
    pub files: Vec<FoundFile>,
    /// The `cursor` of the next page, if there may be one.
    pub next_cursor: Option<String>,
}

impl Waveforms {
    /// Returns up to `limit` of the served files that `selector` matches, and the cursor of the next page.
    pub async fn find_files(
        &self,
        selector: &RangeSelector,
        cursor: Option<&RangeCursor>,
        limit: usize,
        access_key: &str,
    ) -> Result<(Vec<FoundFile>, Option<RangeCursor>), WaveformError> {
        let started_at = cursor.map_or_else(Timestamp::now, |cursor| cursor.started_at);
        (self.cluster.metadata).require_format(FormatVersion::TIME_RANGES)?;
        let permit = self.admit_query(access_key).await?;
        if cursor.is_none() {
            self.wait_for_range_changes(selector).await?;
        }
        self.objects.confirm_absence().await?;
        let find_page = || async {
            permit.reserve_memory(limit * ROW_BYTES)?;
            self.find_served_rows(selector, cursor, limit).await
        };
        let mut page = permit.run_with_memory(true, find_page).await?;
        // The shards omit withdrawn files too, unless a recovery has lost the withdrawal.
        (page.rows).retain(|row| !(self.objects).is_withdrawn(&selector.bucket, &row.position.key));
        let next_cursor = page.last_position.map(|last_position| RangeCursor {
            last_position,
            started_at,
        });
        Ok((page.rows.into_iter().map(Into::into).collect(), next_cursor))
    }

    /// Makes the time of `selector` final, and waits for the pending changes that concern it.
    async fn wait_for_range_changes(&self, selector: &RangeSelector) -> Result<(), WaveformError> {
        if let Some(time) = selector.as_of {
            self.finalize_time(time).await?;
        }
        let is_concerning = |change: &&DatedChange| {
            self.is_effective(
                change,
                std::slice::from_ref(&selector.bucket),
                selector.as_of,
            ) && (change.time_range.as_ref()).is_some_and(|range| selector.matches_range(range))
        };
        let listing = self.list_pending_changes().await?;
        let changes = listing.iter().filter(is_concerning).cloned().collect();
        self.wait_for_changes(changes, selector.as_of).await
    }

    /// Searches twice if it finds a recent supersession, for the reason that [`Self::find_rows`] gives.
    async fn find_served_rows(
        &self,
        selector: &RangeSelector,
        cursor: Option<&RangeCursor>,
        limit: usize,
    ) -> Result<RangePage, WaveformError> {
        let search_shards = || (self.cluster.metadata).find_time_ranges(selector, cursor, limit);
        let first_page = search_shards().await?;
        if !first_page.rows.iter().any(|row| row.is_superseded) {
            return Ok(first_page);
        }
        let superseded = first_page.rows.into_iter().filter(|row| row.is_superseded);
        let superseded = BTreeSet::from_iter(superseded.map(|row| row.position));
        let mut page = search_shards().await?;
        page.truncate_after(first_page.last_position);
        (page.rows).retain(|row| !row.is_superseded || !superseded.contains(&row.position));
        Ok(page)
    }
}
