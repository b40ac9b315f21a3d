//! The read path: from a byte range of a file to a stream of verified bytes.
//!
//! | Module | Job |
//! |---|---|
//! | `memory` | Divides `read_memory` between data, recoveries and send buffers |
//! | `segment` | Splits the range into segments of about one stripe |
//! | `stream` | Yields the segments in order, with bounded read-ahead |
//! | `eviction`, `client_rate` | Take memory back from stalled and slow downloads |
//! | `send_buffer` | Bounds the bytes that connections have taken but not sent |
//! | `fetch`, `cache` | Read a segment, keep verified runs and merge concurrent fetches |
//! | `disk_cache` | Keeps runs on a local disk |
//! | `shared_cache` | Reads runs from the memory of other gateways, and serves theirs |
//! | `locality` | Finds the site that stores a run |
//! | `run` | Identifies and verifies a run in the caches |
//! | `window` | Groups the chunks that one request per holder can read |
//! | `replacement` | Falls back to single chunks, and to another address of a lost or released one |
//! | `attempt`, `holders` | Get the symbols of a window despite failed, late and corrupt holders |
//! | `budget` | Limits the memory of recoveries and the rate of hedges |
//! | `request` | Reads a run from one holder, and decides when that holder is late or backlogged |
//! | `recoded`, `recoded_request` | Fetch the weighted sum of a site's runs from one of its nodes |
//! | `fragments` | Verifies and decodes fragments (I6) |
//! | `export` | Reads and verifies one stored fragment |

mod attempt;
mod budget;
mod cache;
mod client_rate;
mod disk_cache;
mod eviction;
mod export;
mod fetch;
mod fragments;
mod hedge;
mod holders;
mod latency;
mod locality;
mod memory;
mod metrics;
mod recoded;
mod recoded_request;
mod replacement;
mod request;
mod run;
mod segment;
mod send_buffer;
mod shared_cache;
mod stream;
#[cfg(test)]
mod tests;
mod timing;
mod window;

use std::{ops::Range, pin::Pin, sync::Arc, time::Instant};

use bytes::Bytes;
use clast_common::task::start_task;
use clast_metadata::{ChunkRef, Stripe, StripeList};
use clast_planner::SiteId;
use clast_rpc::{Router, TransportConfig};
use clast_runtime::admission::{Admission, Demand, INTERNAL_ACCESS_KEY, Permit, Resource};
use clast_runtime::cluster::ClusterHandle;
use clast_runtime::damage::DamageReporter;
use clast_runtime::peers::PeerHealth;
use clast_runtime::worker::TaskGroup;
use futures::future::try_join_all;
use futures::{Stream, TryStreamExt};
use prometheus_client::registry::Registry;

pub use self::disk_cache::DiskCacheConfig;
pub use self::export::ExportError;
pub use self::latency::LatencyHistogram;
pub use self::replacement::is_released;
pub use self::stream::RangeEnd;
pub use self::window::get_record_range;
use self::window::{ChunkRead, collect_indices};
use self::{
    attempt::ReadOrigin,
    eviction::DownloadRegistry,
    fetch::Fetcher,
    segment::{Segment, SegmentCursor},
};

/// A stripe is read in parts if the memory would not hold this many.
const MIN_CONCURRENT_SEGMENTS: usize = 4;

/// The verified bytes of a range, in order. It ends after the first error.
pub type ReadStream = Pin<Box<dyn Stream<Item = Result<Bytes, ReadError>> + Send + Sync>>;

/// A read returned no bytes, or stopped early.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// Admission control refused the read.
    #[error("the gateway has too many reads in progress")]
    SlowDown,
    /// Too few holders supplied valid fragments.
    #[error("{0}")]
    Unavailable(String),
    /// The range is not within the chunks.
    #[error("range {range:?} is outside the {size} bytes of the file")]
    InvalidRange {
        /// The requested range.
        range: Range<u64>,
        /// The total length of the chunks.
        size: u64,
    },
}

