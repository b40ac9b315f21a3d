//! The slot files of one node, over all its data directories.
//!
//! Memory holds one small entry per slot file and nothing per record. Methods documented with
//! "Blocks" must run in the queue of the directory that they touch.

mod append;
mod block_device;
mod condition;
mod deallocation;
mod directory;
pub(crate) mod disk;
pub(crate) mod disk_list;
mod drains;
mod duplicates;
mod entry;
mod error;
pub mod header;
mod lifecycle;
mod loading;
pub(crate) mod mount;
mod probe;
mod queue;
mod read;
pub(crate) mod restrictions;
mod scanner;
mod slot_file;
mod slots;
mod stamp;
mod transfer;
mod uncached;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use clast_planner::DiskId;
use clast_protocol::{ClassCounters, DirectoryReport, DiskState, IoClass};
use clast_rpc::{Bundle, FormatVersion};
use parking_lot::RwLock;
use rand::seq::IndexedRandom;
use rustix::process::{Resource, getrlimit};

pub use self::condition::Condition;
use self::directory::{DataDirectory, compute_enforced_reserve};
use self::disk_list::DiskList;
pub use self::entry::DirectoryEntry;
pub use self::error::DirectoryError;
pub use self::scanner::{RecordScanner, ScanEntry};
use self::slot_file::SlotContext;
pub use self::slot_file::SlotFile;
pub use self::slots::SlotRequirement;
use self::slots::SlotTable;
use self::stamp::StampUpdate;

const STALL_POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_CACHED_DESCRIPTOR_COUNT: u64 = 16_384;

/// Disk space, in bytes.
pub struct SpaceUsage {
    pub capacity: u64,
    pub free: u64,
    pub used: u64,
}

pub struct Store {
    /// In the order of the configuration. Never empty.
    entries: Arc<[DirectoryEntry]>,
    /// Whether the directories are reported.
    is_published: AtomicBool,
    context: Arc<SlotContext>,
    /// Locked before the state of any entry.
    slots: RwLock<SlotTable>,
    draining_disks: RwLock<BTreeSet<DiskId>>,
    drain_reload_lock: tokio::sync::Mutex<()>,
    /// The data directory that has the Raft store.
    metadata_directory: RwLock<Option<PathBuf>>,
    bundle: Bundle,
}

impl Store {
    /// Returns a store whose directories are not open yet.
    pub fn new(bundle: &Bundle, paths: &[PathBuf]) -> Result<Self, DirectoryError> {
        if paths.is_empty() {
            return Err(DirectoryError::NoneConfigured);
        }
        // Connections and the Raft store need the other descriptors.
        let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 4;
        let descriptor_limit = descriptor_limit.min(MAX_CACHED_DESCRIPTOR_COUNT) as usize;
        let entries = paths.iter().map(|path| {
            let entry = std::path::absolute(path).map(DirectoryEntry::new);
            entry.map_err(DirectoryError::from_io(path))
        });
        let store = Self {
            entries: entries.collect::<Result<_, _>>()?,
            is_published: AtomicBool::new(false),
            context: Arc::new(SlotContext::new(*bundle.parameters(), descriptor_limit)),
            slots: RwLock::default(),
            draining_disks: RwLock::default(),
            drain_reload_lock: Default::default(),
            metadata_directory: RwLock::default(),
            bundle: bundle.clone(),
        };
        let entries = Arc::downgrade(&store.entries);
        bundle
            .active_format()
            .attach_store(move |version, activation| {
                let update = StampUpdate {
                    activation: Some((version, activation.clone())),
                    disks: None,
                };
                if let Some(entries) = entries.upgrade() {
                    store_activation(&entries, &update);
                }
            });
        Ok(store)
    }

    pub fn entries(&self) -> &[DirectoryEntry] {
        &self.entries
    }

    /// Describes every configured directory, once the cluster's records have been applied.
    pub fn list_directory_reports(&self) -> Vec<DirectoryReport> {
        if !self.is_published.load(Ordering::Acquire) {
            return Vec::new();
        }
        let names_devices = self.bundle.active_format().get_version() >= FormatVersion::DISK_DRAINS;
        let draining_disks = self.draining_disks.read().clone();
        let build_report = |entry: &DirectoryEntry| {
            let mut report = entry.build_report();
            report.disk.device.take_if(|_| !names_devices);
            let is_draining = (report.disk.get_id()).is_some_and(|id| draining_disks.contains(&id));
            report.usable_bytes.take_if(|_| is_draining);
            report
        };
        self.entries.iter().map(build_report).collect()
    }

