//! Calls of the backfill.

use super::{MetadataClient, Result, Transport};
use crate::catalog::backfill::{
    AdvanceBackfill, CountKeys, GetBackfillPage, GetBackfillState, RecordSharedCopy,
};
use crate::{
    BackfillCursor, BackfillPage, BackfillProgress, BackfillState, ChunkRef, FileName, KeyVersion,
};

impl<T: Transport> MetadataClient<T> {
    /// Returns the position and the counters of the backfill of `shard`.
    pub async fn get_backfill_state(&self, shard: u32) -> Result<BackfillState> {
        self.query_shard(shard, GetBackfillState {}).await
    }

    /// Counts the published keys of `shard` that follow `start_after`.
    pub async fn count_keys(&self, shard: u32, start_after: &FileName) -> Result<u64> {
        let (mut key_count, mut next_query) = (0, Some(CountKeys::new(start_after)));
        while let Some(query) = next_query {
            let page_length;
            (page_length, next_query) = self.query_shard(shard, query).await?;
            key_count += page_length;
        }
        Ok(key_count)
    }

    /// Returns the next step of the backfill of `shard`, or `None` if that has finished.
    pub async fn get_backfill_page(&self, shard: u32) -> Result<Option<BackfillPage>> {
        self.query_shard(shard, GetBackfillPage {}).await
    }

    /// Records that every key of `shard` up to `cursor` has a copy, and the `progress` there.
    pub async fn advance_backfill(
        &self,
        shard: u32,
        cursor: BackfillCursor,
        progress: BackfillProgress,
    ) -> Result<()> {
        let progress = Some(progress);
        self.propose_to_shard(shard, AdvanceBackfill { cursor, progress })
            .await
    }

    /// Records that `chunk` has a copy of each of `keys`, which are published in `shard`. A key that has
    /// changed since is skipped, because the publication of that change stores a copy.
    pub async fn record_shared_copy(
        &self,
        shard: u32,
        chunk: ChunkRef,
        keys: Vec<(FileName, KeyVersion)>,
    ) -> Result<()> {
        self.propose_to_shard(shard, RecordSharedCopy { chunk, keys })
            .await
    }
}
