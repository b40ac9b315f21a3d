//! Finds the file system of a path that need not exist. Both functions block.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// Returns the mount point of `path`, or of its nearest ancestor that exists.
pub fn find_mount_point(path: &Path) -> &Path {
    let get_device = |path: &Path| path.metadata().ok().map(|metadata| metadata.dev());
    let is_mount_point = |path: &&Path| {
        let device = get_device(path);
        device.is_some() && device != path.parent().and_then(get_device)
    };
    path.ancestors().find(is_mount_point).unwrap_or(path)
}

/// Returns the device of `path`, or of its nearest ancestor that exists and is accessible.
pub fn find_device(path: &Path) -> io::Result<u64> {
    use io::ErrorKind::{NotFound, PermissionDenied};
    match (path.metadata(), path.parent()) {
        (Err(error), Some(parent)) if matches!(error.kind(), NotFound | PermissionDenied) => {
            find_device(parent)
        }
        (result, _) => Ok(result?.dev()),
    }
}
