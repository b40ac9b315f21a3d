//! The mean time that this gateway's reads spend in queues: of disks, links and processors alike.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::{MAX_QUEUE_DELAY, REPORT_LIFETIME};

/// The mean covers about this many responses.
const SAMPLE_COUNT: u32 = 64;

/// The time of the last sample, and the mean.
#[derive(Default)]
pub(super) struct CongestionMeter(Mutex<Option<(Instant, Duration)>>);

fn get_recent_mean(state: Option<(Instant, Duration)>) -> Duration {
    let recent = state.filter(|(time, _)| time.elapsed() < REPORT_LIFETIME);
    recent.map_or(Duration::ZERO, |(_, mean)| mean)
}

impl CongestionMeter {
    /// Records a response that took `delay` longer than the fastest one of its node.
    pub fn record_delay(&self, delay: Duration) {
        let mut state = self.0.lock();
        // One slow node has a bounded effect, but the queue of a saturated link is measured in full.
        let mean = get_recent_mean(*state);
        let total = mean * (SAMPLE_COUNT - 1) + delay.min(MAX_QUEUE_DELAY + 2 * mean);
        *state = Some((Instant::now(), total / SAMPLE_COUNT));
    }

    pub fn get_delay(&self) -> Duration {
        get_recent_mean(*self.0.lock())
    }
}
