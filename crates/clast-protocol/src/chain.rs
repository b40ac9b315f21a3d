//! The messages of a recode chain.
//!
//! ```text
//! hop 0 <-Recode- hop 1 <-Recode- ... last hop -Deliver-> targets
//!                                        ^                   ^
//!                                     RunChain    BeginTransfer, FinishTransfer
//!                                        +----- gateway -----+
//! ```
//!
//! A hop with no weights is a *source*. It answers [`Recode`] with its stored records, and the next
//! hop that has weights combines them with those of its other senders.
//!
//! The last hop drives the chain: its own slot file gives it the record boundaries, and it is the
//! one node that has every target's row. A target accepts data only between [`BeginTransfer`] and
//! [`FinishTransfer`], so nothing can change a range after the gateway has audited it (I5).

use std::ops::Range;
use std::time::Duration;

use clast_codec::{LayoutKind, combine_rows};
use clast_planner::{SiteId, SlotFileId, Timestamp, VolumeEpoch};
use clast_rpc::{CallError, Peer, Ticket};
use serde::{Deserialize, Serialize};

use crate::{
    IoClass, MAX_PADDING_LENGTH, RecordSpan, RepairTraffic, SlotError, TraceId, WarmUpLinks,
};

/// The class of a request from a process of format 2.
fn get_default_class() -> IoClass {
    IoClass::Repair
}

/// A helper: it combines the outputs of its senders with its own stored fragment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainHop {
    pub peer: Peer,
    pub site: SiteId,
    pub slot_file: SlotFileId,
    /// The row of `slot_file` in the volume table.
    #[serde(with = "serde_bytes")]
    pub row: Vec<u8>,
    /// One row per output. The columns are the senders' outputs, then the stored fragment.
    pub weights: Vec<Vec<u8>>,
}

impl ChainHop {
    /// Returns whether the hop has no senders, and its stored fragment as its only output.
    pub fn is_source(&self) -> bool {
        self.weights.is_empty()
    }
}

/// A newcomer: it stores one output of the last hop.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainTarget {
    pub peer: Peer,
    pub site: SiteId,
    /// A staged generation. The file is created on demand and may be sparse.
    pub slot_file: SlotFileId,
    #[serde(with = "serde_bytes")]
    pub row: Vec<u8>,
}

/// One run of a recode chain over one span.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainPlan {
    /// The volume epoch of the repair attempt. Targets refuse older attempts.
    pub epoch: VolumeEpoch,
    pub hops: Vec<ChainHop>,
    /// One per output of the last hop.
    pub targets: Vec<ChainTarget>,
    pub span: RecordSpan,
    /// How long one node may take for one batch.
    pub hop_timeout: Duration,
    /// The trace, open at every hop, that retains the records of this run.
    #[serde(default)]
    pub trace: Option<TraceId>,
    /// The class of the disk operations of all hops and targets.
    #[serde(default = "get_default_class")]
    pub class: IoClass,
}

impl ChainPlan {
    /// Returns the hops that send to hop `index`: the previous one that combines, and the sources
    /// after that.
    pub fn get_senders(&self, index: usize) -> Range<usize> {
        if self.hops[index].is_source() {
            return index..index;
        }
        let previous = self.hops[..index].iter().rposition(|hop| !hop.is_source());
        previous.unwrap_or(0)..index
    }

    /// Returns the hop to which hop `index` sends, or `None` for the last hop.
    pub fn get_receiver(&self, index: usize) -> Option<&ChainHop> {
        self.hops[index + 1..].iter().find(|hop| !hop.is_source())
    }

    /// Returns the coefficient vectors that the first `hop_count` hops send to later ones.
    pub fn compute_rows(&self, hop_count: usize) -> Result<Vec<Vec<u8>>, ChainError> {
        let mut rows: Vec<Vec<u8>> = Vec::new();
        for (index, hop) in self.hops.iter().enumerate().take(hop_count) {
            let inputs: Vec<&[u8]> = rows.iter().chain([&hop.row]).map(Vec::as_slice).collect();
            if hop.weights.iter().any(|row| row.len() != inputs.len())
                || hop.row.len() != inputs[0].len()
            {
                return Err(ChainError::InvalidPlan {
                    message: format!(
                        "hop {index} needs weight rows of length {} and a row of length {}",
                        inputs.len(),
                        inputs[0].len()
                    ),
                });
            }
            if hop.is_source() {
                rows.push(hop.row.clone());
            } else {
                let outputs = hop.weights.iter().map(|row| combine_rows(row, &inputs));
                rows = outputs.collect();
            }
        }
        Ok(rows)
    }

