//! Searches the time ranges of all catalog shards.

use clast_rpc::FormatVersion;
use futures::future::try_join_all;

use super::{MetadataClient, Result, Transport};
use crate::catalog::time_ranges::FindTimeRanges;
use crate::{RangeCursor, RangePage, RangeSelector};

impl<T: Transport> MetadataClient<T> {
    /// Returns up to `limit` rows after `cursor`. The page can be short or empty even if more follow.
    pub async fn find_time_ranges(
        &self,
        selector: &RangeSelector,
        cursor: Option<&RangeCursor>,
        limit: usize,
    ) -> Result<RangePage> {
        self.require_format(FormatVersion::TIME_RANGES)?;
        let shard_count = self.transport.get_catalog_shard_count();
        // Keys are hashed, so a shard rarely has more rows than three standard deviations above the mean.
        let mean_count = limit.div_ceil(shard_count as usize);
        let search_shard = |shard| {
            let query = FindTimeRanges {
                selector: selector.clone(),
                cursor: cursor.cloned(),
                limit: limit.min(mean_count + 3 * mean_count.isqrt() + 1),
            };
            self.query_shard(shard, query)
        };
        let pages = try_join_all((0..shard_count).map(search_shard)).await?;
        let ends = pages.iter().filter_map(|page| page.last_position.as_ref());
        let last_position = ends.min().cloned();
        let mut page = RangePage {
            rows: pages.into_iter().flat_map(|page| page.rows).collect(),
            last_position: None,
        };
        page.truncate_after(last_position);
        page.rows.sort();
        if let Some([.., last_row, _]) = page.rows.get(..=limit) {
            page.truncate_after(Some(last_row.position.clone()));
        }
        Ok(page)
    }
}
