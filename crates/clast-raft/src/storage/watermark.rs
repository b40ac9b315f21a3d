//! Records outside the journal how much of it is durable, which tells a damaged end from a torn one.
//!
//! The file is overwritten after each sync of the log and before the acknowledgement, but is not
//! synced itself. It is therefore always a lower bound. It is exact while the page cache that took
//! the write exists, which a reboot or an unmount ends, and after its replica has synced it as final.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use clast_rpc::encoding::encode;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use serde::{Deserialize, Serialize};

use super::StoreError;
use super::file::{frame_value, read_file};
use crate::types::LogId;

const FILE_NAME: &str = "watermark";
/// The value is padded to this length, so that each write replaces the whole file within one sector.
const VALUE_LENGTH: usize = 240;

/// `STATX_MNT_ID_UNIQUE` of Linux 6.8. The plain mount ID is reused after an unmount.
const UNIQUE_MOUNT_ID: StatxFlags = StatxFlags::from_bits_retain(0x4000);

static BOOT_ID: LazyLock<Option<String>> =
    LazyLock::new(|| std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok());

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Watermark {
    /// A journal batch with this or a higher fjall sequence number is durable.
    pub sequence_number: u64,
    /// The number of durable batches of the log keyspace.
    pub batch_count: u64,
    /// The greatest ID that the log has had.
    pub log_id: Option<LogId>,
    boot_id: Option<String>,
    #[serde(default)]
    mount_id: Option<u64>,
    /// Whether the replica has shut down. It is durably cleared before any further acknowledgement.
    #[serde(default)]
    is_final: bool,
}

impl Watermark {
    /// Returns `None` if the file is absent or damaged, which alone loses no write.
    pub(super) fn read(directory: &Path) -> Result<Option<Self>, StoreError> {
        match read_file(&directory.join(FILE_NAME)) {
            Err(error) if !error.may_be_transient() => Ok(None),
            result => result,
        }
    }
}

fn read_mount_id(directory: &Path) -> Option<u64> {
    let status = statx(CWD, directory, AtFlags::empty(), UNIQUE_MOUNT_ID).ok()?;
    (status.stx_mask & UNIQUE_MOUNT_ID.bits() != 0).then_some(status.stx_mnt_id)
}

/// Returns whether the store in `directory` is known to have had a log entry.
pub(crate) fn has_logged_entries(directory: &Path) -> Result<bool, StoreError> {
    Ok(Watermark::read(directory)?.is_some_and(|watermark| watermark.log_id.is_some()))
}

/// Returns an upper bound of the entries that the store in `directory` has acknowledged, if known.
pub(crate) fn read_acknowledged_log_id(directory: &Path) -> Option<LogId> {
    // This reports a failed writeback, after which the kernel may have evicted the latest value.
    let file = File::open(directory.join(FILE_NAME)).ok()?;
    file.sync_data().ok()?;
    let watermark = Watermark::read(directory).ok()??;
    let is_same_mount = (BOOT_ID.is_some() && watermark.boot_id == *BOOT_ID)
        && (watermark.mount_id.is_some() && watermark.mount_id == read_mount_id(directory));
    (watermark.log_id).filter(|_| watermark.is_final || is_same_mount)
}

pub(super) struct WatermarkFile {
    path: PathBuf,
    file: File,
    /// Includes the batches that are not durable yet.
    pub value: Watermark,
    /// What the file holds, or `None` if it may be final.
    written_value: Option<Watermark>,
}

impl WatermarkFile {
    pub(super) fn open(directory: &Path, value: Watermark) -> Result<Self, StoreError> {
        let path = directory.join(FILE_NAME);
        let file = (File::options().create(true).truncate(false).write(true))
            .open(&path)
            .map_err(StoreError::for_path(&path))?;
        let value = Watermark {
            boot_id: BOOT_ID.clone(),
            mount_id: read_mount_id(directory),
            is_final: false,
            ..value
        };
        Ok(Self {
            path,
            file,
            value,
            written_value: None,
        })
    }

    /// Writes `value`, all of whose batches the caller has synced.
    pub(super) fn write_value(&mut self) -> Result<(), StoreError> {
        self.overwrite_file(&self.value)?;
        if self.written_value.is_none() {
            self.sync_file()?;
        }
        self.written_value = Some(self.value.clone());
        Ok(())
    }

    /// Durably marks the last written value as final.
    pub(super) fn finalize_value(&mut self) -> Result<(), StoreError> {
        let Some(mut value) = self.written_value.take() else {
            return Ok(());
        };
        value.is_final = true;
        self.overwrite_file(&value)?;
        self.sync_file()
    }

    fn overwrite_file(&self, value: &Watermark) -> Result<(), StoreError> {
        #[cfg(feature = "fault-injection")]
        super::faults::check_watermark_write().map_err(StoreError::for_path(&self.path))?;
        let mut bytes = encode(value);
        debug_assert!(bytes.len() <= VALUE_LENGTH);
        bytes.resize(VALUE_LENGTH, 0);
        (self.file.write_all_at(&frame_value(&bytes), 0)).map_err(StoreError::for_path(&self.path))
    }

    fn sync_file(&self) -> Result<(), StoreError> {
        (self.file.sync_data()).map_err(StoreError::for_path(&self.path))
    }
}
