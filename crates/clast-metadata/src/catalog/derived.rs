//! Maintains the indices that are derived from the secondary rows.
//!
//! The index by time is in the shard of its rows, and changes with them. A channel's availability tree
//! is in the *home shard* of its station, so every change of a row is *queued* until a gateway has
//! applied it there.
//!
//! A *generation* is one build of all trees. It starts with a pass over the rows of each shard. A shard
//! that has lost changes makes the trees of all shards wrong, so a recovery ends the generation.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use clast_codec::Profile;
use clast_planner::{RangeSet, Timestamp};
use clast_raft::{ReadView, Transaction};
use clast_rpc::{FormatVersion, Identity, encoding};
use serde::{Deserialize, Serialize};

use super::dated_changes::{DatedChange, list_dated_changes};
use super::schema::{
    ATTACHMENT_REVISIONS, AVAILABILITY_ROWS, INDEX_STATE, MANIFESTS, REPLACED_KEYS, ROW_QUEUE,
    ROWS_BY_FILE, ROWS_BY_TIME, SECONDARY_ROWS,
};
use super::secondary::{get_exclusion, is_first_row_key};
use super::selector_set::SelectorSet;
use super::types::is_zero;
use super::unindexed::check_indexed;
use crate::error::Outcome;
use crate::request::{Command, Query};
use crate::table::Key;
use crate::{Exclusion, FileName, ObjectRow, Rejection, RowSelector};

/// Bounds the time for which one command delays the writes of its shard.
const ROWS_PER_COMMAND: usize = 1024;
const DELETIONS_PER_COMMAND: usize = 16 * ROWS_PER_COMMAND;
/// The queue entries that one page lists. A correction in a row's history counts as an entry.
const MAX_LISTED_ENTRY_COUNT: usize = 2048;
/// The entries that it examines. A query of a few channels passes a long queue in few round trips.
const MAX_EXAMINED_ENTRY_COUNT: usize = 32 * MAX_LISTED_ENTRY_COUNT;

/// How far a shard has built its part of a generation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IndexCursor {
    /// The trees of earlier generations are deleted below this table key.
    Deleting(Bytes),
    /// The secondary rows below this table key are indexed and were queued.
    Queueing(Bytes),
    /// All rows are.
    End,
}

/// The numbers of commands that have changed availability trees, by the other shard involved.
pub(crate) type UpdateCounts = BTreeMap<u32, u64>;

/// The state of the derived indices of one shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexProgress {
    /// The generation of the availability trees.
    pub generation: u64,
    /// Whether a recovery has ended the generation.
    pub is_outdated: bool,
    /// The progress of the generation.
    pub cursor: IndexCursor,
    /// The files whose first row is below the cursor.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub indexed_file_count: u64,
    /// Whether the index by time is complete.
    pub has_time_order: bool,
    /// The sequence numbers of the queued rows. A scan of only these skips the store's tombstones.
    pub queue: RangeSet,
    /// The sequence number of the next queued row. It also orders the states of a row.
    pub next_sequence: u64,
    /// The updates that this shard has applied, by source shard.
    pub applied_counts: UpdateCounts,
    /// The updates for which this shard has dequeued rows, by home shard. A home shard that has
    /// applied fewer came from a backup.
    pub acknowledged_counts: UpdateCounts,
}

impl IndexProgress {
    /// The most rows by which one command advances the cursor.
    pub const ROWS_PER_STEP: usize = ROWS_PER_COMMAND;

    /// Returns whether the shard has applied at least `min_counts`.
    pub(crate) fn has_applied(&self, min_counts: &UpdateCounts) -> bool {
        (min_counts.iter()).all(|(shard, count)| self.applied_counts.get(shard) >= Some(count))
    }

    fn queue_row(&mut self, transaction: &mut Transaction, row: &ObjectRow) -> Outcome<()> {
        let sequence = self.next_sequence;
        self.next_sequence += 1;
        self.queue.insert(sequence..self.next_sequence);
        ROW_QUEUE.put(transaction, sequence, row)
    }

    fn add_row(&mut self, transaction: &mut Transaction, row: &ObjectRow) -> Outcome<()> {
        let (id, position) = (row.compute_id(), row.get_time_position());
        ROWS_BY_TIME.put(transaction, build_time_key(row, id), row)?;
        ROWS_BY_FILE.put(transaction, (&row.bucket, (&row.key, id)), &(position, id))?;
        self.queue_row(transaction, row)
    }
}

