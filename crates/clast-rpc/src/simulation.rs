//! Lets the simulation replace connections. Encoding, authorization and dispatch stay the same.

use std::convert::Infallible;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;

use crate::frame::{FrameKind, IncomingFrame, OutgoingFrame};
use crate::{Bundle, CallError, Identity, Lane, Peer, Router, TransportError};

pub(crate) static NETWORK: OnceLock<&dyn Network> = OnceLock::new();

/// A response, or the failure of its transport.
pub type CallResult = Result<Message, CallError<Infallible>>;

/// Carries calls instead of TCP.
pub trait Network: Sync {
    /// Sends `request` to `peer`. Dropping the future cancels the call.
    fn send_request(&self, peer: &Peer, request: Request) -> BoxFuture<'static, CallResult>;
}

/// Makes every [`Client`](crate::Client) of this process use `network`.
pub fn install_network(network: &'static dyn Network) {
    NETWORK.get_or_init(|| network);
}

/// A frame and its sender.
#[derive(Clone)]
pub struct Message {
    sender: Bundle,
    kind: FrameKind,
    /// The encoded request, response or error.
    pub body: Bytes,
    /// The raw bytes that follow `body`.
    pub payload: Bytes,
}

impl Message {
    pub(crate) fn new(sender: &Bundle, frame: OutgoingFrame) -> Self {
        let ([_, body], segments) = frame.as_parts();
        Self {
            sender: sender.clone(),
            kind: frame.kind,
            body: Bytes::copy_from_slice(body),
            payload: segments.concat().into(),
        }
    }

    /// Relays the sender's format to `receiver` as a connection does, and returns the frame.
    fn deliver_to(self, receiver: &Bundle, method_id: u16) -> (IncomingFrame, Arc<Identity>) {
        let (source, target) = (self.sender.active_format(), receiver.active_format());
        if source.get_version() > target.get_version()
            && let Some(activation) = source.get_activation()
        {
            (target.apply_activation(activation)).expect("both bundles are of one cluster");
        }
        let frame = IncomingFrame {
            kind: self.kind,
            method_id,
            call_id: 0,
            message: self.body,
            payload: self.payload.into(),
        };
        (frame, Arc::new(self.sender.identity().clone()))
    }
}

/// A call on its way to a server.
#[derive(Clone)]
pub struct Request {
    pub(crate) method_id: u16,
    /// The type name of the method.
    pub method_name: &'static str,
    /// The connection that would carry the call.
    pub lane: Lane,
    /// Whether the handler stops when the caller cancels.
    pub is_cancellable: bool,
    /// The request frame.
    pub message: Message,
}

impl Request {
    /// Returns the response frame and the identity of the server.
    pub(crate) async fn exchange_frames<E>(
        self,
        network: &dyn Network,
        peer: &Peer,
        timeout: Duration,
    ) -> Result<(IncomingFrame, Arc<Identity>), CallError<E>> {
        let (caller, method_id) = (self.message.sender.clone(), self.method_id);
        match tokio::time::timeout(timeout, network.send_request(peer, self)).await {
            Ok(Ok(response)) => Ok(response.deliver_to(&caller, method_id)),
            Ok(Err(CallError::NotSent(error))) => Err(CallError::NotSent(error)),
            Ok(Err(CallError::OutcomeUnknown(error))) => Err(CallError::OutcomeUnknown(error)),
            Err(_) => Err(CallError::OutcomeUnknown(TransportError::Timeout)),
        }
    }

    /// Runs the handler in `router`, and returns the response of `server`.
    pub async fn run_handler(self, router: &Router, server: &Bundle) -> Message {
        let (frame, caller) = self.message.deliver_to(server, self.method_id);
        let response = match router.find_route(self.method_id, &caller) {
            Ok(route) => (route.handler)(caller, frame).await,
            Err(reason) => OutgoingFrame::from_message(FrameKind::Rejected, 0, reason),
        };
        Message::new(server, response)
    }
}
