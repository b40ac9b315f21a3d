//! A running estimate of the latency of fragment reads. Hedging and the pacing of repair follow it.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use tokio::time::Instant;

const INITIAL_LATENCY: Duration = Duration::from_millis(40);
/// The estimate moves by this fraction of itself per step, and by at least [`MIN_STEP_NANOSECONDS`].
const STEP_DIVISOR: u64 = 512;
/// Lets an estimate near zero reach a wide-area latency in tens of samples instead of hundreds,
/// during which every read would hedge.
const MIN_STEP_NANOSECONDS: u64 = 50_000;
/// Nine steps up for a slower sample and one down for a faster one balance at the 90th percentile.
const UPWARD_STEP_COUNT: u64 = 9;
/// The baseline rises by this fraction of the elapsed time (6 ms a minute), so that a lasting
/// change of the network or the workload stops counting as congestion.
const BASELINE_DRIFT_DIVISOR: u64 = 10_000;
/// Reads are congested when their latency exceeds twice the baseline by this much.
const QUEUEING_MARGIN: Duration = Duration::from_millis(20);
/// Reads whose latency exceeds twice the baseline by this much are overloaded for [`OVERLOAD_DURATION`].
const OVERLOAD_MARGIN: Duration = Duration::from_millis(60);
const OVERLOAD_DURATION: Duration = Duration::from_millis(200);
const IDLE_TIME: Duration = Duration::from_secs(2);

/// How the reads of a gateway are faring.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReadLoad {
    Idle,
    Normal,
    Congested,
    Overloaded,
}

/// All values are in nanoseconds. A sample that is lost to a concurrent update does not matter.
pub(crate) struct FragmentLatency {
    p90: AtomicU64,
    /// The lowest recent value of `p90`.
    baseline: AtomicU64,
    /// Relative to `start_time`; 0 before the first sample.
    last_sample_time: AtomicU64,
    last_congestion_time: AtomicU64,
    overload_end_time: AtomicU64,
    start_time: Instant,
}

impl Default for FragmentLatency {
    fn default() -> Self {
        Self {
            p90: AtomicU64::new(INITIAL_LATENCY.as_nanos() as u64),
            baseline: AtomicU64::new(INITIAL_LATENCY.as_nanos() as u64),
            last_sample_time: AtomicU64::new(0),
            last_congestion_time: AtomicU64::new(0),
            overload_end_time: AtomicU64::new(0),
            start_time: Instant::now(),
        }
    }
}

impl FragmentLatency {
    #[cfg_attr(
        not(test),
        expect(dead_code, reason = "disk queues now set priorities")
    )]
    pub fn record_sample(&self, latency: Duration) {
        let estimate = self.p90.load(Relaxed);
        let step = (estimate / STEP_DIVISOR).max(MIN_STEP_NANOSECONDS);
        let updated = if latency.as_nanos() > u128::from(estimate) {
            estimate + UPWARD_STEP_COUNT * step
        } else {
            estimate.saturating_sub(step)
        };
        self.p90.store(updated, Relaxed);

        let now = self.start_time.elapsed().as_nanos() as u64;
        let interval = now.saturating_sub(self.last_sample_time.swap(now.max(1), Relaxed));
        let baseline = self.baseline.load(Relaxed) + interval / BASELINE_DRIFT_DIVISOR;
        let baseline = baseline.min(updated);
        self.baseline.store(baseline, Relaxed);
        let excess = Duration::from_nanos(updated.saturating_sub(2 * baseline));
        if excess > QUEUEING_MARGIN {
            self.last_congestion_time.store(now, Relaxed);
        }
        if excess > OVERLOAD_MARGIN {
            self.overload_end_time
                .store(now + OVERLOAD_DURATION.as_nanos() as u64, Relaxed);
        }
    }

    /// Reads count as congested if they were at any time after `period_start`.
    pub fn assess_load(&self, period_start: Instant) -> ReadLoad {
        let read_instant =
            |value: &AtomicU64| self.start_time + Duration::from_nanos(value.load(Relaxed));
        let sample_time = read_instant(&self.last_sample_time);
        if sample_time == self.start_time || sample_time.elapsed() > IDLE_TIME {
            ReadLoad::Idle
        } else if read_instant(&self.overload_end_time) > Instant::now() {
            ReadLoad::Overloaded
        } else if read_instant(&self.last_congestion_time) > period_start {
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
        let record_samples = async |milliseconds| {
            let period_start = Instant::now();
            tokio::time::advance(Duration::from_millis(1)).await;
            (0..5000).for_each(|_| latency.record_sample(Duration::from_millis(milliseconds)));
            latency.assess_load(period_start)
        };
        assert_eq!(latency.assess_load(Instant::now()), ReadLoad::Idle);
        assert_eq!(record_samples(30).await, ReadLoad::Normal);
        assert_eq!(record_samples(100).await, ReadLoad::Congested);
        assert_eq!(record_samples(125).await, ReadLoad::Overloaded);
        tokio::time::advance(Duration::from_mins(5)).await;
        assert_eq!(latency.assess_load(Instant::now()), ReadLoad::Idle);
        assert_eq!(record_samples(100).await, ReadLoad::Normal);
    }
}
