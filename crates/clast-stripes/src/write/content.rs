//! Stores a request body. Each section is checksummed while the next is received, and each stripe is
//! appended while the next is received.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use clast_codec::Hash;
use clast_common::task::start_task;
use clast_metadata::StripeList;
use clast_planner::VolumeClass;
use clast_planner::stripe::split_stripes;
use clast_rpc::FormatVersion;
use clast_runtime::compute::run_job;
use crc_fast::{CrcAlgorithm, Digest};
use futures::Stream;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use super::body::{Body, MAX_CONTENT_SIZE, ReceiveError};
use super::index::{IndexBuilder, StoredIndex};
use super::parts::{BufferedPart, StoredStripe};
use super::retention::RetentionGuard;
use super::section::Section;
use super::stripe::StripeData;
use super::{FileId, StagedCopy, WriteError, Writer};
use crate::pending::PendingChunk;

/// The bytes of one body that may await their commit, so that it leaves memory for the others.
const MAX_UNCOMMITTED_BYTES: usize = 128 << 20;
/// A short part is staged by itself if its trailer, checksums or time index take this much longer than
/// its bytes. Only then can it give up its memory.
const MAX_BUFFERING_DURATION: Duration = Duration::from_millis(500);

/// Sees every byte of a body once, in order, off the I/O threads.
pub trait ContentObserver: Send + 'static {
    /// Processes the next `bytes` of the body.
    fn observe(&mut self, bytes: &[u8]);
}

impl<O: ContentObserver> ContentObserver for (Digest, Box<dyn IndexBuilder>, O) {
    fn observe(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
        self.1.push_bytes(bytes);
        self.2.observe(bytes);
    }
}

/// What a body becomes when it is committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ContentTarget {
    /// A whole object.
    Object,
    /// A part of a multipart upload. Parts with the same ID share a volume.
    Part(FileId),
}

/// Describes a body to store.
pub struct ContentRequest<'key> {
    pub target: ContentTarget,
    pub size: u64,
    /// The key on whose share of the memory the body is admitted.
    pub access_key: &'key str,
    pub index_builder: Box<dyn IndexBuilder>,
    /// Stripes of a manifest that contain the body, which is then not stored again, and its offset in them.
    pub shared_stripes: Option<(StripeList, u64)>,
}

/// Bytes that are durable and committed, but not yet named by a manifest or part. Dropping them
/// releases their space. A short part may have a `buffered_part` instead of stripes.
#[derive(Debug)]
pub struct Content {
    /// The stripes, in order.
    pub stripes: StripeList,
    /// See [`clast_metadata::Part::stripe_offset`].
    pub stripe_offset: Option<u64>,
    /// The hash of each section.
    pub section_hashes: Vec<Hash>,
    /// The chunks of `stripes`, or none if they belong to the source of a copy.
    pub pending_chunks: Vec<PendingChunk>,
    /// The length of the body.
    pub size: u64,
    /// The CRC-64/NVME of the bytes.
    pub crc64: u64,
    /// The MD5 of the bytes.
    pub md5: [u8; 16],
    /// The time index of the bytes.
    pub index: StoredIndex,
    /// Every holder of `stripes` has acknowledged an append since this time.
    pub started_at: Instant,
    /// The bytes of the only stripe, if that is in a staging volume.
    pub staged_copy: Option<StagedCopy>,
    /// The bytes of a short part that remains to be stored.
    pub buffered_part: Option<BufferedPart>,
    _retention_guards: Vec<RetentionGuard>,
}

