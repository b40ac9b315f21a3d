//! Calls about usage, growth and bucket totals.

use std::ops::RangeInclusive;

use futures::future::try_join_all;

use super::{MetadataClient, Result, Transport};
use crate::catalog::totals::{AdvanceTotals, GetTotals};
use crate::catalog::usage::{ListUsage, USAGE_PAGE_LENGTH};
use crate::table::Key;
use crate::{DailyUsage, Day, GatewayRates, ShardTotals, SpaceSample, TotalsCursor, UsageBatch};

const USAGE_SHARD: u32 = 0;

impl<T: Transport> MetadataClient<T> {
    /// Adds `batch` to the daily sums, unless they include it.
    pub async fn record_usage(&self, batch: UsageBatch) -> Result<()> {
        self.propose_to_shard(USAGE_SHARD, batch).await
    }

    /// Passes each row of `days` to `consume_row`.
    pub async fn scan_usage(
        &self,
        days: RangeInclusive<Day>,
        mut consume_row: impl FnMut(DailyUsage),
    ) -> Result<()> {
        let (first_day, last_day) = days.into_inner();
        let mut next_start = Some(first_day.0.to_key_bytes());
        while let Some(start) = next_start {
            let query = ListUsage { start, last_day };
            let rows = self.query_shard(USAGE_SHARD, query).await?;
            next_start = (rows.get(USAGE_PAGE_LENGTH - 1))
                .map(|row| ((row.day.0, &row.key), 0_u8).to_key_bytes());
            rows.into_iter().for_each(&mut consume_row);
        }
        Ok(())
    }

    /// Stores `sample` if it is the first of its day, and returns the oldest of the last 30 days.
    pub async fn record_space(&self, sample: SpaceSample) -> Result<SpaceSample> {
        self.propose_to_shard(USAGE_SHARD, sample).await
    }

    /// Stores the `report` of a gateway, and returns the latest one of every other gateway.
    pub async fn exchange_rates(&self, report: GatewayRates) -> Result<Vec<GatewayRates>> {
        self.propose_to_shard(USAGE_SHARD, report).await
    }

    /// Returns the bucket totals of `shard`.
    pub async fn get_totals(&self, shard: u32) -> Result<ShardTotals> {
        self.query_shard(shard, GetTotals { bucket: None }).await
    }

    /// Returns the totals of every shard, for `bucket` or else for all buckets. Takes the first step of a
    /// count if necessary, which completes a small shard.
    pub async fn list_totals(&self, bucket: Option<&str>) -> Result<Vec<ShardTotals>> {
        let read_shard = |shard| async move {
            let build_query = || GetTotals {
                bucket: bucket.map(str::to_owned),
            };
            let totals = self.query_shard(shard, build_query()).await?;
            if totals.cursor != TotalsCursor::Start {
                return Ok(totals);
            }
            self.advance_totals(shard, totals.cursor).await?;
            self.query_shard(shard, build_query()).await
        };
        try_join_all((0..self.transport.get_catalog_shard_count()).map(read_shard)).await
    }

    /// Returns the bytes that count toward the quota of `bucket`.
    pub async fn get_bucket_usage(&self, bucket: &str) -> Result<u64> {
        let shards = self.list_totals(Some(bucket)).await?;
        let sizes = shards.iter().flat_map(|shard| {
            let published_size = shard.buckets.get(bucket).map(|totals| totals.size);
            [published_size, shard.unfinished_sizes.get(bucket).copied()]
        });
        Ok(sizes.flatten().fold(0, u64::saturating_add))
    }

    /// Adds more keys to the totals of `shard` if its cursor is `expected`, and returns its cursor.
    pub async fn advance_totals(&self, shard: u32, expected: TotalsCursor) -> Result<TotalsCursor> {
        self.propose_to_shard(shard, AdvanceTotals { expected })
            .await
    }
}
