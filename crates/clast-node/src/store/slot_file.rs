//! One slot file: its descriptor, its length, and what each kind of disk error means for it.
//!
//! Readers take no lock that is held during I/O. Every change holds the writer lock across
//! its I/O, so that lock is taken only on the threads of the file's own disk.

use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU32, AtomicU64, Ordering};
use std::time::Instant;

use clast_codec::LayoutKind;
use clast_planner::{SlotFileId, WriteEpoch};
use clast_protocol::{IoClass, SlotError};
use clast_rpc::{ClusterParameters, FormatVersion};
use parking_lot::{Mutex, MutexGuard};
use quick_cache::sync::Cache;

use super::DirectoryError;
use super::append::AppendQueue;
use super::condition::{Condition, FileState, PathState};
use super::directory::DataDirectory;
use super::disk::{self, DiskFile, FaultKind};
use super::header::{
    FIRST_HEADER_VERSION, GRID_HEADER_VERSION, GROUPS_HEADER_VERSION, HEADER_LENGTH, HeaderError,
    HeaderResult, SECTOR_LENGTH, encode_header, verify_header,
};
use super::queue::{DiskQueue, SYNC_COST, compute_transfer_cost};
use super::read::ReadErrors;
use super::transfer::Transfer;

/// A shorter buffer saves less by bypassing the page cache than a disk request of its own costs.
const MIN_DIRECT_WRITE_LENGTH: usize = 64 << 10;

/// What all slot files of a node share.
pub struct SlotContext {
    parameters: ClusterParameters,
    /// Keyed per [`SlotFile`] object, so that a deleted and recreated file never gets the old
    /// file's descriptor.
    descriptors: Cache<u64, DiskFile>,
    next_descriptor_key: AtomicU64,
}

impl SlotContext {
    pub fn new(parameters: ClusterParameters, descriptor_limit: usize) -> Self {
        Self {
            parameters,
            descriptors: Cache::new(descriptor_limit),
            next_descriptor_key: AtomicU64::new(0),
        }
    }
}

/// Which writes a slot file accepts.
pub(super) enum WriteMode {
    /// The file does not exist yet.
    Absent,
    /// None. Files found at start-up begin in this mode.
    Closed,
    /// Appends of the header's write epoch.
    Appending,
    /// Deliveries from a recode chain.
    Staging(Transfer),
}

pub(super) struct Writer {
    /// The value in the header.
    pub write_epoch: WriteEpoch,
    pub mode: WriteMode,
}

pub struct SlotFile {
    id: SlotFileId,
    directory: Arc<DataDirectory>,
    context: Arc<SlotContext>,
    descriptor_key: u64,
    /// The durable length in record space.
    length: AtomicU64,
    /// A copy of the writer's write epoch, for threads that must not wait for the disk.
    write_epoch: AtomicU32,
    /// Never changes once the file exists.
    header_version: AtomicU16,
    pub(super) state: FileState,
    is_created: AtomicBool,
    pub(super) open_time: Mutex<Option<Instant>>,
    pub(super) read_errors: Mutex<ReadErrors>,
    writer: Mutex<Writer>,
    pub(super) append_queue: Mutex<AppendQueue>,
}

impl SlotFile {
    /// Returns a slot whose file does not exist yet.
    pub fn new(id: SlotFileId, directory: Arc<DataDirectory>, context: Arc<SlotContext>) -> Self {
        Self {
            id,
            directory,
            descriptor_key: context.next_descriptor_key.fetch_add(1, Ordering::Relaxed),
            context,
            length: AtomicU64::new(0),
            write_epoch: AtomicU32::new(WriteEpoch::default().0),
            header_version: AtomicU16::new(FIRST_HEADER_VERSION),
            state: FileState::default(),
            is_created: AtomicBool::new(false),
            open_time: Mutex::default(),
            read_errors: Mutex::default(),
            writer: Mutex::new(Writer {
                write_epoch: WriteEpoch::default(),
                mode: WriteMode::Absent,
            }),
            append_queue: Mutex::default(),
        }
    }

    /// Reads the header and length of an existing file. One without a readable header is lost. Blocks.
    pub fn load_state(&mut self) -> Result<(), DirectoryError> {
        let path = self.get_path();
        match self.read_header() {
            Ok((Ok((version, write_epoch)), length)) => {
                self.header_version.store(version, Ordering::Release);
                self.reset_writer(&mut self.writer.lock(), write_epoch);
                self.publish_length(length);
            }
            // Reporting it as lost would let a downgraded node's slots be replaced and deleted.
            Ok((Err(HeaderError::Version(version)), _)) => {
                return Err(DirectoryError::Version { path, version });
            }
            Ok((Err(error), length)) => {
                self.degrade_condition(Condition::Invalid, &error);
                self.publish_length(length);
            }
            Err(error)
                if disk::classify_error(&error) != FaultKind::Failure
                    || self.directory.detect_unmount() =>
            {
                return Err(DirectoryError::Io { path, error });
            }
            Err(error) => {
                self.degrade_condition(Condition::Invalid, &error);
                let file_length = path.metadata().map_or(0, |metadata| metadata.len());
                self.publish_length(file_length.saturating_sub(HEADER_LENGTH));
            }
        }
        Ok(())
    }

