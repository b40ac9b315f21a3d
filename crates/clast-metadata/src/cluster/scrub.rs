//! The progress of the scrub, from which any gateway resumes.

use std::collections::{BTreeMap, BTreeSet};

use clast_codec::Profile;
use clast_planner::{Generation, NodeId, RangeSet, SlotIndex, Timestamp, VolumeId};
use clast_raft::Transaction;
use clast_rpc::FormatVersion;
use serde::{Deserialize, Serialize};

use super::changes::{Entity, record_change};
use super::schema::{SCRUB_PROGRESS, SCRUB_REQUEST};
use super::staging::is_deleted;
use crate::error::Outcome;
use crate::request::Command;

/// An operator's request for an immediate pass.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScrubRequest {
    /// Counts the requests from 1.
    pub number: u64,
    /// The last volume that existed at the time of the request.
    pub last_volume: VolumeId,
    /// `None` selects all volumes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scope: Option<ScrubScope>,
}

/// What a [`ScrubRequest`] selects.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScrubScope {
    /// Nothing, which ends the previous request.
    Cancelled,
    /// All of one volume.
    Volume(VolumeId),
    /// The slots of one node.
    Node {
        /// The holder.
        node: NodeId,
        /// Slots from this generation on are newer than the request.
        next_generation: Generation,
    },
    /// The records of the files under a prefix.
    Prefix {
        /// The bucket's name.
        bucket: String,
        /// The start of the keys.
        prefix: String,
        /// The ranges of record space, which start and end at record boundaries.
        ranges: BTreeMap<VolumeId, RangeSet>,
        /// The recovery epoch of `cluster`. A later one may have moved those boundaries.
        recovery_epoch: u32,
    },
}

/// A requested pass over some slots or ranges of a volume. It does not count as a scrub of the volume.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartialPass {
    /// The number of the request.
    pub request_number: u64,
    /// The record boundary at which the pass continues, or `None` if it has ended.
    pub next_offset: Option<u64>,
    /// The slots in which the pass found damage.
    pub damaged_slots: BTreeSet<SlotIndex>,
    /// The slots for which the pass lacks a proof of some range.
    pub skipped_slots: BTreeSet<SlotIndex>,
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
    /// The latest partial pass, which the other fields do not describe.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub partial_pass: Option<Box<PartialPass>>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RequestScrub {
    pub request: ScrubRequest,
}

impl Command for RequestScrub {
    type Response = ();

    fn get_required_format(&self) -> FormatVersion {
        (self.request.scope.as_ref()).map_or(FormatVersion::V1, |_| FormatVersion::SCRUB_SCOPES)
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        let get_rank = |request: &ScrubRequest| (request.number, request.last_volume);
        if (SCRUB_REQUEST.get(transaction, ())?)
            .is_some_and(|stored| get_rank(&stored) >= get_rank(&self.request))
        {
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

    fn get_required_format(&self) -> FormatVersion {
        (self.progress.partial_pass.as_ref())
            .map_or(FormatVersion::V1, |_| FormatVersion::SCRUB_SCOPES)
    }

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
