//! A RAM cache of verified symbols, with single flight.
//!
//! An entry has the fetched symbols of one run. They share the buffer of their response, so they are
//! evicted together and need no copy. Symbols are identified by chunk hash and need no invalidation.
//! A read claims all of its unclaimed symbols in one step: claiming them one by one would split a
//! stripe between concurrent reads, and each of them would fetch k runs if it has to be decoded.
//!
//! Whether a fetch fails depends on its addresses and on all its symbols. So a read joins only fetches
//! of its own addresses, and accepts the failure only of one that needs nothing else.

mod frequency;

use std::{collections::HashMap, sync::Arc};

use clast_buffer::Buffer;
use clast_codec::Hash;
use clast_planner::stripe::MAX_DEPTH;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared, WeakShared, try_join_all},
};
use parking_lot::Mutex;

use self::frequency::FrequencyCache;
use super::{
    ReadError,
    window::{ChunkRead, Symbol, SymbolMap, copy_symbol, iter_indices},
};

/// Covers the record header and padding that share a symbol's buffer.
const RECORD_OVERHEAD: usize = 2 << 10;

/// [`ChunkRead::stripe_key`] and a symbol index.
type RunKey = (Hash, usize);
/// Symbols with the hashes of their chunks.
type CachedRun = Arc<[(Hash, Symbol)]>;
type FetchFuture = BoxFuture<'static, Result<Arc<SymbolMap>, ReadError>>;
type JoinedFetch = (Arc<[ChunkRead]>, Shared<FetchFuture>);

fn compute_weight(run: &[(Hash, Symbol)]) -> u64 {
    let lengths = run
        .iter()
        .map(|(_, symbol)| symbol.bytes.len() + RECORD_OVERHEAD);
    let hash_lengths = run.iter().map(|(_, symbol)| size_of_val(&*symbol.hashes));
    (Buffer::get_allocation_size(lengths.sum()) + hash_lengths.sum::<usize>()) as u64
}

pub(super) struct RunCache {
    runs: Mutex<FrequencyCache<RunKey, CachedRun>>,
    /// By stripe key. Any waiting read drives a fetch, and the last one to leave cancels it.
    fetches: Mutex<HashMap<Hash, Vec<RunningFetch>>>,
}

#[derive(Clone)]
struct RunningFetch {
    reads: Arc<[ChunkRead]>,
    future: WeakShared<FetchFuture>,
}

/// Unregisters a fetch when it completes or is cancelled.
struct FetchRegistration {
    cache: Arc<RunCache>,
    reads: Arc<[ChunkRead]>,
}

fn split_stripes(reads: &[ChunkRead]) -> impl Iterator<Item = (Hash, &[ChunkRead])> {
    let stripes = reads.chunk_by(|left, right| left.stripe_key == right.stripe_key);
    stripes.map(|reads| (reads[0].stripe_key, reads))
}

/// Returns whether `reads` need every symbol that `other_reads` do, from the same addresses.
fn contains_reads(reads: &[ChunkRead], other_reads: &[ChunkRead]) -> bool {
    other_reads.iter().all(|other| {
        let equal_reads = reads.iter().filter(|read| read.chunk == other.chunk);
        other.symbols & !equal_reads.fold(0, |set, read| set | read.symbols) == 0
    })
}

impl Drop for FetchRegistration {
    fn drop(&mut self) {
        let mut fetches = self.cache.fetches.lock();
        for (stripe_key, _) in split_stripes(&self.reads) {
            if let Some(running) = fetches.get_mut(&stripe_key) {
                running.retain(|fetch| !Arc::ptr_eq(&fetch.reads, &self.reads));
                if running.is_empty() {
                    fetches.remove(&stripe_key);
                }
            }
        }
    }
}

impl FetchRegistration {
    fn insert_symbols(self, symbols: SymbolMap) -> Arc<SymbolMap> {
        // The responses for merged plain stripes span several entries.
        let needs_copy = split_stripes(&self.reads).count() > 1;
        for (stripe_key, reads) in split_stripes(&self.reads) {
            for index in iter_indices(reads.iter().fold(0, |set, read| set | read.symbols)) {
                let fetched = reads.iter().filter(|read| read.symbols & 1 << index != 0);
                let mut run = Vec::from_iter(fetched.map(|read| {
                    let mut symbol = symbols[&(read.chunk.hash, index)].clone();
                    if needs_copy {
                        symbol.bytes = copy_symbol(&symbol.bytes);
                    }
                    (read.chunk.hash, symbol)
                }));
                let mut runs = self.cache.runs.lock();
                // Stripes that begin with equal chunks share an entry, which must not grow forever.
                if let Some(cached) = runs.peek_value(&(stripe_key, index))
                    && cached.len() + run.len() <= MAX_DEPTH
                {
                    run.extend_from_slice(cached);
                }
                let weight = compute_weight(&run);
                runs.offer_value((stripe_key, index), run.into(), weight);
            }
        }
        Arc::new(symbols)
    }
}

