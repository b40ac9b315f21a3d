//! One authenticated server connection.
//!
//! A handler that completes without waiting, as a cached fragment read does, runs on the
//! connection's task with no spawn. The connection stops reading while its running requests or its
//! unsent responses are at their limits, which pushes back on the caller through TCP.

use std::{collections::HashMap, io, panic::AssertUnwindSafe, sync::Arc};

use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::Router;
use crate::{
    Identity,
    frame::{FrameKind, IncomingFrame, OutgoingFrame},
    send_queue::{ByteLimit, SendQueue},
    socket::{Socket, SocketReader},
};

/// The number of handlers that one connection may have running.
pub(crate) const MAX_RUNNING_REQUESTS: usize = 1024;
const MAX_RUNNING_REQUEST_BYTES: usize = 128 << 20;
/// Charging every request at least this much makes the byte limit bound their number too.
const MIN_REQUEST_COST: usize = MAX_RUNNING_REQUEST_BYTES / MAX_RUNNING_REQUESTS;

pub(super) async fn serve_connection(
    socket: Socket,
    caller: Arc<Identity>,
    router: &Router,
) -> io::Result<()> {
    let Socket { reader, mut writer } = socket;
    let (queue, mut receiver) = SendQueue::new();
    let dispatcher = Dispatcher {
        caller,
        router,
        queue,
        request_limit: ByteLimit::new(MAX_RUNNING_REQUEST_BYTES),
        cancellable_calls: Arc::default(),
    };
    let write_responses = async {
        while let Some((frames, _permits)) = receiver.receive_batch().await {
            writer.write_frames(frames).await?;
        }
        Ok(())
    };
    tokio::select! {
        result = dispatcher.read_requests(reader) => result,
        result = write_responses => result,
    }
}

struct Dispatcher<'a> {
    caller: Arc<Identity>,
    router: &'a Router,
    queue: SendQueue,
    request_limit: ByteLimit,
    /// Removing an entry, or dropping the map with the connection, cancels the handler.
    cancellable_calls: Arc<Mutex<HashMap<u64, DropGuard>>>,
}

impl Dispatcher<'_> {
    async fn read_requests(&self, mut reader: SocketReader) -> io::Result<()> {
        loop {
            self.queue.wait_for_capacity().await;
            let frame = reader.read_frame().await?;
            match frame.kind {
                FrameKind::Request => self.dispatch_request(frame).await,
                FrameKind::Cancel => drop(self.cancellable_calls.lock().remove(&frame.call_id)),
                kind => return Err(io::Error::other(format!("unexpected frame kind {kind:?}"))),
            }
        }
    }

    async fn dispatch_request(&self, request: IncomingFrame) {
        let call_id = request.call_id;
        let route = match self.router.find_route(request.method_id, &self.caller) {
            Ok(route) => route,
            Err(reason) => {
                let rejection = OutgoingFrame::new(FrameKind::Rejected, call_id, reason);
                return self.queue.push_frame(rejection).await;
            }
        };
        let cost = request.wire_length().max(MIN_REQUEST_COST);
        let permit = self.request_limit.reserve_bytes(cost).await;
        let handler = (route.handler)(self.caller.clone(), request);
        let queue = self.queue.clone();
        let mut call = Box::pin(async move {
            queue
                .push_frame(build_response(call_id, handler).await)
                .await;
            drop(permit);
        });
        if call.as_mut().now_or_never().is_some() {
            return;
        }
        if route.is_cancellable {
            self.spawn_cancellable(call_id, call);
        } else {
            tokio::spawn(call);
        }
    }

    fn spawn_cancellable(&self, call_id: u64, call: BoxFuture<'static, ()>) {
        let token = CancellationToken::new();
        self.cancellable_calls
            .lock()
            .insert(call_id, token.clone().drop_guard());
        let calls = Arc::downgrade(&self.cancellable_calls);
        tokio::spawn(async move {
            token.run_until_cancelled(call).await;
            if let Some(calls) = calls.upgrade() {
                calls.lock().remove(&call_id);
            }
        });
    }
}

/// Runs `handler`. A panic or an unsendable response fails this call and spares the connection.
async fn build_response(call_id: u64, handler: BoxFuture<'static, OutgoingFrame>) -> OutgoingFrame {
    let Ok(mut response) = AssertUnwindSafe(handler).catch_unwind().await else {
        return OutgoingFrame::new(FrameKind::Failed, call_id, "handler panicked");
    };
    match response.prepare_for_sending().await {
        Ok(()) => response,
        Err(error) => OutgoingFrame::new(FrameKind::Failed, call_id, error.to_string()),
    }
}