impl ObjectRow {
    /// Identifies the row among those of its object, and among those of its names. Stored keys depend on it.
    pub(crate) fn compute_id(&self) -> u64 {
        let Self { key, row, .. } = self;
        let (start, end) = (row.interval.start(), row.interval.end());
        let version = (self.created_at, self.attachment_revision);
        let bytes = encoding::encode(&(key, version, &row.names, start, end, &row.value));
        let hash = blake3::hash(&bytes);
        u64::from_be_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
    }

    fn get_time_position(&self) -> (u8, i64) {
        (self.get_level(), *self.row.interval.start())
    }
}

fn build_time_key(row: &ObjectRow, id: u64) -> impl Key {
    (&row.bucket, (row.get_time_position(), (&row.key, id)))
}

/// Returns the progress of `generation`, unless that has ended.
pub(super) fn require_generation(view: &ReadView, generation: u64) -> Outcome<IndexProgress> {
    let progress = INDEX_STATE.get(view, ())?;
    let progress = progress.filter(|state| state.generation == generation && !state.is_outdated);
    Ok(progress.ok_or(Rejection::IndexNotReady)?)
}

/// Runs `update`, unless the shard has no derived indices yet.
fn update_progress(
    transaction: &mut Transaction,
    update: impl FnOnce(&mut Transaction, &mut IndexProgress) -> Outcome<()>,
) -> Outcome<()> {
    let Some(mut progress) = INDEX_STATE.get(transaction, ())? else {
        return Ok(());
    };
    update(transaction, &mut progress)?;
    INDEX_STATE.put(transaction, (), &progress)
}

/// Sets or deletes the secondary rows at the table keys of `changes`, and updates the derived indices.
pub(super) fn write_rows(
    transaction: &mut Transaction,
    changes: impl Iterator<Item = (Vec<u8>, Option<ObjectRow>)>,
) -> Outcome<()> {
    let mut changes = changes.peekable();
    let mut progress = match changes.peek() {
        Some(_) => INDEX_STATE.get(transaction, ())?,
        None => None,
    };
    for (key, row) in changes {
        if let Some(progress) = &mut progress {
            let previous = SECONDARY_ROWS.get(transaction, &key[..])?;
            if previous == row {
                continue;
            }
            if let Some(row) = &row {
                progress.add_row(transaction, row)?;
            }
            if let Some(previous) = &previous {
                let id = previous.compute_id();
                ROWS_BY_TIME.delete(transaction, build_time_key(previous, id))?;
                ROWS_BY_FILE.delete(transaction, (&previous.bucket, (&previous.key, id)))?;
                progress.queue_row(transaction, previous)?;
            }
        }
        match row {
            Some(row) => SECONDARY_ROWS.put(transaction, &key[..], &row)?,
            None => SECONDARY_ROWS.delete(transaction, &key[..])?,
        }
    }
    progress.map_or(Ok(()), |progress| {
        INDEX_STATE.put(transaction, (), &progress)
    })
}

/// Queues the rows of the key `name`, whose exclusion or attachment revision has changed.
pub(super) fn queue_file_rows(transaction: &mut Transaction, name: &FileName) -> Outcome<()> {
    update_progress(transaction, |transaction, progress| {
        for (position, id) in ROWS_BY_FILE.scan_all(transaction, name)? {
            let key = (&name.bucket, (position, (&name.key, id)));
            let row = ROWS_BY_TIME.get_referenced(transaction, key)?;
            progress.queue_row(transaction, &row)?;
        }
        Ok(())
    })
}

/// Records that the rows and the exclusion of the key `name` may return to an earlier state.
pub(super) fn mark_replaced(transaction: &mut Transaction, name: &FileName) -> Outcome<()> {
    update_progress(transaction, |transaction, _| {
        REPLACED_KEYS.put(transaction, name, &())
    })
}

pub(super) fn end_generation(transaction: &mut Transaction) -> Outcome<()> {
    update_progress(transaction, |_, progress| {
        progress.is_outdated = true;
        Ok(())
    })
}

/// Starts `generation`, unless the shard has it or a later one.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct StartIndexGeneration {
    pub generation: u64,
}

