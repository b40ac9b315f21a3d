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
use futures::{
    FutureExt,
    future::{BoxFuture, Shared, WeakShared, try_join_all},
};
use parking_lot::Mutex;

use self::frequency::FrequencyCache;
use super::{
    ReadError,
    run::{RunKey, RunRead},
    window::{ChunkRead, IndexSet, Symbol, SymbolMap, copy_symbol},
};

/// Covers the record header and padding that share a symbol's buffer.
const RECORD_OVERHEAD: usize = 2 << 10;

/// A listing has at most this many stored runs, and this many absent ones.
const MAX_LISTED_COUNTS: (usize, usize) = (4096, 64);

type FetchFuture = BoxFuture<'static, Result<Arc<SymbolMap>, ReadError>>;
type JoinedFetch = (Arc<[ChunkRead]>, Shared<FetchFuture>);

/// The cached symbols of a run.
#[derive(Default)]
struct CachedRun {
    chunk_set: IndexSet,
    /// Under their keys in a [`SymbolMap`], so that a collision of run keys is harmless.
    symbols: Vec<((Hash, usize), Symbol)>,
    weight: u64,
}

impl CachedRun {
    fn find_symbol(&self, key: (Hash, usize)) -> Option<&Symbol> {
        let entry = self.symbols.iter().find(|(other, _)| *other == key);
        entry.map(|(_, symbol)| symbol)
    }
}

fn compute_weight(symbols: &[((Hash, usize), Symbol)]) -> u64 {
    let lengths = (symbols.iter()).map(|(_, symbol)| symbol.bytes.len() + RECORD_OVERHEAD);
    let hash_lengths = (symbols.iter()).map(|(_, symbol)| size_of_val(&*symbol.hashes));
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
        for run in RunRead::split_reads(&self.reads) {
            (self.cache).offer_symbols(&run, run.select_symbols(&symbols), needs_copy);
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
    /// being fetched. `get_weight` returns what a request adds to the score of a run.
    pub async fn get_or_fetch<F>(
        self: &Arc<Self>,
        reads: &[ChunkRead],
        get_weight: impl Fn(&RunRead) -> f64,
        fetch: impl Fn(Arc<[ChunkRead]>) -> F,
    ) -> Result<SymbolMap, ReadError>
    where
        F: Future<Output = Result<SymbolMap, ReadError>> + Send + 'static,
    {
        let (mut symbols, fetches) = self.claim_symbols(reads, get_weight, &fetch);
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

    /// Stores the `symbols` of `run` if its score allows that. Unless `needs_copy`, their buffer has nothing else.
    pub fn offer_symbols(&self, run: &RunRead, symbols: Vec<Symbol>, needs_copy: bool) {
        let mut runs = self.runs.lock();
        let empty_run = CachedRun::default();
        let cached = runs.peek_value(&run.key).unwrap_or(&empty_run);
        let entries = run
            .iter_symbol_keys()
            .zip(symbols)
            .zip(run.iter_chunk_indices());
        let is_new = |(_, index): &(_, usize)| cached.chunk_set & 1 << index == 0;
        let mut symbols = Vec::from_iter(entries.filter(is_new).map(|(entry, _)| entry));
        if symbols.is_empty() {
            return;
        }
        if needs_copy || symbols.len() < run.chunks.len() {
            for (_, symbol) in &mut symbols {
                symbol.bytes = copy_symbol(&symbol.bytes);
            }
        }
        let weight = cached.weight + compute_weight(&symbols);
        symbols.extend_from_slice(&cached.symbols);
        let merged = CachedRun {
            chunk_set: cached.chunk_set | run.get_chunk_set(),
            symbols,
            weight,
        };
        runs.offer_value(run.key, merged, weight);
    }

    /// Returns the symbols of `run` if all of them are cached, without counting a request.
    pub fn peek_symbols(&self, run: &RunRead) -> Option<Vec<Symbol>> {
        let runs = self.runs.lock();
        let cached = runs.peek_value(&run.key)?;
        (run.iter_symbol_keys()
            .map(|key| cached.find_symbol(key).cloned()))
        .collect()
    }

    /// Counts a request of another gateway for each of `keys`.
    pub fn count_requests(&self, keys: &[RunKey]) {
        let mut runs = self.runs.lock();
        for &key in keys {
            runs.request_value(key, 1.0);
        }
    }

    /// Returns the most popular runs that are stored or deserve it, each with its stored chunks.
    pub fn list_runs(&self) -> Vec<(RunKey, IndexSet)> {
        let (runs, (stored_count, absent_count)) = (self.runs.lock(), MAX_LISTED_COUNTS);
        let stored = (runs.iter_values()).map(|(key, run)| (key, run.chunk_set));
        let absent = runs.iter_candidates().map(|key| (key, 0));
        Vec::from_iter(stored.take(stored_count).chain(absent.take(absent_count)))
    }

    /// Counts a request for each of `requests` with its weight, and returns their cached symbols.
    fn request_symbols(&self, requests: &[(RunRead, f64)]) -> SymbolMap {
        let (mut symbols, mut runs) = (SymbolMap::new(), self.runs.lock());
        for (run, weight) in requests {
            if let Some(cached) = runs.request_value(run.key, *weight) {
                let find_symbol = |key| Some((key, cached.find_symbol(key)?.clone()));
                symbols.extend(run.iter_symbol_keys().filter_map(find_symbol));
            }
        }
        symbols
    }

    /// Returns the cached symbols, and the fetches that will supply the others.
    fn claim_symbols<F>(
        self: &Arc<Self>,
        reads: &[ChunkRead],
        get_weight: impl Fn(&RunRead) -> f64,
        fetch: impl FnOnce(Arc<[ChunkRead]>) -> F,
    ) -> (SymbolMap, Vec<JoinedFetch>)
    where
        F: Future<Output = Result<SymbolMap, ReadError>> + Send + 'static,
    {
        let requests = Vec::from_iter(RunRead::split_reads(reads).into_iter().map(|run| {
            let weight = get_weight(&run);
            (run, weight)
        }));
        // No future may be dropped under the lock, because its registration takes the lock.
        let mut futures = HashMap::new();
        let mut fetches = self.fetches.lock();
        let symbols = self.request_symbols(&requests);
        let mut unclaimed = Vec::from_iter(reads.iter().map(|read| read.exclude_symbols(&symbols)));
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
    use crate::read::window::iter_indices;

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
        let actual = cache.get_or_fetch(&reads, |_| 1.0, fetch).await.unwrap();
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
                cache.get_or_fetch(&failing_reads, |_| 1.0, fail_fetch),
                cache.get_or_fetch(
                    &reads,
                    |_| 1.0,
                    |reads| async move { Ok(create_symbols(&reads)) }
                ),
            );
            assert!(failure.is_err());
            assert_eq!(result.is_ok(), is_success_expected);
        }
    }

    #[tokio::test]
    async fn failed_or_cancelled_fetch_leaves_no_entry() {
        let (cache, log) = (Arc::new(RunCache::new(1)), FetchLog::default());
        let reads = create_reads([1, 0]);
        let failure = cache.get_or_fetch(&reads, |_| 1.0, |_| async { Err(ReadError::SlowDown) });
        assert_eq!(failure.await, Err(ReadError::SlowDown));
        assert!(read_symbols(&cache, &log, [1, 0]).now_or_never().is_none());
        assert!(cache.fetches.lock().is_empty());
        read_symbols(&cache, &log, [1, 0]).await;
    }
}