    /// Returns the counters of each configured directory's queue. A closed one has none.
    pub fn list_queue_counters(&self) -> Vec<BTreeMap<IoClass, ClassCounters>> {
        let get_counters = |directory: Arc<DataDirectory>| {
            IoClass::ALL
                .map(|class| (class, directory.queue().get_counters(class)))
                .into()
        };
        (self.entries.iter())
            .map(|entry| entry.get_directory().map(get_counters).unwrap_or_default())
            .collect()
    }

    /// Returns the paths of the open directories.
    pub fn list_directories(&self) -> Vec<PathBuf> {
        (self.list_open_directories().iter())
            .map(|directory| directory.path().to_owned())
            .collect()
    }

    /// Keeps `size` bytes of the file system `device` free for the Raft store.
    pub fn set_metadata_reserve(&self, device: u64, size: u64) {
        for directory in self.list_open_directories() {
            if directory.device() == device {
                directory.set_metadata_reserve(size);
            }
        }
    }

    pub fn has_usable_directory(&self) -> bool {
        self.iter_usable_directories().next().is_some()
    }

    /// Returns whether the node may have data on a disk that it cannot open now.
    pub fn has_absent_directory(&self) -> bool {
        self.entries.iter().any(DirectoryEntry::is_absent)
    }

    /// Returns whether a directory is absent or has failed.
    pub fn has_closed_directory(&self) -> bool {
        (self.entries.iter()).any(|entry| entry.get_directory().is_none())
    }

    pub fn is_every_disk_stalled(&self) -> bool {
        (self.entries.iter()).all(|entry| entry.build_report().disk.state == DiskState::Stalled)
    }

    /// Returns the usage as of the last refresh. A shared file system counts once. A draining disk has
    /// no free space, and counts toward the capacity only if the node has no other.
    pub fn get_space_usage(&self) -> SpaceUsage {
        let (draining, active): (Vec<_>, Vec<_>) =
            (self.iter_usable_directories()).partition(|directory| self.is_draining(directory));
        let has_active_disk = !active.is_empty();
        let devices: BTreeMap<_, _> = (if has_active_disk { active } else { draining })
            .into_iter()
            .map(|directory| (directory.device(), directory))
            .collect();
        let sum = |get_bytes: fn(&DataDirectory) -> u64| -> u64 {
            devices.values().map(|directory| get_bytes(directory)).sum()
        };
        let capacity = sum(DataDirectory::capacity_bytes);
        // Gateways subtract one reserve per node, so those of further disks must not count as free.
        let max_free = sum(DataDirectory::get_placeable_bytes) + compute_enforced_reserve(capacity);
        SpaceUsage {
            capacity,
            free: u64::from(has_active_disk) * sum(DataDirectory::free_bytes).min(max_free),
            used: (self.slots.read().files.values())
                .map(|slot| slot.length())
                .sum(),
        }
    }

    /// Has each directory's queue update its free space and its stamp, and check its mount.
    pub fn refresh_directories(&self) {
        let update = self.build_stamp_update();
        for directory in self.iter_usable_directories() {
            directory.spawn_refresh(update.clone());
        }
    }

    /// Returns the last disk of each directory that has had one.
    pub fn list_disks(&self) -> DiskList {
        let disks = (self.entries.iter())
            .filter_map(|entry| Some((entry.path.display().to_string(), entry.get_identity()?)));
        disks.collect()
    }

    fn build_stamp_update(&self) -> StampUpdate {
        let format = self.bundle.active_format();
        let version = format.get_version();
        StampUpdate {
            activation: (format.get_activation()).map(|activation| (version, activation)),
            disks: Some(self.list_disks()),
        }
    }

    fn list_open_directories(&self) -> Vec<Arc<DataDirectory>> {
        (self.entries.iter())
            .filter_map(DirectoryEntry::get_directory)
            .collect()
    }

    fn iter_usable_directories(&self) -> impl Iterator<Item = Arc<DataDirectory>> {
        (self.list_open_directories().into_iter())
            .filter(|directory| directory.check_usable().is_ok())
    }

