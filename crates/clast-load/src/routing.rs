//! Reads that go to the sites that store their bytes.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use clast_client::{Client, ClientError, FileLayout, SiteRouter};
use futures::future::try_join_all;
use parking_lot::Mutex;

use crate::Dataset;
use crate::dataset::CheckedRead;

/// Requests the layouts of one dataset, and follows them.
pub struct LayoutRouting {
    router: SiteRouter,
    /// By object index. `None` makes every read request its layout.
    layouts: Option<Mutex<HashMap<u64, Arc<FileLayout>>>>,
}

impl LayoutRouting {
    pub fn new(is_cached: bool) -> Self {
        Self {
            router: SiteRouter::default(),
            layouts: is_cached.then(Mutex::default),
        }
    }

    async fn get_layout(
        &self,
        client: &Client,
        dataset: &Dataset,
        index: u64,
    ) -> Result<Arc<FileLayout>, ClientError> {
        let cache = self.layouts.as_ref();
        if let Some(layout) = cache.and_then(|cache| cache.lock().get(&index).cloned()) {
            return Ok(layout);
        }
        let key = dataset.get_key(index);
        let layout = Arc::new(client.get_layout(&dataset.bucket, &key).await?);
        if let Some(cache) = cache {
            cache.lock().insert(index, layout.clone());
        }
        Ok(layout)
    }

    /// Like [`Dataset::check_range`]. `client` supplies the layout, and whatever a site does not.
    pub(crate) async fn check_range(
        &self,
        client: &Client,
        dataset: &Dataset,
        index: u64,
        range: Range<u64>,
    ) -> CheckedRead {
        let (key, wrong_bytes) = (&dataset.get_key(index), &AtomicU64::new(0));
        let read = async {
            let layout = self.get_layout(client, dataset, index).await?;
            let parts = layout.split_range(range);
            let reads = parts.iter().map(|part| {
                let send = move |client, request| async move {
                    let range = part.range.clone();
                    let read = (dataset.check_response(&client, &request, index, range)).await;
                    wrong_bytes.fetch_add(read.wrong_bytes, Ordering::Relaxed);
                    read.result
                };
                (self.router).send_range_request(client, &dataset.bucket, key, part, send)
            });
            try_join_all(reads).await.map(drop)
        };
        CheckedRead {
            result: read.await,
            wrong_bytes: wrong_bytes.load(Ordering::Relaxed),
        }
    }
}
