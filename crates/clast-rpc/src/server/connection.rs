//! One authenticated server connection.
//!
//! A handler that completes without waiting, as a probe does, runs on the
//! connection's task with no spawn. The connection stops reading while its running requests are at
//! their limit or a response waits for the socket, which pushes back on the caller through TCP.

use std::{
    collections::HashMap,
    io,
    sync::{Arc, Weak},
};

use clast_common::byte_limit::ByteLimit;
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use tokio::sync::Mutex as AsyncMutex;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::Router;
use crate::{
    Identity,
    frame::{FrameKind, IncomingFrame, OutgoingFrame},
    link::{Link, LinkWriter},
};

/// The number of handlers that one connection may have running.
pub(crate) const MAX_RUNNING_REQUESTS: usize = 1024;
const MAX_RUNNING_REQUEST_BYTES: usize = 128 << 20;
/// Charging every request at least this much makes the byte limit bound their number too.
const MIN_REQUEST_COST: usize = MAX_RUNNING_REQUEST_BYTES / MAX_RUNNING_REQUESTS;

pub(super) async fn serve_connection(
    link: Link,
    caller: Arc<Identity>,
    router: Arc<Router>,
) -> io::Result<()> {
    let Link { mut reader, writer } = link;
    let dispatcher = Dispatcher {
        caller,
        router,
        writer: Arc::new(AsyncMutex::new(writer)),
        request_limit: ByteLimit::new(MAX_RUNNING_REQUEST_BYTES),
        cancellable_calls: Arc::default(),
    };
    loop {
        let frame = reader.read_frame().await?;
        match frame.kind {
            FrameKind::Request => dispatcher.dispatch_request(frame).await?,
            FrameKind::Cancel => drop(dispatcher.cancellable_calls.lock().remove(&frame.call_id)),
            kind => return Err(io::Error::other(format!("unexpected frame kind {kind:?}"))),
        }
    }
}

struct Dispatcher {
    caller: Arc<Identity>,
    router: Arc<Router>,
    writer: Arc<AsyncMutex<LinkWriter>>,
    request_limit: ByteLimit,
    /// Removing an entry, or dropping the map with the connection, cancels the handler.
    cancellable_calls: Arc<Mutex<HashMap<u64, DropGuard>>>,
}

impl Dispatcher {
    async fn dispatch_request(&self, request: IncomingFrame) -> io::Result<()> {
        let call_id = request.call_id;
        let route = match self.router.find_route(request.method_id, &self.caller) {
            Ok(route) => route,
            Err(reason) => {
                let rejection = OutgoingFrame::from_message(FrameKind::Rejected, call_id, reason);
                return self.writer.lock().await.write_frames(&[rejection]).await;
            }
        };
        let cost = request.wire_length().max(MIN_REQUEST_COST);
        let permit = self.request_limit.reserve_bytes(cost).await;
        let mut response = (route.handler)(self.caller.clone(), request);
        if let Some(response) = response.as_mut().now_or_never() {
            return self.writer.lock().await.write_frames(&[response]).await;
        }

        let cancellation = CancellationToken::new();
        if route.is_cancellable {
            let guard = cancellation.clone().drop_guard();
            self.cancellable_calls.lock().insert(call_id, guard);
        }
        let calls = Arc::downgrade(&self.cancellable_calls);
        let writer = Arc::downgrade(&self.writer);
        tokio::spawn(async move {
            send_response(response, writer, cancellation).await;
            if let Some(calls) = calls.upgrade() {
                calls.lock().remove(&call_id);
            }
            drop(permit);
        });
        drop(self.writer.lock().await);
        Ok(())
    }
}

/// Sends `response`, unless the connection closes or the call is cancelled before its turn.
async fn send_response(
    response: BoxFuture<'static, OutgoingFrame>,
    writer: Weak<AsyncMutex<LinkWriter>>,
    cancellation: CancellationToken,
) {
    let turn = async { Some((response.await, writer.upgrade()?.lock_owned().await)) };
    let Some((response, mut writer)) = cancellation.run_until_cancelled(turn).await.flatten()
    else {
        return;
    };
    if let Err(error) = writer.write_frames(&[response]).await {
        tracing::debug!(%error, "cannot write a response");
        // No frame may follow a partial one.
        let _ = writer.socket.shut_down().await;
    }
}
