//! Records the worst damage of a store.

use std::sync::atomic::Ordering;

use super::error::Damage;
use super::{Severity, Store, StoreError};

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
    pub(crate) fn record_failed_write(&self) {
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
