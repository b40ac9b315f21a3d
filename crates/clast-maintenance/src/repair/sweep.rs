//! Finds volumes that have all their slots, and one to move.
//!
//! Whether a slot should move depends on every other volume of its site, so no change of one volume
//! points to it. The volume table is swept instead, in random order, so that a joining node gets a
//! sample of old and new data. An event that can allow a move starts the next pass early.

use std::time::Duration;

use clast_metadata::ClusterView;
use clast_planner::VolumeId;
use rand::seq::SliceRandom;
use tokio::time::Instant;

use super::{Coordinator, is_assigned};
use crate::pacing::{MIN_SWEEP_PAUSE, get_sweep_pause};

/// The mean number of this gateway's volumes that are examined without yielding to the runtime.
const BATCH_LENGTH: usize = 64;
/// After an event, the pause between two passes is shorter by this factor: 2.8 s for 140,000 volumes.
const EVENT_PAUSE_DIVISOR: u32 = 100;

pub(super) struct Sweep {
    remaining_volumes: Vec<VolumeId>,
    /// When the last pass ended, and the pause after it if there is no event.
    end_time: Instant,
    pause: Duration,
    /// Whether there has been an event since the last pass began.
    has_event: bool,
}

impl Sweep {
    pub fn new() -> Self {
        Self {
            remaining_volumes: Vec::new(),
            end_time: Instant::now() + MIN_SWEEP_PAUSE,
            pause: Duration::ZERO,
            has_event: false,
        }
    }

    /// Records a change that may allow a move of a volume which has been examined.
    pub fn record_event(&mut self) {
        self.has_event = true;
    }

    pub async fn wait_until_due(&self) {
        if self.remaining_volumes.is_empty() {
            let divisor = if self.has_event {
                EVENT_PAUSE_DIVISOR
            } else {
                1
            };
            tokio::time::sleep_until(self.end_time + self.pause / divisor).await;
        }
        tokio::task::yield_now().await;
    }

    /// Examines the next batch, and stops at the first volume of this gateway whose moves may start.
    pub fn find_volume(
        &mut self,
        coordinator: &Coordinator,
        view: &ClusterView,
    ) -> Option<VolumeId> {
        let rng = &mut rand::rng();
        if self.remaining_volumes.is_empty() {
            self.has_event = false;
            self.remaining_volumes
                .extend(view.volumes().map(|volume| volume.id));
            self.remaining_volumes.shuffle(rng);
        }
        let planner = coordinator.planner.build_move_planner(view);
        let volume = std::iter::from_fn(|| self.remaining_volumes.pop())
            .take(BATCH_LENGTH * view.iter_working_gateways().count().max(1))
            .filter(|id| is_assigned(&coordinator.cluster, view, id.0))
            .filter_map(|id| view.get_volume(id))
            .filter(|volume| volume.transfers.is_empty() && volume.has_all_slots(view.topology()))
            .find(|volume| planner.can_start_moves(volume, rng));
        if self.remaining_volumes.is_empty() {
            (self.end_time, self.pause) = (Instant::now(), get_sweep_pause(view));
        }
        volume.map(|volume| volume.id)
    }
}
