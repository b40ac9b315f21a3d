//! Stores a request body. Each section is checksummed while the next is received, and each stripe is
//! appended while the next is received.

use std::pin::pin;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use clast_codec::Hash;
use clast_common::task::start_task;
use clast_metadata::StripeList;
use clast_planner::VolumeClass;
use clast_planner::stripe::split_stripes;
use clast_protocol::record::ChunkKind;
use clast_runtime::compute::run_job;
use crc_fast::{CrcAlgorithm, Digest};
use futures::Stream;
use tokio::sync::mpsc;

use super::body::{Body, MAX_CONTENT_SIZE, ReceiveError};
use super::index::{IndexBuilder, StoredIndex};
use super::retention::RetentionGuard;
use super::section::Section;
use super::stripe::{PendingStripe, StripeData};
use super::{FileId, StagedCopy, WriteError, Writer};
use crate::pending::PendingChunk;

/// The bytes of one body that may await their commit, so that it leaves memory for the others.
const MAX_UNCOMMITTED_BYTES: usize = 128 << 20;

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
/// releases their space.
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
        let class = must_store.then(|| self.select_volume_class(target, size, max_depth));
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
                if let Some(class) = class {
                    let access_key = Arc::clone(&memory.access_key);
                    let store = Arc::clone(self).store_and_retain_stripe(data, class, access_key);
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
        let (started_at, stripes, md5, (observer, crc64, section_hashes, index)) = tokio::try_join!(
            receive_stripes,
            async { Ok(collect_stripes(stores).await?) },
            async { Ok(self.md5_scheduler.hash_sections(md5_receiver).await) },
            build_index,
        )?;
        let (stripes, retentions): (Vec<_>, Vec<_>) = stripes.into_iter().unzip();
        let (mut staged_copy, mut retention_guards) = (None, Vec::new());
        for retention in retentions {
            match retention {
                Retention::Evictable(guard) => retention_guards.push(guard),
                Retention::Staged(copy) => staged_copy = Some(copy),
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
            stripe_offset: (list.size() != size).then_some(offset),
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
            _retention_guards: retention_guards,
        };
        Ok((content, observer))
    }

    async fn store_and_retain_stripe(
        self: Arc<Self>,
        data: StripeData,
        class: VolumeClass,
        access_key: Arc<str>,
    ) -> Result<StoredStripe, WriteError> {
        let store = self.store_stripe_in_class(class, ChunkKind::FileData, data.clone());
        let stored = store.await?;
        let retention = match class {
            VolumeClass::Archive => {
                Retention::Evictable(self.memory.retain_stripe(stored.stripe.clone(), data))
            }
            VolumeClass::Staging => Retention::Staged(StagedCopy::new(self, data, access_key)),
        };
        Ok((stored, retention))
    }
}

/// How a request keeps the bytes of a committed stripe.
enum Retention {
    Evictable(RetentionGuard),
    Staged(StagedCopy),
}

type StoredStripe = (PendingStripe, Retention);

async fn collect_stripes(
    mut stores: mpsc::Receiver<impl Future<Output = Result<StoredStripe, WriteError>>>,
) -> Result<Vec<StoredStripe>, WriteError> {
    let mut stripes = Vec::new();
    while let Some(store) = stores.recv().await {
        stripes.push(store.await?);
    }
    Ok(stripes)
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
