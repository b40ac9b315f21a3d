//! What requests tell a disk's queue, and what the queue reports. See docs/disks.md.

use std::fmt;
use std::time::Duration;

use clast_planner::DiskId;
pub use clast_planner::DiskState;
use serde::{Deserialize, Serialize};

use crate::{NodeReport, SlotError};

/// How long a node waits for its disks in a [`ProbeDisks`].
pub const DISK_PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// A [`Probe`](super::Probe) that first reads from every disk. Its `down_slots` also has the files of
/// each disk that did not answer in time, which is no reason to repair them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ProbeDisks;
define_method!(ProbeDisks => Result<NodeReport, SlotError>,
    id: 394, lane: Control, caller: Gateway, cancellable: false);

/// The purpose of a disk operation, which decides its priority and its share of the disk's time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum IoClass {
    ClientRead,
    Append,
    /// Repair of a volume that is within two losses of its tolerance.
    UrgentRepair,
    Repair,
    /// Scrub, moves and the backfill of manifest copies.
    #[serde(other)]
    Background,
}

impl IoClass {
    /// In descending order of priority.
    pub const ALL: [Self; 5] = [
        Self::ClientRead,
        Self::Append,
        Self::UrgentRepair,
        Self::Repair,
        Self::Background,
    ];
}

impl fmt::Display for IoClass {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// The time that one request spent at its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IoReport {
    /// The time for which it waited for other operations, in the node and in the device.
    pub queue_delay: Duration,
    /// The disk time of its own operation.
    pub service_time: Duration,
    /// The disk, in the response to a read or an append.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub disk: Option<DiskId>,
}

/// What a disk's queue has observed.
#[derive(Clone, Debug)]
pub struct DiskHealth {
    pub state: DiskState,
    /// Why the disk does not serve its slots, or an empty string.
    pub cause: String,
    /// The number of I/O errors since this boot.
    pub error_count: u64,
    /// The mean disk time of recent operations.
    pub service_time: Duration,
    /// The mean time for which recent client reads and appends were queued.
    pub queue_delay: Duration,
}

/// Totals of one [`IoClass`] since this boot.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ClassCounters {
    /// Requests that were served. Merged reads share one operation.
    pub request_count: u64,
    pub operation_count: u64,
    /// Requests that got [`SlotError::Overloaded`](super::SlotError::Overloaded).
    pub refused_count: u64,
    /// Requests that were withdrawn before they touched the disk.
    pub cancelled_count: u64,
    /// Requests that are waiting now.
    pub queued_count: u64,
    pub disk_seconds: f64,
    pub queue_seconds: f64,
}
