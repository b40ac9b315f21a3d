//! The typed client of both state machines.

mod accounting;
mod announcements;
mod availability;
mod backfill;
mod catalog;
mod checkpoints;
mod cluster;
mod corrections;
mod digest_claims;
mod final_time;
mod health;
mod integrity;
mod membership;
mod positions;
mod publication;
mod recovery;
mod search_batch;
mod secondary;
mod staging;
mod superseded;
mod time_ranges;
mod tree_report;
mod unsettled_epochs;
mod volumes;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use bytes::Bytes;
use clast_raft::{GroupId, LeadershipId, RaftClient, RaftError, Reply, RequestKind};
use clast_rpc::{FormatVersion, encoding};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::availability::{IndexError, SpanLoader};
pub use self::recovery::encode_recovery_start;
pub use self::search_batch::SearchBatcher;
pub use self::tree_report::TreeReport;
use crate::request::{Command, check_format};
use crate::{MetadataError, Rejection};

pub(crate) type Result<T, E = MetadataError> = std::result::Result<T, E>;

/// Delivers encoded requests to the state machines: [`RaftClient`] in a cluster, local machines in
/// tests. A proposal may be applied more than once.
pub trait Transport: Send + Sync + 'static {
    /// Returns the number of catalog shards.
    fn get_catalog_shard_count(&self) -> u32;

    /// Returns the format version in which later commands are applied.
    fn get_active_format(&self) -> FormatVersion;

    /// Commits and applies `command`.
    fn propose(
        &self,
        group: GroupId,
        command: Bytes,
    ) -> impl Future<Output = Result<Reply, RaftError>> + Send;

    /// Executes `query` linearizably.
    fn query(
        &self,
        group: GroupId,
        query: Bytes,
    ) -> impl Future<Output = Result<Reply, RaftError>> + Send;

    /// See [`RaftClient::call_under_leadership`]. By default, a transport has no leaders.
    fn call_under_leadership(
        &self,
        group: GroupId,
        kind: RequestKind,
        body: Bytes,
        _leadership: LeadershipId,
    ) -> impl Future<Output = Result<Result<Reply, LeadershipId>, RaftError>> + Send {
        async move { call_group(self, group, kind, body).await.map(Ok) }
    }

    /// Executes `query` on committed state that may be stale.
    fn query_committed(
        &self,
        group: GroupId,
        query: Bytes,
    ) -> impl Future<Output = Result<Reply, RaftError>> + Send;

    /// Executes `query` once the applied index exceeds `after_index`, or after `timeout`.
    fn watch(
        &self,
        group: GroupId,
        after_index: u64,
        timeout: Duration,
        query: Bytes,
    ) -> impl Future<Output = Result<Reply, RaftError>> + Send;
}

impl Transport for RaftClient {
    fn get_catalog_shard_count(&self) -> u32 {
        self.get_catalog_shard_count()
    }

    fn get_active_format(&self) -> FormatVersion {
        self.get_active_format()
    }

    async fn propose(&self, group: GroupId, command: Bytes) -> Result<Reply, RaftError> {
        self.propose(group, command).await
    }

    async fn query(&self, group: GroupId, query: Bytes) -> Result<Reply, RaftError> {
        self.query(group, query).await
    }

    async fn call_under_leadership(
        &self,
        group: GroupId,
        kind: RequestKind,
        body: Bytes,
        leadership: LeadershipId,
    ) -> Result<Result<Reply, LeadershipId>, RaftError> {
        self.call_under_leadership(group, kind, body, leadership)
            .await
    }

    async fn query_committed(&self, group: GroupId, query: Bytes) -> Result<Reply, RaftError> {
        self.query_committed(group, query).await
    }

    async fn watch(
        &self,
        group: GroupId,
        after_index: u64,
        timeout: Duration,
        query: Bytes,
    ) -> Result<Reply, RaftError> {
        self.watch(group, after_index, timeout, query).await
    }
}

/// Calls the `cluster` group and the catalog shards. Reads are linearizable unless they say otherwise.
///
/// A method needs a gateway's certificate unless its documentation says otherwise.
#[derive(Clone)]
pub struct MetadataClient<T = RaftClient> {
    transport: T,
    renewal_count: Arc<AtomicU64>,
    page_queue: Arc<secondary::PageQueue>,
    positions: Arc<positions::KnownPositions>,
    /// Gets the pending changes that the responses to searches list.
    observed_changes: tokio::sync::broadcast::Sender<Arc<[crate::DatedChange]>>,
    is_for_recovery: bool,
}

impl<T: Transport> MetadataClient<T> {
    /// Creates a client. A process uses clones of one client, which share its lease renewal count.
    pub fn new(transport: T) -> Self {
        Self {
            page_queue: Arc::new(secondary::PageQueue::new(&transport)),
            transport,
            renewal_count: Arc::default(),
            positions: Arc::default(),
            observed_changes: tokio::sync::broadcast::Sender::new(
                announcements::MAX_OBSERVATION_COUNT,
            ),
            is_for_recovery: false,
        }
    }

    /// Returns the underlying client.
    pub fn raft(&self) -> &T {
        &self.transport
    }

    /// Fails with [`MetadataError::Unavailable`] unless `version` or a later one is active.
    pub fn require_format(&self, version: FormatVersion) -> Result<()> {
        check_format(version, self.transport.get_active_format())
            .map_err(MetadataError::Unavailable)
    }

    async fn propose_command<Envelope: Serialize, C: Command + Into<Envelope>>(
        &self,
        group: GroupId,
        command: C,
    ) -> Result<C::Response> {
        self.require_format(command.get_required_format())?;
        let command = encode_request::<Envelope>(command);
        decode_response(&match group {
            GroupId::Cluster => self.transport.propose(group, command).await?,
            GroupId::Catalog(shard) => {
                self.call_shard(shard, RequestKind::Command, command)
                    .await?
            }
        })
    }
}

async fn call_group(
    transport: &(impl Transport + ?Sized),
    group: GroupId,
    kind: RequestKind,
    body: Bytes,
) -> Result<Reply, RaftError> {
    match kind {
        RequestKind::Command => transport.propose(group, body).await,
        RequestKind::Query => transport.query(group, body).await,
    }
}

fn encode_request<Envelope: Serialize>(request: impl Into<Envelope>) -> Bytes {
    encoding::encode(&request.into()).into()
}

fn decode_response<Response: DeserializeOwned>(reply: &Reply) -> Result<Response> {
    let response: Result<Response, Rejection> = encoding::decode(&reply.body)
        .map_err(|error| MetadataError::Protocol(format!("malformed response: {error}")))?;
    response.map_err(|rejection| match rejection {
        Rejection::Recovering | Rejection::OutdatedShard | Rejection::UnindexedKey(_) => {
            MetadataError::Unavailable(rejection.to_string())
        }
        rejection => rejection.into(),
    })
}