impl Command for StartIndexGeneration {
    type Response = ();

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::DERIVED_INDICES
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        let (has_time_order, queue, next_sequence) = match INDEX_STATE.get(transaction, ())? {
            Some(previous) if previous.generation >= self.generation => return Ok(()),
            Some(previous) => (
                previous.has_time_order,
                previous.queue,
                previous.next_sequence,
            ),
            None => Default::default(),
        };
        let mut progress = IndexProgress {
            generation: self.generation,
            is_outdated: false,
            cursor: IndexCursor::Deleting(Bytes::new()),
            indexed_file_count: 0,
            has_time_order,
            queue,
            next_sequence,
            applied_counts: UpdateCounts::new(),
            acknowledged_counts: UpdateCounts::new(),
        };
        advance_cursor(transaction, &mut progress)?;
        INDEX_STATE.put(transaction, (), &progress)
    }
}

fn advance_cursor(transaction: &mut Transaction, progress: &mut IndexProgress) -> Outcome<()> {
    if let IndexCursor::Deleting(start) = &progress.cursor {
        let keys = AVAILABILITY_ROWS.scan_keys(transaction, &start[..], progress.generation)?;
        let mut keys = (keys.take(DELETIONS_PER_COMMAND + 1)).collect::<Outcome<Vec<_>>>()?;
        progress.cursor = match keys.split_off(keys.len().min(DELETIONS_PER_COMMAND)).pop() {
            Some(key) => IndexCursor::Deleting(key.into()),
            None => IndexCursor::Queueing(Bytes::new()),
        };
        for key in keys {
            AVAILABILITY_ROWS.delete(transaction, &key[..])?;
        }
    }
    if let IndexCursor::Queueing(start) = &progress.cursor {
        let entries = SECONDARY_ROWS.scan_entries(transaction, &start[..])?;
        let mut entries = (entries.take(ROWS_PER_COMMAND + 1)).collect::<Outcome<Vec<_>>>()?;
        progress.cursor = match entries.split_off(entries.len().min(ROWS_PER_COMMAND)).pop() {
            Some((key, _)) => IndexCursor::Queueing(key.into()),
            None => IndexCursor::End,
        };
        progress.has_time_order |= progress.cursor == IndexCursor::End;
        let counts_files = transaction.get_format_version() >= FormatVersion::TREE_BUILD_PROGRESS;
        for (key, row) in entries {
            progress.indexed_file_count += u64::from(counts_files && is_first_row_key(&key));
            progress.add_row(transaction, &row)?;
        }
    }
    Ok(())
}

/// Takes the next step of `generation`, if the shard's cursor is `expected`.
#[derive(Serialize, Deserialize)]
pub(crate) struct AdvanceIndexCursor {
    pub generation: u64,
    pub expected: IndexCursor,
}

impl Command for AdvanceIndexCursor {
    type Response = ();

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::DERIVED_INDICES
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        let mut progress = require_generation(transaction, self.generation)?;
        if progress.cursor == self.expected {
            advance_cursor(transaction, &mut progress)?;
        }
        INDEX_STATE.put(transaction, (), &progress)
    }
}

/// Removes the entries `sequences` from the queue. Their home shards have them since `applied_counts`.
#[derive(Serialize, Deserialize)]
pub(crate) struct DequeueRows {
    pub generation: u64,
    pub sequences: RangeSet,
    pub applied_counts: UpdateCounts,
}

impl Command for DequeueRows {
    type Response = ();

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::DERIVED_INDICES
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        let mut progress = require_generation(transaction, self.generation)?;
        for sequence in progress
            .queue
            .intersection(&self.sequences)
            .iter()
            .flatten()
        {
            ROW_QUEUE.delete(transaction, sequence)?;
        }
        progress.queue = progress.queue.difference(&self.sequences);
        raise_counts(&mut progress.acknowledged_counts, self.applied_counts);
        INDEX_STATE.put(transaction, (), &progress)
    }
}

