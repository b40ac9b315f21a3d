//! Audits every slot of this gateway's volumes, one batch at a time.

use std::collections::{BTreeSet, HashSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use clast_metadata::{ClusterView, FindingKind, MetadataError};
use clast_planner::repair::find_unreferenced_holes;
use clast_planner::{Node, SlotIndex, Timestamp, Volume, VolumeId};
use clast_protocol::{IoClass, Probe};
use clast_rpc::Payload;
use clast_runtime::audit::{AUDIT_TIMEOUT, get_batch_length};
use clast_runtime::cluster::{ClusterHandle, get_peer, is_assigned, wait_for_view};
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use prometheus_client::metrics::gauge::Gauge;
use tokio::task::coop::consume_budget;
use tokio::time::{Instant, sleep, sleep_until};

use super::ObservedSlot;
use super::findings::FindingCounters;
use super::inspection::Inspection;
use super::scrub_schedule::{ScrubSchedule, Selection};
use crate::pacing::{count_disks_per_gateway, get_scrub_interval};

const MAX_RUNNING_VOLUME_COUNT: usize = 8;
/// The mean number of concurrent audits of one disk, from all gateways. A saturated disk gives the
/// background class 11 MB/s, so more would not finish a batch within [`AUDIT_TIMEOUT`].
const AUDITS_PER_DISK: usize = 2;
/// How often progress is committed, which bounds the work that a takeover repeats.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(10);
/// The time between scans of the volume table is a hundredth of the interval, within these bounds.
const MIN_SCAN_DELAY: Duration = Duration::from_millis(100);
const MAX_SCAN_DELAY: Duration = Duration::from_secs(10);
/// The audit timeout of a slot that the pass has skipped before, so that it cannot stall the pass.
const RETRY_TIMEOUT: Duration = Duration::from_secs(5);

/// Audits the volumes that are assigned to this gateway.
pub(super) struct Scrubber {
    pub cluster: Arc<ClusterHandle>,
    pub default_scrub_interval: Duration,
    pub finding_counters: FindingCounters,
    pub overdue_volumes: Gauge,
}

impl Scrubber {
    fn get_interval(&self) -> Duration {
        get_scrub_interval(&self.cluster, self.default_scrub_interval)
    }

    pub(super) async fn run_passes(&self) {
        let (mut tasks, mut running_volumes) = (FuturesUnordered::new(), HashSet::new());
        loop {
            let view = self.cluster.get_view();
            self.overdue_volumes
                .set(self.count_overdue_volumes(&view).await);
            let mut due_volumes = self.list_due_volumes(&view).await;
            let get_assignment = |view: &ClusterView| {
                (
                    view.scrub_request().number,
                    Vec::from_iter(view.iter_working_gateways()),
                )
            };
            let assignment = get_assignment(&view);
            let scan_time =
                Instant::now() + (self.get_interval() / 100).clamp(MIN_SCAN_DELAY, MAX_SCAN_DELAY);
            let audit_count = AUDITS_PER_DISK * count_disks_per_gateway(&view);
            let mut volume_limit = (audit_count / self.cluster.profile.min_slot_count())
                .clamp(1, MAX_RUNNING_VOLUME_COUNT);
            let first_volume = due_volumes.front().and_then(|&id| view.get_volume(id));
            if let Some(Selection::Slot(_)) =
                first_volume.and_then(|volume| self.find_due_selection(&view, volume))
            {
                volume_limit = volume_limit.min(AUDITS_PER_DISK);
            }
            loop {
                while tasks.len() < volume_limit
                    && let Some(id) = due_volumes.pop_front()
                {
                    if running_volumes.insert(id) {
                        tasks.push(async move {
                        if let Err(error) = self.scrub_volume( id).await {
                            tracing::debug!(volume = %id, %error, "cannot commit scrub progress");
                            sleep(MAX_SCAN_DELAY).await;
                        }
                        id
                    });
                    }
                }
                tokio::select! {
                    Some(id) = tasks.next() => {
                        running_volumes.remove(&id);
                        let view = self.cluster.get_view();
                        if view.get_volume(id).and_then(|volume| self.find_due_selection( &view, volume)).is_some() {
                            due_volumes.push_front(id);
                        }
                    }
                    () = wait_for_view(&self.cluster, |view| (get_assignment(view) != assignment).then_some(())) => break,
                    () = sleep_until(scan_time) => break,
                }
            }
        }
    }

    async fn count_overdue_volumes(&self, view: &ClusterView) -> i64 {
        let schedule = ScrubSchedule::new(self.get_interval(), view);
        let (now, mut overdue_count) = (Timestamp::now(), 0);
        for progress in view.iter_scrub_progress() {
            overdue_count += i64::from(schedule.is_overdue(progress, now));
            consume_budget().await;
        }
        overdue_count
    }

    /// Returns what is due in `volume`, if that work is assigned to this gateway.
    fn find_due_selection<'view>(
        &self,
        view: &'view ClusterView,
        volume: &Volume,
    ) -> Option<Selection<'view>> {
        let (_, selection) = ScrubSchedule::new(self.get_interval(), view).find_due_work(
            volume,
            view.get_scrub_progress(volume.id),
            Timestamp::now(),
        )?;
        is_responsible(&self.cluster, view, volume, selection).then_some(selection)
    }

    /// Lists the volumes that are due: the requested ones first, and then the least recently scrubbed.
    async fn list_due_volumes(&self, view: &ClusterView) -> VecDeque<VolumeId> {
        let mut ids = Vec::new();
        for volume in view.volumes() {
            ids.extend(self.find_due_selection(view, volume).map(|_| volume.id));
            consume_budget().await;
        }
        let schedule = ScrubSchedule::new(self.get_interval(), view);
        ids.sort_by_cached_key(|&id| {
            let progress = view.get_scrub_progress(id);
            let request = (view.get_volume(id))
                .and_then(|volume| schedule.find_pending_selection(volume, progress));
            (
                request.is_none(),
                progress.map(|progress| progress.completed_at),
            )
        });
        ids.into()
    }

    /// Audits the due batches of a volume until the next checkpoint, and commits the progress.
    async fn scrub_volume(&self, id: VolumeId) -> Result<(), MetadataError> {
        #[cfg(feature = "fault-injection")]
        clast_objects::faults::wait_while_set("pause_scrub").await;
        let checkpoint_time = Instant::now() + CHECKPOINT_INTERVAL;
        let mut progress = self.cluster.get_view().get_scrub_progress(id).cloned();
        let mut has_changed = false;
        while Instant::now() < checkpoint_time
            && let view = self.cluster.get_view()
            && let Some(volume) = view.get_volume(id)
            && let schedule = ScrubSchedule::new(self.get_interval(), &view)
            && let Some((due, selection)) =
                schedule.find_due_work(volume, progress.as_ref(), Timestamp::now())
            && is_responsible(&self.cluster, &view, volume, selection)
        {
            has_changed = true;
            let progress = progress.insert(due);
            let is_whole = matches!(selection, Selection::Volume);
            let (next_offset, damaged_slots, skipped_slots) = match &mut progress.partial_pass {
                Some(pass) if !is_whole => (
                    &mut pass.next_offset,
                    &mut pass.damaged_slots,
                    &mut pass.skipped_slots,
                ),
                _ => (
                    &mut progress.next_offset,
                    &mut progress.damaged_slots,
                    &mut progress.skipped_slots,
                ),
            };
            let Some(offset) = *next_offset else { break };
            let pass = Pass {
                selection,
                damaged_slots,
                skipped_slots,
            };
            *next_offset = self.scrub_batch(&view, volume, offset, pass).await?;
            if next_offset.is_none() {
                progress.completed_at = is_whole.then(Timestamp::now).or(progress.completed_at);
                break;
            }
        }
        if let Some(mut progress) = progress.filter(|_| has_changed) {
            progress.sequence += 1;
            self.cluster
                .metadata
                .record_scrub_progress(id, progress)
                .await?;
            self.cluster.refresh_view().await?;
        }
        Ok(())
    }

    /// Inspects the first unreleased batch at or after `offset` that `pass` selects. Returns the offset at
    /// which the pass continues, or `None` at its end.
    async fn scrub_batch(
        &self,
        view: &ClusterView,
        volume: &Volume,
        offset: u64,
        pass: Pass<'_>,
    ) -> Result<Option<u64>, MetadataError> {
        let mut end = volume.committed_length;
        let mut holes = find_unreferenced_holes(self.cluster.profile, volume);
        holes.extend(volume.released.iter());
        let mut slots = Vec::from_iter(volume.iter_slots().map(|(index, _)| index));
        match pass.selection {
            Selection::Volume => {}
            Selection::Slot(index) => slots = vec![index],
            Selection::Ranges(ranges) => holes.extend(ranges.find_gaps(offset..end)),
        }
        if let Some(range) = holes.find_gaps(offset..end).first() {
            let skipped_slots = &*pass.skipped_slots;
            let is_available =
                |slot: SlotIndex| volume.slots[slot.as_usize()].is_available(view.topology());
            let observe_slot = |slot| ObservedSlot {
                cluster: &self.cluster,
                finding_counters: &self.finding_counters,
                view,
                volume,
                slot,
                class: IoClass::Background,
            };
            let inspections = try_join_all(slots.clone().into_iter().map(|slot| async move {
                if !is_available(slot) {
                    return Ok(Err(ProofFailure::Unknown));
                }
                let was_skipped = skipped_slots.contains(&slot);
                let inspecting = inspect_batch(observe_slot(slot), range, was_skipped);
                let detect_failure = |view: &ClusterView| {
                    let holder = view.topology().get_node(volume.slots[slot.as_usize()].node);
                    (!holder.is_some_and(Node::is_up)).then_some(())
                };
                tokio::select! {
                    result = inspecting => result,
                    () = wait_for_view(&self.cluster, detect_failure) => Ok(Err(ProofFailure::Unknown)),
                }
            }))
            .await?;
            let available_count = slots.iter().filter(|&&slot| is_available(slot)).count();
            if available_count >= self.cluster.profile.symbol_count()
                && inspections.iter().all(Result::is_err)
            {
                // So many holders fail together only while this gateway cannot reach them.
                sleep(RETRY_TIMEOUT).await;
                return Ok(Some(offset));
            }
            end = range.end;
            for (slot, inspection) in slots.into_iter().zip(inspections) {
                if matches!(inspection, Err(ProofFailure::Withheld)) {
                    let observed = observe_slot(slot);
                    let finding = observed.build_finding(FindingKind::MissingProof, range.clone());
                    observed.record_finding(finding).await;
                }
                let Ok(inspection) = inspection else {
                    pass.skipped_slots.insert(slot);
                    continue;
                };
                end = end.min(inspection.end);
                if !inspection.damaged.is_empty() {
                    pass.damaged_slots.insert(slot);
                }
            }
        }
        Ok((end < volume.committed_length).then_some(end))
    }
}