impl RunCache {
    pub fn new(capacity: u64) -> Self {
        Self {
            runs: Mutex::new(FrequencyCache::new(capacity)),
            fetches: Mutex::default(),
        }
    }

    /// Returns at least the symbols of `reads`. Calls `fetch` for those that are neither cached nor
    /// being fetched.
    pub async fn get_or_fetch<F>(
        self: &Arc<Self>,
        reads: &[ChunkRead],
        fetch: impl Fn(Arc<[ChunkRead]>) -> F,
    ) -> Result<SymbolMap, ReadError>
    where
        F: Future<Output = Result<SymbolMap, ReadError>> + Send + 'static,
    {
        let (mut symbols, fetches) = self.claim_symbols(reads.to_vec(), &fetch);
        let wait_for_fetch = |(other_reads, future): JoinedFetch| async move {
            match future.await {
                Err(ReadError::Unavailable(_)) if !contains_reads(reads, &other_reads) => Ok(None),
                result => result.map(Some),
            }
        };
        let mut is_complete = true;
        for fetched in try_join_all(fetches.into_iter().map(wait_for_fetch)).await? {
            is_complete &= fetched.is_some();
            symbols.extend(fetched.into_iter().flat_map(Arc::unwrap_or_clone));
        }
        if !is_complete {
            let missing_reads = reads.iter().map(|read| read.exclude_symbols(&symbols));
            let fetched = fetch(missing_reads.collect()).await?;
            symbols.extend(fetched);
        }
        Ok(symbols)
    }

    /// Returns the cached symbols of `reads`, and removes them from `reads`.
    fn take_cached_symbols(&self, reads: &mut [ChunkRead]) -> SymbolMap {
        let (mut symbols, mut runs) = (SymbolMap::new(), self.runs.lock());
        for reads in reads.chunk_by_mut(|left, right| left.stripe_key == right.stripe_key) {
            for index in iter_indices(reads.iter().fold(0, |set, read| set | read.symbols)) {
                let Some(run) = runs.request_value((reads[0].stripe_key, index)) else {
                    continue;
                };
                for read in reads
                    .iter_mut()
                    .filter(|read| read.symbols & 1 << index != 0)
                {
                    if let Some((hash, symbol)) =
                        run.iter().find(|(hash, _)| *hash == read.chunk.hash)
                    {
                        symbols.insert((*hash, index), symbol.clone());
                        read.symbols &= !(1 << index);
                    }
                }
            }
        }
        symbols
    }

    /// Returns the cached symbols, and the fetches that will supply the others.
    fn claim_symbols<F>(
        self: &Arc<Self>,
        mut unclaimed: Vec<ChunkRead>,
        fetch: impl FnOnce(Arc<[ChunkRead]>) -> F,
    ) -> (SymbolMap, Vec<JoinedFetch>)
    where
        F: Future<Output = Result<SymbolMap, ReadError>> + Send + 'static,
    {
        // No future may be dropped under the lock, because its registration takes the lock.
        let mut futures = HashMap::new();
        let mut fetches = self.fetches.lock();
        let symbols = self.take_cached_symbols(&mut unclaimed);
        for read in &mut unclaimed {
            for running in fetches.get(&read.stripe_key).into_iter().flatten() {
                let others = running
                    .reads
                    .iter()
                    .filter(|other| other.chunk == read.chunk);
                let shared_symbols =
                    read.symbols & others.fold(0, |set, other| set | other.symbols);
                let id = running.reads.as_ptr();
                if shared_symbols != 0 && !futures.contains_key(&id) {
                    let future = running.future.upgrade();
                    futures.extend(future.map(|future| (id, (running.reads.clone(), future))));
                }
                if futures.contains_key(&id) {
                    read.symbols &= !shared_symbols;
                }
            }
        }
        if unclaimed.iter().any(|read| read.symbols != 0) {
            let reads = Arc::<[ChunkRead]>::from(unclaimed);
            let registration = FetchRegistration {
                cache: self.clone(),
                reads: reads.clone(),
            };
            let future =
                fetch(reads.clone()).map(|result| Ok(registration.insert_symbols(result?)));
            let shared = future.boxed().shared();
            let future = shared.downgrade().expect("future has not been polled");
            futures.insert(reads.as_ptr(), (reads.clone(), shared));
            let running = RunningFetch { reads, future };
            for (stripe_key, _) in split_stripes(&running.reads) {
                fetches.entry(stripe_key).or_default().push(running.clone());
            }
        }
        (symbols, futures.into_values().collect())
    }
}

