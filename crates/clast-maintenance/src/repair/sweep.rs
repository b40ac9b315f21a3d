//! Finds volumes that have all their slots, and one to move.
//!
//! Whether a slot should move depends on every other volume of its site, so no change of one volume
//! points to it. The volume table is swept periodically instead, in random order, so that a joining
//! node gets a sample of old and new data.

use clast_metadata::ClusterView;
use clast_planner::VolumeId;
use clast_planner::repair::{Newcomer, list_draining_slots};
use rand::seq::SliceRandom;
use tokio::time::Instant;

use super::receivers::list_repairing_sites;
use super::{Coordinator, is_assigned};
use crate::pacing::{MIN_SWEEP_PAUSE, get_sweep_pause};

/// The mean number of this gateway's volumes that are examined without yielding to the runtime.
const BATCH_LENGTH: usize = 64;

pub(super) struct Sweep {
    remaining_volumes: Vec<VolumeId>,
    resume_time: Instant,
}

impl Sweep {
    pub fn new() -> Self {
        Self {
            remaining_volumes: Vec::new(),
            resume_time: Instant::now() + MIN_SWEEP_PAUSE,
        }
    }

    pub async fn wait_until_due(&self) {
        tokio::time::sleep_until(self.resume_time).await;
        tokio::task::yield_now().await;
    }

    /// Examines the next batch, and stops at the first volume of this gateway that has work.
    pub fn find_volume(
        &mut self,
        coordinator: &Coordinator,
        view: &ClusterView,
    ) -> Option<VolumeId> {
        let rng = &mut rand::rng();
        if self.remaining_volumes.is_empty() {
            self.remaining_volumes
                .extend(view.volumes().map(|volume| volume.id));
            self.remaining_volumes.shuffle(rng);
        }
        let planner = coordinator.planner.build_move_planner(view);
        // A move would take disk time from the repair, which also changes the balance.
        let repairing_sites = list_repairing_sites(coordinator.cluster.profile, view);
        let competes_with_repair = |newcomer: &Newcomer| {
            (view.topology().get_node(newcomer.node))
                .is_some_and(|node| repairing_sites.contains(&node.site))
        };
        let volume = std::iter::from_fn(|| self.remaining_volumes.pop())
            .take(BATCH_LENGTH * view.iter_working_gateways().count().max(1))
            .filter(|id| is_assigned(&coordinator.cluster, view, id.0))
            .filter_map(|id| view.get_volume(id))
            .filter(|volume| volume.transfers.is_empty() && volume.has_all_slots(view.topology()))
            .find(|volume| {
                // A drain without a destination is attempted too, so that it is reported as stuck.
                if !list_draining_slots(view.topology(), volume).is_empty() {
                    return true;
                }
                let moves = planner.plan_moves(volume, rng);
                !moves.is_empty() && !moves.iter().any(competes_with_repair)
            });
        if self.remaining_volumes.is_empty() {
            self.resume_time = Instant::now() + get_sweep_pause(view);
        }
        volume.map(|volume| volume.id)
    }
}
