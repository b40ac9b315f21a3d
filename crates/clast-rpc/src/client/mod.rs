//! The calling side: a pool with one lazily opened connection per peer and lane.

mod call_table;
mod connection;

use std::{
    fmt,
    net::SocketAddr,
    ops::Range,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use self::connection::Connection;
#[cfg(feature = "fault-injection")]
use crate::simulation;
use crate::{
    Bundle, CallError, FormatVersion, HashedPayload, Identity, Lane, Method, Payload, Role,
    TransportConfig, TransportError,
    encoding::{DecodeError, decode, encode},
    frame::{FrameKind, IncomingFrame, OutgoingFrame},
    pacer::Pacer,
    warm_up::WarmUp,
};

/// A node to call.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Peer {
    /// The name that the node's certificate must carry; `None` accepts any node of the cluster.
    pub name: Option<Arc<str>>,
    /// The node's RPC address.
    pub address: SocketAddr,
}

impl Peer {
    /// Returns a peer whose certified name must be `name`.
    pub fn new(name: impl Into<Arc<str>>, address: SocketAddr) -> Self {
        Self {
            name: Some(name.into()),
            address,
        }
    }

    /// Returns a peer that may be any node of the cluster.
    pub fn from_seed(address: SocketAddr) -> Self {
        Self {
            name: None,
            address,
        }
    }
}

impl fmt::Display for Peer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} at {}",
            self.name.as_deref().unwrap_or("seed"),
            self.address
        )
    }
}

/// Cumulative frame bytes, without TLS and TCP overhead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ByteCounts {
    /// Bytes written to peers.
    pub sent: u64,
    /// Bytes read from peers.
    pub received: u64,
}

/// Observes one connection, without keeping it open.
#[derive(Default)]
pub struct ConnectionMonitor {
    connection: Weak<Connection>,
    /// The ID of the first call after the creation of this monitor.
    next_call_id: u64,
}

impl ConnectionMonitor {
    /// Returns when the connection last received a response or a part of one, for any call.
    pub fn get_receive_time(&self) -> Option<Instant> {
        self.connection.upgrade()?.receive_clock.get()?.get_time()
    }

    /// Returns whether the peer has answered a later call than the first after this monitor's creation.
    pub fn has_answered_later_call(&self) -> bool {
        self.connection.upgrade().is_some_and(|connection| {
            connection.max_answered_call_id.load(Ordering::Relaxed) > self.next_call_id
        })
    }
}

/// Calls methods on nodes. Clones share connections, which close when the last clone is dropped.
#[derive(Clone)]
pub struct Client {
    endpoint: Arc<Endpoint>,
    pool: Arc<RwLock<Pool>>,
}

type Pool = HashMap<(Peer, Lane), PoolEntry>;

/// The state that all connections of a client share.
struct Endpoint {
    bundle: Bundle,
    config: TransportConfig,
    server_role: Role,
    /// For a gateway's connections to other sites on [`Lane::Bulk`].
    pacer: Arc<Pacer>,
    sent_bytes: AtomicU64,
    received_bytes: AtomicU64,
}

struct PoolEntry {
    connection: Arc<Connection>,
    task: AbortOnDropHandle<()>,
}

impl Client {
    /// Returns a client that authenticates with `bundle`.
    pub fn new(bundle: &Bundle, config: TransportConfig) -> Self {
        Self::for_role(bundle, config, Role::Node)
    }

    /// Returns a client whose peers are gateways instead of nodes.
    pub fn for_gateways(bundle: &Bundle, config: TransportConfig) -> Self {
        Self::for_role(bundle, config, Role::Gateway)
    }

    fn for_role(bundle: &Bundle, config: TransportConfig, server_role: Role) -> Self {
        let endpoint = Endpoint {
            bundle: bundle.clone(),
            config,
            server_role,
            pacer: Arc::new(Pacer::new()),
            sent_bytes: AtomicU64::new(0),
            received_bytes: AtomicU64::new(0),
        };
        Self {
            endpoint: Arc::new(endpoint),
            pool: Arc::default(),
        }
    }

    /// Sends `request` and `payload` to `peer` at most once, and returns the response and its
    /// payload.
    ///
    /// `timeout` covers connecting, queueing and the response. Dropping the future cancels the call
    /// and leaves the connection usable.
    pub async fn call<M: Method>(
        &self,
        peer: &Peer,
        request: &M,
        payload: Payload,
        timeout: Duration,
    ) -> Result<(M::Response, Bytes), CallError<M::Error>> {
        let call = self.make_call(peer, request, payload, Vec::new(), timeout);
        let (response, payload, _) = call.await?;
        Ok((response, payload.bytes))
    }

