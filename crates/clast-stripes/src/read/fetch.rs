//! Gets the verified symbols of a segment from the caches or the nodes, and retries with a fresh
//! volume entry when the known holders do not suffice.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use clast_common::retry::sleep_with_jitter;
use clast_planner::VolumeId;
use clast_runtime::admission::Permit;
use clast_runtime::cluster::ClusterHandle;
use clast_runtime::damage::DamageReporter;
use clast_runtime::peers::PeerHealth;
use futures::TryFutureExt;
use futures::future::try_join_all;
use prometheus_client::registry::Registry;
use tokio::time::{Instant, timeout};

use super::attempt::{Attempt, AttemptError, ReadOrigin};
use super::budget::RecoveryBudget;
use super::cache::RunCache;
use super::disk_cache::DiskCache;
use super::holders::Holders;
use super::metrics::ReadMetrics;
use super::request::{CONGESTION_THRESHOLD, RecordSource};
use super::segment::Segment;
use super::shared_cache::SharedCache;
use super::window::{ChunkRead, SymbolMap, Window};
use super::{ReadConfig, ReadError};
use crate::progress::{MAX_TRANSFER_DURATION, run_while_progressing};

/// How long a fetch waits for holders that send nothing, if it cannot do without them.
pub(super) const FETCH_TIMEOUT: Duration = Duration::from_secs(10);
/// A request whose first bytes are still queued on a link gets `SlowDown` at this age, which is below
/// the 60 s read timeout of the AWS SDKs.
const FIRST_BYTES_TIMEOUT: Duration = Duration::from_secs(40);
/// Short, because when many holders are down the `cluster` group may have no quorum either.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a read that cannot be refused waits for an overload to end, unless other reads progress.
const OVERLOAD_TIMEOUT: Duration = Duration::from_secs(20);
/// How long a repeated request waits for that, after its time in the queue.
const REPEATED_REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const OVERLOAD_RETRY_DELAY: Duration = Duration::from_millis(500);

/// The state that all fetches of a gateway share.
pub(super) struct Fetcher {
    pub cluster: Arc<ClusterHandle>,
    pub peer_health: PeerHealth,
    damage_reporter: DamageReporter,
    pub metrics: ReadMetrics,
    budget: RecoveryBudget,
    cache: Option<Arc<RunCache>>,
    disk_cache: Option<Arc<DiskCache>>,
    pub shared_cache: Option<Arc<SharedCache>>,
}

fn count_symbols(reads: &[ChunkRead]) -> u64 {
    reads
        .iter()
        .map(|read| u64::from(read.symbols.count_ones()))
        .sum()
}

impl Fetcher {
    pub fn new(
        cluster: Arc<ClusterHandle>,
        config: &ReadConfig,
        peer_health: PeerHealth,
        damage_reporter: DamageReporter,
        registry: &mut Registry,
    ) -> Self {
        let metrics = ReadMetrics::register_in(registry);
        let cache_size = config.cache_size;
        let cache = (cache_size > 0).then(|| Arc::new(RunCache::new(cache_size)));
        let shared_cache =
            (cache.clone().zip(config.shared_cache_transport)).map(|(cache, transport)| {
                let (gateway, bundle) = (cluster.session.gateway, &cluster.bundle);
                Arc::new(SharedCache::new(
                    gateway, bundle, transport, cache, registry,
                ))
            });
        Self {
            peer_health,
            damage_reporter,
            metrics,
            budget: RecoveryBudget::new(config.compute_recovery_bytes()),
            cache,
            shared_cache,
            disk_cache: config
                .disk_cache
                .as_ref()
                .map(|config| DiskCache::start(config, cluster.profile, registry)),
            cluster,
        }
    }

    /// Counts the slots of `volume` that are known to be lost, down or suspect.
    pub fn count_suspect_slots(&self, volume: VolumeId) -> usize {
        let view = self.cluster.get_view();
        let Some(volume) = view.get_volume(volume) else {
            return 0;
        };
        let suspects = volume.slots.iter().filter(|slot| {
            !slot.is_available(view.topology())
                || self.peer_health.is_suspect(slot.node, slot.generation)
        });
        suspects.count()
    }

    /// Returns the verified bytes of `segment`, in one buffer per symbol. `fetch_permit` is released
    /// as soon as they have arrived.
    pub async fn read_segment(
        self: Arc<Self>,
        segment: Segment,
        origin: ReadOrigin,
        fetch_permit: Permit,
    ) -> Result<Vec<Bytes>, ReadError> {
        self.metrics.symbols.inc_by(count_symbols(&segment.reads));
        let start_time = Instant::now();
        let is_congested = || self.peer_health.get_congestion_delay() > CONGESTION_THRESHOLD;
        let get_timeout = || match origin {
            ReadOrigin::NewRequest => Duration::ZERO,
            ReadOrigin::RepeatedRequest => REPEATED_REQUEST_TIMEOUT,
            _ if is_congested() => MAX_TRANSFER_DURATION,
            _ => OVERLOAD_TIMEOUT,
        };
        loop {
            match self.get_symbols(&segment.reads, origin).await {
                Err(ReadError::SlowDown) if start_time.elapsed() < get_timeout() => {
                    sleep_with_jitter(OVERLOAD_RETRY_DELAY).await;
                }
                result => {
                    fetch_permit.finish_fetch(start_time, self.peer_health.get_node_load());
                    return Ok(segment.assemble_buffers(&result?));
                }
            }
        }
    }

