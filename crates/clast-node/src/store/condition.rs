//! What a node knows about each slot file, and the check that the files are at their paths (I2, I11).

use std::collections::HashSet;
use std::fmt::Display;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::sync::Weak;

use clast_common::io_error::{FaultKind, classify_error};
use clast_protocol::SlotError;
use parking_lot::Mutex;

use super::SlotFile;
use super::directory::DataDirectory;
use super::disk::DiskFile;
use super::header::HEADER_LENGTH;

/// Which requests a slot file serves. Each level includes the limits of those before it, and a file
/// never returns to an earlier one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Condition {
    #[default]
    Intact,
    /// It has failed an operation or was missing, so it is reported as lost and accepts no write.
    /// Its records may still be the last ones of a range (I10).
    Lost,
    /// It is short, outdated or has a bad header (I7). Only audits and repairs read it, because they
    /// verify each record against the volume table.
    Invalid,
    Deleted,
}

/// The result of the last access to the path of a slot file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum PathState {
    #[default]
    Present,
    /// The file is down, because nothing is known about it.
    Inaccessible,
    Missing,
}

/// Its locks are never held during I/O.
#[derive(Default)]
pub(super) struct FileState {
    condition: Mutex<Condition>,
    path: Mutex<PathState>,
}

impl SlotFile {
    /// Returns the file's own condition, whatever the state of its disk.
    pub(super) fn get_condition(&self) -> Condition {
        *self.state.condition.lock()
    }

    /// Returns whether the disk has not failed, and the file's condition is at most `limit`.
    pub(super) fn meets_condition(&self, limit: Condition) -> bool {
        self.get_condition() <= limit && !self.directory().is_failed()
    }

    /// Lowers the file to `condition` until it is deleted or the node restarts.
    pub fn degrade_condition(&self, condition: Condition, reason: &dyn Display) {
        let mut current = self.state.condition.lock();
        let previous = *current;
        *current = previous.max(condition);
        drop(current);
        if previous == Condition::Intact
            && matches!(condition, Condition::Lost | Condition::Invalid)
        {
            tracing::warn!(path = %self.get_path().display(), %reason, "slot file is lost");
        }
    }

    pub(super) fn get_path_state(&self) -> PathState {
        *self.state.path.lock()
    }

    pub(super) fn set_path_state(&self, state: PathState) {
        *self.state.path.lock() = state;
    }

    /// Returns the length in record space that an audit could still read.
    pub(super) fn get_stored_length(&self) -> u64 {
        match (self.get_condition(), self.get_path_state()) {
            (Condition::Deleted, _) | (_, PathState::Missing) => 0,
            _ => self.length(),
        }
    }

    /// Loses the file if it has been deleted or truncated. The caller holds the writer lock. Blocks.
    pub(super) fn verify_length(&self) -> Result<(), SlotError> {
        let (actual, expected) = (self.stat_path()?.len(), HEADER_LENGTH + self.length());
        if actual < expected {
            let reason = format!("it was truncated from {expected} to {actual} bytes");
            self.degrade_condition(Condition::Invalid, &reason);
            return Err(SlotError::NotFound);
        }
        Ok(())
    }

    /// Loses the file unless a restart would find `file`. Writes to an unlinked file succeed. Blocks.
    pub(super) fn verify_link(&self, file: &DiskFile) -> Result<(), SlotError> {
        let opened = (file.as_reader().metadata()).map_err(|error| self.handle_error(error))?;
        if self.stat_path()?.ino() != opened.ino() {
            self.degrade_condition(Condition::Invalid, &"another file has replaced it");
            return Err(SlotError::NotFound);
        }
        Ok(())
    }

    fn stat_path(&self) -> Result<std::fs::Metadata, SlotError> {
        (self.get_path().metadata()).map_err(|error| self.handle_error(error))
    }

    /// Updates the state of the path by opening it. Blocks.
    fn probe_path(&self) {
        self.queue().record_progress();
        let Err(error) = DiskFile::open(&self.get_path(), self.queue()) else {
            return self.set_path_state(PathState::Present);
        };
        if error.kind() == io::ErrorKind::NotFound {
            if !self.directory().detect_unmount() {
                self.set_path_state(PathState::Missing);
                self.degrade_condition(Condition::Lost, &"it is not in its directory");
            }
        } else if classify_error(&error) != FaultKind::Transient {
            self.set_path_state(PathState::Inaccessible);
        }
    }
}

/// Compares `slots`, which existed before this call, with the entries of `directory`. Opens the first
/// `sample_count` of them, and each whose state may have changed. Blocks.
pub(super) fn check_slot_paths(
    directory: &DataDirectory,
    slots: &[Weak<SlotFile>],
    sample_count: usize,
) -> io::Result<()> {
    if directory.detect_unmount() {
        return Err(io::Error::other("the disk is not mounted"));
    }
    let listed: HashSet<_> = directory.list_slot_files().inspect_err(|error| {
        if error.kind() == io::ErrorKind::NotFound {
            directory.queue().check_writable();
        }
    })?;
    for (index, slot) in slots.iter().filter_map(Weak::upgrade).enumerate() {
        let expected = match listed.contains(&slot.id()) {
            true => PathState::Present,
            false => PathState::Missing,
        };
        if index < sample_count || slot.get_path_state() != expected {
            slot.probe_path();
        }
    }
    Ok(())
}
