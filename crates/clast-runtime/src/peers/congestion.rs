//! The mean time that this gateway's reads spend in queues: of disks, links and processors alike.

use std::time::Duration;

use tokio::time::Instant;

use super::disk::{MAX_QUEUE_DELAY, REPORT_LIFETIME};

/// The mean covers about this many responses.
const SAMPLE_COUNT: u32 = 64;

/// The time of the last sample, and the mean.
#[derive(Default)]
pub(super) struct CongestionMeter(Option<(Instant, Duration)>);

impl CongestionMeter {
    /// Records a response that took `delay` longer than the fastest one of its node.
    pub fn record_delay(&mut self, delay: Duration, now: Instant) {
        // One slow node has a bounded effect, but the queue of a saturated link is measured in full.
        let mean = self.get_delay(now);
        let total = mean * (SAMPLE_COUNT - 1) + delay.min(MAX_QUEUE_DELAY + 2 * mean);
        self.0 = Some((now, total / SAMPLE_COUNT));
    }

    pub fn get_delay(&self, now: Instant) -> Duration {
        let recent = self.0.filter(|&(time, _)| now - time < REPORT_LIFETIME);
        recent.map_or(Duration::ZERO, |(_, mean)| mean)
    }
}
