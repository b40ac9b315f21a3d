//! Refuses a query of a past time whose answer a pending change would alter.
//!
//! An upload or correction gets its time before it is reserved, and becomes visible when it is
//! published. An outage of writes can separate the two for any length of time.

use clast_metadata::{FileName, MAX_PAGE_LENGTH};
use clast_objects::ObjectError;
use clast_planner::Timestamp;
use futures::{StreamExt, TryStreamExt, stream};

use crate::Waveforms;
use crate::attachment::find_index;

const MAX_CONCURRENT_LOOKUPS: usize = 32;

impl Waveforms {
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
