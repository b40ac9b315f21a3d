//! The list of checkpoints in the `cluster` group.

use clast_codec::Hash;
use clast_rpc::FormatVersion;

use super::{MetadataClient, Result, Transport};
use crate::CheckpointEntry;
use crate::cluster::checkpoints::{DeleteCheckpoint, ListCheckpoints, RecordCheckpoint};

impl<T: Transport> MetadataClient<T> {
    /// Adds `entry`, whose chunks are committed.
    pub async fn record_checkpoint(&self, entry: CheckpointEntry) -> Result<()> {
        self.propose_to_cluster(RecordCheckpoint { entry }).await
    }

    /// Removes the entry with `mac`, and releases nothing.
    pub async fn delete_checkpoint(&self, mac: Hash) -> Result<()> {
        self.propose_to_cluster(DeleteCheckpoint { mac }).await
    }

    /// Returns all entries. The caller must authenticate them.
    pub async fn list_checkpoints(&self) -> Result<Vec<CheckpointEntry>> {
        let mut entries = Vec::new();
        let mut cursor = (self.transport.get_active_format() >= FormatVersion::CHECKPOINTS)
            .then_some(Hash([0; Hash::LENGTH]));
        while let Some(start) = cursor {
            let page;
            (page, cursor) = self.query_cluster(ListCheckpoints { start }).await?;
            entries.extend(page);
        }
        Ok(entries)
    }
}
