//! Inserts manifest copies into restored shards, and chooses among the copies of one key.
//!
//! Only the winner of a key is ever copied (I8), so its copies are revisions of one write, and the
//! highest readable one is kept. A key has copies of two writes only if an earlier recovery lost or
//! discarded the first, so the second has a higher recovery epoch. Format 1 left only their times to
//! compare.

use std::sync::Arc;

use bytes::Bytes;
use clast_metadata::{
    ChunkRef, Exclusion, IndexState, KeyVersion, Manifest, ManifestInsert, MetadataError,
    OPEN_SHARD_EPOCH, Rejection, RestoreOutcome, StoredCopy,
};
use clast_objects::{InvalidManifestCopy, ManifestCopy, have_equal_checksums};
use clast_protocol::record::ChunkIdentity;
use clast_raft::GroupId;
use clast_waveform::{derive_rows, read_directory};
use futures::{TryFutureExt, TryStreamExt, stream};

use crate::catalog::{MAX_CONCURRENT_COPY_COUNT, Rebuild, ScanPurpose};
use crate::objects::{has_acknowledged_loss, is_readable};
use crate::retry_request;
use crate::rollback::compare_with_shard;
use crate::runs::get_record_range;

/// A chunk takes one permit for this many bytes, and restores one key at a time with each permit.
const CHUNK_BYTES_PER_PERMIT: usize = 4096;

