//! Decides whether chunks satisfy P1. There are three results.
//!
//! | Result | Evidence | Consequence |
//! |---|---|---|
//! | Complete | Every holder has confirmed its record | The write may be acknowledged |
//! | Degraded | Some holder lacks its record, or is down | The chunk is written again |
//! | Unknown | Neither | [`UnknownRedundancy`], so that the client retries |
//!
//! A write also treats a chunk as degraded if this gateway cannot reach one of its holders.
//!
//! The view lags behind failures and knows nothing of undetected bit rot, so it can only show that a
//! chunk is degraded. That a chunk is complete must come from each of its holders.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::{Duration, Instant};

use clast_codec::Profile;
use clast_metadata::{ChunkRef, ClusterView};
use clast_planner::{ChunkAddress, NodeId, Volume};
use clast_protocol::NodeReport;
use clast_stripes::read::get_record_range;
use futures::future::{join, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};

use crate::holders::{UnknownRedundancy, find_valid_records, probe_holder};
use crate::{ObjectError, Objects};

/// Holders that confirmed their records this recently are not probed, unless one is suspect.
const PROBE_EXEMPTION_PERIOD: Duration = Duration::from_secs(1);

/// The bytes of a slot file that a holder verifies for one request: 32 records of the default profile.
const MAX_RUN_LENGTH: u64 = 4200 << 10;
/// A holder reads through a gap of this length, which costs less than another request and seek.
const MAX_GAP_LENGTH: u64 = 256 << 10;
/// The runs that one request has verified at once.
const MAX_CONCURRENT_RUNS: usize = 16;

/// What is already known about a set of chunks.
#[derive(Clone, Copy)]
pub(crate) enum Evidence<'chunks> {
    /// Nothing, so each holder must read and verify its records.
    None,
    /// Since this time in the current request, each holder has stored or verified its records. It
    /// only has to be still running on the same disk.
    ConfirmedSince(Instant),
    /// `ConfirmedSince` for the chunks in the set, and `None` for the others.
    Partial(&'chunks HashSet<ChunkRef>, Instant),
}

impl Evidence<'_> {
    /// Returns whether each holder has stored or verified `chunk`.
    pub(crate) fn covers_chunk(self, chunk: &ChunkRef) -> bool {
        match self {
            Self::None => false,
            Self::ConfirmedSince(_) => true,
            Self::Partial(confirmed_chunks, _) => confirmed_chunks.contains(chunk),
        }
    }

    /// Returns whether all holders have confirmed all chunks within [`PROBE_EXEMPTION_PERIOD`].
    pub(crate) fn is_recent(self) -> bool {
        matches!(self, Self::ConfirmedSince(time) if time.elapsed() < PROBE_EXEMPTION_PERIOD)
    }
}

/// What a check concludes about a holder that is listed as up, but unreachable from this gateway.
#[derive(Clone, Copy)]
enum UnreachableHolder {
    Unknown,
    Degraded,
}

impl Objects {
    /// Returns the addresses of those among `chunks` that are known to be degraded. All others are
    /// complete.
    pub(crate) async fn inspect_redundancy(
        &self,
        chunks: Vec<ChunkRef>,
    ) -> Result<BTreeSet<ChunkAddress>, ObjectError> {
        self.check_chunks(chunks, Evidence::None, UnreachableHolder::Unknown)
            .await
    }

    /// Returns the addresses of those among `chunks` that a write must store again. All others are
    /// complete.
    ///
    /// Fails if the result for any chunk stays unknown.
    pub(crate) async fn find_degraded_chunks(
        &self,
        chunks: Vec<ChunkRef>,
        evidence: Evidence<'_>,
    ) -> Result<BTreeSet<ChunkAddress>, ObjectError> {
        match evidence {
            Evidence::ConfirmedSince(time) | Evidence::Partial(_, time)
                if chunks.iter().all(|chunk| evidence.covers_chunk(chunk)) =>
            {
                self.probe_holders(&chunks, time).await
            }
            _ => {
                self.check_chunks(chunks, evidence, UnreachableHolder::Degraded)
                    .await
            }
        }
    }