    pub fn id(&self) -> SlotFileId {
        self.id
    }

    pub fn length(&self) -> u64 {
        self.length.load(Ordering::Acquire)
    }

    pub fn is_lost(&self) -> bool {
        !self.meets_condition(Condition::Intact)
    }

    /// Returns when this process last opened the file for appends, if it has.
    pub fn get_open_time(&self) -> Option<Instant> {
        *self.open_time.lock()
    }

    /// Returns whether the header's write epoch is known to be 0 for as long as a transfer is unfinished.
    pub fn marks_unfinished_transfer(&self) -> bool {
        self.header_version.load(Ordering::Acquire) > FIRST_HEADER_VERSION
    }

    /// Returns the layout that the header names.
    pub fn get_layout(&self) -> LayoutKind {
        match self.header_version.load(Ordering::Acquire) {
            GRID_HEADER_VERSION => LayoutKind::Grid,
            _ => LayoutKind::Groups,
        }
    }

    /// Returns the header's write epoch.
    pub fn get_write_epoch(&self) -> WriteEpoch {
        WriteEpoch(self.write_epoch.load(Ordering::Acquire))
    }

    /// Returns whether the file has a header on its disk. Unlike the writer's mode, this needs no lock.
    pub(super) fn is_created(&self) -> bool {
        self.is_created.load(Ordering::Acquire)
    }

    pub(super) fn directory(&self) -> &Arc<DataDirectory> {
        &self.directory
    }

    pub fn get_disk_id(&self) -> clast_planner::DiskId {
        self.directory.identity().id
    }

    pub(super) fn queue(&self) -> &DiskQueue {
        self.directory.queue()
    }

