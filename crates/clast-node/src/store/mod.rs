//! The slot files of one node, over all its data directories.
//!
//! Memory holds one small entry per slot file and nothing per record. Methods documented with
//! "Blocks" must run in the queue of the directory that they touch.

mod append;
mod deallocation;
mod directory;
pub(crate) mod disk;
mod error;
pub mod header;
mod probe;
mod queue;
mod read;
mod scanner;
mod slot_file;
mod stamp;
mod transfer;
mod uncached;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use clast_planner::{SlotFileId, WriteEpoch};
use clast_rpc::Bundle;
use foldhash::HashMap;
use futures::future::join_all;
use parking_lot::RwLock;
use rand::seq::IndexedRandom;
use rustix::process::{Resource, getrlimit};

use self::directory::{DataDirectory, compute_enforced_reserve};
pub use self::error::DirectoryError;
pub use self::scanner::{RecordScanner, ScanEntry};
use self::slot_file::SlotContext;
pub use self::slot_file::SlotFile;
use crate::protocol::{ClassCounters, DiskState, IoClass, SlotError, SlotSummary};
use crate::run_blocking;

const MAX_CACHED_DESCRIPTOR_COUNT: u64 = 16_384;

/// What the volume table requires of a slot file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SlotRequirement {
    pub slot_file: SlotFileId,
    /// The end of the last committed record that is not released, or the committed length if all are.
    pub length: u64,
    /// The write epoch of that record.
    pub write_epoch: WriteEpoch,
    /// The length at which the volume is reopened. Everything beyond `length` is released.
    pub committed_length: u64,
}

/// Disk space, in bytes.
pub struct SpaceUsage {
    pub capacity: u64,
    pub free: u64,
    pub used: u64,
}

pub struct Store {
    /// Never empty.
    directories: Vec<Arc<DataDirectory>>,
    context: Arc<SlotContext>,
    slots: RwLock<HashMap<SlotFileId, Arc<SlotFile>>>,
    bundle: Bundle,
}

impl Store {
    /// Locks and scans the directories in parallel. Skips those whose device has failed.
    pub async fn open(bundle: &Bundle, paths: &[PathBuf]) -> Result<Self, DirectoryError> {
        // Connections and the Raft store need the other descriptors.
        let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 4;
        let descriptor_limit = descriptor_limit.min(MAX_CACHED_DESCRIPTOR_COUNT) as usize;
        let context = Arc::new(SlotContext::new(*bundle.parameters(), descriptor_limit));
        let scans = join_all(paths.iter().cloned().map(|path| {
            let (bundle, context) = (bundle.clone(), Arc::clone(&context));
            run_blocking(move || load_directory(&path, &bundle, &context))
        }));

        let (mut directories, mut slots) = (Vec::new(), Vec::new());
        for scan in scans.await {
            match scan {
                Ok((directory, directory_slots)) => {
                    directories.push(directory);
                    slots.extend(directory_slots);
                }
                Err(error) if error.is_device_failure() => {
                    tracing::error!(%error, "starting without a failed data directory");
                }
                Err(error) => return Err(error),
            }
        }
        if directories.is_empty() {
            return Err(DirectoryError::NoneUsable);
        }
        // If a file was copied between directories, the most advanced copy comes last and wins.
        slots.sort_by_cached_key(|slot| (slot.get_write_epoch(), slot.length()));
        let slots = slots.into_iter().map(|slot| (slot.id(), Arc::new(slot)));
        let store = Self {
            directories,
            context,
            slots: RwLock::new(slots.collect()),
            bundle: bundle.clone(),
        };
        store.follow_activations();
        // A new directory takes the format version of the others.
        Ok(run_blocking(move || {
            store.refresh_directories();
            store
        })
        .await)
    }

    /// Makes each later format activation durable in the directories before it takes effect.
    fn follow_activations(&self) {
        let directories: Vec<_> = self.directories.iter().map(Arc::downgrade).collect();
        let format = self.bundle.active_format();
        format.attach_store(move |version, activation| {
            let directories = directories.iter().filter_map(Weak::upgrade);
            for directory in directories.filter(|directory| !directory.is_failed()) {
                directory.store_activation(version, activation);
            }
        });
    }

    /// The restart check (I7): marks each file that is missing, short or from an older write epoch
    /// as lost. A longer file is left alone, because no address refers to its tail.
    pub async fn check_slots(&self, requirements: &[SlotRequirement]) {
        for required in requirements {
            if required.length == 0 {
                continue;
            }
            let slot = self.get_or_insert_slot(required.slot_file);
            let (length, write_epoch) = (slot.length(), slot.get_write_epoch());
            if length < required.length || write_epoch < required.write_epoch {
                slot.mark_lost(&format_args!(
                    "found {length} bytes and write epoch {write_epoch}, expected {} and {}",
                    required.length, required.write_epoch
                ));
            } else if length < required.committed_length {
                let length = required.committed_length;
                match slot
                    .run_operation(None, move |slot| slot.restore_released_tail(length))
                    .await
                {
                    // Every record is there, so a stall must not lose the slot.
                    Ok(()) | Err(SlotError::DiskStalled) => {}
                    Err(error) => slot.mark_lost(&error),
                }
            }
        }
    }

