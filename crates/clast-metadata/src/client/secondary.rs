//! Searches the secondary rows of all catalog shards.

use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use clast_raft::{Reply, RequestKind};
use clast_rpc::FormatVersion;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::{Mutex, OnceCell, Semaphore};

use super::{IndexError, MetadataClient, Result, Transport, decode_response, encode_request};
use crate::catalog::CatalogQuery;
use crate::catalog::secondary::{
    Cursor, FindRowsByTime, FindSecondaryRows, GetExclusion, MAX_EXAMINED_ROW_COUNT, RowPage,
    SetExclusion,
};
use crate::catalog::selector_set::SelectorSet;
use crate::{Exclusion, MetadataError, ObjectRow, Rejection, RowSelector};

const SELECTORS_PER_REQUEST: usize = 500;
/// Bounds the work of a search that examines many rows but selects few.
const MAX_PAGE_COUNT_PER_SHARD: usize = 250;
/// Large searches queue in the client beyond this, so that they leave a leader time for small ones.
const MAX_REQUESTS_PER_SHARD: usize = 2;

/// Searches are widened to intervals whose bounds have none or all of these bits, so that those for
/// nearly the same times are equal. In nanoseconds, that adds up to 275 s at each end.
const INTERVAL_MASK: i64 = (1 << 38) - 1;

/// The longest search that uses the index by time, in nanoseconds.
const MAX_TIME_ORDER_DURATION: u64 = 2 * 3600 * 1_000_000_000;
const MIN_TIME_ORDER_STATION_COUNT: usize = 32;
/// The gateway compares each row of a search by time with every selector that has a wildcard station.
const MAX_TIME_ORDER_WILDCARD_COUNT: usize = 64;
/// A search by time is abandoned once it has examined this many rows for each selected one. A seek by
/// name costs about as much.
const EXAMINED_ROWS_PER_SEEK: usize = 32;

type SharedReply = OnceCell<Result<Reply>>;

/// Limits the page requests of large searches, and merges equal ones while they wait.
pub(super) struct PageQueue {
    permits: Semaphore,
    /// The requests that have not been sent, by shard and hash.
    waiting: Mutex<HashMap<(u32, blake3::Hash), Weak<SharedReply>>>,
}

impl PageQueue {
    pub fn new(transport: &impl Transport) -> Self {
        Self {
            permits: Semaphore::new(get_max_request_count(transport)),
            waiting: Mutex::default(),
        }
    }

    async fn request_page(
        &self,
        client: &MetadataClient<impl Transport>,
        shard: u32,
        query: Bytes,
    ) -> Result<RowPage> {
        let key = (shard, blake3::hash(&query));
        let mut waiting = self.waiting.lock().await;
        if waiting.len() == waiting.capacity() {
            // Cancelled searches leave their entries.
            waiting.retain(|_, reply| reply.strong_count() > 0);
        }
        let reply = waiting
            .get(&key)
            .and_then(Weak::upgrade)
            .unwrap_or_default();
        waiting.insert(key, Arc::downgrade(&reply));
        drop(waiting);
        let send_request = || async {
            let _permit = self.permits.acquire().await;
            // The reply could lack a write that precedes a later search.
            self.waiting.lock().await.remove(&key);
            client.call_shard(shard, RequestKind::Query, query).await
        };
        client.decode_page(&reply.get_or_init(send_request).await.clone()?)
    }
}

impl RowSelector {
    fn widen_interval(&self) -> Self {
        let interval = self.interval.start() & !INTERVAL_MASK..=self.interval.end() | INTERVAL_MASK;
        Self {
            interval,
            ..self.clone()
        }
    }

    /// Returns whether the selector probably matches the rows of many stations at few times.
    fn suits_time_order(&self) -> bool {
        self.interval.end().abs_diff(*self.interval.start()) <= MAX_TIME_ORDER_DURATION
            && (self.list_literal_stations())
                .is_none_or(|codes| codes.len() >= MIN_TIME_ORDER_STATION_COUNT)
    }
}

