//! Reports the totals of buckets, and adds the keys of earlier formats to them.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use clast_metadata::{
    BucketTotals, ClusterWatcher, MetadataClient, MetadataError, ShardTotals, TotalsCursor,
};
use clast_planner::{GatewayId, rendezvous};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

/// Leaves most of a shard's time to uploads.
const COUNT_STEP_INTERVAL: Duration = Duration::from_millis(50);

/// The objects of one bucket.
#[derive(Debug, Serialize, Deserialize)]
pub struct BucketSizeReport {
    /// The name of the bucket.
    pub bucket: String,
    /// The number and size of its objects.
    #[serde(flatten)]
    pub totals: BucketTotals,
    /// False while the keys of earlier formats are being counted. `totals` is then a lower bound.
    pub is_complete: bool,
}

/// Reads and completes the bucket totals of the catalog shards.
pub struct BucketCounter {
    metadata: MetadataClient,
    cluster: ClusterWatcher,
    /// Whether the last read found every shard complete. A recovery can reset a shard.
    is_complete: AtomicBool,
}

impl BucketCounter {
    pub(super) fn new(metadata: MetadataClient, cluster: ClusterWatcher) -> Self {
        Self {
            metadata,
            cluster,
            is_complete: AtomicBool::new(false),
        }
    }

    /// Reports every bucket in name order. The result is linearizable.
    pub async fn list_sizes(&self) -> Result<Vec<BucketSizeReport>, MetadataError> {
        let (view, (shards, is_complete)) =
            tokio::try_join!(self.cluster.refresh(), self.read_shards())?;
        let reports = view.buckets().map(|bucket| {
            let mut totals = BucketTotals::default();
            (shards.iter())
                .filter_map(|shard| shard.buckets.get(&bucket.name))
                .for_each(|&shard_totals| totals.add_totals(shard_totals));
            BucketSizeReport {
                bucket: bucket.name.clone(),
                totals,
                is_complete,
            }
        });
        Ok(reports.collect())
    }

    /// Returns the totals of each shard, and whether all are complete.
    async fn read_shards(&self) -> Result<(Vec<ShardTotals>, bool), MetadataError> {
        let shards = 0..self.metadata.raft().get_catalog_shard_count();
        let shards = try_join_all(shards.map(|shard| self.read_shard(shard))).await?;
        let is_complete = shards.iter().all(|shard| shard.cursor == TotalsCursor::End);
        self.is_complete.store(is_complete, Ordering::Relaxed);
        Ok((shards, is_complete))
    }

    /// Takes the first step of the count if necessary, which completes a small shard.
    async fn read_shard(&self, shard: u32) -> Result<ShardTotals, MetadataError> {
        let totals = self.metadata.get_totals(shard).await?;
        if totals.cursor != TotalsCursor::Start {
            return Ok(totals);
        }
        self.metadata.advance_totals(shard, totals.cursor).await?;
        self.metadata.get_totals(shard).await
    }

    /// Completes the totals of the shards that rendezvous hashing assigns to `gateway`.
    pub(super) async fn count_earlier_keys(&self, gateway: GatewayId) -> Result<(), MetadataError> {
        if self.is_complete.load(Ordering::Relaxed) {
            return Ok(());
        }
        let (shards, _) = self.read_shards().await?;
        let counts = (0..).zip(shards).map(|(shard, totals)| async move {
            let mut cursor = totals.cursor;
            while cursor != TotalsCursor::End && self.is_assigned(shard, gateway) {
                cursor = self.metadata.advance_totals(shard, cursor).await?;
                tokio::time::sleep(COUNT_STEP_INTERVAL).await;
            }
            Ok(())
        });
        try_join_all(counts).await.map(drop)
    }

    fn is_assigned(&self, shard: u32, gateway: GatewayId) -> bool {
        let view = self.cluster.get_view();
        rendezvous::select_gateways(shard.into(), view.live_gateways(), 1) == [gateway]
    }
}
