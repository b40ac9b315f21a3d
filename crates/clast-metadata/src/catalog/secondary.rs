//! Secondary rows: finds objects by a tuple of names and an interval.
//!
//! Rows sort by bucket, names, *level* and interval start. An interval of level `l` is shorter than
//! `4^l`, so those that overlap a query start within one key range per level. A scan seeks from one
//! such range to the next, and past names that no pattern can match. Its cost therefore depends on
//! the number of matching names and rows, and not on the rows of other times.
//!
//! A second table has the same rows without the names in their keys. A search of many names at one time
//! reads one range per level of it, instead of seeking for each name.

use std::collections::BTreeSet;
use std::ops::{ControlFlow, RangeInclusive};

use bytes::Bytes;
use clast_codec::Profile;
use clast_planner::Timestamp;
use clast_raft::{ReadView, Transaction};
use clast_rpc::{FormatVersion, Identity};
use serde::{Deserialize, Serialize};

use super::corrections::put_exclusion;
use super::dated_changes::{DatedChange, list_dated_changes};
use super::derived::write_rows;
use super::publication::{check_not_pending, request_copy};
use super::schema::{ATTACHMENT_REVISIONS, EXCLUSIONS, INDEX_STATE, ROWS_BY_TIME, SECONDARY_ROWS};
use super::selector_set::{Pattern, SelectorSet};
use super::types::is_zero;
use super::unindexed::check_indexed;
use crate::error::Outcome;
use crate::request::{Command, Query};
use crate::table::{Key, StringPrefix, Table};
use crate::versioned::Versioned;
use crate::{Exclusion, FileName, MAX_PAGE_LENGTH, Manifest, ManifestInsert, Rejection};

/// The rows that one page examines, whether or not they match.
pub(crate) const MAX_EXAMINED_ROW_COUNT: usize = 4 * MAX_PAGE_LENGTH;

/// A row of an interval index, inserted atomically with a manifest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SecondaryRow {
    /// The names by which the row is found.
    pub names: [String; 4],
    /// The interval by which the row is found.
    pub interval: RangeInclusive<i64>,
    /// Opaque to the catalog.
    pub value: Bytes,
}

/// A secondary row with its object.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectRow {
    /// The bucket's name.
    pub bucket: String,
    /// The object's key.
    pub key: String,
    /// When the object was stored.
    pub created_at: Timestamp,
    /// The [`Manifest::attachment_revision`] that the row was derived from.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub attachment_revision: u64,
    /// The row.
    pub row: SecondaryRow,
    /// Whether the object was superseded recently. Only the result of a search has this set, and its
    /// caller omits the row once it is certain to have the rows of the successor.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_superseded: bool,
}

/// Selects secondary rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowSelector {
    /// Each name must match one of its patterns, in which `*` and `?` are wildcards.
    pub patterns: [Vec<String>; 4],
    /// The row's interval must overlap this one.
    pub interval: RangeInclusive<i64>,
    /// Selects among the rows that were visible at this time. It needs [`FormatVersion::CORRECTIONS`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub as_of: Option<Timestamp>,
}

impl RowSelector {
    pub(crate) fn overlaps_row(&self, row: &SecondaryRow) -> bool {
        row.interval.start() <= self.interval.end() && row.interval.end() >= self.interval.start()
    }
}

impl ObjectRow {
    /// Returns the bucket followed by the names.
    fn get_path(&self) -> [&str; 5] {
        let [first, second, third, fourth] = &self.row.names;
        [&self.bucket, first, second, third, fourth]
    }

    pub(super) fn get_level(&self) -> u8 {
        compute_level(&self.row.interval)
    }
}

pub(super) fn compute_level(interval: &RangeInclusive<i64>) -> u8 {
    let length = interval.end().abs_diff(*interval.start());
    (u64::BITS - length.leading_zeros()).div_ceil(2) as u8
}

/// Returns a lower bound of the start of the intervals of `level` that overlap `interval`.
pub(super) fn compute_min_start(interval: &RangeInclusive<i64>, level: u8) -> i64 {
    (interval.start()).saturating_sub_unsigned(4_u64.saturating_pow(level.into()))
}

impl Key for [&str] {
    fn append_to(&self, bytes: &mut Vec<u8>) {
        self.iter().for_each(|name| name.append_to(bytes));
    }
}