    /// Has the holders verify those of `chunks` that `evidence` does not cover, and then probes all.
    ///
    /// A holder can fail during a long verification, and it also verifies the records of a lost file.
    async fn check_chunks(
        &self,
        mut chunks: Vec<ChunkRef>,
        evidence: Evidence<'_>,
        unreachable: UnreachableHolder,
    ) -> Result<BTreeSet<ChunkAddress>, ObjectError> {
        let unverified = chunks.iter().filter(|chunk| !evidence.covers_chunk(chunk));
        let mut degraded = self
            .verify_records(unverified.copied().collect(), unreachable)
            .await?;
        chunks.retain(|chunk| !degraded.contains(&chunk.address));
        if !chunks.is_empty() {
            degraded.extend(self.probe_slots(&chunks, unreachable).await?);
        }
        Ok(degraded)
    }

    async fn probe_holders(
        &self,
        chunks: &[ChunkRef],
        confirmed_since: Instant,
    ) -> Result<BTreeSet<ChunkAddress>, ObjectError> {
        let (view, profile) = (self.cluster.get_view(), self.cluster.profile);
        let is_complete = |chunk| {
            get_complete_volume(profile, &view, chunk)
                .is_some_and(|volume| !self.holder_monitor.has_suspect_holder(volume))
        };
        if confirmed_since.elapsed() < PROBE_EXEMPTION_PERIOD && chunks.iter().all(is_complete) {
            return Ok(BTreeSet::new());
        }
        self.probe_all_holders(chunks).await
    }

    /// Returns the addresses of the degraded ones among `chunks`, each of which every holder has
    /// stored or verified.
    pub(crate) async fn probe_all_holders(
        &self,
        chunks: &[ChunkRef],
    ) -> Result<BTreeSet<ChunkAddress>, ObjectError> {
        self.probe_slots(chunks, UnreachableHolder::Degraded).await
    }

    async fn probe_slots(
        &self,
        chunks: &[ChunkRef],
        unreachable: UnreachableHolder,
    ) -> Result<BTreeSet<ChunkAddress>, ObjectError> {
        let (cluster, profile) = (&self.cluster, self.cluster.profile);
        let view = cluster.get_view();
        let collect_holders = |view: &ClusterView| -> BTreeSet<NodeId> {
            (chunks.iter())
                .filter_map(|chunk| get_complete_volume(profile, view, chunk))
                .flat_map(|volume| volume.slots.iter().map(|slot| slot.node))
                .collect()
        };
        // The probes share a round trip with the refresh, which rarely shows other holders.
        let known_holders = collect_holders(&view);
        let probes = self.collect_reports(&view, &known_holders, unreachable);
        let (reports, view) = join(probes, cluster.refresh_view()).await;
        let (mut reports, view) = (reports?, view?);
        let new_holders = &collect_holders(&view) - &known_holders;
        reports.extend(
            self.collect_reports(&view, &new_holders, unreachable)
                .await?,
        );
        let has_all_slots = |volume: &Volume| {
            volume.iter_slots().all(|(index, slot)| {
                let file = volume.get_slot_file(index);
                (reports.get(&slot.node)).is_some_and(|report| {
                    !report.lost_slots.contains(&file) && !report.down_slots.contains(&file)
                })
            })
        };
        Ok((chunks.iter())
            .filter(|chunk| !get_complete_volume(profile, &view, chunk).is_some_and(has_all_slots))
            .map(|chunk| chunk.address)
            .collect())
    }

    /// Returns the reports of those `holders` that serve their slots.
    async fn collect_reports(
        &self,
        view: &ClusterView,
        holders: &BTreeSet<NodeId>,
        unreachable: UnreachableHolder,
    ) -> Result<BTreeMap<NodeId, NodeReport>, UnknownRedundancy> {
        let mut probes = Vec::new();
        for node in holders
            .iter()
            .filter_map(|&id| view.topology().get_node(id))
        {
            probes.push(async move {
                let probe = probe_holder(&self.cluster, &self.holder_monitor.peer_health, node);
                let report = match unreachable {
                    UnreachableHolder::Degraded => self
                        .holder_monitor
                        .query_if_reachable(node, probe)
                        .await?
                        .flatten(),
                    UnreachableHolder::Unknown => probe.await?,
                };
                Ok(report.map(|report| (node.id, report)))
            });
        }
        Ok(try_join_all(probes).await?.into_iter().flatten().collect())
    }

