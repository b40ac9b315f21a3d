//! A data directory: its lock, its identity stamp, its free space and its health.

use std::collections::HashSet;
use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use clast_planner::capacity::compute_reserve_bytes;
use clast_planner::{BlockDevice, DiskIdentity, SlotFileId};
use clast_rpc::Bundle;
use rustix::fs::Access;

use super::DirectoryError;
use super::block_device::find_block_device;
use super::disk;
use super::header::{format_file_name, parse_file_name};
use super::mount::find_mount_point;
use super::queue::DiskQueue;
use super::stamp::{StampFile, StampUpdate};

const VOLUME_DIRECTORY_NAME: &str = "volumes";

pub struct DataDirectory {
    path: PathBuf,
    volume_path: PathBuf,
    /// The directory itself, exclusively locked. Unlike a lock file, it cannot be deleted by
    /// mistake while it has data.
    handle: File,
    stamp: StampFile,
    identity: DiskIdentity,
    device: u64,
    pub(super) block_device: Option<BlockDevice>,
    is_refreshing: AtomicBool,
    /// Serializes the updates of the ticket files.
    pub(super) restriction_lock: parking_lot::Mutex<()>,
    capacity_bytes: AtomicU64,
    free_bytes: AtomicU64,
    metadata_reserve: AtomicU64,
    queue: DiskQueue,
}

impl DataDirectory {
    /// Creates the absolute `path` if it is missing, locks it, and writes or checks its stamp. Blocks.
    pub fn open(path: &Path, bundle: &Bundle, queue: DiskQueue) -> Result<Self, DirectoryError> {
        let to_error = DirectoryError::from_io(path);
        let path = path.to_owned();
        queue.record_progress();
        let volume_path = path.join(VOLUME_DIRECTORY_NAME);
        disk::create_directory(&volume_path).map_err(&to_error)?;
        let access = rustix::fs::access(&volume_path, Access::WRITE_OK);
        access.map_err(|error| to_error(error.into()))?;
        queue.record_progress();
        let handle = File::open(&path).map_err(&to_error)?;
        match handle.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => return Err(DirectoryError::Locked { path }),
            Err(TryLockError::Error(error)) => return Err(to_error(error)),
        }
        let mount_point = find_mount_point(&path).display().to_string();
        queue.record_progress();
        let stamp = StampFile::open(&path, bundle)?;
        queue.record_progress();
        let device = handle.metadata().map_err(&to_error)?.dev();
        let directory = Self {
            identity: DiskIdentity {
                id: clast_planner::DiskId(stamp.disk_id),
                mount_point,
            },
            restriction_lock: Default::default(),
            is_refreshing: AtomicBool::new(false),
            stamp,
            queue,
            path,
            volume_path,
            device,
            block_device: find_block_device(device),
            handle,
            capacity_bytes: AtomicU64::new(0),
            free_bytes: AtomicU64::new(0),
            metadata_reserve: AtomicU64::new(0),
        };
        directory.queue.get_mount().set_device(directory.device);
        directory.measure_space().map_err(&to_error)?;
        Ok(directory)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Returns the format version in the stamp. Blocks.
    pub(super) fn get_format_version(&self) -> clast_rpc::FormatVersion {
        self.stamp.get_format_version()
    }

    pub fn identity(&self) -> &DiskIdentity {
        &self.identity
    }

    /// Returns the disk that the node had at `path` when it last used this directory.
    pub fn find_recorded_identity(&self, path: &Path) -> Option<DiskIdentity> {
        (self.stamp.initial_disks.iter())
            .find_map(|(known, identity)| (Path::new(known) == path).then(|| identity.clone()))
    }

    /// Identifies the file system, which several directories may share.
    pub fn device(&self) -> u64 {
        self.device
    }

    pub fn capacity_bytes(&self) -> u64 {
        self.capacity_bytes.load(Ordering::Relaxed)
    }

    pub fn free_bytes(&self) -> u64 {
        self.free_bytes.load(Ordering::Relaxed)
    }

    /// Returns the space that slot files may take, as of the last measurement.
    pub fn get_usable_bytes(&self) -> u64 {
        self.free_bytes()
            .saturating_sub(compute_enforced_reserve(self.capacity_bytes()))
            .saturating_sub(self.metadata_reserve.load(Ordering::Relaxed))
    }

    pub fn set_metadata_reserve(&self, size: u64) {
        self.metadata_reserve.store(size, Ordering::Relaxed);
    }

    /// Fails with `ENOSPC` unless slot files may take `length` more bytes. Blocks.
    pub fn check_space(&self, length: u64) -> io::Result<()> {
        self.measure_space()?;
        if self.get_usable_bytes() < length {
            return Err(rustix::io::Errno::NOSPC.into());
        }
        Ok(())
    }

    pub fn is_failed(&self) -> bool {
        // Errors after an unmount come from the file system below the mount point.
        self.queue.is_failed() && !self.queue.get_mount().is_unmounted()
    }