pub(crate) fn raise_counts(
    counts: &mut UpdateCounts,
    min_counts: impl IntoIterator<Item = (u32, u64)>,
) {
    for (shard, min_count) in min_counts {
        let count = counts.entry(shard).or_default();
        *count = min_count.max(*count);
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GetIndexProgress {}

impl Query for GetIndexProgress {
    type Response = Option<IndexProgress>;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<Self::Response> {
        INDEX_STATE.get(view, ())
    }
}

/// Selects entries of the queue.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum QueueFilter {
    All,
    File(FileName),
    /// The rows that can affect a query. The trees must be able to answer it afterwards.
    Query {
        buckets: Vec<String>,
        selector: RowSelector,
        /// The keys of this shard that the query must omit.
        withdrawn_names: Vec<FileName>,
    },
}

/// A queued row in its current state.
#[derive(Serialize, Deserialize)]
pub(crate) struct QueuedRow {
    pub sequence: u64,
    pub row: ObjectRow,
    /// For a row that was deleted or replaced, one that hides it at all times.
    pub exclusion: Exclusion,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct QueuePage {
    pub progress: IndexProgress,
    pub rows: Vec<QueuedRow>,
    /// The sequence numbers that later pages cover.
    pub remaining: Range<u64>,
    /// In the first page of a query, those of the whole shard.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub pending_changes: Vec<DatedChange>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ListQueuedRows {
    pub filter: QueueFilter,
    pub sequences: Range<u64>,
}

/// Rejects a query that the trees could answer wrongly, although they have every queued row.
fn check_query(
    view: &ReadView,
    progress: &IndexProgress,
    (buckets, as_of): (&[String], Option<Timestamp>),
    withdrawn_names: &[FileName],
) -> Outcome<()> {
    check_indexed(view, buckets, as_of)?;
    for name in withdrawn_names {
        // A recovery can lose a withdrawal that the `cluster` group still has.
        if !get_exclusion(view, &name.bucket, &name.key)?.is_withdrawn()
            && MANIFESTS.contains(view, name)?
        {
            return Err(Rejection::IndexNotReady.into());
        }
    }
    match progress.cursor {
        IndexCursor::End => Ok(()),
        _ => Err(Rejection::IndexNotReady.into()),
    }
}

fn load_row_exclusion(view: &ReadView, row: &ObjectRow) -> Outcome<Exclusion> {
    let name = (&row.bucket, &row.key);
    if ROWS_BY_FILE.contains(view, (name, row.compute_id()))?
        && ATTACHMENT_REVISIONS.get(view, name)?.unwrap_or(0) == row.attachment_revision
    {
        let mut exclusion = get_exclusion(view, &row.bucket, &row.key)?;
        // A home shard stores no version for the default, which must therefore be a row's first state.
        if exclusion == Exclusion::default() && REPLACED_KEYS.contains(view, name)? {
            exclusion.revision = 1;
        }
        return Ok(exclusion);
    }
    Ok(Exclusion {
        is_excluded: true,
        ..Exclusion::default()
    })
}

impl Query for ListQueuedRows {
    type Response = QueuePage;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<QueuePage> {
        let progress = INDEX_STATE.get(view, ())?;
        let progress =
            (progress.filter(|progress| !progress.is_outdated)).ok_or(Rejection::IndexNotReady)?;
        let is_selected: Box<dyn Fn(&ObjectRow) -> bool> = match &self.filter {
            QueueFilter::All => Box::new(|_| true),
            QueueFilter::File(name) => {
                Box::new(|row| row.key == name.key && row.bucket == name.bucket)
            }
            QueueFilter::Query {
                buckets,
                selector,
                withdrawn_names,
            } => {
                check_query(view, &progress, (buckets, selector.as_of), withdrawn_names)?;
                let selectors = SelectorSet::new(std::slice::from_ref(selector));
                Box::new(move |row| buckets.contains(&row.bucket) && selectors.has_match(&row.row))
            }
        };
        let end = self.sequences.end.min(progress.next_sequence);
        let (mut rows, mut remaining) = (Vec::new(), end..end);
        let (mut examined_count, mut listed_count) = (0, 0);
        let ranges = progress.queue.iter();
        'scan: for range in
            ranges.map(|range| range.start.max(self.sequences.start)..range.end.min(end))
        {
            let start = range.start;
            for (sequence, row) in range.zip(ROW_QUEUE.scan_prefix(view, (), start)?) {
                if examined_count >= MAX_EXAMINED_ENTRY_COUNT
                    || listed_count >= MAX_LISTED_ENTRY_COUNT
                {
                    remaining = sequence..end;
                    break 'scan;
                }
                examined_count += 1;
                let row = row?;
                if is_selected(&row) {
                    let exclusion = load_row_exclusion(view, &row)?;
                    listed_count += 1 + exclusion.history.len();
                    rows.push(QueuedRow {
                        sequence,
                        row,
                        exclusion,
                    });
                }
            }
        }
        let pending_changes = match self.filter {
            QueueFilter::Query { .. } if self.sequences.start == 0 => list_dated_changes(view)?,
            _ => Vec::new(),
        };
        Ok(QueuePage {
            pending_changes,
            progress,
            rows,
            remaining,
        })
    }
}
