//! Starts repairs when they are due, and moves within their own budget.
//!
//! A change of a volume causes the assessment of that volume. A change of a node's state affects a
//! large part of the volume table, which is then scanned without blocking the runtime's thread.

use std::cell::LazyCell;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use clast_metadata::{ClusterView, MetadataError};
use clast_planner::repair::{RepairPriority, list_draining_slots};
use clast_planner::{Node, NodeId, Timestamp, Volume, VolumeId};
use clast_runtime::cluster::ClusterHandle;
use tokio::task::coop::consume_budget;
use tokio::task::{self, JoinError, JoinSet};

use super::planning::has_new_damage;
use super::queue::RepairQueue;
use super::stuck::{StuckReasons, run_publisher};
use super::sweep::Sweep;
use super::{Coordinator, RepairError, is_assigned};
use crate::pacing::count_disks_per_gateway;

/// The nodes admit the chains, so this only has to keep their queues from running empty.
const VOLUMES_PER_DISK: usize = 2;
const MIN_VOLUME_LIMIT: usize = 16;
/// Moves have as many workers of their own. With six gateways, this fills the permits of a site of 2,000 disks.
const MAX_VOLUME_LIMIT: usize = 256;
/// Further workers for critical volumes, because each of the others may run for hours.
const RESERVED_WORKER_COUNT: usize = 8;

/// Start times are on the wall clock, which may jump while the scheduler waits for one.
const CLOCK_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Rows are certified this long before their repair is due. A node that reboots is back earlier.
const PREPARATION_LEAD_MS: u64 = 4000;

struct Scheduler {
    cluster: Arc<ClusterHandle>,
    coordinator: Arc<Coordinator>,
    view: Arc<ClusterView>,
    /// This gateway's volumes that are unhealthy or have transfers.
    degraded_volumes: HashSet<VolumeId>,
    queue: RepairQueue,
    sweep: Sweep,
    stuck_reasons: StuckReasons,
    tasks: JoinSet<Result<(), RepairError>>,
    running_volumes: HashMap<task::Id, Attempt>,
    /// The newest move, until the view has its transfers. Concurrent plans would all correct the same
    /// imbalance.
    starting_move: Option<VolumeId>,
    /// At most one certification in advance.
    preparation: JoinSet<()>,
    /// The queued volumes that have had one since their last assessment.
    prepared_volumes: HashSet<VolumeId>,
}

struct Attempt {
    volume: VolumeId,
    is_move: bool,
    start_time: Timestamp,
    /// `start_time` on the monotonic clock, because the wall clock may jump during the attempt.
    start_instant: Instant,
    /// Whether a change since `start_time` may let a retry do more.
    is_outdated: bool,
}

impl Attempt {
    /// Delays the next attempt. That of a stuck volume is at most a minute away, so only one whose
    /// ranges are all undecodable is deferred.
    fn schedule_retry(&self, queue: &mut RepairQueue, error: Option<&RepairError>, now: Timestamp) {
        queue.record_failure(self.volume, self.start_time, now);
        if matches!(error, Some(RepairError::OnlyUndecodableRanges)) && !self.is_outdated {
            queue.defer_volume(self.volume, self.start_instant.elapsed(), now);
        }
    }
}

pub(super) async fn run_scheduler(coordinator: Arc<Coordinator>) {
    let cluster = Arc::clone(&coordinator.cluster);
    let mut views = cluster.watcher.subscribe();
    let view = Arc::clone(&views.borrow_and_update());
    let volumes = view.volumes().map(|volume| volume.id).collect();
    let stuck_reasons = StuckReasons::default();
    coordinator.tasks.spawn(run_publisher(
        Arc::clone(&cluster),
        Arc::clone(&stuck_reasons),
    ));
    let mut scheduler = Scheduler {
        coordinator,
        cluster,
        view,
        degraded_volumes: HashSet::new(),
        queue: RepairQueue::default(),
        sweep: Sweep::new(),
        stuck_reasons,
        tasks: JoinSet::new(),
        running_volumes: HashMap::new(),
        starting_move: None,
        preparation: JoinSet::new(),
        prepared_volumes: HashSet::new(),
    };
    scheduler.assess_volumes(volumes).await;
    let mut previous_time = Timestamp::now();
    loop {
        let now = Timestamp::now();
        if now < std::mem::replace(&mut previous_time, now) {
            // The clock has jumped back, so retry times may be arbitrarily far ahead.
            scheduler.queue.clear_all_backoffs();
            scheduler
                .assess_volumes(scheduler.degraded_volumes.clone())
                .await;
        }
        let next_start_time = scheduler.start_due_repairs(now);
        let timeout = next_start_time.map(|time| {
            time.saturating_duration_since(now)
                .min(CLOCK_CHECK_INTERVAL)
        });
        scheduler.start_preparation(now);
        scheduler.update_metrics();
        let may_move = scheduler.may_start_move();
        tokio::select! {
            result = views.changed() => match result {
                Ok(()) => scheduler.update_view().await,
                Err(_) => return,
            },
            Some(result) = scheduler.tasks.join_next_with_id() => scheduler.finish_repair(result).await,
            Some(_) = scheduler.preparation.join_next() => {}
            () = tokio::time::sleep(timeout.unwrap_or_default()), if timeout.is_some() => {}
            () = scheduler.sweep.wait_until_due(), if may_move => scheduler.start_move(),
        }
    }
}