    async fn verify_records(
        &self,
        mut chunks: Vec<ChunkRef>,
        unreachable: UnreachableHolder,
    ) -> Result<BTreeSet<ChunkAddress>, ObjectError> {
        if chunks.is_empty() {
            return Ok(BTreeSet::new());
        }
        let profile = self.cluster.profile;
        let view = self.cluster.refresh_view().await?;
        let mut degraded = BTreeSet::from_iter(chunks.iter().map(|chunk| chunk.address));
        chunks.retain(|chunk| {
            get_complete_volume(profile, &view, chunk)
                .is_some_and(|volume| is_committed(volume, chunk))
        });
        chunks.sort_by_key(|chunk| chunk.address);
        chunks.dedup();
        let runs = split_runs(profile, &chunks).into_iter();
        let checks = Vec::from_iter(runs.map(|run| self.find_complete_chunks(run, unreachable)));
        let mut results = stream::iter(checks).buffer_unordered(MAX_CONCURRENT_RUNS);
        while let Some(complete_chunks) = results.try_next().await? {
            for chunk in complete_chunks {
                degraded.remove(&chunk.address);
            }
        }
        Ok(degraded)
    }

    /// Returns those of the chunks in `run` that every holder has.
    async fn find_complete_chunks(
        &self,
        run: &[ChunkRef],
        unreachable: UnreachableHolder,
    ) -> Result<Vec<ChunkRef>, UnknownRedundancy> {
        let cluster = &*self.cluster;
        let view = cluster.get_view();
        let find_volume = |chunk| get_complete_volume(cluster.profile, &view, chunk);
        let Some(volume) = run.iter().find_map(find_volume) else {
            return Ok(Vec::new());
        };
        let mut checks = FuturesUnordered::new();
        for (index, slot) in volume.iter_slots() {
            let holder = view.topology().get_node(slot.node);
            checks.push(async move {
                let (reporter, limits) = (&self.damage_reporter, &self.check_limits);
                let check = find_valid_records(cluster, reporter, limits, volume, index, run);
                match (holder, unreachable) {
                    (Some(holder), UnreachableHolder::Degraded) => {
                        let result = self.holder_monitor.query_if_reachable(holder, check).await;
                        result.map(Option::unwrap_or_default)
                    }
                    _ => check.await,
                }
            });
        }
        let mut complete_chunks = run.to_vec();
        while !complete_chunks.is_empty()
            && let Some(valid_chunks) = checks.try_next().await?
        {
            complete_chunks.retain(|chunk| valid_chunks.contains(chunk));
        }
        Ok(complete_chunks)
    }
}

/// Splits the sorted `chunks` into runs, for each of which a holder reads one range.
fn split_runs(profile: Profile, chunks: &[ChunkRef]) -> Vec<&[ChunkRef]> {
    let mut run_start = None;
    let extends_run = |left: &ChunkRef, right: &ChunkRef| {
        let start = run_start.unwrap_or(left.address.offset);
        let [left_range, right_range] = [left, right].map(|chunk| get_record_range(profile, chunk));
        let is_near = left.address.volume == right.address.volume
            && right_range.start <= left_range.end + MAX_GAP_LENGTH
            && right_range.end <= start + MAX_RUN_LENGTH;
        run_start = is_near.then_some(start);
        is_near
    };
    chunks.chunk_by(extends_run).collect()
}

/// After a recovery, an address beyond its write epoch may not be a record boundary.
pub(crate) fn is_committed(volume: &Volume, chunk: &ChunkRef) -> bool {
    let committed = volume.get_committed_range(chunk.address.write_epoch);
    committed.is_some_and(|range| range.contains(&chunk.address.offset))
}

/// Returns the volume of `chunk`, unless `view` shows that one of its slots lacks the chunk, or that
/// the chunk can lose a fragment without a failure: an operator may release a marked range, and a
/// returning file may displace any slot of an unreconciled volume.
fn get_complete_volume<'view>(
    profile: Profile,
    view: &'view ClusterView,
    chunk: &ChunkRef,
) -> Option<&'view Volume> {
    let volume =
        (view.get_volume(chunk.address.volume)).filter(|volume| !volume.is_unreconciled())?;
    let range = get_record_range(profile, chunk);
    let has_all_slots = (volume.slots.iter())
        .all(|slot| slot.is_available(view.topology()) && !slot.damaged.overlaps(&range));
    (has_all_slots && !volume.released.overlaps(&range) && !volume.unreferenced.overlaps(&range))
        .then_some(volume)
}
