//! The outgoing frames of one client connection.
//!
//! The queue is bounded in bytes, so a peer that stops reading blocks its senders and holds a
//! bounded amount of memory. The writer takes everything that is queued at once, which coalesces
//! frames under load and adds no delay otherwise.

use clast_common::byte_limit::{ByteLimit, ByteReservation};
use tokio::sync::mpsc;

use crate::frame::OutgoingFrame;

const MAX_QUEUED_BYTES: usize = 4 << 20;
const MAX_BATCH_FRAMES: usize = 64;

type QueuedFrame = (OutgoingFrame, Option<ByteReservation>);

#[derive(Clone)]
pub(crate) struct SendQueue {
    sender: mpsc::UnboundedSender<QueuedFrame>,
    limit: ByteLimit,
}

pub(crate) struct SendQueueReceiver(mpsc::UnboundedReceiver<QueuedFrame>);

/// The queue capacity that a batch occupies until it has been written.
pub(crate) type BatchPermits = Vec<Option<ByteReservation>>;

impl SendQueue {
    pub fn new() -> (Self, SendQueueReceiver) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (
            Self {
                sender,
                limit: ByteLimit::new(MAX_QUEUED_BYTES),
            },
            SendQueueReceiver(receiver),
        )
    }

    /// Waits for capacity and enqueues `frame`, or discards it if the connection has closed.
    pub async fn push_frame(&self, frame: OutgoingFrame) {
        let permit = self.limit.reserve_bytes(frame.wire_length()).await;
        let _ = self.sender.send((frame, Some(permit)));
    }

    /// Enqueues `frame` outside the byte limit. The caller bounds the number of such frames.
    pub fn push_frame_immediately(&self, frame: OutgoingFrame) {
        let _ = self.sender.send((frame, None));
    }
}

impl SendQueueReceiver {
    /// Returns the queued frames, or `None` once every sender has been dropped.
    pub async fn receive_batch(&mut self) -> Option<(Vec<OutgoingFrame>, BatchPermits)> {
        let mut batch = Vec::new();
        let frame_count = self.0.recv_many(&mut batch, MAX_BATCH_FRAMES).await;
        (frame_count > 0).then(|| batch.into_iter().unzip())
    }
}
