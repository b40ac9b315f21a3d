//! The identity of a Raft group's history, which requests to storage nodes carry too.

use serde::{Deserialize, Serialize};

/// Identifies one history of a group. Replicas of different histories never exchange data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BootstrapId {
    /// Drawn at random when the cluster is created.
    pub origin: u64,
    /// The recovery that last restored the group, or 0.
    pub recovery_epoch: u32,
}

impl BootstrapId {
    /// The origin of a cluster that was recovered when no reachable node knew the original one.
    pub const REBUILT_ORIGIN: u64 = 0;

    /// Returns the history of a group that no recovery has restored.
    pub fn from_origin(origin: u64) -> Self {
        Self {
            origin,
            recovery_epoch: 0,
        }
    }
}