/// Why a slot was not inspected.
enum ProofFailure {
    /// The holder, its disk or the link to it may have failed.
    Unknown,
    /// A second inspection failed too, between two probes that the same process answered.
    Withheld,
}

/// Inspects the first batch of `range`. `was_skipped` says whether the pass has skipped the slot before.
async fn inspect_batch(
    observed: ObservedSlot<'_>,
    range: &Range<u64>,
    was_skipped: bool,
) -> Result<Result<Inspection, ProofFailure>, MetadataError> {
    let length = get_batch_length(observed.cluster.profile);
    let inspect = |timeout| observed.inspect_unmarked_range(range.clone(), length, timeout);
    if was_skipped {
        return Ok(inspect(RETRY_TIMEOUT).await?.ok_or(ProofFailure::Unknown));
    }
    if let Some(inspection) = inspect(AUDIT_TIMEOUT).await? {
        return Ok(Ok(inspection));
    }
    let Some(boot_id) = probe_holder(observed).await else {
        return Ok(Err(ProofFailure::Unknown));
    };
    // A holder that has lost the file in the first audit now says so, which is damage.
    Ok(match inspect(AUDIT_TIMEOUT).await? {
        Some(inspection) => Ok(inspection),
        None if probe_holder(observed).await == Some(boot_id) => Err(ProofFailure::Withheld),
        None => Err(ProofFailure::Unknown),
    })
}

