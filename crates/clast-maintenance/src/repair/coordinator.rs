//! Repairs one volume: choose targets, certify (I1), seal, transfer and audit (I5), commit.
//!
//! All due slots of a volume share one certification and one commit. An attempt that fails leaves
//! its transfers in the volume table, so the next one, on any gateway, resumes from their audited
//! prefixes.
//!
//! A volume with nothing to repair may have slots to move. A move is the same operation, and yields
//! to the first repair of its volume that becomes due.

use std::sync::Arc;
use std::time::{Duration, Instant};

use clast_metadata::{ClusterView, MetadataError, Rejection, RepairCounters, TransferTarget};
use clast_planner::repair::{Newcomer, RepairSchedule, Target};
use clast_planner::{RangeSet, SlotIndex, Timestamp, Volume, VolumeId};

use super::failures::{MAX_INTERRUPTION_COUNT, NewcomerHistory};
use super::full_disks::needs_other_disk;
use super::omission::{Omissions, has_restored_nothing};
use super::planning::{has_new_damage, is_plan_obsolete};
use super::transfer::run_transfers;
use super::{Coordinator, RepairError, is_assigned, wait_for_view};
use crate::release::deallocate_slot;

/// The number of plans tried before the volume returns to the queue, beyond those that
/// `tolerance` colluding newcomers can fail.
const MAX_ATTEMPT_COUNT: usize = 8;
/// How long a critical volume waits for fresh rows before it restores the old ones.
const CRITICAL_CERTIFICATION_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a change may take to reach the view before the view is refreshed.
const LONG_POLL_DELAY: Duration = Duration::from_millis(200);
const PREEMPTION_CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl Coordinator {
    pub fn build_schedule<'a>(&self, view: &'a ClusterView) -> RepairSchedule<'a> {
        RepairSchedule::new(self.cluster.profile, self.delays, view.topology())
    }

    /// Repairs the due slots of volume `id`, or else moves its misplaced ones. On success the
    /// cluster view reflects the result.
    pub async fn repair_volume(&self, id: VolumeId) -> Result<(), RepairError> {
        let mut history = NewcomerHistory::default();
        let max_attempt_count =
            MAX_ATTEMPT_COUNT + MAX_INTERRUPTION_COUNT * self.cluster.profile.tolerance();
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            match self.attempt_repair(id, &mut history).await {
                result if attempt_count == max_attempt_count => return result,
                Err(RepairError::NewcomerFailed { node }) => {
                    history.failed_newcomers.insert(node);
                    self.planner.record_newcomer_failure(node);
                }
                Err(RepairError::ExactRowsRequired) => history.requires_exact_rows = true,
                Err(
                    RepairError::PlanObsolete
                    | RepairError::Metadata(MetadataError::Rejected(Rejection::Conflict)),
                ) => history.record_interruption(),
                Err(error @ RepairError::NoNewcomer { .. }) => {
                    let (view, failed) = (self.cluster.get_view(), &history.failed_newcomers);
                    if let Some(volume) = view.get_volume(id)
                        && needs_other_disk(&self.cluster, view.topology(), volume, failed).await
                    {
                        self.abort_transfers(volume).await?;
                    }
                    return Err(error);
                }
                result => return result,
            }
            self.cluster.refresh_view().await?;
        }
    }

    /// Certifies the rows of the next repair of volume `id`, and changes nothing in the cluster.
    pub async fn prepare_repair(&self, id: VolumeId) {
        let view = self.cluster.get_view();
        if let Some(volume) = view.get_volume(id)
            && let Some(assessment) = self.build_schedule(&view).assess_volume(volume)
        {
            let slots = assessment.get_due_slots(assessment.start_time);
            self.planner.certify_in_advance(&view, volume, &slots).await;
        }
    }

    async fn attempt_repair(
        &self,
        id: VolumeId,
        history: &mut NewcomerHistory,
    ) -> Result<(), RepairError> {
        let cluster = &self.cluster;
        let start_time = Instant::now();
        let view = cluster.get_view();
        let Some(volume) = view
            .get_volume(id)
            .filter(|_| is_assigned(cluster, &view, id.0))
        else {
            return Ok(());
        };
        let assessment = self.build_schedule(&view).assess_volume(volume);
        let certification_timeout = match &assessment {
            _ if history.requires_exact_rows => Duration::ZERO,
            Some(assessment) if assessment.is_critical => CRITICAL_CERTIFICATION_TIMEOUT,
            _ => Duration::MAX,
        };
        let due_slots = assessment.map_or_else(Vec::new, |assessment| {
            assessment.get_due_slots(Timestamp::now())
        });
        let has_due_slots = !due_slots.is_empty();
        let (slots, reverified) = self
            .planner
            .select_repairable_slots(&view, volume, due_slots)
            .await?;
        let is_move = slots.is_empty();
        let planned = if !is_move {
            let newcomers = history.select_newcomers(slots, |slots, failed_newcomers| {
                self.planner
                    .select_newcomers(&view, volume, slots, failed_newcomers)
            })?;
            self.begin_transfers(&view, volume, &newcomers, certification_timeout)
                .await?
        } else if let Some(planned) = self.begin_moves(volume, certification_timeout).await? {
            planned
        } else if has_due_slots {
            // Otherwise the transfers can resume when their helpers return.
            if volume.has_all_slots(view.topology()) {
                self.abort_transfers(volume).await?;
            }
            return Err(RepairError::OnlyUndecodableRanges);
        } else {
            return self.abort_transfers(volume).await;
        };
        let topology = Arc::clone(view.topology());
        drop(view);

        let detect_obsolescence = |view: &ClusterView| {
            is_plan_obsolete(&self.planner, view, &planned, &topology).then_some(())
        };
        let omitted = tokio::select! {
            biased;
            () = wait_for_view(cluster, detect_obsolescence) => return Err(RepairError::PlanObsolete),
            () = self.wait_until_repair_is_due(&planned), if is_move => return Err(RepairError::PlanObsolete),
            result = run_transfers(self, &planned, &reverified, is_move) => result?,
        };
        let commit = self.commit_transfers(&planned, &omitted);
        self.metrics.measure_phase(id, "commit", commit).await?;
        // The new files have the ranges that were released after their transfer.
        for node in planned.transfers.iter().map(|transfer| transfer.node) {
            let cluster = Arc::clone(cluster);
            self.tasks.spawn(async move {
                if deallocate_slot(&cluster, id, node, None).await.is_err() {
                    tracing::debug!(volume = %id, %node, "a new slot keeps its released ranges for up to a day");
                }
            });
        }
        let slot_count = planned.transfers.len();
        self.metrics.commits.inc();
        if is_move {
            self.metrics.moved_slots.inc_by(slot_count as u64);
        }
        tracing::info!(
            volume = %id,
            slot_count,
            slot_length = planned.committed_length,
            omitted_bytes = omitted.values().map(RangeSet::total_length).sum::<u64>(),
            is_move,
            elapsed = ?start_time.elapsed(),
            "repair committed"
        );
        self.planner.reverifier.discard_results(id);
        // Damage that was found meanwhile explains an omission, and the next plan accounts for it.
        let view = cluster.get_view();
        let is_explained = view
            .get_volume(id)
            .is_some_and(|volume| has_new_damage(volume, &planned));
        if !is_explained && has_restored_nothing(&planned, &omitted) {
            return Err(RepairError::NothingRestored);
        }
        Ok(())
    }

    /// Begins or resumes the moves of `volume`. Returns `None` if it has none.
    async fn begin_moves(
        &self,
        volume: &Volume,
        certification_timeout: Duration,
    ) -> Result<Option<Arc<Volume>>, RepairError> {
        let view = self.cluster.get_view();
        let newcomers = self.planner.select_moves(&view, volume)?;
        if newcomers.is_empty() {
            return Ok(None);
        }
        let planned = self
            .begin_transfers(&view, volume, &newcomers, certification_timeout)
            .await?;
        // The scheduler starts the next move when the view has this one.
        self.wait_for_epoch(&planned).await?;
        Ok(Some(planned))
    }

    /// Waits until the view has the epoch of `volume`. The watcher's long poll usually brings it with the
    /// response of the command, whereas a refresh takes a quorum's round trip and waits for earlier ones.
    async fn wait_for_epoch(&self, volume: &Volume) -> Result<(), MetadataError> {
        let change = wait_for_view(&self.cluster, |view| {
            let current = view.get_volume(volume.id);
            current
                .is_none_or(|current| current.epoch >= volume.epoch)
                .then_some(())
        });
        if tokio::time::timeout(LONG_POLL_DELAY, change).await.is_err() {
            self.cluster.refresh_view().await?;
        }
        Ok(())
    }

    /// Ignores the damage that `planned` already has, because it cannot be repaired.
    async fn wait_until_repair_is_due(&self, planned: &Volume) {
        loop {
            tokio::time::sleep(PREEMPTION_CHECK_INTERVAL).await;
            let (view, now) = (self.cluster.get_view(), Timestamp::now());
            if let Some(volume) = view.get_volume(planned.id)
                && let Some(assessment) = self.build_schedule(&view).assess_volume(volume)
                && assessment.start_time <= now
            {
                let is_unavailable =
                    |slot: &SlotIndex| !volume.slots[slot.as_usize()].is_available(view.topology());
                if has_new_damage(volume, planned)
                    || assessment.get_due_slots(now).iter().any(is_unavailable)
                {
                    return;
                }
            }
        }
    }

    /// Certifies rows for `newcomers`, seals the volume, and returns it with its transfers.
    async fn begin_transfers(
        &self,
        view: &ClusterView,
        volume: &Volume,
        newcomers: &[Newcomer],
        certification_timeout: Duration,
    ) -> Result<Arc<Volume>, MetadataError> {
        let drawing =
            (self.planner).draw_certified_targets(view, volume, newcomers, certification_timeout);
        let targets = (self
            .metrics
            .measure_phase(volume.id, "certify", drawing)
            .await)
            .into_iter()
            .map(|Target { slot, node, row }| TransferTarget { slot, node, row });
        let metadata = &self.cluster.metadata;
        let proposal = metadata.begin_repair(volume.id, volume.epoch, targets.collect());
        (self
            .metrics
            .measure_phase(volume.id, "begin", proposal)
            .await)
            .map(Arc::new)
    }

    async fn commit_transfers(
        &self,
        volume: &Volume,
        omitted: &Omissions,
    ) -> Result<(), RepairError> {
        self.finish_transfers(|mut counters| {
            for transfer in &volume.transfers {
                let omitted_length = omitted
                    .get(&transfer.generation)
                    .map_or(0, RangeSet::total_length);
                counters.restored_bytes +=
                    volume.get_stored_length().saturating_sub(omitted_length);
                if transfer.row == volume.matrix.row(transfer.slot.as_usize()) {
                    counters.exact_slot_count += 1;
                } else {
                    counters.fresh_slot_count += 1;
                }
            }
            self.cluster
                .metadata
                .commit_repair(volume.id, volume.epoch, counters)
        })
        .await
    }

    /// Drops transfers that are no longer needed, as when a holder has returned with its data.
    async fn abort_transfers(&self, volume: &Volume) -> Result<(), RepairError> {
        if volume.transfers.is_empty() {
            return Ok(());
        }
        self.finish_transfers(|counters| {
            self.cluster
                .metadata
                .abort_repair(volume.id, volume.epoch, counters)
        })
        .await
    }

    /// Calls `propose` with the unreported traffic, then waits until the view has its result.
    async fn finish_transfers<F>(
        &self,
        propose: impl FnOnce(RepairCounters) -> F,
    ) -> Result<(), RepairError>
    where
        F: Future<Output = Result<Volume, MetadataError>>,
    {
        let traffic = std::mem::take(&mut *self.unreported_traffic.lock());
        let result = propose(traffic).await;
        if let Err(MetadataError::Rejected(_)) = result {
            *self.unreported_traffic.lock() += traffic;
        }
        Ok(self.wait_for_epoch(&result?).await?)
    }
}
