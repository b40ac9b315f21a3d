//! The steps of I8 that follow the commit of an object's chunks: check their holders, reserve the key
//! if it is absent, and publish the winning manifest.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use clast_codec::{Hash, hash_file};
use clast_common::task::start_detached_task;
use clast_metadata::{
    ChunkRef, CompletedParts, KeyState, MAX_CHUNK_COUNT, Manifest, ManifestInsert, MetadataError,
    ObjectAttributes, Rejection, Reservation, StripeList, UniqueId,
};
use clast_planner::Timestamp;
use clast_stripes::pending::PendingChunk;
use clast_stripes::write::{Content, StoredIndex};

use crate::convergence::StripeCopies;
use crate::indexer::Indexer;
use crate::proposal::{
    MAX_ATTEMPT_COUNT, Proposal, compute_retry_time, describe_exhausted_attempts,
    wait_until_effective,
};
use crate::redundancy::Evidence;
use crate::restoration::RepeatedWrite;
use crate::{ObjectError, Objects, QuotaSubject, mac, validate_key};

/// An object that may be acknowledged.
#[derive(Debug)]
pub struct Committed {
    /// The key's manifest. After a repeated write it has the first write's ETag and attributes.
    pub manifest: Arc<Manifest>,
    /// `false` if another upload had stored the same bytes under the key.
    pub created: bool,
}

/// An object whose chunks are committed.
pub(crate) struct NewObject<'name> {
    pub(crate) bucket: &'name str,
    pub(crate) key: &'name str,
    pub(crate) stripes: StripeList,
    pub(crate) content_hash: Hash,
    /// The chunks of `stripes` that the current request wrote.
    pub(crate) pending_chunks: Vec<PendingChunk>,
    /// Other chunks that this gateway has just written, for the parts of the object.
    pub(crate) confirmed_chunks: Vec<ChunkRef>,
    pub(crate) part_sizes: Vec<u64>,
    pub(crate) crc64: u64,
    pub(crate) etag: String,
    pub(crate) attributes: ObjectAttributes,
    pub(crate) index: StoredIndex,
}

