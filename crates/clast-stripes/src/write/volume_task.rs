//! The task that appends to one open volume and advances its committed length.
//!
//! A submitted stripe has its offset and belongs to the task, which appends it even if the request
//! is cancelled, so the volume never has a hole. No append or commit splits a stripe.

use std::collections::VecDeque;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use clast_codec::{LayoutKind, Profile};
use clast_common::task::start_task;
use clast_metadata::{ChunkRef, ClusterView, LengthAdvance};
use clast_planner::capacity::accepts_data;
use clast_planner::{NodeId, Volume};
use clast_protocol::record::{ChunkKind, get_record_length};
use clast_runtime::cluster::ClusterHandle;
use futures::future::{Fuse, FusedFuture};
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use super::WriteError;
use super::appender::{Appender, Batch, HolderError, PositionedStripe};
use super::committer::Committer;
use super::stripe::StripeData;
use crate::pending::{AbandonedChunks, PendingChunk};

/// With this many appends in flight, stripes are collected for the next one. An append costs each
/// holder a wake-up, a write and a sync, which outweigh the bytes of one record.
const EAGER_APPEND_COUNT: usize = 2;

/// A batch with this many bytes per holder is sent regardless of the appends in flight.
const FULL_APPEND_LENGTH: usize = 1 << 20;

/// The time for which durable chunks wait for an awaited one, whose commit they then share.
const MAX_COMMIT_DELAY: Duration = Duration::from_millis(150);

/// Lets the holders of a failed volume finish the appends that they have received.
const DISCARD_DELAY: Duration = Duration::from_secs(1);

/// No record follows a discarded range, so its hole can include the last, partly written disk block.
const DISCARD_PADDING: u64 = 64 << 10;

type Reply = oneshot::Sender<Result<Vec<PendingChunk>, WriteError>>;

/// The outcome of a submitted stripe. A closed channel means that the volume failed, and that the
/// stripe must be submitted to another one.
pub(super) type CommitReceiver = oneshot::Receiver<Result<Vec<PendingChunk>, WriteError>>;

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
    #[error("the setting `layout` was changed")]
    LayoutChanged,
    #[error(transparent)]
    Commit(WriteError),
}

/// Returns whether a volume whose records end at `length` can take another full chunk. It then also
/// takes a stripe, which may end beyond `volume_size`.
pub(super) fn can_append_chunk(profile: Profile, volume_size: u64, length: u64) -> bool {
    let chunk_size = profile.chunk_size();
    let chunk_count = (volume_size / chunk_size as u64).max(1);
    length <= (chunk_count - 1) * get_record_length(&profile, chunk_size) as u64
}

/// Returns the length of the records of `data` in each slot.
fn get_slot_length(profile: Profile, data: &StripeData) -> u64 {
    let record_length = get_record_length(&profile, data.layout.chunk_length());
    (data.geometry().depth() * record_length) as u64
}

/// A stripe that has left the queue.
struct UncommittedStripe {
    reply: Reply,
    depth: usize,
    is_awaited: bool,
}

/// The submitting end of a volume task. Dropping it lets the task commit its queue and finish.
pub(super) struct VolumeHandle {
    profile: Profile,
    volume_size: u64,
    queue: mpsc::UnboundedSender<(PositionedStripe, Reply)>,
    /// The table entry at the time of opening.
    pub(super) volume: Arc<Volume>,
    next_offset: u64,
}

impl VolumeHandle {
    pub(super) fn accepts_stripes(&self) -> bool {
        !self.queue.is_closed()
            && can_append_chunk(self.profile, self.volume_size, self.next_offset)
    }

    pub(super) fn has_any_holder(&self, nodes: &[NodeId]) -> bool {
        self.volume.iter_nodes().any(|node| nodes.contains(&node))
    }

    pub(super) fn submit_stripe(&mut self, kind: ChunkKind, data: StripeData) -> CommitReceiver {
        let offset = self.next_offset;
        self.next_offset += get_slot_length(self.profile, &data);
        let (reply, receiver) = oneshot::channel();
        // A failed send drops `reply`, which closes `receiver`.
        let _ = (self.queue).send((PositionedStripe { kind, offset, data }, reply));
        receiver
    }
}

