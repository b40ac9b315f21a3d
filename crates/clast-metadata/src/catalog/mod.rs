//! The `catalog` state machine: one shard of the manifests and multipart uploads.
//!
//! Everything about one key is in one shard, so a completion is a single atomic command.

pub(crate) mod announcements;
pub(crate) mod availability;
pub(crate) mod backfill;
pub(crate) mod chunk_ref;
pub(crate) mod confirmations;
pub(crate) mod copy_index;
pub(crate) mod corrections;
pub(crate) mod dated_changes;
pub(crate) mod derived;
pub(crate) mod digest_claims;
pub(crate) mod fenced_ranges;
pub(crate) mod listing;
pub(crate) mod manifests;
mod pending;
pub(crate) mod position;
pub(crate) mod publication;
pub(crate) mod recovery;
pub(crate) mod release;
mod schema;
pub(crate) mod secondary;
pub(crate) mod selector_set;
pub(crate) mod staging;
pub(crate) mod stripe;
pub(crate) mod superseded;
pub(crate) mod time_ranges;
pub(crate) mod totals;
pub(crate) mod types;
mod unfinished;
pub(crate) mod unindexed;
pub(crate) mod uploads;
pub(crate) mod usage;
pub(crate) mod volume_files;

use announcements::{AnnounceChange, CancelAnnouncements};
use availability::query::FindAvailability;
use availability::update::UpdateTrees;
use backfill::{AdvanceBackfill, CountKeys, GetBackfillPage, GetBackfillState, RecordSharedCopy};
use confirmations::ConfirmKey;
use copy_index::ListVolumeCopies;
use corrections::{GetPublishedObject, ListCorrectedKeys};
use dated_changes::ListDatedChanges;
use derived::{
    AdvanceIndexCursor, DequeueRows, GetIndexProgress, ListQueuedRows, StartIndexGeneration,
};
use digest_claims::ClaimDigest;
use fenced_ranges::FenceRanges;
use listing::{ListObjects, ListUploads};
use manifests::GetManifest;
use position::GetPosition;
use publication::{GetKeyState, ListPendingKeys, PublishKey, ReserveChange, ReserveKey};
use recovery::{
    BeginCatalogRecovery, ListAbortedUploads, RestoreExclusion, RestoreManifest, ScanManifests,
};
use release::{ListUnreferencedChunks, QueueUnreferencedChunks, RemoveUnreferencedChunks};
use secondary::{FindRowsByTime, FindSecondaryRows, GetExclusion, SetExclusion};
use staging::{FenceStagingVolumes, FindUsedStagingVolumes, ListStagedChunks};
use superseded::{
    AddReplacementChunks, FenceChunks, FindChunkReferences, FindReplacementChunks,
    ListReplacementChunks, ListSupersededChunks, ResolveSupersededChunks,
};
use time_ranges::FindTimeRanges;
use totals::{AdvanceTotals, GetTotals};
use types::ManifestInsert;
use unindexed::ListUnindexedKeys;
use uploads::{
    AbortUpload, CompleteUpload, CreateUpload, GetUpload, ListParts, PutPart, PutPartGroup,
};
use usage::{GatewayRates, ListUsage, SpaceSample, UsageBatch};
use volume_files::ListVolumeFiles;

use crate::final_time::{GetGroupTimes, RaiseFinalTime};
use crate::recovery::{FinishRecovery, GetRecoveryEpoch};

crate::request::define_machine! {
    CatalogMachine,
    CatalogCommand {
        BeginCatalogRecovery,
        RestoreManifest,
        RestoreExclusion,
        FinishRecovery,
        ManifestInsert,
        CreateUpload,
        PutPart,
        CompleteUpload,
        AbortUpload,
        QueueUnreferencedChunks,
        RemoveUnreferencedChunks,
        SetExclusion,
        RaiseFinalTime,
        ClaimDigest,
        AnnounceChange,
        CancelAnnouncements,
        ReserveKey,
        ReserveChange,
        PublishKey,
        AdvanceBackfill,
        RecordSharedCopy,
        AddReplacementChunks,
        FenceChunks,
        ResolveSupersededChunks,
        FenceStagingVolumes,
        FenceRanges,
        AdvanceTotals,
        UsageBatch,
        SpaceSample,
        GatewayRates,
        ConfirmKey,
        StartIndexGeneration,
        AdvanceIndexCursor,
        DequeueRows,
        UpdateTrees,
        PutPartGroup,
    },
    CatalogQuery {
        GetRecoveryEpoch,
        ListAbortedUploads,
        ScanManifests,
        GetManifest,
        GetPublishedObject,
        GetKeyState,
        GetPosition,
        ListPendingKeys,
        ListDatedChanges,
        ListUnindexedKeys,
        GetBackfillPage,
        GetBackfillState,
        CountKeys,
        FindReplacementChunks,
        ListSupersededChunks,
        FindChunkReferences,
        ListObjects,
        FindSecondaryRows,
        FindRowsByTime,
        FindTimeRanges,
        GetIndexProgress,
        ListQueuedRows,
        FindAvailability,
        GetExclusion,
        GetGroupTimes,
        ListCorrectedKeys,
        GetUpload,
        ListParts,
        ListUploads,
        ListVolumeFiles,
        ListVolumeCopies,
        ListUnreferencedChunks,
        FindUsedStagingVolumes,
        ListStagedChunks,
        GetTotals,
        ListUsage,
        ListReplacementChunks,
    },
}
