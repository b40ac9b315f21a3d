//! Records outside the journal how much of it is durable, which tells a damaged end from a torn one.
//!
//! The file is overwritten after each sync of the log and before the acknowledgement, but is not
//! synced itself. It is therefore always a lower bound, and exact until the kernel restarts.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use clast_rpc::encoding::encode;
use serde::{Deserialize, Serialize};

use super::StoreError;
use super::file::{frame_value, read_file};
use crate::types::LogId;

const FILE_NAME: &str = "watermark";
/// The value is padded to this length, so that each write replaces the whole file within one sector.
const VALUE_LENGTH: usize = 240;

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
}

impl Watermark {
    /// Returns `None` if the file is absent or damaged, which alone loses no write.
    pub(super) fn read(directory: &Path) -> Option<Self> {
        read_file(&directory.join(FILE_NAME)).ok()?
    }
}

/// Returns an upper bound of the entries that the store in `directory` has acknowledged, if known.
pub(crate) fn read_acknowledged_log_id(directory: &Path) -> Option<LogId> {
    Watermark::read(directory)
        .filter(|watermark| BOOT_ID.is_some() && watermark.boot_id == *BOOT_ID)?
        .log_id
}

pub(super) struct WatermarkFile {
    path: PathBuf,
    file: File,
    pub value: Watermark,
}

impl WatermarkFile {
    pub(super) fn open(directory: &Path, value: Watermark) -> Result<Self, StoreError> {
        let path = directory.join(FILE_NAME);
        let file = (File::options().create(true).truncate(false).write(true))
            .open(&path)
            .map_err(StoreError::for_path(&path))?;
        let value = Watermark {
            boot_id: BOOT_ID.clone(),
            ..value
        };
        Ok(Self { path, file, value })
    }

    pub(super) fn write_value(&self) -> Result<(), StoreError> {
        let mut bytes = encode(&self.value);
        bytes.resize(VALUE_LENGTH, 0);
        (self.file.write_all_at(&frame_value(&bytes), 0)).map_err(StoreError::for_path(&self.path))
    }
}
