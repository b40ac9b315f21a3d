//! The write path: turns bytes into chunks that are durable on all holders and committed.
//!
//! A request receives its body chunk by chunk (`content`, `body`) within a memory budget
//! (`memory`) and submits each chunk to an open volume (`pool`). A task per volume
//! (`volume_task`) encodes and appends the chunks (`appender`) and advances the committed length
//! (`committer`). These are the first two steps of I8; [`crate::object`] performs the others.
//!
//! Every failure has the same remedy: the volume is sealed at its committed length, the chunks
//! beyond it are submitted to another volume, and a replacement is opened (`opener`).

mod appender;
mod body;
mod committer;
mod content;
mod md5;
mod memory;
mod opener;
mod pool;
mod probe;
mod smoothing;
mod volume_task;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use clast_metadata::ChunkRef;
use clast_node::record::ChunkKind;
use prometheus_client::metrics::counter::Counter;
use tokio::time::Instant;

pub(crate) use self::content::ContentRequest;
pub use self::content::{Content, ContentObserver, MAX_CONTENT_SIZE, ReceiveError};
use self::md5::Md5Scheduler;
use self::memory::{ChunkData, MemoryBudget, Reservation};
use self::pool::VolumePool;
use self::smoothing::IngestSmoother;
use crate::admission::INTERNAL_ACCESS_KEY;
use crate::context::Context;
use crate::metrics::AddMetric;
use crate::read::ReadLoad;
use crate::release::PendingChunk;

/// The time within which a chunk must be committed, over all attempts. It is below the 60 s read
/// timeout of the AWS SDKs, so that clients see the cause.
const STORE_TIMEOUT: Duration = Duration::from_secs(50);

/// Ingest is smoothed for this long after reads were congested.
const SMOOTHING_DURATION: Duration = Duration::from_secs(1);

/// Why bytes could not be stored. A retry may succeed.
#[derive(Clone, Debug, thiserror::Error)]
pub enum WriteError {
    /// Too few storage nodes or metadata voters are reachable.
    #[error("writes are unavailable: {0}")]
    Unavailable(String),
    /// The gateway has no memory for another chunk.
    #[error("the gateway has too many uploads in progress")]
    Overloaded,
}

/// Stores chunks in this gateway's open volumes.
pub struct Writer {
    context: Arc<Context>,
    memory: MemoryBudget,
    md5_scheduler: Arc<Md5Scheduler>,
    pool: Arc<VolumePool>,
    smoother: IngestSmoother,
    written_bytes: Counter,
    retry_count: Counter,
}

impl Writer {
    /// Creates a writer and starts opening volumes in the background.
    pub fn new(context: Arc<Context>) -> Arc<Self> {
        let memory = MemoryBudget::new(context.profile, context.config.write_memory);
        let pool = VolumePool::start(&context);
        let mut registry = context.metrics.lock();
        Arc::new(Self {
            context: context.clone(),
            memory,
            md5_scheduler: Md5Scheduler::new(),
            pool,
            smoother: IngestSmoother::new(),
            written_bytes: registry.add_metric(
                "written_bytes",
                "Chunk bytes committed to volumes, before coding",
            ),
            retry_count: registry.add_metric(
                "write_retries",
                "Chunks submitted again because their volume failed before the commit",
            ),
        })
    }

    /// Succeeds if a volume is open on nodes that are up.
    pub fn check_ready(&self) -> Result<(), WriteError> {
        self.pool.check_ready()
    }

    /// Waits for the memory that storing a chunk of `length` bytes takes.
    pub(crate) async fn reserve_memory(&self, length: usize) -> Result<Reservation, WriteError> {
        let mut account = self.memory.open_account(INTERNAL_ACCESS_KEY);
        account.is_admitted = true;
        account.reserve(length).await
    }

    /// Stores `bytes` as chunks of kind [`ChunkKind::Attachment`].
    pub(crate) async fn store_attachment(
        &self,
        bytes: Bytes,
    ) -> Result<Vec<PendingChunk>, WriteError> {
        let mut chunks = Vec::new();
        for slice in bytes.chunks(self.context.profile.chunk_size()) {
            let reservation = self.reserve_memory(slice.len()).await?;
            let data = reservation.attach_bytes(bytes.slice_ref(slice));
            chunks.push(
                self.store_pending_chunk(ChunkKind::Attachment, data)
                    .await?,
            );
        }
        Ok(chunks)
    }

    /// Returns once `data` is durable on all holders of a volume, below its committed length.
    pub(crate) async fn store_chunk(
        &self,
        kind: ChunkKind,
        data: ChunkData,
    ) -> Result<ChunkRef, WriteError> {
        Ok(self.store_pending_chunk(kind, data).await?.into_retained())
    }

    /// Only full chunks wait, because a request awaits each of the others.
    async fn smooth_ingest(&self, chunk_length: usize) {
        let are_reads_congested = || {
            let load = self
                .context
                .fragment_latency
                .assess_load(Instant::now() - SMOOTHING_DURATION);
            matches!(load, ReadLoad::Congested | ReadLoad::Overloaded)
        };
        if chunk_length == self.context.profile.chunk_size() {
            self.smoother
                .admit_chunk(chunk_length, are_reads_congested)
                .await;
        }
    }

    /// Like [`Self::store_chunk`], but the chunk is released unless the caller retains it.
    pub(crate) async fn store_pending_chunk(
        &self,
        kind: ChunkKind,
        data: ChunkData,
    ) -> Result<PendingChunk, WriteError> {
        let attempts = async {
            loop {
                self.smooth_ingest(data.bytes.len()).await;
                match self.pool.submit_chunk(kind, &data).await?.await {
                    Ok(result) => return result,
                    Err(_volume_failed) => self.retry_count.inc(),
                };
            }
        };
        let chunk = tokio::time::timeout(STORE_TIMEOUT, attempts)
            .await
            .map_err(|_| {
                WriteError::Unavailable(format!("no volume committed a chunk in {STORE_TIMEOUT:?}"))
            })??;
        self.written_bytes.inc_by(data.bytes.len() as u64);
        Ok(chunk)
    }
}