impl Scheduler {
    async fn update_view(&mut self) {
        let previous = std::mem::replace(&mut self.view, self.cluster.get_view());
        let mut volumes: HashSet<_> = self.view.diff_volumes(&previous).into_iter().collect();
        for &id in &volumes {
            let Some((volume, previous)) = self.view.get_volume(id).zip(previous.get_volume(id))
            else {
                continue;
            };
            if volume.transfers.len() < previous.transfers.len() {
                self.sweep.record_event();
            }
            // A retry that advances may run for hours before it commits.
            if has_new_checkpoint(volume, previous) {
                self.stuck_reasons.lock().remove(&id);
            }
            if has_new_damage(volume, previous)
                || volume.salvaged_files != previous.salvaged_files
                || volume.retained_files != previous.retained_files
                || volume.unreferenced != previous.unreferenced
            {
                self.queue.clear_backoff(id);
                for attempt in self.running_volumes.values_mut() {
                    attempt.is_outdated |= attempt.volume == id;
                }
            }
        }
        // A volume that is written off has a repair.
        for id in self.view.list_acknowledged_volumes() {
            if self.view.get_acknowledged_loss(id) != previous.get_acknowledged_loss(id) {
                self.queue.clear_backoff(id);
                volumes.insert(id);
            }
        }
        let mut changed_nodes = diff_node_states(&self.view, &previous);
        if !changed_nodes.is_empty() {
            // The node may be the newcomer or the helper that a failed repair lacked.
            self.queue.clear_all_backoffs();
            for attempt in self.running_volumes.values_mut() {
                attempt.is_outdated = true;
            }
            volumes.extend(&self.degraded_volumes);
            volumes.extend(self.stuck_reasons.lock().keys());
        }
        let is_reassigned = !self
            .view
            .iter_working_gateways()
            .eq(previous.iter_working_gateways());
        if is_reassigned || !changed_nodes.is_empty() || self.view.settings() != previous.settings()
        {
            self.sweep.record_event();
        }
        changed_nodes.retain(|&node| self.view.count_node_volumes(node) > 0);
        if is_reassigned || !changed_nodes.is_empty() {
            for volume in self.view.volumes() {
                if is_reassigned
                    || volume
                        .iter_nodes()
                        .any(|node| changed_nodes.contains(&node))
                {
                    volumes.insert(volume.id);
                }
                consume_budget().await;
            }
        }
        self.assess_volumes(volumes).await;
    }

    async fn assess_volumes(&mut self, volumes: HashSet<VolumeId>) {
        let (cluster, view) = (&self.cluster, &self.view);
        let schedule = LazyCell::new(|| self.coordinator.build_schedule(view));
        for id in volumes {
            consume_budget().await;
            self.queue.remove_volume(id);
            self.prepared_volumes.remove(&id);
            let volume = view
                .get_volume(id)
                .filter(|_| is_assigned(cluster, view, id.0));
            let degraded_volume = volume.filter(|volume| {
                !volume.transfers.is_empty() || !volume.is_healthy(view.topology())
            });
            if degraded_volume.is_none()
                && self.stuck_reasons.lock().contains_key(&id)
                && volume
                    .is_none_or(|volume| list_draining_slots(view.topology(), volume).is_empty())
            {
                self.stuck_reasons.lock().remove(&id);
            }
            let Some(volume) = degraded_volume else {
                self.degraded_volumes.remove(&id);
                self.queue.clear_backoff(id);
                continue;
            };
            self.degraded_volumes.insert(id);
            if self.is_running(id) {
                continue;
            }
            if let Some(assessment) = schedule.assess_volume(volume) {
                self.queue.insert_assessment(&assessment);
            }
            if !volume.transfers.is_empty() {
                // An interrupted repair is resumed or aborted without delay.
                self.queue.insert_volume(
                    RepairPriority::new(cluster.profile, volume, view.topology()),
                    Timestamp(0),
                );
            }
        }
    }

