//! Probes of the data directories, and what a node reports about them (I11). See docs/disks.md.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use clast_planner::{Disk, SlotFileId};
use clast_protocol::{DirectoryReport, DiskState};
use futures::future::join_all;
use rand::seq::{IteratorRandom, SliceRandom};

use super::condition::{PathState, check_slot_paths};
use super::directory::DataDirectory;
use super::disk::{FaultKind, classify_error};
use super::header::HEADER_LENGTH;
use super::queue::DiskQueue;
use super::stamp;
use super::uncached::read_probe_block;
use super::{SlotFile, Store};

/// A probe fails after errors in this many files, so that a bad sector does not fail it.
const MAX_ATTEMPT_COUNT: usize = 3;

impl Store {
    /// Starts a probe of each disk, and does not wait for it.
    pub fn start_probes(&self) {
        for directory in self.list_open_directories() {
            drop(self.start_probe(&directory));
        }
    }

    /// Probes each disk, and returns the slot files of those that do not succeed within `timeout`.
    pub async fn list_unconfirmed_slots(&self, timeout: Duration) -> Vec<SlotFileId> {
        let probes = self.list_open_directories().into_iter().map(|directory| {
            let probe = tokio::time::timeout(timeout, self.start_probe(&directory));
            async { probe.await.is_err().then_some(directory) }
        });
        let unconfirmed = join_all(probes).await.into_iter().flatten();
        self.list_slots_in(&Vec::from_iter(unconfirmed))
    }

    /// Returns the inaccessible slot files, and those of stalled and missing disks. Those of a failed
    /// disk are included if the node has no usable one, because an earlier gateway then ignores its losses.
    pub fn list_down_slots(&self) -> Vec<SlotFileId> {
        let mut directories = self.list_open_directories();
        directories.retain(|directory| !directory.is_serving());
        let mut files = self.list_slots_in(&directories);
        let table = self.slots.read();
        let is_inaccessible = |slot: &&Arc<SlotFile>| {
            slot.get_path_state() == PathState::Inaccessible && slot.directory().is_serving()
        };
        files.extend((table.files.values().filter(is_inaccessible)).map(|slot| slot.id()));
        files.extend(table.iter_absent_files(false));
        if !self.has_usable_directory() {
            files.extend(table.iter_absent_files(true));
        }
        files
    }

    pub(super) fn list_slots_in(&self, directories: &[Arc<DataDirectory>]) -> Vec<SlotFileId> {
        let slots = self.slots.read();
        let selected = (slots.files.values())
            .filter(|slot| (directories.iter()).any(|entry| entry.queue() == slot.queue()));
        selected.map(|slot| slot.id()).collect()
    }

    /// Reads a random block, because a drive would serve a fixed one from its own cache, and then
    /// looks for missing files.
    fn start_probe(&self, directory: &Arc<DataDirectory>) -> impl Future<Output = ()> + use<> {
        let (slots, queue, rng) = (self.slots.read(), directory.queue(), &mut rand::rng());
        let created =
            (slots.files.values()).filter(|slot| slot.queue() == queue && slot.is_created());
        let candidates = (created.clone()).filter(|slot| !slot.is_lost() && slot.length() > 0);
        let (mut targets, mut files) = (Vec::new(), Vec::new());
        for slot in candidates.choose_multiple(rng, MAX_ATTEMPT_COUNT) {
            let offset = HEADER_LENGTH + rand::random_range(0..slot.length().max(1));
            targets.push((slot.get_path(), offset));
            files.push(Arc::downgrade(slot));
        }
        let sample_count = files.len();
        files.extend(created.map(Arc::downgrade));
        drop(slots);
        targets.shuffle(rng);
        targets.push((directory.path().join(stamp::FILE_NAME), 0));
        // A waiting probe must not keep the directory open.
        let directory = Arc::downgrade(directory);
        queue.start_probe(Box::new(move |queue| {
            let result =
                read_any_target(queue, &targets).and_then(|()| match directory.upgrade() {
                    Some(directory) => check_slot_paths(&directory, &files, sample_count),
                    None => Ok(()),
                });
            result.inspect_err(|error| _ = queue.get_mount().explains_error(error))
        }))
    }
}

/// Reads one block at each file offset of `targets` in turn, until a read succeeds. Blocks.
fn read_any_target(queue: &DiskQueue, targets: &[(PathBuf, u64)]) -> io::Result<()> {
    let (mut last_error, mut error_count) = (io::ErrorKind::NotFound.into(), 0);
    for (path, offset) in targets {
        match read_probe_block(path, *offset) {
            Err(error) if classify_error(&error) != FaultKind::Transient => last_error = error,
            result => return result,
        }
        // A slot file may have been deleted since it was chosen.
        if last_error.kind() != io::ErrorKind::NotFound {
            queue.record_error();
            error_count += 1;
        }
        if error_count == MAX_ATTEMPT_COUNT {
            break;
        }
    }
    Err(last_error)
}

impl DataDirectory {
    fn is_serving(&self) -> bool {
        self.queue().get_health().state.is_serving()
    }

    /// Returns the space that gateways may count on for new slot files.
    pub(super) fn get_placeable_bytes(&self) -> u64 {
        u64::from(self.is_serving()) * self.get_usable_bytes()
    }

    pub(super) fn build_report(&self) -> DirectoryReport {
        let health = self.queue().get_health();
        let disk = Disk {
            directory: self.path().to_string_lossy().into_owned(),
            identity: None,
            state: health.state,
            cause: health.cause,
            error_count: health.error_count,
            has_failed: health.state == DiskState::Failed,
            device: self.block_device.clone(),
        };
        if disk.has_failed {
            return DirectoryReport {
                disk,
                ..Default::default()
            };
        }
        DirectoryReport {
            disk,
            service_time: health.service_time,
            queue_delay: health.queue_delay,
            capacity_bytes: self.capacity_bytes(),
            free_bytes: self.free_bytes(),
            usable_bytes: self.is_serving().then(|| self.get_usable_bytes()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_probe_survives_deleted_files_and_two_unreadable_ones() {
        let directory = tempfile::tempdir().unwrap();
        let [intact, unreadable, deleted] =
            ["intact", "unreadable", "deleted"].map(|name| (directory.path().join(name), 1 << 20));
        std::fs::write(&intact.0, [1]).unwrap();
        std::fs::write(&unreadable.0, []).unwrap();
        let queue = DiskQueue::new(directory.path());
        let mut targets = [vec![deleted; 3], vec![unreadable.clone(); 2], vec![intact]].concat();
        read_any_target(&queue, &targets).unwrap();
        assert_eq!(queue.get_health().error_count, 2);

        read_any_target(&queue, &targets[..3]).unwrap_err();
        targets[0] = unreadable;
        read_any_target(&queue, &targets).unwrap_err();
    }
}
