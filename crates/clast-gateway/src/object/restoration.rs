//! Establishes P1 for a key that the catalog holds, before any write of it is acknowledged.
//!
//! Degraded chunks are written again, and a *revision* of the manifest names their new addresses.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

use clast_metadata::{ChunkRef, FileName, KeyState, KeyVersion, Manifest};
use clast_planner::{ChunkAddress, VolumeId};

use super::commit::{MAX_ATTEMPT_COUNT, Proposal, describe_exhausted_attempts};
use super::redundancy::Evidence;
use super::{ObjectError, Objects};
use crate::admission::INTERNAL_ACCESS_KEY;
use crate::waveform::ingest::{get_index_version, index_range, store_index};
use crate::waveform::{derive_rows, read_directory};

impl Objects {
    /// Stores the manifest copy of the key `name` again, if it has a segment at `offset` of `volume`.
    pub(crate) async fn replace_manifest_copy(
        &self,
        name: FileName,
        volume: VolumeId,
        offset: u64,
    ) -> Result<(), ObjectError> {
        let is_lost =
            |chunk: &ChunkRef| (chunk.address.volume, chunk.address.offset) == (volume, offset);
        if let Some(mut state) = self.context.metadata.get_key_state(name.clone()).await?
            && state.copy_chunks.iter().any(is_lost)
        {
            state.copy_chunks = Arc::default();
            self.publish_state(self.authenticate_state(&name, state)?)
                .await?;
        }
        Ok(())
    }

    /// Applies [`Self::ensure_durability`] to the key `name`, whose chunks must be readable.
    pub(crate) async fn restore_key(&self, name: &FileName) -> Result<(), ObjectError> {
        let state = self.load_state(name).await?;
        self.ensure_durability(state, Evidence::None, None).await?;
        Ok(())
    }

    /// Returns the key's manifest once it is published, and neither its content, nor an attachment,
    /// nor its copy is degraded.
    ///
    /// `evidence` is about the chunks of `state`. `source` has the same bytes in other chunks.
    pub(super) async fn ensure_durability(
        &self,
        mut state: KeyState,
        mut evidence: Evidence<'_>,
        source: Option<&Manifest>,
    ) -> Result<Arc<Manifest>, ObjectError> {
        let mut evidence_version = state.get_version();
        for _ in 0..MAX_ATTEMPT_COUNT {
            state = self.publish_state(state).await?;
            if state.get_version() != evidence_version {
                evidence = Evidence::None;
            }
            let (chunks, check_time) = (state.iter_chunks().collect(), Instant::now());
            let degraded = self.find_degraded_chunks(chunks, evidence).await?;
            if degraded.is_empty() {
                return Ok(self.manifests.insert(state.manifest));
            }
            evidence = Evidence::ConfirmedSince(check_time);
            evidence_version = state.get_version();
            if (state.manifest.iter_chunks()).all(|chunk| !degraded.contains(&chunk.address)) {
                state.copy_chunks = Arc::default();
                continue;
            }
            let (name, expected) = (state.manifest.get_name(), state.get_version());
            let revision = self.revise_manifest(state.clone(), degraded, source);
            let insert = self.build_insert(&mut revision.await?);
            evidence_version = KeyVersion::new(&insert.manifest, state.exclusion);
            let metadata = &self.context.metadata;
            let reservation = metadata.reserve_change(expected, insert, state.exclusion);
            state = self.authenticate_state(&name, reservation.await?)?;
        }
        Err(describe_exhausted_attempts())
    }

    async fn revise_manifest(
        &self,
        state: KeyState,
        mut degraded: BTreeSet<ChunkAddress>,
        source: Option<&Manifest>,
    ) -> Result<Proposal, ObjectError> {
        let mut manifest = Manifest {
            revision: state.compute_next_revision(state.manifest.revision),
            ..state.manifest
        };
        let degraded_index_chunks = Vec::from_iter(
            manifest
                .iter_attachment_chunks()
                .filter(|chunk| degraded.contains(&chunk.address)),
        );
        let mut owned_chunks = Vec::new();
        // An index depends on the part boundaries, so a lost one cannot be reproduced exactly.
        if let Some(source) = source.filter(|_| !degraded_index_chunks.is_empty()) {
            manifest.attachments.clone_from(&source.attachments);
            manifest.attachment_revision = manifest.revision;
            // The chunks of `source` are released with its request.
            let borrowed_chunks = source.iter_attachment_chunks();
            degraded.extend(borrowed_chunks.map(|chunk| chunk.address));
        } else if (self
            .find_read_error(
                degraded_index_chunks,
                &manifest.stripes,
                INTERNAL_ACCESS_KEY,
            )
            .await?)
            .is_some()
        {
            let (stripes, size) = (manifest.stripes.clone(), manifest.size);
            let version = get_index_version();
            let index = index_range(&self.reader, stripes, 0..size, version, INTERNAL_ACCESS_KEY);
            let index = store_index(&self.writer, index.await?, size).await?;
            (manifest.attachments, owned_chunks) = (index.attachments, index.pending_chunks);
            manifest.attachment_revision = manifest.revision;
        }
        let relocation = self.relocate_chunks(&mut manifest, &degraded, source);
        owned_chunks.extend(relocation.await?);
        let directory = read_directory(&self.reader, &manifest).await?;
        Ok(Proposal {
            manifest,
            owned_chunks,
            secondary_rows: derive_rows(directory).await?,
        })
    }
}
