//! Reports the state of the availability trees of all shards.

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::{MetadataClient, Result, Transport};
use crate::IndexCursor;

/// The state of the availability trees.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TreeReport {
    /// The number of shards whose files are not all indexed. The trees answer queries only if it is 0.
    pub unfinished_shard_count: usize,
    /// The miniSEED files that the latest build has indexed.
    pub indexed_file_count: u64,
    /// The files of any kind, while a shard is unfinished.
    pub stored_file_count: Option<u64>,
    /// The rows that await their home shard. A query first applies those that concern it.
    pub queued_row_count: u64,
}

impl<T: Transport> MetadataClient<T> {
    /// Fails if a shard does not answer, or if the format of the trees is not active.
    pub async fn describe_trees(&self) -> Result<TreeReport> {
        let shards = self.list_index_progress().await?;
        let generation = shards.iter().flatten().map(|shard| shard.generation).max();
        let mut report = TreeReport {
            unfinished_shard_count: shards.len(),
            ..TreeReport::default()
        };
        for shard in shards.iter().flatten() {
            report.queued_row_count += shard.queue.total_length();
            if Some(shard.generation) == generation && !shard.is_outdated {
                report.indexed_file_count += shard.indexed_file_count;
                report.unfinished_shard_count -= usize::from(shard.cursor == IndexCursor::End);
            }
        }
        if report.unfinished_shard_count > 0 {
            let totals = (0..shards.len() as u32).map(|shard| self.get_totals(shard));
            let totals = try_join_all(totals).await?;
            let buckets = totals.iter().flat_map(|shard| shard.buckets.values());
            report.stored_file_count = Some(buckets.map(|bucket| bucket.object_count).sum());
        }
        Ok(report)
    }
}