/// The settings of the read path. The default has no cache.
#[derive(Clone, Debug, Default)]
pub struct ReadConfig {
    /// The capacity of the data cache in bytes. Zero disables the cache.
    pub cache_size: u64,
    /// The data cache on a local disk, if there is one.
    pub disk_cache: Option<DiskCacheConfig>,
    /// The settings of connections to the caches of other gateways, if this one shares its own.
    pub shared_cache_transport: Option<TransportConfig>,
    /// The bytes that reads in progress may hold. The default depends on the number of threads.
    pub read_memory: Option<usize>,
}

/// Reads file data from the storage nodes. Clones share the cache and the memory limit.
#[derive(Clone)]
pub struct Reader {
    fetcher: Arc<Fetcher>,
    admission: Admission,
    downloads: Arc<DownloadRegistry>,
    max_segment_length: usize,
}

impl Reader {
    /// Creates the reader of a gateway and registers its metrics.
    pub fn new(
        cluster: Arc<ClusterHandle>,
        config: &ReadConfig,
        admission: Admission,
        peer_health: PeerHealth,
        damage_reporter: DamageReporter,
        tasks: &TaskGroup,
        registry: &mut Registry,
    ) -> Self {
        let data_bytes = admission.get_limit(Resource::ReadData).total_bytes;
        let reader = Self {
            fetcher: Arc::new(Fetcher::new(
                cluster,
                config,
                peer_health,
                damage_reporter,
                registry,
            )),
            admission,
            downloads: Arc::default(),
            max_segment_length: data_bytes / MIN_CONCURRENT_SEGMENTS,
        };
        tasks.spawn(reader.clone().evict_stalled_downloads());
        if let Some(cache) = reader.fetcher.shared_cache.clone() {
            tasks.spawn(cache.watch_members(reader.fetcher.cluster.watcher.clone()));
        }
        reader
    }

    /// Returns the handlers through which other gateways use this one's cache, if it is shared.
    pub fn create_cache_router(&self) -> Option<Router> {
        let (cache, health) = (
            self.fetcher.shared_cache.as_ref()?,
            self.fetcher.peer_health.clone(),
        );
        Some(cache.create_router(move || health.get_link_delay()))
    }

    /// Streams `range` of `stripes`, on the memory share of `caller`.
    ///
    /// The start of the range is read and verified before this returns, so most failures come before
    /// any response header.
    pub async fn read_range(
        &self,
        stripes: StripeList,
        range: Range<u64>,
        caller: &str,
    ) -> Result<ReadStream, ReadError> {
        (self.open_download(stripes, range, RangeEnd::Closed, caller)).await
    }

    /// Like [`Self::read_range`], with a read-ahead that suits `range_end`.
    pub async fn open_download(
        &self,
        stripes: StripeList,
        range: Range<u64>,
        range_end: RangeEnd,
        caller: &str,
    ) -> Result<ReadStream, ReadError> {
        let caller = Arc::<str>::from(caller);
        let segments = self.split_segments(stripes.clone(), range.clone())?;
        let (metrics, start_time) = (self.metrics(), Instant::now());
        metrics.requests.inc();
        let open_download = async {
            let length = range.end - range.start;
            let opening = stream::open_stream(self, segments, length, range_end, caller.clone());
            Ok(match opening.await? {
                Some((stream, send_buffer)) => {
                    self.register_download(stream, stripes, range, caller, send_buffer)
                }
                None => Box::pin(futures::stream::empty()),
            })
        };
        let result = open_download.await;
        if let Err(ReadError::SlowDown) = result {
            metrics.refusals.inc();
        }
        metrics.observe_stream(result, start_time.elapsed())
    }

    fn split_segments(
        &self,
        stripes: StripeList,
        range: Range<u64>,
    ) -> Result<SegmentCursor, ReadError> {
        SegmentCursor::new(
            self.fetcher.cluster.profile,
            stripes,
            range,
            self.max_segment_length,
        )
    }

