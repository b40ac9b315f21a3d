//! The mean time that this gateway's reads spend in queues: of disks, links and processors alike.

use std::collections::HashMap;
use std::time::Duration;

use clast_planner::SiteId;
use tokio::time::Instant;

use super::disk::{MAX_QUEUE_DELAY, REPORT_LIFETIME};

/// The mean covers about this many responses.
const SAMPLE_COUNT: u32 = 64;

/// The mean latency of reads, with its queues.
#[derive(Default)]
pub(super) struct LatencyMeter {
    sample_time: Option<Instant>,
    sample_count: u32,
    mean: Duration,
}

impl LatencyMeter {
    pub fn record_latency(&mut self, latency: Duration, now: Instant) {
        self.sample_count = (self.sample_count + 1).min(SAMPLE_COUNT);
        self.mean = (self.mean * (self.sample_count - 1) + latency) / self.sample_count;
        self.sample_time = Some(now);
    }

    /// Returns zero unless there are enough samples, and a recent one.
    pub fn get_latency(&self, now: Instant) -> Duration {
        let is_recent = (self.sample_time).is_some_and(|time| now - time < REPORT_LIFETIME);
        self.mean * u32::from(is_recent && self.sample_count == SAMPLE_COUNT)
    }
}

#[derive(Default)]
pub(super) struct CongestionMeter {
    /// Not for each node, of which a gateway may have had no response before the congestion began.
    min_latencies: HashMap<SiteId, Duration>,
    /// The time of the last sample, and the mean.
    mean: Option<(Instant, Duration)>,
}

impl CongestionMeter {
    /// Records a read from a node in `site` that took `latency`.
    pub fn record_read(&mut self, site: SiteId, latency: Duration, now: Instant) {
        let min_latency = self.min_latencies.entry(site).or_insert(latency);
        *min_latency = latency.min(*min_latency);
        let delay = latency - *min_latency;
        self.record_delay(delay, now);
    }

    /// Records a response that took `delay` longer than the fastest one of its site.
    pub fn record_delay(&mut self, delay: Duration, now: Instant) {
        // One slow node has a bounded effect, but the queue of a saturated link is measured in full.
        let mean = self.get_delay(now);
        let total = mean * (SAMPLE_COUNT - 1) + delay.min(MAX_QUEUE_DELAY + 2 * mean);
        self.mean = Some((now, total / SAMPLE_COUNT));
    }

    pub fn get_delay(&self, now: Instant) -> Duration {
        let recent = self.mean.filter(|&(time, _)| now - time < REPORT_LIFETIME);
        recent.map_or(Duration::ZERO, |(_, mean)| mean)
    }
}
