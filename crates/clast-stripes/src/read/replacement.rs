//! Falls back from a window to its single chunks, and from a chunk's address to another one.
//!
//! An attempt drops a slot for its whole window, although the damage may concern one chunk. So each
//! chunk of a failed window is tried by itself.
//!
//! A repeated write stores the degraded chunks of its key again. Cached manifests, reads in progress
//! and server-side copies still have the old addresses, so the catalog lists the new ones by chunk
//! hash. They need no authentication, because every symbol is verified against that hash (I6).

use std::pin::pin;
use std::time::Duration;

use clast_metadata::{ChunkRef, ClusterView};
use clast_planner::ChunkAddress;
use futures::FutureExt;
use futures::future::{Either, select, try_join_all};
use tokio::time::{Instant, sleep, timeout};

use super::ReadError;
use super::attempt::{AttemptError, ReadOrigin};
use super::fetch::{FETCH_TIMEOUT, Fetcher, merge_symbols};
use super::window::{ChunkRead, SymbolMap, Window};

/// A fetch from a volume beyond its tolerance runs alone for this long.
const LOOKUP_DELAY: Duration = Duration::from_millis(500);
/// Short, because when many holders are down the shard may have no quorum either.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CANDIDATE_COUNT: usize = 4;

impl Fetcher {
    /// Fetches the symbols of `window` from any address that has them.
    pub async fn fetch_window(
        &self,
        window: Window<'_>,
        origin: ReadOrigin,
    ) -> Result<SymbolMap, ReadError> {
        let mut deadline = Instant::now() + FETCH_TIMEOUT;
        if window.reads.len() > 1
            && !window
                .reads
                .iter()
                .any(|read| self.is_released(&read.chunk))
        {
            let is_timeout = tokio::select! {
                biased;
                result = self.fetch_from_holders(window, origin, deadline) => match result {
                    Ok(symbols) => return Ok(symbols),
                    Err(AttemptError::Overloaded) => return Err(ReadError::SlowDown),
                    Err(error) => error == AttemptError::Timeout,
                },
                () = self.wait_until_beyond_tolerance(window) => false,
            };
            // Progress may have kept the attempt running beyond `deadline`.
            if !is_timeout {
                deadline = deadline.max(Instant::now() + FETCH_TIMEOUT / 2);
            }
        }
        let chunks = window.split_chunks().into_iter();
        let fetches = Vec::from_iter(chunks.map(|chunk| self.fetch_chunk(chunk, origin, deadline)));
        Ok(merge_symbols(try_join_all(fetches).await?))
    }

    async fn wait_until_beyond_tolerance(&self, window: Window<'_>) {
        loop {
            sleep(LOOKUP_DELAY).await;
            if self.count_suspect_slots(window.get_volume_id()) > window.profile.tolerance() {
                return;
            }
        }
    }

    /// Fetches a `window` of one chunk.
    async fn fetch_chunk(
        &self,
        window: Window<'_>,
        origin: ReadOrigin,
        deadline: Instant,
    ) -> Result<SymbolMap, ReadError> {
        let result = self.fetch_from_any_address(window, origin, deadline).await;
        result.map_err(|cause| {
            if cause == AttemptError::Overloaded {
                return ReadError::SlowDown;
            }
            self.metrics.unavailable_chunks.inc();
            let (offset, volume) = (window.reads[0].chunk.address.offset, window.get_volume_id());
            ReadError::Unavailable(format!(
                "cannot read the chunk at offset {offset} of volume {volume}: {cause}"
            ))
        })
    }

    async fn fetch_from_any_address(
        &self,
        window: Window<'_>,
        origin: ReadOrigin,
        deadline: Instant,
    ) -> Result<SymbolMap, AttemptError> {
        let read = window.reads[0];
        if !self.is_released(&read.chunk) {
            let result = self.fetch_before_release(window, origin, deadline).await;
            if result.is_ok() || !self.is_released(&read.chunk) {
                return result;
            }
        }
        // No other way leads to the chunk, so the lookup waits for an election.
        let lookup = (self.cluster.metadata).find_replacement_chunks(read.chunk.hash);
        let addresses = (Box::pin(lookup).await)
            .map_err(|error| AttemptError::FailedLookup(error.to_string()))?;
        Box::pin(self.fetch_from_candidates(read, addresses, origin)).await
    }

    /// Fetches a `window` of one chunk from its own address, or from another if that fails or is likely to.
    async fn fetch_before_release(
        &self,
        window: Window<'_>,
        origin: ReadOrigin,
        deadline: Instant,
    ) -> Result<SymbolMap, AttemptError> {
        let fetch_replacement = || self.fetch_from_replacement(window.reads[0], origin).boxed();
        let mut original = pin!(self.fetch_from_holders(window, origin, deadline));
        let result = tokio::select! {
            biased;
            result = &mut original => result,
            () = self.wait_until_beyond_tolerance(window) => {
                match select(original, fetch_replacement()).await {
                    Either::Left((result, _)) | Either::Right((Some(result), _)) => result,
                    Either::Right((None, original)) => original.await,
                }
            }
        };
        match result {
            Ok(_) | Err(AttemptError::Overloaded) => result,
            Err(_) => (fetch_replacement().await).unwrap_or(result),
        }
    }

    /// Returns `None` unless another address is found in time and has the chunk. The only error is an overload.
    async fn fetch_from_replacement(
        &self,
        read: ChunkRead,
        origin: ReadOrigin,
    ) -> Option<Result<SymbolMap, AttemptError>> {
        let lookup = (self.cluster.metadata).find_replacement_chunks(read.chunk.hash);
        let addresses = timeout(LOOKUP_TIMEOUT, lookup).await.ok()?.ok()?;
        let result = self.fetch_from_candidates(read, addresses, origin).await;
        matches!(result, Ok(_) | Err(AttemptError::Overloaded)).then_some(result)
    }

    /// Fetches `read` from one of the other `addresses` of its chunk, or returns the error of the last one.
    async fn fetch_from_candidates(
        &self,
        read: ChunkRead,
        addresses: Vec<ChunkAddress>,
        origin: ReadOrigin,
    ) -> Result<SymbolMap, AttemptError> {
        let (chunk, profile) = (read.chunk, self.cluster.profile);
        let mut candidates =
            Vec::from_iter((addresses.into_iter()).map(|address| ChunkRef { address, ..chunk }));
        candidates.retain(|candidate| *candidate != chunk && !self.is_released(candidate));
        candidates.retain(|candidate| candidate.address.length == chunk.address.length);
        candidates
            .sort_by_cached_key(|candidate| self.count_suspect_slots(candidate.address.volume));
        let mut result = Err(AttemptError::Released);
        for chunk in candidates.into_iter().take(MAX_CANDIDATE_COUNT) {
            let (reads, deadline) = (
                &[ChunkRead { chunk, ..read }],
                Instant::now() + FETCH_TIMEOUT,
            );
            result = self
                .fetch_from_holders(Window { profile, reads }, origin, deadline)
                .await;
            if let Ok(_) | Err(AttemptError::Overloaded) = result {
                break;
            }
        }
        result
    }

    fn is_released(&self, chunk: &ChunkRef) -> bool {
        is_released(&self.cluster.get_view(), chunk)
    }
}

/// Returns whether `view` shows that the space of `chunk` was released.
pub fn is_released(view: &ClusterView, chunk: &ChunkRef) -> bool {
    let volume = view.get_volume(chunk.address.volume);
    volume.is_some_and(|volume| volume.released.contains(chunk.address.offset))
}
