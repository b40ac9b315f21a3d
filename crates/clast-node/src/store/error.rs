//! Failures of data directories.

use std::io;
use std::path::{Path, PathBuf};

/// Why a node cannot use its data directories.
#[derive(Debug, thiserror::Error)]
pub enum DirectoryError {
    #[error("node has no usable data directory")]
    NoneUsable,
    #[error("data directory {path} is locked: another process is using it, or it is listed twice")]
    Locked { path: PathBuf },
    #[error("data directory {path} belongs to {owner}, but the bundle is for {expected}")]
    Foreign {
        path: PathBuf,
        owner: String,
        expected: String,
    },
    #[error("{path} is not a valid identity stamp: {message}")]
    InvalidStamp { path: PathBuf, message: String },
    #[error("{path} has format version {version}, which this version of Clast cannot read")]
    Version { path: PathBuf, version: u16 },
    #[error("cannot use {path}: {error}")]
    Io { path: PathBuf, error: io::Error },
}

impl DirectoryError {
    pub(super) fn from_io(path: &Path) -> impl Fn(io::Error) -> Self {
        move |error| Self::Io {
            path: path.to_owned(),
            error,
        }
    }

    /// Tells a broken device, which a node starts without, from a configuration mistake.
    pub(super) fn is_device_failure(&self) -> bool {
        use rustix::io::Errno;
        let Self::Io { error, .. } = self else {
            return false;
        };
        matches!(
            Errno::from_io_error(error),
            Some(Errno::IO | Errno::NXIO | Errno::NODEV | Errno::UCLEAN | Errno::BADMSG)
        )
    }
}