/// The state of an open volume.
pub(super) struct VolumeTask {
    cluster: Arc<ClusterHandle>,
    abandoned_chunks: AbandonedChunks,
    appender: Arc<Appender>,
    /// Bounded by the memory budget, because each stripe carries its reservation.
    queue: mpsc::UnboundedReceiver<(PositionedStripe, Reply)>,
    /// In offset order.
    stripes: VecDeque<UncommittedStripe>,
    /// The chunks of the first of `stripes`, which all holders have acknowledged, and when.
    durable_stripes: VecDeque<(Vec<ChunkRef>, Instant)>,
    /// The offsets that may have reached a holder, but that no proposed length covers.
    unproposed_range: Range<u64>,
    last_copy_offset: Option<u64>,
    /// The cluster's setting when the volume was opened.
    layout_setting: Option<LayoutKind>,
}

impl VolumeTask {
    pub(super) fn new(
        cluster: &Arc<ClusterHandle>,
        volume_size: u64,
        abandoned_chunks: AbandonedChunks,
        appender: Appender,
    ) -> (VolumeHandle, Self) {
        let (sender, receiver) = mpsc::unbounded_channel();
        let handle = VolumeHandle {
            profile: cluster.profile,
            volume_size,
            queue: sender,
            volume: Arc::new(appender.volume.clone()),
            next_offset: appender.volume.committed_length,
        };
        let task = Self {
            cluster: Arc::clone(cluster),
            abandoned_chunks,
            unproposed_range: handle.next_offset..handle.next_offset,
            last_copy_offset: None,
            layout_setting: cluster.get_view().settings().layout,
            appender: Arc::new(appender),
            queue: receiver,
            stripes: VecDeque::new(),
            durable_stripes: VecDeque::new(),
        };
        (handle, task)
    }

    /// Runs until the handle is dropped and all chunks are committed, or until the first failure.
    pub(super) async fn run(&mut self, committer: &Committer) -> Result<(), VolumeError> {
        let mut views = self.cluster.watcher.subscribe();
        views.mark_changed();
        let mut encodings = FuturesOrdered::new();
        let mut batch: Option<Batch> = None;
        let mut appends = FuturesOrdered::new();
        let mut commit = pin!(Fuse::terminated());
        let mut committing_count = 0;
        let mut commit_time = None;
        let mut is_accepting = true;
        while is_accepting || !self.stripes.is_empty() {
            tokio::select! {
                entry = self.queue.recv(), if is_accepting => match entry {
                    Some((stripe, reply)) => encodings.push_back(self.start_encoding(stripe, reply)),
                    None => is_accepting = false,
                },
                Some(encoded) = encodings.next() => match &mut batch {
                    Some(batch) => batch.merge_batch(encoded),
                    None => batch = Some(encoded),
                },
                Some(chunks) = appends.next() => self.add_durable_stripes(chunks?),
                () = sleep_until(commit_time.unwrap_or_else(Instant::now)), if commit_time.is_some() => {}
                verdict = &mut commit => self.finish_commit(committing_count, verdict)?,
                Ok(()) = views.changed() => self.check_view(&self.cluster.get_view())?,
            }
            let is_due = |batch: &mut Batch| {
                appends.len() < EAGER_APPEND_COUNT || batch.get_slot_length() >= FULL_APPEND_LENGTH
            };
            if let Some(batch) = batch.take_if(is_due) {
                appends.push_back(start_task(Arc::clone(&self.appender).append_batch(batch)));
            }
            commit_time = self.get_commit_time().filter(|_| commit.is_terminated());
            if commit_time
                .take_if(|time| *time <= Instant::now())
                .is_some()
                && let Some(advance) = self.get_length_advance()
            {
                self.unproposed_range.start = advance.length;
                committing_count = self.durable_stripes.len();
                commit.set(committer.commit_length(advance).fuse());
            }
        }
        Ok(())
    }