    /// Does what [`Self::call`] does, and also returns the certified identity of the responder.
    pub async fn call_and_identify<M: Method>(
        &self,
        peer: &Peer,
        request: &M,
        payload: Payload,
        timeout: Duration,
    ) -> Result<(M::Response, Bytes, Arc<Identity>), CallError<M::Error>> {
        let call = self.make_call(peer, request, payload, Vec::new(), timeout);
        let (response, payload, server) = call.await?;
        Ok((response, payload.bytes, server))
    }

    /// Does what [`Self::call`] does without a payload, and hashes the ascending `hashed_ranges` of the
    /// response's payload while it arrives.
    pub async fn call_and_hash<M: Method>(
        &self,
        peer: &Peer,
        request: &M,
        hashed_ranges: Vec<Range<usize>>,
        timeout: Duration,
    ) -> Result<(M::Response, HashedPayload), CallError<M::Error>> {
        let call = self.make_call(peer, request, Payload::empty(), hashed_ranges, timeout);
        let (response, payload, _) = call.await?;
        Ok((response, payload))
    }

    async fn make_call<M: Method>(
        &self,
        peer: &Peer,
        request: &M,
        payload: Payload,
        hashed_ranges: Vec<Range<usize>>,
        timeout: Duration,
    ) -> Result<(M::Response, HashedPayload, Arc<Identity>), CallError<M::Error>> {
        #[cfg(feature = "fault-injection")]
        if let Some(&network) = simulation::NETWORK.get() {
            let frame = OutgoingFrame::new(FrameKind::Request, M::ID, 0, encode(request), payload);
            let request = simulation::Request {
                method_id: M::ID,
                method_name: std::any::type_name::<M>(),
                lane: M::LANE,
                is_cancellable: M::CANCELLABLE,
                message: simulation::Message::new(&self.endpoint.bundle, frame),
            };
            let (frame, server) = Box::pin(request.exchange_frames(network, peer, timeout)).await?;
            let (response, payload) = decode_response::<M>(frame)?;
            return Ok((response, payload, server));
        }
        let connection = self.get_connection(peer, M::LANE);
        send_request(&connection, request, payload, hashed_ranges, timeout).await
    }

    /// Returns a monitor of the connection that carries the next call to `peer` on `lane`.
    pub fn monitor_connection(&self, peer: &Peer, lane: Lane) -> ConnectionMonitor {
        #[cfg(feature = "fault-injection")]
        if clast_faults::is_simulated() {
            return ConnectionMonitor::default();
        }
        let connection = self.get_connection(peer, lane);
        ConnectionMonitor {
            next_call_id: connection.get_last_call_id() + 1,
            connection: Arc::downgrade(&connection),
        }
    }

    /// Starts to open the connection to `peer` on `lane` unless it exists, and postpones its idle
    /// timeout as a call does. Sends no request.
    pub fn keep_connection_open(&self, peer: &Peer, lane: Lane) {
        #[cfg(feature = "fault-injection")]
        if clast_faults::is_simulated() {
            return;
        }
        drop(self.get_connection(peer, lane).register_call());
    }

    /// Returns true once per connection to `peer` on `lane`, to the caller that is to warm it up.
    pub fn claim_warm_up(&self, peer: &Peer, lane: Lane) -> bool {
        #[cfg(feature = "fault-injection")]
        if clast_faults::is_simulated() {
            return false;
        }
        let connection = self.get_connection(peer, lane);
        !connection.has_started_warm_up.swap(true, Ordering::Relaxed)
    }

    /// Has `peer` send padding on [`Lane::Read`], so that later responses fit into its congestion
    /// window. This is attempted once per connection, and a failure only costs speed.
    pub async fn warm_up_connection(&self, peer: &Peer, timeout: Duration) {
        if self.claim_warm_up(peer, WarmUp::LANE)
            && let Err(error) = self.call(peer, &WarmUp, Payload::empty(), timeout).await
        {
            tracing::debug!(%peer, ?error, "cannot warm up a connection");
        }
    }

    /// Opens and warms up another connection to `peer` on [`Lane::Read`], and returns whether later
    /// calls use it. The previous one completes its calls, and closes when it is idle.
    pub async fn replace_connection(&self, peer: &Peer, timeout: Duration) -> bool {
        let key = (peer.clone(), WarmUp::LANE);
        let entry = self.spawn_connection(key.clone());
        let connection = &entry.connection;
        (connection.has_started_warm_up).store(true, Ordering::Relaxed);
        let result = send_request(connection, &WarmUp, Payload::empty(), Vec::new(), timeout).await;
        let mut pool = self.pool.write();
        let is_usable = result.is_ok() && !connection.has_failed.load(Ordering::Relaxed);
        if is_usable && let Some(previous) = pool.insert(key, entry) {
            previous.task.detach();
        }
        is_usable
    }

