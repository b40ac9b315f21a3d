//! Methods that involve one node: probe, append, read, audit, list, deallocate and delete.

use std::collections::BTreeMap;
use std::ops::{AddAssign, Range};
use std::time::Duration;

use clast_codec::{AuditSeed, LayoutKind};
use clast_planner::{DiskId, RangeSet, SlotFileId, WriteEpoch};
use clast_rpc::BootstrapId;
use serde::{Deserialize, Serialize};

use crate::record::ChunkIdentity;
use crate::{IoClass, IoReport};

/// The largest `length` of a [`Read`].
pub const MAX_READ_LENGTH: u64 = 16 << 20;

/// An [`Audit`] ends early once it has this many records and damaged ranges.
pub const MAX_AUDIT_ENTRY_COUNT: usize = 8192;

/// An [`Audit`] reads at most this many damaged bytes in a row. Holes are skipped and do not count.
pub const MAX_DAMAGE_SEARCH_LENGTH: u64 = 256 << 20;

/// Why a node refused or failed an operation on a slot file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum SlotError {
    #[error("node has not finished its restart check")]
    NotReady,
    #[error("slot file does not exist or is lost")]
    NotFound,
    #[error("slot file is fenced at write epoch {current}")]
    StaleWriteEpoch { current: WriteEpoch },
    #[error("the request is from another cluster, or precedes a recovery of this one")]
    ForeignHistory,
    #[error("slot file is not open for this write epoch or transfer")]
    NotOpen,
    #[error("range exceeds the slot file's length of {length} bytes")]
    OutOfRange { length: u64 },
    #[error("append timed out waiting for the disk or for an earlier append")]
    Timeout,
    #[error("data directory is full")]
    DiskFull,
    #[error("disk error: {message}")]
    Disk { message: String },
    #[error("invalid payload: {message}")]
    InvalidRecord { message: String },
    #[error("invalid request: {message}")]
    InvalidRequest { message: String },
    /// The disk works, but has more requests than it can serve. Nothing was read or written.
    #[error("disk is overloaded; its queue delay is {queue_delay:.1?}")]
    Overloaded { queue_delay: Duration },
    /// The slot is down, not lost.
    #[error("disk is stalled")]
    DiskStalled,
    #[error("range has unreadable sectors")]
    Unreadable,
}

/// Asks for a node's health. Answered before the node is ready too.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Probe;
define_method!(Probe => Result<NodeReport, SlotError>,
    id: 300, lane: Control, caller: Gateway, cancellable: false);

/// The answer to a [`Probe`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeReport {
    /// The restart check has finished, a data directory works, and the node is not stopping.
    pub ready: bool,
    /// The node is about to exit, and waits to be listed as down.
    #[serde(default)]
    pub is_stopping: bool,
    /// Random, and different after every restart.
    pub boot_id: u64,
    pub capacity_bytes: u64,
    pub free_bytes: u64,
    /// The total length of the slot files.
    pub used_bytes: u64,
    /// Slot files that failed the restart check or had a disk error. Each is listed until
    /// [`DeleteSlot`], so its generation may no longer be current.
    pub lost_slots: Vec<SlotFileId>,
    /// Slot files that are, or may be, on a stalled or missing disk.
    #[serde(default)]
    pub down_slots: Vec<SlotFileId>,
    /// Empty until the node has read the cluster's records of its disks.
    #[serde(default)]
    pub directories: Vec<super::DirectoryReport>,
    /// The disks that get no new file, each with its content if it is in use. Valid once there are `directories`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub draining_disks: BTreeMap<DiskId, Option<super::DiskContent>>,
    /// Sent since this boot, in failed chains too.
    pub repair_traffic: RepairTraffic,
}

/// Record bytes sent in recode chains, counted by their senders.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepairTraffic {
    pub transferred_bytes: u64,
    /// The part of `transferred_bytes` that went to another site.
    pub cross_site_bytes: u64,
}

impl AddAssign for RepairTraffic {
    /// Saturates, because the operands come from untrusted nodes.
    fn add_assign(&mut self, other: Self) {
        self.transferred_bytes = self
            .transferred_bytes
            .saturating_add(other.transferred_bytes);
        self.cross_site_bytes = self.cross_site_bytes.saturating_add(other.cross_site_bytes);
    }
}

/// Opens a slot file for appends (I9): truncates it to `length` and makes `write_epoch` durable.
/// Creates the file if `length` is 0. A repeat does not truncate.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OpenSlot {
    pub slot_file: SlotFileId,
    pub write_epoch: WriteEpoch,
    pub length: u64,
    /// How many bytes before `length` are released or listed as damage. A file that ends within
    /// them is extended with a hole, and a shorter one is lost.
    #[serde(default)]
    pub optional_tail_length: u64,
    /// The volume's layout, which the header of a new file names.
    #[serde(default, skip_serializing_if = "LayoutKind::is_groups")]
    pub layout: LayoutKind,
    /// The history of the `cluster` group for which the sender acts.
    #[serde(default)]
    pub history: Option<BootstrapId>,
}
define_method!(OpenSlot => Result<(), SlotError>,
    id: 301, lane: Control, caller: Gateway, cancellable: false);