    /// Returns the uncommitted stripes to their requests, and then frees the space that they took
    /// on the holders, which would otherwise be in use until the volume is reopened.
    pub(super) async fn discard_uncommitted_records(self) {
        let (appender, range) = (Arc::clone(&self.appender), self.unproposed_range.clone());
        // A recovery may commit a tail for the sake of a manifest copy in it, at any later time.
        let has_copy = self.last_copy_offset >= Some(range.start);
        drop(self);
        if !range.is_empty() && !has_copy {
            tokio::time::sleep(DISCARD_DELAY).await;
            appender
                .deallocate_range(range.start..range.end + DISCARD_PADDING)
                .await;
        }
    }

    fn start_encoding(
        &mut self,
        stripe: PositionedStripe,
        reply: Reply,
    ) -> impl Future<Output = Batch> + use<> {
        if stripe.kind == ChunkKind::ManifestCopy {
            self.last_copy_offset = Some(stripe.offset);
        }
        self.unproposed_range.end =
            stripe.offset + get_slot_length(self.cluster.profile, &stripe.data);
        self.stripes.push_back(UncommittedStripe {
            reply,
            depth: stripe.data.geometry().depth(),
            is_awaited: stripe.data.is_awaited,
        });
        start_task(Arc::clone(&self.appender).encode_stripe(stripe))
    }

    fn add_durable_stripes(&mut self, mut chunks: Vec<ChunkRef>) {
        while !chunks.is_empty() {
            let depth = self.stripes[self.durable_stripes.len()].depth;
            (self.durable_stripes).push_back((chunks.drain(..depth).collect(), Instant::now()));
        }
    }

    /// Returns when `durable_stripes` should be committed, if there are any. A commit costs every
    /// voter a sync, and together more CPU time than a full chunk, so chunks share as few as possible.
    fn get_commit_time(&self) -> Option<Instant> {
        let &(_, durable_time) = self.durable_stripes.front()?;
        let mut stripes = self.stripes.iter().take(self.durable_stripes.len());
        let is_urgent = stripes.any(|stripe| stripe.is_awaited) || self.queue.is_closed();
        Some(
            durable_time
                + if is_urgent {
                    Duration::ZERO
                } else {
                    MAX_COMMIT_DELAY
                },
        )
    }

    /// Returns the command that commits `durable_stripes`, if there are any.
    fn get_length_advance(&self) -> Option<LengthAdvance> {
        let address = self.durable_stripes.back()?.0.last()?.address;
        let record_length = get_record_length(&self.cluster.profile, address.length as usize);
        Some(LengthAdvance {
            volume: address.volume,
            write_epoch: address.write_epoch,
            length: address.offset + record_length as u64,
        })
    }

    /// Reports the `verdict` on the commit of the first `stripe_count` durable stripes.
    fn finish_commit(
        &mut self,
        stripe_count: usize,
        verdict: Result<bool, WriteError>,
    ) -> Result<(), VolumeError> {
        match verdict {
            Ok(true) => {
                let durable_stripes = self.durable_stripes.drain(..stripe_count);
                for ((chunks, _), stripe) in durable_stripes.zip(self.stripes.drain(..stripe_count))
                {
                    let track_chunk = |chunk| self.abandoned_chunks.track_chunk(chunk);
                    let _ = stripe
                        .reply
                        .send(Ok(chunks.into_iter().map(track_chunk).collect()));
                }
                Ok(())
            }
            Ok(false) => Err(VolumeError::Sealed),
            Err(error) => {
                // Without a quorum no other volume could commit these chunks either.
                for UncommittedStripe { reply, .. } in self.stripes.drain(..) {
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
        if view.settings().layout != self.layout_setting {
            return Err(VolumeError::LayoutChanged);
        }
        let mut holders = (opened.iter_nodes()).filter_map(|node| view.topology().get_node(node));
        match holders.find(|holder| !accepts_data(holder)) {
            Some(holder) => Err(VolumeError::HolderUnusable(holder.name.clone())),
            None => Ok(()),
        }
    }
}