/// Returns the holder's boot ID if it answers this gateway, and the slot's disk is up.
async fn probe_holder(observed: ObservedSlot<'_>) -> Option<u64> {
    let file = observed.volume.get_slot_file(observed.slot);
    let holder = observed.volume.slots[observed.slot.as_usize()].node;
    let peer = get_peer(observed.view.topology().get_node(holder)?);
    let call = (observed.cluster.rpc).call(&peer, &Probe, Payload::empty(), RETRY_TIMEOUT);
    let (report, _) = call.await.ok()?;
    (report.ready && !report.down_slots.contains(&file)).then_some(report.boot_id)
}

/// One gateway audits all slots of a requested node, because they may be on a single disk.
fn is_responsible(
    cluster: &ClusterHandle,
    view: &ClusterView,
    volume: &Volume,
    selection: Selection<'_>,
) -> bool {
    let key = match selection {
        Selection::Slot(index) => volume.slots[index.as_usize()].node.0.into(),
        _ => volume.id.0,
    };
    is_assigned(cluster, view, key)
}

/// What a pass audits, and what it has found.
struct Pass<'a> {
    selection: Selection<'a>,
    damaged_slots: &'a mut BTreeSet<SlotIndex>,
    skipped_slots: &'a mut BTreeSet<SlotIndex>,
}
