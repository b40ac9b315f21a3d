//! Joins the memory caches of all gateways into one, so that a popular run is stored once.
//!
//! Rendezvous hashing gives each run an *owner* among the gateways of the site that stores it, so a read
//! that a client has sent to that site stays there. A gateway reports its misses to their owners, which
//! thus know the requests of the whole cluster, and answer with a *listing* of the runs that they hold
//! or would store. A read asks an owner only for listed chunks, so any other miss costs no round trip.
//! An owner never reads from the nodes for another gateway: the next one that fetches a listed run sends it.
//!
//! All received symbols are verified (I6), and a late or failed owner is replaced by the nodes.
//!
//! | Module | Job |
//! |---|---|
//! | `protocol` | The calls and their payloads |
//! | `owner` | The listing, the health and the connections of one other gateway |

mod owner;
mod protocol;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use clast_codec::Profile;
use clast_metadata::{ClusterView, ClusterWatcher};
use clast_planner::{GatewayId, SiteId, rendezvous};
use clast_rpc::{Bundle, Client, Payload, Peer, Router, TransportConfig};
use clast_runtime::metrics::AddMetric;
use futures::future::{Either, select, try_join};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use parking_lot::RwLock;
use prometheus_client::{metrics::counter::Counter, registry::Registry};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use self::owner::{CONNECTION_COUNT, Owner, Route};
use self::protocol::{InvalidRun, ReadRun, ReportMisses, StoreRun, decode_symbols, encode_symbols};
use super::cache::RunCache;
use super::locality::find_symbol_site;
use super::run::{RunKey, RunRead};
use super::window::{ChunkRead, IndexSet, SymbolMap};

/// The weight of a request for a run that another gateway can supply, whose copy here saves no disk read.
pub(super) const COPY_WEIGHT: f64 = 0.25;
const MAX_CONCURRENT_STORE_COUNT: usize = 8;
/// A gateway whose own reads queue this long for its link or processors lists nothing. The others can
/// read from the nodes instead, and its clients cannot.
const MAX_LINK_DELAY: Duration = Duration::from_millis(250);

struct SharedCacheMetrics {
    hit_symbols: Counter,
    misses: Counter,
    late_runs: Counter,
    failures: Counter,
    invalid_runs: Counter,
    sent_bytes: Counter,
}

impl SharedCacheMetrics {
    fn register_in(registry: &mut Registry) -> Self {
        let registry = registry.sub_registry_with_prefix("read_shared_cache");
        Self {
            hit_symbols: registry.add_metric("hit_symbols", "Symbols that other gateways supplied"),
            misses: registry.add_metric("misses", "Listed runs that their owner had evicted"),
            late_runs: registry.add_metric(
                "late_runs",
                "Runs of late owners that were also requested from the nodes",
            ),
            failures: registry.add_metric("failures", "Requests to owners that failed"),
            invalid_runs: registry.add_metric(
                "invalid_runs",
                "Runs of other gateways that failed verification",
            ),
            sent_bytes: registry.add_metric("sent_bytes", "Bytes sent to owners to be stored"),
        }
    }
}

struct Member {
    gateway: GatewayId,
    site: SiteId,
    /// With the task of its reports. `None` for this gateway.
    owner: Option<(Arc<Owner>, AbortOnDropHandle<()>)>,
}

pub(super) struct SharedCache {
    gateway: GatewayId,
    profile: Profile,
    memory: Arc<RunCache>,
    clients: Arc<[Client; CONNECTION_COUNT]>,
    members: RwLock<Vec<Member>>,
    view: RwLock<Arc<ClusterView>>,
    store_permits: Arc<Semaphore>,
    metrics: Arc<SharedCacheMetrics>,
}

/// Returns the gateways that offer their caches, with the site, the name and the address of each.
fn list_members(view: &ClusterView) -> Vec<(GatewayId, SiteId, &str, SocketAddr)> {
    let records = (view.gateways()).filter(|record| record.is_live && !record.is_stopping);
    Vec::from_iter(records.filter_map(|record| {
        let address = record.condition.as_ref()?.cache_address?;
        Some((
            record.session.gateway,
            record.site,
            record.name.as_str(),
            address,
        ))
    }))
}

/// Returns the member of `site` with the highest score for `key`, or that of all members if the site has none.
fn choose_member(members: &[Member], key: RunKey, site: Option<SiteId>) -> Option<&Member> {
    members.iter().max_by_key(|member| {
        let score = rendezvous::compute_fast_score(key, member.gateway);
        (Some(member.site) == site, score)
    })
}

