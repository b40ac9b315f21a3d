//! Audits every slot of this gateway's volumes, one batch at a time.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use clast_metadata::{ClusterView, FindingKind, MetadataError, ScrubProgress, ScrubRequest};
use clast_node::protocol::IoClass;
use clast_planner::repair::find_unreferenced_holes;
use clast_planner::{Node, Timestamp, Volume, VolumeId};
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use prometheus_client::metrics::gauge::Gauge;
use tokio::task::coop::consume_budget;
use tokio::time::{Instant, sleep, sleep_until};

use super::scrub_schedule::ScrubSchedule;
use super::{ObservedSlot, ScrubReport, describe_scrub};
use crate::Gateway;
use crate::audit::{AUDIT_TIMEOUT, get_batch_length};
use crate::context::{Context, is_assigned, wait_for_view};
use crate::metrics::AddMetric;
use crate::repair::count_disks_per_gateway;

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

pub(super) async fn run_scrubber(context: Arc<Context>) {
    let context = &*context;
    let overdue_volumes: Gauge = context.metrics.lock().add_metric(
        "scrub_overdue_volumes",
        "Volumes without a complete scrub pass in the last two intervals",
    );
    let (mut tasks, mut running_volumes) = (FuturesUnordered::new(), HashSet::new());
    loop {
        let view = context.cluster.get_view();
        overdue_volumes.set(count_overdue_volumes(context, &view).await);
        let mut due_volumes = list_due_volumes(context, &view).await;
        let get_assignment =
            |view: &ClusterView| (view.scrub_request(), Vec::from_iter(view.live_gateways()));
        let assignment = get_assignment(&view);
        let scan_time = Instant::now()
            + (context.get_scrub_interval() / 100).clamp(MIN_SCAN_DELAY, MAX_SCAN_DELAY);
        let audit_count = AUDITS_PER_DISK * count_disks_per_gateway(&view);
        let volume_limit =
            (audit_count / context.profile.slot_count()).clamp(1, MAX_RUNNING_VOLUME_COUNT);
        loop {
            while tasks.len() < volume_limit
                && let Some(id) = due_volumes.pop_front()
            {
                if running_volumes.insert(id) {
                    tasks.push(async move {
                        if let Err(error) = scrub_volume(context, id).await {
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
                    let view = context.cluster.get_view();
                    if view.get_volume(id).is_some_and(|volume| is_due(context, &view, volume)) {
                        due_volumes.push_front(id);
                    }
                }
                () = wait_for_view(context, |view| (get_assignment(view) != assignment).then_some(())) => break,
                () = sleep_until(scan_time) => break,
            }
        }
    }
}

async fn count_overdue_volumes(context: &Context, view: &ClusterView) -> i64 {
    let schedule = ScrubSchedule::new(context.get_scrub_interval(), view);
    let (now, mut overdue_count) = (Timestamp::now(), 0);
    for progress in view.iter_scrub_progress() {
        overdue_count += i64::from(schedule.is_overdue(progress, now));
        consume_budget().await;
    }
    overdue_count
}

/// Returns whether `volume` is assigned to this gateway and has work due.
fn is_due(context: &Context, view: &ClusterView, volume: &Volume) -> bool {
    ScrubSchedule::new(context.get_scrub_interval(), view)
        .find_due_work(volume, view.get_scrub_progress(volume.id), Timestamp::now())
        .is_some_and(|_| is_assigned(context, view, volume.id.0))
}

/// Lists the volumes that are due, least recently scrubbed first.
async fn list_due_volumes(context: &Context, view: &ClusterView) -> VecDeque<VolumeId> {
    let mut ids = Vec::new();
    for volume in view.volumes() {
        ids.extend(is_due(context, view, volume).then_some(volume.id));
        consume_budget().await;
    }
    ids.sort_by_cached_key(|&id| {
        view.get_scrub_progress(id)
            .map(|progress| progress.completed_at)
    });
    ids.into()
}

/// Audits the due batches of a volume until the next checkpoint, and commits the progress.
async fn scrub_volume(context: &Context, id: VolumeId) -> Result<(), MetadataError> {
    let checkpoint_time = Instant::now() + CHECKPOINT_INTERVAL;
    let mut progress = context.cluster.get_view().get_scrub_progress(id).cloned();
    while Instant::now() < checkpoint_time
        && let view = context.cluster.get_view()
        && let Some(volume) = view.get_volume(id)
        && let Some(due) = ScrubSchedule::new(context.get_scrub_interval(), &view).find_due_work(
            volume,
            progress.as_ref(),
            Timestamp::now(),
        )
    {
        let progress = progress.insert(due);
        if let Some(offset) = progress.next_offset {
            scrub_batch(context, &view, volume, offset, progress).await?;
        }
        if progress.next_offset.is_none() {
            break;
        }
    }
    if let Some(mut progress) = progress {
        progress.sequence += 1;
        context.metadata.record_scrub_progress(id, progress).await?;
        context.cluster.refresh().await?;
    }
    Ok(())
}

/// Inspects the first unreleased batch at or after `offset` in every slot, and advances `progress`.
async fn scrub_batch(
    context: &Context,
    view: &ClusterView,
    volume: &Volume,
    offset: u64,
    progress: &mut ScrubProgress,
) -> Result<(), MetadataError> {
    let mut end = volume.committed_length;
    let mut holes = find_unreferenced_holes(context.profile, volume);
    holes.extend(volume.released.iter());
    if let Some(range) = holes.find_gaps(offset..end).first() {
        let skipped_slots = &progress.skipped_slots;
        let observe_slot = |slot| ObservedSlot {
            context,
            view,
            volume,
            slot,
            class: IoClass::Background,
        };
        let inspections = try_join_all(volume.iter_slots().map(|(slot, entry)| async move {
            if !entry.is_available(view.topology()) {
                return Ok(None);
            }
            let timeout = if skipped_slots.contains(&slot) {
                RETRY_TIMEOUT
            } else {
                AUDIT_TIMEOUT
            };
            let length = get_batch_length(context.profile);
            let inspecting =
                observe_slot(slot).inspect_unmarked_range(range.clone(), length, timeout);
            let detect_failure = |view: &ClusterView| {
                let holder = view.topology().get_node(entry.node);
                (!holder.is_some_and(Node::is_up)).then_some(())
            };
            tokio::select! {
                result = inspecting => result,
                () = wait_for_view(context, detect_failure) => Ok(None),
            }
        }))
        .await?;
        if volume.count_available_slots(view.topology()) >= context.profile.symbol_count()
            && inspections.iter().all(Option::is_none)
        {
            // So many holders fail together only while this gateway cannot reach them.
            sleep(RETRY_TIMEOUT).await;
            return Ok(());
        }
        end = range.end;
        for ((slot, entry), inspection) in volume.iter_slots().zip(inspections) {
            let Some(inspection) = inspection else {
                if progress.skipped_slots.insert(slot) && entry.is_available(view.topology()) {
                    let observed = observe_slot(slot);
                    let finding = observed.build_finding(FindingKind::MissingProof, range.clone());
                    observed.record_finding(finding).await;
                }
                continue;
            };
            end = end.min(inspection.end);
            if !inspection.damaged.is_empty() {
                progress.damaged_slots.insert(slot);
            }
        }
    }
    progress.next_offset = (end < volume.committed_length).then_some(end);
    if progress.next_offset.is_none() {
        progress.completed_at = Some(Timestamp::now());
    }
    Ok(())
}

impl Gateway {
    /// Reports the progress of the scrub. The result is linearizable.
    pub async fn get_scrub_report(&self) -> Result<ScrubReport, MetadataError> {
        Ok(describe_scrub(
            &self.context,
            &*self.context.cluster.refresh().await?,
        ))
    }

    /// Makes the gateways audit every volume from its start, without pacing.
    pub async fn request_scrub(&self) -> Result<ScrubReport, MetadataError> {
        let view = self.context.cluster.refresh().await?;
        let request = ScrubRequest {
            number: view.scrub_request().number + 1,
            last_volume: view
                .volumes()
                .map(|volume| volume.id)
                .max_by_key(|id| id.get_sequence_number())
                .unwrap_or_default(),
        };
        self.context.metadata.request_scrub(request).await?;
        self.get_scrub_report().await
    }
}
