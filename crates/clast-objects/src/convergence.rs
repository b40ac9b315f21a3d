//! Rewrites degraded stripes until a manifest has only complete ones, while holders stop and return.
//!
//! In a rolling restart, a long rewrite ends with another holder down, which the new stripes are
//! likely to have too. So every copy of a stripe stays a candidate, and the copies are checked again
//! during a rewrite, which is cancelled as soon as each stripe has a complete one.
//!
//! Restarts can overlap so that no copy is ever complete. `ok-to-stop` therefore delays the next one
//! while a write repeats its rewrite.

use std::collections::{BTreeSet, HashSet};
use std::time::{Duration, Instant};

use clast_common::retry::Backoff;
use clast_metadata::{ChunkRef, Manifest, StripeList};
use clast_planner::ChunkAddress;
use clast_stripes::pending::PendingChunk;

use crate::proposal::{MAX_ATTEMPT_COUNT, describe_exhausted_attempts};
use crate::redundancy::Evidence;
use crate::{ObjectError, Objects};

const INITIAL_CHECK_DELAY: Duration = Duration::from_millis(250);
const MAX_CHECK_DELAY: Duration = Duration::from_millis(500);
/// After its last rewrite, a write waits this long for the restarts that have already begun.
const HOLDER_RETURN_TIMEOUT: Duration = Duration::from_secs(30);

/// The copies of the stripes of one manifest, and what the request knows about their chunks.
pub(crate) struct StripeCopies {
    /// The initial manifest, and then the result of each rewrite.
    versions: Vec<Manifest>,
    /// Each holder has stored or verified these chunks, so a probe shows whether they are complete.
    confirmed_chunks: HashSet<ChunkRef>,
    /// The degraded chunks that become candidates once their holders have verified them.
    unverified_chunks: Vec<ChunkRef>,
    /// The addresses that the latest check found degraded.
    degraded: BTreeSet<ChunkAddress>,
    /// Whether an earlier check of this request found the initial manifest complete.
    was_complete: bool,
}

impl StripeCopies {
    /// Records that a check of `checked_chunks` with `evidence` found `degraded`. Other addresses in
    /// `degraded` are always replaced, and other chunks of `manifest` are kept without a check.
    pub(crate) fn new(
        manifest: Manifest,
        checked_chunks: Vec<ChunkRef>,
        evidence: Evidence<'_>,
        degraded: BTreeSet<ChunkAddress>,
    ) -> Self {
        let (confirmed_chunks, unverified_chunks) = (checked_chunks.into_iter())
            .partition::<Vec<_>, _>(|chunk| {
                evidence.covers_chunk(chunk) || !degraded.contains(&chunk.address)
            });
        Self {
            versions: vec![manifest],
            confirmed_chunks: HashSet::from_iter(confirmed_chunks),
            unverified_chunks,
            degraded,
            was_complete: matches!(evidence, Evidence::ConfirmedSince(_)),
        }
    }

    fn add_version(&mut self, manifest: Manifest, new_chunks: &[PendingChunk]) {
        self.versions.push(manifest);
        (self.confirmed_chunks).extend(new_chunks.iter().map(PendingChunk::get_reference));
    }

    /// Returns the manifest with the first complete copy of each stripe, or else the initial one.
    fn select_copies(&self) -> Manifest {
        let mut manifest = self.versions[0].clone();
        let is_complete =
            |chunks: &[ChunkRef]| (chunks.iter()).all(|chunk| !self.is_degraded(chunk));
        for version in &self.versions[1..] {
            let pairs = manifest.stripes.iter().zip(version.stripes.iter());
            manifest.stripes = StripeList::from_iter(pairs.map(|(selected, other)| {
                let is_better = !is_complete(selected.chunks()) && is_complete(other.chunks());
                if is_better { other } else { selected }.clone()
            }));
            for (selected, other) in manifest.attachments.iter_mut().zip(&version.attachments) {
                let pairs = selected.chunks.iter().zip(other.chunks.iter());
                selected.chunks = pairs
                    .map(|(selected, other)| {
                        let is_better = self.is_degraded(selected) && !self.is_degraded(other);
                        *if is_better { other } else { selected }
                    })
                    .collect();
            }
        }
        manifest
    }

    fn is_degraded(&self, chunk: &ChunkRef) -> bool {
        self.degraded.contains(&chunk.address)
    }

