//! Notices that the path of the Raft directory leads to another directory than at the start.
//!
//! A store opens its files by path. After a mount or an unmount it would mix the files of two stores,
//! or take the absence of its own for damage.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::Ordering;
use std::time::Duration;

use clast_common::io_error::{FaultKind, classify_error};
use clast_common::task::run_blocking;

use super::{Host, RaftHost};
use crate::StoreError;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq)]
pub(super) struct DirectoryIdentity {
    device: u64,
    inode: u64,
}

impl DirectoryIdentity {
    /// Blocks.
    pub(super) fn read(directory: &Path) -> Result<Self, StoreError> {
        let metadata = (directory.metadata()).map_err(StoreError::for_path(directory))?;
        Ok(Self {
            device: metadata.dev(),
            inode: metadata.ino(),
        })
    }
}

impl RaftHost {
    /// Returns whether start-up has opened the directory and its replicas.
    pub fn has_opened_directory(&self) -> bool {
        self.0.disk.is_open.load(Ordering::Acquire)
    }

    /// Resolves once this host cannot use its directory, but a new host may: the directory could not
    /// be opened, or a mount or an unmount has changed what is at its path.
    pub async fn wait_until_detached(&self) {
        let host = &self.0;
        while host.directory_identity.is_some()
            && !host.disk.has_transient_failure.load(Ordering::Acquire)
            && host.check_directory_identity().await.is_ok()
        {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

impl Host {
    /// Fails the host if its directory is known to have left its path.
    pub(super) async fn check_directory_identity(&self) -> Result<(), StoreError> {
        let directory = self.config.directory.clone();
        let has_changed = match run_blocking(move || DirectoryIdentity::read(&directory)).await {
            Ok(identity) => Some(identity) != self.directory_identity,
            Err(error) => matches!(error, StoreError::File(_, error)
                if error.kind() == io::ErrorKind::NotFound
                    || classify_error(&error) == FaultKind::Disconnected),
        };
        if !has_changed {
            return Ok(());
        }
        let cause = io::Error::other("it was removed, unmounted or hidden by a mount");
        let error = StoreError::File(self.config.directory.clone(), cause);
        self.report_failure(error.to_string());
        Err(error)
    }
}
