//! The `cluster` and `catalog` state machines, their typed client, and the gateways' replica of
//! the cluster state.
//!
//! The Raft client retries a proposal whose outcome is unknown, and a delayed copy can be applied
//! long after its sender has moved on. Every command is therefore idempotent or fenced: an
//! immediate repeat gives the same response, and a late repeat never undoes a later command.

mod catalog;
mod client;
mod cluster;
mod error;
mod final_time;
mod gateway_conditions;
mod recovery;
mod request;
mod superseded;
mod table;
mod unique_id;
mod versioned;
mod view;
mod watcher;

use std::sync::Arc;

pub use catalog::announcements::AnnouncementId;
pub use catalog::availability::query::{AvailabilityRequest, ChannelRows};
pub use catalog::availability::update::RowSpans;
pub use catalog::backfill::{BackfillCursor, BackfillPage, BackfillProgress, BackfillState};
pub use catalog::chunk_ref::ChunkRef;
pub use catalog::corrections::{
    CorrectedKey, Correction, CorrectionAction, CorrectionStatus, Exclusion, PublishedObject,
    WithdrawalState,
};
pub use catalog::dated_changes::DatedChange;
pub use catalog::derived::{IndexCursor, IndexProgress};
pub use catalog::position::ShardPosition;
pub use catalog::publication::{CompletedParts, KeyState, KeyVersion, Reservation, StoredCopy};
pub use catalog::recovery::{OPEN_SHARD_EPOCH, RestoreOutcome};
pub use catalog::secondary::{ObjectRow, RowSelector, SecondaryRow};
pub use catalog::stripe::{Stripe, StripeList};
pub use catalog::time_ranges::{RangeCursor, RangePage, RangePosition, RangeRow, RangeSelector};
pub use catalog::totals::{BucketTotals, ShardTotals, TotalsCursor};
pub use catalog::types::*;
pub use catalog::unindexed::IndexState;
pub use catalog::usage::{
    DailyUsage, Day, GatewayRates, SpaceSample, UsageBatch, UsageCounts, UsageKey,
};
pub use catalog::volume_files::FileName;
use clast_codec::Profile;
use clast_raft::Machines;
pub use client::{
    IndexError, MetadataClient, SearchBatcher, SpanLoader, Transport, TreeReport,
    encode_recovery_start,
};
pub use cluster::access::{KeyUpdate, SuspendedAccess};
pub use cluster::checkpoints::CheckpointEntry;
pub use cluster::conflicts::KeyConflict;
pub use cluster::correction_notices::{CorrectionNotices, NameHash};
pub use cluster::findings::{Finding, FindingKind, NodeFindings};
pub use cluster::losses::AcknowledgedLoss;
pub use cluster::restrictions::{NodeCount, Restriction, RestrictionPage};
pub use cluster::scrub::{PartialPass, ScrubProgress, ScrubRequest, ScrubScope};
pub use cluster::security::{SecurityState, UpdateSecurity};
pub use cluster::settings::ClusterSettings;
pub use cluster::stuck_volumes::StuckVolumes;
pub use cluster::types::*;
pub use cluster::waveform_marks::WaveformMark;
pub use cluster::withdrawals::Withdrawal;
pub use error::{MetadataError, Rejection};
pub use superseded::SupersededFiles;
pub use unique_id::UniqueId;
pub use view::ClusterView;
pub use watcher::ClusterWatcher;

/// Creates the state machines that a node hosts.
pub fn create_machines(profile: Profile) -> Machines {
    Machines {
        cluster: Arc::new(cluster::ClusterMachine { profile }),
        catalog: Arc::new(catalog::CatalogMachine { profile }),
    }
}
