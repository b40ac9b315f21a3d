//! One multiplexed client connection, and the lifetime of a call on it.

use std::{
    io,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};
use tokio_util::task::AbortOnDropHandle;

use super::{
    Endpoint, Peer,
    call_table::{CallOutcome, CallProgress, CallTable},
};
use crate::{
    CallError, Certificate, Identity, Lane, Role, TransportError,
    frame::{FrameKind, OutgoingFrame},
    hashing::HashRequests,
    link::{Link, LinkReader, LinkWriter},
    receive_clock::ReceiveClock,
    send_queue::{SendQueue, SendQueueReceiver},
    server::MAX_RUNNING_REQUESTS,
    tcp::connect_stream,
};

/// Short, because a new attempt notices a healed network sooner than SYN backoff does.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const BLOCKED_CHECK_INTERVAL: Duration = Duration::from_millis(500);
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// Below the server's limit, so that the server keeps reading and sees cancellations.
const MAX_CALLS_IN_FLIGHT: usize = MAX_RUNNING_REQUESTS / 2;

pub(super) struct Connection {
    calls: Mutex<CallTable>,
    in_flight_limit: Semaphore,
    queue: SendQueue,
    /// Set before the first request is written.
    pub server: OnceLock<Arc<Identity>>,
    pub receive_clock: OnceLock<ReceiveClock>,
    /// The highest call ID of any response.
    pub max_answered_call_id: AtomicU64,
    pub has_started_warm_up: AtomicBool,
    /// Set before a failed connection leaves the pool.
    pub has_failed: AtomicBool,
}

impl Connection {
    pub fn new() -> (Arc<Self>, SendQueueReceiver) {
        let (queue, receiver) = SendQueue::new();
        let in_flight_limit = Semaphore::new(MAX_CALLS_IN_FLIGHT);
        (
            Arc::new(Self {
                calls: Mutex::default(),
                in_flight_limit,
                queue,
                server: OnceLock::new(),
                receive_clock: OnceLock::new(),
                max_answered_call_id: AtomicU64::new(0),
                has_started_warm_up: AtomicBool::new(false),
                has_failed: AtomicBool::new(false),
            }),
            receiver,
        )
    }

    pub fn register_call(&self) -> Result<Call<'_>, TransportError> {
        let (id, outcome) = self.calls.lock().insert_call()?;
        Ok(Call {
            connection: self,
            id,
            outcome,
        })
    }

    pub fn get_last_call_id(&self) -> u64 {
        self.calls.lock().last_call_id()
    }

    pub fn fail_calls(&self, reason: TransportError) {
        self.calls.lock().fail_calls(reason);
    }

    /// Returns once no call has started during a whole [`IDLE_TIMEOUT`].
    pub async fn wait_until_idle(&self) {
        loop {
            let last_call_id = self.calls.lock().last_call_id();
            tokio::time::sleep(IDLE_TIMEOUT).await;
            if self.calls.lock().last_call_id() == last_call_id {
                return;
            }
        }
    }

    /// Connects to `peer` and transfers frames.
    pub async fn run_until_failure(
        &self,
        endpoint: &Endpoint,
        peer: &Peer,
        lane: Lane,
        queue: SendQueueReceiver,
    ) -> TransportError {
        let (certificate, mut link) = match open_link(endpoint, peer).await {
            Ok(opened) => opened,
            Err(error) => return error,
        };
        let caller = endpoint.bundle.identity();
        if (caller.role, lane) == (Role::Gateway, Lane::Bulk)
            && certificate.identity.site != caller.site
        {
            link.writer.socket.attach_pacer(endpoint.pacer.clone());
        }
        self.server
            .get_or_init(|| Arc::new(certificate.identity.clone()));
        // In its own task, because each poll takes a lock that all connections share.
        let bundle = endpoint.bundle.clone();
        let invalidation = AbortOnDropHandle::new(tokio::spawn(async move {
            bundle.revocations().wait_until_invalid(&certificate).await
        }));
        let hash_requests = link.reader.get_hash_requests().clone();
        let error = tokio::select! {
            Ok(error) = invalidation => error,
            Err(error) = self.write_requests(endpoint, link.writer, queue, hash_requests) => error,
            Err(error) = self.read_responses(endpoint, link.reader) => error,
        };
        TransportError::ConnectionLost(format!("{peer}: {error}"))
    }

    async fn read_responses(&self, endpoint: &Endpoint, mut reader: LinkReader) -> io::Result<()> {
        let clock = (self.receive_clock).get_or_init(|| reader.get_receive_clock().clone());
        loop {
            let frame = reader.read_frame().await?;
            clock.record_receipt();
            endpoint.pacer.record_receipt(frame.wire_length());
            self.max_answered_call_id
                .fetch_max(frame.call_id, Ordering::Relaxed);
            endpoint
                .received_bytes
                .fetch_add(frame.wire_length() as u64, Ordering::Relaxed);
            let sender = self.calls.lock().take_sender(frame.call_id);
            if let Some(sender) = sender {
                let _ = sender.send(Ok(frame));
            }
        }
    }

    async fn write_requests(
        &self,
        endpoint: &Endpoint,
        mut writer: LinkWriter,
        mut queue: SendQueueReceiver,
        hash_requests: HashRequests,
    ) -> io::Result<()> {
        while let Some((mut frames, _permits)) = queue.receive_batch().await {
            frames.retain_mut(|frame| {
                if frame.kind == FrameKind::Cancel {
                    hash_requests.take_ranges(frame.call_id);
                } else if self.calls.lock().mark_sent(frame.call_id) {
                    let ranges = std::mem::take(&mut frame.hashed_ranges);
                    hash_requests.insert_ranges(frame.call_id, ranges);
                } else {
                    return false;
                }
                true
            });
            let byte_count: usize = frames.iter().map(OutgoingFrame::wire_length).sum();
            endpoint
                .sent_bytes
                .fetch_add(byte_count as u64, Ordering::Relaxed);
            tokio::select! {
                biased;
                result = writer.write_frames(&frames) => result?,
                () = self.wait_until_abandoned() => {
                    return Err(io::Error::other("the peer does not read, and no call is left"));
                }
            }
        }
        Ok(())
    }

    /// Returns once every call has ended. A queued frame keeps alive the whole buffer that its
    /// payload is a slice of, so a blocked connection that nobody waits for is closed.
    async fn wait_until_abandoned(&self) {
        loop {
            tokio::time::sleep(BLOCKED_CHECK_INTERVAL).await;
            if self.calls.lock().is_empty() {
                return;
            }
        }
    }
}

