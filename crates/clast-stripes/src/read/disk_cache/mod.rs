//! A cache of runs on a local disk, below the memory cache.
//!
//! The disk is untrusted and disposable. Every symbol is verified against its chunk hash when it is
//! read (I6), so nothing is synced, and every failure is a miss. Only the cache's own threads touch
//! the disk, and no read waits for them longer than [`READ_TIMEOUT`].
//!
//! | Module | Job |
//! |---|---|
//! | `run_file` | The format of an entry |
//! | `directory` | Names, permissions and listing of the files |
//! | `index` | Admission and eviction, without I/O |
//! | `workers` | Threads for blocking operations |

mod directory;
mod index;
mod run_file;
mod workers;

use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use clast_buffer::Buffer;
use clast_codec::Profile;
use clast_common::byte_limit::ByteLimit;
use clast_runtime::metrics::AddMetric;
use parking_lot::Mutex;
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use prometheus_client::registry::Registry;
use tokio::sync::oneshot;
use tokio::time::timeout_at;

use self::directory::CacheDirectory;
use self::index::CacheIndex;
use self::workers::WorkerPool;
use super::run::{RunKey, RunRead};
use super::window::{ChunkRead, Symbol, SymbolMap};

/// Enough to keep an SSD busy while some of the threads hash.
const READ_THREAD_COUNT: usize = 16;
const WRITE_THREAD_COUNT: usize = 4;
/// After this time, a read fetches from the nodes what the disk has not supplied.
const READ_TIMEOUT: Duration = Duration::from_millis(200);
/// Reads skip the disk while one of its reads has been pending for this long.
const BYPASS_DELAY: Duration = Duration::from_millis(100);
/// Runs are not stored while this many bytes await the disk.
const MAX_QUEUED_BYTES: usize = 128 << 20;
const LOAD_RETRY_INTERVAL: Duration = Duration::from_secs(2);
const WARNING_INTERVAL: Duration = Duration::from_mins(1);

/// The settings of a gateway's disk cache.
#[derive(Clone, Debug)]
pub struct DiskCacheConfig {
    /// It is created if its parent exists.
    pub directory: PathBuf,
    /// The limit on the space of the cache's files, in bytes.
    pub capacity: u64,
}

struct DiskCacheMetrics {
    hit_symbols: Counter,
    corrupt_symbols: Counter,
    bypasses: Counter,
    errors: Counter,
    written_bytes: Counter,
    used_bytes: Gauge,
}

impl DiskCacheMetrics {
    fn register_in(registry: &mut Registry) -> Self {
        let registry = registry.sub_registry_with_prefix("read_disk_cache");
        Self {
            hit_symbols: registry.add_metric("hit_symbols", "Symbols that the disk cache supplied"),
            corrupt_symbols: registry
                .add_metric("corrupt_symbols", "Cached symbols that failed verification"),
            bypasses: registry.add_metric("bypasses", "Lookups for which the disk was too slow"),
            errors: registry.add_metric("errors", "Failed operations on the cache disk"),
            written_bytes: registry
                .add_metric("written_bytes", "Symbol bytes written to the cache"),
            used_bytes: registry.add_metric("used_bytes", "Space charged to the cache's files"),
        }
    }
}

pub(super) struct DiskCache {
    profile: Profile,
    directory: CacheDirectory,
    index: CacheIndex,
    /// Set once the directory exists and is private.
    is_prepared: AtomicBool,
    /// Set once `index` lists the files of earlier processes. Until then every lookup tries the disk.
    is_loaded: AtomicBool,
    readers: WorkerPool,
    writers: WorkerPool,
    write_budget: ByteLimit,
    metrics: DiskCacheMetrics,
    warning_time: Mutex<Option<Instant>>,
}

impl DiskCache {
    /// Starts the cache without waiting for its disk.
    pub fn start(config: &DiskCacheConfig, profile: Profile, registry: &mut Registry) -> Arc<Self> {
        let cache = Arc::new(Self {
            profile,
            directory: CacheDirectory::new(&config.directory),
            index: CacheIndex::new(config.capacity, profile.max_symbol_length()),
            is_prepared: AtomicBool::new(false),
            is_loaded: AtomicBool::new(false),
            readers: WorkerPool::start(READ_THREAD_COUNT),
            writers: WorkerPool::start(WRITE_THREAD_COUNT),
            write_budget: ByteLimit::new(MAX_QUEUED_BYTES),
            metrics: DiskCacheMetrics::register_in(registry),
            warning_time: Mutex::default(),
        });
        let weak_cache = Arc::downgrade(&cache);
        std::thread::spawn(move || Self::retry_loading(&weak_cache));
        cache
    }

    fn retry_loading(cache: &Weak<Self>) {
        while let Some(cache) = cache.upgrade()
            && let Err(error) = cache.load_index()
        {
            cache.record_error(&error);
            std::thread::sleep(LOAD_RETRY_INTERVAL);
        }
    }

    fn load_index(&self) -> io::Result<()> {
        self.directory.prepare_root()?;
        self.is_prepared.store(true, Ordering::Relaxed);
        for file in self.directory.iter_files() {
            match file {
                Ok((key, size)) => self.remove_files(self.index.insert_entry(key, size)),
                Err(error) => self.record_error(&error),
            }
        }
        self.is_loaded.store(true, Ordering::Relaxed);
        Ok(())
    }

