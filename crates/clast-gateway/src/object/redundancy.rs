//! Finds the *degraded* chunks, which some slot of their volume lacks, so that P1 does not hold.
//!
//! The view lags behind failures and knows nothing of undetected bit rot, so it can only show that a
//! chunk is degraded. That a chunk is not degraded must come from each of its holders.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::{Duration, Instant};

use clast_codec::{AuditSeed, Profile};
use clast_metadata::{ChunkRef, ClusterView};
use clast_node::protocol::{Audit, IoClass, RecordSpan};
use clast_planner::{ChunkAddress, NodeId, SlotFileId, SlotIndex, Volume};
use clast_rpc::Payload;
use futures::future::{join, join_all};
use futures::{StreamExt, stream};
use parking_lot::Mutex;

use super::{ObjectError, Objects};
use crate::context::{Context, DamageReport, get_peer};
use crate::read::get_record_range;
use crate::write::probe_nodes;

/// Holders that confirmed their records this recently are not probed.
const PROBE_EXEMPTION_PERIOD: Duration = Duration::from_secs(1);

/// The most adjacent records that a holder verifies for one request: 4 MiB in the default profile.
const MAX_RUN_LENGTH: usize = 32;
const RUN_TIMEOUT: Duration = Duration::from_secs(10);
/// The runs that one request has verified at once.
const MAX_CONCURRENT_RUNS: usize = 16;
/// The same limit for all requests of a gateway.
pub(super) const MAX_CONCURRENT_CHECKS: usize = 64;

/// What is already known about a set of chunks.
#[derive(Clone, Copy)]
pub(super) enum Evidence {
    /// Nothing, so each holder must read and verify its records.
    None,
    /// Since this time in the current request, each holder has stored or verified its records. It
    /// only has to be still running on the same disk.
    ConfirmedSince(Instant),
}

impl Objects {
    /// Returns the addresses of the degraded ones among `chunks`.
    pub(super) async fn find_degraded_chunks(
        &self,
        chunks: Vec<ChunkRef>,
        evidence: Evidence,
    ) -> Result<BTreeSet<ChunkAddress>, ObjectError> {
        match evidence {
            Evidence::None => self.verify_records(chunks).await,
            Evidence::ConfirmedSince(time) => self.probe_holders(&chunks, time).await,
        }
    }

    async fn probe_holders(
        &self,
        chunks: &[ChunkRef],
        confirmed_since: Instant,
    ) -> Result<BTreeSet<ChunkAddress>, ObjectError> {
        let (context, profile) = (&self.context, self.context.profile);
        let view = context.cluster.get_view();
        let is_complete = |chunk| get_complete_volume(profile, &view, chunk).is_some();
        if confirmed_since.elapsed() < PROBE_EXEMPTION_PERIOD && chunks.iter().all(is_complete) {
            return Ok(BTreeSet::new());
        }
        let collect_holders = |view: &ClusterView| -> BTreeSet<NodeId> {
            (chunks.iter())
                .filter_map(|chunk| get_complete_volume(profile, view, chunk))
                .flat_map(|volume| volume.slots.iter().map(|slot| slot.node))
                .collect()
        };
        // The probes share a round trip with the refresh, which rarely shows other holders.
        let known_holders = collect_holders(&view);
        let nodes = Vec::from_iter(known_holders.iter().copied());
        let probes = probe_nodes(context, view.topology(), &nodes);
        let (mut reports, view) = join(probes, context.cluster.refresh()).await;
        let view = view?;
        let new_holders = Vec::from_iter(&collect_holders(&view) - &known_holders);
        reports.extend(probe_nodes(context, view.topology(), &new_holders).await);
        let has_all_slots = |volume: &Volume| {
            volume.iter_slots().all(|(index, slot)| {
                let file = volume.get_slot_file(index);
                (reports.get(&slot.node)).is_some_and(|report| !report.lost_slots.contains(&file))
            })
        };
        Ok((chunks.iter())
            .filter(|chunk| !get_complete_volume(profile, &view, chunk).is_some_and(has_all_slots))
            .map(|chunk| chunk.address)
            .collect())
    }

