//! Finds objects by the source and the times that their uploader has stated.
//!
//! The rows follow from the manifest alone, so every command that stores one maintains them. They have the
//! levels of the [secondary rows](super::secondary) and obey the same exclusions, but are in tables of their
//! own, which no search of secondary rows reads. A page merges the levels in the order of start and key.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::ops::RangeInclusive;

use clast_planner::Timestamp;
use clast_raft::{ReadView, Transaction};
use clast_rpc::Identity;
use serde::{Deserialize, Serialize};

use super::schema::{RANGES_BY_SOURCE, RANGES_BY_TIME};
use super::secondary::{compute_level, compute_min_start, get_exclusion};
use super::selector_set::Pattern;
use crate::error::Outcome;
use crate::request::Query;
use crate::table::{Key, StringPrefix, Table};
use crate::{MAX_PAGE_LENGTH, Manifest, TimeRange};

/// Scanning this many rows takes about as long as a seek.
const ROWS_PER_SEEK: usize = 16;
/// Opening a source with one level takes this many seeks.
const SEEKS_PER_SOURCE: usize = 3;
/// Bounds the work of one page.
const MAX_SEEK_COUNT: usize = 16_384;

/// An object with its [`TimeRange`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RangeRow {
    /// The start of the range, and the object's key. Rows sort by it.
    pub position: RangePosition,
    /// [`TimeRange::end`].
    pub end: i64,
    /// [`TimeRange::source`].
    pub source: String,
    /// The object's size.
    pub size: u64,
    /// When the object was stored.
    pub created_at: Timestamp,
    /// As [`crate::ObjectRow::is_superseded`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_superseded: bool,
}

/// The sort key of a [`RangeRow`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RangePosition {
    /// [`TimeRange::start`].
    pub start: i64,
    /// The object's key.
    pub key: String,
}

impl Key for RangePosition {
    fn append_to(&self, bytes: &mut Vec<u8>) {
        (self.start, &self.key).append_to(bytes);
    }
}

impl RangeRow {
    fn from_manifest(manifest: &Manifest) -> Option<Self> {
        let TimeRange { source, start, end } = manifest.attributes.time_range.clone()?;
        let key = manifest.key.clone();
        Some(Self {
            position: RangePosition { start, key },
            end,
            source,
            size: manifest.size,
            created_at: manifest.created_at,
            is_superseded: false,
        })
    }

    fn get_level(&self) -> u8 {
        compute_level(&(self.position.start..=self.end))
    }

    fn list_entries(&self, bucket: &str) -> [(&'static Table<Self>, Vec<u8>); 2] {
        let suffix = (self.get_level(), &self.position);
        let source_key = ((bucket, &self.source), suffix).to_key_bytes();
        [
            (&RANGES_BY_TIME, (bucket, suffix).to_key_bytes()),
            (&RANGES_BY_SOURCE, source_key),
        ]
    }
}

/// Accounts for the publication of `manifest` instead of `previous`.
pub(super) fn index_time_range(
    transaction: &mut Transaction,
    previous: Option<&Manifest>,
    manifest: &Manifest,
) -> Outcome<()> {
    let previous_row = previous.and_then(RangeRow::from_manifest);
    let row = RangeRow::from_manifest(manifest);
    if previous_row == row {
        return Ok(());
    }
    if let Some(row) = previous_row {
        for (table, key) in row.list_entries(&manifest.bucket) {
            table.delete(transaction, key)?;
        }
    }
    if let Some(row) = row {
        for (table, key) in row.list_entries(&manifest.bucket) {
            table.put(transaction, key, &row)?;
        }
    }
    Ok(())
}

/// Selects objects by their [`TimeRange`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RangeSelector {
    /// The bucket's name.
    pub bucket: String,
    /// The source must match one of these patterns, in which `*` and `?` are wildcards.
    pub sources: Vec<String>,
    /// The range must overlap this interval.
    pub interval: RangeInclusive<i64>,
    /// Selects among the objects that were visible at this time.
    pub as_of: Option<Timestamp>,
}

impl RangeSelector {
    /// Returns whether the source and the times of `range` are selected.
    pub fn matches_range(&self, range: &TimeRange) -> bool {
        range.start <= *self.interval.end()
            && range.end >= *self.interval.start()
            && (self.sources.iter()).any(|text| Pattern::new(text).matches(&range.source))
    }
}

/// Where a search continues.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RangeCursor {
    /// The earlier pages cover the rows up to this position.
    pub last_position: RangePosition,
    /// When the first page was requested. An object that was superseded later still counts, because its
    /// successor may belong on an earlier page.
    pub started_at: Timestamp,
}

/// Consecutive rows of a search.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct RangePage {
    /// In ascending order.
    pub rows: Vec<RangeRow>,
    /// The end of what the page covers, unless that is the end of the search.
    pub last_position: Option<RangePosition>,
}

impl RangePage {
    /// Ends the page at `position`, if that is earlier than its end.
    pub fn truncate_after(&mut self, position: Option<RangePosition>) {
        self.last_position = self.last_position.take().into_iter().chain(position).min();
        if let Some(last_position) = &self.last_position {
            self.rows.retain(|row| row.position <= *last_position);
        }
    }
}

/// Only the programs of [`clast_rpc::FormatVersion::TIME_RANGES`] know this query.
#[derive(Serialize, Deserialize)]
pub(crate) struct FindTimeRanges {
    pub selector: RangeSelector,
    pub cursor: Option<RangeCursor>,
    pub limit: usize,
}

impl Query for FindTimeRanges {
    type Response = RangePage;

