//! Refuses the reads that a congested cluster could only queue.
//!
//! The memory limit admits several seconds of work for hard disks, and such a backlog outlasts the
//! burst that caused it. By Little's law, as many reads as recently opened within [`TARGET_LATENCY`]
//! can be in flight at that latency, whichever resource is the bottleneck.

use std::{collections::HashMap, sync::Arc, time::Duration};

use clast_runtime::admission::INTERNAL_ACCESS_KEY;
use parking_lot::Mutex;
use tokio::time::Instant;

const TARGET_LATENCY: Duration = Duration::from_millis(250);
/// Nothing is refused while requests to nodes queue for less than this on average.
pub(super) const CONGESTION_THRESHOLD: Duration = Duration::from_millis(120);
/// An access key may always open this many reads at once.
const MIN_READS_PER_KEY: usize = 32;

/// Counts the reads that are *opening*, which means that they have not verified their first bytes.
pub(super) struct LoadShedder(Mutex<State>);

struct State {
    opening_count: usize,
    /// Has no zeros.
    opening_counts_by_key: HashMap<Arc<str>, usize>,
    /// The reads that have opened, decaying with the time constant [`TARGET_LATENCY`].
    opened_count: f64,
    decay_time: Instant,
}

impl State {
    fn decay_opened_count(&mut self) {
        let now = Instant::now();
        self.opened_count *= (-(now - self.decay_time).div_duration_f64(TARGET_LATENCY)).exp();
        self.decay_time = now;
    }
}

impl LoadShedder {
    pub fn new() -> Self {
        Self(Mutex::new(State {
            opening_count: 0,
            opening_counts_by_key: HashMap::new(),
            opened_count: 0.0,
            decay_time: Instant::now(),
        }))
    }

    /// Returns `None` if a new read of `access_key` should be refused.
    pub fn try_admit_read(
        &self,
        access_key: &Arc<str>,
        congestion_delay: Duration,
    ) -> Option<OpeningRead<'_>> {
        let mut state = self.0.lock();
        state.decay_opened_count();
        let is_full = congestion_delay > CONGESTION_THRESHOLD
            && state.opening_count as f64 >= state.opened_count;
        let key_count = state
            .opening_counts_by_key
            .entry(access_key.clone())
            .or_default();
        if is_full && *key_count >= MIN_READS_PER_KEY && &**access_key != INTERNAL_ACCESS_KEY {
            return None;
        }
        *key_count += 1;
        state.opening_count += 1;
        Some(OpeningRead {
            shedder: self,
            access_key: access_key.clone(),
        })
    }
}

/// Counts a read as opening until it is dropped.
pub(super) struct OpeningRead<'a> {
    shedder: &'a LoadShedder,
    access_key: Arc<str>,
}

impl OpeningRead<'_> {
    pub fn record_success(self) {
        let mut state = self.shedder.0.lock();
        state.decay_opened_count();
        state.opened_count += 1.0;
    }
}

impl Drop for OpeningRead<'_> {
    fn drop(&mut self) {
        let mut state = self.shedder.0.lock();
        state.opening_count -= 1;
        if let Some(count) = state.opening_counts_by_key.get_mut(&self.access_key) {
            *count -= 1;
            if *count == 0 {
                state.opening_counts_by_key.remove(&self.access_key);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn congestion_limits_a_busy_key_to_the_recent_throughput() {
        let (shedder, congested) = (LoadShedder::new(), 2 * CONGESTION_THRESHOLD);
        let admit_reads = |key: &str, delay| {
            Vec::from_iter((0..200).filter_map(|_| shedder.try_admit_read(&key.into(), delay)))
        };
        assert_eq!(admit_reads("busy", congested).len(), MIN_READS_PER_KEY);
        let reads = admit_reads("busy", Duration::ZERO);
        assert_eq!(reads.len(), 200);
        assert!(admit_reads("busy", congested).is_empty());
        assert_eq!(admit_reads("other", congested).len(), MIN_READS_PER_KEY);
        reads.into_iter().for_each(OpeningRead::record_success);
        tokio::time::advance(TARGET_LATENCY).await;
        assert_eq!(admit_reads("busy", congested).len(), 74);
        assert!(shedder.0.lock().opening_counts_by_key.is_empty());
    }
}