/// The upload that a successful commit closes.
pub(crate) struct CompletionRequest {
    pub(crate) completed: CompletedParts,
    /// Whether an existing key is a conflict even if it has the same bytes.
    pub(crate) requires_absent_key: bool,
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
        let new_object = NewObject {
            bucket,
            key,
            stripes: content.stripes,
            content_hash: hash_file(content.section_hashes),
            pending_chunks: content.pending_chunks,
            confirmed_chunks: Vec::new(),
            part_sizes: vec![content.size],
            crc64: content.crc64,
            etag,
            attributes,
            index: content.index,
        };
        self.commit_new_object(new_object, content.started_at, None)
            .await
    }

    /// The pending and confirmed chunks of `new_object` were written after `start_time`.
    pub(crate) async fn commit_new_object(
        &self,
        mut new_object: NewObject<'_>,
        start_time: Instant,
        completion: Option<CompletionRequest>,
    ) -> Result<Committed, ObjectError> {
        let mut written_chunks = HashSet::from_iter(new_object.confirmed_chunks.drain(..));
        let mut proposal = new_object.into_proposal(&*self.indexer).await?;
        written_chunks.extend(
            proposal
                .owned_chunks
                .iter()
                .map(PendingChunk::get_reference),
        );
        let evidence = Evidence::Partial(&written_chunks, start_time);
        // P1 holds at the acknowledgement, which can be hours after the first chunk was stored.
        let chunks = Vec::from_iter(proposal.manifest.iter_chunks());
        let mut check_time = Instant::now();
        let degraded = self.find_degraded_chunks(chunks.clone(), evidence).await?;
        if !degraded.is_empty() {
            let copies = StripeCopies::new(proposal.manifest, chunks, evidence, degraded);
            let complete = self.replace_degraded_stripes(copies, None).await?;
            (proposal.manifest, check_time) = (complete.manifest, complete.check_time);
            proposal.owned_chunks.extend(complete.new_chunks);
        }
        // A client that disconnects now does not delay the publication or a restoration.
        let commit = self
            .clone()
            .commit_proposal(proposal, check_time, completion);
        start_detached_task(commit).await
    }

    /// `check_time` is the start of the last check of the chunks, which can take minutes.
    async fn commit_proposal(
        self,
        mut proposal: Proposal,
        check_time: Instant,
        completion: Option<CompletionRequest>,
    ) -> Result<Committed, ObjectError> {
        self.history.confirm_history().await?;
        if self.history.check_suspicion().is_err() {
            // This fails for an absent key, which may have other bytes in a lost history.
            (self.get_manifest(&proposal.manifest.bucket, &proposal.manifest.key)).await?;
        }
        let (name, size) = (proposal.manifest.get_name(), proposal.manifest.size);
        // The parts of a completion are counted already.
        let quota_permit = match completion {
            Some(_) => None,
            None => (self.acquire_quota(QuotaSubject::Object(&name), size)).await?,
        };
        #[cfg(feature = "fault-injection")]
        crate::faults::wait_while_set("pause_reservation").await;
        proposal.manifest.created_at = Timestamp::now();
        let completed = completion.as_ref().map(|completion| &completion.completed);
        let state = self.reserve_key(&mut proposal, completed).await?;
        drop(quota_permit);
        wait_until_effective(state.manifest.created_at).await;
        let created = state.manifest.write_id == proposal.manifest.write_id;
        let manifest = if created {
            let evidence = Evidence::ConfirmedSince(check_time);
            self.ensure_durability(state, evidence, None).await?
        } else {
            self.repeat_write(state, proposal, check_time, completion)
                .await?
        };
        Ok(Committed { manifest, created })
    }

    /// Returns the state of the key. If another write has won, `proposal` still owns its chunks.
    async fn reserve_key(
        &self,
        proposal: &mut Proposal,
        completed: Option<&CompletedParts>,
    ) -> Result<KeyState, ObjectError> {
        let (metadata, name) = (&self.cluster.metadata, proposal.manifest.get_name());
        let shard = metadata.compute_shard(&name.bucket, &name.key);
        let recovery_epoch = &self.recovery_epochs[shard as usize];
        for attempt_index in 0..MAX_ATTEMPT_COUNT {
            proposal.manifest.recovery_epoch = recovery_epoch.load(Ordering::Relaxed);
            let mut announcement = None;
            if proposal.manifest.is_searchable(&proposal.secondary_rows) {
                let time;
                (announcement, time) = (metadata
                    .announce_change(&proposal.manifest, Some(&proposal.secondary_rows)))
                .await?;
                proposal.manifest.created_at = proposal.manifest.created_at.max(time);
                #[cfg(feature = "fault-injection")]
                crate::faults::wait_while_set("pause_announced_change").await;
            }
            let insert = self.build_insert(proposal);
            let (owned_chunks, write_id) = (insert.owned_chunks.clone(), insert.manifest.write_id);
            let result =
                (metadata.reserve_announced_key(insert, completed.cloned(), announcement)).await;
            // Each of these answers is final, so no duplicate of the command can succeed either.
            let is_refused = match &result {
                Ok(Reservation::Decided(state)) => state.manifest.write_id != write_id,
                Ok(_) | Err(MetadataError::Rejected(_)) => true,
                Err(_) => false,
            };
            if is_refused {
                proposal.owned_chunks = self.track_chunks(&owned_chunks);
            }
            if let Err(MetadataError::Rejected(Rejection::FinalTime(time))) = result {
                proposal.manifest.created_at = compute_retry_time(time, attempt_index);
                continue;
            }
            let superseded = match result? {
                Reservation::Decided(state) => return self.authenticate_state(&name, *state),
                Reservation::SupersededChunks(addresses) => addresses.into_iter().collect(),
                Reservation::StaleRecoveryEpoch(epoch) => {
                    recovery_epoch.fetch_max(epoch, Ordering::Relaxed);
                    continue;
                }
            };
            let relocation = self.relocate_chunks(&mut proposal.manifest, &superseded, None);
            proposal.owned_chunks.extend(relocation.await?);
        }
        Err(describe_exhausted_attempts())
    }

    /// Answers `proposal`, whose key an earlier write has won. Until then the proposal keeps its
    /// chunks and its upload stays open, because the key's own chunks may be unreadable.
    async fn repeat_write(
        &self,
        state: KeyState,
        mut proposal: Proposal,
        check_time: Instant,
        completion: Option<CompletionRequest>,
    ) -> Result<Arc<Manifest>, ObjectError> {
        // A conflict also tells the client that the key exists.
        let state = self.publish_state(state).await?;
        let (source, stored) = (&proposal.manifest, (&state.manifest).into());
        let requires_absent_key = completion
            .as_ref()
            .is_some_and(|request| request.requires_absent_key);
        if requires_absent_key || !self.has_same_content(source, &stored).await? {
            // The upload stays open, so that its client can abort it.
            return Err(ObjectError::Conflict);
        }
        let stated_range = &source.attributes.time_range;
        if stated_range.is_some() && *stated_range != state.manifest.attributes.time_range {
            return Err(ObjectError::TimeRangeConflict);
        }
        #[cfg(feature = "fault-injection")]
        if clast_faults::is_fault_set("bug_acknowledge_degraded_key") {
            return Ok(Arc::new(state.manifest));
        }
        // A repeated copy or a concurrent completion has just verified the chunks that it shares.
        let confirmed_chunks = HashSet::from_iter(source.iter_chunks());
        let evidence = Evidence::Partial(&confirmed_chunks, check_time);
        let source = RepeatedWrite {
            proposal: &mut proposal,
            check_time,
        };
        let Some(CompletionRequest { completed, .. }) = completion else {
            return self.ensure_durability(state, evidence, Some(source)).await;
        };
        let state = self
            .restore_chunks(state, 0..usize::MAX, evidence, Some(source))
            .await?;
        let evidence = Evidence::ConfirmedSince(Instant::now());
        #[cfg(feature = "fault-injection")]
        crate::faults::wait_while_set("pause_upload_closing").await;
        // The key is taken, so this only closes the upload and releases its chunks. The catalog
        // would reject the stripes that a revision has taken from `owned_chunks`.
        proposal.manifest.stripes = StripeList::default();
        let (metadata, insert) = (&self.cluster.metadata, self.build_insert(&mut proposal));
        metadata
            .complete_upload(&completed.upload, completed.parts, insert)
            .await?;
        // That command can take as long as an election.
        self.ensure_durability(state, evidence, None).await
    }

    /// Takes back the `chunks` of an insert that the catalog has refused.
    pub(crate) fn track_chunks(&self, chunks: &[ChunkRef]) -> Vec<PendingChunk> {
        let track_chunk = |&chunk| self.writer.abandoned_chunks.track_chunk(chunk);
        chunks.iter().map(track_chunk).collect()
    }

    /// Signs `proposal` and takes its chunks. The catalog then decides which of them are released.
    pub(crate) fn build_insert(&self, proposal: &mut Proposal) -> ManifestInsert {
        mac::sign_manifest(&self.cluster.keys.manifest_mac, &mut proposal.manifest);
        let owned_chunks = proposal.owned_chunks.drain(..);
        ManifestInsert {
            manifest: proposal.manifest.clone(),
            owned_chunks: owned_chunks.map(PendingChunk::into_retained).collect(),
            secondary_rows: proposal.secondary_rows.clone(),
        }
    }
}

impl NewObject<'_> {
    async fn into_proposal(mut self, indexer: &dyn Indexer) -> Result<Proposal, ObjectError> {
        let size = self.part_sizes.iter().sum();
        if self.stripes.count_chunks() > MAX_CHUNK_COUNT {
            return Err(ObjectError::ObjectTooLarge { size });
        }
        self.pending_chunks.append(&mut self.index.pending_chunks);
        let manifest = Manifest {
            bucket: self.bucket.to_owned(),
            key: self.key.to_owned(),
            size,
            content_hash: self.content_hash,
            crc64: self.crc64,
            etag: self.etag,
            part_sizes: self.part_sizes,
            stripes: self.stripes,
            created_at: Timestamp::now(),
            write_id: UniqueId::generate(),
            attributes: self.attributes,
            attachments: self.index.attachments,
            revision: 0,
            attachment_revision: 0,
            recovery_epoch: 0,
            mac: [0; 32],
        };
        Ok(Proposal {
            manifest,
            owned_chunks: self.pending_chunks,
            secondary_rows: indexer.derive_rows(self.index.directory).await?,
        })
    }
}
