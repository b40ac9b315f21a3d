//! The `cluster` state machine: nodes, gateways, volumes, buckets and access keys.

pub(crate) mod access;
pub(crate) mod changes;
pub(crate) mod checkpoints;
pub(crate) mod conflicts;
pub(crate) mod correction_notices;
pub(crate) mod disks;
pub(crate) mod findings;
pub(crate) mod gateways;
pub(crate) mod losses;
pub(crate) mod membership;
pub(crate) mod nodes;
mod pilot_history;
mod placement;
pub(crate) mod reconciliation;
pub(crate) mod recovery;
pub(crate) mod registration;
pub(crate) mod repair;
pub(crate) mod restrictions;
pub(crate) mod retirement;
mod schema;
pub(crate) mod scrub;
pub(crate) mod security;
pub(crate) mod settings;
pub(crate) mod shard_positions;
pub(crate) mod shutdown;
pub(crate) mod slots;
pub(crate) mod staging;
pub(crate) mod stuck_volumes;
pub(crate) mod tails;
pub(crate) mod types;
pub(crate) mod unreferenced;
pub(crate) mod unsettled_epochs;
pub(crate) mod volume_store;
pub(crate) mod volumes;
pub(crate) mod waveform_marks;
pub(crate) mod withdrawals;

use access::{
    CreateAccessKey, CreateBucket, GetBucket, ResumeAccessKey, RevokeAccessKey, SetAnonymousRead,
    SetQuota, SuspendAccess, UpdateAccessKeys,
};
use changes::ListChanges;
use checkpoints::{DeleteCheckpoint, ListCheckpoints, RecordCheckpoint};
use clast_raft::{Candidate, MachineError, ReadView};
use conflicts::RecordKeyConflict;
use correction_notices::AnnounceCorrection;
use disks::{ListOwnDisks, ListOwnDrainingDisks, UpdateDisks};
use findings::{LiftQuarantine, RecordFinding};
use gateways::{AnnounceGatewayStop, ExpireLease, RegisterGateway, RenewLease};
use losses::ReplaceAcknowledgedLoss;
use membership::ChangeMembership;
use nodes::{GetNode, RegisterNode, UpdateNodes};
use reconciliation::{FinalizeVolume, MarkVolumeUnreconciled, ReconcileVolume};
use recovery::{
    BeginClusterRecovery, EndSessions, ListUnreconciledChanges, RestoreNodes, RestoreVolume,
};
use registration::{DescribeCaller, HasRegistered};
use repair::{AbortRepair, BeginRepair, CommitRepair, RecordRepairProgress};
use restrictions::{GetRestrictions, RestoreRestrictions};
use retirement::{ListRemovals, NeedsRegistration, RetireNode};
use scrub::{RecordScrubProgress, RequestScrub};
use security::UpdateSecurity;
use settings::{GetSettings, ReplaceSettings};
use shard_positions::{ListShardPositions, RecordShardPositions};
use shutdown::AnnounceShutdown;
use slots::{AddSalvagedFile, ListOwnSlots, MarkRangeDamaged, MarkSlotsLost};
use staging::DeleteStagingVolumes;
use stuck_volumes::ReportStuckVolumes;
use tails::KeepTail;
use unreferenced::{ReleaseUndecodableRanges, SetUnreferencedMarks};
use unsettled_epochs::{ListUnsettledEpochs, SettleEpochs};
use volumes::{
    AdvanceLengths, CreateVolume, GetVolume, ReleaseRanges, ReopenVolume, SealVolume,
    SetTemplateMatrix,
};
use waveform_marks::SetWaveformMark;
use withdrawals::{
    AcknowledgeWithdrawals, GetWithdrawal, GetWithdrawalAcknowledgements, RecordWithdrawal,
};

use crate::final_time::{GetGroupTimes, RaiseFinalTime};
use crate::recovery::{FinishRecovery, GetRecoveryEpoch};

crate::request::define_machine! {
    ClusterMachine,
    ClusterCommand {
        RegisterNode,
        UpdateNodes,
        ChangeMembership,
        UpdateDisks,
        AnnounceShutdown,
        RetireNode,
        ReplaceSettings,
        ReportStuckVolumes,
        RegisterGateway,
        RenewLease,
        ExpireLease,
        AnnounceGatewayStop,
        BeginClusterRecovery,
        EndSessions,
        RestoreNodes,
        RestoreRestrictions,
        RestoreVolume,
        MarkVolumeUnreconciled,
        FinalizeVolume,
        ReconcileVolume,
        RecordCheckpoint,
        DeleteCheckpoint,
        FinishRecovery,
        SetTemplateMatrix,
        CreateVolume,
        ReopenVolume,
        SealVolume,
        SettleEpochs,
        KeepTail,
        DeleteStagingVolumes,
        AdvanceLengths,
        RecordShardPositions,
        ReleaseRanges,
        ReleaseUndecodableRanges,
        SetUnreferencedMarks,
        MarkSlotsLost,
        MarkRangeDamaged,
        AddSalvagedFile,
        RecordFinding,
        LiftQuarantine,
        RequestScrub,
        RecordScrubProgress,
        BeginRepair,
        RecordRepairProgress,
        CommitRepair,
        AbortRepair,
        CreateBucket,
        SetAnonymousRead,
        SetWaveformMark,
        SetQuota,
        RaiseFinalTime,
        CreateAccessKey,
        UpdateAccessKeys,
        RevokeAccessKey,
        ResumeAccessKey,
        SuspendAccess,
        UpdateSecurity,
        ReplaceAcknowledgedLoss,
        RecordKeyConflict,
        RecordWithdrawal,
        AcknowledgeWithdrawals,
        AnnounceCorrection,
    },
    ClusterQuery {
        GetRecoveryEpoch,
        ListUnreconciledChanges,
        ListCheckpoints,
        DescribeCaller,
        HasRegistered,
        GetNode,
        GetVolume,
        ListUnsettledEpochs,
        GetBucket,
        GetGroupTimes,
        ListOwnSlots,
        ListOwnDisks,
        ListOwnDrainingDisks,
        ListRemovals,
        ListChanges,
        ListShardPositions,
        GetWithdrawal,
        GetWithdrawalAcknowledgements,
        GetRestrictions,
        GetSettings,
        NeedsRegistration,
    },

    fn list_candidates(&self, view: &ReadView) -> Result<Vec<Candidate>, MachineError> {
        Ok(nodes::list_candidates(view)?)
    }
}