    /// Returns ranges of `stripes` in file order, each with the site that stores it.
    pub fn locate_ranges(&self, stripes: &StripeList) -> Vec<(Range<u64>, SiteId)> {
        let cluster = &self.fetcher.cluster;
        locality::locate_ranges(&cluster.get_view(), cluster.profile, stripes)
    }

    pub fn metrics(&self) -> &metrics::ReadMetrics {
        &self.fetcher.metrics
    }

    /// Returns the verified bytes of one chunk.
    pub async fn read_chunk(&self, chunk: &ChunkRef) -> Result<Bytes, ReadError> {
        let range = 0..u64::from(chunk.address.length);
        self.read_bytes(
            StripeList::from_plain_chunks([*chunk]),
            range,
            INTERNAL_ACCESS_KEY,
        )
        .await
    }

    /// Succeeds if the holders supply all chunks of `stripe` now, whatever the cache contains.
    pub async fn check_stripe(&self, stripe: &Stripe, caller: &str) -> Result<(), ReadError> {
        let (profile, caller) = (self.fetcher.cluster.profile, Arc::from(caller));
        let demand = Demand::new(Resource::ReadData, stripe.length() as usize);
        let permit = self.admission.admit_request(&caller, demand).await;
        let _permit = permit.ok_or(ReadError::SlowDown)?;
        let reads = Vec::from_iter(stripe.chunks().iter().map(|&chunk| {
            let length = chunk.address.length as usize;
            ChunkRead {
                chunk,
                symbols: collect_indices(0..length.div_ceil(profile.symbol_length(length))),
                stripe_key: stripe.chunks()[0].hash,
            }
        }));
        self.fetcher
            .fetch_symbols(&reads, ReadOrigin::Internal)
            .await?;
        Ok(())
    }

    /// Like [`Self::read_range`], but collects the bytes in one buffer.
    pub async fn read_bytes(
        &self,
        stripes: StripeList,
        range: Range<u64>,
        caller: &str,
    ) -> Result<Bytes, ReadError> {
        let stream = self.read_range(stripes, range, caller).await?;
        collect_bytes(stream).await
    }

    /// Reads all segments of `ranges` concurrently, and waits instead of being refused. The permit
    /// accounts for the memory of the buffers.
    pub async fn read_buffers(
        &self,
        ranges: Vec<(StripeList, Range<u64>)>,
        caller: &str,
    ) -> Result<(Vec<Bytes>, Permit), ReadError> {
        let mut segments = Vec::new();
        for (stripes, range) in ranges {
            segments.extend(self.split_segments(stripes, range)?);
        }
        let sum_costs = |get_cost: fn(&Segment) -> usize| segments.iter().map(get_cost).sum();
        let demand = Demand::new(Resource::ReadData, sum_costs(Segment::get_memory_cost))
            .with_bytes(Resource::Fetches, sum_costs(Segment::compute_fetch_cost));
        let caller = Arc::from(caller);
        let mut permit = self.admission.admit_continuation(&caller, demand).await;
        let reads = Vec::from_iter(segments.into_iter().map(|segment| {
            let fetch_permit = permit.split_bytes(Resource::Fetches, segment.compute_fetch_cost());
            let fetcher = self.fetcher.clone();
            start_task(fetcher.read_segment(segment, ReadOrigin::Internal, fetch_permit))
        }));
        Ok((try_join_all(reads).await?.concat(), permit))
    }

    /// Like [`Self::read_bytes`], for a response that has begun. It waits instead of being refused.
    pub async fn read_continuation(
        &self,
        stripes: StripeList,
        range: Range<u64>,
        caller: &Arc<str>,
    ) -> Result<Bytes, ReadError> {
        let segments = self.split_segments(stripes, range)?;
        let stream = stream::resume_stream(self, segments, caller.clone());
        self.metrics().requests.inc();
        collect_bytes(self.metrics().count_stream(stream)).await
    }
}

async fn collect_bytes(stream: ReadStream) -> Result<Bytes, ReadError> {
    Ok(stream.try_collect::<Vec<_>>().await?.concat().into())
}
