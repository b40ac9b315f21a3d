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
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BucketSizeReport {
    /// The name of the bucket.
    pub bucket: String,
    /// The number and size of its objects.
    #[serde(flatten)]
    pub totals: BucketTotals,
    /// False while the keys of earlier formats are being counted. `totals` is then a lower bound.
    pub is_complete: bool,
    /// The bytes of its open multipart uploads, and of the keys that are being published.
    #[serde(default)]
    pub unfinished_size: u64,
    /// The limit of `size` plus `unfinished_size`.
    #[serde(default)]
    pub quota: Option<u64>,
}

impl BucketSizeReport {
    /// Returns the bytes that count toward the quota.
    pub fn get_used_bytes(&self) -> u64 {
        self.totals.size.saturating_add(self.unfinished_size)
    }

    /// Returns the used share of the quota, rounded down, if the bucket has one.
    pub fn compute_quota_percent(&self) -> Option<u64> {
        let percent = (100 * u128::from(self.get_used_bytes())).checked_div(self.quota?.into());
        Some(percent.unwrap_or(100) as u64)
    }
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
            let unfinished_sizes =
                (shards.iter()).filter_map(|shard| shard.unfinished_sizes.get(&bucket.name));
            BucketSizeReport {
                bucket: bucket.name.clone(),
                totals,
                is_complete,
                unfinished_size: unfinished_sizes.sum(),
                quota: bucket.quota,
            }
        });
        Ok(reports.collect())
    }

    /// Reports the buckets that have a quota. Without any, it reads nothing.
    pub(crate) async fn list_quotas(&self) -> Result<Vec<BucketSizeReport>, MetadataError> {
        if (self.cluster.get_view().buckets()).all(|bucket| bucket.quota.is_none()) {
            return Ok(Vec::new());
        }
        let mut reports = self.list_sizes().await?;
        reports.retain(|report| report.quota.is_some());
        Ok(reports)
    }

    /// Returns the totals of each shard, and whether all are complete.
    async fn read_shards(&self) -> Result<(Vec<ShardTotals>, bool), MetadataError> {
        let shards = self.metadata.list_totals(None).await?;
        let is_complete = shards.iter().all(|shard| shard.cursor == TotalsCursor::End);
        self.is_complete.store(is_complete, Ordering::Relaxed);
        Ok((shards, is_complete))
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
