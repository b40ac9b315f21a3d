//! Repairs one volume: choose targets, certify (I1), seal, transfer and audit (I5), commit.
//!
//! All due slots of a volume share one certification and one commit. An attempt that fails leaves
//! its transfers in the volume table, so the next one, on any gateway, resumes from their audited
//! prefixes.
//!
//! A volume with no due slot may have slots to move. A move is the same operation, and yields to
//! the first repair of its volume that becomes due.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use clast_metadata::{ClusterView, MetadataError, Rejection, RepairCounters, TransferTarget};
use clast_planner::placement::can_store;
use clast_planner::repair::{
    ChainPlanner, Exclusions, MovePlanner, Newcomer, Target, apply_targets, choose_newcomers,
    draw_targets, list_draining_slots,
};
use clast_planner::{Node, NodeId, SlotIndex, Timestamp, Topology, Volume, VolumeId};
use parking_lot::Mutex;

use super::failures::{MAX_INTERRUPTION_COUNT, NewcomerHistory};
use super::metrics::RepairMetrics;
use super::pacer::Pacer;
use super::throttle::Throttle;
use super::transfer::run_transfers;
use super::{RepairError, build_schedule, is_assigned, wait_for_view};
use crate::context::Context;

/// The number of plans tried before the volume returns to the queue, beyond those that
/// `tolerance` colluding newcomers can fail.
const MAX_ATTEMPT_COUNT: usize = 8;
/// The number of rejected draws after which the rows are restored exactly.
const MAX_DRAW_COUNT: u64 = 16;
/// How long a node that failed as a newcomer is not the destination of a move.
const NEWCOMER_EXCLUSION_DURATION: Duration = Duration::from_secs(60);
const PREEMPTION_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The state that all repairs of this gateway share.
pub(super) struct Coordinator {
    pub context: Arc<Context>,
    pub metrics: RepairMetrics,
    /// Traffic that the next commit or abort adds to the cluster's counters.
    pub unreported_traffic: Mutex<RepairCounters>,
    pub throttle: Throttle,
    pub pacer: Pacer,
    /// When each node last failed as a newcomer. The emptiest node attracts every move of its site,
    /// so a broken one would otherwise fail them all in turn.
    newcomer_failure_times: Mutex<BTreeMap<NodeId, Instant>>,
    /// Held from the planning of a move until the view lists its transfers. Concurrent plans would
    /// all correct the same imbalance.
    move_planning: tokio::sync::Mutex<()>,
}

impl Coordinator {
    pub fn new(context: Arc<Context>) -> Self {
        let metrics = RepairMetrics::new(&mut context.metrics.lock());
        Self {
            context,
            pacer: Pacer::new(),
            throttle: Throttle::new(metrics.throttled_milliseconds.clone()),
            newcomer_failure_times: Mutex::default(),
            move_planning: tokio::sync::Mutex::default(),
            metrics,
            unreported_traffic: Mutex::default(),
        }
    }

