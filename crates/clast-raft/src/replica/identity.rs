//! The `identity` file of a replica: what must outlast a restart, and be readable without the store.

use std::path::Path;

use serde::{Deserialize, Serialize};

use super::STORE_DIRECTORY;
use crate::storage::{read_acknowledged_log_id, read_file, write_file};
use crate::types::{BootstrapId, LogId, ReplicaId};
use crate::{GroupId, StoreError};

/// It is written before the first log entry.
pub(super) const IDENTITY_FILE: &str = "identity";
/// The name that the identity file gets when the deletion of its replica begins.
pub(super) const DELETION_FILE: &str = "deleted";

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ReplicaIdentity {
    pub group: GroupId,
    pub(super) bootstrap_id: BootstrapId,
    /// The IDs under which this disk has run, oldest first.
    pub(super) incarnations: Vec<ReplicaId>,
    /// The node that last started the replica.
    #[serde(default)]
    #[serde(rename = "enlisted_by")]
    pub(super) started_by: Option<String>,
    /// Set if the replica replaces a damaged one under the same IDs, which acknowledged no later entry.
    #[serde(default)]
    pub(super) lost_log_id: Option<LogId>,
    #[serde(default)]
    pub(super) comparison: ComparisonResult,
}

/// What comparisons with the other replicas have shown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum ComparisonResult {
    /// None has covered the whole state.
    #[default]
    Pending,
    Equal,
    Divergent,
}

impl ReplicaIdentity {
    pub(crate) fn new(group: GroupId, bootstrap_id: BootstrapId) -> Self {
        Self {
            group,
            bootstrap_id,
            incarnations: Vec::new(),
            started_by: None,
            lost_log_id: None,
            comparison: ComparisonResult::Pending,
        }
    }

    /// Returns the identity of an empty replica that may take part in a cold start instead of the
    /// damaged one in `directory`, or `None` if the end of the damaged log is unknown.
    pub(crate) fn for_replacement(directory: &Path) -> Option<Self> {
        let damaged = Self::read(directory).ok()??;
        let log_id = read_acknowledged_log_id(&directory.join(STORE_DIRECTORY))?;
        Some(Self {
            incarnations: damaged.incarnations,
            lost_log_id: damaged.lost_log_id.max(Some(log_id)),
            ..Self::new(damaged.group, damaged.bootstrap_id)
        })
    }

    pub(super) fn read(directory: &Path) -> Result<Option<Self>, StoreError> {
        read_file(&directory.join(IDENTITY_FILE))
    }

    pub(super) async fn write(&self, directory: &Path) -> Result<(), StoreError> {
        write_file(&directory.join(IDENTITY_FILE), self).await
    }
}
