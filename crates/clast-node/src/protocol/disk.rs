//! What requests tell a disk's queue, and what the queue reports. See docs/disks.md.

use std::fmt;
use std::time::Duration;

pub use clast_planner::DiskState;
use serde::{Deserialize, Serialize};

/// The purpose of a disk operation, which decides its priority and its share of the disk's time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum IoClass {
    ClientRead,
    Append,
    /// Repair of a volume that is within two losses of its tolerance.
    UrgentRepair,
    Repair,
    /// Scrub and moves.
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
    /// From the arrival of the request until its disk operation started.
    pub queue_delay: Duration,
    /// The duration of that operation.
    pub service_time: Duration,
}

/// What a disk's queue has observed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskHealth {
    pub state: DiskState,
    /// The number of I/O errors since this boot.
    pub error_count: u64,
    /// The mean disk time of recent operations.
    pub service_time: Duration,
    /// The mean time for which recent client reads and appends were queued.
    pub queue_delay: Duration,
}