    /// Fills the free workers, and returns when the next volume is due.
    fn start_due_repairs(&mut self, now: Timestamp) -> Option<Timestamp> {
        let view = Arc::clone(&self.view);
        let volume_limit = LazyCell::new(|| get_volume_limit(&view));
        while let Some(volume) = self.queue.pop_due_volume(now, |priority| {
            has_free_worker(
                priority,
                self.tasks.len() - count_moves(&self.running_volumes),
                *volume_limit,
            )
        }) {
            self.spawn_worker(volume);
        }
        self.queue.get_next_start_time()
    }

    fn start_preparation(&mut self, now: Timestamp) {
        let upcoming = (self.queue).iter_upcoming_volumes(Timestamp(now.0 + PREPARATION_LEAD_MS));
        if self.preparation.is_empty()
            && let Some(volume) = upcoming
                .take(MAX_VOLUME_LIMIT)
                .filter(|volume| !self.stuck_reasons.lock().contains_key(volume))
                .find(|&volume| self.prepared_volumes.insert(volume))
        {
            let coordinator = Arc::clone(&self.coordinator);
            (self.preparation).spawn(async move { coordinator.prepare_repair(volume).await });
        }
    }

    fn may_start_move(&mut self) -> bool {
        self.starting_move = self.starting_move.filter(|&id| {
            self.is_running(id)
                && (self.view.get_volume(id)).is_some_and(|volume| volume.transfers.is_empty())
        });
        self.starting_move.is_none() && count_moves(&self.running_volumes) < MAX_VOLUME_LIMIT
    }

    fn start_move(&mut self) {
        let volume = self.sweep.find_volume(&self.coordinator, &self.view);
        if let Some(volume) = volume.filter(|&volume| !self.is_running(volume)) {
            self.starting_move = Some(volume);
            self.spawn_worker(volume);
        }
    }

    fn spawn_worker(&mut self, volume: VolumeId) {
        self.queue.remove_volume(volume);
        let (coordinator, start_time) = (Arc::clone(&self.coordinator), Timestamp::now());
        let task = self.tasks.spawn(async move {
            // New files would lack the tail, and would supersede the files that can prove a lost history.
            if coordinator.history.is_volume_suspected(volume) {
                coordinator.history.check_suspicion()?;
            }
            coordinator.repair_volume(volume).await
        });
        self.running_volumes.insert(
            task.id(),
            Attempt {
                volume,
                is_move: (self.view.get_volume(volume))
                    .is_some_and(|volume| volume.is_healthy(self.view.topology())),
                start_time,
                start_instant: Instant::now(),
                is_outdated: false,
            },
        );
    }

    fn is_running(&self, volume: VolumeId) -> bool {
        self.running_volumes
            .values()
            .any(|attempt| attempt.volume == volume)
    }

    async fn finish_repair(
        &mut self,
        result: Result<(task::Id, Result<(), RepairError>), JoinError>,
    ) {
        let repair_error = result
            .as_ref()
            .ok()
            .and_then(|(_, result)| result.as_ref().err());
        // Status reports a lost quorum and undecodable ranges separately.
        let lacks_quorum = matches!(
            repair_error,
            Some(RepairError::Metadata(MetadataError::Unavailable(_)))
        );
        let is_undecodable = matches!(repair_error, Some(RepairError::OnlyUndecodableRanges));
        let (task, error) = match &result {
            Ok((task, _)) => (*task, repair_error.map(ToString::to_string)),
            Err(error) => (error.id(), Some(error.to_string())),
        };
        let attempt = (self.running_volumes.remove(&task)).expect("every task has a volume");
        let volume = attempt.volume;
        match error {
            None => {
                self.stuck_reasons.lock().remove(&volume);
                self.queue.clear_backoff(volume);
            }
            Some(error) => {
                tracing::debug!(%volume, error, "repair failed and will be retried");
                if is_undecodable {
                    self.stuck_reasons.lock().remove(&volume);
                } else if !lacks_quorum || self.coordinator.history.is_volume_suspected(volume) {
                    self.stuck_reasons.lock().insert(volume, error);
                }
                attempt.schedule_retry(&mut self.queue, repair_error, Timestamp::now());
            }
        }
        self.update_view().await;
        self.assess_volumes([volume].into()).await;
    }

