//! Carries the positions of the shards to the `cluster` group, and compares the shards with them.
//!
//! A restore from a backup ends the leadership of a shard. So a process compares a shard under each
//! leadership before it sends requests there, and the leader refuses a request that names another.

use std::collections::BTreeMap;

use bytes::Bytes;
use clast_raft::{GroupId, LeadershipId, Reply, RequestKind};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;

use super::{MetadataClient, Result, Transport, call_group, decode_response, encode_request};
use crate::catalog::CatalogQuery;
use crate::catalog::position::GetPosition;
use crate::cluster::shard_positions::{ListShardPositions, RecordShardPositions, ShardPositions};
use crate::request::Query;
use crate::{MetadataError, Rejection, ShardPosition};

const MAX_LEADERSHIP_CHANGE_COUNT: usize = 4;

#[derive(Clone, Copy, Default)]
struct KnownPosition {
    /// The latest position that the shard or the `cluster` group has reported to this process.
    latest: ShardPosition,
    /// The latest position that the `cluster` group is known to have.
    recorded: ShardPosition,
    /// The last leadership under which the shard was found to lack no change.
    leadership: LeadershipId,
}

/// What a process knows of the position of each shard.
#[derive(Default)]
pub(super) struct KnownPositions(Mutex<BTreeMap<u32, KnownPosition>>);

impl KnownPositions {
    /// Ignores the position of a shard that has counted no change, as in every earlier format.
    pub(super) fn add_position(&self, shard: u32, position: ShardPosition) {
        if position.change_count > 0 {
            let mut entries = self.0.lock();
            let entry = entries.entry(shard).or_default();
            entry.latest = entry.latest.max(position);
        }
    }

    pub(super) fn add_recorded_positions(&self, positions: ShardPositions) {
        let mut entries = self.0.lock();
        for (shard, position) in positions {
            let entry = entries.entry(shard).or_default();
            entry.latest = entry.latest.max(position);
            entry.recorded = entry.recorded.max(position);
        }
    }

    pub(super) fn get_position(&self, shard: u32) -> Option<ShardPosition> {
        let position = self.0.lock().get(&shard).map(|entry| entry.latest);
        position.filter(|position| position.change_count > 0)
    }

    pub(super) fn list_unrecorded_positions(&self) -> ShardPositions {
        (self.0.lock().iter())
            .filter(|(_, entry)| entry.latest > entry.recorded)
            .map(|(&shard, entry)| (shard, entry.latest))
            .collect()
    }
}

impl<T: Transport> MetadataClient<T> {
    /// Returns a description of the proof that one of `shards` has lost changes, if there is one.
    /// Without a proof, it fails if one of them does not answer.
    pub async fn find_outdated_shard(
        &self,
        shards: impl IntoIterator<Item = u32>,
    ) -> Result<Option<String>> {
        let recorded = self.query_cluster(ListShardPositions {}).await?;
        self.positions.add_recorded_positions(recorded);
        let mut comparisons =
            FuturesUnordered::from_iter(shards.into_iter().map(|shard| self.compare_shard(shard)));
        let mut result = Ok(None);
        while let Some(comparison) = comparisons.next().await {
            match comparison {
                Ok(None) => {}
                Ok(proof) => return Ok(proof),
                Err(error) => result = Err(error),
            }
        }
        result
    }

    /// Reports the positions that no commit of a manifest copy has carried to the `cluster` group.
    pub async fn record_shard_positions(&self) -> Result<()> {
        let positions = self.positions.list_unrecorded_positions();
        if positions.is_empty() {
            return Ok(());
        }
        self.propose_to_cluster(RecordShardPositions { positions })
            .await
    }

    /// Sends `body` to `shard`, unless that has lost changes.
    pub(super) async fn call_shard(
        &self,
        shard: u32,
        kind: RequestKind,
        body: Bytes,
    ) -> Result<Reply> {
        let group = GroupId::Catalog(shard);
        // A recovery makes its own comparison.
        if self.is_for_recovery {
            return Ok(call_group(&self.transport, group, kind, body).await?);
        }
        for _ in 0..MAX_LEADERSHIP_CHANGE_COUNT {
            let leadership = self.positions.0.lock().entry(shard).or_default().leadership;
            let call =
                (self.transport).call_under_leadership(group, kind, body.clone(), leadership);
            match call.await? {
                Ok(reply) => return Ok(reply),
                Err(current) => self.verify_leadership(shard, current).await?,
            }
        }
        Err(MetadataError::Unavailable(format!(
            "the leader of group {group} keeps changing"
        )))
    }

    /// Records `leadership` if it is still that of `shard`. Fails if the shard has lost changes.
    async fn verify_leadership(&self, shard: u32, leadership: LeadershipId) -> Result<()> {
        let recorded = self.query_cluster(ListShardPositions {}).await?;
        self.positions.add_recorded_positions(recorded);
        let expected = self.positions.get_position(shard).unwrap_or_default();
        let (group, query) = (
            GroupId::Catalog(shard),
            encode_request::<CatalogQuery>(GetPosition {}),
        );
        let call =
            (self.transport).call_under_leadership(group, RequestKind::Query, query, leadership);
        if let Ok(reply) = call.await? {
            if decode_response::<ShardPosition>(&reply)?.is_behind(expected) {
                return Err(MetadataError::Unavailable(
                    Rejection::OutdatedShard.to_string(),
                ));
            }
            self.positions.0.lock().entry(shard).or_default().leadership = leadership;
        }
        Ok(())
    }

    /// Queries `shard` even if it has lost changes, or if `cluster` is unavailable.
    pub(super) async fn query_unverified_shard<Q: Query + Into<CatalogQuery>>(
        &self,
        shard: u32,
        query: Q,
    ) -> Result<Q::Response> {
        let query = encode_request::<CatalogQuery>(query);
        decode_response(&self.transport.query(GroupId::Catalog(shard), query).await?)
    }

    async fn compare_shard(&self, shard: u32) -> Result<Option<String>> {
        // It must precede the linearizable read, which then has at least this position.
        let expected = self.positions.get_position(shard).unwrap_or_default();
        let position = self.query_unverified_shard(shard, GetPosition {}).await?;
        self.positions.add_position(shard, position);
        Ok(position.is_behind(expected).then(|| {
            format!(
                "shard catalog-{shard} has {} of the {} changes that it once had",
                position.change_count, expected.change_count
            )
        }))
    }
}
