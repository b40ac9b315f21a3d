//! Carries the positions of the shards to the `cluster` group, and compares the shards with them.

use std::collections::BTreeMap;

use clast_rpc::FormatVersion;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;

use super::{MetadataClient, Result, Transport};
use crate::ShardPosition;
use crate::catalog::position::GetPosition;
use crate::cluster::shard_positions::{ListShardPositions, RecordShardPositions, ShardPositions};

#[derive(Clone, Copy, Default)]
struct KnownPosition {
    /// The latest position that the shard or the `cluster` group has reported to this process.
    latest: ShardPosition,
    /// The latest position that the `cluster` group is known to have.
    recorded: ShardPosition,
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
        self.0.lock().get(&shard).map(|entry| entry.latest)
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
        if self.transport.get_active_format() < FormatVersion::V16 {
            return Ok(None);
        }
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

    async fn compare_shard(&self, shard: u32) -> Result<Option<String>> {
        // It must precede the linearizable read, which then has at least this position.
        let expected = self.positions.get_position(shard).unwrap_or_default();
        let position = self.query_shard(shard, GetPosition {}).await?;
        self.positions.add_position(shard, position);
        Ok(position.is_behind(expected).then(|| {
            format!(
                "shard catalog-{shard} has {} of the {} changes that it once had",
                position.change_count, expected.change_count
            )
        }))
    }
}
