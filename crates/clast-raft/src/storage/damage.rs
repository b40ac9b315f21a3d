//! Tells damage from other storage failures, and records the worst damage of a store.

use std::io;
use std::sync::atomic::Ordering;

use clast_common::io_error::{FaultKind, classify_error, find_error_number};
use fjall::LsmError;
use rustix::io::Errno;

use super::{Store, StoreError};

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

impl StoreError {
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

impl Store {
    pub(crate) fn get_damage(&self) -> Option<Damage> {
        self.damage.borrow().clone()
    }

    /// Whether the store has damage of at least `severity`.
    pub(crate) fn has_damage(&self, severity: Severity) -> bool {
        (self.damage.borrow().as_ref()).is_some_and(|damage| damage.severity >= severity)
    }

    pub(crate) fn is_damaged(&self) -> bool {
        self.damage.borrow().is_some()
    }

    /// Whether a write has failed, after which the store accepts none until it is reopened. Blocks.
    pub(crate) fn needs_reopen(&self) -> bool {
        self.has_failed_write.load(Ordering::Acquire)
            || matches!(
                self.database.persist(fjall::PersistMode::Buffer),
                Err(fjall::Error::Poisoned)
            )
    }

    /// fjall poisons itself only if its journal or one of its workers fails.
    pub(super) fn record_failed_write(&self) {
        self.has_failed_write.store(true, Ordering::Release);
    }

    pub(crate) async fn wait_for_damage(&self) {
        // The wait cannot fail, because `self` keeps the sender alive.
        let _ = self.damage.subscribe().wait_for(Option::is_some).await;
    }

    pub(crate) fn record_damage(&self, severity: Severity, cause: String) {
        self.damage.send_if_modified(|damage| {
            let is_worse = (damage.as_ref()).is_none_or(|damage| damage.severity < severity);
            if is_worse {
                let directory = self.directory.display();
                tracing::error!(%directory, ?severity, cause, "a replica is damaged");
                *damage = Some(Damage { severity, cause });
            }
            is_worse
        });
    }

    /// Records the `error` of a read as damage of `severity`, if it is damage. A transient error
    /// that stops the Raft instance makes the store need a reopening instead.
    pub(crate) fn record_read_error(&self, severity: Severity, error: &StoreError) {
        if error.is_damage() {
            self.record_damage(severity, error.to_string());
        } else if severity == Severity::Unusable && error.may_be_transient() {
            self.record_failed_write();
        }
    }
}

#[cfg(test)]
mod tests;