    /// Runs the blocking `work` on this file's disk, in `class` or, if that is `None`, before every
    /// class.
    pub async fn run_operation<T: Send + 'static>(
        self: &Arc<Self>,
        class: impl Into<Option<IoClass>>,
        work: impl FnOnce(&Self) -> Result<T, SlotError> + Send + 'static,
    ) -> Result<T, SlotError> {
        let slot = Arc::clone(self);
        self.queue()
            .run_operation(class.into(), move || work(&slot))
            .await?
    }

    /// Returns the descriptor, from the cache if it is there. Blocks.
    pub(super) fn open_file(&self) -> Result<DiskFile, SlotError> {
        // The file may have been deleted while the request was queued.
        if !self.meets_condition(Condition::Invalid) {
            return Err(SlotError::NotFound);
        }
        self.context
            .descriptors
            .get_or_insert_with(&self.descriptor_key, || {
                DiskFile::open(&self.get_path(), self.queue())
            })
            .map_err(|error| self.handle_error(error))
    }

    /// Checks the header and replaces the descriptor. A cached descriptor would hide that
    /// the file was unlinked or replaced, or that it will not load after a restart. Blocks.
    pub fn reopen_file(&self) -> Result<(), SlotError> {
        let writer = self.writer.lock();
        self.context.descriptors.remove(&self.descriptor_key);
        if self.is_lost() {
            // Its records may be needed, but a repair must not commit an invalid file (I5).
            return match (&writer.mode, self.get_condition()) {
                (WriteMode::Staging(_), Condition::Invalid) => Err(SlotError::NotFound),
                _ => self.open_file().map(drop),
            };
        }
        let (header, _) = self
            .read_header()
            .map_err(|error| self.handle_error(error))?;
        if let Err(error) = header {
            self.degrade_condition(Condition::Invalid, &error);
            return Err(SlotError::NotFound);
        }
        self.open_file().map(drop)
    }

    /// Removes the file, and makes operations that still refer to it fail. A failed disk keeps it,
    /// because no audit could have read it (I10). Blocks.
    pub fn delete_file(&self) -> Result<(), SlotError> {
        let mut writer = self.writer.lock();
        writer.mode = WriteMode::Closed;
        self.degrade_condition(Condition::Deleted, &"it is deleted");
        self.context.descriptors.remove(&self.descriptor_key);
        if self.directory.is_failed() {
            return Ok(());
        }
        disk::remove_file(&self.get_path()).map_err(|error| self.handle_error(error))
    }

    pub(super) fn lock_writer(&self) -> Result<MutexGuard<'_, Writer>, SlotError> {
        let writer = self.writer.lock();
        if self.is_lost() {
            return Err(SlotError::NotFound);
        }
        Ok(writer)
    }

    pub(super) fn publish_length(&self, length: u64) {
        self.length.store(length, Ordering::Release);
    }

    pub(super) fn create_file(
        &self,
        writer: &mut Writer,
        write_epoch: WriteEpoch,
        layout: LayoutKind,
    ) -> Result<(), SlotError> {
        if self.directory.detect_unmount() {
            return Err(SlotError::DiskStalled);
        }
        let version = match layout {
            LayoutKind::Grid => GRID_HEADER_VERSION,
            // Older programs refuse the directory by then, and no gateway of format 1 or 2 can connect.
            _ if self.directory.get_format_version() >= FormatVersion::V18 => GROUPS_HEADER_VERSION,
            LayoutKind::Groups => FIRST_HEADER_VERSION,
        };
        self.header_version.store(version, Ordering::Release);
        let mut header = self.build_header(write_epoch).to_vec();
        header.resize(HEADER_LENGTH as usize, 0);
        self.queue().charge_operation(2 * SYNC_COST);
        disk::create_file(&self.get_path(), &header).map_err(|error| self.handle_error(error))?;
        self.reset_writer(writer, write_epoch);
        Ok(())
    }

    /// Sets the write epoch, and closes the file to writes.
    pub(super) fn reset_writer(&self, writer: &mut Writer, write_epoch: WriteEpoch) {
        let mode = WriteMode::Closed;
        *writer = Writer { write_epoch, mode };
        self.is_created.store(true, Ordering::Release);
        self.write_epoch.store(write_epoch.0, Ordering::Release);
    }

    pub(super) fn build_header(&self, write_epoch: WriteEpoch) -> [u8; SECTOR_LENGTH] {
        let version = self.header_version.load(Ordering::Acquire);
        encode_header(&self.context.parameters, self.id, version, write_epoch)
    }

    /// Writes the concatenated `records` to `file` at `offset` in record space. Does not sync.
    ///
    /// Direct I/O saves the allocation of cache pages, a copy and the write-back, and keeps ingest
    /// from evicting what is being read.
    pub(super) fn write_records(
        &self,
        file: &DiskFile,
        records: &[&[u8]],
        offset: u64,
    ) -> Result<(), SlotError> {
        let length = records.iter().map(|bytes| bytes.len() as u64).sum();
        self.directory
            .check_space(length)
            .map_err(|error| self.handle_error(error))?;
        self.queue().charge_operation(compute_transfer_cost(length));
        let mut position = HEADER_LENGTH + offset;
        let is_large = |bytes: &[u8]| bytes.len() >= MIN_DIRECT_WRITE_LENGTH;
        for run in records.chunk_by(|left, right| is_large(left) == is_large(right)) {
            let direct_result =
                is_large(run[0]).then(|| file.write_direct(&self.get_path(), run, position));
            match direct_result {
                Some(Ok(())) => Ok(()),
                Some(Err(error)) if error.kind() != io::ErrorKind::InvalidInput => Err(error),
                _ => file.write_buffers_at(run, position),
            }
            .map_err(|error| self.handle_error(error))?;
            position += run.iter().map(|bytes| bytes.len() as u64).sum::<u64>();
        }
        Ok(())
    }

    /// Syncs `file`, and checks that it is still at its path.
    ///
    /// After a failure, the caller must close the file to its writes: the kernel may have dropped
    /// dirty pages, and a second sync would then succeed without writing them.
    pub(super) fn sync_file(&self, file: &DiskFile) -> Result<(), SlotError> {
        self.queue().charge_operation(SYNC_COST);
        file.sync_data().map_err(|error| self.handle_error(error))?;
        self.verify_link(file)
    }

    /// Takes the slot or its directory out of service if `error` calls for it. Blocks.
    pub fn handle_error(&self, error: io::Error) -> SlotError {
        match disk::classify_error(&error) {
            FaultKind::Full => {
                self.directory.refresh_status();
                return SlotError::DiskFull;
            }
            FaultKind::Transient => {}
            _ if self.queue().get_mount().explains_error(&error) => return SlotError::DiskStalled,
            FaultKind::Inaccessible | FaultKind::Disconnected => {
                if self.is_created() {
                    self.set_path_state(PathState::Inaccessible);
                }
                self.queue().check_writable();
            }
            FaultKind::Failure => {
                if error.kind() == io::ErrorKind::NotFound {
                    self.set_path_state(PathState::Missing);
                }
                self.degrade_condition(Condition::Lost, &error);
                self.queue().record_error();
                self.queue().check_writable();
            }
        }
        match error.kind() {
            io::ErrorKind::NotFound => SlotError::NotFound,
            _ => SlotError::Disk {
                message: error.to_string(),
            },
        }
    }

    pub(super) fn get_path(&self) -> PathBuf {
        self.directory.get_slot_path(self.id)
    }

    /// Returns the header's version and write epoch, and the file's length in record space.
    fn read_header(&self) -> io::Result<(HeaderResult, u64)> {
        let file = DiskFile::open(&self.get_path(), self.queue())?;
        let mut sector = [0; SECTOR_LENGTH];
        file.as_reader().read_exact_at(&mut sector, 0)?;
        let header = verify_header(&self.context.parameters, self.id, &sector);
        Ok((header, measure_length(&file)?))
    }
}

impl Drop for SlotFile {
    fn drop(&mut self) {
        self.context.descriptors.remove(&self.descriptor_key);
    }
}

/// Returns the length of a slot file in record space.
pub(super) fn measure_length(file: &DiskFile) -> io::Result<u64> {
    Ok(file
        .as_reader()
        .metadata()?
        .len()
        .saturating_sub(HEADER_LENGTH))
}

#[cfg(all(test, target_os = "linux"))]
mod tests;
