//! Stores a request body: receiving, checksumming and appending overlap, chunk by chunk.

use std::pin::pin;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use clast_codec::Hash;
use clast_metadata::{ChunkRef, StripeList};
use clast_mseed::{IndexLimitError, Indexer};
use clast_node::record::ChunkKind;
use clast_planner::split_range;
use crc_fast::{CrcAlgorithm, Digest};
use futures::Stream;
use tokio::sync::mpsc;

use super::body::Body;
use super::memory::ChunkData;
use super::{WriteError, Writer};
use crate::compute::{run_job, start_task};
use crate::release::PendingChunk;
use crate::waveform::ingest::{StoredIndex, get_index_version, store_index};

/// The largest body of one request, as in S3.
pub const MAX_CONTENT_SIZE: u64 = 5 << 30;

/// The bytes of one body that may await their commit, so that it leaves memory for the others.
const MAX_UNCOMMITTED_BYTES: usize = 128 << 20;

/// Sees every byte of a body once, in order, off the I/O threads.
pub trait ContentObserver: Send + 'static {
    /// Processes the next `bytes` of the body.
    fn observe(&mut self, bytes: &[u8]);
}

impl<O: ContentObserver> ContentObserver for (Digest, Indexer, O) {
    fn observe(&mut self, bytes: &[u8]) {
        /// The CRC brings a slice into the CPU cache, where the other two then find it.
        const SLICE_LENGTH: usize = 256 << 10;
        for slice in bytes.chunks(SLICE_LENGTH) {
            self.0.update(slice);
            self.1.push(slice);
            self.2.observe(slice);
        }
    }
}

/// Describes a body to store.
pub(crate) struct ContentRequest<'key> {
    pub size: u64,
    /// The key on whose share of the memory the body is admitted.
    pub access_key: &'key str,
    /// Chunks of a manifest that hold exactly the body's chunks, which are then not stored again.
    pub shared_chunks: Option<Vec<ChunkRef>>,
}

/// Bytes that are durable and committed, but not yet named by a manifest or part. Dropping them
/// releases their space.
#[derive(Debug)]
pub struct Content {
    /// The stripes, in order.
    pub(crate) stripes: StripeList,
    /// The hash of each section.
    pub(crate) section_hashes: Vec<Hash>,
    /// The chunks of `stripes`, or none if they belong to the source of a copy.
    pub(crate) pending_chunks: Vec<PendingChunk>,
    /// The total length of the chunks.
    pub size: u64,
    /// The CRC-64/NVME of the bytes.
    pub crc64: u64,
    /// The MD5 of the bytes.
    pub md5: [u8; 16],
    /// The time index of the bytes.
    pub(crate) index: StoredIndex,
    /// Every holder of `stripes` has acknowledged an append since this time.
    pub(crate) started_at: Instant,
}

