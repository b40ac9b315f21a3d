//! Searches the secondary rows of all catalog shards.

use std::sync::atomic::{AtomicUsize, Ordering};

use futures::future::try_join_all;

use super::{MetadataClient, Result, Transport};
use crate::catalog::secondary::{Cursor, FindSecondaryRows, GetExclusion, SetExclusion};
use crate::{Exclusion, MetadataError, ObjectRow, Rejection, RowSelector};

const SELECTORS_PER_REQUEST: usize = 500;
/// Bounds the work of a search that examines many rows but selects few.
const MAX_PAGE_COUNT_PER_SHARD: usize = 250;

impl<T: Transport> MetadataClient<T> {
    /// Returns every row that matches a pattern in `buckets` and one of `selectors`, with the index
    /// of that selector. Fails if any shard does, if `admit_page` does for the row count of a page,
    /// or with [`Rejection::TooManyRows`].
    pub async fn find_secondary_rows<E: From<MetadataError>>(
        &self,
        buckets: &[String],
        selectors: &[RowSelector],
        max_row_count: usize,
        admit_page: impl Fn(usize) -> std::result::Result<(), E>,
    ) -> std::result::Result<Vec<(usize, ObjectRow)>, E> {
        let admit_page = &admit_page;
        let row_count = &AtomicUsize::new(0);
        let search_shard = |shard| async move {
            let (mut rows, mut page_count) = (Vec::new(), 0);
            for (batch_index, batch) in selectors.chunks(SELECTORS_PER_REQUEST).enumerate() {
                let mut next_cursor = Some(Cursor::default());
                while let Some(cursor) = next_cursor {
                    let query = FindSecondaryRows {
                        buckets: buckets.to_vec(),
                        selectors: batch.to_vec(),
                        cursor,
                    };
                    let page = self.query_shard(shard, query).await?;
                    page_count += 1;
                    if page_count > MAX_PAGE_COUNT_PER_SHARD
                        || row_count.fetch_add(page.rows.len(), Ordering::Relaxed) + page.rows.len()
                            > max_row_count
                    {
                        return Err(
                            MetadataError::from(Rejection::TooManyRows { max_row_count }).into(),
                        );
                    }
                    admit_page(page.rows.len())?;
                    let offset = batch_index * SELECTORS_PER_REQUEST;
                    rows.extend(
                        page.rows
                            .into_iter()
                            .map(|(index, row)| (offset + index, row)),
                    );
                    next_cursor = page.next_cursor;
                }
            }
            Ok::<_, E>(rows)
        };
        let shards = 0..self.transport.get_catalog_shard_count();
        Ok(try_join_all(shards.map(search_shard))
            .await?
            .into_iter()
            .flatten()
            .collect())
    }

    /// Returns whether the secondary rows of an object are hidden.
    pub async fn get_exclusion(&self, bucket: &str, key: &str) -> Result<Exclusion> {
        let query = GetExclusion {
            bucket: bucket.to_owned(),
            key: key.to_owned(),
        };
        self.query_shard(self.compute_shard(bucket, key), query)
            .await
    }

    /// Hides or shows the secondary rows of an object, and returns the stored value.
    pub async fn set_exclusion(
        &self,
        bucket: &str,
        key: &str,
        is_excluded: bool,
    ) -> Result<Exclusion> {
        let current = self.get_exclusion(bucket, key).await?;
        let exclusion = Exclusion {
            is_excluded,
            revision: current.revision + 1,
        };
        let command = SetExclusion {
            bucket: bucket.to_owned(),
            key: key.to_owned(),
            exclusion,
        };
        self.propose_to_shard(self.compute_shard(bucket, key), command)
            .await?;
        Ok(exclusion)
    }
}