impl SharedCache {
    pub fn new(
        gateway: GatewayId,
        bundle: &Bundle,
        transport: TransportConfig,
        memory: Arc<RunCache>,
        registry: &mut Registry,
    ) -> Self {
        let create_client = |_| Client::for_gateways(bundle, transport);
        Self {
            gateway,
            profile: bundle.parameters().profile,
            memory,
            clients: Arc::new(std::array::from_fn(create_client)),
            members: RwLock::default(),
            view: RwLock::default(),
            store_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_STORE_COUNT)),
            metrics: Arc::new(SharedCacheMetrics::register_in(registry)),
        }
    }

    /// Keeps the members equal to those of the view.
    pub async fn watch_members(self: Arc<Self>, watcher: ClusterWatcher) {
        let mut views = watcher.subscribe();
        loop {
            let view = Arc::clone(&views.borrow_and_update());
            self.set_members(&list_members(&view));
            *self.view.write() = view;
            if views.changed().await.is_err() {
                return;
            }
        }
    }

    fn set_members(&self, entries: &[(GatewayId, SiteId, &str, SocketAddr)]) {
        let mut members = self.members.write();
        let mut owners = Vec::from_iter(members.drain(..).filter_map(|member| member.owner));
        members.extend(entries.iter().map(|&(gateway, site, name, address)| {
            let peer = Peer::new(name, address);
            let owner = match owners.iter().position(|(owner, _)| owner.peer == peer) {
                _ if gateway == self.gateway => None,
                Some(index) => Some(owners.swap_remove(index)),
                None => {
                    let owner = Arc::new(Owner::new(peer, self.clients.clone()));
                    let task = tokio::spawn(owner.clone().exchange_reports());
                    Some((owner, AbortOnDropHandle::new(task)))
                }
            };
            Member {
                gateway,
                site,
                owner,
            }
        }));
    }

    /// Returns the owner of `run`, unless that is this gateway.
    fn find_owner(&self, run: &RunRead) -> Option<Arc<Owner>> {
        let site = find_symbol_site(&self.view.read(), run.volume, run.symbol_index);
        let members = self.members.read();
        let member = choose_member(&members, run.key, site)?;
        Some(member.owner.as_ref()?.0.clone())
    }

    /// Returns whether this gateway is the first choice of its site for `key`, as the owner always is.
    /// The key alone does not tell which site stores the run.
    fn may_own_run(&self, key: RunKey) -> bool {
        let members = self.members.read();
        let site =
            (members.iter()).find_map(|member| member.owner.is_none().then_some(member.site));
        choose_member(&members, key, site).is_none_or(|member| member.owner.is_none())
    }

    /// Returns the weight of a request of this gateway for `run` in its score.
    pub fn get_request_weight(&self, run: &RunRead) -> f64 {
        match self.find_owner(run).is_some_and(|owner| owner.is_usable()) {
            true => COPY_WEIGHT,
            false => 1.0,
        }
    }

    /// Returns the handlers of the other gateways' calls.
    pub fn create_router(
        self: &Arc<Self>,
        get_link_delay: impl Fn() -> Duration + Send + Sync + 'static,
    ) -> Router {
        let mut router = Router::new();
        let cache = self.clone();
        router.register(move |_, ReportMisses(keys), _| {
            cache.memory.count_requests(&keys);
            let mut listing = match get_link_delay() < MAX_LINK_DELAY {
                true => cache.memory.list_runs(),
                false => Vec::new(),
            };
            listing.retain(|&(key, _)| cache.may_own_run(key));
            async move { Ok((listing, Payload::empty())) }
        });
        let cache = self.clone();
        router.register(move |_, ReadRun(run), _| {
            let symbols = cache.memory.peek_symbols(&run).unwrap_or_default();
            async move { Ok(((), encode_symbols(symbols))) }
        });
        let cache = self.clone();
        router.register(move |_, StoreRun(run), payload| {
            let result = decode_symbols(cache.profile, &run, payload.into())
                .map(|symbols| cache.memory.offer_symbols(&run, symbols, false));
            cache.metrics.invalid_runs.inc_by(result.is_err().into());
            async move { result.map(|()| ((), Payload::empty())) }
        });
        router
    }

    /// Returns at least the symbols of `reads`. Calls `fetch` for those that no owner supplies in time.
    pub async fn get_or_fetch<E, F: Future<Output = Result<SymbolMap, E>>>(
        &self,
        reads: Vec<ChunkRead>,
        congestion_delay: Duration,
        fetch: impl Fn(Vec<ChunkRead>) -> F,
    ) -> Result<SymbolMap, E> {
        let (mut held_runs, mut requested_runs) = (Vec::new(), Vec::new());
        for run in RunRead::split_reads(&reads) {
            if let Some(owner) = self.find_owner(&run) {
                match owner.route_run(&run) {
                    Route::Read => held_runs.push((owner, run)),
                    Route::Store(held_chunks) => requested_runs.push((owner, run, held_chunks)),
                    Route::Skip => {}
                }
            }
        }
        let symbols = match held_runs.is_empty() {
            true => fetch(reads).await?,
            false => {
                let due_time = Instant::now() + self.get_late_delay(&held_runs, congestion_delay);
                Box::pin(self.read_held_runs(reads, held_runs, due_time, fetch)).await?
            }
        };
        for (owner, run, held_chunks) in requested_runs {
            self.send_run(owner, run, held_chunks, &symbols);
        }
        Ok(symbols)
    }

    /// Returns the time after which any of `runs` is late. Their responses share this gateway's link.
    fn get_late_delay(
        &self,
        runs: &[(Arc<Owner>, RunRead)],
        congestion_delay: Duration,
    ) -> Duration {
        let lengths =
            (runs.iter()).map(|(_, run)| run.chunks.len() * run.get_record_length(self.profile));
        let length = lengths.sum();
        let delays = (runs.iter()).map(|(owner, _)| owner.get_late_delay(length, congestion_delay));
        delays.max().unwrap_or_default()
    }

    /// Requests `held_runs` from their owners, and the rest of `reads` from `fetch`.
    async fn read_held_runs<E, F: Future<Output = Result<SymbolMap, E>>>(
        &self,
        reads: Vec<ChunkRead>,
        held_runs: Vec<(Arc<Owner>, RunRead)>,
        due_time: Instant,
        fetch: impl Fn(Vec<ChunkRead>) -> F,
    ) -> Result<SymbolMap, E> {
        let runs = held_runs.iter().map(|(_, run)| run);
        let (held_reads, other_reads) = RunRead::partition_reads(&reads, runs);
        let fetch_nonempty =
            async |reads: Vec<ChunkRead>| match reads.iter().any(|read| read.symbols != 0) {
                true => fetch(reads).await,
                false => Ok(SymbolMap::new()),
            };
        let (mut symbols, fetched) = try_join(
            self.read_from_owners(held_runs, held_reads, due_time, &fetch),
            fetch_nonempty(other_reads),
        )
        .await?;
        symbols.extend(fetched);
        Ok(symbols)
    }

    /// Requests `runs`, which have the symbols of `reads`. Those that fail or are late go to `fetch` as well.
    async fn read_from_owners<E, F: Future<Output = Result<SymbolMap, E>>>(
        &self,
        runs: Vec<(Arc<Owner>, RunRead)>,
        reads: Vec<ChunkRead>,
        due_time: Instant,
        fetch: impl Fn(Vec<ChunkRead>) -> F,
    ) -> Result<SymbolMap, E> {
        let mut responses = FuturesUnordered::from_iter(runs.into_iter().map(|(owner, run)| {
            let read = read_run(self.profile, self.metrics.clone(), owner, run, due_time);
            tokio::spawn(read).map(Result::unwrap_or_default)
        }));
        let mut symbols = SymbolMap::new();
        while let Ok(Some(response)) = timeout_at(due_time, responses.next()).await {
            symbols.extend(response);
        }
        self.metrics.late_runs.inc_by(responses.len() as u64);
        let missing_reads = Vec::from_iter(reads.iter().map(|read| read.exclude_symbols(&symbols)));
        let late_responses = async {
            let symbols = responses.concat().await;
            (missing_reads
                .iter()
                .all(|read| read.exclude_symbols(&symbols).symbols == 0))
            .then_some(symbols)
        };
        let rest = match select(
            pin!(late_responses),
            pin!(async { fetch(missing_reads.clone()).await }),
        )
        .await
        {
            Either::Left((Some(rest), _)) | Either::Right((Ok(rest), _)) => rest,
            Either::Left((None, fetch)) => fetch.await?,
            Either::Right((Err(error), late_responses)) => late_responses.await.ok_or(error)?,
        };
        symbols.extend(rest);
        Ok(symbols)
    }

    /// Starts to send `owner` the symbols of `run` outside `held_chunks`, unless too many are under way.
    fn send_run(
        &self,
        owner: Arc<Owner>,
        mut run: RunRead,
        held_chunks: IndexSet,
        symbols: &SymbolMap,
    ) {
        let Ok(permit) = self.store_permits.clone().try_acquire_owned() else {
            return;
        };
        owner.forget_run(run.key);
        run.chunks
            .retain(|(index, _)| held_chunks & 1 << index == 0);
        let payload = encode_symbols(run.select_symbols(symbols));
        self.metrics.sent_bytes.inc_by(payload.len() as u64);
        tokio::spawn(async move {
            owner.store_run(run, payload).await;
            drop(permit);
        });
    }
}

/// Returns the verified symbols of `run`, or none.
async fn read_run(
    profile: Profile,
    metrics: Arc<SharedCacheMetrics>,
    owner: Arc<Owner>,
    run: RunRead,
    due_time: Instant,
) -> SymbolMap {
    let counter = match owner.read_run(profile, run.clone(), due_time).await {
        None => &metrics.failures,
        Some(payload) if payload.get_bytes().is_empty() => &metrics.misses,
        Some(payload) => match decode_symbols(profile, &run, payload) {
            Ok(symbols) => {
                metrics.hit_symbols.inc_by(symbols.len() as u64);
                return run.iter_symbol_keys().zip(symbols).collect();
            }
            Err(InvalidRun) => {
                tracing::warn!(peer = %owner.peer, "another gateway sent a run that fails verification");
                &metrics.invalid_runs
            }
        },
    };
    counter.inc();
    owner.forget_run(run.key);
    SymbolMap::new()
}
