//! The read path: from a byte range of a file to a stream of verified bytes.
//!
//! | Module | Job |
//! |---|---|
//! | `segment` | Splits the range into segments of one or a few chunks, and reads one |
//! | `stream` | Yields the segments in order, with bounded read-ahead |
//! | `eviction` | Takes memory back from stalled downloads |
//! | `cache` | Keeps verified symbols and merges concurrent fetches |
//! | `fetch`, `attempt` | Get symbols of one chunk despite failed, late and corrupt holders |
//! | `replacement` | Falls back to another address of a lost or released chunk |
//! | `grouping` | Starts fetches together when the nodes are busy |
//! | `plans` | Caches the choice of slots and the decoding weights |
//! | `request` | Reads records from one holder |
//! | `fragments` | Verifies and decodes fragments (I6) |
//! | `latency`, `hedge`, `breaker` | Decide when a holder is late, and keep it out of later plans |

mod attempt;
mod breaker;
mod cache;
mod eviction;
mod fetch;
mod fragments;
mod grouping;
mod hedge;
mod latency;
mod metrics;
mod plans;
mod replacement;
mod request;
mod segment;
mod stream;

use std::{
    ops::Range,
    pin::Pin,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use clast_metadata::{ChunkRef, StripeList};
use futures::{Stream, TryStreamExt};

pub use self::breaker::CircuitBreakers;
pub(crate) use self::latency::{FragmentLatency, ReadLoad};
pub(crate) use self::replacement::is_released;
pub(crate) use self::request::get_record_range;
use self::{eviction::DownloadRegistry, fetch::Fetcher, segment::SegmentCursor};
use crate::admission::{Admission, AdmissionLimits, INTERNAL_ACCESS_KEY};
use crate::context::Context;

/// The memory of admitted reads grows with the threads, as the achievable read rate does.
const MEMORY_PER_THREAD: usize = 48 << 20;
const MIN_MEMORY: usize = 256 << 20;
const MAX_WAITERS_PER_KEY: usize = 1024;
const QUEUE_TIMEOUT: Duration = Duration::from_secs(5);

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

/// Reads file data from the storage nodes. Clones share the cache and the memory limit.
#[derive(Clone)]
pub struct Reader {
    fetcher: Arc<Fetcher>,
    admission: Arc<Admission>,
    downloads: Arc<DownloadRegistry>,
}

impl Reader {
    /// Creates the reader of a gateway and registers its metrics.
    pub fn new(context: Arc<Context>) -> Self {
        let thread_count = tokio::runtime::Handle::current().metrics().num_workers();
        let default_limit = (thread_count * MEMORY_PER_THREAD).max(MIN_MEMORY);
        let memory_limit = context.config.read_memory.unwrap_or(default_limit);
        let limits = AdmissionLimits {
            total_bytes: memory_limit,
            bytes_per_key: memory_limit / 4 * 3,
            waiters_per_key: MAX_WAITERS_PER_KEY,
            queue_timeout: QUEUE_TIMEOUT,
        };
        let reader = Self {
            fetcher: Arc::new(Fetcher::new(context.clone(), memory_limit / 2)),
            admission: Arc::new(Admission::new(limits)),
            downloads: Arc::new(DownloadRegistry::new(limits)),
        };
        context.spawn(reader.clone().evict_stalled_downloads());
        context.spawn(reader.fetcher.clone().prune_plans_periodically());
        reader
    }

    /// Streams `range` of `stripes`, on the memory share of `access_key`.
    ///
    /// The start of the range is read and verified before this returns, so most failures come before
    /// any response header.
    pub async fn read_range(
        &self,
        stripes: StripeList,
        range: Range<u64>,
        access_key: &str,
    ) -> Result<ReadStream, ReadError> {
        let chunks = Arc::from_iter(stripes.iter_chunks());
        let access_key = Arc::<str>::from(access_key);
        let segments = SegmentCursor::new(self.fetcher.clone(), chunks.clone(), range.clone())?;
        let (metrics, start_time) = (self.metrics(), Instant::now());
        metrics.requests.inc();
        let open_download = async {
            let send_buffer = self
                .downloads
                .reserve_send_buffer(&access_key, range.end - range.start)?;
            let stream =
                stream::open_stream(segments, self.admission.clone(), access_key.clone()).await?;
            Ok(self.register_download(stream, chunks, range, access_key, send_buffer))
        };
        let result = open_download.await;
        if let Err(ReadError::SlowDown) = result {
            metrics.refusals.inc();
        }
        metrics.observe_stream(result, start_time.elapsed())
    }

    pub(crate) fn metrics(&self) -> &metrics::ReadMetrics {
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

    /// Succeeds if the holders supply all of `chunk` now, whatever the cache contains.
    pub(crate) async fn check_chunk(
        &self,
        chunk: ChunkRef,
        access_key: &str,
    ) -> Result<(), ReadError> {
        let (length, access_key) = (chunk.address.length as usize, Arc::from(access_key));
        let permit = self.admission.admit_request(&access_key, length).await;
        let _permit = permit.ok_or(ReadError::SlowDown)?;
        let symbol_length = self.fetcher.context.profile.symbol_length(length);
        let indices = (0..length.div_ceil(symbol_length)).collect();
        self.fetcher.fetch_symbols(&chunk, &indices, None).await?;
        Ok(())
    }

    /// Like [`Self::read_range`], but collects the bytes in one buffer.
    pub(crate) async fn read_bytes(
        &self,
        stripes: StripeList,
        range: Range<u64>,
        access_key: &str,
    ) -> Result<Bytes, ReadError> {
        let stream = self.read_range(stripes, range, access_key).await?;
        collect_bytes(stream).await
    }

    /// Like [`Self::read_bytes`], for a response that has begun. It waits instead of being refused.
    pub(crate) async fn read_continuation(
        &self,
        stripes: StripeList,
        range: Range<u64>,
        access_key: &Arc<str>,
    ) -> Result<Bytes, ReadError> {
        let segments =
            SegmentCursor::new(self.fetcher.clone(), stripes.iter_chunks().collect(), range)?;
        let stream = stream::resume_stream(segments, self.admission.clone(), access_key.clone());
        self.metrics().requests.inc();
        collect_bytes(self.metrics().count_stream(stream)).await
    }
}

async fn collect_bytes(stream: ReadStream) -> Result<Bytes, ReadError> {
    Ok(stream.try_collect::<Vec<_>>().await?.concat().into())
}
