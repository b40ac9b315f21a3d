//! Establishes P1 for a key that the catalog holds, before any write of it is acknowledged.
//!
//! Degraded chunks are written again, and a *revision* of the manifest names their new addresses.

use std::collections::{BTreeSet, HashMap};
use std::mem::replace;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use clast_metadata::{ChunkRef, FileName, KeyState, KeyVersion, Manifest, Stripe, StripeList};
use clast_planner::ChunkAddress;
use clast_runtime::admission::INTERNAL_ACCESS_KEY;
use clast_stripes::pending::PendingChunk;
use serde::{Deserialize, Serialize};

use crate::convergence::StripeCopies;
use crate::proposal::{MAX_ATTEMPT_COUNT, Proposal, describe_exhausted_attempts};
use crate::redundancy::Evidence;
use crate::relocation::has_same_chunks;
use crate::{ObjectError, Objects, describe_missing_key};

/// Bounds the duration of one request: 4 GiB in the default profile. Each page may cost a revision.
const PAGE_CHUNK_COUNT: usize = 1024;

/// Asks a gateway to establish P1 for one page of the chunks of a key, from the stored data.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestorationRequest {
    /// The bucket of `key`.
    pub bucket: String,
    /// The key.
    pub key: String,
    /// The index of the first chunk of the page.
    pub chunk: usize,
}

/// The result of a [`RestorationRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestorationReport {
    /// Whether the key has new chunks or a new manifest copy.
    pub restored: bool,
    /// Why the page may still be degraded, if so.
    pub error: Option<String>,
    /// The index of the first chunk after the page, if there is one.
    pub next_chunk: Option<usize>,
}

/// A write of the bytes that its key already has.
pub(crate) struct RepeatedWrite<'a> {
    pub(crate) proposal: &'a mut Proposal,
    /// The start of the last check of the chunks of `proposal`.
    pub(crate) check_time: Instant,
}

impl RepeatedWrite<'_> {
    /// Replaces each of `stripes` that has a `degraded` chunk by an equal stripe that this request
    /// wrote, and returns the chunks of those. The stripes of parts belong to their upload instead.
    fn transfer_stripes(
        &mut self,
        stripes: &mut StripeList,
        degraded: &BTreeSet<ChunkAddress>,
    ) -> Vec<PendingChunk> {
        let owned_chunks = self.proposal.owned_chunks.drain(..);
        let mut owned: HashMap<_, _> = owned_chunks
            .map(|chunk| (chunk.get_reference(), chunk))
            .collect();
        let (written, mut transferred) = (&self.proposal.manifest.stripes, Vec::new());
        let select_stripe = |(offset, stripe): (u64, &Stripe)| {
            if (stripe.chunks().iter()).any(|chunk| degraded.contains(&chunk.address))
                && let Some((_, other)) = written.iter_range(offset..offset + 1).next()
                && has_same_chunks(stripe, other)
                && other.chunks().iter().all(|chunk| owned.contains_key(chunk))
            {
                transferred.extend(
                    other
                        .chunks()
                        .iter()
                        .filter_map(|chunk| owned.remove(chunk)),
                );
                return other.clone();
            }
            stripe.clone()
        };
        *stripes = stripes
            .iter_range(0..stripes.size())
            .map(select_stripe)
            .collect();
        self.proposal.owned_chunks.extend(owned.into_values());
        transferred
    }
}

impl Objects {
    /// Applies [`Self::ensure_durability`] to the key `name`, whose chunks must be readable.
    pub async fn restore_key(&self, name: &FileName) -> Result<(), ObjectError> {
        let state = self.load_state(name).await?;
        self.ensure_durability(state, Evidence::None, None).await?;
        Ok(())
    }

    /// Like [`Self::restore_key`], for one page. A failure is part of the report, because a client
    /// that has the original bytes should upload them instead of retrying.
    pub async fn restore_page(
        &self,
        request: RestorationRequest,
    ) -> Result<RestorationReport, ObjectError> {
        let name = FileName::new(&request.bucket, &request.key);
        let state = self.load_state(&name).await?;
        let page = request.chunk..request.chunk.saturating_add(PAGE_CHUNK_COUNT);
        let next_chunk = (state.manifest.iter_chunks().nth(page.end)).map(|_| page.end);
        let copy_chunks = state.copy_chunks.clone();
        let result = self.restore_chunks(state, page, Evidence::None, None).await;
        let restored = (result.as_ref()).is_ok_and(|state| state.copy_chunks != copy_chunks);
        let result = result.map(|state| self.manifests.insert(state.manifest));
        Ok(RestorationReport {
            restored,
            error: result.err().map(|error| error.to_string()),
            next_chunk,
        })
    }

