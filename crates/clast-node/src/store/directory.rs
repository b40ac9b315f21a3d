//! A data directory: its lock, its identity stamp, its free space and its health.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use clast_planner::SlotFileId;
use clast_planner::placement::compute_reserve_bytes;
use clast_rpc::{Activation, Bundle, FormatVersion};

use super::DirectoryError;
use super::disk;
use super::header::{format_file_name, parse_file_name};
use super::queue::DiskQueue;
use super::stamp::StampFile;

const VOLUME_DIRECTORY_NAME: &str = "volumes";

pub struct DataDirectory {
    path: PathBuf,
    volume_path: PathBuf,
    /// The directory itself, exclusively locked. Unlike a lock file, it cannot be deleted by
    /// mistake while it has data.
    handle: File,
    stamp: StampFile,
    device: u64,
    capacity_bytes: AtomicU64,
    free_bytes: AtomicU64,
    metadata_reserve: AtomicU64,
    queue: DiskQueue,
}

impl DataDirectory {
    /// Creates the directory if it is missing, locks it, and writes or checks its stamp. Blocks.
    pub fn open(path: &Path, bundle: &Bundle) -> Result<Self, DirectoryError> {
        let to_error = DirectoryError::from_io(path);
        let path = std::path::absolute(path).map_err(&to_error)?;
        let volume_path = path.join(VOLUME_DIRECTORY_NAME);
        disk::create_directory(&volume_path).map_err(&to_error)?;
        let handle = File::open(&path).map_err(&to_error)?;
        match handle.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => return Err(DirectoryError::Locked { path }),
            Err(TryLockError::Error(error)) => return Err(to_error(error)),
        }
        let directory = Self {
            stamp: StampFile::open(&path, bundle)?,
            queue: DiskQueue::new(&path),
            path,
            volume_path,
            device: handle.metadata().map_err(&to_error)?.dev(),
            handle,
            capacity_bytes: AtomicU64::new(0),
            free_bytes: AtomicU64::new(0),
            metadata_reserve: AtomicU64::new(0),
        };
        directory.measure_space().map_err(&to_error)?;
        Ok(directory)
    }

    pub fn path(&self) -> &Path {
        &self.path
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
        self.queue.is_failed()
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
        if !ids.is_empty() {
            // The previous process may have died between a rename and its sync.
            disk::sync_directory(&self.volume_path)?;
        }
        Ok(ids)
    }

    /// Updates the free space, and fails the directory if it was unmounted or emptied. Blocks.
    pub fn refresh_status(&self) {
        let stamp = fs::metadata(self.stamp.path());
        self.queue
            .record_check(stamp.and_then(|_| self.measure_space()));
    }

    /// Closes the directory to programs that do not support `version`. Blocks.
    pub fn store_activation(&self, version: FormatVersion, activation: &Activation) {
        // An unmounted disk must not leave a stamp in its mount point.
        let stamp = fs::metadata(self.stamp.path());
        self.queue
            .record_check(stamp.and_then(|_| self.stamp.store_activation(version, activation)));
    }

    fn measure_space(&self) -> io::Result<()> {
        let status = rustix::fs::fstatvfs(&self.handle)?;
        self.capacity_bytes
            .store(status.f_blocks * status.f_frsize, Ordering::Relaxed);
        self.free_bytes
            .store(status.f_bavail * status.f_frsize, Ordering::Relaxed);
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
    use clast_codec::Profile;
    use clast_rpc::{Authority, Role};

    use super::*;

    #[test]
    fn slot_files_may_not_take_the_last_free_space() {
        let path = tempfile::tempdir().unwrap();
        let authority = Authority::generate(Profile::SMALL, 1).unwrap();
        let bundle = authority.issue(Role::Node, "node", "site").unwrap();
        let directory = DataDirectory::open(path.path(), &bundle).unwrap();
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
