//! The client of the Raft groups: sends requests to leaders and retries through failovers.

mod confirmation;
mod discovery;
mod failed_queries;
mod followers;
mod history;
mod lineage;
mod peer_cache;
pub(crate) mod reachability;
pub(crate) mod relay;
pub(crate) mod restore;
mod running_node;
pub(crate) mod voters;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use clast_common::retry::sleep_with_jitter;
use clast_rpc::{Bundle, CallError, FormatVersion};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::fences::Fences;
use crate::peers::Peers;
use crate::protocol::{Execute, Operation, Refusal};
use crate::{GroupId, LeadershipId};
use discovery::Discovery;
use failed_queries::FailedQueries;
use followers::FollowerSelector;
use relay::LeaderRoute;

/// The largest command that a group accepts, in bytes.
pub const MAX_COMMAND_LENGTH: usize = 16 << 20;

/// Covers a leader failover on a loaded machine.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(8);
/// Replaces `REQUEST_TIMEOUT` once a group has been without a leader for that long.
const OUTAGE_REQUEST_TIMEOUT: Duration = Duration::from_millis(1500);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// How often the leader of a group in use is confirmed, which also refreshes the known voters.
const MAX_ROUTE_AGE: Duration = Duration::from_secs(10);
/// How often a pending request checks whether another node has become the leader.
const LEADER_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const DESCRIBE_TIMEOUT: Duration = Duration::from_secs(3);

/// A state machine's response.
#[derive(Clone, Debug)]
pub struct Reply {
    /// The log index of the command, or of the last entry that the query saw.
    pub applied_index: u64,
    /// The bytes that the state machine returned.
    pub body: Bytes,
}

/// What [`RaftClient::call_under_leadership`] does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestKind {
    /// See [`RaftClient::propose`].
    Command,
    /// See [`RaftClient::query`].
    Query,
}

/// The leader and voters of a group, by node name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupDescription {
    /// The group described.
    pub group: GroupId,
    /// `None` if no leader with a quorum was found.
    pub leader: Option<String>,
    /// The voters that a leader last reported, in name order.
    pub voters: Vec<String>,
}

/// Why a request to a group failed.
#[derive(Clone, Debug, thiserror::Error)]
pub enum RaftError {
    /// No leader answered in time. A proposed command may or may not have been applied.
    #[error("Raft group {group} is unavailable: {reason}")]
    Unavailable {
        /// The group that was called.
        group: GroupId,
        /// The last failure.
        reason: String,
    },
    /// The request is malformed or its caller is not authorized.
    #[error("request rejected: {0}")]
    Rejected(String),
}

/// Calls the Raft groups of one cluster. Clones share their routes.
#[derive(Clone)]
pub struct RaftClient {
    pub(crate) discovery: Arc<Discovery>,
    failed_queries: Arc<FailedQueries>,
    followers: Arc<FollowerSelector>,
    catalog_shard_count: u32,
}

impl RaftClient {
    /// Creates a gateway's client. The file `peer_cache` keeps the addresses of the cluster group's
    /// voters, so that a restarted process finds the cluster when all `seeds` are gone.
    pub fn new(
        rpc: clast_rpc::Client,
        bundle: &Bundle,
        seeds: Vec<SocketAddr>,
        peer_cache: Option<PathBuf>,
    ) -> Self {
        let fence_path = peer_cache
            .as_ref()
            .map(|path| path.with_added_extension("fences"));
        let peers = Peers::new(rpc, Fences::load(bundle, fence_path), seeds, None);
        Self::with_peers(Arc::new(peers), bundle, peer_cache)
    }

    pub(crate) fn with_peers(
        peers: Arc<Peers>,
        bundle: &Bundle,
        peer_cache: Option<PathBuf>,
    ) -> Self {
        Self {
            discovery: Arc::new(Discovery::new(peers, bundle, peer_cache)),
            failed_queries: Arc::default(),
            followers: Arc::new(FollowerSelector::new(bundle.identity().site.clone())),
            catalog_shard_count: bundle.parameters().catalog_shard_count,
        }
    }

    /// Returns the number of catalog shards.
    pub fn get_catalog_shard_count(&self) -> u32 {
        self.catalog_shard_count
    }

    /// Returns the format version that this process knows to be active. A group reaches it before
    /// it executes a later command or linearizable query of this client.
    pub fn get_active_format(&self) -> FormatVersion {
        self.discovery.peers.rpc.get_active_format()
    }

    /// Commits and applies `command`. A retry after a failover may apply it twice.
    pub async fn propose(&self, group: GroupId, command: Bytes) -> Result<Reply, RaftError> {
        check_command_length(&command).map_err(RaftError::Rejected)?;
        self.execute_operation(group, Operation::Propose, command)
            .await
    }

    /// Answers `query` from a state that includes every command acknowledged before the call.
    pub async fn query(&self, group: GroupId, query: Bytes) -> Result<Reply, RaftError> {
        self.execute_operation(group, Operation::Query, query).await
    }

    /// Executes `body` only under `leadership`, and otherwise returns the current leadership. An earlier
    /// attempt may then have applied a command.
    pub async fn call_under_leadership(
        &self,
        group: GroupId,
        kind: RequestKind,
        body: Bytes,
        leadership: LeadershipId,
    ) -> Result<Result<Reply, LeadershipId>, RaftError> {
        let operation = match kind {
            RequestKind::Command => {
                check_command_length(&body).map_err(RaftError::Rejected)?;
                Operation::Propose
            }
            RequestKind::Query => Operation::Query,
        };
        self.retry_operation(group, operation, body, Some(leadership))
            .await
    }

