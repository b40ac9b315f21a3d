//! Finds the file system of a path that need not exist, and notices when it changes.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use clast_common::io_error::{FaultKind, classify_error};

/// Whether a path still leads to the file system that was opened there.
pub struct MountState {
    path: PathBuf,
    device: OnceLock<u64>,
    is_unmounted: AtomicBool,
}

impl MountState {
    pub fn new(path: &Path) -> Self {
        Self {
            path: path.to_owned(),
            device: OnceLock::new(),
            is_unmounted: AtomicBool::new(false),
        }
    }

    /// Records the file system that was opened. Only the first call has an effect.
    pub fn set_device(&self, device: u64) {
        self.device.get_or_init(|| device);
    }

    /// Returns whether an unmount has been detected.
    pub fn is_unmounted(&self) -> bool {
        self.is_unmounted.load(Ordering::Relaxed)
    }

    /// Returns whether the path has led to another file system than the open one. Blocks.
    pub fn detect_unmount(&self) -> bool {
        let has_changed = |&opened| find_device(&self.path).is_ok_and(|device| device != opened);
        self.record_unmount(self.device.get().is_some_and(has_changed))
    }

    /// Returns whether an unmount explains `error`, which then says nothing about the disk. Blocks.
    pub fn explains_error(&self, error: &io::Error) -> bool {
        self.record_unmount(classify_error(error) == FaultKind::Disconnected)
            || self.detect_unmount()
    }

    fn record_unmount(&self, is_unmounted: bool) -> bool {
        self.is_unmounted.fetch_or(is_unmounted, Ordering::Relaxed) || is_unmounted
    }
}

/// Returns the mount point of `path`, or of its nearest ancestor that exists. Blocks.
pub fn find_mount_point(path: &Path) -> &Path {
    let get_device = |path: &Path| path.metadata().ok().map(|metadata| metadata.dev());
    let is_mount_point = |path: &&Path| {
        let device = get_device(path);
        device.is_some() && device != path.parent().and_then(get_device)
    };
    path.ancestors().find(is_mount_point).unwrap_or(path)
}

/// Returns the device of `path`, or of its nearest ancestor that exists and is accessible. Blocks.
pub fn find_device(path: &Path) -> io::Result<u64> {
    use io::ErrorKind::{NotFound, PermissionDenied};
    match (path.metadata(), path.parent()) {
        (Err(error), Some(parent)) if matches!(error.kind(), NotFound | PermissionDenied) => {
            find_device(parent)
        }
        (result, _) => Ok(result?.dev()),
    }
}
