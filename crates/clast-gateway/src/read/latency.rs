//! A running estimate of the latency of fragment reads. Hedging and the pacing of repair follow it.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use tokio::time::Instant;

const INITIAL_LATENCY: Duration = Duration::from_millis(40);
/// The estimate moves by this fraction of itself per step.
const STEP_DIVISOR: u64 = 512;
/// Nine steps up for a slower sample and one down for a faster one balance at the 90th percentile.
const UPWARD_STEP_COUNT: u64 = 9;
/// The baseline rises by this fraction of the elapsed time (6 ms a minute), so that a lasting
/// change of the network or the workload stops counting as congestion.
const BASELINE_DRIFT_DIVISOR: u64 = 10_000;
/// Reads are congested when their latency exceeds twice the baseline by this much.
const QUEUEING_MARGIN: Duration = Duration::from_millis(20);
const IDLE_TIME: Duration = Duration::from_secs(2);

/// How the reads of a gateway are faring.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReadLoad {
    Idle,
    Normal,
    Congested,
}

/// All values are in nanoseconds. A sample that is lost to a concurrent update does not matter.
pub(crate) struct FragmentLatency {
    p90: AtomicU64,
    /// The lowest recent value of `p90`.
    baseline: AtomicU64,
    /// Relative to `start_time`; 0 before the first sample.
    last_sample_time: AtomicU64,
    start_time: Instant,
}

impl Default for FragmentLatency {
    fn default() -> Self {
        Self {
            p90: AtomicU64::new(INITIAL_LATENCY.as_nanos() as u64),
            baseline: AtomicU64::new(INITIAL_LATENCY.as_nanos() as u64),
            last_sample_time: AtomicU64::new(0),
            start_time: Instant::now(),
        }
    }
}

impl FragmentLatency {
    pub fn get_p90(&self) -> Duration {
        Duration::from_nanos(self.p90.load(Relaxed))
    }

    pub fn record_sample(&self, latency: Duration) {
        let estimate = self.p90.load(Relaxed);
        let step = estimate / STEP_DIVISOR;
        let updated = if latency.as_nanos() > u128::from(estimate) {
            estimate + UPWARD_STEP_COUNT * step + 1
        } else {
            estimate - step
        };
        self.p90.store(updated, Relaxed);

        let now = self.start_time.elapsed().as_nanos() as u64;
        let interval = now.saturating_sub(self.last_sample_time.swap(now.max(1), Relaxed));
        let baseline = self.baseline.load(Relaxed) + interval / BASELINE_DRIFT_DIVISOR;
        self.baseline.store(baseline.min(updated), Relaxed);
    }

    pub fn assess_load(&self) -> ReadLoad {
        let [baseline, last_sample_time] = [&self.baseline, &self.last_sample_time]
            .map(|value| Duration::from_nanos(value.load(Relaxed)));
        if last_sample_time.is_zero() || self.start_time.elapsed() > last_sample_time + IDLE_TIME {
            ReadLoad::Idle
        } else if self.get_p90() > 2 * baseline + QUEUEING_MARGIN {
            ReadLoad::Congested
        } else {
            ReadLoad::Normal
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_rise_in_latency_is_congestion_until_it_becomes_the_baseline() {
        let latency = FragmentLatency::default();
        let record_samples = |milliseconds| {
            (0..5000).for_each(|_| latency.record_sample(Duration::from_millis(milliseconds)));
            latency.assess_load()
        };
        assert_eq!(latency.assess_load(), ReadLoad::Idle);
        assert_eq!(record_samples(30), ReadLoad::Normal);
        assert_eq!(record_samples(100), ReadLoad::Congested);
        tokio::time::advance(Duration::from_mins(5)).await;
        assert_eq!(latency.assess_load(), ReadLoad::Idle);
        assert_eq!(record_samples(100), ReadLoad::Normal);
    }
}