    /// Returns the key's manifest once it is published, and neither its content, nor an attachment,
    /// nor its copy is degraded.
    ///
    /// `evidence` is about the chunks of `state`, and is only `ConfirmedSince` if the current request has
    /// reserved `state` after that time. `source` has the same bytes in other chunks.
    pub(crate) async fn ensure_durability(
        &self,
        state: KeyState,
        evidence: Evidence<'_>,
        source: Option<RepeatedWrite<'_>>,
    ) -> Result<Arc<Manifest>, ObjectError> {
        let restoration = self.restore_chunks(state, 0..usize::MAX, evidence, source);
        Ok(self.manifests.insert(restoration.await?.manifest))
    }

    /// Establishes P1 for the key's copy, and for the chunks of its manifest with an index in `page`.
    pub(crate) async fn restore_chunks(
        &self,
        mut state: KeyState,
        page: Range<usize>,
        mut evidence: Evidence<'_>,
        mut source: Option<RepeatedWrite<'_>>,
    ) -> Result<KeyState, ObjectError> {
        let mut evidence_version = state.get_version();
        for attempt in 0..MAX_ATTEMPT_COUNT {
            state = self.publish_state(state).await?;
            if state.get_version() != evidence_version {
                evidence = Evidence::None;
            }
            let chunks = state.manifest.iter_chunks().take(page.end).skip(page.start);
            let chunks = Vec::from_iter(chunks);
            // A revision can take stripes from `source`, which this check does not cover.
            let check_time =
                (source.as_ref()).map_or_else(Instant::now, |source| source.check_time);
            let all_chunks = [&chunks[..], &state.copy_chunks].concat();
            let mut degraded = self
                .find_degraded_chunks(all_chunks.clone(), evidence)
                .await?;
            if degraded.is_empty() {
                // Any revision of a key that this request has just reserved is checked after that.
                if attempt == 0 && evidence.is_recent() {
                    return Ok(state);
                }
                let (name, probe_time) = (state.manifest.get_name(), Instant::now());
                #[cfg(feature = "fault-injection")]
                crate::faults::wait_while_set("pause_confirmation").await;
                let confirmation = self
                    .cluster
                    .metadata
                    .confirm_key(name.clone(), state.get_version());
                let latest = confirmation.await?.ok_or_else(describe_missing_key)?;
                let latest = self.authenticate_state(&name, latest)?;
                if latest.get_version() != state.get_version() {
                    state = latest;
                    continue;
                }
                // The confirmation can take as long as an election.
                evidence = Evidence::ConfirmedSince(probe_time);
                degraded = self.find_degraded_chunks(all_chunks, evidence).await?;
                if degraded.is_empty() {
                    return Ok(state);
                }
            }
            let check_evidence = replace(&mut evidence, Evidence::ConfirmedSince(check_time));
            evidence_version = state.get_version();
            if (state.manifest.iter_chunks()).all(|chunk| !degraded.contains(&chunk.address)) {
                state = self.publish_new_copy(state).await?;
                continue;
            }
            let name = state.manifest.get_name();
            let is_copy_degraded =
                (state.copy_chunks.iter()).any(|chunk| degraded.contains(&chunk.address));
            let revision = self.revise_manifest(
                state.clone(),
                chunks,
                check_evidence,
                degraded,
                source.as_mut(),
            );
            let mut revision = revision.await?;
            if (revision.manifest.iter_chunks()).eq(state.manifest.iter_chunks()) {
                // The holders have returned, so the key needs no revision.
                state = self.load_state(&name).await?;
                if is_copy_degraded {
                    state = self.publish_new_copy(state).await?;
                }
                continue;
            }
            let source = source.as_ref().map(|source| &source.proposal.manifest);
            let latest = self.reserve_revision(&state, &mut revision, source).await?;
            evidence_version = KeyVersion::new(&revision.manifest, &state.exclusion);
            state = latest;
        }
        Err(describe_exhausted_attempts())
    }

    /// A check of `checked_chunks` with `evidence` has found `degraded`.
    async fn revise_manifest(
        &self,
        state: KeyState,
        checked_chunks: Vec<ChunkRef>,
        evidence: Evidence<'_>,
        mut degraded: BTreeSet<ChunkAddress>,
        mut source: Option<&mut RepeatedWrite<'_>>,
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
        let mut owned_chunks = (source.as_mut()).map_or_else(Vec::new, |source| {
            source.transfer_stripes(&mut manifest.stripes, &degraded)
        });
        let source = source.map(|source| &source.proposal.manifest);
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
            let index = self.indexer.index_object(&manifest).await?;
            let index = self.writer.store_index(index).await?;
            manifest.attachments = index.attachments;
            owned_chunks.extend(index.pending_chunks);
            manifest.attachment_revision = manifest.revision;
        }
        let copies = StripeCopies::new(manifest, checked_chunks, evidence, degraded);
        let complete = self.replace_degraded_stripes(copies, source).await?;
        let manifest = complete.manifest;
        owned_chunks.extend(complete.new_chunks);
        let directory = self.indexer.read_directory(&manifest).await?;
        Ok(Proposal {
            manifest,
            owned_chunks,
            secondary_rows: self.indexer.derive_rows(directory).await?,
        })
    }
}