/// Why a body was not stored.
#[derive(Debug, thiserror::Error)]
pub enum ReceiveError<E> {
    /// The body stream failed.
    #[error("cannot read the request body: {0}")]
    Body(E),
    /// The body is shorter or longer than declared.
    #[error("received {received} bytes of a body whose declared length is {expected}")]
    LengthMismatch {
        /// The declared length.
        expected: u64,
        /// The length received so far.
        received: u64,
    },
    /// The declared length exceeds [`MAX_CONTENT_SIZE`].
    #[error("the body has {size} bytes, but the limit for one request is {MAX_CONTENT_SIZE}")]
    TooLarge {
        /// The declared length.
        size: u64,
    },
    /// The time index of the body would exceed a limit.
    #[error(transparent)]
    IndexTooLarge(#[from] IndexLimitError),
    /// The cluster did not accept a chunk.
    #[error(transparent)]
    Write(#[from] WriteError),
}

impl Writer {
    /// Stores `stream`, which must yield exactly `request.size` bytes, and shows them to `observer`.
    pub(crate) async fn write_content<E, O: ContentObserver>(
        self: &Arc<Self>,
        stream: impl Stream<Item = Result<Bytes, E>>,
        request: ContentRequest<'_>,
        observer: O,
    ) -> Result<(Content, O), ReceiveError<E>> {
        let ContentRequest {
            size,
            access_key,
            shared_chunks,
        } = request;
        let must_store = shared_chunks.is_none();
        if size > MAX_CONTENT_SIZE {
            return Err(ReceiveError::TooLarge { size });
        }
        let started_at = Instant::now();
        let chunk_size = self.context.profile.chunk_size();
        let max_chunk_count = MAX_UNCOMMITTED_BYTES.div_ceil(chunk_size);
        let (store_sender, stores) = mpsc::channel(max_chunk_count);
        // MD5 is the slowest stage. It catches up while the chunks wait for their holders.
        let (md5_sender, md5_receiver) = mpsc::channel(max_chunk_count);
        let (index_sender, index_receiver) = mpsc::channel(1);
        let receive_chunks = async move {
            let stream = pin!(stream);
            let mut body = Body::new(stream, size);
            let mut memory = self.memory.open_account(access_key);
            let mut chunk_count = 0;
            for range in split_range(0..size, chunk_size as u64) {
                let length = (range.end - range.start) as usize;
                let mut data = body.receive_chunk(length, &mut memory).await?;
                chunk_count += 1;
                // One half of the uncommitted chunks is committed while the other is received.
                data.is_awaited = (chunk_count * chunk_size) as u64 >= size
                    || chunk_count % max_chunk_count.div_ceil(2) == 0
                    || self.memory.is_exhausted();
                // A receiver is dropped early only by an error that also cancels this future.
                if must_store {
                    let (writer, data) = (Arc::clone(self), data.clone());
                    let store =
                        async move { writer.store_pending_chunk(ChunkKind::FileData, data).await };
                    let _ = store_sender.send(start_task(store)).await;
                }
                let _ = index_sender.send(data.clone()).await;
                let _ = md5_sender.send(data).await;
            }
            body.finish().await
        };
        // The index is stored while the last chunks are in flight, and shares their commit.
        let build_index = async {
            let (digest, indexer, observer) = observe_chunks(
                index_receiver,
                (
                    Digest::new(CrcAlgorithm::Crc64Nvme),
                    Indexer::new(get_index_version()),
                    observer,
                ),
            )
            .await;
            let index = run_job(|| indexer.finish()).await?;
            Ok((
                observer,
                digest.finalize(),
                store_index(self, index, size).await?,
            ))
        };
        let ((), chunks, md5, (observer, crc64, index)) = tokio::try_join!(
            receive_chunks,
            async { Ok(collect_chunks(stores).await?) },
            async { Ok(self.md5_scheduler.hash_chunks(md5_receiver).await) },
            build_index,
        )?;
        let references = shared_chunks
            .unwrap_or_else(|| chunks.iter().map(PendingChunk::get_reference).collect());
        let content = Content {
            section_hashes: references.iter().map(|chunk| chunk.hash).collect(),
            stripes: StripeList::from_plain_chunks(references),
            pending_chunks: chunks,
            size,
            crc64,
            md5,
            index,
            started_at,
        };
        Ok((content, observer))
    }
}

async fn collect_chunks(
    mut stores: mpsc::Receiver<impl Future<Output = Result<PendingChunk, WriteError>>>,
) -> Result<Vec<PendingChunk>, WriteError> {
    let mut chunks = Vec::new();
    while let Some(store) = stores.recv().await {
        chunks.push(store.await?);
    }
    Ok(chunks)
}

/// Returns `observer` after it has seen `chunks`.
async fn observe_chunks<O: ContentObserver>(
    mut chunks: mpsc::Receiver<ChunkData>,
    mut observer: O,
) -> O {
    while let Some(data) = chunks.recv().await {
        observer = run_job(move || {
            observer.observe(&data.bytes);
            drop(data);
            observer
        })
        .await;
    }
    observer
}