impl Rebuild<'_> {
    /// Restores the keys whose copies `record` contains or completes.
    pub(crate) async fn restore_copy(&self, record: &ChunkIdentity) -> Result<(), MetadataError> {
        let (address, hash) = (record.address, record.chunk_hash);
        let permit_count = (address.length as usize / CHUNK_BYTES_PER_PERMIT)
            .clamp(1, MAX_CONCURRENT_COPY_COUNT / 4);
        let _permits = self.copy_permits.acquire_many(permit_count as u32).await;
        let chunk = ChunkRef { address, hash };
        self.report.lock().scanned_copy_count += 1;
        let copies = match self.reader.read_chunk(&chunk).await {
            Ok(content) => self.assembler.lock().add_chunk(&content),
            Err(_) => vec![Err(InvalidManifestCopy)],
        };
        let restore_copy = |copy: Result<ManifestCopy, InvalidManifestCopy>| async move {
            let Ok(copy) = copy else {
                if self.has_shards() {
                    let range = get_record_range(self.cluster.profile, address);
                    self.report.lock().losses.add_range(address.volume, range);
                    self.unreadable_copies.lock().push(chunk);
                }
                return Ok(());
            };
            if self.purpose == ScanPurpose::Withdrawals {
                return self
                    .restore_withdrawal(OPEN_SHARD_EPOCH, &copy.manifest, copy.exclusion.as_ref())
                    .await;
            }
            self.compare_copy(&copy).await?;
            if !self.has_shards() || self.lost_history.get().is_some() {
                return Ok(());
            }
            match self.restore_key(copy, chunk, None).await {
                Err(error) if self.needs_gateway(&error) => {
                    (self.report.lock().unreconciled_volumes).insert(address.volume);
                    Ok(())
                }
                result => result,
            }
        };
        stream::iter(copies.into_iter().map(Ok))
            .try_for_each_concurrent(permit_count, restore_copy)
            .await
    }

    /// Records the proof, if `copy` shows that an open shard has lost changes. Such a shard needs a
    /// restore: it would also release the parts of uploads that were completed later.
    async fn compare_copy(&self, copy: &ManifestCopy) -> Result<(), MetadataError> {
        let is_open =
            (self.find_epoch(&copy.manifest)).is_none_or(|epoch| epoch == OPEN_SHARD_EPOCH);
        if self.purpose == ScanPurpose::Recovery
            && is_open
            && let Some(proof) = retry_request(|| compare_with_shard(self.cluster, copy)).await?
        {
            self.lost_history.get_or_init(|| proof);
        }
        Ok(())
    }

    /// Returns whether an open shard refused a key because of a pending change, which no gateway can
    /// publish before `cluster` opens.
    fn needs_gateway(&self, error: &MetadataError) -> bool {
        self.epochs.contains_key(&GroupId::Cluster) && *error == Rejection::Conflict.into()
    }

    /// `chunk` is the segment that completed `copy`. A `directory` saves reading that of the time index.
    pub(crate) async fn restore_key(
        &self,
        copy: ManifestCopy,
        chunk: ChunkRef,
        directory: Option<Bytes>,
    ) -> Result<(), MetadataError> {
        let (metadata, manifest) = (&self.cluster.metadata, copy.manifest);
        // These rows are in the shards of the chunk hashes, whichever shard has the key. The copy does
        // not say which chunks are replacements, and those of earlier revisions may be lost.
        if manifest.revision > 0 {
            self.add_replacement_chunks(&manifest).await?;
        }
        let Some(epoch) = self.find_epoch(&manifest) else {
            return Ok(());
        };
        // A recovery of `cluster` creates and reports the missing buckets after the scan.
        if epoch == OPEN_SHARD_EPOCH
            && !self.epochs.contains_key(&GroupId::Cluster)
            && self
                .cluster
                .get_view()
                .get_bucket(&manifest.bucket)
                .is_none()
        {
            metadata.create_bucket(&manifest.bucket).await?;
        }
        self.restore_withdrawal(epoch, &manifest, copy.exclusion.as_ref())
            .await?;
        let exclusion = copy.exclusion.clone().unwrap_or_default();
        let stored_copy = (copy.segment_count == 1).then(|| StoredCopy {
            version: KeyVersion::new(&manifest, &exclusion),
            chunks: Arc::new([chunk]),
            is_shared: copy.is_shared,
        });
        let withdrawal = exclusion.to_withdrawal(&manifest.get_name());
        let insert = self.build_insert(manifest, directory).await;
        self.restore_insert(epoch, insert, stored_copy, copy.exclusion)
            .await?;
        // A recovery does this for all keys, once `cluster` has every withdrawal.
        match withdrawal.filter(|_| self.purpose == ScanPurpose::Adoption) {
            Some(known) => retry_request(|| metadata.propagate_withdrawal(epoch, &known)).await,
            None => Ok(()),
        }
    }

    async fn add_replacement_chunks(&self, manifest: &Manifest) -> Result<(), MetadataError> {
        let metadata = &self.cluster.metadata;
        retry_request(|| metadata.add_replacement_chunks(manifest.iter_chunks().collect())).await
    }

    /// Returns the recovery epoch of the shard of `manifest`, if that shard is being rebuilt.
    pub(crate) fn find_epoch(&self, manifest: &Manifest) -> Option<u32> {
        let shard = (self.cluster.metadata).compute_shard(&manifest.bucket, &manifest.key);
        self.epochs.get(&GroupId::Catalog(shard)).copied()
    }

    pub(crate) async fn restore_manifest(
        &self,
        epoch: u32,
        manifest: Manifest,
        exclusion: Option<Exclusion>,
    ) -> Result<(), MetadataError> {
        let insert = self.build_insert(manifest, None).await;
        self.restore_insert(epoch, insert, None, exclusion).await
    }

    async fn restore_insert(
        &self,
        epoch: u32,
        (insert, index): (ManifestInsert, IndexState),
        copy: Option<StoredCopy>,
        exclusion: Option<Exclusion>,
    ) -> Result<(), MetadataError> {
        let (metadata, manifest, mut replaced) = (&self.cluster.metadata, &insert.manifest, None);
        loop {
            let restore = || {
                metadata.restore_manifest_with_index(
                    epoch,
                    insert.clone(),
                    replaced.clone(),
                    copy.clone(),
                    exclusion.clone(),
                    index,
                )
            };
            let (existing, has_copy, existing_exclusion) = match retry_request(restore).await? {
                RestoreOutcome::Present => return Ok(()),
                RestoreOutcome::Inserted => {
                    self.report.lock().restored_manifest_count += 1;
                    return Ok(());
                }
                RestoreOutcome::Differs {
                    existing,
                    has_copy,
                    exclusion,
                } => (existing, has_copy, exclusion),
            };
            // Clients may have seen every key of an open shard.
            let is_conflict = (has_copy || epoch == OPEN_SHARD_EPOCH)
                && !have_equal_checksums(&existing, manifest);
            let is_accepted = if epoch == OPEN_SHARD_EPOCH {
                takes_precedence(manifest, &existing, has_copy)
                    && self.permit_open_replacement(manifest, &existing)
            } else if existing.write_id == manifest.write_id
                && existing.revision != manifest.revision
            {
                self.resolve_revisions(manifest, &existing).await?
            } else {
                takes_precedence(manifest, &existing, has_copy)
            };
            if !is_accepted {
                self.unindexed.lock().remove(&manifest.mac);
                if is_conflict {
                    self.preserve_manifest(manifest.clone(), exclusion).await?;
                }
                return Ok(());
            }
            if is_conflict {
                self.preserve_manifest((*existing).clone(), Some(existing_exclusion))
                    .await?;
            }
            let (existing, _) = self.build_insert(*existing, None).await;
            self.unindexed.lock().remove(&existing.manifest.mac);
            replaced = Some(existing);
        }
    }

    /// Returns whether `copied` replaces `existing`, another revision of its write in a closed shard.
    /// Reads can use the chunks of both afterwards, because each may have some that the other has lost.
    async fn resolve_revisions(
        &self,
        copied: &Manifest,
        existing: &Manifest,
    ) -> Result<bool, MetadataError> {
        // The chunks of every later revision are replacements already.
        if let Some(original) = [copied, existing]
            .iter()
            .find(|manifest| manifest.revision == 0)
        {
            self.add_replacement_chunks(original).await?;
        }
        let get_precedence = |manifest| (is_readable(self.cluster, manifest), manifest.revision);
        Ok(get_precedence(copied) > get_precedence(existing))
    }

    /// Returns whether `copied` may replace `existing`, which clients of an open shard may have seen
    /// or restored. If neither is readable, the key is reported, so that the copy is tried again.
    fn permit_open_replacement(&self, copied: &Manifest, existing: &Manifest) -> bool {
        if existing.write_id != copied.write_id {
            return false;
        }
        let is_permitted = is_readable(self.cluster, copied);
        if !is_permitted && !is_readable(self.cluster, existing) {
            let losses = &mut self.report.lock().losses;
            losses.unreadable_objects.insert(copied.into());
        }
        is_permitted
    }

    async fn build_insert(
        &self,
        manifest: Manifest,
        directory: Option<Bytes>,
    ) -> (ManifestInsert, IndexState) {
        let rows = match directory {
            Some(_) => derive_rows(directory).await,
            None => (read_directory(&self.reader, &manifest).and_then(derive_rows)).await,
        };
        let mut index = IndexState::Readable;
        if rows.is_err() {
            self.unindexed.lock().insert(manifest.mac, manifest.clone());
            index = match has_acknowledged_loss(self.cluster, &manifest) {
                true => IndexState::Lost,
                false => IndexState::Rebuildable,
            };
        }
        let insert = ManifestInsert {
            manifest,
            owned_chunks: Arc::default(),
            secondary_rows: rows.unwrap_or_default(),
        };
        (insert, index)
    }

    /// Reads the unreadable time indices once more, now that all replacement chunks are known, and
    /// reports those that fail again.
    pub(crate) async fn retry_unindexed_manifests(&self) -> Result<(), MetadataError> {
        let manifests = std::mem::take(&mut *self.unindexed.lock());
        let retry_manifest = |manifest| async {
            match self.find_epoch(&manifest) {
                Some(epoch) => match self.restore_manifest(epoch, manifest, None).await {
                    Err(error) if self.needs_gateway(&error) => Ok(()),
                    result => result,
                },
                None => Ok(()),
            }
        };
        stream::iter(manifests.into_values().map(Ok))
            .try_for_each_concurrent(MAX_CONCURRENT_COPY_COUNT, retry_manifest)
            .await?;
        let unindexed = self.unindexed.lock();
        let losses = &mut self.report.lock().losses;
        (losses.unindexed_objects).extend(unindexed.values().map(Into::into));
        Ok(())
    }
}

/// Returns whether `copied` replaces the manifest `existing` of its key.
fn takes_precedence(copied: &Manifest, existing: &Manifest, existing_has_copy: bool) -> bool {
    let get_precedence = |manifest: &Manifest| {
        let write = (
            manifest.recovery_epoch,
            manifest.created_at,
            manifest.write_id,
        );
        (write, manifest.revision, manifest.mac)
    };
    let is_confirmed = existing_has_copy || existing.write_id == copied.write_id;
    !is_confirmed || get_precedence(copied) > get_precedence(existing)
}
