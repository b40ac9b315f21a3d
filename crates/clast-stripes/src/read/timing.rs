//! Where the time of a fetch went, judged by the last response that it received.

use std::time::Duration;

use clast_protocol::IoReport;
use parking_lot::Mutex;
use prometheus_client::metrics::{counter::Counter, family::Family};
use prometheus_client::registry::Registry;
use tokio::time::Instant;

/// The upper bounds of the latency classes. Each fetch counts in one class only.
const LATENCY_BOUNDS_MS: [u32; 21] = [
    2, 5, 10, 20, 30, 40, 50, 60, 70, 80, 100, 120, 150, 200, 250, 300, 400, 500, 700, 1000, 2000,
];
const PHASE_LABELS: [&str; 5] = ["replanning", "disk_queue", "disk_service", "link", "cpu"];
const TAIL_FRACTION: f64 = 0.01;
/// The relative increase of the tail threshold after a fetch that exceeds it.
const TAIL_STEP: f64 = 0.05;
const INITIAL_TAIL_THRESHOLD_SECONDS: f64 = 0.1;

type Labels = [(&'static str, String); 2];
type SecondsCounter = Counter<f64, std::sync::atomic::AtomicU64>;

/// A successful request to one node.
#[derive(Clone, Copy)]
pub(super) struct ResponseTiming {
    pub slot: usize,
    /// Whether the response is a needed run, and not an input of a recovery.
    pub is_direct: bool,
    pub start_time: Instant,
    pub end_time: Instant,
    /// For a sum, that of its slowest source.
    pub report: IoReport,
}

impl ResponseTiming {
    /// Divides the period of a fetch among [`PHASE_LABELS`]. A node's report is untrusted, so it is
    /// limited to the duration of the request.
    fn split_period(&self, start_time: Instant, end_time: Instant) -> [Duration; 5] {
        let latency = self.end_time - self.start_time;
        let service_time = self.report.service_time.min(latency);
        let queue_delay = self.report.queue_delay.min(latency - service_time);
        [
            self.start_time - start_time,
            queue_delay,
            service_time,
            latency - service_time - queue_delay,
            end_time - self.end_time,
        ]
    }
}

#[derive(Default)]
pub(super) struct FetchTimes {
    fetches: Family<Labels, Counter>,
    phase_seconds: Family<Labels, SecondsCounter>,
    tail_fetches: Family<Labels, Counter>,
    tail_threshold: Mutex<TailThreshold>,
}

/// A running estimate of the latency, in seconds, that [`TAIL_FRACTION`] of the fetches exceed.
struct TailThreshold(f64);

impl Default for TailThreshold {
    fn default() -> Self {
        Self(INITIAL_TAIL_THRESHOLD_SECONDS)
    }
}

impl TailThreshold {
    /// Returns whether `seconds` exceeds the threshold.
    fn observe_latency(&mut self, seconds: f64) -> bool {
        let is_in_tail = seconds > self.0;
        self.0 *= (TAIL_STEP * (f64::from(is_in_tail) - TAIL_FRACTION)).exp();
        is_in_tail
    }
}

impl FetchTimes {
    pub fn register_in(registry: &mut Registry) -> Self {
        let times = Self::default();
        let help = "Successful fetches, by latency class and by the kind of their last response";
        registry.register("fetches", help, times.fetches.clone());
        let help = "Time of those fetches, by latency class and phase";
        registry.register("fetch_seconds", help, times.phase_seconds.clone());
        let help = "Fetches above this gateway's recent p99, by the node that answered last";
        registry.register("tail_fetches", help, times.tail_fetches.clone());
        times
    }

    /// Records a fetch from `start_time` until now, whose last `response` came from `node` in `site`.
    pub fn record_fetch(
        &self,
        start_time: Instant,
        response: &ResponseTiming,
        node: &str,
        site: &str,
    ) {
        let end_time = Instant::now();
        let seconds = (end_time - start_time).as_secs_f64();
        let bound = (LATENCY_BOUNDS_MS.iter()).find(|&&bound| 1e3 * seconds <= bound.into());
        let class = ("max_ms", bound.map_or("+Inf".to_owned(), u32::to_string));
        let kind = match response.is_direct {
            true => "direct",
            false => "recovery",
        };
        let labels = [class.clone(), ("response", kind.to_owned())];
        self.fetches.get_or_create(&labels).inc();
        let durations = response.split_period(start_time, end_time);
        for (phase, duration) in PHASE_LABELS.into_iter().zip(durations) {
            let labels = [class.clone(), ("phase", phase.to_owned())];
            (self.phase_seconds.get_or_create(&labels)).inc_by(duration.as_secs_f64());
        }
        if self.tail_threshold.lock().observe_latency(seconds) {
            let labels = [("node", node.to_owned()), ("site", site.to_owned())];
            self.tail_fetches.get_or_create(&labels).inc();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn phases_sum_to_the_fetch_even_if_a_node_exaggerates() {
        let origin = Instant::now();
        let get_time = |milliseconds| origin + Duration::from_millis(milliseconds);
        let split_period = |queue_delay| {
            let response = ResponseTiming {
                slot: 0,
                is_direct: true,
                start_time: get_time(200),
                end_time: get_time(260),
                report: IoReport {
                    disk: None,
                    queue_delay,
                    service_time: Duration::from_millis(12),
                },
            };
            (response.split_period(origin, get_time(263))).map(|duration| duration.as_millis())
        };
        assert_eq!(
            split_period(Duration::from_millis(17)),
            [200, 17, 12, 31, 3]
        );
        assert_eq!(split_period(Duration::MAX), [200, 48, 12, 0, 3]);
    }

    #[test]
    fn tail_threshold_converges_to_the_p99() {
        let mut threshold = TailThreshold::default();
        let mut count_tail = |count| {
            let latencies = (0..count).map(|index| f64::from(index * 389 % 1_000) / 1e3);
            (latencies.filter(|&seconds| threshold.observe_latency(seconds))).count()
        };
        count_tail(2_000);
        assert!((90..=110).contains(&count_tail(10_000)));
        assert!((0.9..1.05).contains(&threshold.0));
    }
}