pub(super) fn insert_rows(
    transaction: &mut Transaction,
    manifest: &Manifest,
    rows: &[SecondaryRow],
) -> Outcome<()> {
    let rows = list_rows(manifest, rows);
    write_rows(transaction, rows.map(|(key, row)| (key, Some(row))))
}

pub(super) fn delete_rows(transaction: &mut Transaction, insert: &ManifestInsert) -> Outcome<()> {
    let rows = list_rows(&insert.manifest, &insert.secondary_rows);
    write_rows(transaction, rows.map(|(key, _)| (key, None)))
}

/// Returns `row` as a search reports it, unless it is hidden.
///
/// The rows of a lost attachment are hidden instead of deleted, because only it lists their keys.
fn filter_row(
    view: &ReadView,
    mut row: ObjectRow,
    as_of: Option<Timestamp>,
) -> Outcome<Option<ObjectRow>> {
    let revision = ATTACHMENT_REVISIONS.get(view, (&row.bucket, &row.key))?;
    let exclusion = get_exclusion(view, &row.bucket, &row.key)?;
    row.is_superseded = as_of.is_none() && exclusion.is_recently_superseded();
    let is_reported = revision.unwrap_or(0) == row.attachment_revision
        && as_of.is_none_or(|time| row.created_at <= time)
        && (row.is_superseded || !exclusion.is_hidden(as_of));
    Ok(is_reported.then_some(row))
}

fn list_rows(
    manifest: &Manifest,
    rows: &[SecondaryRow],
) -> impl Iterator<Item = (Vec<u8>, ObjectRow)> {
    (0_u32..).zip(rows).map(|(index, row)| {
        let stored = ObjectRow {
            bucket: manifest.bucket.clone(),
            key: manifest.key.clone(),
            created_at: manifest.created_at,
            attachment_revision: manifest.attachment_revision,
            row: row.clone(),
            is_superseded: false,
        };
        let position = (
            stored.get_level(),
            (row.interval.start(), (&manifest.key, index)),
        );
        ((&stored.get_path()[..], position).to_key_bytes(), stored)
    })
}

/// Returns whether `key` of [`SECONDARY_ROWS`] is that of the first row of its object.
pub(super) fn is_first_row_key(key: &[u8]) -> bool {
    key.ends_with(&0_u32.to_key_bytes())
}

enum Step {
    Accept,
    Ignore,
    /// Continue at this key, or stop if no later row can match.
    Seek(Option<Vec<u8>>),
}

/// Finds the matching keys of a table whose keys start with a path.
pub(super) struct NameFilter<'a> {
    /// The patterns of each component of a path.
    patterns: Vec<Vec<Pattern<'a>>>,
}

impl<'a> NameFilter<'a> {
    /// Creates a filter of the paths that consist of a bucket and one name for each of `names`.
    pub fn new(buckets: &'a [String], names: &'a [Vec<String>]) -> Self {
        let lists = std::iter::once(buckets).chain(names.iter().map(Vec::as_slice));
        let patterns = lists.map(|list| list.iter().map(|text| Pattern::new(text)).collect());
        Self {
            patterns: patterns.collect(),
        }
    }

    /// Unless `path` matches, returns the key at which to continue, if any later one can match.
    pub fn find_seek(&self, path: &[&str]) -> Option<Option<Vec<u8>>> {
        let mut components = path.iter().zip(&self.patterns);
        let depth = components
            .position(|(name, list)| !list.iter().any(|pattern| pattern.matches(name)))?;
        Some(self.find_key_after(&path[..=depth]))
    }

    /// Returns a lower bound of the matching keys that follow all keys under `path`.
    fn find_key_after(&self, path: &[&str]) -> Option<Vec<u8>> {
        let (&name, parent) = path.split_last()?;
        let mut patterns = self.patterns[parent.len()].iter();
        if patterns.any(|pattern| pattern.matcher.is_some() && name.starts_with(pattern.prefix)) {
            return Some((parent, (StringPrefix(name), 1_u8)).to_key_bytes());
        }
        self.find_first_key(parent, Some(name))
            .or_else(|| self.find_key_after(parent))
    }