/// Writes the payload, one or more whole records, at `offset`. Answered when the payload and
/// everything before it is durable. Appends may arrive in any order, and a repeat is harmless.
///
/// A restarted node answers [`SlotError::NotOpen`] until the volume is reopened under a new write
/// epoch, which removes any torn tail.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Append {
    pub slot_file: SlotFileId,
    pub write_epoch: WriteEpoch,
    pub offset: u64,
    pub class: IoClass,
}
define_method!(Append => Result<IoReport, SlotError>,
    id: 302, lane: Bulk, caller: Gateway, cancellable: false);

/// Asks for exactly `length` unverified bytes at any `offset`, as the response's payload.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Read {
    pub slot_file: SlotFileId,
    pub offset: u64,
    pub length: u64,
    pub class: IoClass,
}
define_method!(Read => Result<IoReport, SlotError>,
    id: 303, lane: Read, caller: Gateway, cancellable: true);

/// Lists every slot file, including staged ones and lost ones whose file is missing.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListSlots;
define_method!(ListSlots => Result<Vec<SlotSummary>, SlotError>,
    id: 304, lane: Control, caller: Gateway, cancellable: false);

/// One entry of the answer to [`ListSlots`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotSummary {
    pub slot_file: SlotFileId,
    pub length: u64,
    pub lost: bool,
}

/// Frees the disk space of released ranges, which read as zeros afterwards.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Deallocate {
    pub slot_file: SlotFileId,
    /// The volume's latest write epoch. It fences a delayed request, as it does a truncation (I9).
    pub write_epoch: WriteEpoch,
    pub ranges: RangeSet,
    /// The history of the `cluster` group for which the sender acts.
    #[serde(default)]
    pub history: Option<BootstrapId>,
}
define_method!(Deallocate => Result<(), SlotError>,
    id: 307, lane: Control, caller: Gateway, cancellable: false);

/// Deletes a slot file, if it exists.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DeleteSlot {
    pub slot_file: SlotFileId,
    /// The history of the `cluster` group for which the sender acts.
    #[serde(default)]
    pub history: Option<BootstrapId>,
}
define_method!(DeleteSlot => Result<(), SlotError>,
    id: 305, lane: Control, caller: Gateway, cancellable: false);

/// A run of records whose end the node chooses, because only nodes know record boundaries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordSpan {
    /// Both ends are record boundaries: 0, the committed length, the end of an earlier span, or
    /// an edge of a damaged or released range.
    pub range: Range<u64>,
    /// No record after the first starts at or beyond `range.start + length_limit`.
    pub length_limit: u64,
    /// The volume table's write epochs and their start offsets, ascending.
    pub write_epochs: Vec<(WriteEpoch, u64)>,
}

impl RecordSpan {
    /// Returns the offset at or beyond which no record of this span starts.
    pub fn get_stop_offset(&self) -> u64 {
        let limit = self.range.start.saturating_add(self.length_limit.max(1));
        limit.min(self.range.end)
    }

    /// Returns whether `range` is a nonempty part of this span's range.
    pub fn contains_range(&self, range: &Range<u64>) -> bool {
        !range.is_empty() && self.range.start <= range.start && range.end <= self.range.end
    }
}

/// Checks every record of `span` as far as is possible without the tag key, and folds the valid
/// ones. The response's payload is the proof for [`clast_codec::TagKey::verify_audit`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Audit {
    pub slot_file: SlotFileId,
    /// The slot's row in the volume table.
    #[serde(with = "serde_bytes")]
    pub row: Vec<u8>,
    pub span: RecordSpan,
    pub seed: AuditSeed,
    /// Asks only for the report. A node that does not know this field also sends the proof.
    #[serde(default)]
    pub omits_proof: bool,
    pub class: IoClass,
}
// A proof is as long as a run, and only the connection for reads has a congestion window for that.
define_method!(Audit => Result<AuditReport, SlotError>,
    id: 306, lane: Read, caller: Gateway, cancellable: true);

/// The answer to an [`Audit`]. From an honest node, `records` and `damaged` together tile
/// `span.range.start..end`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditReport {
    pub end: u64,
    /// The folded records, in order.
    pub records: Vec<ChunkIdentity>,
    /// Ranges in which no valid record starts. One that reaches [`MAX_DAMAGE_SEARCH_LENGTH`], or
    /// takes long to read, may end inside a damaged record. The next audit continues from there.
    pub damaged: Vec<Range<u64>>,
    /// Whether the disk failed to read a part of `damaged`, which may therefore hold valid records.
    #[serde(default)]
    pub has_read_errors: bool,
}
