//! Reads a chunk from another address when its own is lost or released.
//!
//! A repeated write stores the degraded chunks of its key again. Cached manifests, reads in progress
//! and server-side copies still have the old addresses, so the catalog lists the new ones by chunk
//! hash. They need no authentication, because every symbol is verified against that hash (I6).

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use clast_metadata::{ChunkRef, ClusterView};
use futures::future::{Either, select};
use tokio::time::timeout;

use super::ReadError;
use super::fetch::Fetcher;
use super::request::RecordBatch;

/// A fetch from a volume beyond its tolerance runs alone for this long.
const LOOKUP_DELAY: Duration = Duration::from_millis(500);
/// Short, because when many holders are down the shard may have no quorum either.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CANDIDATE_COUNT: usize = 4;

impl Fetcher {
    /// Fetches the symbols of `chunk` at the ascending `indices`, bypassing the cache.
    pub async fn fetch_symbols(
        &self,
        chunk: &ChunkRef,
        indices: &Arc<[usize]>,
        batch: Option<&RecordBatch>,
    ) -> Result<Vec<Bytes>, ReadError> {
        let result = self.fetch_from_any_address(chunk, indices, batch).await;
        result.map_err(|cause| {
            self.metrics.unavailable_chunks.inc();
            let (offset, volume) = (chunk.address.offset, chunk.address.volume);
            ReadError::Unavailable(format!(
                "cannot read the chunk at offset {offset} of volume {volume}: {cause}"
            ))
        })
    }

    async fn fetch_from_any_address(
        &self,
        chunk: &ChunkRef,
        indices: &Arc<[usize]>,
        batch: Option<&RecordBatch>,
    ) -> Result<Vec<Bytes>, String> {
        let fetch_replacement = || Box::pin(self.fetch_from_replacement(chunk, indices));
        if self.is_released(chunk) {
            return (fetch_replacement().await).ok_or_else(|| "its space was released".to_owned());
        }
        let mut original = pin!(self.fetch_from_holders(chunk, indices, batch));
        let result = match timeout(LOOKUP_DELAY, &mut original).await {
            Ok(result) => result,
            Err(_) if self.count_suspect_slots(chunk) <= self.context.profile.tolerance() => {
                original.await
            }
            Err(_) => match select(original, fetch_replacement()).await {
                Either::Left((result, _)) => result,
                Either::Right((Some(symbols), _)) => Ok(symbols),
                Either::Right((None, original)) => original.await,
            },
        };
        match result {
            Ok(symbols) => Ok(symbols),
            Err(error) => (fetch_replacement().await).ok_or_else(|| error.to_string()),
        }
    }

    async fn fetch_from_replacement(
        &self,
        chunk: &ChunkRef,
        indices: &Arc<[usize]>,
    ) -> Option<Vec<Bytes>> {
        let lookup = self.context.metadata.find_replacement_chunks(chunk.hash);
        let addresses = timeout(LOOKUP_TIMEOUT, lookup).await.ok()?.ok()?;
        let mut candidates =
            Vec::from_iter((addresses.into_iter()).map(|address| ChunkRef { address, ..*chunk }));
        candidates.retain(|candidate| candidate != chunk && !self.is_released(candidate));
        candidates.retain(|candidate| candidate.address.length == chunk.address.length);
        candidates.sort_by_cached_key(|candidate| self.count_suspect_slots(candidate));
        for candidate in candidates.iter().take(MAX_CANDIDATE_COUNT) {
            if let Ok(symbols) = self.fetch_from_holders(candidate, indices, None).await {
                return Some(symbols);
            }
        }
        None
    }

    fn is_released(&self, chunk: &ChunkRef) -> bool {
        is_released(&self.context.cluster.get_view(), chunk)
    }
}

/// Returns whether `view` shows that the space of `chunk` was released.
pub(crate) fn is_released(view: &ClusterView, chunk: &ChunkRef) -> bool {
    let volume = view.get_volume(chunk.address.volume);
    volume.is_some_and(|volume| volume.released.contains(chunk.address.offset))
}