    /// Returns a lower bound of the keys under `parent` that match a pattern above `after`.
    pub fn find_first_key(&self, parent: &[&str], after: Option<&str>) -> Option<Vec<u8>> {
        let Some(patterns) = self.patterns.get(parent.len()) else {
            return Some(parent.to_key_bytes());
        };
        let candidates = patterns
            .iter()
            .filter(|pattern| Some(pattern.prefix) > after);
        let first = candidates.min_by_key(|pattern| (pattern.prefix, pattern.matcher.is_none()))?;
        match first.matcher {
            Some(_) => Some((parent, StringPrefix(first.prefix)).to_key_bytes()),
            None => self.find_first_key(&[parent, &[first.prefix]].concat(), None),
        }
    }
}

struct Scan<'a> {
    table: &'static Table<ObjectRow>,
    filter: NameFilter<'a>,
    /// Matches the names if they are not part of the table's keys.
    names: Option<SelectorSet<'a>>,
    interval: &'a RangeInclusive<i64>,
    as_of: Option<Timestamp>,
}

impl<'a> Scan<'a> {
    fn new_by_name(buckets: &'a [String], selector: &'a RowSelector) -> Self {
        Self {
            table: &SECONDARY_ROWS,
            filter: NameFilter::new(buckets, &selector.patterns),
            names: None,
            interval: &selector.interval,
            as_of: selector.as_of,
        }
    }

    fn new_by_time(buckets: &'a [String], selector: &'a RowSelector) -> Self {
        Self {
            table: &ROWS_BY_TIME,
            filter: NameFilter::new(buckets, &[]),
            names: Some(SelectorSet::new(std::slice::from_ref(selector))),
            interval: &selector.interval,
            as_of: selector.as_of,
        }
    }

    fn examine_row(&self, row: &ObjectRow) -> Step {
        let path = &row.get_path()[..self.filter.patterns.len()];
        if let Some(key) = self.filter.find_seek(path) {
            return Step::Seek(key);
        }
        let get_min_start = |level| compute_min_start(self.interval, level);
        let seek_to_level =
            |level| Step::Seek(Some((path, (level, get_min_start(level))).to_key_bytes()));
        let (level, interval) = (row.get_level(), &row.row.interval);
        if *interval.start() < get_min_start(level) {
            seek_to_level(level)
        } else if interval.start() > self.interval.end() {
            seek_to_level(level + 1)
        } else if interval.end() < self.interval.start()
            || (self.names.as_ref()).is_some_and(|names| !names.has_match(&row.row))
        {
            Step::Ignore
        } else {
            Step::Accept
        }
    }
}

/// The result of the latest seek. Sorted selectors often seek between the same two rows.
struct SeekResult {
    start: Vec<u8>,
    /// The first key and row from `start` on.
    entry: Option<(Vec<u8>, ObjectRow)>,
}

impl SeekResult {
    /// Returns the first step of `scan` after a seek to `start`, if that would find the same row.
    fn predict_step(&self, scan: &Scan<'_>, start: &[u8]) -> Option<Step> {
        match &self.entry {
            _ if *start < *self.start => None,
            None => Some(Step::Seek(None)),
            Some((key, row)) => (*start <= **key).then(|| scan.examine_row(row)),
        }
    }
}

