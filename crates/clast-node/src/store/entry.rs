//! One configured data directory: which disk it had, and whether it is in use.

use std::path::PathBuf;
use std::sync::Arc;

use clast_planner::{Disk, DiskIdentity, MAX_DISK_TEXT_LENGTH};
use clast_protocol::{DirectoryReport, DiskState};
use parking_lot::Mutex;

use super::DirectoryError;
use super::directory::DataDirectory;
use super::loading::{LoadPolicy, PendingLoad, check_mount};

pub struct DirectoryEntry {
    /// Absolute.
    pub path: PathBuf,
    /// Locked while the directory is opened or closed. Keeps the load of a hung disk, so that the
    /// disk occupies one thread at most.
    pub(super) pending_load: tokio::sync::Mutex<Option<PendingLoad>>,
    state: Mutex<EntryState>,
}

struct EntryState {
    directory: Option<Arc<DataDirectory>>,
    /// Its `state` and `cause` apply only while `directory` is `None`.
    record: Disk,
    /// The errors of the directory's queue that are not to be added to those of `record`.
    ignored_error_count: u64,
}

impl EntryState {
    fn build_report(&self) -> DirectoryReport {
        let Some(directory) = &self.directory else {
            return DirectoryReport {
                disk: self.record.clone(),
                ..Default::default()
            };
        };
        let mut report = directory.build_report();
        let disk = &mut report.disk;
        disk.identity = self.record.identity.clone();
        disk.has_failed |= self.record.has_failed;
        disk.error_count =
            (disk.error_count - self.ignored_error_count).saturating_add(self.record.error_count);
        report
    }
}

impl DirectoryEntry {
    pub(super) fn new(path: PathBuf) -> Self {
        let record = Disk {
            directory: path.display().to_string(),
            state: DiskState::Missing,
            ..Default::default()
        };
        Self {
            path,
            pending_load: Default::default(),
            state: Mutex::new(EntryState {
                directory: None,
                record,
                ignored_error_count: 0,
            }),
        }
    }

    /// Returns the directory if it is open.
    pub(super) fn get_directory(&self) -> Option<Arc<DataDirectory>> {
        self.state.lock().directory.clone()
    }

    /// Returns the last disk that was in use here.
    pub fn get_identity(&self) -> Option<DiskIdentity> {
        self.state.lock().record.identity.clone()
    }

    /// Returns whether the directory is closed, and its disk may return with its files.
    pub fn is_absent(&self) -> bool {
        let state = self.state.lock();
        state.directory.is_none() && state.record.state != DiskState::Failed
    }

    pub(super) fn build_report(&self) -> DirectoryReport {
        self.state.lock().build_report()
    }

    /// Returns the policy that accepts the recorded disk, unless it has failed, or a replacement.
    pub(super) fn get_load_policy(&self) -> LoadPolicy {
        let record = &self.state.lock().record;
        match record.identity.clone() {
            None if record.state == DiskState::Failed => LoadPolicy::Stamped,
            None => LoadPolicy::Any,
            Some(identity) if record.state == DiskState::Failed => {
                LoadPolicy::Replacement(identity)
            }
            Some(identity) => LoadPolicy::SameOrReplacement(identity),
        }
    }

    /// Takes over what an earlier process recorded. Fails if the directory is open, but only
    /// because the recorded disk is not mounted over it.
    pub(super) fn apply_record(&self, record: &Disk) -> Result<(), DirectoryError> {
        let (state, Some(recorded)) = (&mut *self.state.lock(), &record.identity) else {
            return Ok(());
        };
        let (mut identity, mut result) = (recorded, Ok(()));
        if let Some(current) = state.directory.as_deref().map(DataDirectory::identity) {
            if current.id == recorded.id {
                identity = current;
            } else if let Err(error) = check_mount(current.mount_point.as_ref(), recorded) {
                result = Err(error);
            } else {
                return Ok(());
            }
        }
        state.record.identity = Some(identity.clone());
        state.record.device = record.device.clone().or(state.record.device.take());
        state.record.error_count = record.error_count;
        state.record.has_failed |= record.has_failed;
        result
    }

    pub(super) fn set_open(&self, directory: Arc<DataDirectory>) {
        let state = &mut *self.state.lock();
        let previous = state.record.identity.replace(directory.identity().clone());
        if previous.is_some_and(|previous| previous.id != directory.identity().id) {
            (state.record.error_count, state.record.has_failed) = (0, false);
        }
        (state.directory, state.ignored_error_count) = (Some(directory), 0);
    }

    /// Records why the directory is not in use. A failed disk stays failed.
    pub(super) fn set_closed(&self, error: &DirectoryError) {
        let mut state = self.state.lock();
        if state.directory.is_none() && state.record.state == DiskState::Failed {
            return;
        }
        let (previous, disk_state) = (state.build_report().disk, error.get_disk_state());
        let mut cause = match error {
            DirectoryError::Failed { .. } => previous.cause.clone(),
            _ => error.to_string(),
        };
        cause.truncate(cause.floor_char_boundary(MAX_DISK_TEXT_LENGTH));
        if cause != previous.cause && !matches!(error, DirectoryError::Empty { .. }) {
            tracing::error!(path = %self.path.display(), state = %disk_state, %error,
                "data directory is not in use");
        }
        state.directory = None;
        state.record = Disk {
            state: disk_state,
            has_failed: state.record.has_failed || disk_state == DiskState::Failed,
            cause,
            ..previous
        };
    }

    /// Forgets the errors and failures of the disk.
    pub(super) fn clear_faults(&self) {
        let state = &mut *self.state.lock();
        if let Some(directory) = &state.directory {
            state.ignored_error_count = directory.build_report().disk.error_count;
            (state.record.error_count, state.record.has_failed) = (0, false);
        }
    }
}