    fn update_metrics(&self) {
        let metrics = &self.coordinator.metrics;
        metrics
            .queued_volumes
            .set(self.queue.count_volumes() as i64);
        let stuck_count = self.stuck_reasons.lock().len();
        metrics.stuck_volumes.set(stuck_count as i64);
        metrics.running_volumes.set(self.tasks.len() as i64);
    }
}

fn count_moves(attempts: &HashMap<task::Id, Attempt>) -> usize {
    attempts.values().filter(|attempt| attempt.is_move).count()
}

/// Returns the number of volumes that one gateway repairs at a time.
fn get_volume_limit(view: &ClusterView) -> usize {
    (VOLUMES_PER_DISK * count_disks_per_gateway(view)).clamp(MIN_VOLUME_LIMIT, MAX_VOLUME_LIMIT)
}

fn has_free_worker(priority: &RepairPriority, running_count: usize, volume_limit: usize) -> bool {
    let reserved_count = if priority.is_critical() {
        RESERVED_WORKER_COUNT
    } else {
        0
    };
    running_count < volume_limit + reserved_count
}

/// Returns whether a transfer of `volume` has advanced since `previous`, and has not reached the end.
fn has_new_checkpoint(volume: &Volume, previous: &Volume) -> bool {
    (volume.transfers.iter().zip(&previous.transfers)).any(|(transfer, previous)| {
        (previous.audited_length + 1..volume.committed_length).contains(&transfer.audited_length)
    })
}

/// Returns the nodes that are new in `view`, or whose liveness, membership, quarantine or
/// maintenance window changed.
fn diff_node_states(view: &ClusterView, previous: &ClusterView) -> Vec<NodeId> {
    if Arc::ptr_eq(view.topology(), previous.topology()) {
        return Vec::new();
    }
    let get_state = |node: &Node| {
        let down_slots = node.disks.down_slots.clone();
        (
            node.liveness,
            node.membership,
            node.quarantined,
            node.maintenance_end,
            down_slots,
            node.disks.drains.clone(),
        )
    };
    view.topology()
        .nodes()
        .filter(|node| {
            previous.topology().get_node(node.id).map(get_state) != Some(get_state(node))
        })
        .map(|node| node.id)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the delay after an attempt of 13 s that ends with `error`, and during which the wall
    /// clock advances by `wall_duration_ms`.
    fn compute_retry_delay_ms(error: RepairError, wall_duration_ms: u64) -> u64 {
        let (mut queue, volume) = (RepairQueue::default(), VolumeId(1));
        let attempt = Attempt {
            volume,
            is_move: false,
            start_time: Timestamp(0),
            start_instant: Instant::now() - Duration::from_secs(13),
            is_outdated: false,
        };
        attempt.schedule_retry(&mut queue, Some(&error), Timestamp(wall_duration_ms));
        let priority = RepairPriority {
            margin: 10,
            has_all_slots: true,
            volume,
        };
        queue.insert_volume(priority, Timestamp(0));
        queue.get_next_start_time().unwrap().0 - wall_duration_ms
    }

    #[test]
    fn clock_jump_during_an_attempt_does_not_extend_its_deferral() {
        let delay_ms = compute_retry_delay_ms(RepairError::OnlyUndecodableRanges, 3_600_000);
        assert!((130_000..1_000_000).contains(&delay_ms), "{delay_ms} ms");
    }

    #[test]
    fn volume_whose_helpers_failed_is_retried_within_a_minute() {
        let delay_ms = compute_retry_delay_ms(RepairError::NothingRestored, 13_000);
        assert!(delay_ms <= 60_000, "{delay_ms} ms");
    }

    #[test]
    fn only_a_critical_volume_starts_while_the_ordinary_workers_are_busy() {
        let mut queue = RepairQueue::default();
        for (id, margin) in [(1, 2), (2, 1)] {
            let volume = VolumeId(id);
            queue.insert_volume(
                RepairPriority {
                    margin,
                    has_all_slots: false,
                    volume,
                },
                Timestamp(0),
            );
        }
        let started = [16, 8, 8, 7].map(|running_count| {
            queue.pop_due_volume(Timestamp(0), |priority| {
                has_free_worker(priority, running_count, 8)
            })
        });
        assert_eq!(started, [None, Some(VolumeId(2)), None, Some(VolumeId(1))]);
    }
}
