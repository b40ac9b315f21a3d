//! Limits the volumes and chains that a gateway runs at once.
//!
//! The disks' queues protect client reads, so these limits only keep repair's own queues short
//! enough for its timeouts and its memory. The upper bound follows the cluster's size. Below it, each
//! class has a window that shrinks while the disks serve its chains slowly.

use std::time::Duration;

use clast_metadata::ClusterView;
use clast_planner::{GatewayId, rendezvous};
use tokio::sync::{Mutex, watch};
use tokio::time::Instant;

use crate::pacing::count_disks_per_gateway;

const MIN_CHAIN_LIMIT: usize = 8;
const MAX_CHAIN_LIMIT: usize = 64;
/// While one volume streams, another is planned, audited or committed.
const VOLUMES_PER_CHAIN: usize = 2;
pub(super) const MAX_VOLUME_LIMIT: usize = VOLUMES_PER_CHAIN * MAX_CHAIN_LIMIT;
/// Paced chains fill an empty window in this time. Started together, they would reach each site together.
const RAMP_DURATION: Duration = Duration::from_millis(1250);
/// A shorter chain consists mostly of round trips, and says nothing about the disks.
const MIN_CONGESTED_DURATION: Duration = Duration::from_secs(3);
/// At this rate in bytes per second, a batch spends about 3 s in queues.
const CONGESTED_RATE: f64 = 4e6;

/// Returns the number of volumes that one gateway repairs at a time.
pub(super) fn get_volume_limit(view: &ClusterView) -> usize {
    VOLUMES_PER_CHAIN * get_mean_chain_limit(view)
}

fn get_mean_chain_limit(view: &ClusterView) -> usize {
    count_disks_per_gateway(view).clamp(MIN_CHAIN_LIMIT, MAX_CHAIN_LIMIT)
}

/// Returns the upper bound of the windows of `gateway`. The cluster runs one chain per disk, divided
/// in proportion to the gateways' volumes with transfers, so that all gateways finish together.
pub(super) fn get_chain_limit(view: &ClusterView, gateway: GatewayId) -> usize {
    let coordinators = Vec::from_iter(iter_coordinators(view));
    let own_count = coordinators.iter().filter(|&&id| id == gateway).count();
    let cluster_limit = get_mean_chain_limit(view) * view.iter_working_gateways().count();
    // Counting one more volume for each gateway keeps the first to begin from taking everything.
    let total_count = coordinators.len() + view.iter_working_gateways().count().max(1);
    (cluster_limit * (own_count + 1) / total_count).clamp(1, MAX_CHAIN_LIMIT)
}

/// Yields the coordinator of each volume that has transfers.
pub(super) fn iter_coordinators(view: &ClusterView) -> impl Iterator<Item = GatewayId> {
    (view.volumes_with_transfers()).flat_map(|volume| {
        rendezvous::select_gateways(volume.id.0, view.iter_working_gateways(), 1)
    })
}

/// The running chains of one I/O class.
#[derive(Default)]
pub(super) struct ChainWindow {
    state: watch::Sender<State>,
    /// Admits chains in arrival order, and holds the earliest start of the next one.
    queue: Mutex<Option<Instant>>,
}

#[derive(Default)]
struct State {
    /// The total weight of the running chains.
    running_count: usize,
    /// How far the window is below its upper bound.
    reduction: f64,
}

/// Counts one chain as running until it is dropped.
pub(super) struct ChainPermit<'a> {
    window: &'a ChainWindow,
    max_count: usize,
    weight: usize,
}

impl ChainWindow {
    /// Waits until the window, whose upper bound `get_max_count` returns, has room for a chain. That
    /// chain then counts `weight` times. If it `is_paced`, it also delays the next one.
    pub async fn acquire_permit(
        &self,
        get_max_count: impl Fn() -> usize,
        weight: usize,
        is_paced: bool,
    ) -> ChainPermit<'_> {
        let mut next_start_time = self.queue.lock().await;
        if let Some(time) = next_start_time.take() {
            let is_idle = |state: &State| state.running_count == 0;
            drop(tokio::time::timeout_at(time, self.state.subscribe().wait_for(is_idle)).await);
        }
        let mut max_count = 0;
        let has_room = |state: &State| {
            max_count = get_max_count();
            (state.running_count as f64) < (max_count as f64 - state.reduction).max(1.0)
        };
        drop(self.state.subscribe().wait_for(has_room).await);
        let interval = RAMP_DURATION * weight as u32 / max_count.max(weight) as u32;
        *next_start_time = is_paced.then(|| Instant::now() + interval);
        self.state
            .send_modify(|state| state.running_count += weight);
        ChainPermit {
            window: self,
            max_count,
            weight,
        }
    }
}

impl ChainPermit<'_> {
    /// Records that the chain restored `length` bytes in `duration`. A congested chain shrinks the
    /// window by 0.5, and any other grows it by 0.25.
    pub fn record_chain(self, length: u64, duration: Duration) {
        let is_congested = duration > MIN_CONGESTED_DURATION
            && (length as f64) < CONGESTED_RATE * duration.as_secs_f64();
        let max_count = self.max_count as f64;
        self.window.state.send_modify(|state| {
            let size = max_count - state.reduction;
            let size = if is_congested {
                // A window far above the running chains would take too long to have an effect.
                size.min(2.0 * state.running_count as f64) - 0.5
            } else {
                size + 0.25
            };
            state.reduction = max_count - size.clamp(1.0, max_count);
        });
    }
}

impl Drop for ChainPermit<'_> {
    fn drop(&mut self) {
        (self.window.state).send_modify(|state| state.running_count -= self.weight);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn heavy_chains_fill_the_window_sooner() {
        let window = ChainWindow::default();
        let try_acquire = || window.acquire_permit(|| 10, 4, false).now_or_never();
        for _ in 0..2 {
            assert_eq!(Vec::from_iter(std::iter::from_fn(try_acquire)).len(), 3);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_paced_chain_delays_the_next_only_while_it_runs() {
        let (window, start_time) = (ChainWindow::default(), Instant::now());
        let acquire_permit = || window.acquire_permit(|| 20, 4, true);
        drop([acquire_permit().await, acquire_permit().await]);
        assert_eq!(start_time.elapsed(), RAMP_DURATION / 5);
        acquire_permit().await;
        assert_eq!(start_time.elapsed(), RAMP_DURATION / 5);
    }

    #[test]
    fn the_window_follows_the_rate_of_its_chains_between_one_and_its_bound() {
        let window = ChainWindow::default();
        let mut permits = Vec::new();
        let mut run_chains = |chain_count, length| {
            for _ in 0..=chain_count {
                if let Some::<ChainPermit>(permit) = permits.pop() {
                    permit.record_chain(length, Duration::from_secs(8));
                }
                let try_acquire = || window.acquire_permit(|| 8, 1, false).now_or_never();
                permits.extend(std::iter::from_fn(try_acquire));
            }
            permits.len()
        };
        assert_eq!(run_chains(20, 128 << 20), 8);
        assert_eq!(run_chains(7, 8 << 20), 4);
        assert_eq!(run_chains(100, 8 << 20), 1);
        assert_eq!(run_chains(28, 128 << 20), 8);
    }
}