    /// Checks that the last hop produces exactly the targets' rows.
    pub fn check_target_rows(&self) -> Result<(), ChainError> {
        let rows = self.compute_rows(self.hops.len())?;
        let target_rows = self.targets.iter().map(|target| &target.row);
        if self.hops.last().is_none_or(ChainHop::is_source) || !target_rows.eq(&rows) {
            return Err(ChainError::InvalidPlan {
                message: "the hops' weights do not produce the targets' rows".to_owned(),
            });
        }
        Ok(())
    }

    /// Iterates over the hops that receive from another site or deliver to one, each with its request.
    /// The padding adds at most a quarter to the traffic of this span.
    pub fn iter_warm_ups(&self) -> impl Iterator<Item = (&Peer, WarmUpLinks)> {
        let length = self.span.get_stop_offset() - self.span.range.start;
        self.hops
            .iter()
            .enumerate()
            .filter_map(move |(index, hop)| {
                let senders = self.hops[self.get_senders(index)].iter();
                let targets = self.targets.iter().filter(|_| index + 1 == self.hops.len());
                let request = WarmUpLinks {
                    senders: (senders.filter(|sender| sender.site != hop.site))
                        .map(|sender| sender.peer.clone())
                        .collect(),
                    targets: (targets.filter(|target| target.site != hop.site))
                        .map(|target| target.peer.clone())
                        .collect(),
                    padding_length: MAX_PADDING_LENGTH.min(length / 4),
                };
                (!request.senders.is_empty() || !request.targets.is_empty())
                    .then_some((&hop.peer, request))
            })
    }

    /// Returns the timeout for one batch from hop `index`. It grows along the chain, so that the
    /// successor of a stalled hop is the first to time out and the error names that hop.
    pub fn get_batch_timeout(&self, index: usize) -> Duration {
        self.hop_timeout + self.hop_timeout / 32 * index as u32
    }
}

/// The result of a chain run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainReport {
    /// The record boundary at which the run stopped. A slow chain stops before the span's limit.
    pub end: u64,
    /// The sum of what each hop counted when it sent.
    pub traffic: RepairTraffic,
}

/// Why a chain run failed. Indices refer to the plan's `hops` and `targets`.
///
/// Untrusted nodes relay these, so they are hints for replanning: confirm damage with an audit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ChainError {
    #[error("invalid chain plan: {message}")]
    InvalidPlan { message: String },
    #[error("hop {hop} is unreachable: {message}")]
    HopUnreachable { hop: usize, message: String },
    #[error("hop {hop} failed: {error}")]
    HopFailed { hop: usize, error: SlotError },
    #[error("hop {hop} has damaged records in {range:?}")]
    HopDamaged { hop: usize, range: Range<u64> },
    /// The receiver of hop `sender` rejected what it sent.
    #[error("hop {sender} sent invalid data to its successor: {message}")]
    BadEdge { sender: usize, message: String },
    #[error("target {target} received invalid data from the last hop: {message}")]
    BadDelivery { target: usize, message: String },
    /// The last hop claims that the target failed.
    #[error("the delivery to target {target} failed: {message}")]
    DeliveryFailed { target: usize, message: String },
    /// Observed by the gateway itself, like [`Self::TargetFailed`].
    #[error("target {target} is unreachable: {message}")]
    TargetUnreachable { target: usize, message: String },
    #[error("target {target} failed: {error}")]
    TargetFailed { target: usize, error: SlotError },
}

impl ChainError {
    /// Converts a failed call to hop `hop` of `plan`. A refused ticket, or an error about
    /// something that this hop cannot have observed, becomes the hop's own failure.
    pub fn from_hop_call(plan: &ChainPlan, hop: usize, error: CallError<Self>) -> Self {
        let message = error.to_string();
        match error {
            CallError::Remote(error) if error.is_observable_by(plan, hop) => error,
            CallError::Remote(_) => Self::HopFailed {
                hop,
                error: SlotError::InvalidRequest { message },
            },
            _ => Self::HopUnreachable { hop, message },
        }
    }

    /// Converts a failed call to target `target`.
    pub fn from_target_call(target: usize, error: CallError<SlotError>) -> Self {
        match error {
            CallError::Remote(SlotError::InvalidRecord { message }) => {
                Self::BadDelivery { target, message }
            }
            CallError::Remote(error) => Self::TargetFailed { target, error },
            error => Self::TargetUnreachable {
                target,
                message: error.to_string(),
            },
        }
    }