    /// Repairs the due slots of volume `id`, or else moves its misplaced ones. On success the
    /// cluster view reflects the result.
    pub async fn repair_volume(&self, id: VolumeId) -> Result<(), RepairError> {
        let mut history = NewcomerHistory::default();
        let max_attempt_count =
            MAX_ATTEMPT_COUNT + MAX_INTERRUPTION_COUNT * self.context.profile.tolerance();
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            match self.attempt_repair(id, &mut history).await {
                result if attempt_count == max_attempt_count => return result,
                Err(RepairError::NewcomerFailed { node }) => {
                    history.failed_newcomers.insert(node);
                    self.newcomer_failure_times
                        .lock()
                        .insert(node, Instant::now());
                }
                Err(
                    RepairError::PlanObsolete
                    | RepairError::Metadata(MetadataError::Rejected(Rejection::Conflict)),
                ) => history.record_interruption(),
                result => return result,
            }
            self.context.cluster.refresh().await?;
        }
    }

    async fn attempt_repair(
        &self,
        id: VolumeId,
        history: &mut NewcomerHistory,
    ) -> Result<(), RepairError> {
        let context = &self.context;
        let start_time = Instant::now();
        let view = context.cluster.get_view();
        let Some(volume) = view
            .get_volume(id)
            .filter(|_| is_assigned(context, &view, id.0))
        else {
            return Ok(());
        };
        let due_assessment = build_schedule(context, &view)
            .assess_volume(volume)
            .map(|assessment| (assessment.get_due_slots(Timestamp::now()), assessment))
            .filter(|(slots, _)| !slots.is_empty());
        let is_move = due_assessment.is_none();
        let planned = match due_assessment {
            Some((slots, assessment)) => {
                let newcomers = history.select_newcomers(slots, |slots, failed_newcomers| {
                    self.select_newcomers(&view, volume, slots, failed_newcomers)
                })?;
                self.begin_transfers(&view, volume, &newcomers, assessment.is_critical)
                    .await?
            }
            None => match self.begin_moves(volume).await? {
                Some(planned) => planned,
                None => return self.abort_transfers(volume).await,
            },
        };
        let topology = Arc::clone(view.topology());
        drop(view);

        let find_obstacle =
            |view: &ClusterView| is_plan_obsolete(view, &planned, &topology).then_some(());
        tokio::select! {
            biased;
            () = wait_for_view(context, find_obstacle) => return Err(RepairError::PlanObsolete),
            () = self.wait_until_repair_is_due(id), if is_move => return Err(RepairError::PlanObsolete),
            result = run_transfers(self, &planned) => result?,
        }
        self.commit_transfers(&planned).await?;
        let slot_count = planned.transfers.len();
        self.metrics.commits.inc();
        if is_move {
            self.metrics.moved_slots.inc_by(slot_count as u64);
        }
        tracing::info!(
            volume = %id,
            slot_count,
            slot_length = planned.committed_length,
            is_move,
            elapsed = ?start_time.elapsed(),
            "repair committed"
        );
        Ok(())
    }

    /// Returns a planner that avoids the nodes that recently failed as newcomers.
    pub fn build_move_planner<'a>(&self, view: &'a ClusterView) -> MovePlanner<'a> {
        let mut failure_times = self.newcomer_failure_times.lock();
        failure_times.retain(|_, time| time.elapsed() < NEWCOMER_EXCLUSION_DURATION);
        MovePlanner::new(
            self.context.profile,
            view.topology(),
            view.count_planned_slots(),
            |node| !failure_times.contains_key(&node.id),
            view.settings().rebalance,
        )
    }

    /// Begins or resumes the moves of `volume`. Returns `None` if it has none.
    async fn begin_moves(&self, volume: &Volume) -> Result<Option<Arc<Volume>>, RepairError> {
        let _guard = self.move_planning.lock().await;
        let view = self.context.cluster.get_view();
        let newcomers = self.select_moves(&view, volume)?;
        if newcomers.is_empty() {
            return Ok(None);
        }
        let planned = self
            .begin_transfers(&view, volume, &newcomers, false)
            .await?;
        self.context.cluster.refresh().await?;
        Ok(Some(planned))
    }

    fn select_moves(
        &self,
        view: &ClusterView,
        volume: &Volume,
    ) -> Result<Vec<Newcomer>, RepairError> {
        let (planner, topology) = (self.build_move_planner(view), view.topology());
        if !volume.transfers.is_empty() || !volume.is_healthy(topology) {
            // The transfers are known to satisfy I1 and I3 only together.
            let resumed = volume.transfers.iter().map(|transfer| {
                let newcomer = Newcomer {
                    slot: transfer.slot,
                    node: transfer.node,
                };
                planner.is_move_useful(volume, newcomer).then_some(newcomer)
            });
            return Ok(resumed.collect::<Option<_>>().unwrap_or_default());
        }
        let moves = planner.plan_moves(volume, &mut rand::rng());
        match list_draining_slots(topology, volume).first() {
            Some(&slot) if moves.is_empty() => {
                Err(describe_missing_newcomer(topology, volume, slot))
            }
            _ => Ok(moves),
        }
    }

    async fn wait_until_repair_is_due(&self, id: VolumeId) {
        loop {
            tokio::time::sleep(PREEMPTION_CHECK_INTERVAL).await;
            let view = self.context.cluster.get_view();
            let schedule = build_schedule(&self.context, &view);
            let assessment = view
                .get_volume(id)
                .and_then(|volume| schedule.assess_volume(volume));
            if assessment.is_some_and(|assessment| assessment.start_time <= Timestamp::now()) {
                return;
            }
        }
    }

    /// Certifies rows for `newcomers`, seals the volume, and returns it with its transfers.
    async fn begin_transfers(
        &self,
        view: &ClusterView,
        volume: &Volume,
        newcomers: &[Newcomer],
        is_critical: bool,
    ) -> Result<Arc<Volume>, MetadataError> {
        let targets = self
            .draw_certified_targets(view, volume, newcomers, is_critical)
            .await;
        let targets = targets
            .into_iter()
            .map(|Target { slot, node, row }| TransferTarget { slot, node, row });
        let metadata = &self.context.metadata;
        metadata
            .begin_repair(volume.id, volume.epoch, targets.collect())
            .await
            .map(Arc::new)
    }

    /// Assigns nodes to those of `slots` that can be repaired, and fails only if none can.
    fn select_newcomers(
        &self,
        view: &ClusterView,
        volume: &Volume,
        mut slots: Vec<SlotIndex>,
        failed_newcomers: &BTreeSet<NodeId>,
    ) -> Result<Vec<Newcomer>, RepairError> {
        let (profile, topology) = (self.context.profile, view.topology());
        let planner = ChainPlanner {
            profile,
            topology,
            volume,
            exclusions: &Exclusions::default(),
        };
        let mut last_error = None;
        slots.retain(|&slot| {
            planner
                .check_slot(slot)
                .map_err(|error| last_error = Some(error))
                .is_ok()
        });
        let newcomers = choose_newcomers(
            profile,
            topology,
            volume,
            &slots,
            |node| {
                !failed_newcomers.contains(&node.id) && can_store(node, volume.get_stored_length())
            },
            |node| view.count_node_volumes(node),
            &mut rand::rng(),
        );
        match last_error {
            Some(error) if slots.is_empty() => Err(error.into()),
            _ if newcomers.is_empty() => Err(describe_missing_newcomer(topology, volume, slots[0])),
            _ => Ok(newcomers),
        }
    }

    async fn draw_certified_targets(
        &self,
        view: &ClusterView,
        volume: &Volume,
        newcomers: &[Newcomer],
        is_critical: bool,
    ) -> Vec<Target> {
        let Context {
            profile,
            certifier,
            config,
            ..
        } = &*self.context;
        let draw = |mode, draw_index| {
            draw_targets(
                *profile,
                view.topology(),
                volume,
                newcomers,
                mode,
                draw_index,
            )
        };
        for draw_index in 0..MAX_DRAW_COUNT {
            if is_critical && certifier.has_backlog() {
                break;
            }
            let targets = draw(Some(config.repair_mode), draw_index);
            let updated = apply_targets(&volume.matrix, &targets);
            if certifier
                .certify_update(Arc::clone(&volume.matrix), updated)
                .await
            {
                return targets;
            }
        }
        draw(None, 0)
    }

    async fn commit_transfers(&self, volume: &Volume) -> Result<(), RepairError> {
        self.finish_transfers(|mut counters| {
            for transfer in &volume.transfers {
                counters.restored_bytes += volume.get_stored_length();
                if transfer.row == volume.matrix.row(transfer.slot.as_usize()) {
                    counters.exact_slot_count += 1;
                } else {
                    counters.fresh_slot_count += 1;
                }
            }
            self.context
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
            self.context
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
        result?;
        self.context.cluster.refresh().await?;
        Ok(())
    }
}

fn describe_missing_newcomer(topology: &Topology, volume: &Volume, slot: SlotIndex) -> RepairError {
    let holder = topology.get_node(volume.slots[slot.as_usize()].node);
    let site = holder.and_then(|node| topology.get_site_name(node.site));
    RepairError::NoNewcomer {
        holder: holder.map(|node| node.name.clone()).unwrap_or_default(),
        site: site.unwrap_or_default().to_owned(),
    }
}

/// Returns whether the transfers of `planned` cannot or should not commit: the volume has a newer
/// epoch, a newcomer is unusable, or a holder has returned with its data or has stopped draining.
fn is_plan_obsolete(view: &ClusterView, planned: &Volume, planned_topology: &Topology) -> bool {
    let Some(current) = view
        .get_volume(planned.id)
        .filter(|current| current.epoch >= planned.epoch)
    else {
        return false;
    };
    let topology = view.topology();
    let is_writable =
        |topology: &Topology, node| topology.get_node(node).is_some_and(Node::is_writable);
    let can_stay = |topology, volume: &Volume, slot: SlotIndex| {
        let slot = &volume.slots[slot.as_usize()];
        slot.is_intact() && is_writable(topology, slot.node)
    };
    current.epoch > planned.epoch
        || planned.transfers.iter().any(|transfer| {
            !is_writable(topology, transfer.node)
                || (can_stay(topology, current, transfer.slot)
                    && !can_stay(planned_topology, planned, transfer.slot))
        })
}
