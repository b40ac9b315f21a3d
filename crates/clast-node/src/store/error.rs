//! Failures of data directories.

use std::io;
use std::path::{Path, PathBuf};

use clast_protocol::DiskState;

/// Why a node cannot use its data directories.
#[derive(Debug, thiserror::Error)]
pub enum DirectoryError {
    #[error("node has no data directory")]
    NoneConfigured,
    #[error("data directory {path} has no identity stamp")]
    Empty { path: PathBuf },
    #[error("the disk at {mount_point} is not mounted")]
    Unmounted { mount_point: String },
    #[error("the disk of {path} does not answer")]
    Stalled { path: PathBuf },
    #[error("the disk of {path} has failed")]
    Failed { path: PathBuf },
    #[error("{0}")]
    History(String),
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

    /// Returns whether the wrong process, bundle or program was started on the directory.
    pub(super) fn is_fatal(&self) -> bool {
        matches!(
            self,
            Self::Locked { .. } | Self::Foreign { .. } | Self::Version { .. }
        )
    }

    /// Only an error of the device shows that the directory's slot files are lost.
    pub(super) fn get_disk_state(&self) -> DiskState {
        use rustix::io::Errno;
        match self {
            Self::Stalled { .. } => DiskState::Stalled,
            Self::Failed { .. } => DiskState::Failed,
            Self::Io { error, .. } => match Errno::from_io_error(error) {
                Some(Errno::IO | Errno::NXIO | Errno::NODEV | Errno::UCLEAN | Errno::BADMSG) => {
                    DiskState::Failed
                }
                _ => DiskState::Missing,
            },
            _ => DiskState::Missing,
        }
    }
}
