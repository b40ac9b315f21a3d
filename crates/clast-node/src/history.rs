//! Protects slot files from a history of the `cluster` group that did not create them, or that a
//! recovery has ended.

use clast_metadata::{MetadataClient, MetadataError, Rejection};
use clast_protocol::SlotError;
use clast_raft::{BootstrapId, NodeData, RaftHost};

use crate::StorageNode;

impl StorageNode {
    /// Describes what the node stores to its Raft layer.
    pub(crate) fn describe_data(&self) -> NodeData {
        NodeData {
            directories: self.store.list_directories(),
            required_entry: "identity.toml".into(),
            recovery_epoch: self.store.find_latest_recovery_epoch(),
        }
    }

    /// Refuses a request that can remove bytes, unless its sender acts for the current history.
    /// A gateway of format 1 names none.
    pub(crate) fn check_history(&self, history: Option<BootstrapId>) -> Result<(), SlotError> {
        match history.zip(self.raft.read().as_ref()) {
            Some((history, raft)) if !raft.is_current_history(history) => {
                Err(SlotError::ForeignHistory)
            }
            _ => Ok(()),
        }
    }
}

/// Fails as unavailable if the node has slot files that the cluster it has found did not create.
///
/// Without a `history` file, the proof is that the node has registered before.
pub(crate) async fn check_data_ownership(
    host: &RaftHost,
    metadata: &MetadataClient,
) -> Result<(), MetadataError> {
    if host.is_data_of_cluster() {
        return Ok(());
    }
    match metadata.get_own_slots().await {
        Err(MetadataError::Rejected(Rejection::NoSuchNode)) if host.is_data_of_cluster() => Ok(()),
        Err(MetadataError::Rejected(Rejection::NoSuchNode)) => Err(MetadataError::Unavailable(
            "this node has slot files that the cluster at its seeds did not create, so it keeps \
             them and does not join; to restore them, stop that cluster's processes, empty their \
             directories and run `clast cluster recover`"
                .to_owned(),
        )),
        result => result.map(drop),
    }
}
