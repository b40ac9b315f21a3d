//! When to hedge, and how much.
//!
//! Hedging an overloaded cluster adds to the overload, so two things limit it. The delay follows the
//! observed fragment latency, which rises with load, and a token bucket limits hedges to a fraction
//! of the ordinary requests.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use super::FragmentLatency;

/// A read that has received nothing for this long hedges regardless of the token bucket.
pub(super) const MAX_HEDGE_DELAY: Duration = Duration::from_secs(1);
/// Covers scheduling delays, which do not shrink with the usual latency.
const DELAY_MARGIN: Duration = Duration::from_millis(15);
/// Each needed symbol earns one token, so hedges add at most 4% once the burst is spent.
const TOKENS_PER_HEDGED_FRAGMENT: usize = 25;
const MAX_TOKEN_COUNT: usize = 4096 * TOKENS_PER_HEDGED_FRAGMENT;

pub(super) struct HedgePolicy {
    latency: Arc<FragmentLatency>,
    token_count: AtomicUsize,
}

impl HedgePolicy {
    pub fn new(latency: Arc<FragmentLatency>) -> Self {
        Self {
            latency,
            token_count: AtomicUsize::new(MAX_TOKEN_COUNT),
        }
    }

    /// Returns how long a read may go without a response before its open requests count as late.
    pub fn get_delay(&self) -> Duration {
        (2 * self.latency.get_p90() + DELAY_MARGIN).min(MAX_HEDGE_DELAY)
    }

    pub fn record_latency(&self, latency: Duration) {
        self.latency.record_sample(latency);
    }

    pub fn add_tokens(&self, symbol_count: usize) {
        let add = |count| (count < MAX_TOKEN_COUNT).then_some(count + symbol_count);
        let _ = self.token_count.fetch_update(Relaxed, Relaxed, add);
    }

    pub fn try_spend_tokens(&self, fragment_count: usize) -> bool {
        let cost = fragment_count * TOKENS_PER_HEDGED_FRAGMENT;
        self.token_count
            .fetch_update(Relaxed, Relaxed, |count| count.checked_sub(cost))
            .is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_ignores_a_slow_minority_and_follows_a_general_slowdown() {
        let policy = HedgePolicy::new(Arc::default());
        for index in 0..2000 {
            policy.record_latency(Duration::from_millis(if index % 20 == 0 {
                300
            } else {
                30
            }));
        }
        assert!((70..80).contains(&policy.get_delay().as_millis()));
        (0..200).for_each(|_| policy.record_latency(Duration::from_millis(300)));
        assert!((590..640).contains(&policy.get_delay().as_millis()));
    }

    #[test]
    fn delay_follows_a_step_from_a_low_latency_within_one_chunk() {
        let (policy, round_trip) = (HedgePolicy::new(Arc::default()), Duration::from_millis(30));
        (0..5000).for_each(|_| policy.record_latency(Duration::from_micros(100)));
        (0..32).for_each(|_| policy.record_latency(round_trip));
        assert!(policy.get_delay() > round_trip);
    }

    #[test]
    fn hedges_are_a_fraction_of_requests_after_the_burst() {
        let policy = HedgePolicy::new(Arc::default());
        while policy.try_spend_tokens(1) {}
        policy.add_tokens(1000);
        assert!(!policy.try_spend_tokens(41));
        assert!(policy.try_spend_tokens(40));
    }
}
