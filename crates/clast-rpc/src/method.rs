//! The static description of a call, shared by client and server.

use serde::{Serialize, de::DeserializeOwned};

use crate::Role;

/// A traffic class. Each lane has its own connection, which prevents head-of-line blocking.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lane {
    /// Small messages: consensus, metadata and probes.
    Control,
    /// Fragment reads on behalf of clients, and audit proofs.
    Read,
    /// Appends, recode chains and snapshots.
    Bulk,
}

/// A request type.
pub trait Method: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Identifies the method on the wire.
    const ID: u16;
    /// The connection that carries the call.
    const LANE: Lane;
    /// The roles that may call the method. The server rejects others before it decodes the request.
    const CALLERS: &'static [Role];
    /// Whether the caller's certificate must also grant the right to vote.
    const VOTERS_ONLY: bool = false;
    /// Whether the server drops the handler's future when the caller cancels, times out or
    /// disconnects. Otherwise the handler runs to completion.
    const CANCELLABLE: bool = false;
    /// The handler's result.
    type Response: Serialize + DeserializeOwned + Send + 'static;
    /// The handler's error.
    type Error: Serialize + DeserializeOwned + Send + 'static;
}
