//! One pass over a shard that finds the keys without a recorded manifest copy.
//!
//! Format 1 made a key visible before its copy was stored, and did not record whether it ever was.

use clast_codec::Profile;
use clast_raft::{ReadView, Transaction};
use clast_rpc::{FormatVersion, Identity};
use serde::{Deserialize, Serialize};

use super::recovery::ScanManifests;
use super::schema::{BACKFILL_CURSOR, MANIFEST_COPIES};
use crate::error::Outcome;
use crate::request::{Command, Query};
use crate::{FileName, Manifest};

/// The progress of the backfill. It only increases, except in a recovery.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum BackfillCursor {
    /// Every key up to this one has a recorded copy.
    After(FileName),
    /// Every key has one.
    Finished,
}

/// The next step of the backfill.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackfillPage {
    /// The keys that need a copy.
    pub names: Vec<FileName>,
    /// The cursor once they have one.
    pub next_cursor: BackfillCursor,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GetBackfillPage {}

impl Query for GetBackfillPage {
    type Response = Option<BackfillPage>;

    fn execute(self, view: &ReadView, caller: &Identity) -> Outcome<Option<BackfillPage>> {
        let mut names = Vec::new();
        let next_cursor = match BACKFILL_CURSOR.get(view, ())? {
            // The scan starts after a format 2 command, so no format 1 insert can follow unnoticed.
            None => BackfillCursor::After(FileName::default()),
            Some(BackfillCursor::After(FileName { bucket, key })) => {
                let start_after = (bucket, key);
                let manifests = ScanManifests { start_after }.execute(view, caller)?;
                for name in manifests.iter().map(Manifest::get_name) {
                    if !MANIFEST_COPIES.contains(view, &name)? {
                        names.push(name);
                    }
                }
                let last_name = manifests.last().map(Manifest::get_name);
                last_name.map_or(BackfillCursor::Finished, BackfillCursor::After)
            }
            Some(BackfillCursor::Finished) => return Ok(None),
        };
        Ok(Some(BackfillPage { names, next_cursor }))
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct AdvanceBackfill {
    pub cursor: BackfillCursor,
}

impl Command for AdvanceBackfill {
    type Response = ();

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::V2
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        if BACKFILL_CURSOR.get(transaction, ())?.as_ref() < Some(&self.cursor) {
            BACKFILL_CURSOR.put(transaction, (), &self.cursor)?;
        }
        Ok(())
    }
}