    async fn verify_records(
        &self,
        mut chunks: Vec<ChunkRef>,
    ) -> Result<BTreeSet<ChunkAddress>, ObjectError> {
        let profile = self.context.profile;
        let view = self.context.cluster.refresh().await?;
        let mut degraded = BTreeSet::from_iter(chunks.iter().map(|chunk| chunk.address));
        // After a recovery, an address beyond its write epoch may not be a record boundary.
        chunks.retain(|chunk| {
            get_complete_volume(profile, &view, chunk)
                .and_then(|volume| volume.get_committed_range(chunk.address.write_epoch))
                .is_some_and(|committed| committed.contains(&chunk.address.offset))
        });
        chunks.sort_by_key(|chunk| chunk.address);
        chunks.dedup();
        let are_adjacent = |left: &ChunkRef, right: &ChunkRef| {
            left.address.volume == right.address.volume
                && get_record_range(profile, left).end == right.address.offset
        };
        let verifier = &RecordVerifier {
            context: &self.context,
            view: &view,
            failed_files: Mutex::default(),
        };
        let runs = (chunks.chunk_by(are_adjacent)).flat_map(|run| run.chunks(MAX_RUN_LENGTH));
        let checks = Vec::from_iter(runs.map(|run| async move {
            let _permit = self.check_permits.acquire().await;
            verifier.find_complete_chunks(run).await
        }));
        let mut results = stream::iter(checks).buffer_unordered(MAX_CONCURRENT_RUNS);
        while let Some(complete_chunks) = results.next().await {
            for chunk in complete_chunks.unwrap_or_default() {
                degraded.remove(&chunk.address);
            }
        }
        Ok(degraded)
    }
}

/// Returns the volume of `chunk`, unless `view` shows that one of its slots lacks the chunk.
fn get_complete_volume<'view>(
    profile: Profile,
    view: &'view ClusterView,
    chunk: &ChunkRef,
) -> Option<&'view Volume> {
    let volume = view.get_volume(chunk.address.volume)?;
    let range = get_record_range(profile, chunk);
    let has_all_slots = (volume.slots.iter())
        .all(|slot| slot.is_available(view.topology()) && !slot.damaged.overlaps(&range));
    (has_all_slots && !volume.released.overlaps(&range)).then_some(volume)
}

/// Has holders read their records and verify the checksums. As with an append, the gateway accepts
/// their answer: a proof would be larger than a short run, and the scrub detects a lie.
struct RecordVerifier<'a> {
    context: &'a Context,
    view: &'a ClusterView,
    /// These are not asked again, so that a paused holder costs one timeout.
    failed_files: Mutex<BTreeSet<SlotFileId>>,
}

impl RecordVerifier<'_> {
    /// Returns the chunks of `run` that every holder has, or `None` if one gives no answer.
    async fn find_complete_chunks(&self, run: &[ChunkRef]) -> Option<Vec<ChunkRef>> {
        let volume = self.view.get_volume(run[0].address.volume)?;
        let mut checks = Vec::new();
        for (slot, _) in volume.iter_slots() {
            checks.push(self.find_valid_records(volume, slot, run));
        }
        let mut complete_chunks = run.to_vec();
        for valid_chunks in join_all(checks).await {
            let valid_chunks = valid_chunks?;
            complete_chunks.retain(|chunk| valid_chunks.contains(chunk));
        }
        Some(complete_chunks)
    }

    /// Returns the chunks of `run` that `slot` has, and reports the others for repair.
    async fn find_valid_records(
        &self,
        volume: &Volume,
        slot: SlotIndex,
        run: &[ChunkRef],
    ) -> Option<Vec<ChunkRef>> {
        let (profile, file) = (self.context.profile, volume.get_slot_file(slot));
        if self.failed_files.lock().contains(&file) {
            return None;
        }
        let range = run[0].address.offset..get_record_range(profile, run.last()?).end;
        let Some(valid_chunks) = self.list_records(volume, slot, range).await else {
            self.failed_files.lock().insert(file);
            return None;
        };
        for chunk in run.iter().filter(|chunk| !valid_chunks.contains(chunk)) {
            self.context.report_damage(DamageReport {
                file,
                range: get_record_range(profile, chunk),
                is_read_error: true,
            });
        }
        Some(valid_chunks)
    }

    async fn list_records(
        &self,
        volume: &Volume,
        slot: SlotIndex,
        range: Range<u64>,
    ) -> Option<Vec<ChunkRef>> {
        let holder = volume.slots[slot.as_usize()].node;
        let peer = get_peer(self.view.topology().get_node(holder)?);
        let request = Audit {
            slot_file: volume.get_slot_file(slot),
            row: volume.matrix.row(slot.as_usize()).to_vec(),
            span: RecordSpan {
                range: range.clone(),
                length_limit: range.end - range.start,
                write_epochs: volume.write_epochs.clone(),
            },
            seed: AuditSeed::generate(),
            omits_proof: true,
            class: IoClass::Append,
        };
        let call = (self.context.rpc).call(&peer, &request, Payload::empty(), RUN_TIMEOUT);
        let (report, _) = call.await.ok()?;
        let chunks = report.records.iter().map(|record| ChunkRef {
            address: record.address,
            hash: record.chunk_hash,
        });
        (report.end == range.end).then(|| chunks.collect())
    }
}
