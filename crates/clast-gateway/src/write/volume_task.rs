//! The task that appends to one open volume and advances its committed length.
//!
//! A submitted chunk has its offset and belongs to the task, which appends it even if the request
//! is cancelled, so the volume never has a hole.

use std::collections::VecDeque;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clast_metadata::{ChunkRef, ClusterView, LengthAdvance};
use clast_node::record::{ChunkKind, get_record_length};
use clast_planner::NodeId;
use clast_planner::placement::accepts_data;
use futures::future::{Fuse, FusedFuture};
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use tokio::sync::{mpsc, oneshot};

use super::WriteError;
use super::appender::{Appender, HolderError, PositionedChunk};
use super::committer::Committer;
use super::compute::start_task;
use super::memory::ChunkData;
use crate::context::Context;
use crate::release::PendingChunk;

/// Appends in flight per volume. Small chunks that arrive beyond it share the next append.
const MAX_APPEND_COUNT: usize = 16;

/// The time between length commits while further appends are in flight.
const BULK_COMMIT_INTERVAL: Duration = Duration::from_millis(150);

/// Lets the holders of a failed volume finish the appends that they have received.
const DISCARD_DELAY: Duration = Duration::from_secs(1);

type Reply = oneshot::Sender<Result<PendingChunk, WriteError>>;

/// The outcome of a submitted chunk. A closed channel means that the volume failed, and that the
/// chunk must be submitted to another one.
pub(super) type Receipt = oneshot::Receiver<Result<PendingChunk, WriteError>>;

/// Why a volume stopped before it was full.
#[derive(Debug, thiserror::Error)]
pub(super) enum VolumeError {
    #[error(transparent)]
    Holder(#[from] HolderError),
    #[error("holder {0} is down, full or leaving")]
    HolderUnusable(String),
    #[error("the volume was sealed by a repair, a holder's restart or the expiry of the lease")]
    Sealed,
    #[error("the tag key was rotated")]
    KeyRotated,
    #[error(transparent)]
    Commit(WriteError),
}

/// Returns whether a volume whose records end at `length` can take another full chunk.
pub(super) fn has_room(context: &Context, length: u64) -> bool {
    let chunk_size = context.profile.chunk_size();
    let chunk_count = (context.config.volume_size / chunk_size as u64).max(1);
    length <= (chunk_count - 1) * get_record_length(&context.profile, chunk_size) as u64
}

/// The submitting end of a volume task. Dropping it lets the task commit its queue and finish.
pub(super) struct VolumeHandle {
    context: Arc<Context>,
    queue: mpsc::UnboundedSender<(PositionedChunk, Reply)>,
    holders: Vec<NodeId>,
    next_offset: u64,
}

impl VolumeHandle {
    pub(super) fn accepts_chunks(&self) -> bool {
        !self.queue.is_closed() && has_room(&self.context, self.next_offset)
    }

    pub(super) fn has_any_holder(&self, nodes: &[NodeId]) -> bool {
        nodes.iter().any(|node| self.holders.contains(node))
    }

    pub(super) fn submit_chunk(&mut self, kind: ChunkKind, data: ChunkData) -> Receipt {
        let offset = self.next_offset;
        self.next_offset += get_record_length(&self.context.profile, data.bytes.len()) as u64;
        let (reply, receipt) = oneshot::channel();
        // A failed send drops `reply`, which closes `receipt`.
        let _ = (self.queue).send((PositionedChunk { kind, offset, data }, reply));
        receipt
    }
}

/// The state of an open volume.
pub(super) struct VolumeTask {
    context: Arc<Context>,
    appender: Arc<Appender>,
    /// Bounded by the memory budget, because each chunk carries its reservation.
    queue: mpsc::UnboundedReceiver<(PositionedChunk, Reply)>,
    /// One for each uncommitted chunk that has left the queue, in offset order.
    replies: VecDeque<Reply>,
    /// The uncommitted chunks that all holders have acknowledged, aligned with `replies`.
    durable_chunks: VecDeque<ChunkRef>,
    /// The offsets that may have reached a holder, but that no proposed length covers.
    unproposed_range: Range<u64>,
}

impl VolumeTask {
    pub(super) fn new(context: &Arc<Context>, appender: Appender) -> (VolumeHandle, Self) {
        let (sender, receiver) = mpsc::unbounded_channel();
        let handle = VolumeHandle {
            context: Arc::clone(context),
            queue: sender,
            holders: appender.volume.iter_nodes().collect(),
            next_offset: appender.volume.committed_length,
        };
        let task = Self {
            context: Arc::clone(context),
            unproposed_range: handle.next_offset..handle.next_offset,
            appender: Arc::new(appender),
            queue: receiver,
            replies: VecDeque::new(),
            durable_chunks: VecDeque::new(),
        };
        (handle, task)
    }

