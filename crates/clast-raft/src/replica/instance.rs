//! A running openraft instance under one ID.

mod read_barrier;
mod reelection;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use clast_rpc::FormatVersion;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::{
    AppendEntriesRequest, AppendError, SnapshotResponse, StreamAppendResult, TransferLeaderRequest,
    TransferLeaderResponse, VoteResponse,
};
use openraft::{Config, Instant as _, RaftMetrics, Snapshot, SnapshotPolicy};
use parking_lot::Mutex;
use tokio::sync::watch;

use self::read_barrier::ReadBarrier;
use self::reelection::start_reelections;
use super::Replica;
use super::network::{Failures, Network};
use crate::protocol::{
    Campaign, InstallSnapshot, InstanceReport, LogSummary, Refusal, RequestVote, SnapshotChunk,
};
use crate::state::StateStore;
use crate::storage::{Severity, SnapshotReceiver, Store};
use crate::types::{LogId, Members, ReplicaId, TypeConfig, Vote, collect_voters};

const HEARTBEAT_INTERVAL_MS: u64 = 750;
const MIN_ELECTION_TIMEOUT_MS: u64 = 1000;
/// Also openraft's leader lease. A leader refuses requests while its quorum's round trip is longer,
/// and a follower refuses its vote for this long after a message from a leader.
const MAX_ELECTION_TIMEOUT_MS: u64 = 3000;
pub(crate) const LEADER_LEASE: Duration = Duration::from_millis(MAX_ELECTION_TIMEOUT_MS);
/// A damaged or slow replica leaves an election to the others for this long. Then it campaigns,
/// because it may have the only log that can win.
const DAMAGED_ELECTION_DELAY: Duration = LEADER_LEASE.saturating_mul(3);

type Raft = openraft::Raft<TypeConfig, StateStore>;

pub(crate) struct Instance {
    pub id: ReplicaId,
    /// Random, because a cold start resumes `id`.
    nonce: u64,
    pub raft: Raft,
    pub failures: Arc<Failures>,
    pub read_barrier: ReadBarrier,
    /// On a leader, whether every quorum includes a voter whose disk is full.
    pub needs_full_voter: AtomicBool,
    /// On a leader, whether it keeps its log for a voter that is absent in a maintenance window.
    pub retains_log: AtomicBool,
    /// The most advanced log reported at the cold start that resumed this instance.
    pub(super) best_log_id: Option<LogId>,
    /// The start, the last message from a leader, or the last observation of leading with a quorum.
    leader_seen_at: Mutex<Instant>,
    /// The vote of the last leader whose successor has asked for this replica's vote.
    pub(super) transferred_vote: Mutex<Option<Vote>>,
    pub store: Arc<Store>,
    snapshot_receiver: tokio::sync::Mutex<Option<SnapshotReceiver>>,
}

impl Instance {
    pub(super) async fn start(
        replica: &Replica,
        id: ReplicaId,
        best_log_id: Option<LogId>,
    ) -> Result<Arc<Self>, Refusal> {
        let config = Config {
            cluster_name: replica.group.to_string(),
            heartbeat_interval: HEARTBEAT_INTERVAL_MS,
            election_timeout_min: MIN_ELECTION_TIMEOUT_MS,
            election_timeout_max: MAX_ELECTION_TIMEOUT_MS,
            enable_pre_vote: Some(true),
            enable_elect: false,
            enable_leader_restore: Some(false),
            // The supervisor decides when to compact the log.
            snapshot_policy: SnapshotPolicy::Never,
            max_in_snapshot_log_to_keep: u64::MAX,
            ..Config::default()
        };
        let failures = Arc::<Failures>::default();
        let (rejected_vote, rejection_receiver) = watch::channel(None);
        let network = Network {
            group: replica.group,
            peers: replica.peers.clone(),
            store: replica.store.clone(),
            failures: failures.clone(),
            deliveries: Arc::default(),
            rejected_vote,
        };
        let raft = Raft::new(
            id,
            Arc::new(config),
            network,
            replica.log.clone(),
            replica.acquire_state().await,
        )
        .await
        .map_err(Refusal::from_transient)?;
        // The core publishes its first metrics before it answers a request.
        raft.with_raft_state(|_| ())
            .await
            .map_err(Refusal::from_transient)?;
        let instance = Arc::new(Self {
            id,
            nonce: rand::random(),
            read_barrier: ReadBarrier::start(raft.clone()),
            needs_full_voter: AtomicBool::new(false),
            retains_log: AtomicBool::new(false),
            raft,
            failures,
            best_log_id,
            leader_seen_at: Mutex::new(Instant::now()),
            transferred_vote: Mutex::default(),
            store: replica.store.clone(),
            snapshot_receiver: tokio::sync::Mutex::default(),
        });
        instance.update_election_switch();
        tokio::spawn(start_reelections(
            Arc::downgrade(&instance),
            rejection_receiver,
        ));
        Ok(instance)
    }

