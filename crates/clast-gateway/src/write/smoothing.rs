//! Spreads bursts of ingest while reads are congested.
//!
//! Chunks that waited for a stalled holder are otherwise all written at once. The limit is a multiple
//! of the recent rate, so it does not starve an ingest whose rate has risen.
//! journal/read-tail.md has the measurements.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

const MAX_RATE_RATIO: f64 = 2.0;
const MIN_BYTES_PER_SECOND: f64 = 60e6;
/// The time constant of the mean rate.
const AVERAGING_DURATION: Duration = Duration::from_secs(10);
/// Chunks leave in groups of this size, which share their appends and their commit.
const GROUP_BYTES: usize = 16 << 20;
/// A waiting chunk keeps its memory, so a longer delay could make the budget refuse other uploads.
const MAX_DELAY: Duration = Duration::from_millis(1500);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(super) struct IngestSmoother(Mutex<State>);

struct State {
    mean_bytes_per_second: f64,
    group_start_time: Instant,
    group_bytes: usize,
}

impl IngestSmoother {
    pub fn new() -> Self {
        Self(Mutex::new(State {
            mean_bytes_per_second: 0.0,
            group_start_time: Instant::now(),
            group_bytes: 0,
        }))
    }

    /// Waits until a chunk of `length` bytes may be submitted.
    pub async fn admit_chunk(&self, length: usize, are_reads_congested: impl Fn() -> bool) {
        let deadline = Instant::now() + MAX_DELAY;
        let mut state = self.0.lock().await;
        if state.group_bytes >= GROUP_BYTES {
            let group_bytes = state.group_bytes as f64;
            let max_rate = (MAX_RATE_RATIO * state.mean_bytes_per_second).max(MIN_BYTES_PER_SECOND);
            while state.group_start_time.elapsed().as_secs_f64() < group_bytes / max_rate
                && Instant::now() < deadline
                && are_reads_congested()
            {
                sleep(POLL_INTERVAL).await;
            }
            let decay = (-state
                .group_start_time
                .elapsed()
                .div_duration_f64(AVERAGING_DURATION))
            .exp();
            *state = State {
                mean_bytes_per_second: decay * state.mean_bytes_per_second
                    + group_bytes / AVERAGING_DURATION.as_secs_f64(),
                group_start_time: Instant::now(),
                group_bytes: 0,
            };
        }
        state.group_bytes += length;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn measure_seconds(
        smoother: &IngestSmoother,
        chunk_count: usize,
        is_congested: bool,
    ) -> f64 {
        let start_time = Instant::now();
        for _ in 0..chunk_count {
            smoother.admit_chunk(4 << 20, || is_congested).await;
        }
        start_time.elapsed().as_secs_f64()
    }

    #[tokio::test(start_paused = true)]
    async fn no_chunk_of_a_large_burst_waits_beyond_the_limit() {
        let smoother = IngestSmoother::new();
        let delays =
            futures::future::join_all((0..200).map(|_| measure_seconds(&smoother, 1, true))).await;
        assert!((1.4..1.6).contains(&delays.into_iter().fold(0.0, f64::max)));
    }

    #[tokio::test(start_paused = true)]
    async fn burst_waits_only_for_congested_reads_and_lasting_demand_raises_the_limit() {
        assert_eq!(
            measure_seconds(&IngestSmoother::new(), 32, false).await,
            0.0
        );
        let smoother = IngestSmoother::new();
        assert!((1.8..2.2).contains(&measure_seconds(&smoother, 32, true).await));
        assert!(measure_seconds(&smoother, 2000, true).await < 40.0);
        assert!(measure_seconds(&smoother, 32, true).await < 0.25);
    }
}
