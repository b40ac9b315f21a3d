//! openraft's network over clast-rpc. It also records which members fail to answer, and why.

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::{Duration, Instant};

use clast_rpc::{CallError, FormatVersion, Method};
use futures::Stream;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::{RPCOption, stream_append_sequential};
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::type_config::alias::SnapshotOf;
use openraft::{RaftNetworkFactory, RaftNetworkV2};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::append_stream::{AppendStream, Deliveries, Follower};
use crate::GroupId;
use crate::peers::Peers;
use crate::protocol::{Addressed, CatchUp, InstallSnapshot, Refusal, RequestVote, SnapshotChunk};
use crate::storage::{SnapshotData, SnapshotReader, Store};
use crate::types::{Member, ReplicaId, SnapshotMeta, TypeConfig, Vote, collect_voters};

/// Replaces openraft's deadline of one heartbeat interval, which a slow fsync exceeds.
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(10);
/// Short, because the next heartbeat to a member waits for the previous one.
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(3);
const SNAPSHOT_MESSAGE_TIMEOUT: Duration = Duration::from_secs(60);

/// The members whose most recent call failed.
pub(crate) type Failures = Mutex<HashMap<ReplicaId, Failure>>;

#[derive(Clone, Copy)]
pub(crate) struct Failure {
    /// The time of the first of the consecutive failures.
    pub since: Instant,
    /// Whether the node answered, but no longer runs this ID.
    pub has_restarted: bool,
}

#[derive(Clone)]
pub(super) struct Network {
    pub group: GroupId,
    pub peers: Arc<Peers>,
    pub store: Arc<Store>,
    pub failures: Arc<Failures>,
    pub deliveries: Arc<Deliveries>,
    /// The vote of the last append that a member answered with a higher, uncommitted vote.
    pub rejected_vote: watch::Sender<Option<Vote>>,
}

impl RaftNetworkFactory<TypeConfig> for Network {
    type Network = MemberClient;

    async fn new_client(&mut self, target: ReplicaId, member: &Member) -> MemberClient {
        MemberClient {
            network: self.clone(),
            target,
            member: member.clone(),
            follower: Follower::new(self.deliveries.clone(), target),
        }
    }
}

pub(super) struct MemberClient {
    network: Network,
    target: ReplicaId,
    member: Member,
    follower: Follower,
}

impl MemberClient {
    async fn send_message<T>(
        &self,
        message: T,
        timeout: Duration,
    ) -> Result<<Addressed<T> as Method>::Response, Unreachable<TypeConfig>>
    where
        Addressed<T>: Method<Error = Refusal>,
    {
        let request = Addressed {
            group: self.network.group,
            target: self.target,
            message,
        };
        let result = self
            .network
            .peers
            .call_member(&self.member, &request, timeout)
            .await;
        let mut failures = self.network.failures.lock();
        let previous = failures.remove(&self.target);
        result.map_err(|error| {
            let since = previous.map_or_else(Instant::now, |failure| failure.since);
            let has_restarted = matches!(error, CallError::Remote(Refusal::UnknownReplica));
            failures.insert(
                self.target,
                Failure {
                    since,
                    has_restarted,
                },
            );
            Unreachable::from_string(format!("{}: {error}", self.member.name))
        })
    }

    async fn request_vote(
        &self,
        request: VoteRequest<TypeConfig>,
        is_pre_vote: bool,
    ) -> RpcResult<VoteResponse<TypeConfig>> {
        let message = RequestVote {
            request,
            is_pre_vote,
        };
        Ok(self.send_message(message, MESSAGE_TIMEOUT).await?)
    }

    /// Lists the responsive followers in the member's site.
    fn list_site_followers(&self, leader_id: ReplicaId, meta: &SnapshotMeta) -> Vec<Member> {
        let mut followers = collect_voters(&meta.last_membership);
        followers.retain(|id, voter| {
            *id != leader_id
                && voter.site == self.member.site
                && voter.name != self.member.name
                && !self.network.failures.lock().contains_key(id)
        });
        let mut sources = Vec::from_iter(followers.into_values());
        // Different members prefer different sources.
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        sources.sort_by_key(|source| hasher.hash_one((&self.member.name, &source.name)));
        sources
    }

