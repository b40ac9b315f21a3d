//! A RAM cache of verified symbols, with single flight.
//!
//! The unit is the symbol, so a small read neither fetches nor evicts a whole chunk. Entries are
//! addressed by chunk hash and need no invalidation. A read claims all of its unclaimed symbols in
//! one step: claiming them one by one would split a chunk between concurrent reads, and each of them
//! would fetch k fragments if the chunk has to be decoded.

use std::{collections::HashMap, sync::Arc};

use bytes::Bytes;
use clast_codec::{Buffer, Hash, Profile};
use futures::{
    FutureExt,
    future::{BoxFuture, Shared, WeakShared, try_join_all},
};
use parking_lot::Mutex;
use quick_cache::{Weighter, sync::Cache};

use super::ReadError;

/// Covers the record header and padding that share a symbol's buffer.
const RECORD_OVERHEAD: usize = 2 << 10;

/// A chunk hash and a symbol index.
type SymbolKey = (Hash, usize);
type FetchFuture = BoxFuture<'static, Result<Arc<[(usize, Bytes)]>, ReadError>>;

#[derive(Clone)]
struct SymbolWeighter;

impl Weighter<SymbolKey, Bytes> for SymbolWeighter {
    fn weight(&self, _: &SymbolKey, symbol: &Bytes) -> u64 {
        Buffer::get_allocation_size(symbol.len() + RECORD_OVERHEAD) as u64
    }
}

pub(super) struct SymbolCache {
    symbols: Cache<SymbolKey, Bytes, SymbolWeighter>,
    /// Any waiting read drives a fetch, and the fetch is cancelled with the last of them.
    fetches: Mutex<HashMap<Hash, Vec<RunningFetch>>>,
}

struct RunningFetch {
    indices: Arc<[usize]>,
    future: WeakShared<FetchFuture>,
}

/// Unregisters a fetch when it completes or is cancelled.
struct FetchRegistration {
    cache: Arc<SymbolCache>,
    chunk_hash: Hash,
    indices: Arc<[usize]>,
}

impl Drop for FetchRegistration {
    fn drop(&mut self) {
        let mut fetches = self.cache.fetches.lock();
        if let Some(running) = fetches.get_mut(&self.chunk_hash) {
            running.retain(|fetch| !Arc::ptr_eq(&fetch.indices, &self.indices));
            if running.is_empty() {
                fetches.remove(&self.chunk_hash);
            }
        }
    }
}

impl FetchRegistration {
    fn insert_symbols(self, symbols: Vec<Bytes>) -> Arc<[(usize, Bytes)]> {
        let entries: Arc<[_]> = self.indices.iter().copied().zip(symbols).collect();
        for (index, symbol) in entries.iter() {
            self.cache
                .symbols
                .insert((self.chunk_hash, *index), symbol.clone());
        }
        entries
    }
}

impl SymbolCache {
    pub fn new(profile: Profile, capacity: u64) -> Self {
        let estimated_count = (capacity as usize).div_ceil(profile.max_symbol_length());
        Self {
            symbols: Cache::with_weighter(estimated_count, capacity, SymbolWeighter),
            fetches: Mutex::default(),
        }
    }

    /// Returns whether the chunk's first symbol is cached or any of its symbols is being fetched.
    pub fn has_chunk(&self, chunk_hash: Hash) -> bool {
        self.symbols.contains_key(&(chunk_hash, 0)) || self.fetches.lock().contains_key(&chunk_hash)
    }

    /// Returns the symbols at the ascending `indices`. Calls `fetch` for those that are neither
    /// cached nor being fetched.
    pub async fn get_or_fetch<F>(
        self: &Arc<Self>,
        chunk_hash: Hash,
        indices: &[usize],
        fetch: impl FnOnce(Arc<[usize]>) -> F,
    ) -> Result<Vec<Bytes>, ReadError>
    where
        F: Future<Output = Result<Vec<Bytes>, ReadError>> + Send + 'static,
    {
        let (mut symbols, futures) = self.claim_symbols(chunk_hash, indices, fetch);
        for entries in try_join_all(futures).await? {
            for (index, symbol) in entries.iter() {
                if let Ok(position) = indices.binary_search(index) {
                    symbols[position] = Some(symbol.clone());
                }
            }
        }
        Ok(symbols
            .into_iter()
            .map(|symbol| symbol.expect("symbol is cached or fetched"))
            .collect())
    }