    /// Returns the format version that this process knows to be active. Every peer supports it, and
    /// activates it before it handles a later call.
    pub fn get_active_format(&self) -> FormatVersion {
        self.endpoint.bundle.active_format().get_version()
    }

    /// Returns the traffic of this client and its clones.
    pub fn byte_counts(&self) -> ByteCounts {
        ByteCounts {
            sent: self.endpoint.sent_bytes.load(Ordering::Relaxed),
            received: self.endpoint.received_bytes.load(Ordering::Relaxed),
        }
    }

    /// Returns the pooled connection, which may still be connecting: concurrent calls queue on it
    /// and share the outcome of one attempt.
    fn get_connection(&self, peer: &Peer, lane: Lane) -> Arc<Connection> {
        let key = (peer.clone(), lane);
        if let Some(entry) = self.pool.read().get(&key) {
            return entry.connection.clone();
        }
        let mut pool = self.pool.write();
        let entry = pool
            .entry(key)
            .or_insert_with_key(|key| self.spawn_connection(key.clone()));
        entry.connection.clone()
    }

    fn spawn_connection(&self, key: (Peer, Lane)) -> PoolEntry {
        let (connection, queue) = Connection::new();
        let endpoint = self.endpoint.clone();
        let pool = Arc::downgrade(&self.pool);
        let pooled_connection = connection.clone();
        let task = tokio::spawn(async move {
            let is_pooled = |pool: &Pool| {
                (pool.get(&key)).is_some_and(|entry| Arc::ptr_eq(&entry.connection, &connection))
            };
            let remove_entry = |pool: &mut Pool| {
                if is_pooled(pool) {
                    pool.remove(&key);
                }
            };
            let remove_when_idle = async {
                loop {
                    connection.wait_until_idle().await;
                    let Some(pool) = pool.upgrade() else { return };
                    let mut pool = pool.write();
                    // Only the pool and this task refer to it, and the lock excludes new calls.
                    if Arc::strong_count(&connection) == 1 + usize::from(is_pooled(&pool)) {
                        remove_entry(&mut pool);
                        return;
                    }
                }
            };
            tokio::select! {
                () = remove_when_idle => {}
                error = connection.run_until_failure(&endpoint, &key.0, key.1, queue) => {
                    tracing::debug!(peer = %key.0, lane = ?key.1, %error, "connection closed");
                    connection.has_failed.store(true, Ordering::Relaxed);
                    // Removal comes first, so that a caller's retry opens a new connection.
                    if let Some(pool) = pool.upgrade() {
                        remove_entry(&mut pool.write());
                    }
                    connection.fail_calls(error);
                }
            }
        });
        PoolEntry {
            connection: pooled_connection,
            task: AbortOnDropHandle::new(task),
        }
    }
}

impl fmt::Debug for Client {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_tuple("Client")
            .field(self.endpoint.bundle.identity())
            .finish()
    }
}

async fn send_request<M: Method>(
    connection: &Connection,
    request: &M,
    payload: Payload,
    hashed_ranges: Vec<Range<usize>>,
    timeout: Duration,
) -> Result<(M::Response, HashedPayload, Arc<Identity>), CallError<M::Error>> {
    let mut call = connection.register_call().map_err(CallError::NotSent)?;
    let mut frame = OutgoingFrame::new(
        FrameKind::Request,
        M::ID,
        call.id(),
        encode(request),
        payload,
    );
    frame.hashed_ranges = hashed_ranges;
    let result = tokio::time::timeout(timeout, call.exchange_frames(frame)).await;
    match result.unwrap_or(Err(TransportError::Timeout)) {
        Ok(frame) => {
            let (response, payload) = decode_response::<M>(frame)?;
            let server = connection
                .server
                .get()
                .expect("a handshake precedes every response");
            Ok((response, payload, server.clone()))
        }
        Err(error) => Err(call.into_error(error)),
    }
}

fn decode_response<M: Method>(
    frame: IncomingFrame,
) -> Result<(M::Response, HashedPayload), CallError<M::Error>> {
    let to_protocol_error = |reason| CallError::OutcomeUnknown(TransportError::Protocol(reason));
    let from_decode_error = |error: DecodeError| to_protocol_error(error.to_string());
    let get_reason = || String::from_utf8_lossy(&frame.message).into_owned();
    match frame.kind {
        FrameKind::Response => Ok((
            decode(&frame.message).map_err(from_decode_error)?,
            frame.payload,
        )),
        FrameKind::HandlerError => {
            Err(decode(&frame.message).map_or_else(from_decode_error, CallError::Remote))
        }
        FrameKind::Rejected => Err(CallError::NotSent(TransportError::Rejected(get_reason()))),
        FrameKind::Failed => Err(to_protocol_error(get_reason())),
        kind => Err(to_protocol_error(format!("unexpected frame kind {kind:?}"))),
    }
}