    pub(super) async fn stop(&self) {
        if let Err(error) = self.raft.shutdown().await {
            tracing::warn!(%error, "a Raft instance failed while stopping");
        }
    }

    pub(crate) fn get_metrics(&self) -> RaftMetrics<TypeConfig> {
        self.raft.metrics().borrow_watched().clone()
    }

    pub(crate) fn get_leadership(&self) -> crate::LeadershipId {
        crate::LeadershipId {
            instance_nonce: self.nonce,
            term: self.raft.metrics().borrow_watched().current_term,
        }
    }

    /// Returns the format version of the applied state.
    pub(crate) fn get_format_version(&self) -> FormatVersion {
        self.store.get_view().get_format_version()
    }

    pub(super) fn is_behind(&self) -> bool {
        self.get_last_log_id() < self.best_log_id
    }

    pub(crate) fn update_election_switch(&self) {
        let may_campaign = self.check_candidacy().is_ok();
        self.raft.runtime_config().elect(may_campaign);
    }

    /// Lists the voters whose last call did not fail.
    pub(crate) fn list_responsive_voters(&self) -> Members {
        let mut voters = collect_voters(&self.get_metrics().membership_config);
        voters.retain(|id, _| !self.failures.lock().contains_key(id));
        voters
    }

    /// Fails if the state is known to be wrong or to lack entries.
    pub(crate) fn check_state(&self) -> Result<(), Refusal> {
        match self.store.get_damage() {
            Some(damage) if damage.severity >= Severity::Divergent => Err(Refusal::Unavailable(
                format!("the replica is damaged: {}", damage.cause),
            )),
            _ => Ok(()),
        }
    }

    pub(crate) fn get_report(&self) -> InstanceReport {
        let receiver = self.raft.metrics();
        let metrics = receiver.borrow_watched();
        // The only voter of a restored group receives no acknowledgements while it is idle.
        let has_quorum = metrics.membership_config.voter_ids().eq([self.id])
            || metrics
                .last_quorum_acked
                .is_some_and(|acked_at| acked_at.elapsed() < LEADER_LEASE);
        let is_leader = metrics.state.is_leader() && has_quorum;
        if is_leader {
            self.record_leader_contact();
        }
        let leaderless_duration = self.leader_seen_at.lock().elapsed();
        let leader_id = metrics
            .current_leader
            .filter(|_| leaderless_duration < LEADER_LEASE);
        let leader = leader_id.and_then(|id| metrics.membership_config.get_node(&id).cloned());
        drop(metrics);
        InstanceReport {
            id: self.id,
            is_leader,
            leader,
            leaderless_duration,
            is_behind: self.is_behind(),
        }
    }

    pub(super) fn summarize_log(&self) -> LogSummary {
        let last_log_id = self.get_last_log_id();
        let receiver = self.raft.server_metrics();
        let metrics = receiver.borrow_watched();
        LogSummary::new(
            metrics.vote.leader_id.term,
            last_log_id,
            &metrics.membership_config,
            &metrics.committed_membership_config,
        )
    }

    pub(crate) async fn handle_append(
        &self,
        request: AppendEntriesRequest<TypeConfig>,
    ) -> Result<StreamAppendResult<TypeConfig>, Refusal> {
        let result = self
            .raft
            .append_entries(request)
            .await
            .map_err(Refusal::from_transient)?;
        if !matches!(result, Err(AppendError::HigherVote(_))) {
            self.record_leader_contact();
        }
        Ok(result.map_err(Into::into))
    }

