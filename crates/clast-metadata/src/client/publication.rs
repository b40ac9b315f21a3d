//! Reserves and publishes the changes of keys.

use super::{MetadataClient, Result, Transport};
use crate::catalog::publication::{
    GetKeyState, ListPendingKeys, PublishKey, ReserveChange, ReserveKey,
};
use crate::{
    CompletedParts, Exclusion, FileName, KeyState, KeyVersion, ManifestInsert, Reservation,
    StoredCopy,
};

impl<T: Transport> MetadataClient<T> {
    /// Reserves the key of `insert` if it is absent, and then closes the upload of `completed`.
    ///
    /// After a rejection or any other answer, `insert.owned_chunks` still belong to the caller.
    pub async fn reserve_key(
        &self,
        insert: ManifestInsert,
        completed: Option<CompletedParts>,
    ) -> Result<Reservation> {
        let shard = self.compute_shard(&insert.manifest.bucket, &insert.manifest.key);
        let command = ReserveKey { insert, completed };
        self.propose_to_shard(shard, command).await
    }

    /// Reserves `insert` and `exclusion` as the successor of the published version `expected`.
    /// Returns the key's state, which is another one if `expected` had a successor already.
    pub async fn reserve_change(
        &self,
        expected: KeyVersion,
        insert: ManifestInsert,
        exclusion: Exclusion,
    ) -> Result<KeyState> {
        let shard = self.compute_shard(&insert.manifest.bucket, &insert.manifest.key);
        let command = ReserveChange {
            expected,
            insert,
            exclusion,
        };
        self.propose_to_shard(shard, command).await
    }

    /// Makes the version of `copy` visible. Returns the key's state, which may be a later one.
    pub async fn publish_key(&self, name: FileName, copy: StoredCopy) -> Result<KeyState> {
        let shard = self.compute_shard(&name.bucket, &name.key);
        let command = PublishKey { name, copy };
        self.propose_to_shard(shard, command).await
    }

    /// Returns the latest state of a key, which clients must not see unless it has a copy.
    pub async fn get_key_state(&self, name: FileName) -> Result<Option<KeyState>> {
        let shard = self.compute_shard(&name.bucket, &name.key);
        self.query_shard(shard, GetKeyState { name }).await
    }

    /// Returns the first keys of `shard` that have a pending change.
    pub async fn list_pending_keys(&self, shard: u32) -> Result<Vec<FileName>> {
        self.query_shard(shard, ListPendingKeys {}).await
    }
}