    fn count_degraded_chunks(&self, manifest: &Manifest) -> usize {
        let chunks = manifest.iter_chunks();
        chunks.filter(|chunk| self.is_degraded(chunk)).count()
    }
}

/// A manifest whose checked chunks are all complete.
pub(crate) struct CompleteManifest {
    pub(crate) manifest: Manifest,
    /// The chunks of `manifest` that were written for it.
    pub(crate) new_chunks: Vec<PendingChunk>,
    /// The start of the check that found them complete.
    pub(crate) check_time: Instant,
}

impl Objects {
    /// Returns whether a write that keeps losing holders is running, or has just finished its rewrite.
    pub fn has_repeated_rewrites(&self) -> bool {
        self.repeated_rewrites.has_recent_rewrite()
    }

    /// Rewrites stripes until each has a complete copy. The content is read from `source`, which may
    /// have other stripes, or else from the copies.
    pub(crate) async fn replace_degraded_stripes(
        &self,
        mut copies: StripeCopies,
        source: Option<&Manifest>,
    ) -> Result<CompleteManifest, ObjectError> {
        let (mut new_chunks, mut check_time) = (Vec::new(), Instant::now());
        let (mut min_degraded_count, mut failure_count) = (usize::MAX, 0);
        let mut guard = None;
        loop {
            let mut manifest = copies.select_copies();
            let degraded_count = copies.count_degraded_chunks(&manifest);
            if degraded_count == 0 {
                let selected_chunks: HashSet<_> = manifest.iter_chunks().collect();
                new_chunks.retain(|chunk: &PendingChunk| {
                    selected_chunks.contains(&chunk.get_reference())
                });
                return Ok(CompleteManifest {
                    manifest,
                    new_chunks,
                    check_time,
                });
            }
            if copies.was_complete || copies.versions.len() > 1 {
                guard.get_or_insert_with(|| self.repeated_rewrites.begin_rewrite());
            }
            // A rewrite that leaves fewer degraded chunks than any before is no failure.
            failure_count += usize::from(degraded_count >= min_degraded_count);
            min_degraded_count = min_degraded_count.min(degraded_count);
            if failure_count == MAX_ATTEMPT_COUNT {
                let wait = self.wait_for_complete_copies(&mut copies);
                let result = tokio::time::timeout(HOLDER_RETURN_TIMEOUT, wait).await;
                check_time = result.map_err(|_| describe_exhausted_attempts())?;
                continue;
            }
            let degraded = copies.degraded.clone();
            let written_chunks = tokio::select! {
                biased;
                result = self.relocate_chunks(&mut manifest, &degraded, source) => result?,
                time = self.wait_for_complete_copies(&mut copies) => {
                    check_time = time;
                    continue;
                }
            };
            copies.add_version(manifest, &written_chunks);
            new_chunks.extend(written_chunks);
            #[cfg(feature = "fault-injection")]
            crate::faults::wait_while_set("pause_relocation_check").await;
            check_time = self.probe_copies(&mut copies).await?;
        }
    }

    /// Returns the start of the first check that finds a complete copy of every stripe.
    async fn wait_for_complete_copies(&self, copies: &mut StripeCopies) -> Instant {
        let mut backoff = Backoff::new(INITIAL_CHECK_DELAY, MAX_CHECK_DELAY);
        loop {
            tokio::time::sleep(backoff.draw_delay()).await;
            let chunks = copies.unverified_chunks.clone();
            if let Ok(degraded) = self.find_degraded_chunks(chunks, Evidence::None).await {
                let verified_chunks = (copies.unverified_chunks)
                    .extract_if(.., |chunk| !degraded.contains(&chunk.address));
                copies.confirmed_chunks.extend(verified_chunks);
            }
            if let Ok(time) = self.probe_copies(copies).await
                && copies.count_degraded_chunks(&copies.select_copies()) == 0
            {
                return time;
            }
        }
    }

    /// Finds which of the confirmed chunks are degraded now, and returns the start of that check.
    async fn probe_copies(&self, copies: &mut StripeCopies) -> Result<Instant, ObjectError> {
        let chunks = Vec::from_iter(copies.confirmed_chunks.iter().copied());
        let start_time = Instant::now();
        let degraded = self.probe_all_holders(&chunks).await?;
        for chunk in chunks {
            copies.degraded.remove(&chunk.address);
        }
        copies.degraded.extend(degraded);
        Ok(start_time)
    }
}
