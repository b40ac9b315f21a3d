//! Ensures that the answer for a past time never changes.
//!
//! An upload or correction gets its time before it is reserved, and becomes visible when it is
//! published. A query first has the groups refuse further reservations for its time, and then fails
//! if an earlier one is not published yet.

use std::time::Duration;

use clast_metadata::{FileName, MAX_PAGE_LENGTH};
use clast_objects::ObjectError;
use clast_planner::Timestamp;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{sleep, timeout};

use crate::attachment::find_index;
use crate::{WaveformError, Waveforms};

const MAX_CONCURRENT_LOOKUPS: usize = 32;
/// A query waits until its time is this old. That limits how often queries write to the groups.
const MIN_FINAL_AGE: Duration = Duration::from_secs(1);
const FINALIZATION_QUEUE_TIMEOUT: Duration = Duration::from_secs(10);

impl Waveforms {
    /// Ensures that no further upload, correction or mark takes effect at or before `time`. It must
    /// precede every read for a query of that time.
    pub async fn finalize_time(&self, time: Timestamp) -> Result<(), WaveformError> {
        let metadata = &self.cluster.metadata;
        if metadata.is_time_final(time).await? {
            return Ok(());
        }
        sleep(MIN_FINAL_AGE.saturating_sub(Timestamp::now().saturating_duration_since(time))).await;
        let lock = timeout(FINALIZATION_QUEUE_TIMEOUT, self.finalization_lock.lock());
        let _guard = lock.await.map_err(|_| {
            let message = "asof is not final, because the metadata groups accept no writes";
            ObjectError::Unavailable(message.to_owned())
        })?;
        Ok(metadata.finalize_time(time).await?)
    }

    /// Fails if a pending change in `buckets` takes effect at or before `time`. It must precede the
    /// search, which then sees every change that is published meanwhile.
    pub(crate) async fn check_finality(
        &self,
        buckets: &[String],
        time: Timestamp,
    ) -> Result<(), ObjectError> {
        let metadata = &self.cluster.metadata;
        let shards = 0..metadata.raft().get_catalog_shard_count();
        let pages =
            futures::future::try_join_all(shards.map(|shard| metadata.list_pending_keys(shard)))
                .await?;
        if pages.iter().any(|names| names.len() >= MAX_PAGE_LENGTH) {
            let message = "too many writes are pending to tell whether asof is final";
            return Err(ObjectError::Unavailable(message.to_owned()));
        }
        let mut names = pages.concat();
        names.retain(|name| {
            buckets.contains(&name.bucket) && !self.objects.is_withdrawn(&name.bucket, &name.key)
        });
        stream::iter(names)
            .map(Ok)
            .try_for_each_concurrent(MAX_CONCURRENT_LOOKUPS, |name| {
                self.check_key_finality(name, time)
            })
            .await
    }

    async fn check_key_finality(&self, name: FileName, time: Timestamp) -> Result<(), ObjectError> {
        let metadata = &self.cluster.metadata;
        let Some(state) = metadata.get_key_state(name.clone()).await? else {
            return Ok(());
        };
        if state.manifest.created_at > time || find_index(&state.manifest.attachments).is_none() {
            return Ok(());
        }
        let published = metadata.get_exclusion(&name.bucket, &name.key).await?;
        let mut corrections = state.exclusion.history.iter().skip(published.history.len());
        if corrections.any(|correction| {
            correction.time <= time && correction.action.get_exclusion().is_some()
        }) || metadata.get_latest_manifest(name.clone()).await?.is_none()
        {
            return Err(ObjectError::Unavailable(format!(
                "asof is not final, because an earlier upload or correction of {:?} in bucket {} is pending; \
                 retry once writes are available, or choose an earlier time",
                name.key, name.bucket
            )));
        }
        Ok(())
    }
}
