//! The state of a node's data directories, and the replacement of their disks.

use std::time::Duration;

use clast_planner::Disk;
use serde::{Deserialize, Serialize};

/// One data directory in a [`super::NodeReport`]. Its measurements are zero while it is not in use.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryReport {
    /// What the node table should record.
    pub disk: Disk,
    /// The mean disk time of recent operations.
    pub service_time: Duration,
    /// The mean time for which recent client reads and appends were queued.
    pub queue_delay: Duration,
    pub capacity_bytes: u64,
    pub free_bytes: u64,
    /// The part of `free_bytes` that slot files may take. `None` if the disk gets no new file, or its node is older.
    #[serde(default)]
    pub usable_bytes: Option<u64>,
}

/// Takes whatever is at `directory` into use as a sound disk. The error is a sentence.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplaceDisk {
    pub directory: String,
}
define_method!(ReplaceDisk => Result<(), String>,
    id: 395, lane: Control, caller: Gateway, cancellable: false);
