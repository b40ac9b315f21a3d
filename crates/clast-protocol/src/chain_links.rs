//! The methods that take a chain's connections between sites through their handshakes and most of TCP's
//! slow start, while the gateway opens the targets' files and obtains the permits.
//!
//! Two nodes of a large cluster have seldom exchanged data before. Each edge would take 12 round trips for
//! its first batch, and the edges would do so one after another. journal/repair-latency.md has the measurements.

use clast_rpc::Peer;
use serde::{Deserialize, Serialize};

use crate::SlotError;

/// A longer padding would still be in transit when the first batch is ready.
pub const MAX_PADDING_LENGTH: u64 = 1 << 20;

/// Makes a hop that combines exchange padding with its peers, once per connection.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WarmUpLinks {
    /// The nodes from which it will receive.
    pub senders: Vec<Peer>,
    /// The nodes to which it will deliver.
    pub targets: Vec<Peer>,
    pub padding_length: u64,
}
define_method!(WarmUpLinks => Result<(), SlotError>,
    id: 318, lane: Control, caller: Gateway, cancellable: false);

/// Discards the request's payload, and responds with `response_length` zeros, at most [`MAX_PADDING_LENGTH`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ExchangePadding {
    pub response_length: u64,
}
define_method!(ExchangePadding => Result<(), SlotError>,
    id: 319, lane: Bulk, caller: Node, cancellable: true);