impl Writer {
    /// Stores `stream`, which must yield exactly `request.size` bytes, and shows them to `observer`.
    pub async fn write_content<E, O: ContentObserver>(
        self: &Arc<Self>,
        stream: impl Stream<Item = Result<Bytes, E>>,
        request: ContentRequest<'_>,
        observer: O,
    ) -> Result<(Content, O), ReceiveError<E>> {
        let ContentRequest {
            target,
            size,
            index_builder,
            access_key,
            shared_stripes,
        } = request;
        let must_store = shared_stripes.is_none();
        if size > MAX_CONTENT_SIZE {
            return Err(ReceiveError::TooLarge { size });
        }
        let profile = self.cluster.profile;
        let max_depth = if must_store { self.get_max_depth() } else { 1 };
        let class = match target {
            ContentTarget::Part(_) if size < self.get_min_long_part_size() => VolumeClass::Staging,
            _ => VolumeClass::Archive,
        };
        let (completion_sender, completion) = oneshot::channel::<()>();
        let mut completion = Some(completion).filter(|_| {
            let format = self.cluster.metadata.raft().get_active_format();
            class == VolumeClass::Staging
                && size < (max_depth * profile.chunk_size()) as u64
                && format >= FormatVersion::PART_GROUPS
        });
        let file_id = match target {
            ContentTarget::Object => FileId::generate_random(),
            ContentTarget::Part(file_id) => file_id,
        };
        let max_stripe_count = MAX_UNCOMMITTED_BYTES.div_ceil(max_depth * profile.chunk_size());
        let (store_sender, stores) = mpsc::channel(max_stripe_count);
        // MD5 is the slowest stage. It catches up while the stripes wait for their holders.
        let (md5_sender, md5_receiver) = mpsc::channel(max_stripe_count * max_depth);
        let (section_sender, sections) = mpsc::channel(2 * max_depth);
        let receive_stripes = async move {
            let stream = pin!(stream);
            let mut body = Body::new(stream, size, section_sender);
            let mut started_at = None;
            let mut memory = self.memory.open_account(access_key);
            for (range, number) in split_stripes(profile, size, max_depth).zip(1..) {
                let length = (range.end - range.start) as usize;
                let mut data = body
                    .receive_stripe(length, &mut memory, &self.spool)
                    .await?;
                data.file_id = Some(file_id);
                // Single chunks share commits: one half of them is committed while the other is received.
                data.is_awaited = max_depth > 1
                    || range.end == size
                    || number % max_stripe_count.div_ceil(2) == 0
                    || self.memory.is_exhausted();
                started_at.get_or_insert_with(Instant::now);
                if must_store {
                    let access_key = Arc::clone(&memory.access_key);
                    let store = Arc::clone(self).store_or_buffer_stripe(
                        data,
                        class,
                        access_key,
                        completion.take(),
                    );
                    // The receiver is dropped early only by an error that also cancels this future.
                    let _ = store_sender.send(start_task(store)).await;
                }
            }
            body.finish().await?;
            Ok::<_, ReceiveError<E>>(started_at.unwrap_or_else(Instant::now))
        };
        // The index is stored while the last stripe is in flight.
        let build_index = async {
            let observers = (
                Digest::new(CrcAlgorithm::Crc64Nvme),
                index_builder,
                observer,
            );
            let ((digest, index_builder, observer), section_hashes) =
                observe_sections(sections, observers, md5_sender).await;
            let index = run_job(|| index_builder.finish_index()).await?;
            let index = self.store_index(index).await?;
            Ok((observer, digest.finalize(), section_hashes, index))
        };
        let process_body = async {
            let _completion_sender = completion_sender;
            let md5 = async { Ok(self.md5_scheduler.hash_sections(md5_receiver).await) };
            tokio::try_join!(receive_stripes, md5, build_index)
        };
        let ((started_at, md5, (observer, crc64, section_hashes, index)), outcomes) =
            tokio::try_join!(process_body, async { Ok(collect_outcomes(stores).await?) })?;
        let (mut stripes, mut retention_guards) = (Vec::new(), Vec::new());
        let (mut staged_copy, mut buffered_part) = (None, None);
        for outcome in outcomes {
            match outcome {
                StripeOutcome::Buffered(part) => buffered_part = Some(part),
                StripeOutcome::Stored(stored) => {
                    stripes.push(stored.pending);
                    retention_guards.push(stored.retention_guard);
                    staged_copy = stored.staged_copy;
                }
            }
        }
        let (list, offset) = shared_stripes.unwrap_or_else(|| {
            (
                stripes.iter().map(|stored| stored.stripe.clone()).collect(),
                0,
            )
        });
        let content = Content {
            section_hashes,
            stripe_offset: (!must_store && list.size() != size).then_some(offset),
            stripes: list,
            pending_chunks: stripes
                .into_iter()
                .flat_map(|stored| stored.chunks)
                .collect(),
            size,
            crc64,
            md5,
            index,
            started_at,
            staged_copy,
            buffered_part,
            _retention_guards: retention_guards,
        };
        Ok((content, observer))
    }

    /// Leaves `data` in memory if there is a `completion`, and its sender is dropped in time.
    async fn store_or_buffer_stripe(
        self: Arc<Self>,
        data: StripeData,
        class: VolumeClass,
        access_key: Arc<str>,
        completion: Option<oneshot::Receiver<()>>,
    ) -> Result<StripeOutcome, WriteError> {
        if let Some(completion) = completion
            && timeout(MAX_BUFFERING_DURATION, completion).await.is_ok()
        {
            return Ok(StripeOutcome::Buffered(BufferedPart { data, access_key }));
        }
        let store = self.store_and_retain_stripe(data, class, access_key);
        Ok(StripeOutcome::Stored(store.await?))
    }
}

enum StripeOutcome {
    Buffered(BufferedPart),
    Stored(StoredStripe),
}

async fn collect_outcomes(
    mut stores: mpsc::Receiver<impl Future<Output = Result<StripeOutcome, WriteError>>>,
) -> Result<Vec<StripeOutcome>, WriteError> {
    let mut outcomes = Vec::new();
    while let Some(store) = stores.recv().await {
        outcomes.push(store.await?);
    }
    Ok(outcomes)
}

/// Passes each of `sections` to `md5_sender` and shows it to `observer`. Returns their hashes.
async fn observe_sections<O: ContentObserver>(
    mut sections: mpsc::Receiver<Section>,
    mut observer: O,
    md5_sender: mpsc::Sender<Bytes>,
) -> (O, Vec<Hash>) {
    let mut hashes = Vec::new();
    while let Some(section) = sections.recv().await {
        let _ = md5_sender.send(Bytes::from_owner(section.clone())).await;
        let job = run_job(move || {
            (
                section.compute_hash(|bytes| observer.observe(bytes)),
                observer,
            )
        });
        let hash;
        (hash, observer) = job.await;
        hashes.push(hash);
    }
    (observer, hashes)
}
