//! Gets verified symbols of one chunk from the cache or the nodes, and retries with a fresh volume
//! entry when the known holders do not suffice.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use clast_metadata::ChunkRef;
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout},
};

use super::{
    ReadError,
    attempt::{Attempt, AttemptError},
    cache::SymbolCache,
    grouping::FetchGrouper,
    hedge::HedgePolicy,
    metrics::ReadMetrics,
    plans::PlanCache,
    request::{RecordBatch, RecordSource},
};
use crate::context::Context;

/// How long a chunk waits for holders that neither answer nor refuse, if it cannot do without them.
const FETCH_TIMEOUT: Duration = Duration::from_secs(10);
/// Short, because when many holders are down the `cluster` group may have no quorum either.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(2);
const PLAN_PRUNING_INTERVAL: Duration = Duration::from_secs(5);

/// The state that all chunk fetches of a gateway share.
pub(super) struct Fetcher {
    pub context: Arc<Context>,
    pub metrics: ReadMetrics,
    pub hedge_policy: HedgePolicy,
    /// Bytes for fragments beyond the one per symbol that admission accounts for.
    pub extra_memory: Semaphore,
    pub plans: PlanCache,
    grouper: FetchGrouper,
    cache: Option<Arc<SymbolCache>>,
}

impl Fetcher {
    pub fn new(context: Arc<Context>, extra_memory_limit: usize) -> Self {
        let metrics = ReadMetrics::register_in(&mut context.metrics.lock());
        let cache_size = context.config.cache_size;
        Self {
            metrics,
            hedge_policy: HedgePolicy::new(context.fragment_latency.clone()),
            extra_memory: Semaphore::new(extra_memory_limit),
            grouper: FetchGrouper::default(),
            plans: PlanCache::new(context.profile),
            cache: (cache_size > 0)
                .then(|| Arc::new(SymbolCache::new(context.profile, cache_size))),
            context,
        }
    }

    pub fn is_cached(&self, chunk: &ChunkRef) -> bool {
        self.cache
            .as_ref()
            .is_some_and(|cache| cache.has_chunk(chunk.hash))
    }

    /// Counts the slots of the volume of `chunk` that are known to be lost, down or suspect.
    pub fn count_suspect_slots(&self, chunk: &ChunkRef) -> usize {
        let view = self.context.cluster.get_view();
        let Some(volume) = view.get_volume(chunk.address.volume) else {
            return 0;
        };
        let suspects = volume.slots.iter().filter(|slot| {
            !slot.is_available(view.topology())
                || self.context.circuit_breakers.is_suspect(slot.node)
        });
        suspects.count()
    }

    pub async fn prune_plans_periodically(self: Arc<Self>) {
        loop {
            tokio::time::sleep(PLAN_PRUNING_INTERVAL).await;
            self.plans.remove_obsolete_plans();
        }
    }

    /// Returns the verified symbols of `chunk` at the ascending `indices`.
    pub async fn get_symbols(
        self: &Arc<Self>,
        chunk: ChunkRef,
        indices: Arc<[usize]>,
        batch: Option<Arc<RecordBatch>>,
    ) -> Result<Vec<Bytes>, ReadError> {
        self.metrics.symbols.inc_by(indices.len() as u64);
        let Some(cache) = &self.cache else {
            return self.fetch_symbols(&chunk, &indices, batch.as_deref()).await;
        };
        let fetcher = self.clone();
        let fetch = move |indices| async move {
            let mut symbols = fetcher
                .fetch_symbols(&chunk, &indices, batch.as_deref())
                .await?;
            if batch.is_some() {
                // A cached slice would keep the other records of its response allocated.
                symbols
                    .iter_mut()
                    .for_each(|symbol| *symbol = Bytes::copy_from_slice(symbol));
            }
            Ok(symbols)
        };
        cache.get_or_fetch(chunk.hash, &indices, fetch).await
    }

    pub async fn fetch_from_holders(
        &self,
        chunk: &ChunkRef,
        indices: &Arc<[usize]>,
        batch: Option<&RecordBatch>,
    ) -> Result<Vec<Bytes>, AttemptError> {
        self.metrics.fetched_symbols.inc_by(indices.len() as u64);
        self.hedge_policy.add_tokens(indices.len());
        let deadline = Instant::now() + FETCH_TIMEOUT;
        let mut result = self.run_attempt(chunk, indices, batch, deadline).await;
        if let Err(error) = &result
            && Instant::now() < deadline
        {
            let refresh_timeout = match error {
                AttemptError::UnknownVolume => FETCH_TIMEOUT,
                _ => REFRESH_TIMEOUT,
            };
            // The retry is useful without a refresh too: it replaces connections that were stale.
            let _ = timeout(refresh_timeout, Box::pin(self.context.cluster.refresh())).await;
            result = self
                .run_attempt(chunk, indices, None, deadline + REFRESH_TIMEOUT)
                .await;
        }
        result
    }

    async fn run_attempt(
        &self,
        chunk: &ChunkRef,
        indices: &Arc<[usize]>,
        batch: Option<&RecordBatch>,
        deadline: Instant,
    ) -> Result<Vec<Bytes>, AttemptError> {
        let view = self.context.cluster.get_view();
        let volume = view
            .get_volume(chunk.address.volume)
            .ok_or(AttemptError::UnknownVolume)?;
        // Small reads have too few requests to share, and a batch already shares its own.
        let _running = if batch.is_none() && 2 * indices.len() > self.context.profile.symbol_count()
        {
            let node_count = view.topology().nodes().len();
            Some(self.grouper.wait_for_group(indices.len(), node_count).await)
        } else {
            None
        };
        let source = RecordSource {
            fetcher: self,
            topology: view.topology(),
            volume,
            chunk,
            deadline,
        };
        Attempt::new(&source, indices).fetch_symbols(batch).await
    }
}