    /// Draws a directory with room for `length` bytes in proportion to its free space. Always taking the
    /// emptiest one would put all files that are created together, and then grow together, on one disk.
    /// Only those with the fewest `unfinished_files` are candidates.
    fn choose_directory(
        &self,
        length: u64,
        unfinished_files: &[&SlotFile],
    ) -> Option<Arc<DataDirectory>> {
        let mut directories = Vec::from_iter(self.iter_usable_directories());
        directories.retain(|directory| {
            directory.queue().get_health().state < DiskState::Stalled
                && !self.is_draining(directory)
        });
        let add_size = |directory: Arc<DataDirectory>| (directory.get_usable_bytes(), directory);
        let mut candidates = Vec::from_iter(directories.into_iter().map(add_size));
        // If none has room, the file may still fit on the emptiest, because released ranges are holes.
        let min_size = length.min(candidates.iter().map(|&(size, _)| size).max()?);
        candidates.retain(|&(size, _)| size >= min_size);
        let count_files = |directory: &Arc<DataDirectory>| {
            let files = unfinished_files.iter();
            files
                .filter(|file| Arc::ptr_eq(file.directory(), directory))
                .count()
        };
        let counts = candidates
            .iter()
            .map(|(_, directory)| count_files(directory));
        let min_count = counts.min()?;
        candidates.retain(|(_, directory)| count_files(directory) == min_count);
        let choice = candidates.choose_weighted(&mut rand::rng(), |&(size, _)| size + 1);
        choice.ok().map(|(_, directory)| Arc::clone(directory))
    }
}

/// Queues `update` on every disk, and blocks until one has stored it or none can. One stamp is
/// enough to keep an older program from starting, so a hung disk delays nothing.
fn store_activation(entries: &[DirectoryEntry], update: &StampUpdate) {
    let mut pending = Vec::from_iter(entries.iter().filter_map(DirectoryEntry::get_directory));
    let (sender, receiver) = mpsc::channel();
    for directory in &pending {
        let (target, update, sender) = (Arc::clone(directory), update.clone(), sender.clone());
        directory.queue().spawn_control(move || {
            sender.send((target.update_stamp(&update), target)).ok();
        });
    }
    drop(sender);
    while (pending.iter()).any(|directory| !directory.queue().is_stalled()) {
        match receiver.recv_timeout(STALL_POLL_INTERVAL) {
            Ok((true, _)) | Err(RecvTimeoutError::Disconnected) => return,
            Ok((false, target)) => pending.retain(|directory| !Arc::ptr_eq(directory, &target)),
            Err(RecvTimeoutError::Timeout) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use clast_authority::Authority;
    use clast_codec::Profile;
    use clast_rpc::Role;

    use super::*;

    #[tokio::test]
    async fn new_file_gets_a_directory_with_room_for_it_or_else_the_emptiest() {
        let root = tempfile::tempdir().unwrap();
        let authority = Authority::generate(Profile::SMALL.group_layout(), 1).unwrap();
        let bundle = authority.issue(Role::Node, "node", "site").unwrap();
        let paths = ["small", "large"].map(|name| root.path().join(name));
        let store = Store::new(&bundle, &paths).unwrap();
        store.open_empty_directories().await.unwrap();
        for (directory, size) in store.list_open_directories().iter().zip([1000, 1001]) {
            directory.set_metadata_reserve(directory.get_usable_bytes() - size);
        }
        for (length, expected) in [(1000, &paths[..]), (1001, &paths[1..]), (2000, &paths[1..])] {
            let draw_path = |_| {
                store
                    .choose_directory(length, &[])
                    .unwrap()
                    .path()
                    .to_owned()
            };
            let chosen_paths = std::collections::BTreeSet::from_iter((0..100).map(draw_path));
            assert_eq!(chosen_paths, expected.iter().cloned().collect());
        }
    }

    #[tokio::test]
    async fn concurrent_transfers_are_spread_evenly_over_the_directories() {
        let root = tempfile::tempdir().unwrap();
        let authority = Authority::generate(Profile::SMALL.group_layout(), 1).unwrap();
        let bundle = authority.issue(Role::Node, "node", "site").unwrap();
        let paths = ["a", "b", "c", "d"].map(|name| root.path().join(name));
        let store = Store::new(&bundle, &paths).unwrap();
        store.open_empty_directories().await.unwrap();
        let mut counts = BTreeMap::<_, usize>::new();
        for volume in 0..40 {
            let id = clast_planner::SlotFileId {
                volume: clast_planner::VolumeId(volume),
                slot: clast_planner::SlotIndex(0),
                generation: clast_planner::Generation(1),
            };
            let slot = store.get_or_insert_slot(id, 1).unwrap();
            *counts.entry(slot.get_disk_id()).or_default() += 1;
        }
        assert_eq!(Vec::from_iter(counts.into_values()), [10; 4]);
    }
}