    pub(crate) async fn handle_vote(
        &self,
        message: RequestVote,
    ) -> Result<VoteResponse<TypeConfig>, Refusal> {
        let RequestVote {
            request,
            is_pre_vote,
        } = message;
        if request.leadership_transfer_from.is_some() {
            *self.transferred_vote.lock() = request.leadership_transfer_from;
        }
        self.check_candidate_log(request.last_log_id)?;
        let response = if is_pre_vote {
            self.raft.pre_vote(request).await
        } else {
            self.raft.vote(request).await
        };
        response.map_err(Refusal::from_transient)
    }

    pub(crate) async fn handle_transfer(
        &self,
        request: TransferLeaderRequest<TypeConfig>,
    ) -> Result<TransferLeaderResponse<TypeConfig>, Refusal> {
        self.check_candidate_log(self.get_last_log_id())?;
        self.raft
            .handle_transfer_leader(request)
            .await
            .map_err(Refusal::from_transient)
    }

    pub(crate) async fn handle_campaign(&self, _: Campaign) -> Result<(), Refusal> {
        self.check_candidacy()?;
        self.raft
            .trigger()
            .elect(true)
            .await
            .map_err(Refusal::from_transient)
    }

    pub(crate) async fn handle_snapshot_chunk(&self, chunk: SnapshotChunk) -> Result<(), Refusal> {
        self.record_leader_contact();
        let mut receiver = self.snapshot_receiver.lock().await;
        if chunk.sequence == 0 {
            *receiver = Some(SnapshotReceiver::start(
                self.store.clone(),
                chunk.transfer_id,
            ));
        }
        let receiver = receiver
            .as_mut()
            .filter(|receiver| receiver.has_received(chunk.transfer_id, chunk.sequence));
        let receiver = receiver.ok_or_else(|| build_superseded_error(chunk.transfer_id))?;
        receiver
            .write_chunk(chunk.rows)
            .await
            .map_err(Refusal::from_transient)
    }

    pub(crate) async fn handle_install_snapshot(
        &self,
        request: InstallSnapshot,
    ) -> Result<SnapshotResponse<TypeConfig>, Refusal> {
        let InstallSnapshot {
            transfer_id,
            chunk_count,
            vote,
            meta,
        } = request;
        let receiver = self
            .snapshot_receiver
            .lock()
            .await
            .take_if(|receiver| receiver.has_received(transfer_id, chunk_count));
        let receiver = receiver.ok_or_else(|| build_superseded_error(transfer_id))?;
        let snapshot = receiver.finish().await.map_err(Refusal::from_transient)?;
        self.raft
            .install_full_snapshot(vote, Snapshot { meta, snapshot })
            .await
            .map_err(Refusal::from_transient)
    }

    /// A candidate votes for itself, so the cold-start rule applies to its own log too.
    pub(super) fn check_candidacy(&self) -> Result<(), Refusal> {
        if (self.store.is_damaged() || self.store.activity.is_slow())
            && self.leader_seen_at.lock().elapsed() < DAMAGED_ELECTION_DELAY
        {
            return Err(Refusal::from_transient("the replica is damaged or slow"));
        }
        self.check_candidate_log(self.get_last_log_id())
    }

    fn check_candidate_log(&self, last_log_id: Option<LogId>) -> Result<(), Refusal> {
        if last_log_id < self.best_log_id {
            return Err(Refusal::from_transient(
                "the candidate's log is behind the best one reported at cold start",
            ));
        }
        Ok(())
    }

    fn get_last_log_id(&self) -> Option<LogId> {
        self.raft.data_metrics().borrow_watched().last_log
    }

    fn record_leader_contact(&self) {
        *self.leader_seen_at.lock() = Instant::now();
    }
}

fn build_superseded_error(transfer_id: u64) -> Refusal {
    Refusal::Unavailable(format!("snapshot transfer {transfer_id} was superseded"))
}
