//! What the node table records about the disks of a node.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{DiskId, Generation, Timestamp};

/// The most data directories of one node.
pub const MAX_DISK_COUNT: usize = 128;
/// The longest path or cause in a [`Disk`], in bytes.
pub const MAX_DISK_TEXT_LENGTH: usize = 512;

/// The condition of one data directory's disk.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum DiskState {
    /// It works.
    #[default]
    Healthy,
    /// It works, but takes several times longer per operation than a hard disk should.
    Slow,
    /// An operation does not end, or a probe fails. The disk's slots are down, not lost.
    Stalled,
    /// A synced write failed. The disk's slots are lost.
    Failed,
    /// The directory no longer has the disk that it had, or cannot be opened. Its slots are down.
    Missing,
}

impl DiskState {
    /// Returns whether the slots of such a disk count.
    pub fn is_serving(self) -> bool {
        matches!(self, Self::Healthy | Self::Slow)
    }
}

impl fmt::Display for DiskState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// What tells a disk from its replacement, and from the empty mount point below it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskIdentity {
    /// The random number in the directory's stamp.
    pub id: DiskId,
    /// Where the directory's file system was mounted.
    pub mount_point: String,
}

/// One data directory, as its node describes it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Disk {
    /// The absolute path.
    pub directory: String,
    /// The last disk that was in use there.
    pub identity: Option<DiskIdentity>,
    /// The condition of that disk.
    pub state: DiskState,
    /// Why the directory is not in use, or an empty string.
    pub cause: String,
    /// The disk's I/O errors in all runs of the node.
    pub error_count: u64,
    /// Whether the disk has ever failed, even if it works now.
    pub has_failed: bool,
}

impl Disk {
    /// Returns whether an operator should examine or replace the disk.
    pub fn is_faulty(&self) -> bool {
        self.state != DiskState::Healthy || self.has_failed
    }

    /// Returns whether no text exceeds [`MAX_DISK_TEXT_LENGTH`].
    pub fn has_valid_lengths(&self) -> bool {
        let mount_point = self.identity.iter().map(|identity| &identity.mount_point);
        mount_point
            .chain([&self.directory, &self.cause])
            .all(|text| text.len() <= MAX_DISK_TEXT_LENGTH)
    }
}

/// The disks of one node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeDisks {
    /// In the order of the node's configuration.
    pub entries: Vec<Disk>,
    /// The files on stalled or missing disks, and since when each is down. An entry lasts until
    /// its disk returns or its slot is repaired.
    pub down_slots: BTreeMap<Generation, Timestamp>,
}

impl NodeDisks {
    /// Returns the data directory that is on the disk `id`.
    pub fn find_disk(&self, id: DiskId) -> Option<&Disk> {
        let has_id = |disk: &&Disk| {
            disk.identity
                .as_ref()
                .is_some_and(|identity| identity.id == id)
        };
        self.entries.iter().find(has_id)
    }

    /// Returns whether nothing is recorded.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty() && self.down_slots.is_empty()
    }
}
