//! Combines concurrent small searches of secondary rows into one request per shard.
//!
//! A batch is sent after all of its searches have arrived, so each of them stays linearizable.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use tokio::sync::{mpsc, oneshot};

use super::{MetadataClient, Result, Transport, encode_request};
use crate::catalog::CatalogQuery;
use crate::catalog::secondary::{Cursor, FindSecondaryRows};
use crate::{ObjectRow, RowSelector};

/// A selector of one station examines about 10 rows, so a batch normally fits in one page.
const SELECTORS_PER_BATCH: usize = 128;
/// A batch waits for the previous one, but for no longer than this.
const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(60);

/// Rows with the indices of their selectors, or `None` if they did not fit in one page per shard.
type SearchResult = Result<Option<Vec<(usize, ObjectRow)>>>;

struct Search {
    buckets: Vec<String>,
    selectors: Vec<RowSelector>,
    response: oneshot::Sender<SearchResult>,
}

impl Search {
    fn get_max_duration(&self) -> Option<u64> {
        let intervals = self.selectors.iter().map(|selector| &selector.interval);
        intervals
            .map(|interval| interval.end().abs_diff(*interval.start()))
            .max()
    }
}

/// A handle to the task that sends the batches, which stops when the handle is dropped.
pub struct SearchBatcher(mpsc::UnboundedSender<Search>);

impl SearchBatcher {
    /// Starts the task.
    pub fn start<T: Transport + Clone>(client: MetadataClient<T>) -> Self {
        let (sender, mut receiver) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            let mut searches = Vec::new();
            while receiver.recv_many(&mut searches, usize::MAX).await > 0 {
                let batches = split_batches(std::mem::take(&mut searches)).into_iter();
                let tasks =
                    join_all(batches.map(|batch| tokio::spawn(run_batch(client.clone(), batch))));
                // The tasks continue after a timeout.
                let _ = tokio::time::timeout(MAX_BATCH_INTERVAL, tasks).await;
            }
        });
        Self(sender)
    }

    /// Returns what [`MetadataClient::find_secondary_rows`] would, or `None` if the caller must use
    /// that method because the batch examined too many rows.
    pub async fn find_rows(&self, buckets: &[String], selectors: &[RowSelector]) -> SearchResult {
        let (response, receiver) = oneshot::channel();
        // A failed send drops `response`, which fails `receiver`.
        let _ = self.0.send(Search {
            buckets: buckets.to_vec(),
            selectors: selectors.to_vec(),
            response,
        });
        receiver.await.unwrap_or(Ok(None))
    }
}

fn split_batches(mut searches: Vec<Search>) -> Vec<Vec<Search>> {
    // A long interval may fill the page, which leaves the searches after it unanswered.
    searches.sort_by(|left, right| {
        (&left.buckets, left.get_max_duration()).cmp(&(&right.buckets, right.get_max_duration()))
    });
    let (mut batches, mut selector_count) = (Vec::<Vec<Search>>::new(), 0);
    for search in searches {
        selector_count += search.selectors.len();
        match batches.last_mut() {
            Some(batch)
                if batch[0].buckets == search.buckets && selector_count <= SELECTORS_PER_BATCH =>
            {
                batch.push(search);
            }
            _ => {
                selector_count = search.selectors.len();
                batches.push(vec![search]);
            }
        }
    }
    batches
}

async fn run_batch<T: Transport>(client: MetadataClient<T>, batch: Vec<Search>) {
    let query = FindSecondaryRows {
        buckets: batch[0].buckets.clone(),
        selectors: batch
            .iter()
            .flat_map(|search| search.selectors.clone())
            .collect(),
        cursor: Cursor::default(),
    };
    let mut result = find_first_pages(&client, query).await.map(Vec::into_iter);
    for search in batch {
        let selector_count = search.selectors.len();
        let response = result.as_mut().map_err(|error| error.clone()).map(|lists| {
            let is_complete = lists.len() >= selector_count;
            let lists = lists.take(selector_count).enumerate();
            let rows =
                lists.flat_map(|(index, rows)| rows.into_iter().map(move |row| (index, row)));
            is_complete.then_some(rows.collect())
        });
        // The caller may have been cancelled.
        let _ = search.response.send(response);
    }
}

/// Returns the rows of each of the leading selectors that every shard completes in its first page.
async fn find_first_pages<T: Transport>(
    client: &MetadataClient<T>,
    query: FindSecondaryRows,
) -> Result<Vec<Vec<ObjectRow>>> {
    let mut lists = vec![Vec::new(); query.selectors.len()];
    let query = encode_request::<CatalogQuery>(query);
    let shards = 0..client.transport.get_catalog_shard_count();
    for page in try_join_all(shards.map(|shard| client.find_page(shard, query.clone()))).await? {
        if let Some(cursor) = page.next_cursor {
            lists.truncate(cursor.selector_index);
        }
        for (index, row) in page.rows {
            if let Some(rows) = lists.get_mut(index) {
                rows.push(row);
            }
        }
    }
    Ok(lists)
}
