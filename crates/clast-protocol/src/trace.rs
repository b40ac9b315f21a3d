//! Traced chain runs, in which each hop retains what it received and what it produced.
//!
//! A chain's errors reach the gateway through untrusted hops. A trace lets the gateway question
//! each hop directly.

use clast_codec::AuditSeed;
use serde::{Deserialize, Serialize};

use crate::SlotError;
use crate::record::ChunkIdentity;

/// Identifies one traced run. Random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TraceId(pub u64);

/// Makes a hop retain the records of the run whose plan names `trace`, until [`EndTrace`] or a
/// timeout.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BeginTrace {
    pub trace: TraceId,
}
define_method!(BeginTrace => Result<(), SlotError>,
    id: 320, lane: Control, caller: Gateway, cancellable: false);

/// One side of a hop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TraceSide {
    Input,
    Output,
}

/// Folds the retained records of one side. The response's payload has one proof for each row, all
/// of the same length.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AuditTrace {
    pub trace: TraceId,
    pub side: TraceSide,
    pub seed: AuditSeed,
}
define_method!(AuditTrace => Result<TraceReport, SlotError>,
    id: 321, lane: Bulk, caller: Gateway, cancellable: true);

/// What a receiver reports about its sender, in ascending order of severity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum InputFault {
    /// The sender returned an error or timed out. This can happen between honest nodes.
    Missing,
    /// The sender's records were invalid.
    Invalid,
}

/// The answer to an [`AuditTrace`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TraceReport {
    /// The folded records of each row, in order.
    pub records: Vec<ChunkIdentity>,
    /// The worst fault that the hop detected without the tag key.
    pub input_fault: Option<InputFault>,
}

/// Frees the retained records.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct EndTrace {
    pub trace: TraceId,
}
define_method!(EndTrace => Result<(), SlotError>,
    id: 322, lane: Control, caller: Gateway, cancellable: false);
