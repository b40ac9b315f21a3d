//! Repairs one volume: choose targets, certify (I1), seal, transfer and audit (I5), commit.
//!
//! All due slots of a volume share one certification and one commit. An attempt that fails leaves
//! its transfers in the volume table, so the next one, on any gateway, resumes from their audited
//! prefixes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

use clast_metadata::{ClusterView, MetadataError, Rejection, RepairCounters, TransferTarget};
use clast_planner::repair::{
    ChainPlanner, Exclusions, Newcomer, Target, apply_targets, choose_newcomers, draw_targets,
};
use clast_planner::{Node, NodeId, SlotIndex, Timestamp, Volume, VolumeId};
use parking_lot::Mutex;

use super::metrics::RepairMetrics;
use super::transfer::run_transfers;
use super::{RepairError, build_schedule, is_assigned, wait_for_view};
use crate::context::Context;

/// The number of plans tried before the volume returns to the queue.
const MAX_ATTEMPT_COUNT: usize = 8;
/// The number of rejected draws after which the rows are restored exactly.
const MAX_DRAW_COUNT: u64 = 16;

/// The state that all repairs of this gateway share.
pub(super) struct Coordinator {
    pub context: Arc<Context>,
    pub metrics: RepairMetrics,
    /// Traffic that the next commit or abort adds to the cluster's counters.
    pub unreported_traffic: Mutex<RepairCounters>,
}

impl Coordinator {
    pub fn new(context: Arc<Context>) -> Self {
        let metrics = RepairMetrics::new(&mut context.metrics.lock());
        Self {
            context,
            metrics,
            unreported_traffic: Mutex::default(),
        }
    }

    /// Repairs the due slots of volume `id`. On success the cluster view reflects the result.
    pub async fn repair_volume(&self, id: VolumeId) -> Result<(), RepairError> {
        let mut failed_newcomers = BTreeSet::new();
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            match self.attempt_repair(id, &failed_newcomers).await {
                result if attempt_count == MAX_ATTEMPT_COUNT => return result,
                Err(RepairError::NewcomerFailed { node }) => {
                    failed_newcomers.insert(node);
                }
                Err(
                    RepairError::PlanObsolete
                    | RepairError::Metadata(MetadataError::Rejected(Rejection::Conflict)),
                ) => {}
                result => return result,
            }
            self.context.cluster.refresh().await?;
        }
    }

    async fn attempt_repair(
        &self,
        id: VolumeId,
        failed_newcomers: &BTreeSet<NodeId>,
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
        let Some(assessment) = build_schedule(context, &view).assess_volume(volume) else {
            return self.abort_transfers(volume).await;
        };
        let slots = assessment.get_due_slots(Timestamp::now());
        if slots.is_empty() {
            return self.abort_transfers(volume).await;
        }
        let newcomers = self.select_newcomers(&view, volume, slots, failed_newcomers)?;
        let targets = self
            .draw_certified_targets(&view, volume, &newcomers, assessment.is_critical)
            .await;
        let targets = targets
            .into_iter()
            .map(|Target { slot, node, row }| TransferTarget { slot, node, row });
        let volume = Arc::new(
            context
                .metadata
                .begin_repair(id, volume.epoch, targets.collect())
                .await?,
        );
        drop(view);

        tokio::select! {
            result = run_transfers(self, &volume) => result?,
            () = wait_for_view(context, |view| is_plan_obsolete(view, &volume).then_some(())) => {
                return Err(RepairError::PlanObsolete);
            }
        }
        self.commit_transfers(&volume).await?;
        self.metrics.commits.inc();
        tracing::info!(
            volume = %id,
            slot_count = volume.transfers.len(),
            slot_length = volume.committed_length,
            elapsed = ?start_time.elapsed(),
            "repair committed"
        );
        Ok(())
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
            |node| !failed_newcomers.contains(&node.id),
            |node| view.count_node_volumes(node),
            &mut rand::rng(),
        );
        match last_error {
            Some(error) if slots.is_empty() => Err(error.into()),
            _ if newcomers.is_empty() => Err(RepairError::NoNewcomer {
                slot_count: slots.len(),
            }),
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
                counters.restored_bytes += volume
                    .committed_length
                    .saturating_sub(volume.released.total_length());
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

/// Returns whether the transfers of `planned` cannot or should not commit: the volume has a newer
/// epoch, a newcomer is unusable, or a holder has returned with its data.
fn is_plan_obsolete(view: &ClusterView, planned: &Volume) -> bool {
    let Some(current) = view
        .get_volume(planned.id)
        .filter(|current| current.epoch >= planned.epoch)
    else {
        return false;
    };
    let topology = view.topology();
    current.epoch > planned.epoch
        || planned.transfers.iter().any(|transfer| {
            let slot = &current.slots[transfer.slot.as_usize()];
            (slot.is_intact() && topology.is_readable(slot.node))
                || !topology
                    .get_node(transfer.node)
                    .is_some_and(Node::is_writable)
        })
}
