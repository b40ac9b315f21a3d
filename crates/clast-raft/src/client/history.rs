//! Ties a client to the histories in which it started, so that a process that was paused across a
//! recovery cannot act on what it knew before.

use std::sync::atomic::Ordering;

use super::RaftClient;
use crate::{BootstrapId, GroupId};

impl RaftClient {
    /// From now on, a group refuses the commands of this client and its clones once it has been
    /// restored since they first reached it.
    pub fn pin_histories(&self) {
        self.discovery.is_pinned.store(true, Ordering::Release);
    }

    /// Returns the history of the `cluster` group that is pinned, or else the one last found.
    pub fn get_history(&self) -> Option<BootstrapId> {
        self.discovery.get_history(GroupId::Cluster)
    }

    /// Returns the epoch of the latest recovery of `group` that this process has learned of, or 0.
    pub fn get_recovery_epoch(&self, group: GroupId) -> u32 {
        let history = self.discovery.get_history(group);
        let fenced_epoch = self.discovery.peers.fences.get_epoch(group);
        fenced_epoch.max(history.map_or(0, |history| history.recovery_epoch))
    }

    /// Returns whether this process has learned of a recovery that ended one of its histories.
    pub fn has_superseded_history(&self) -> bool {
        let fences = &self.discovery.peers.fences;
        self.list_groups().any(|group| {
            (self.discovery.get_history(group))
                .is_some_and(|history| fences.is_superseded(group, history))
        })
    }

    /// Returns whether `history` is the current one of this process's `cluster` group, or a later one.
    pub fn is_current_history(&self, history: BootstrapId) -> bool {
        self.discovery.is_current(GroupId::Cluster, history)
    }
}
