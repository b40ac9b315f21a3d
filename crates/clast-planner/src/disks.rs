//! What the node table records about the disks of a node.

use std::collections::{BTreeMap, BTreeSet};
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

/// The block device with the file system of a data directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockDevice {
    /// The path of the device when the directory was last opened, such as `/dev/sdc1`.
    pub path: String,
    /// The serial number of the drive, if the device is on exactly one that has a number.
    pub serial_number: Option<String>,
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
    /// The device of that disk, unless its file system has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub device: Option<BlockDevice>,
}

impl Disk {
    /// Returns the ID of the last disk that was in use in the directory.
    pub fn get_id(&self) -> Option<DiskId> {
        self.identity.as_ref().map(|identity| identity.id)
    }

    /// Returns whether an operator should examine or replace the disk.
    pub fn is_faulty(&self) -> bool {
        self.state != DiskState::Healthy || self.has_failed
    }

    /// Returns whether no text exceeds [`MAX_DISK_TEXT_LENGTH`].
    pub fn has_valid_lengths(&self) -> bool {
        let mount_point = self.identity.iter().map(|identity| &identity.mount_point);
        let device_texts = (self.device.iter())
            .flat_map(|device| device.serial_number.iter().chain([&device.path]));
        mount_point
            .chain(device_texts)
            .chain([&self.directory, &self.cause])
            .all(|text| text.len() <= MAX_DISK_TEXT_LENGTH)
    }
}

/// What a node has last reported about one of its disks that an operator drains.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskDrainState {
    /// The node does not know of the drain, and may still create files on the disk.
    #[default]
    Requested,
    /// The node creates no file on the disk.
    Confirmed,
    /// The disk also has no slot file left.
    Empty,
}

/// The drain of one disk. The volume table does not say which disk has a slot, so its node does.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskDrain {
    /// How far the node has got.
    pub state: DiskDrainState,
    /// The files to move away. Those that have left stay listed, so that a move needs no commit here.
    pub files: BTreeSet<Generation>,
    /// Whether the directory has the node's Raft store, so that the node should not vote.
    pub has_metadata_store: bool,
}

/// The disks of one node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeDisks {
    /// In the order of the node's configuration.
    pub entries: Vec<Disk>,
    /// The files on stalled or missing disks, and since when each is down. An entry lasts until
    /// its disk returns or its slot is repaired.
    pub down_slots: BTreeMap<Generation, Timestamp>,
    /// The disks that are being emptied, or have been. A drain lasts until it is undone, or its disk
    /// leaves `entries`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub drains: BTreeMap<DiskId, DiskDrain>,
}

impl NodeDisks {
    /// Returns the data directory that is on the disk `id`.
    pub fn find_disk(&self, id: DiskId) -> Option<&Disk> {
        self.entries.iter().find(|disk| disk.get_id() == Some(id))
    }

    /// Returns whether the file of `generation` is on a draining disk.
    pub fn is_file_draining(&self, generation: Generation) -> bool {
        (self.drains.values()).any(|drain| drain.files.contains(&generation))
    }

    /// Returns whether the node's Raft store is on a draining disk.
    pub fn is_metadata_draining(&self) -> bool {
        self.drains.values().any(|drain| drain.has_metadata_store)
    }

    /// Returns whether a draining disk may still have files.
    pub fn has_unfinished_drain(&self) -> bool {
        (self.drains.values()).any(|drain| drain.state != DiskDrainState::Empty)
    }

    /// Returns whether nothing is recorded.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty() && self.down_slots.is_empty() && self.drains.is_empty()
    }
}
