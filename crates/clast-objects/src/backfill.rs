//! Stores a manifest copy for every key that has no recorded one: those of format 1, and those for which
//! a recovery found none. The position is in the shard, so any gateway can continue.

use std::sync::Arc;
use std::time::{Duration, Instant};

use clast_metadata::{
    BackfillCursor, BackfillPage, BackfillProgress, BackfillState, ClusterSettings,
};
use clast_planner::Timestamp;
use clast_protocol::IoClass;
use clast_runtime::compute::run_job;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::time::sleep;

use crate::{ObjectError, Objects};

/// The least time between two warnings about one shard.
const WARNING_INTERVAL: Duration = Duration::from_secs(60);
/// How soon a wait for the rate limit notices a new rate.
const RATE_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The progress of the backfill in all shards.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BackfillReport {
    /// The number of shards that may have a key without a copy.
    pub unfinished_shard_count: usize,
    /// Whether an operator has paused the backfill.
    pub is_paused: bool,
    /// The keys that have been checked for a copy.
    pub examined_key_count: u64,
    /// Those of them that needed one.
    pub copied_key_count: u64,
    /// An estimate of the keys that are left to check, once all shards have been counted.
    pub remaining_key_count: Option<u64>,
    /// The recent rate of checks.
    pub keys_per_second: f64,
    /// The time that the remaining keys take at that rate.
    pub remaining_seconds: Option<u64>,
}

impl BackfillReport {
    fn new(states: &[BackfillState], settings: &ClusterSettings, now: Timestamp) -> Self {
        let mut report = Self {
            is_paused: settings.is_backfill_paused,
            ..Self::default()
        };
        for progress in states.iter().filter_map(|state| state.progress) {
            report.examined_key_count += progress.examined_key_count;
            report.copied_key_count += progress.copied_key_count;
        }
        let unfinished = (states.iter())
            .filter(|state| state.cursor != BackfillCursor::Finished)
            .map(|state| state.progress);
        report.unfinished_shard_count = unfinished.clone().count();
        report.remaining_key_count = (unfinished.clone())
            .map(|progress| {
                Some(
                    progress?
                        .total_key_count
                        .saturating_sub(progress?.examined_key_count),
                )
            })
            .sum();
        for progress in unfinished
            .flatten()
            .filter(|_| !settings.is_backfill_paused)
        {
            // The rate of a shard that makes no progress falls towards 0.
            let duration = (progress.page_duration)
                .max(now.saturating_duration_since(progress.updated_at))
                .max(Duration::from_millis(1));
            report.keys_per_second += progress.page_key_count as f64 / duration.as_secs_f64();
        }
        report.remaining_seconds = (report.remaining_key_count)
            .filter(|_| report.keys_per_second > 0.0)
            .map(|count| (count as f64 / report.keys_per_second).ceil() as u64);
        report
    }
}

impl Objects {
    /// Returns `None` if a shard does not answer.
    pub async fn describe_backfill(&self) -> Option<BackfillReport> {
        let metadata = &self.cluster.metadata;
        let shards = 0..metadata.raft().get_catalog_shard_count();
        let states = try_join_all(shards.map(|shard| metadata.get_backfill_state(shard)));
        let (states, view) = (states.await.ok()?, self.cluster.get_view());
        Some(BackfillReport::new(
            &states,
            view.settings(),
            Timestamp::now(),
        ))
    }

