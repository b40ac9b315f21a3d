//! The errors of a store, and which of them mean damage.

use std::io;
use std::path::{Path, PathBuf};

use clast_common::io_error::{FaultKind, classify_error, find_error_number};
use clast_rpc::encoding::decode;
use fjall::LsmError;
use rustix::io::Errno;
use serde::de::DeserializeOwned;

pub(super) const FORMAT_VERSION: u32 = 1;

/// What a damaged replica can no longer do. Each level includes the ones before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Severity {
    /// A file fails its checksum, so a read is either right or an error. The replica sends no
    /// snapshot, and leads only if no intact replica can.
    Unreadable,
    /// The state differs from the majority's. The replica answers no request.
    Divergent,
    /// An entry could not be applied. The replica only stores the log and votes.
    Stalled,
    /// The log cannot be read or written. The replica does not run.
    Unusable,
}

#[derive(Clone, Debug)]
pub(crate) struct Damage {
    pub severity: Severity,
    pub cause: String,
}

/// A failure of a replica's storage.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// The storage engine reported an error.
    #[error("storage engine failed: {0}")]
    Engine(#[from] fjall::Error),
    /// The store was written by a later program.
    #[error("{} has format version {version}, expected {FORMAT_VERSION}", directory.display())]
    UnsupportedFormat {
        /// The directory of the store.
        directory: PathBuf,
        /// Its format version.
        version: u32,
    },
    /// Stored data is missing, fails its checksum or cannot be decoded.
    #[error("stored data is corrupt: {0}")]
    Corrupt(String),
    /// A committed command is unknown to this program. Skipping it would make the replicas diverge.
    #[error("cannot apply the committed command at index {index}; upgrade this node: {reason}")]
    UnknownCommand {
        /// The log index of the command.
        index: u64,
        /// Why the command is not understood.
        reason: String,
    },
    /// An operation on a file or directory failed.
    #[error("cannot access {}: {}", .0.display(), .1)]
    File(PathBuf, io::Error),
}

impl StoreError {
    pub(crate) fn for_path(path: &Path) -> impl Fn(io::Error) -> Self {
        |error| Self::File(path.to_owned(), error)
    }

    /// Whether this error of a read means that stored bytes were lost or altered. A full disk or a
    /// lack of file descriptors does not, and may affect every replica at once.
    pub(crate) fn is_damage(&self) -> bool {
        use fjall::Error::{Io, KeyspaceDeleted, Locked, Poisoned, Storage};
        match self {
            Self::File(_, error) | Self::Engine(Io(error) | Storage(LsmError::Io(error))) => {
                is_damage_error(error) && !self.may_be_transient()
            }
            Self::Engine(KeyspaceDeleted | Locked | Poisoned)
            | Self::UnknownCommand { .. }
            | Self::UnsupportedFormat { .. } => false,
            Self::Engine(_) | Self::Corrupt(_) => true,
        }
    }

    /// Whether a lack of space may be the cause. fjall does not say why a store is poisoned.
    pub(crate) fn may_lack_space(&self) -> bool {
        use fjall::Error::{Io, Poisoned, Storage};
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        match self {
            Self::File(_, error) | Self::Engine(Io(error) | Storage(LsmError::Io(error))) => {
                matches!(error.kind(), StorageFull | QuotaExceeded)
            }
            error => matches!(error, Self::Engine(Poisoned)),
        }
    }

    /// Whether the error says nothing about the files or their disk, so that a later attempt may
    /// succeed: a lack of space, descriptors or permission, or a database that is still open.
    pub(crate) fn may_be_transient(&self) -> bool {
        use fjall::Error::{Io, Locked, Storage};
        self.may_lack_space()
            || match self {
                Self::File(_, error) | Self::Engine(Io(error) | Storage(LsmError::Io(error))) => {
                    classify_error(error) != FaultKind::Failure
                }
                error => matches!(error, Self::Engine(Locked)),
            }
    }

    pub(super) fn is_missing_file(&self) -> bool {
        matches!(self, Self::File(_, error) if error.kind() == io::ErrorKind::NotFound)
    }
}

/// An error without an error number comes from a decoder, `EINVAL` from an altered file offset, and
/// `EEXIST` from creating a database over one that has lost its `version` file.
fn is_damage_error(error: &io::Error) -> bool {
    matches!(
        find_error_number(error),
        None | Some(
            Errno::IO | Errno::NOENT | Errno::EXIST | Errno::INVAL | Errno::BADMSG | Errno::UCLEAN
        )
    )
}

impl From<StoreError> for io::Error {
    fn from(error: StoreError) -> Self {
        Self::other(error)
    }
}

pub(super) fn decode_value<T: DeserializeOwned>(name: &str, bytes: &[u8]) -> Result<T, StoreError> {
    decode(bytes).map_err(|error| StoreError::Corrupt(format!("{name}: {error}")))
}
