//! Reads the state machines of all groups at one instant, without the network.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use clast_metadata::{
    ClusterView, ClusterWatcher, FileName, KeyState, MetadataClient, MetadataError, Transport,
};
use clast_raft::simulation::SimulatedGroups;
use clast_raft::{GroupId, RaftError, Reply};
use clast_rpc::{FormatVersion, Identity};
use futures::FutureExt;

use crate::requests::BUCKET;

/// Its reads fail while their group is lost, or closed for a recovery.
pub struct Observer(MetadataClient<DirectTransport>);

impl Observer {
    pub fn new(groups: Arc<SimulatedGroups>, identity: Identity) -> Self {
        Self(MetadataClient::new(DirectTransport { groups, identity }))
    }

    pub fn load_view(&self) -> Result<Arc<ClusterView>, MetadataError> {
        Ok(complete_now(ClusterWatcher::start(self.0.clone()))?.get_view())
    }

    /// Returns the latest version of `key`, which may be pending.
    pub fn load_key(&self, key: &str) -> Result<Option<KeyState>, MetadataError> {
        complete_now(self.0.get_key_state(FileName::new(BUCKET, key)))
    }
}

fn complete_now<T>(query: impl Future<Output = T>) -> T {
    (tokio::task::unconstrained(query).now_or_never()).expect("a direct query never waits")
}

#[derive(Clone)]
struct DirectTransport {
    groups: Arc<SimulatedGroups>,
    identity: Identity,
}

impl Transport for DirectTransport {
    fn get_catalog_shard_count(&self) -> u32 {
        self.groups.list_groups().len() as u32 - 1
    }

    fn get_active_format(&self) -> FormatVersion {
        FormatVersion::LATEST
    }

    async fn propose(&self, _: GroupId, _: Bytes) -> Result<Reply, RaftError> {
        Err(RaftError::Rejected("the observer is read-only".to_owned()))
    }

    async fn query(&self, group: GroupId, query: Bytes) -> Result<Reply, RaftError> {
        if self.groups.get_leader(group).is_none() {
            return Err(RaftError::Unavailable {
                group,
                reason: "it has no leader".to_owned(),
            });
        }
        (self.groups.run_query(group, &self.identity, &query))
            .map_err(|error| RaftError::Rejected(error.to_string()))
    }

    async fn query_committed(&self, group: GroupId, query: Bytes) -> Result<Reply, RaftError> {
        self.query(group, query).await
    }

    async fn watch(
        &self,
        group: GroupId,
        _: u64,
        _: Duration,
        query: Bytes,
    ) -> Result<Reply, RaftError> {
        self.query(group, query).await
    }
}