    /// Makes the member copy from other replicas, until it has applied the last entry of `meta`.
    async fn request_copy(
        &self,
        vote: Vote,
        meta: SnapshotMeta,
    ) -> Result<SnapshotResponse<TypeConfig>, Unreachable<TypeConfig>> {
        let log_id = (meta.last_log_id)
            .ok_or_else(|| Unreachable::from_string("the snapshot has no entry"))?;
        let leader_id = vote.leader_id.node_id;
        let leader = (meta.last_membership.get_node(&leader_id))
            .ok_or_else(|| Unreachable::from_string("the applied membership lacks the leader"))?;
        loop {
            let mut sources = self.list_site_followers(leader_id, &meta);
            sources.push(leader.clone());
            let request = CatchUp {
                vote,
                log_id,
                sources,
            };
            if let Some(vote) = self.send_message(request, SNAPSHOT_MESSAGE_TIMEOUT).await? {
                return Ok(SnapshotResponse::new(vote));
            }
        }
    }

    async fn send_snapshot(
        &self,
        vote: Vote,
        snapshot: SnapshotOf<TypeConfig, SnapshotData>,
    ) -> Result<SnapshotResponse<TypeConfig>, Unreachable<TypeConfig>> {
        let SnapshotData::View(view) = snapshot.snapshot else {
            return Err(Unreachable::from_string(
                "a snapshot must be installed before it is sent",
            ));
        };
        let mut reader = SnapshotReader::start(self.network.store.clone(), view);
        let transfer_id = rand::random();
        let mut sequence = 0;
        loop {
            let rows = reader
                .read_chunk()
                .await
                .map_err(Unreachable::from_string)?;
            if rows.is_empty() {
                break;
            }
            self.send_message(
                SnapshotChunk {
                    transfer_id,
                    sequence,
                    rows,
                },
                SNAPSHOT_MESSAGE_TIMEOUT,
            )
            .await?;
            sequence += 1;
        }
        tracing::info!(group = %self.network.group, node = self.member.name, chunk_count = sequence, "sent a snapshot");
        let request = InstallSnapshot {
            transfer_id,
            chunk_count: sequence,
            vote,
            meta: snapshot.meta,
        };
        self.send_message(request, SNAPSHOT_MESSAGE_TIMEOUT).await
    }
}

type RpcResult<T> = Result<T, RPCError<TypeConfig>>;

impl RaftNetworkV2<TypeConfig> for MemberClient {
    type SnapshotData = SnapshotData;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<TypeConfig>,
        _: RPCOption,
    ) -> RpcResult<AppendResult<TypeConfig>> {
        let timeout = if request.entries.is_empty() {
            HEARTBEAT_TIMEOUT
        } else {
            MESSAGE_TIMEOUT
        };
        let leader_vote = request.vote;
        let result = self.send_message(request, timeout).await?;
        let result: AppendResult<TypeConfig> = result.map_err(Into::into);
        if matches!(result, Err(AppendError::HigherVote(vote)) if !vote.committed) {
            self.network.rejected_vote.send_replace(Some(leader_vote));
        }
        Ok(result)
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        option: RPCOption,
    ) -> BoxFuture<'s, RpcResult<BoxStream<'s, RpcResult<AppendResult<TypeConfig>>>>>
    where
        S: Stream<Item = AppendEntriesRequest<TypeConfig>> + Send + Unpin + 'static,
    {
        let requests = AppendStream::wrap_requests(requests, self.follower.clone());
        stream_append_sequential(self, Box::pin(requests), option)
    }

    async fn vote(
        &mut self,
        request: VoteRequest<TypeConfig>,
        _: RPCOption,
    ) -> RpcResult<VoteResponse<TypeConfig>> {
        self.request_vote(request, false).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<TypeConfig>,
        _: RPCOption,
    ) -> RpcResult<VoteResponse<TypeConfig>> {
        self.request_vote(request, true).await
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<TypeConfig>,
        _: RPCOption,
    ) -> RpcResult<TransferLeaderResponse<TypeConfig>> {
        #[cfg(feature = "fault-injection")]
        if clast_faults::is_fault_set("drop_leadership_transfers") {
            return Err(Unreachable::from_string("injected loss of a transfer").into());
        }
        Ok(self.send_message(request, MESSAGE_TIMEOUT).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<TypeConfig, SnapshotData>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<TypeConfig>, StreamingError<TypeConfig>> {
        let transfer = async {
            if self.network.peers.rpc.get_active_format() < FormatVersion::REPLICA_EXPORTS {
                return self.send_snapshot(vote, snapshot).await;
            }
            // The view would keep every later memtable in memory.
            drop(snapshot.snapshot);
            self.request_copy(vote, snapshot.meta).await
        };
        tokio::select! {
            closed = cancel => Err(closed.into()),
            result = transfer => Ok(result?),
        }
    }
}