async fn open_link(
    endpoint: &Endpoint,
    peer: &Peer,
) -> Result<(Certificate, Link), TransportError> {
    let stream = tokio::time::timeout(CONNECT_TIMEOUT, connect_stream(peer.address))
        .await
        .unwrap_or_else(|elapsed| Err(elapsed.into()))
        .map_err(|error| match error.kind() {
            std::io::ErrorKind::ConnectionRefused => {
                TransportError::ConnectionRefused(format!("{peer}: {error}"))
            }
            _ => TransportError::Connect(format!("{peer}: {error}")),
        })?;
    let tls = endpoint.bundle.tls_endpoint();
    tls.initiate_handshake(
        stream,
        endpoint.config,
        endpoint.server_role,
        peer.name.as_deref(),
    )
    .await
    .map_err(|error| TransportError::Handshake(format!("{peer}: {error}")))
}

/// An entry in the call table. Dropping it before the response cancels the call.
pub(super) struct Call<'a> {
    connection: &'a Connection,
    id: u64,
    outcome: oneshot::Receiver<CallOutcome>,
}

impl Call<'_> {
    pub fn id(&self) -> u64 {
        self.id
    }

    pub async fn exchange_frames(&mut self, request: OutgoingFrame) -> CallOutcome {
        request
            .check_lengths()
            .map_err(|error| TransportError::Rejected(error.to_string()))?;
        let _permit = self.connection.in_flight_limit.acquire().await;
        self.connection.queue.push_frame(request).await;
        (&mut self.outcome)
            .await
            .expect("a sender leaves the call table only to send")
    }

    /// Withdraws the call and classifies `error` by whether the request was written.
    pub fn into_error<E>(self, error: TransportError) -> CallError<E> {
        match self.withdraw_call() {
            CallProgress::NotSent => CallError::NotSent(error),
            _ => CallError::OutcomeUnknown(error),
        }
    }

    fn withdraw_call(&self) -> CallProgress {
        let progress = self.connection.calls.lock().remove_call(self.id);
        if progress == CallProgress::AwaitingResponse {
            // At most one per written request, so a stalled peer cannot accumulate them.
            let frame = OutgoingFrame::from_message(FrameKind::Cancel, self.id, []);
            self.connection.queue.push_frame_immediately(frame);
        }
        progress
    }
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        self.withdraw_call();
    }
}
