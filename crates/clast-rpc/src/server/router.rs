//! Dispatch by method ID: authorization, decoding and the type-erased handler call.

use std::{any::type_name, panic::AssertUnwindSafe, sync::Arc};

use bytes::Bytes;
use foldhash::HashMap;
use futures::{FutureExt, future::BoxFuture};

use crate::{
    Identity, Method, Payload, Role,
    encoding::{decode, encode},
    frame::{FrameKind, IncomingFrame, OutgoingFrame},
};

/// Takes the caller and the request.
type ErasedHandler =
    Box<dyn Fn(Arc<Identity>, IncomingFrame) -> BoxFuture<'static, OutgoingFrame> + Send + Sync>;

/// The handlers of one server.
#[derive(Default)]
pub struct Router {
    routes: HashMap<u16, Route>,
}

pub(crate) struct Route {
    name: &'static str,
    callers: &'static [Role],
    is_for_voters: bool,
    pub is_cancellable: bool,
    pub handler: ErasedHandler,
}

impl Router {
    /// Returns a router with no handlers.
    pub fn new() -> Self {
        Self::default()
    }

    /// Registers the handler of `M`. It receives the caller's identity, the request and its payload.
    ///
    /// The handler's future is polled once on the connection's task, in arrival order, and is
    /// spawned only if it is pending. It must not block or compute for long before it first awaits.
    ///
    /// # Panics
    ///
    /// If `M::ID` already has a handler.
    pub fn register<M: Method, F>(
        &mut self,
        handler: impl Fn(Arc<Identity>, M, Bytes) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = Result<(M::Response, Payload), M::Error>> + Send + 'static,
    {
        let handler = Arc::new(handler);
        let route = Route {
            name: type_name::<M>(),
            callers: M::CALLERS,
            is_for_voters: M::VOTERS_ONLY,
            is_cancellable: M::CANCELLABLE,
            handler: Box::new(move |caller, frame| {
                build_response(handler.clone(), caller, frame).boxed()
            }),
        };
        if let Some(previous) = self.routes.insert(M::ID, route) {
            panic!(
                "method ID {} is already registered for {}",
                M::ID,
                previous.name
            );
        }
    }

    /// Returns the route of `method_id` if `caller` may call it, or the reason for the rejection.
    pub(crate) fn find_route(&self, method_id: u16, caller: &Identity) -> Result<&Route, String> {
        let role = caller.role;
        match self.routes.get(&method_id) {
            Some(route) if route.is_for_voters && !caller.may_vote => Err(format!(
                "{} may not vote, so it may not call {}",
                caller.name, route.name
            )),
            Some(route) if route.callers.contains(&role) => Ok(route),
            Some(route) => Err(format!("role {role} may not call {}", route.name)),
            None => Err(format!("unknown method ID {method_id}")),
        }
    }
}

/// Runs `handler`. A panic or an unsendable response fails this call and spares the connection.
async fn build_response<M: Method, F>(
    handler: Arc<impl Fn(Arc<Identity>, M, Bytes) -> F>,
    caller: Arc<Identity>,
    frame: IncomingFrame,
) -> OutgoingFrame
where
    F: Future<Output = Result<(M::Response, Payload), M::Error>>,
{
    let call_id = frame.call_id;
    let Ok(response) = AssertUnwindSafe(run_handler(handler, caller, frame))
        .catch_unwind()
        .await
    else {
        return OutgoingFrame::from_message(FrameKind::Failed, call_id, "handler panicked");
    };
    match response.check_lengths() {
        Ok(()) => response,
        Err(error) => OutgoingFrame::from_message(FrameKind::Failed, call_id, error.to_string()),
    }
}

async fn run_handler<M: Method, F>(
    handler: Arc<impl Fn(Arc<Identity>, M, Bytes) -> F>,
    caller: Arc<Identity>,
    frame: IncomingFrame,
) -> OutgoingFrame
where
    F: Future<Output = Result<(M::Response, Payload), M::Error>>,
{
    let request = match decode(&frame.message) {
        Ok(request) => request,
        Err(error) => {
            let reason = format!("cannot decode {}: {error}", type_name::<M>());
            return OutgoingFrame::from_message(FrameKind::Rejected, frame.call_id, reason);
        }
    };
    drop(frame.message);
    match handler(caller, request, frame.payload.bytes).await {
        Ok((response, payload)) => OutgoingFrame::new(
            FrameKind::Response,
            0,
            frame.call_id,
            encode(&response),
            payload,
        ),
        Err(error) => {
            OutgoingFrame::from_message(FrameKind::HandlerError, frame.call_id, encode(&error))
        }
    }
}
