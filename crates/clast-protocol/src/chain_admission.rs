//! The methods by which a node admits the streams of recode chains to its disks and its link.
//!
//! A *stream* is one chain's use of one slot file. A chain needs a permit at every hop and target, so
//! a gateway waits at one node only while it holds no permit at any other.

use std::time::Duration;

use clast_planner::SlotFileId;
use serde::{Deserialize, Serialize};

use crate::{IoClass, SlotError};

/// The longest that a node holds a request with [`AdmissionMode::Queued`].
pub const MAX_ADMISSION_WAIT: Duration = Duration::from_secs(10);

/// Identifies the permits of one attempt to admit a chain. Random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PermitId(pub u64);

/// What a node does with a request for a disk that is at its limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdmissionMode {
    /// Refuses it, and also while others are queued.
    Immediate,
    /// Queues it, with the smallest `margin` first and then the longest `elapsed` wait.
    Queued { margin: i64, elapsed: Duration },
    /// Admits it up to twice the limit, because the chain has left the queue of another disk.
    Overcommitted,
}

/// The bytes that one chain makes a node send and receive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkReservation {
    pub sent_bytes: u64,
    pub received_bytes: u64,
    /// The node's limit for each direction, in bytes per second.
    pub rate: u64,
}

/// Asks for a permit to read or write `length` bytes of `slot_file`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AdmitStream {
    pub permit: PermitId,
    pub slot_file: SlotFileId,
    pub class: IoClass,
    pub length: u64,
    pub mode: AdmissionMode,
    /// Only in a chain's first request to a node. It holds even if the permit is refused.
    pub reservation: Option<LinkReservation>,
}
define_method!(AdmitStream => Result<Admission, SlotError>,
    id: 315, lane: Control, caller: Gateway, cancellable: true);

/// The response to [`AdmitStream`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admission {
    /// If the permit is refused, the batches of the disk's running and queued streams.
    pub refusal_load: Option<u32>,
    /// The bytes of earlier reservations. The chain may start when the rate has covered them.
    pub backlog_bytes: u64,
}

/// Returns the permits with this ID. A node that misses the request frees them after a timeout.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReleaseStream {
    pub permit: PermitId,
}
define_method!(ReleaseStream => Result<(), SlotError>,
    id: 316, lane: Control, caller: Gateway, cancellable: false);
