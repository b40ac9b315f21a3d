//! Limits on the extra work of recoveries, which would otherwise feed an overload.

use std::time::Duration;

use clast_common::byte_limit::{ByteLimit, ByteReservation};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

/// A read that waits this long for recovery memory is refused.
const MEMORY_TIMEOUT: Duration = Duration::from_secs(1);
/// Hedges around holders whose outage is unconfirmed may request one run in this time.
const HEDGED_RUN_INTERVAL: Duration = Duration::from_millis(16);
/// Unused hedges accumulate for this long.
const HEDGE_BURST_DURATION: Duration = Duration::from_secs(8);

pub(super) struct RecoveryBudget {
    /// Bytes for records beyond the one per symbol that admission accounts for.
    memory: ByteLimit,
    /// The time at which the token bucket of hedges was, or would have been, empty.
    hedge_time: Mutex<Instant>,
}

impl RecoveryBudget {
    pub fn new(memory_limit: usize) -> Self {
        Self {
            memory: ByteLimit::new(memory_limit),
            hedge_time: Mutex::new(Instant::now() - HEDGE_BURST_DURATION),
        }
    }

    pub fn try_spend_hedges(&self, run_count: usize) -> bool {
        let (mut hedge_time, now) = (self.hedge_time.lock(), Instant::now());
        let time =
            (*hedge_time).max(now - HEDGE_BURST_DURATION) + HEDGED_RUN_INTERVAL * run_count as u32;
        if time <= now {
            *hedge_time = time;
        }
        time <= now
    }
}

/// The recovery memory of one attempt. A recovery above the limit runs alone.
pub(super) struct MemoryReservation<'a> {
    limit: &'a ByteLimit,
    reservation: ByteReservation,
}

impl<'a> MemoryReservation<'a> {
    pub fn new(budget: &'a RecoveryBudget) -> Self {
        Self {
            limit: &budget.memory,
            reservation: ByteReservation::default(),
        }
    }

    /// Grows the reservation to `byte_count` if that needs no waiting.
    pub fn try_reserve(&mut self, byte_count: usize) -> bool {
        (self.limit).try_grow_reservation(&mut self.reservation, byte_count)
    }

    /// Grows the reservation to `byte_count`, or returns false after [`MEMORY_TIMEOUT`].
    pub async fn reserve_bytes(&mut self, byte_count: usize) -> bool {
        if self.try_reserve(byte_count) {
            return true;
        }
        // Attempts that kept their bytes while waiting could block each other.
        self.reservation = ByteReservation::default();
        let result = timeout(MEMORY_TIMEOUT, self.limit.reserve_bytes(byte_count)).await;
        result.map(|granted| self.reservation = granted).is_ok()
    }
}
