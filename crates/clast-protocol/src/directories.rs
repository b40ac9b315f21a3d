//! The state of a node's data directories, and the replacement and drain of their disks.

use std::time::Duration;

use clast_planner::{Disk, DiskId, SlotFileId};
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

/// What a node stores on one disk that is in use.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskContent {
    /// Every slot file, whether or not the volume table still lists it.
    pub files: Vec<SlotFileId>,
    /// Whether the Raft store is in the data directory.
    pub has_metadata_store: bool,
}

/// Lists what is on `disk`, or returns `None` if that is not in use.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListDiskContent {
    pub disk: DiskId,
}
define_method!(ListDiskContent => Result<Option<DiskContent>, super::SlotError>,
    id: 420, lane: Control, caller: Gateway, cancellable: false);

/// Makes the node read from the `cluster` group which of its disks are draining. The request does not
/// name them, so a late one cannot undo a newer drain. The error is a sentence.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReloadDiskDrains;
define_method!(ReloadDiskDrains => Result<(), String>,
    id: 421, lane: Control, caller: Gateway, cancellable: true);