    /// Converts the last hop's failed delivery to target `target`.
    pub fn from_delivery(target: usize, error: CallError<SlotError>) -> Self {
        let message = error.to_string();
        match Self::from_target_call(target, error) {
            error @ Self::BadDelivery { .. } => error,
            _ => Self::DeliveryFailed { target, message },
        }
    }

    fn is_observable_by(&self, plan: &ChainPlan, reporter: usize) -> bool {
        let is_source = plan.hops[reporter].is_source();
        let is_upstream = |hop: usize| hop < reporter && !is_source;
        let is_visible = |hop: usize| hop == reporter || is_upstream(hop);
        match self {
            Self::InvalidPlan { .. }
            | Self::TargetUnreachable { .. }
            | Self::TargetFailed { .. } => false,
            Self::HopUnreachable { hop, .. } | Self::HopFailed { hop, .. } => is_visible(*hop),
            Self::HopDamaged { hop, range } => is_visible(*hop) && plan.span.contains_range(range),
            Self::BadEdge { sender, .. } => is_upstream(*sender),
            Self::BadDelivery { target, .. } | Self::DeliveryFailed { target, .. } => {
                reporter + 1 == plan.hops.len() && *target < plan.targets.len()
            }
        }
    }
}

/// Orders the chain runs into one staged slot file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TransferId {
    pub epoch: VolumeEpoch,
    pub sequence: u64,
}

/// What a gateway signs to authorize one chain run. Each hop serves each range of it once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainClaims {
    pub plan: ChainPlan,
    pub transfer: TransferId,
    /// Random; identifies the ticket for replay detection.
    pub nonce: u64,
    pub expires_at: Timestamp,
}

/// Lets `sender` deliver records of `span` to a staged slot file, and ends any earlier transfer
/// into it. Creates the file, and extends it to the start of `span`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BeginTransfer {
    pub slot_file: SlotFileId,
    pub transfer: TransferId,
    /// The last hop's name.
    pub sender: Option<String>,
    #[serde(with = "serde_bytes")]
    pub row: Vec<u8>,
    pub span: RecordSpan,
    /// The volume's committed length; 0 from a gateway of format 2 or older. Until the file is that
    /// long, its header has [`WriteEpoch::UNFINISHED`](clast_planner::WriteEpoch::UNFINISHED).
    #[serde(default)]
    pub committed_length: u64,
    /// The volume's layout, which the header of a new file names.
    #[serde(default, skip_serializing_if = "LayoutKind::is_groups")]
    pub layout: LayoutKind,
    #[serde(default = "get_default_class")]
    pub class: IoClass,
}
define_method!(BeginTransfer => Result<(), SlotError>,
    id: 310, lane: Control, caller: Gateway, cancellable: false);

/// Makes the last hop run the chain and deliver its outputs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunChain {
    pub ticket: Ticket<ChainClaims>,
}
define_method!(RunChain => Result<ChainReport, ChainError>,
    id: 311, lane: Control, caller: Gateway, cancellable: true);

/// Asks a sender for one batch. The response's payload has the records of `range` for the
/// first output, then for the second, and so on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recode {
    pub ticket: Ticket<ChainClaims>,
    pub range: Range<u64>,
}
define_method!(Recode => Result<RepairTraffic, ChainError>,
    id: 312, lane: Bulk, caller: Node, cancellable: true);

/// Gives a target one batch of its records, as the payload.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Deliver {
    pub slot_file: SlotFileId,
    pub transfer: TransferId,
    pub offset: u64,
    #[serde(default = "get_default_class")]
    pub class: IoClass,
}
define_method!(Deliver => Result<(), SlotError>,
    id: 313, lane: Bulk, caller: Node, cancellable: false);

/// Ends a transfer. Succeeds once everything from the span's start to `end` is durable.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FinishTransfer {
    pub slot_file: SlotFileId,
    pub transfer: TransferId,
    pub end: u64,
    #[serde(default = "get_default_class")]
    pub class: IoClass,
}
define_method!(FinishTransfer => Result<(), SlotError>,
    id: 314, lane: Control, caller: Gateway, cancellable: false);

/// Ends a transfer whose chain has failed, and returns the end of the prefix that is durable.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct InterruptTransfer {
    pub slot_file: SlotFileId,
    pub transfer: TransferId,
    pub class: IoClass,
}
define_method!(InterruptTransfer => Result<u64, SlotError>,
    id: 317, lane: Control, caller: Gateway, cancellable: false);
