//! Reserves a revision of a manifest, without degrading a key that another write has acknowledged (P1).

use std::collections::HashSet;
use std::time::Instant;

use clast_metadata::{KeyState, Manifest, MetadataError, Rejection};

use crate::convergence::StripeCopies;
use crate::proposal::{MAX_ATTEMPT_COUNT, Proposal, describe_exhausted_attempts};
use crate::redundancy::Evidence;
use crate::{ObjectError, Objects};

impl Objects {
    /// Proposes `revision` as the successor of `state`, and returns the key's latest state. The current
    /// request must have written the chunks that `revision` adds.
    ///
    /// Those that are degraded now are written again, from `source` if there is one.
    pub(crate) async fn reserve_revision(
        &self,
        state: &KeyState,
        revision: &mut Proposal,
        source: Option<&Manifest>,
    ) -> Result<KeyState, ObjectError> {
        let name = state.manifest.get_name();
        let current_chunks: HashSet<_> = state.manifest.iter_chunks().collect();
        for _ in 0..MAX_ATTEMPT_COUNT {
            // The probes follow this read, and so every confirmation that it counts.
            let latest = self.load_state(&name).await?;
            if latest.get_version() != state.get_version() {
                return Ok(latest);
            }
            let mut chunks = Vec::from_iter(revision.manifest.iter_chunks());
            chunks.retain(|chunk| !current_chunks.contains(chunk));
            let evidence = Evidence::ConfirmedSince(Instant::now());
            let degraded = self.probe_all_holders(&chunks).await?;
            if !degraded.is_empty() {
                let copies =
                    StripeCopies::new(revision.manifest.clone(), chunks, evidence, degraded);
                let complete = self.replace_degraded_stripes(copies, source).await?;
                revision.manifest = complete.manifest;
                revision.owned_chunks.extend(complete.new_chunks);
            }
            #[cfg(feature = "fault-injection")]
            crate::faults::wait_while_set("pause_revision").await;
            let insert = self.build_insert(revision);
            let owned_chunks = insert.owned_chunks.clone();
            match self.cluster.metadata.reserve_revision(latest, insert).await {
                // The count only increases, so no duplicate of the command can succeed either.
                Err(MetadataError::Rejected(Rejection::Conflict)) => {
                    revision.owned_chunks = self.track_chunks(&owned_chunks);
                }
                result => return self.authenticate_state(&name, result?),
            }
        }
        Err(describe_exhausted_attempts())
    }
}