    /// Which table is cheaper depends on the data. So a scan by time alternates with the enumeration of
    /// the sources, until the former has a page or the latter ends.
    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<RangePage> {
        let RangeSelector {
            bucket, sources, ..
        } = &self.selector;
        let patterns = Vec::from_iter(sources.iter().map(|text| Pattern::new(text)));
        let (mut time_scan, mut step_count) = (None, 0);
        let mut matching_sources = BTreeSet::new();
        for pattern in &patterns {
            if pattern.matcher.is_none() {
                matching_sources.insert(pattern.prefix.to_owned());
                continue;
            }
            let scan = match &mut time_scan {
                Some(scan) => scan,
                None => {
                    let (mut scan, prefix) = (Scan::new(&self, view, &patterns), bucket);
                    scan.open_levels(&RANGES_BY_TIME, prefix.to_key_bytes())?;
                    time_scan.insert(scan)
                }
            };
            let prefix = (bucket, StringPrefix(pattern.prefix));
            let mut start = Vec::new();
            loop {
                step_count += 1;
                let seek_count = step_count + SEEKS_PER_SOURCE * matching_sources.len();
                if scan.examine_rows(seek_count * ROWS_PER_SEEK)? || seek_count > MAX_SEEK_COUNT {
                    return Ok(scan.take_page());
                }
                let first_row = RANGES_BY_SOURCE.scan_prefix(view, &prefix, start)?.next();
                let Some(RangeRow { source, .. }) = first_row.transpose()? else {
                    break;
                };
                start = (bucket, (StringPrefix(&source), 1_u8)).to_key_bytes();
                if pattern.matches(&source) {
                    matching_sources.insert(source);
                }
            }
        }
        let mut scan = Scan::new(&self, view, &patterns);
        for source in matching_sources {
            scan.open_levels(&RANGES_BY_SOURCE, (bucket, source).to_key_bytes())?;
        }
        scan.examine_rows(MAX_SEEK_COUNT * ROWS_PER_SEEK)?;
        Ok(scan.take_page())
    }
}

/// Merges key ranges that are each in the order of [`RangePosition`].
struct Scan<'a> {
    query: &'a FindTimeRanges,
    view: &'a ReadView,
    patterns: &'a [Pattern<'a>],
    inputs: Vec<Box<dyn Iterator<Item = Outcome<RangeRow>> + 'a>>,
    /// The next row of each input that has one, with the index of that input.
    next_rows: BinaryHeap<Reverse<(RangeRow, usize)>>,
    page: RangePage,
    examined_count: usize,
}

impl<'a> Scan<'a> {
    fn new(query: &'a FindTimeRanges, view: &'a ReadView, patterns: &'a [Pattern<'a>]) -> Self {
        Self {
            query,
            view,
            patterns,
            inputs: Vec::new(),
            next_rows: BinaryHeap::new(),
            page: RangePage::default(),
            examined_count: 0,
        }
    }

    /// Adds an input for each level that `table` has under `prefix`.
    fn open_levels(&mut self, table: &'static Table<RangeRow>, prefix: Vec<u8>) -> Outcome<()> {
        let (interval, mut min_level) = (&self.query.selector.interval, 0_u8);
        while let Some(row) = (table.scan_prefix(self.view, &prefix, (&prefix, min_level))?).next()
        {
            let level = row?.get_level();
            let base = (&prefix, level);
            let mut start = (base, compute_min_start(interval, level)).to_key_bytes();
            if let Some(cursor) = &self.query.cursor {
                start = start.max((base, (&cursor.last_position, 0_u8)).to_key_bytes());
            }
            let end = (base, (interval.end(), u8::MAX)).to_key_bytes();
            let input = table.scan_range(self.view, start, end)?;
            self.inputs.push(Box::new(input));
            self.read_input(self.inputs.len() - 1)?;
            min_level = level + 1;
        }
        Ok(())
    }

    fn read_input(&mut self, index: usize) -> Outcome<()> {
        let row = self.inputs[index].next().transpose()?;
        self.next_rows.extend(row.map(|row| Reverse((row, index))));
        Ok(())
    }

    /// Examines rows, up to `max_count` in total. Returns whether the page is full or the inputs have ended.
    fn examine_rows(&mut self, max_count: usize) -> Outcome<bool> {
        while self.examined_count < max_count {
            self.examined_count += 1;
            let Some(Reverse((mut row, index))) = self.next_rows.pop() else {
                break;
            };
            self.read_input(index)?;
            self.page.last_position = Some(row.position.clone());
            if self.select_row(&mut row)? {
                self.page.rows.push(row);
                if self.page.rows.len() >= self.query.limit.min(MAX_PAGE_LENGTH) {
                    return Ok(true);
                }
            }
        }
        Ok(self.next_rows.is_empty())
    }

    /// Returns whether the search reports `row`, and sets its `is_superseded`.
    fn select_row(&self, row: &mut RangeRow) -> Outcome<bool> {
        let FindTimeRanges {
            selector, cursor, ..
        } = self.query;
        let as_of = selector.as_of;
        if row.end < *selector.interval.start()
            || as_of.is_some_and(|time| row.created_at > time)
            || !(self.patterns.iter()).any(|pattern| pattern.matches(&row.source))
        {
            return Ok(false);
        }
        let exclusion = get_exclusion(self.view, &selector.bucket, &row.position.key)?;
        if as_of.is_none() && exclusion.is_recently_superseded() {
            let started_at = cursor.as_ref().map(|cursor| cursor.started_at);
            row.is_superseded = exclusion.is_hidden(started_at);
            return Ok(true);
        }
        Ok(!exclusion.is_hidden(as_of))
    }

    fn take_page(&mut self) -> RangePage {
        (self.page.last_position).take_if(|_| self.next_rows.is_empty());
        std::mem::take(&mut self.page)
    }
}