    /// Returns the cached symbols, and the fetches that will supply the others.
    fn claim_symbols<F>(
        self: &Arc<Self>,
        chunk_hash: Hash,
        indices: &[usize],
        fetch: impl FnOnce(Arc<[usize]>) -> F,
    ) -> (Vec<Option<Bytes>>, Vec<Shared<FetchFuture>>)
    where
        F: Future<Output = Result<Vec<Bytes>, ReadError>> + Send + 'static,
    {
        // No future may be dropped under the lock, because its registration takes the lock.
        let mut futures = Vec::new();
        let mut fetches = self.fetches.lock();
        let symbols: Vec<_> = indices
            .iter()
            .map(|&index| self.symbols.get(&(chunk_hash, index)))
            .collect();
        let misses = indices
            .iter()
            .zip(&symbols)
            .filter(|(_, symbol)| symbol.is_none());
        let mut unclaimed: Vec<_> = misses.map(|(&index, _)| index).collect();
        for running in fetches.get(&chunk_hash).into_iter().flatten() {
            if unclaimed
                .iter()
                .any(|index| running.indices.contains(index))
                && let Some(future) = running.future.upgrade()
            {
                unclaimed.retain(|index| !running.indices.contains(index));
                futures.push(future);
            }
        }
        if !unclaimed.is_empty() {
            let indices = Arc::<[usize]>::from(unclaimed);
            let registration = FetchRegistration {
                cache: self.clone(),
                chunk_hash,
                indices: indices.clone(),
            };
            let future =
                fetch(indices.clone()).map(|result| Ok(registration.insert_symbols(result?)));
            let shared = future.boxed().shared();
            let future = shared.downgrade().expect("future has not been polled");
            fetches
                .entry(chunk_hash)
                .or_default()
                .push(RunningFetch { indices, future });
            futures.push(shared);
        }
        (symbols, futures)
    }
}

#[cfg(test)]
mod tests {
    use futures::poll;

    use super::*;

    type FetchLog = Mutex<Vec<Vec<usize>>>;

    async fn read_symbols(cache: &Arc<SymbolCache>, log: &FetchLog, indices: &[usize]) {
        let create_symbols = |indices: &[usize]| {
            Vec::from_iter(indices.iter().map(|index| Bytes::from(index.to_string())))
        };
        let fetch = |indices: Arc<[usize]>| {
            log.lock().push(indices.to_vec());
            tokio::task::yield_now().map(move |()| Ok(create_symbols(&indices)))
        };
        assert_eq!(
            cache.get_or_fetch(Hash::default(), indices, fetch).await,
            Ok(create_symbols(indices))
        );
    }

    #[tokio::test]
    async fn each_symbol_is_fetched_once_even_if_its_first_reader_is_cancelled() {
        let (cache, log) = (
            Arc::new(SymbolCache::new(Profile::DEFAULT, 64 << 20)),
            FetchLog::default(),
        );
        let mut first = Box::pin(read_symbols(&cache, &log, &[1, 2]));
        let mut second = Box::pin(read_symbols(&cache, &log, &[0, 2, 3]));
        assert!(poll!(&mut first).is_pending() && poll!(&mut second).is_pending());
        drop(first);
        second.await;
        read_symbols(&cache, &log, &[0, 1, 2, 3]).await;
        assert_eq!(*log.lock(), [[1, 2], [0, 3]]);
    }

    #[tokio::test]
    async fn failed_or_cancelled_fetch_leaves_no_entry() {
        let (cache, log) = (
            Arc::new(SymbolCache::new(Profile::DEFAULT, 1)),
            FetchLog::default(),
        );
        let failure = cache.get_or_fetch(Hash::default(), &[0], |_| async {
            Err(ReadError::SlowDown)
        });
        assert_eq!(failure.await, Err(ReadError::SlowDown));
        assert!(read_symbols(&cache, &log, &[0]).now_or_never().is_none());
        assert!(!cache.has_chunk(Hash::default()));
        read_symbols(&cache, &log, &[0]).await;
    }
}
