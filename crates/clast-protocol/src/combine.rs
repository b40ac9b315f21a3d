//! The messages of a recoded read.
//!
//! ```text
//! gateway --Combine--> combiner --ReadSource--> the other sources in the combiner's site
//! ```

use std::ops::Range;
use std::time::Duration;

use clast_planner::{SlotFileId, Timestamp};
use clast_rpc::{Peer, Ticket};
use serde::{Deserialize, Serialize};

use crate::{IoReport, SlotError};

/// The largest total length of the sums of a [`Combine`].
pub const MAX_COMBINE_LENGTH: u64 = 32 << 20;

/// What a gateway signs to let the node `receiver` read `range` of each of `slot_files` once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadClaims {
    pub receiver: String,
    pub slot_files: Vec<SlotFileId>,
    pub range: Range<u64>,
    /// Random; identifies the ticket for replay detection.
    pub nonce: u64,
    pub expires_at: Timestamp,
}

/// One input of a [`Combine`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CombineSource {
    pub peer: Peer,
    pub slot_file: SlotFileId,
    /// The source's weight in each sum.
    #[serde(with = "serde_bytes")]
    pub weights: Vec<u8>,
}

/// Asks for weighted sums of the records in `range` of `sources`, which may include the callee.
///
/// The response has one result for each source, and the sums omit the sources that failed. Its
/// payload has the records of the first sum, then of the second, and so on. It is empty if every
/// source failed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Combine {
    pub sources: Vec<CombineSource>,
    /// Both ends are record boundaries.
    pub range: Range<u64>,
    /// Presented to the other sources.
    pub ticket: Ticket<ReadClaims>,
    pub source_timeout: Duration,
}
define_method!(Combine => Result<Vec<Result<IoReport, SourceError>>, SlotError>,
    id: 330, lane: Read, caller: Gateway, cancellable: true);

/// Why the sums omit a source. An untrusted node reports it, so it is no evidence against the source.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum SourceError {
    #[error("source did not answer within source_timeout")]
    Timeout,
    #[error("source is unreachable: {message}")]
    Unreachable { message: String },
    #[error(transparent)]
    Failed(#[from] SlotError),
}

/// Asks for the ticket's range of `slot_file`, unverified, in the client-read class.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadSource {
    pub ticket: Ticket<ReadClaims>,
    pub slot_file: SlotFileId,
}
define_method!(ReadSource => Result<IoReport, SlotError>,
    id: 331, lane: Read, caller: Node, cancellable: true);