/// Where a search continues.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Cursor {
    pub selector_index: usize,
    key: Option<Bytes>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct FindSecondaryRows {
    /// Patterns of bucket names.
    pub buckets: Vec<String>,
    pub selectors: Vec<RowSelector>,
    pub cursor: Cursor,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RowPage {
    /// Each row with the index of its selector.
    pub rows: Vec<(usize, ObjectRow)>,
    pub next_cursor: Option<Cursor>,
    examined_count: usize,
    /// In a first page, those of the whole shard in the state that was searched.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub pending_changes: Vec<DatedChange>,
}

impl RowPage {
    /// Returns a page without rows, for a search that continues at `cursor`.
    fn new(view: &ReadView, cursor: &Cursor) -> Outcome<Self> {
        let mut page = Self::default();
        if cursor.selector_index == 0 && cursor.key.is_none() {
            page.pending_changes = list_dated_changes(view)?;
        }
        Ok(page)
    }

    /// Adds the rows of `scan` from `cursor` on. Breaks with the next key if the page is full.
    fn add_rows(
        &mut self,
        view: &ReadView,
        scan: &Scan<'_>,
        cursor: Cursor,
        last_seek: &mut Option<SeekResult>,
    ) -> Outcome<ControlFlow<Vec<u8>>> {
        let mut next_key = cursor
            .key
            .map(Vec::from)
            .or_else(|| scan.filter.find_first_key(&[], None));
        while let Some(start) = next_key.take() {
            if let Some(Step::Seek(key)) = last_seek
                .as_ref()
                .and_then(|seek| seek.predict_step(scan, &start))
            {
                next_key = key;
                continue;
            }
            let mut entries = scan.table.scan_entries(view, &start[..])?;
            let entry = entries.next().transpose()?;
            *last_seek = Some(SeekResult {
                start: start.clone(),
                entry: entry.clone(),
            });
            for entry in entry.map(Ok).into_iter().chain(entries) {
                let (key, row) = entry?;
                if self.examined_count == MAX_EXAMINED_ROW_COUNT {
                    return Ok(ControlFlow::Break(key));
                }
                self.examined_count += 1;
                match scan.examine_row(&row) {
                    Step::Accept => {
                        let row = filter_row(view, row, scan.as_of)?;
                        self.rows
                            .extend(row.map(|row| (cursor.selector_index, row)));
                    }
                    Step::Ignore => {}
                    Step::Seek(key) => {
                        next_key = key;
                        break;
                    }
                }
            }
        }
        Ok(ControlFlow::Continue(()))
    }
}

impl Query for FindSecondaryRows {
    type Response = RowPage;

    fn execute(mut self, view: &ReadView, _: &Identity) -> Outcome<RowPage> {
        for as_of in BTreeSet::from_iter(self.selectors.iter().map(|selector| selector.as_of)) {
            check_indexed(view, &self.buckets, as_of)?;
        }
        let mut page = RowPage::new(view, &self.cursor)?;
        let mut last_seek = None;
        for (selector_index, selector) in self
            .selectors
            .iter()
            .enumerate()
            .skip(self.cursor.selector_index)
        {
            let cursor = Cursor {
                selector_index,
                key: self.cursor.key.take(),
            };
            if let ControlFlow::Break(key) = page.add_rows(
                view,
                &Scan::new_by_name(&self.buckets, selector),
                cursor,
                &mut last_seek,
            )? {
                page.next_cursor = Some(Cursor {
                    selector_index,
                    key: Some(key.into()),
                });
                break;
            }
        }
        Ok(page)
    }
}

/// Like [`FindSecondaryRows`], but examines all rows of the selector's times, and none of other times.
#[derive(Serialize, Deserialize)]
pub(crate) struct FindRowsByTime {
    pub buckets: Vec<String>,
    pub selector: RowSelector,
    pub cursor: Cursor,
}

impl Query for FindRowsByTime {
    type Response = RowPage;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<RowPage> {
        check_indexed(view, &self.buckets, self.selector.as_of)?;
        if !(INDEX_STATE.get(view, ())?).is_some_and(|progress| progress.has_time_order) {
            return Err(Rejection::IndexNotReady.into());
        }
        let (mut page, scan) = (
            RowPage::new(view, &self.cursor)?,
            Scan::new_by_time(&self.buckets, &self.selector),
        );
        if let ControlFlow::Break(key) = page.add_rows(view, &scan, self.cursor, &mut None)? {
            page.next_cursor = Some(Cursor {
                selector_index: 0,
                key: Some(key.into()),
            });
        }
        Ok(page)
    }
}

pub(super) fn get_exclusion(view: &ReadView, bucket: &str, key: &str) -> Outcome<Exclusion> {
    Ok(EXCLUSIONS.get(view, (bucket, key))?.unwrap_or_default())
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GetExclusion {
    pub bucket: String,
    pub key: String,
}

impl Query for GetExclusion {
    type Response = Exclusion;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<Exclusion> {
        get_exclusion(view, &self.bucket, &self.key)
    }
}

/// Stores `exclusion` in the single step of format 1, if its revision directly follows the stored one.
#[derive(Serialize, Deserialize)]
pub(crate) struct SetExclusion {
    pub bucket: String,
    pub key: String,
    pub exclusion: Exclusion,
}

impl Command for SetExclusion {
    type Response = ();

    fn get_required_format(&self) -> FormatVersion {
        self.exclusion.get_required_format()
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        let current = get_exclusion(transaction, &self.bucket, &self.key)?;
        if current == self.exclusion {
            return Ok(());
        }
        if current.revision + 1 != self.exclusion.revision {
            return Err(Rejection::Conflict.into());
        }
        let name = FileName::new(&self.bucket, &self.key);
        check_not_pending(transaction, &name)?;
        put_exclusion(transaction, &name, &self.exclusion)?;
        request_copy(transaction, &name)
    }
}