    /// Returns a slot file that is not lost.
    pub fn get_slot(&self, id: SlotFileId) -> Result<Arc<SlotFile>, SlotError> {
        let slot = self.slots.read().get(&id).cloned();
        slot.filter(|slot| !slot.is_lost())
            .ok_or(SlotError::NotFound)
    }

    /// Returns the entry for `id`. A new entry has a directory but no file yet.
    pub fn get_or_insert_slot(&self, id: SlotFileId) -> Arc<SlotFile> {
        let mut slots = self.slots.write();
        let slot = slots.entry(id).or_insert_with(|| {
            let context = Arc::clone(&self.context);
            Arc::new(SlotFile::new(id, self.choose_directory(), context))
        });
        Arc::clone(slot)
    }

    /// Deletes a slot file, if it exists.
    pub async fn delete_slot(&self, id: SlotFileId) -> Result<(), SlotError> {
        let Some(slot) = self.slots.read().get(&id).cloned() else {
            return Ok(());
        };
        let deleted = Arc::clone(&slot);
        slot.queue()
            .run_control(move || deleted.delete_file())
            .await??;
        let mut slots = self.slots.write();
        if slots
            .get(&id)
            .is_some_and(|entry| Arc::ptr_eq(entry, &slot))
        {
            slots.remove(&id);
        }
        Ok(())
    }

    pub fn list_slots(&self) -> Vec<SlotSummary> {
        let summarize_slot = |slot: &Arc<SlotFile>| SlotSummary {
            slot_file: slot.id(),
            length: slot.length(),
            lost: slot.is_lost(),
        };
        self.slots.read().values().map(summarize_slot).collect()
    }

    pub fn list_lost_slots(&self) -> Vec<SlotFileId> {
        let slots = self.slots.read();
        let lost_slots = slots.values().filter(|slot| slot.is_lost());
        lost_slots.map(|slot| slot.id()).collect()
    }

    /// Returns the latest recovery epoch that a slot file shows, lost ones included.
    pub fn find_latest_recovery_epoch(&self) -> Option<u32> {
        let get_epoch = |slot: &Arc<SlotFile>| slot.id().get_recovery_epoch(slot.get_write_epoch());
        self.slots.read().values().map(get_epoch).max()
    }

    /// Returns the counters of each directory's queue.
    pub fn list_queue_counters(&self) -> Vec<BTreeMap<IoClass, ClassCounters>> {
        let get_counters = |directory: &Arc<DataDirectory>| {
            IoClass::ALL
                .map(|class| (class, directory.queue().get_counters(class)))
                .into()
        };
        self.directories.iter().map(get_counters).collect()
    }

    pub fn list_directories(&self) -> Vec<PathBuf> {
        let directories = self.directories.iter();
        directories
            .map(|directory| directory.path().to_owned())
            .collect()
    }

    /// Keeps `size` bytes of the file system `device` free for the Raft store.
    pub fn set_metadata_reserve(&self, device: u64, size: u64) {
        for directory in self
            .directories
            .iter()
            .filter(|directory| directory.device() == device)
        {
            directory.set_metadata_reserve(size);
        }
    }

    pub fn has_usable_directory(&self) -> bool {
        self.iter_usable_directories().next().is_some()
    }

    /// Returns the usage as of the last refresh. A shared file system counts once.
    pub fn get_space_usage(&self) -> SpaceUsage {
        let devices: BTreeMap<_, _> = self
            .iter_usable_directories()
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
            free: sum(DataDirectory::free_bytes).min(max_free),
            used: self.slots.read().values().map(|slot| slot.length()).sum(),
        }
    }

    /// Updates each directory's free space and health, and stores the format activation in one that
    /// is new or was full. Blocks.
    pub fn refresh_directories(&self) {
        let format = self.bundle.active_format();
        let (version, activation) = (format.get_version(), format.get_activation());
        for directory in self.iter_usable_directories() {
            directory.refresh_status();
            if let Some(activation) = &activation {
                directory.store_activation(version, activation);
            }
        }
    }

    fn iter_usable_directories(&self) -> impl Iterator<Item = &Arc<DataDirectory>> {
        self.directories
            .iter()
            .filter(|directory| !directory.is_failed())
    }

    /// Draws a directory in proportion to its free space. Always taking the emptiest one would put
    /// all files that are created together, and then grow together, on one disk.
    fn choose_directory(&self) -> Arc<DataDirectory> {
        let get_weight = |directory: &Arc<DataDirectory>| {
            if directory.queue().get_health().state >= DiskState::Stalled {
                0
            } else {
                directory.get_usable_bytes() + 1
            }
        };
        let choice = self
            .directories
            .choose_weighted(&mut rand::rng(), get_weight);
        Arc::clone(choice.unwrap_or(&self.directories[0]))
    }
}

fn load_directory(
    path: &Path,
    bundle: &Bundle,
    context: &Arc<SlotContext>,
) -> Result<(Arc<DataDirectory>, Vec<SlotFile>), DirectoryError> {
    let directory = Arc::new(DataDirectory::open(path, bundle)?);
    let ids = directory
        .scan_slot_files()
        .map_err(DirectoryError::from_io(path))?;
    let mut slots = Vec::with_capacity(ids.len());
    for id in ids {
        let mut slot = SlotFile::new(id, Arc::clone(&directory), Arc::clone(context));
        slot.load_state()?;
        slots.push(slot);
    }
    Ok((directory, slots))
}
