//! One pass over a shard that finds the keys without a recorded manifest copy.
//!
//! Format 1 made a key visible before its copy was stored, and did not record whether it ever was.

use std::time::Duration;

use bytes::Bytes;
use clast_codec::Profile;
use clast_planner::Timestamp;
use clast_raft::{ReadView, Transaction};
use clast_rpc::{FormatVersion, Identity};
use serde::{Deserialize, Serialize};

use super::fenced_ranges::find_fenced;
use super::publication::{load_state, record_copy};
use super::recovery::ScanManifests;
use super::schema::{
    BACKFILL_CURSOR, BACKFILL_PROGRESS, MANIFEST_COPIES, PENDING_CHANGES, SUMMARIES,
};
use crate::error::Outcome;
use crate::request::{Command, Query};
use crate::table::Key;
use crate::{ChunkRef, FileName, KeyState, KeyVersion, Manifest, Rejection, StoredCopy};

/// The rows that one [`CountKeys`] query reads.
const MAX_COUNTED_KEY_COUNT: u64 = 20_000;

/// The position of the backfill. It only increases, except in a recovery.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum BackfillCursor {
    /// Every key up to this one has a recorded copy.
    After(FileName),
    /// Every key has one.
    Finished,
}

/// The counters of the backfill of one shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackfillProgress {
    /// The keys that were ahead of the cursor when they were counted. Later writes add to them.
    pub total_key_count: u64,
    /// The keys that the cursor has passed since then.
    pub examined_key_count: u64,
    /// Those of them that needed a copy.
    pub copied_key_count: u64,
    /// The keys that the last page examined.
    pub page_key_count: u64,
    /// The time between the ends of the last two pages.
    pub page_duration: Duration,
    /// The end of the last page.
    pub updated_at: Timestamp,
}

/// The state of the backfill of one shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackfillState {
    /// The position.
    pub cursor: BackfillCursor,
    /// `None` until the keys have been counted.
    pub progress: Option<BackfillProgress>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GetBackfillState {}

impl Query for GetBackfillState {
    type Response = BackfillState;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<BackfillState> {
        let cursor = BACKFILL_CURSOR.get(view, ())?;
        Ok(BackfillState {
            cursor: cursor.unwrap_or(BackfillCursor::After(FileName::default())),
            progress: BACKFILL_PROGRESS.get(view, ())?,
        })
    }
}

/// Counts one page of the keys from the table key `start` on, and returns the query for the next.
#[derive(Serialize, Deserialize)]
pub(crate) struct CountKeys {
    start: Bytes,
}

impl CountKeys {
    pub fn new(start_after: &FileName) -> Self {
        let start = (start_after, 0_u8).to_key_bytes().into();
        Self { start }
    }
}

impl Query for CountKeys {
    type Response = (u64, Option<Self>);

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<Self::Response> {
        let mut key_count = 0;
        for entry in SUMMARIES.scan_entries(view, &self.start[..])? {
            let start = entry?.0.into();
            if key_count == MAX_COUNTED_KEY_COUNT {
                return Ok((key_count, Some(Self { start })));
            }
            key_count += 1;
        }
        Ok((key_count, None))
    }
}

/// The next step of the backfill.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackfillPage {
    /// The keys without a copy, for gateways of the previous release.
    names: Vec<FileName>,
    /// The keys that need a copy, in name order. A pending key gets one with its publication instead.
    pub states: Vec<KeyState>,
    /// The number of keys up to `next_cursor`, with or without a copy.
    pub examined_key_count: u64,
    /// The counters before this page.
    pub progress: BackfillProgress,
    /// The cursor once `states` have a copy.
    pub next_cursor: BackfillCursor,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GetBackfillPage {}

impl Query for GetBackfillPage {
    type Response = Option<BackfillPage>;

    fn execute(self, view: &ReadView, caller: &Identity) -> Outcome<Option<BackfillPage>> {
        let mut page = BackfillPage {
            names: Vec::new(),
            states: Vec::new(),
            examined_key_count: 0,
            progress: BACKFILL_PROGRESS.get(view, ())?.unwrap_or_default(),
            next_cursor: BackfillCursor::After(FileName::default()),
        };
        let start_after = match BACKFILL_CURSOR.get(view, ())? {
            // The scan starts after a format 2 command, so no format 1 insert can follow unnoticed.
            None => return Ok(Some(page)),
            Some(BackfillCursor::After(FileName { bucket, key })) => (bucket, key),
            Some(BackfillCursor::Finished) => return Ok(None),
        };
        let manifests = ScanManifests { start_after }.execute(view, caller)?;
        for name in manifests.iter().map(Manifest::get_name) {
            if !MANIFEST_COPIES.contains(view, &name)? {
                if !PENDING_CHANGES.contains(view, &name)? {
                    page.states.extend(load_state(view, &name)?);
                }
                page.names.push(name);
            }
        }
        page.examined_key_count = manifests.len() as u64;
        let last_name = manifests.last().map(Manifest::get_name);
        page.next_cursor = last_name.map_or(BackfillCursor::Finished, BackfillCursor::After);
        Ok(Some(page))
    }
}

/// Records `chunk` as the copy of each of `keys` that still has the given version and is not pending.
#[derive(Serialize, Deserialize)]
pub(crate) struct RecordSharedCopy {
    pub chunk: ChunkRef,
    pub keys: Vec<(FileName, KeyVersion)>,
}

impl Command for RecordSharedCopy {
    type Response = ();

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::SHARED_COPIES
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        if !find_fenced(transaction, [self.chunk.address].into_iter())?.is_empty() {
            return Err(Rejection::RangeFenced.into());
        }
        for (name, version) in self.keys {
            if SUMMARIES.contains(transaction, &name)?
                && !PENDING_CHANGES.contains(transaction, &name)?
            {
                let copy = StoredCopy {
                    version,
                    chunks: [self.chunk].into(),
                    is_shared: true,
                };
                record_copy(transaction, &name, copy)?;
            }
        }
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct AdvanceBackfill {
    pub cursor: BackfillCursor,
    /// The counters at `cursor`. The first ones are stored even if the cursor stays.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub progress: Option<BackfillProgress>,
}

impl Command for AdvanceBackfill {
    type Response = ();

    fn get_required_format(&self) -> FormatVersion {
        (self.progress).map_or(FormatVersion::V2, |_| FormatVersion::SHARED_COPIES)
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        let is_advance = BACKFILL_CURSOR.get(transaction, ())?.as_ref() < Some(&self.cursor);
        if is_advance {
            BACKFILL_CURSOR.put(transaction, (), &self.cursor)?;
        }
        if let Some(progress) = self.progress
            && (is_advance || !BACKFILL_PROGRESS.contains(transaction, ())?)
        {
            BACKFILL_PROGRESS.put(transaction, (), &progress)?;
        }
        Ok(())
    }
}

/// Makes the backfill start again at the first key.
pub(super) fn restart_backfill(transaction: &mut Transaction) -> Outcome<()> {
    if BACKFILL_PROGRESS.contains(transaction, ())? {
        BACKFILL_PROGRESS.delete(transaction, ())?;
    }
    BACKFILL_CURSOR.delete(transaction, ())
}