    /// Runs until the handle is dropped and all chunks are committed, or until the first failure.
    pub(super) async fn run(&mut self, committer: &Committer) -> Result<(), VolumeError> {
        let mut views = self.context.cluster.subscribe();
        views.mark_changed();
        let mut appends = FuturesOrdered::new();
        let mut commit = pin!(Fuse::terminated());
        let mut committing_count = 0;
        let mut last_commit_time = Instant::now();
        let mut is_accepting = true;
        while is_accepting || !self.replies.is_empty() {
            tokio::select! {
                first = self.queue.recv(), if is_accepting && appends.len() < MAX_APPEND_COUNT => {
                    is_accepting = first.is_some();
                    if let Some(first) = first {
                        let batch = self.collect_batch(first);
                        let append = Arc::clone(&self.appender).append_batch(batch);
                        appends.push_back(start_task(append));
                    }
                }
                Some(chunks) = appends.next() => self.durable_chunks.extend(chunks?),
                verdict = &mut commit => self.finish_commit(committing_count, verdict)?,
                Ok(()) = views.changed() => self.check_view(&self.context.cluster.get_view())?,
            }
            // A commit costs every voter an fsync, so a stream of full chunks shares a few.
            let chunk_size = self.context.profile.chunk_size();
            let may_defer = !appends.is_empty()
                && last_commit_time.elapsed() < BULK_COMMIT_INTERVAL
                && (self.durable_chunks.iter())
                    .all(|chunk| chunk.address.length as usize == chunk_size);
            if commit.is_terminated()
                && !may_defer
                && let Some(advance) = self.get_length_advance()
            {
                last_commit_time = Instant::now();
                self.unproposed_range.start = advance.length;
                committing_count = self.durable_chunks.len();
                commit.set(committer.commit_length(advance).fuse());
            }
        }
        Ok(())
    }

    /// Returns the uncommitted chunks to their requests, and then frees the space that they took
    /// on the holders, which would otherwise be in use until the volume is reopened.
    pub(super) async fn discard_uncommitted_records(self) {
        let (appender, range) = (Arc::clone(&self.appender), self.unproposed_range.clone());
        drop(self);
        if !range.is_empty() {
            tokio::time::sleep(DISCARD_DELAY).await;
            appender.deallocate_range(range).await;
        }
    }

    /// Takes `first` and the chunks queued behind it, until they amount to a full chunk.
    fn collect_batch(&mut self, first: (PositionedChunk, Reply)) -> Vec<PositionedChunk> {
        let mut batch = Vec::new();
        let mut batch_length = 0;
        let queued = std::iter::from_fn(|| self.queue.try_recv().ok());
        for (chunk, reply) in std::iter::once(first).chain(queued) {
            let length = chunk.data.bytes.len();
            batch_length += length;
            self.unproposed_range.end += get_record_length(&self.context.profile, length) as u64;
            batch.push(chunk);
            self.replies.push_back(reply);
            if batch_length >= self.context.profile.chunk_size() {
                break;
            }
        }
        batch
    }

    /// Returns the command that commits `durable_chunks`, if there are any.
    fn get_length_advance(&self) -> Option<LengthAdvance> {
        let address = self.durable_chunks.back()?.address;
        let record_length = get_record_length(&self.context.profile, address.length as usize);
        Some(LengthAdvance {
            volume: address.volume,
            write_epoch: address.write_epoch,
            length: address.offset + record_length as u64,
        })
    }

    /// Reports the `verdict` on the commit of the first `chunk_count` durable chunks.
    fn finish_commit(
        &mut self,
        chunk_count: usize,
        verdict: Result<bool, WriteError>,
    ) -> Result<(), VolumeError> {
        match verdict {
            Ok(true) => {
                let chunks = self.durable_chunks.drain(..chunk_count);
                for (chunk, reply) in chunks.zip(self.replies.drain(..chunk_count)) {
                    let _ = reply.send(Ok(self.context.abandoned_chunks.track_chunk(chunk)));
                }
                Ok(())
            }
            Ok(false) => Err(VolumeError::Sealed),
            Err(error) => {
                // Without a quorum no other volume could commit these chunks either.
                for reply in self.replies.drain(..) {
                    let _ = reply.send(Err(error.clone()));
                }
                Err(VolumeError::Commit(error))
            }
        }
    }

    /// Detects failures without an append, so that an idle volume is replaced before it is needed.
    fn check_view(&self, view: &ClusterView) -> Result<(), VolumeError> {
        let opened = &self.appender.volume;
        if let Some(current) = view.get_volume(opened.id)
            && current.epoch > opened.epoch
        {
            return Err(VolumeError::Sealed);
        }
        if !view.security().has_current_tag_key(opened.id) {
            return Err(VolumeError::KeyRotated);
        }
        let mut holders = (opened.iter_nodes()).filter_map(|node| view.topology().get_node(node));
        match holders.find(|holder| !accepts_data(holder)) {
            Some(holder) => Err(VolumeError::HolderUnusable(holder.name.clone())),
            None => Ok(()),
        }
    }
}
