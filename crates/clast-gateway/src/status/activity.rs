//! The recent read and repair rates, for the status page's plots and the repair's time left.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use clast_codec::Profile;
use clast_metadata::ClusterView;
use clast_planner::repair::list_active_transfers;
use clast_planner::{Timestamp, Transfer, Volume};
use clast_runtime::cluster::ClusterHandle;
use clast_runtime::worker::TaskGroup;
use clast_stripes::read::Reader;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::Instant;

use super::move_rates::MoveRates;

/// An estimate rests on at most this many samples, which cover a dozen checkpoints of each transfer.
const MAX_ESTIMATE_SAMPLE_COUNT: usize = 24;
pub(super) const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);
pub(super) const MAX_SAMPLE_COUNT: usize = 360;

/// The rates, per second, in one interval. Reads are this gateway's, and repair is the cluster's.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct ActivitySample {
    time_ms: u64,
    read_byte_rate: f64,
    cross_site_read_byte_rate: f64,
    /// Quantiles of the time to the first verified bytes, if any read succeeded.
    latency_p50_seconds: Option<f64>,
    latency_p99_seconds: Option<f64>,
    /// Includes the checkpoints of transfers that have not been committed.
    restored_byte_rate: f64,
    repair_byte_rate: f64,
    cross_site_repair_byte_rate: f64,
    /// The transfers under way at the end of the interval.
    active_transfer_count: usize,
}

#[derive(Clone, Default)]
pub(crate) struct ActivityLog {
    /// Oldest first.
    samples: Arc<Mutex<VecDeque<ActivitySample>>>,
    move_rates: Arc<Mutex<MoveRates>>,
}

impl ActivityLog {
    /// Creates a log and spawns the task that fills it.
    pub fn spawn(cluster: &Arc<ClusterHandle>, reader: Reader, tasks: &TaskGroup) -> Self {
        let log = Self::default();
        tasks.spawn(log.clone().record_samples(cluster.clone(), reader));
        log
    }

    pub fn list_samples(&self) -> Vec<ActivitySample> {
        self.samples.lock().iter().copied().collect()
    }

    pub(super) fn get_move_rates(&self) -> MoveRates {
        self.move_rates.lock().clone()
    }

    async fn record_samples(self, cluster: Arc<ClusterHandle>, reader: Reader) {
        let metrics = reader.metrics();
        let read_totals = || {
            let view = cluster.get_view();
            let repair = view.repair_counters();
            [
                metrics.served_bytes.get(),
                metrics.cross_site_bytes.get(),
                count_restored_bytes(&view),
                repair.transferred_bytes,
                repair.cross_site_bytes,
            ]
        };
        let (mut totals, mut view) = (read_totals(), cluster.get_view());
        let mut latencies = metrics.get_latencies();
        loop {
            let start_time = Instant::now();
            tokio::time::sleep(SAMPLE_INTERVAL).await;
            let previous_view = std::mem::replace(&mut view, cluster.get_view());
            (self.move_rates.lock()).record_changes(&previous_view, &view, start_time.elapsed());
            let seconds = start_time.elapsed().as_secs_f64();
            let previous = std::mem::replace(&mut totals, read_totals());
            let [
                read_byte_rate,
                cross_site_read_byte_rate,
                restored_byte_rate,
                repair_byte_rate,
                cross_site_repair_byte_rate,
            ] = std::array::from_fn(|index| {
                totals[index].saturating_sub(previous[index]) as f64 / seconds
            });
            let [latency_p50_seconds, latency_p99_seconds] =
                (latencies.advance_to(metrics.get_latencies())).compute_quantiles();
            let active_transfer_count = count_active_transfers(cluster.profile, &view);
            let mut samples = self.samples.lock();
            if samples.len() == MAX_SAMPLE_COUNT {
                samples.pop_front();
            }
            samples.push_back(ActivitySample {
                time_ms: Timestamp::now().0,
                read_byte_rate,
                cross_site_read_byte_rate,
                latency_p50_seconds,
                latency_p99_seconds,
                restored_byte_rate,
                repair_byte_rate,
                cross_site_repair_byte_rate,
                active_transfer_count,
            });
        }
    }
}

/// Divides `due_bytes` by the mean rate of the latest `samples` in which repair worked without a pause.
pub(super) fn estimate_repair_seconds(samples: &[ActivitySample], due_bytes: u64) -> Option<u64> {
    let rates = Vec::from_iter(
        (samples.iter().rev().take(MAX_ESTIMATE_SAMPLE_COUNT))
            .take_while(|sample| {
                sample.active_transfer_count > 0 || sample.restored_byte_rate > 0.0
            })
            .map(|sample| sample.restored_byte_rate),
    );
    let mean_rate = rates.iter().sum::<f64>() / rates.len().max(1) as f64;
    (mean_rate > 0.0).then(|| (due_bytes as f64 / mean_rate).ceil() as u64)
}

/// Returns the bytes that all transfers, committed or not, have stored and audited.
pub(super) fn count_restored_bytes(view: &ClusterView) -> u64 {
    let lengths = view.volumes_with_transfers().flat_map(|volume| {
        (volume.transfers.iter()).map(|transfer| count_audited_bytes(volume, transfer))
    });
    view.repair_counters().restored_bytes + lengths.sum::<u64>()
}

/// Counts the transfers that have their helpers and their new holder.
pub(super) fn count_active_transfers(profile: Profile, view: &ClusterView) -> usize {
    (view.volumes_with_transfers())
        .map(|volume| list_active_transfers(profile, view.topology(), volume).len())
        .sum()
}

pub(super) fn count_audited_bytes(volume: &Volume, transfer: &Transfer) -> u64 {
    let ranges = volume.released.find_gaps(0..transfer.audited_length);
    ranges.iter().map(|range| range.end - range.start).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_ignores_earlier_repairs_and_the_idle_time_since() {
        let samples = [(90.0, 0), (0.0, 0), (0.0, 1), (30.0, 1), (0.0, 1)].map(
            |(restored_byte_rate, active_transfer_count)| ActivitySample {
                restored_byte_rate,
                active_transfer_count,
                ..Default::default()
            },
        );
        assert_eq!(estimate_repair_seconds(&samples, 1000), Some(100));
        assert_eq!(estimate_repair_seconds(&samples[..3], 1000), None);
    }
}