fn get_max_request_count(transport: &impl Transport) -> usize {
    MAX_REQUESTS_PER_SHARD * transport.get_catalog_shard_count() as usize
}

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
        match (self.find_rows_by_time(buckets, selectors, max_row_count, &admit_page)).await {
            Ok(rows) => Ok(rows),
            Err(IndexError::Failed(error)) => Err(error),
            Err(IndexError::Unusable) => {
                (self.find_rows_by_name(buckets, selectors, max_row_count, admit_page)).await
            }
        }
    }

    /// Searches the index by time, unless that is incomplete or a search by name would be faster.
    async fn find_rows_by_time<E: From<MetadataError>>(
        &self,
        buckets: &[String],
        selectors: &[RowSelector],
        max_row_count: usize,
        admit_page: &impl Fn(usize) -> std::result::Result<(), E>,
    ) -> std::result::Result<Vec<(usize, ObjectRow)>, IndexError<E>> {
        let superset = RowSelector::compute_superset(selectors).filter(|superset| {
            self.transport.get_active_format() >= FormatVersion::DERIVED_INDICES
                && superset.suits_time_order()
                && selectors.iter().all(|entry| entry.as_of == superset.as_of)
        });
        let superset = &superset.ok_or(IndexError::Unusable)?.widen_interval();
        let selectors = &SelectorSet::new(selectors);
        if selectors.count_wildcard_selectors() > MAX_TIME_ORDER_WILDCARD_COUNT {
            return Err(IndexError::Unusable);
        }
        let encode_query = |cursor| {
            encode_request::<CatalogQuery>(FindRowsByTime {
                buckets: buckets.to_vec(),
                selector: superset.clone(),
                cursor,
            })
        };
        let (first_query, row_count) = (&encode_query(Cursor::default()), &AtomicUsize::new(0));
        let search_shard = |shard| async move {
            let (mut rows, mut next_query) = (Vec::new(), Some(first_query.clone()));
            let mut page_count = 0_usize;
            while let Some(query) = next_query {
                // The first page can consist of the rows that end before the search starts.
                if page_count.saturating_sub(1) * MAX_EXAMINED_ROW_COUNT
                    > EXAMINED_ROWS_PER_SEEK * rows.len()
                {
                    return Err(IndexError::Unusable);
                }
                page_count += 1;
                let page = self.page_queue.request_page(self, shard, query).await?;
                for (_, row) in page.rows {
                    let indices = Vec::from_iter(selectors.find_matches(&row.row));
                    let count = indices.len();
                    if row_count.fetch_add(count, Ordering::Relaxed) + count > max_row_count {
                        return Err(
                            MetadataError::from(Rejection::TooManyRows { max_row_count }).into(),
                        );
                    }
                    admit_page(count).map_err(IndexError::Failed)?;
                    rows.extend(indices.into_iter().zip(std::iter::repeat_n(row, count)));
                }
                next_query = page.next_cursor.map(encode_query);
            }
            Ok(rows)
        };
        let shards = 0..self.transport.get_catalog_shard_count();
        let lists = try_join_all(shards.map(search_shard)).await?;
        Ok(lists.into_iter().flatten().collect())
    }

    /// Like [`Self::find_secondary_rows`], but always seeks for each name.
    pub async fn find_rows_by_name<E: From<MetadataError>>(
        &self,
        buckets: &[String],
        selectors: &[RowSelector],
        max_row_count: usize,
        admit_page: impl Fn(usize) -> std::result::Result<(), E>,
    ) -> std::result::Result<Vec<(usize, ObjectRow)>, E> {
        let shard_count = self.transport.get_catalog_shard_count();
        let page_counts = &Vec::from_iter((0..shard_count).map(|_| AtomicUsize::new(0)));
        let (admit_page, row_count) = (&admit_page, &AtomicUsize::new(0));
        let encode_query = |offset: usize, cursor| {
            let end = selectors.len().min(offset + SELECTORS_PER_REQUEST);
            encode_request::<CatalogQuery>(FindSecondaryRows {
                buckets: buckets.to_vec(),
                selectors: selectors[offset..end]
                    .iter()
                    .map(RowSelector::widen_interval)
                    .collect(),
                cursor,
            })
        };
        let search_shard = |(shard, offset, query): (u32, usize, Bytes)| async move {
            let (mut rows, mut next_query) = (Vec::new(), Some(query));
            while let Some(query) = next_query {
                let mut page = self.page_queue.request_page(self, shard, query).await?;
                page.rows.retain(|(index, row)| {
                    selectors[offset..]
                        .get(*index)
                        .is_some_and(|selector| selector.overlaps_row(&row.row))
                });
                if page_counts[shard as usize].fetch_add(1, Ordering::Relaxed)
                    >= MAX_PAGE_COUNT_PER_SHARD
                    || row_count.fetch_add(page.rows.len(), Ordering::Relaxed) + page.rows.len()
                        > max_row_count
                {
                    return Err(
                        MetadataError::from(Rejection::TooManyRows { max_row_count }).into(),
                    );
                }
                admit_page(page.rows.len())?;
                rows.extend(
                    page.rows
                        .into_iter()
                        .map(|(index, row)| (offset + index, row)),
                );
                next_query = page.next_cursor.map(|cursor| encode_query(offset, cursor));
            }
            Ok::<_, E>(rows)
        };
        let mut requests = Vec::new();
        for offset in (0..selectors.len()).step_by(SELECTORS_PER_REQUEST) {
            let query = encode_query(offset, Cursor::default());
            requests.extend((0..shard_count).map(|shard| (shard, offset, query.clone())));
        }
        let searches = stream::iter(requests).map(search_shard);
        searches
            .buffer_unordered(get_max_request_count(&self.transport))
            .try_concat()
            .await
    }

    /// Sends an encoded [`FindSecondaryRows`], which all shards share.
    pub(super) async fn find_page(&self, shard: u32, query: Bytes) -> Result<RowPage> {
        self.decode_page(&self.call_shard(shard, RequestKind::Query, query).await?)
    }

    fn decode_page(&self, reply: &Reply) -> Result<RowPage> {
        let mut page: RowPage = decode_response(reply)?;
        self.report_pending_changes(&mut page.pending_changes);
        Ok(page)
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
            ..Exclusion::default()
        };
        let command = SetExclusion {
            bucket: bucket.to_owned(),
            key: key.to_owned(),
            exclusion: exclusion.clone(),
        };
        self.propose_to_shard(self.compute_shard(bucket, key), command)
            .await?;
        Ok(exclusion)
    }
}