    /// Answers `query` from committed but possibly stale state, without a quorum round.
    pub async fn query_committed(&self, group: GroupId, query: Bytes) -> Result<Reply, RaftError> {
        self.watch(group, 0, Duration::ZERO, query).await
    }

    /// Waits until the applied index exceeds `after_index` or `wait` elapses, then answers `query`
    /// from a state that is no older than `after_index`.
    pub async fn watch(
        &self,
        group: GroupId,
        after_index: u64,
        wait: Duration,
        query: Bytes,
    ) -> Result<Reply, RaftError> {
        self.execute_operation(group, Operation::Watch { after_index, wait }, query)
            .await
    }

    /// Describes every group, after waiting up to `DESCRIBE_TIMEOUT` for an election.
    pub async fn describe_groups(&self) -> Vec<GroupDescription> {
        join_all(self.list_groups().map(|group| async move {
            let search = async {
                loop {
                    match self.discovery.find_route(group, Duration::ZERO).await {
                        Some(leader) => return leader,
                        None => sleep(RETRY_INTERVAL).await,
                    }
                }
            };
            let leader = timeout(DESCRIBE_TIMEOUT, search).await.ok();
            let voters = self.discovery.list_voters(group);
            GroupDescription {
                group,
                leader: leader
                    .and_then(|route| route.leader.name)
                    .map(|name| name.to_string()),
                voters: voters.into_iter().map(|voter| voter.name).collect(),
            }
        }))
        .await
    }

    pub(crate) fn list_catalog_groups(&self) -> impl Iterator<Item = GroupId> + use<> {
        (0..self.catalog_shard_count).map(GroupId::Catalog)
    }

    pub(crate) async fn execute_operation(
        &self,
        group: GroupId,
        operation: Operation,
        body: Bytes,
    ) -> Result<Reply, RaftError> {
        let result = self.retry_operation(group, operation, body, None).await?;
        result.map_err(|leadership| RaftError::Unavailable {
            group,
            reason: Refusal::OtherLeadership(leadership).to_string(),
        })
    }

    async fn retry_operation(
        &self,
        group: GroupId,
        operation: Operation,
        body: Bytes,
        leadership: Option<LeadershipId>,
    ) -> Result<Result<Reply, LeadershipId>, RaftError> {
        let wait = match operation {
            Operation::Watch { wait, .. } => wait,
            _ => Duration::ZERO,
        };
        let mut request = Execute {
            group,
            operation,
            recovery_epoch: None,
            leadership,
        };
        let start = Instant::now();
        let deadline = start + REQUEST_TIMEOUT;
        let mut last_error = None;
        while let Ok(leader) =
            timeout_at(deadline, self.discovery.find_route(group, MAX_ROUTE_AGE)).await
        {
            if let Some(leader) = leader {
                let history = self.discovery.get_history(group);
                request.recovery_epoch = history.map(|history| history.recovery_epoch);
                match self
                    .call_leader(&leader, &request, body.clone(), deadline + wait)
                    .await
                {
                    Ok(reply) => return Ok(Ok(reply)),
                    Err(Refusal::OtherLeadership(current)) => return Ok(Err(current)),
                    Err(Refusal::Rejected(reason)) => return Err(RaftError::Rejected(reason)),
                    Err(Refusal::Storage(reason)) => {
                        return Err(RaftError::Unavailable { group, reason });
                    }
                    Err(error) => last_error = Some(format!("leader {leader}: {error}")),
                }
                self.discovery.forget_route(group, &leader);
            }
            let is_outage = self.discovery.get_leaderless_duration(group) > REQUEST_TIMEOUT;
            if start.elapsed()
                >= if is_outage {
                    OUTAGE_REQUEST_TIMEOUT
                } else {
                    REQUEST_TIMEOUT
                }
            {
                break;
            }
            sleep_with_jitter(RETRY_INTERVAL).await;
        }
        let reason = last_error.unwrap_or_else(|| "no leader with a quorum was found".to_owned());
        Err(RaftError::Unavailable { group, reason })
    }

    /// Waits for a slow leader until `deadline`, but abandons one that has been replaced or that
    /// is now reached in another way.
    async fn call_leader(
        &self,
        leader: &LeaderRoute,
        request: &Execute,
        body: Bytes,
        deadline: Instant,
    ) -> Result<Reply, Refusal> {
        let wait_for_other_leader = async {
            loop {
                sleep(LEADER_CHECK_INTERVAL).await;
                let current = self
                    .discovery
                    .find_route(request.group, LEADER_CHECK_INTERVAL)
                    .await;
                if current.is_some_and(|current| current != *leader) {
                    break;
                }
            }
        };
        let (rpc, timeout) = (&self.discovery.peers.rpc, deadline - Instant::now());
        let call = leader.send_request(rpc, request, body.clone(), timeout);
        tokio::select! {
            result = call => match result {
                Ok((applied_index, body)) => Ok(Reply { applied_index, body }),
                Err(CallError::Remote(refusal)) => {
                    self.failed_queries.record_refusal(request, &body, &refusal);
                    Err(refusal)
                }
                Err(error) => Err(Refusal::from_transient(error)),
            },
            () = wait_for_other_leader => Err(Refusal::from_transient("the leader or the route to it changed")),
        }
    }
}

pub(crate) fn check_command_length(command: &[u8]) -> Result<(), String> {
    match command.len() {
        0..=MAX_COMMAND_LENGTH => Ok(()),
        length => Err(format!(
            "command length {length} exceeds the limit of {MAX_COMMAND_LENGTH} bytes"
        )),
    }
}
