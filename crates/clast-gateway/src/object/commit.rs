//! The steps of I8 that follow the commit of an object's chunks: check their volumes, insert the
//! manifest if the key is absent, and commit a copy of the winning manifest.

use std::sync::Arc;
use std::time::Instant;

use clast_codec::hash_file;
use clast_metadata::{
    ChunkRef, MAX_CHUNK_COUNT, Manifest, ManifestInsert, MetadataError, ObjectAttributes, UniqueId,
    UploadRef,
};
use clast_planner::Timestamp;

use super::comparison::Fingerprint;
use super::{ObjectError, Objects, mac, validate_key};
use crate::compute::start_detached_task;
use crate::release::PendingChunk;
use crate::waveform::derive_rows;
use crate::waveform::ingest::StoredIndex;
use crate::write::Content;

/// An object that may be acknowledged.
#[derive(Debug)]
pub struct Committed {
    /// The key's manifest. After a repeated write it has the first write's ETag and attributes.
    pub manifest: Arc<Manifest>,
    /// `false` if an earlier write had stored the same bytes under the key.
    pub created: bool,
}

/// An object whose chunks are committed.
pub(super) struct Draft<'name> {
    pub(super) bucket: &'name str,
    pub(super) key: &'name str,
    pub(super) chunks: Vec<ChunkRef>,
    /// Those of `chunks` that the current request wrote.
    pub(super) pending_chunks: Vec<PendingChunk>,
    pub(super) part_sizes: Vec<u64>,
    pub(super) crc64: u64,
    pub(super) etag: String,
    pub(super) attributes: ObjectAttributes,
    pub(super) index: StoredIndex,
}

/// How the chunks of a draft were written.
pub(super) enum Origin {
    /// By the current request.
    Request { started_at: Instant },
    /// For the source of a copy.
    Copy,
    /// As the `parts`, given by number and ID, of a multipart upload.
    Upload {
        upload: UploadRef,
        parts: Vec<(u32, UniqueId)>,
    },
}

impl Objects {
    /// Stores `content` under `key`. It succeeds if the key is absent or has the same bytes.
    pub async fn commit_object(
        &self,
        bucket: &str,
        key: &str,
        content: Content,
        etag: String,
        attributes: ObjectAttributes,
    ) -> Result<Committed, ObjectError> {
        validate_key(key)?;
        let draft = Draft {
            bucket,
            key,
            chunks: content.chunks,
            pending_chunks: content.pending_chunks,
            part_sizes: vec![content.size],
            crc64: content.crc64,
            etag,
            attributes,
            index: content.index,
        };
        let started_at = content.started_at;
        self.commit_draft(draft, Origin::Request { started_at })
            .await
    }

    pub(super) async fn commit_draft(
        &self,
        mut draft: Draft<'_>,
        origin: Origin,
    ) -> Result<Committed, ObjectError> {
        if draft.chunks.len() > MAX_CHUNK_COUNT {
            let size = draft.part_sizes.iter().sum();
            return Err(ObjectError::ObjectTooLarge { size });
        }
        self.check_copy_retries()?;
        let acknowledged_since = match origin {
            Origin::Request { started_at } => Some(started_at),
            Origin::Copy | Origin::Upload { .. } => None,
        };
        let mut owned_chunks = std::mem::take(&mut draft.pending_chunks);
        owned_chunks.append(&mut draft.index.pending_chunks);
        let relocation = self.relocate_draft(&mut draft, acknowledged_since);
        owned_chunks.extend(relocation.await?);

        let secondary_rows = derive_rows(draft.index.directory.take()).await?;
        let manifest = self.build_manifest(draft);
        let proposed = Fingerprint {
            content_hash: manifest.content_hash,
            part_sizes: manifest.part_sizes.clone(),
            crc64: manifest.crc64,
        };
        let insert = ManifestInsert {
            manifest,
            // From here on the catalog decides which of them are released.
            owned_chunks: owned_chunks
                .into_iter()
                .map(PendingChunk::into_retained)
                .collect(),
            secondary_rows,
        };
        // A client that disconnects now must not leave a manifest without a copy.
        let committed = start_detached_task(self.clone().insert_manifest(insert, origin)).await?;
        if !committed.created {
            self.confirm_winner(&committed.manifest, &proposed).await?;
        }
        Ok(committed)
    }

    /// Returns the key's manifest. If that is the one in `insert`, its copy is committed too.
    async fn insert_manifest(
        self,
        insert: ManifestInsert,
        origin: Origin,
    ) -> Result<Committed, ObjectError> {
        let proposed = &insert.manifest;
        let (bucket, key, write_id) = (
            proposed.bucket.clone(),
            proposed.key.clone(),
            proposed.write_id,
        );
        let metadata = &self.context.metadata;
        let result = match origin {
            Origin::Request { .. } | Origin::Copy => metadata.insert_manifest(insert).await,
            Origin::Upload { upload, parts } => {
                metadata.complete_upload(&upload, parts, insert).await
            }
        };
        if let Err(MetadataError::Unavailable(_)) = result {
            self.retry_uncertain_copy(&bucket, &key);
        }
        let winner = result?;
        let created = winner.write_id == write_id;
        let manifest = self.accept_manifest(&bucket, &key, winner)?;
        if created {
            let result = self.store_manifest_copy(&manifest, None).await;
            result.inspect_err(|_| self.retry_manifest_copy(&bucket, &key))?;
        }
        Ok(Committed { manifest, created })
    }

    /// Prepares the acknowledgement of the write `proposed`, for which the catalog holds an earlier
    /// write's `winner`. That write may have failed between its insert and its copy.
    pub(super) async fn confirm_winner(
        &self,
        winner: &Manifest,
        proposed: &Fingerprint,
    ) -> Result<(), ObjectError> {
        if !self.has_same_content(winner, proposed).await? {
            return Err(ObjectError::Conflict);
        }
        self.store_manifest_copy(winner, None).await
    }

    fn build_manifest(&self, draft: Draft<'_>) -> Manifest {
        let mut manifest = Manifest {
            bucket: draft.bucket.to_owned(),
            key: draft.key.to_owned(),
            size: draft.part_sizes.iter().sum(),
            content_hash: hash_file(draft.chunks.iter().map(|chunk| chunk.hash)),
            crc64: draft.crc64,
            etag: draft.etag,
            part_sizes: draft.part_sizes,
            chunks: draft.chunks.into(),
            created_at: Timestamp::now(),
            write_id: UniqueId::generate(),
            attributes: draft.attributes,
            attachments: draft.index.attachments,
            mac: [0; 32],
        };
        mac::sign_manifest(&self.context.keys.manifest_mac, &mut manifest);
        manifest
    }
}