    async fn get_symbols(
        self: &Arc<Self>,
        reads: &[ChunkRead],
        origin: ReadOrigin,
    ) -> Result<SymbolMap, ReadError> {
        // A staged part is read once, and would only displace the runs of files.
        let is_staged = reads
            .iter()
            .any(|read| read.chunk.address.volume.is_staging());
        if is_staged {
            return self.fetch_symbols(reads, origin).await;
        }
        let Some(cache) = &self.cache else {
            return self.load_symbols(reads, origin).await;
        };
        let fetch = |reads: Arc<[ChunkRead]>| {
            let fetcher = self.clone();
            async move { fetcher.load_symbols(&reads, origin).await }
        };
        let get_weight = |run: &_| {
            (self.shared_cache.as_ref()).map_or(1.0, |cache| cache.get_request_weight(run))
        };
        cache.get_or_fetch(reads, get_weight, fetch).await
    }

    /// Gets the symbols of `reads` from the disk cache, from other gateways, or else from the nodes.
    async fn load_symbols(
        &self,
        reads: &[ChunkRead],
        origin: ReadOrigin,
    ) -> Result<SymbolMap, ReadError> {
        let fetch = |reads: Vec<ChunkRead>| async move { self.fetch_symbols(&reads, origin).await };
        let fetch_remotely = |reads| async move {
            match &self.shared_cache {
                Some(cache) => {
                    let congestion_delay = self.peer_health.get_congestion_delay();
                    cache.get_or_fetch(reads, congestion_delay, fetch).await
                }
                None => fetch(reads).await,
            }
        };
        match &self.disk_cache {
            Some(cache) => cache.get_or_fetch(reads, fetch_remotely).await,
            None => fetch_remotely(reads.to_vec()).await,
        }
    }

    /// Fetches the symbols of `reads`, bypassing the caches.
    pub async fn fetch_symbols(
        &self,
        reads: &[ChunkRead],
        origin: ReadOrigin,
    ) -> Result<SymbolMap, ReadError> {
        self.metrics.fetched_symbols.inc_by(count_symbols(reads));
        let windows = Window::split_reads(self.cluster.profile, reads).into_iter();
        let fetches = Vec::from_iter(windows.map(|window| self.fetch_window(window, origin)));
        Ok(merge_symbols(try_join_all(fetches).await?))
    }

    /// Fetches `window` from the holders of its own address.
    pub async fn fetch_from_holders(
        &self,
        window: Window<'_>,
        origin: ReadOrigin,
        deadline: Instant,
    ) -> Result<SymbolMap, AttemptError> {
        let refresh_timeout = match self.run_attempt(window, origin, deadline).await {
            Err(AttemptError::UnknownVolume) => FETCH_TIMEOUT,
            Err(AttemptError::InsufficientRank { .. } | AttemptError::UnexplainedMismatch)
                if window.reads.len() == 1 =>
            {
                REFRESH_TIMEOUT
            }
            result => return result,
        };
        let failure_time = Instant::now();
        // The retry is useful without a refresh too: it replaces connections that were stale.
        let _ = timeout(refresh_timeout, Box::pin(self.cluster.refresh_view())).await;
        let deadline = deadline.max(failure_time) + REFRESH_TIMEOUT;
        self.run_attempt(window, origin, deadline).await
    }

    async fn run_attempt(
        &self,
        window: Window<'_>,
        origin: ReadOrigin,
        deadline: Instant,
    ) -> Result<SymbolMap, AttemptError> {
        if Instant::now() >= deadline {
            return Err(AttemptError::Timeout);
        }
        let view = self.cluster.get_view();
        let volume = view
            .get_volume(window.get_volume_id())
            .ok_or(AttemptError::UnknownVolume)?;
        let source = RecordSource {
            cluster: &self.cluster,
            peer_health: &self.peer_health,
            damage_reporter: &self.damage_reporter,
            metrics: &self.metrics,
            topology: view.topology(),
            volume,
            window,
            awaited_connections: Default::default(),
            last_response: Default::default(),
        };
        let start_time = Instant::now();
        let attempt = Attempt::new(&source, window, origin, &self.budget, &self.metrics);
        let get_progress_time = || source.get_progress_time();
        let fetch = (attempt.fetch_symbols()).inspect_ok(|_| source.record_fetch(start_time));
        let fetch = run_while_progressing(deadline, FETCH_TIMEOUT, get_progress_time, fetch);
        let max_duration = match origin {
            ReadOrigin::NewRequest | ReadOrigin::RepeatedRequest => FIRST_BYTES_TIMEOUT,
            _ => MAX_TRANSFER_DURATION,
        };
        match timeout(max_duration, fetch).await {
            Ok(result) => result.unwrap_or(Err(AttemptError::Timeout)),
            Err(_) => Err(AttemptError::Overloaded),
        }
    }
}

pub(super) fn merge_symbols(mut maps: Vec<SymbolMap>) -> SymbolMap {
    let mut symbols = maps.pop().unwrap_or_default();
    symbols.extend(maps.into_iter().flatten());
    symbols
}