    /// Returns when the backfill of `shard` has finished. Only a recovery starts it again, and that also
    /// restarts the gateway. `lock` limits all shards to one page at a time.
    pub(crate) async fn run_backfill(self, shard: u32, lock: Arc<Mutex<()>>) {
        let mut warning_time: Option<Instant> = None;
        loop {
            self.wait_for_sweep(shard).await;
            match self.backfill_pages(shard, &lock).await {
                Ok(true) => break,
                Err(error)
                    if warning_time.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL) =>
                {
                    tracing::warn!(shard, %error, "the backfill of manifest copies will be retried");
                    warning_time = Some(Instant::now());
                }
                _ => {}
            }
        }
        tracing::info!(shard, "every key of the shard has a manifest copy");
    }

    fn may_backfill(&self, shard: u32) -> bool {
        self.maintains_shard(shard) && !self.cluster.get_view().settings().is_backfill_paused
    }

    /// Returns whether the backfill has finished.
    async fn backfill_pages(&self, shard: u32, lock: &Mutex<()>) -> Result<bool, ObjectError> {
        if self.may_backfill(shard) {
            self.record_key_count(shard).await?;
        }
        let mut previous_end_time = Instant::now();
        loop {
            let start_time = Instant::now();
            let guard = lock.lock().await;
            if !self.may_backfill(shard) {
                return Ok(false);
            }
            let Some(page) = self.cluster.metadata.get_backfill_page(shard).await? else {
                return Ok(true);
            };
            let key_count = page.states.len();
            self.backfill_page(shard, page, previous_end_time).await?;
            drop(guard);
            previous_end_time = Instant::now();
            self.wait_for_rate_limit(start_time, key_count).await;
        }
    }

    /// Counts the keys that are ahead of the cursor, unless a gateway has done so.
    async fn record_key_count(&self, shard: u32) -> Result<(), ObjectError> {
        let metadata = &self.cluster.metadata;
        let BackfillState { cursor, progress } = metadata.get_backfill_state(shard).await?;
        if let (BackfillCursor::After(name), None) = (&cursor, progress) {
            let progress = BackfillProgress {
                total_key_count: metadata.count_keys(shard, name).await?,
                ..BackfillProgress::default()
            };
            metadata.advance_backfill(shard, cursor, progress).await?;
        }
        Ok(())
    }

    async fn backfill_page(
        &self,
        shard: u32,
        page: BackfillPage,
        previous_end_time: Instant,
    ) -> Result<(), ObjectError> {
        let objects = self.clone();
        // An unauthentic manifest has been logged, and no client can read it.
        let states = run_job(move || {
            Vec::from_iter(page.states.into_iter().filter_map(|state| {
                objects
                    .authenticate_state(&state.manifest.get_name(), state)
                    .ok()
            }))
        })
        .await;
        let copied_key_count = page.progress.copied_key_count + states.len() as u64;
        self.store_shared_copies(shard, states, IoClass::Background)
            .await?;
        let progress = BackfillProgress {
            total_key_count: page.progress.total_key_count,
            examined_key_count: page.progress.examined_key_count + page.examined_key_count,
            copied_key_count,
            page_key_count: page.examined_key_count,
            page_duration: previous_end_time.elapsed(),
            updated_at: Timestamp::now(),
        };
        let metadata = &self.cluster.metadata;
        Ok(metadata
            .advance_backfill(shard, page.next_cursor, progress)
            .await?)
    }

    /// Waits until `key_count` keys since `start_time` are within one shard's share of the rate.
    async fn wait_for_rate_limit(&self, start_time: Instant, key_count: usize) {
        let shard_count = self.cluster.metadata.raft().get_catalog_shard_count();
        loop {
            let rate = self.cluster.get_view().settings().get_backfill_rate();
            let duration =
                (Duration::from_secs(key_count as u64) * shard_count).div_f64(rate as f64);
            match duration.checked_sub(start_time.elapsed()) {
                Some(delay) => sleep(delay.min(RATE_POLL_INTERVAL)).await,
                None => return,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_follows_the_unfinished_shards_and_grows_while_they_stall() {
        let progress = Some(BackfillProgress {
            total_key_count: 9000,
            examined_key_count: 4000,
            copied_key_count: 3000,
            page_key_count: 1000,
            page_duration: Duration::from_secs(2),
            updated_at: Timestamp(0),
        });
        let mut states = [
            BackfillCursor::After(Default::default()),
            BackfillCursor::Finished,
        ]
        .map(|cursor| BackfillState { cursor, progress });
        let estimate_seconds = |states: &[BackfillState], time_ms| {
            BackfillReport::new(states, &ClusterSettings::default(), Timestamp(time_ms))
                .remaining_seconds
        };
        assert_eq!(estimate_seconds(&states, 1000), Some(10));
        assert_eq!(estimate_seconds(&states, 20_000), Some(100));
        states[0].progress = None;
        assert_eq!(estimate_seconds(&states, 1000), None);
    }
}
