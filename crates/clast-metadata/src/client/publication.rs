//! Reserves and publishes the changes of keys.

use clast_planner::ChunkAddress;

use super::{MetadataClient, Result, Transport};
use crate::catalog::confirmations::ConfirmKey;
use crate::catalog::publication::{
    GetKeyState, ListPendingKeys, PublishKey, ReserveChange, ReserveKey,
};
use crate::{
    AnnouncementId, CompletedParts, Exclusion, FileName, KeyState, KeyVersion, ManifestInsert,
    Reservation, StoredCopy,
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
        self.reserve_announced_key(insert, completed, None).await
    }

    /// Like [`Self::reserve_key`]. If `announcement` has been cancelled, the time of `insert` is rejected as final.
    pub async fn reserve_announced_key(
        &self,
        insert: ManifestInsert,
        completed: Option<CompletedParts>,
        announcement: Option<AnnouncementId>,
    ) -> Result<Reservation> {
        let shard = self.compute_shard(&insert.manifest.bucket, &insert.manifest.key);
        let command = ReserveKey {
            insert,
            completed,
            announcement,
            min_position: self.positions.get_position(shard),
        };
        let reservation = self.propose_to_shard(shard, command).await?;
        if let Reservation::Decided(state) = &reservation {
            self.positions.add_position(shard, state.get_position());
        }
        Ok(reservation)
    }

    /// Reserves `insert` and `exclusion` as the successor of the published version `expected`.
    /// Returns the key's state, which is another one if `expected` had a successor already.
    pub async fn reserve_change(
        &self,
        expected: KeyVersion,
        insert: ManifestInsert,
        exclusion: Exclusion,
    ) -> Result<KeyState> {
        (self.reserve_announced_change(expected, insert, exclusion, None)).await
    }

    /// Like [`Self::reserve_change`]. If `announcement` has been cancelled, the time of the correction is rejected as final.
    pub async fn reserve_announced_change(
        &self,
        expected: KeyVersion,
        insert: ManifestInsert,
        exclusion: Exclusion,
        announcement: Option<AnnouncementId>,
    ) -> Result<KeyState> {
        (self.propose_change(expected, insert, exclusion, None, announcement)).await
    }

    /// Like [`Self::reserve_change`], for a revision whose new chunks were checked after `state` was read.
    ///
    /// It is rejected with a conflict if the key has been confirmed since then. After a rejection,
    /// `insert.owned_chunks` still belong to the caller.
    pub async fn reserve_revision(
        &self,
        state: KeyState,
        insert: ManifestInsert,
    ) -> Result<KeyState> {
        let count = Some(state.confirmation_count);
        self.propose_change(state.get_version(), insert, state.exclusion, count, None)
            .await
    }

    /// Returns the latest state of the key `name`. If that has `version`, no revision that was checked
    /// earlier can be reserved any more.
    pub async fn confirm_key(
        &self,
        name: FileName,
        version: KeyVersion,
    ) -> Result<Option<KeyState>> {
        let state = self.get_key_state(name.clone()).await?;
        // The count rises after this read, even if the command of a concurrent request raises it.
        let count = match &state {
            Some(state) if state.get_version() == version => state.confirmation_count + 1,
            _ => return Ok(state),
        };
        let shard = self.compute_shard(&name.bucket, &name.key);
        let state = self
            .propose_to_shard(shard, ConfirmKey { name, count })
            .await?;
        Ok(Some(self.observe_state(shard, state)))
    }

    async fn propose_change(
        &self,
        expected: KeyVersion,
        insert: ManifestInsert,
        exclusion: Exclusion,
        confirmation_count: Option<u64>,
        announcement: Option<AnnouncementId>,
    ) -> Result<KeyState> {
        let shard = self.compute_shard(&insert.manifest.bucket, &insert.manifest.key);
        let command = ReserveChange {
            expected,
            insert,
            exclusion,
            min_position: self.positions.get_position(shard),
            confirmation_count,
            announcement,
        };
        Ok(self.observe_state(shard, self.propose_to_shard(shard, command).await?))
    }

    /// Makes the version of `copy` visible. Returns the key's state, which may be a later one.
    pub async fn publish_key(&self, name: FileName, copy: StoredCopy) -> Result<KeyState> {
        self.propose_publication(name, copy, None).await
    }

    /// Like [`Self::publish_key`]. It keeps a recorded copy other than that of `state`.
    pub async fn publish_state(&self, state: &KeyState, copy: StoredCopy) -> Result<KeyState> {
        let addresses = state
            .copy_chunks
            .iter()
            .map(|chunk| chunk.address)
            .collect();
        self.propose_publication(state.manifest.get_name(), copy, Some(addresses))
            .await
    }

    async fn propose_publication(
        &self,
        name: FileName,
        copy: StoredCopy,
        replaced_addresses: Option<Vec<ChunkAddress>>,
    ) -> Result<KeyState> {
        let shard = self.compute_shard(&name.bucket, &name.key);
        let command = PublishKey {
            name,
            copy,
            replaced_addresses,
        };
        Ok(self.observe_state(shard, self.propose_to_shard(shard, command).await?))
    }

    /// Returns the latest state of a key, which clients must not see unless it has a copy.
    pub async fn get_key_state(&self, name: FileName) -> Result<Option<KeyState>> {
        let shard = self.compute_shard(&name.bucket, &name.key);
        let state = self.query_shard(shard, GetKeyState { name }).await?;
        Ok(state.map(|state| self.observe_state(shard, state)))
    }

    /// Makes the command that commits a copy of `state` carry the position of `shard`.
    fn observe_state(&self, shard: u32, state: KeyState) -> KeyState {
        self.positions.add_position(shard, state.get_position());
        state
    }

    /// Returns the first keys of `shard` that have a pending change.
    pub async fn list_pending_keys(&self, shard: u32) -> Result<Vec<FileName>> {
        self.query_shard(shard, ListPendingKeys {}).await
    }
}
