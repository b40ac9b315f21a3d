//! Limits on the extra work of recoveries, which would otherwise feed an overload.

use std::time::Duration;

use clast_common::byte_limit::{ByteLimit, ByteReservation};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

/// A read that waits this long for recovery memory is refused.
const MEMORY_TIMEOUT: Duration = Duration::from_secs(1);
/// Hedges around holders that are not lost may request this many runs per direct one.
const HEDGE_SHARE: f64 = 0.25;
/// Or this many per second, if that is more, so that a gateway without other reads can hedge too.
const MIN_HEDGE_RATE: f64 = 8.0;
/// Unused hedges decay with this time constant, so that a burst is a share of the traffic too.
const HEDGE_LIFETIME_SECONDS: f64 = 16.0;
/// A hedge that loses to a holder which was not silent costs this many times its runs. On a network
/// that is slow everywhere, such hedges would otherwise add a quarter to its load for no gain.
const UNUSED_HEDGE_FACTOR: usize = 4;

/// A token bucket of runs.
struct HedgeBudget {
    run_count: f64,
    refill_time: Instant,
}

impl HedgeBudget {
    fn compute_balance(&self, direct_run_count: usize, now: Instant) -> f64 {
        let seconds = (now - self.refill_time).as_secs_f64();
        let remaining_share = (-seconds / HEDGE_LIFETIME_SECONDS).exp();
        let min_count = MIN_HEDGE_RATE * HEDGE_LIFETIME_SECONDS * (1.0 - remaining_share);
        self.run_count * remaining_share + (HEDGE_SHARE * direct_run_count as f64).max(min_count)
    }

    fn refill(&mut self, direct_run_count: usize, now: Instant) {
        (self.run_count, self.refill_time) = (self.compute_balance(direct_run_count, now), now);
    }

    fn covers_runs(&self, run_count: usize, now: Instant) -> bool {
        self.compute_balance(0, now) >= run_count as f64
    }

    fn spend_runs(&mut self, run_count: usize, now: Instant) {
        self.refill(0, now);
        self.run_count -= run_count as f64;
    }
}

pub(super) struct RecoveryBudget {
    /// Bytes for records beyond the one per symbol that admission accounts for.
    memory: ByteLimit,
    hedges: Mutex<HedgeBudget>,
}

impl RecoveryBudget {
    pub fn new(memory_limit: usize) -> Self {
        Self {
            memory: ByteLimit::new(memory_limit),
            hedges: Mutex::new(HedgeBudget {
                run_count: MIN_HEDGE_RATE * HEDGE_LIFETIME_SECONDS,
                refill_time: Instant::now(),
            }),
        }
    }

    pub fn record_direct_runs(&self, run_count: usize) {
        self.hedges.lock().refill(run_count, Instant::now());
    }

    /// Charges the rest of the cost of `run_count` hedged runs that were not needed.
    pub fn record_unused_hedges(&self, run_count: usize) {
        (self.hedges.lock()).spend_runs((UNUSED_HEDGE_FACTOR - 1) * run_count, Instant::now());
    }

    /// Later hedges wait until an overdraft is repaid.
    pub fn try_spend_hedges(&self, run_count: usize, may_overdraw: bool) -> bool {
        let (mut hedges, now) = (self.hedges.lock(), Instant::now());
        let is_allowed = may_overdraw || hedges.covers_runs(run_count, now);
        if is_allowed {
            hedges.spend_runs(run_count, now);
        }
        is_allowed
    }
}

/// The recovery memory of one attempt. A recovery above the limit runs alone.
pub(super) struct MemoryReservation<'a> {
    budget: &'a RecoveryBudget,
    reservation: ByteReservation,
}

impl<'a> MemoryReservation<'a> {
    pub fn new(budget: &'a RecoveryBudget) -> Self {
        Self {
            budget,
            reservation: ByteReservation::default(),
        }
    }

    /// Grows the reservation to `byte_count` if that needs no waiting.
    pub fn try_reserve(&mut self, byte_count: usize) -> bool {
        (self.budget.memory).try_grow_reservation(&mut self.reservation, byte_count)
    }

    /// Grows the reservation to `byte_count` and spends `run_count` hedges, or does neither.
    pub fn try_reserve_for_hedge(&mut self, byte_count: usize, run_count: usize) -> bool {
        let (mut hedges, now) = (self.budget.hedges.lock(), Instant::now());
        let is_allowed = hedges.covers_runs(run_count, now) && self.try_reserve(byte_count);
        if is_allowed {
            hedges.spend_runs(run_count, now);
        }
        is_allowed
    }

    /// Grows the reservation to `byte_count`, or returns false after [`MEMORY_TIMEOUT`].
    pub async fn reserve_bytes(&mut self, byte_count: usize) -> bool {
        if self.try_reserve(byte_count) {
            return true;
        }
        // Attempts that kept their bytes while waiting could block each other.
        self.reservation = ByteReservation::default();
        let result = timeout(MEMORY_TIMEOUT, self.budget.memory.reserve_bytes(byte_count)).await;
        result.map(|granted| self.reservation = granted).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the runs per second that hedges of 7 runs get, beside reads of 4 direct runs.
    fn measure_hedge_rate(reads_per_second: u32) -> f64 {
        let (start_time, mut hedged_run_count) = (Instant::now(), 0);
        let mut budget = HedgeBudget {
            run_count: 0.0,
            refill_time: start_time,
        };
        for millisecond in 0..100_000 {
            let now = start_time + Duration::from_millis(millisecond.into());
            if millisecond * reads_per_second % 1000 < reads_per_second {
                budget.refill(4, now);
            }
            if budget.covers_runs(7, now) {
                budget.spend_runs(7, now);
                hedged_run_count += 7;
            }
        }
        f64::from(hedged_run_count) / 100.0
    }

    #[test]
    fn hedges_get_a_quarter_of_the_direct_runs_or_a_minimum_rate() {
        for (reads_per_second, expected_rate) in [(0, 8.0), (2, 8.0), (25, 25.0), (500, 500.0)] {
            let rate = measure_hedge_rate(reads_per_second);
            assert!(
                (rate - expected_rate).abs() < 0.5,
                "{reads_per_second} reads/s: {rate}"
            );
        }
    }

    #[test]
    fn burst_is_proportional_to_the_traffic() {
        for (runs_per_second, expected_count) in [(0, 128.0), (100, 400.0), (1000, 4000.0)] {
            let start_time = Instant::now();
            let mut budget = HedgeBudget {
                run_count: 0.0,
                refill_time: start_time,
            };
            for index in 0..20_000 {
                budget.refill(
                    runs_per_second / 100,
                    start_time + index * Duration::from_millis(10),
                );
            }
            assert!((budget.run_count / expected_count - 1.0).abs() < 0.01);
        }
    }
}
