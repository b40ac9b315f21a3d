//! The progress of the scrub, from which any gateway resumes.

use std::collections::BTreeSet;

use clast_codec::Profile;
use clast_planner::{SlotIndex, Timestamp, VolumeId};
use clast_raft::Transaction;
use serde::{Deserialize, Serialize};

use super::changes::{Entity, record_change};
use super::schema::{SCRUB_PROGRESS, SCRUB_REQUEST};
use super::staging::is_deleted;
use crate::error::Outcome;
use crate::request::Command;

/// An operator's request for an immediate pass.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ScrubRequest {
    /// Counts the requests from 1.
    pub number: u64,
    /// The last volume that existed at the time of the request.
    pub last_volume: VolumeId,
}

/// The state of the latest pass over one volume.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScrubProgress {
    /// Increases with every update, so that a late duplicate is ignored.
    pub sequence: u64,
    /// The number of the latest request when the pass started.
    pub request_number: u64,
    /// Whether that request started the pass, which is then not paced.
    pub is_requested: bool,
    /// When the pass started or, before the first pass, when the scrub first saw the volume.
    pub started_at: Timestamp,
    /// The record boundary at which the pass continues, or `None` if no pass is under way.
    pub next_offset: Option<u64>,
    /// When a pass last ended.
    pub completed_at: Option<Timestamp>,
    /// The slots in which the pass found damage.
    pub damaged_slots: BTreeSet<SlotIndex>,
    /// The slots for which the pass lacks a proof of some range.
    pub skipped_slots: BTreeSet<SlotIndex>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RequestScrub {
    pub request: ScrubRequest,
}

impl Command for RequestScrub {
    type Response = ();

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        if SCRUB_REQUEST.get(transaction, ())? >= Some(self.request) {
            return Ok(());
        }
        SCRUB_REQUEST.put(transaction, (), &self.request)?;
        record_change(transaction, Entity::ScrubRequest)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RecordScrubProgress {
    pub volume: VolumeId,
    pub progress: ScrubProgress,
}

impl Command for RecordScrubProgress {
    type Response = ();

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        let stored = SCRUB_PROGRESS.get(transaction, self.volume)?;
        if stored.is_some_and(|stored| stored.sequence >= self.progress.sequence)
            || is_deleted(transaction, self.volume)?
        {
            return Ok(());
        }
        SCRUB_PROGRESS.put(transaction, self.volume, &self.progress)?;
        record_change(transaction, Entity::ScrubProgress(self.volume))
    }
}