#[cfg(test)]
mod tests {
    use clast_metadata::ChunkRef;
    use futures::poll;

    use super::*;
    use crate::read::window::IndexSet;

    type FetchLog = Mutex<Vec<Vec<IndexSet>>>;

    /// Returns the reads of a stripe of two chunks.
    fn create_reads(symbols: [IndexSet; 2]) -> [ChunkRead; 2] {
        std::array::from_fn(|index| ChunkRead {
            chunk: ChunkRef {
                address: Default::default(),
                hash: Hash([index as u8; Hash::LENGTH]),
            },
            symbols: symbols[index],
            stripe_key: Hash::default(),
        })
    }

    fn create_symbols(reads: &[ChunkRead]) -> SymbolMap {
        let keys = reads
            .iter()
            .flat_map(|read| iter_indices(read.symbols).map(|index| (read.chunk.hash, index)));
        let create_symbol = |key| Symbol {
            bytes: format!("{key:?}").into(),
            hashes: Arc::default(),
        };
        keys.map(|key| (key, create_symbol(key))).collect()
    }

    async fn read_symbols(cache: &Arc<RunCache>, log: &FetchLog, symbols: [IndexSet; 2]) {
        let fetch = |reads: Arc<[ChunkRead]>| {
            log.lock()
                .push(reads.iter().map(|read| read.symbols).collect());
            tokio::task::yield_now().map(move |()| Ok(create_symbols(&reads)))
        };
        let reads = create_reads(symbols);
        let actual = cache.get_or_fetch(&reads, fetch).await.unwrap();
        for (key, expected) in create_symbols(&reads) {
            assert_eq!(actual[&key], expected);
        }
    }

    #[tokio::test]
    async fn each_symbol_is_fetched_once_even_if_its_first_reader_is_cancelled() {
        let (cache, log) = (Arc::new(RunCache::new(64 << 20)), FetchLog::default());
        let mut first = Box::pin(read_symbols(&cache, &log, [0b0110, 0b0010]));
        let mut second = Box::pin(read_symbols(&cache, &log, [0b1101, 0b1101]));
        assert!(poll!(&mut first).is_pending() && poll!(&mut second).is_pending());
        drop(first);
        second.await;
        read_symbols(&cache, &log, [0b1111, 0b1111]).await;
        assert_eq!(*log.lock(), [[0b0110, 0b0010], [0b1001, 0b1101]]);
    }

    #[tokio::test]
    async fn failure_is_shared_only_with_reads_that_need_the_whole_fetch() {
        let failing_reads = create_reads([1, 1]);
        let mut other_address = failing_reads;
        for read in &mut other_address {
            read.chunk.address.offset += 1;
        }
        for (reads, is_success_expected) in [
            (other_address, true),
            (create_reads([1, 0]), true),
            (failing_reads, false),
        ] {
            let cache = Arc::new(RunCache::new(64 << 20));
            let fail_fetch =
                |_| tokio::task::yield_now().map(|()| Err(ReadError::Unavailable(String::new())));
            let (failure, result) = futures::join!(
                cache.get_or_fetch(&failing_reads, fail_fetch),
                cache.get_or_fetch(&reads, |reads| async move { Ok(create_symbols(&reads)) }),
            );
            assert!(failure.is_err());
            assert_eq!(result.is_ok(), is_success_expected);
        }
    }

    #[tokio::test]
    async fn failed_or_cancelled_fetch_leaves_no_entry() {
        let (cache, log) = (Arc::new(RunCache::new(1)), FetchLog::default());
        let reads = create_reads([1, 0]);
        let failure = cache.get_or_fetch(&reads, |_| async { Err(ReadError::SlowDown) });
        assert_eq!(failure.await, Err(ReadError::SlowDown));
        assert!(read_symbols(&cache, &log, [1, 0]).now_or_never().is_none());
        assert!(cache.fetches.lock().is_empty());
        read_symbols(&cache, &log, [1, 0]).await;
    }
}