    /// Returns at least the symbols of `reads`. Calls `fetch` for those that the disk does not supply.
    pub async fn get_or_fetch<E, F: Future<Output = Result<SymbolMap, E>>>(
        self: &Arc<Self>,
        reads: &[ChunkRead],
        fetch: impl FnOnce(Vec<ChunkRead>) -> F,
    ) -> Result<SymbolMap, E> {
        let (mut symbols, is_disk_slow) = self.read_symbols(reads).await;
        self.metrics.bypasses.inc_by(is_disk_slow.into());
        let missing = Vec::from_iter(reads.iter().map(|read| read.exclude_symbols(&symbols)));
        if missing.iter().any(|read| read.symbols != 0) {
            let runs = RunRead::split_reads(&missing);
            symbols.extend(fetch(missing).await?);
            // A slow disk may have these symbols already, and writes would delay it further.
            if !is_disk_slow {
                for run in runs {
                    self.queue_write(run, &symbols);
                }
            }
        }
        Ok(symbols)
    }

    /// Returns the cached symbols, and whether the disk was too slow to look up all of them.
    async fn read_symbols(self: &Arc<Self>, reads: &[ChunkRead]) -> (SymbolMap, bool) {
        let mut symbols = SymbolMap::new();
        let mut runs = RunRead::split_reads(reads);
        if self.is_loaded.load(Ordering::Relaxed) {
            runs.retain(|run| self.index.contains_entry(run.key));
        }
        if runs.is_empty() || !self.is_prepared.load(Ordering::Relaxed) {
            return (symbols, false);
        }
        if self.readers.get_oldest_job_age() > BYPASS_DELAY {
            return (symbols, true);
        }
        let deadline = tokio::time::Instant::now() + READ_TIMEOUT;
        let mut has_timed_out = false;
        for response in Vec::from_iter(runs.into_iter().map(|run| self.queue_read(run))) {
            match timeout_at(deadline, response).await {
                Ok(cached) => symbols.extend(cached.unwrap_or_default()),
                Err(_elapsed) => has_timed_out = true,
            }
        }
        self.metrics.hit_symbols.inc_by(symbols.len() as u64);
        (symbols, has_timed_out)
    }

    fn queue_read(self: &Arc<Self>, run: RunRead) -> oneshot::Receiver<SymbolMap> {
        let (cache, (reply, response)) = (Arc::clone(self), oneshot::channel());
        self.readers.queue_job(move || {
            if !reply.is_closed() {
                let _ = reply.send(cache.read_run(&run));
            }
        });
        response
    }

    fn read_run(&self, run: &RunRead) -> SymbolMap {
        let file = self.directory.open_file(run.key);
        match file.and_then(|file| run.read_symbols(self.profile, &file)) {
            Ok((symbols, corrupt_count)) => {
                self.metrics.corrupt_symbols.inc_by(corrupt_count);
                if !symbols.is_empty() {
                    self.index.record_hit(run.key);
                }
                return symbols;
            }
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => {
                self.record_error(&error);
                // The index keeps the entry, so the fetched run is stored in a new file.
                self.remove_files(vec![run.key]);
            }
        }
        SymbolMap::new()
    }

    fn queue_write(self: &Arc<Self>, run: RunRead, symbols: &SymbolMap) {
        let size = Buffer::get_allocation_size(run.get_span_length(self.profile));
        // The reservation comes first, so that concurrent misses cannot count on the same free space.
        if self.is_prepared.load(Ordering::Relaxed)
            && let Some(permit) = self.write_budget.try_reserve_bytes(size)
            && let required_size = self.write_budget.get_used_bytes() as u64
            && (self.index).admit_miss(run.key, run.iter_chunk_indices(), required_size)
        {
            let (cache, symbols) = (Arc::clone(self), run.select_symbols(symbols));
            self.writers.queue_job(move || {
                cache.write_run(&run, &symbols);
                drop(permit);
            });
        }
    }

    fn write_run(&self, run: &RunRead, symbols: &[Symbol]) {
        let file = self.directory.create_file(run.key);
        match file.and_then(|file| run.write_symbols(self.profile, &file, symbols)) {
            Ok(size) => {
                self.remove_files(self.index.insert_entry(run.key, size));
                let lengths = symbols.iter().map(|symbol| symbol.bytes.len() as u64);
                self.metrics.written_bytes.inc_by(lengths.sum());
            }
            Err(error) => {
                self.record_error(&error);
                self.remove_files(vec![run.key]);
                if let ErrorKind::StorageFull | ErrorKind::QuotaExceeded = error.kind() {
                    // On a disk smaller than `capacity`, nothing else would ever be evicted.
                    self.remove_files(
                        self.index
                            .free_space(run.get_span_length(self.profile) as u64),
                    );
                }
            }
        }
    }

    fn remove_files(&self, keys: Vec<RunKey>) {
        for key in keys {
            if let Err(error) = self.directory.remove_file(key) {
                self.record_error(&error);
            }
        }
        self.metrics.used_bytes.set(self.index.get_size() as i64);
    }

    fn record_error(&self, error: &io::Error) {
        self.metrics.errors.inc();
        let mut warning_time = self.warning_time.lock();
        if warning_time.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL) {
            *warning_time = Some(Instant::now());
            let directory = self.directory.path().display();
            tracing::warn!(%directory, %error, "an operation of the disk cache failed");
        }
    }
}