    /// Fails if the disk is known to be unmounted or to have failed.
    pub fn check_usable(&self) -> Result<(), DirectoryError> {
        if self.queue.get_mount().is_unmounted() {
            let mount_point = self.identity.mount_point.clone();
            return Err(DirectoryError::Unmounted { mount_point });
        }
        if self.is_failed() {
            let path = self.path.clone();
            return Err(DirectoryError::Failed { path });
        }
        Ok(())
    }

    /// Returns whether the path has led to another file system than the open one. Blocks.
    pub fn detect_unmount(&self) -> bool {
        self.queue.get_mount().detect_unmount()
    }

    pub fn queue(&self) -> &DiskQueue {
        &self.queue
    }

    pub fn get_slot_path(&self, id: SlotFileId) -> PathBuf {
        self.volume_path.join(format_file_name(id))
    }

    /// Lists the slot files, and removes those whose creation a crash interrupted. Blocks.
    pub fn scan_slot_files(&self) -> io::Result<Vec<SlotFileId>> {
        let mut ids = Vec::new();
        for entry in fs::read_dir(&self.volume_path)? {
            let entry = entry?;
            if entry.path().extension() == Some(disk::TEMPORARY_EXTENSION.as_ref()) {
                disk::remove_file(&entry.path())?;
            }
            ids.extend(entry.file_name().to_str().and_then(parse_file_name));
        }
        // The previous process may have died between a rename and its sync. This also keeps a hung
        // disk from being opened out of the kernel's caches.
        disk::sync_directory(&self.volume_path)?;
        Ok(ids)
    }

    /// Lists the slot files of a directory that is in use. Blocks.
    pub fn list_slot_files(&self) -> io::Result<HashSet<SlotFileId>> {
        let mut ids = HashSet::new();
        for entry in fs::read_dir(&self.volume_path)? {
            self.queue.record_progress();
            ids.extend(entry?.file_name().to_str().and_then(parse_file_name));
        }
        Ok(ids)
    }

    /// Updates the free space. Blocks.
    pub fn refresh_status(&self) {
        self.queue.record_check(self.measure_space());
    }

    /// Queues an update of the free space and the stamp, unless the previous one has not ended.
    pub(super) fn spawn_refresh(self: Arc<Self>, update: StampUpdate) {
        if !self.is_refreshing.swap(true, Ordering::Acquire) {
            self.queue.clone().spawn_control(move || {
                self.refresh_status();
                self.update_stamp(&update);
                self.is_refreshing.store(false, Ordering::Release);
            });
        }
    }

    /// Returns whether `update` is durable. Fails the directory if it was emptied. Blocks.
    pub(super) fn update_stamp(&self, update: &StampUpdate) -> bool {
        // An unmounted disk must not leave a stamp in its mount point.
        if self.is_failed() || self.detect_unmount() {
            return false;
        }
        let result = fs::metadata(self.stamp.path()).and_then(|_| {
            self.queue.record_progress();
            self.stamp.apply_update(update)
        });
        let is_stored = result.is_ok();
        self.queue.record_check(result);
        is_stored
    }

    fn measure_space(&self) -> io::Result<()> {
        let status = rustix::fs::fstatvfs(&self.handle)?;
        let [capacity, free] =
            [status.f_blocks, status.f_bavail].map(|count| count * status.f_frsize);
        #[cfg(feature = "fault-injection")]
        let [capacity, free] = clast_faults::get_fault("disk_space").unwrap_or([capacity, free]);
        self.capacity_bytes.store(capacity, Ordering::Relaxed);
        self.free_bytes.store(free, Ordering::Relaxed);
        Ok(())
    }
}

/// Gateways stop at a node's reserve, but they act concurrently and do not see single disks. Half of
/// it is therefore enforced on each disk, so that the Raft store can still grow.
pub(super) fn compute_enforced_reserve(capacity_bytes: u64) -> u64 {
    compute_reserve_bytes(capacity_bytes) / 2
}

#[cfg(test)]
mod tests {
    use clast_authority::Authority;
    use clast_codec::Profile;
    use clast_rpc::Role;

    use super::*;

    #[test]
    fn slot_files_may_not_take_the_last_free_space() {
        let path = tempfile::tempdir().unwrap();
        let authority = Authority::generate(Profile::SMALL.group_layout(), 1).unwrap();
        let bundle = authority.issue(Role::Node, "node", "site").unwrap();
        let directory =
            DataDirectory::open(path.path(), &bundle, DiskQueue::new(path.path())).unwrap();
        directory.check_space(1).unwrap();
        let error = directory
            .check_space(directory.capacity_bytes())
            .unwrap_err();
        assert_eq!(disk::classify_error(&error), disk::FaultKind::Full);

        directory.capacity_bytes.store(1 << 40, Ordering::Relaxed);
        directory.free_bytes.store(600 << 20, Ordering::Relaxed);
        assert_eq!(directory.get_usable_bytes(), 88 << 20);
    }
}
