//! The measured speed of one disk, and its counters.

use std::time::{Duration, Instant};

use clast_protocol::{ClassCounters, IoClass};

use super::scheduler::Operation;

/// The weight of a new sample in the moving averages.
const SAMPLE_WEIGHT: f64 = 1.0 / 32.0;
/// A disk becomes slow once its slowdown has exceeded this for [`MIN_SLOW_DURATION`].
const SLOW_THRESHOLD: f64 = 5.0;
const MIN_SLOW_DURATION: Duration = Duration::from_secs(5);
/// A slow disk becomes healthy below this slowdown.
const HEALTHY_THRESHOLD: f64 = 3.0;
/// Keeps a few long operations, as on a bad sector, from making a disk slow.
const MAX_SAMPLE_SLOWDOWN: f64 = 20.0;

pub struct Statistics {
    /// The moving average of the device's time per unit of cost: about 1 for a hard disk.
    pub slowdown: f64,
    pub is_slow: bool,
    pub service_time: Duration,
    pub queue_delay: Duration,
    pub error_count: u64,
    pub counters: [ClassCounters; IoClass::ALL.len()],
    pub last_end_time: Instant,
    /// The moving average of the cost of an operation.
    cost: Duration,
    slow_since: Option<Instant>,
}

impl Statistics {
    pub fn new(now: Instant) -> Self {
        Self {
            slowdown: 1.0,
            is_slow: false,
            service_time: Duration::ZERO,
            queue_delay: Duration::ZERO,
            error_count: 0,
            counters: Default::default(),
            cost: Duration::ZERO,
            slow_since: None,
            last_end_time: now,
        }
    }

    pub fn record_request(&mut self, class: IoClass, queue_delay: Duration) {
        let counters = &mut self.counters[class as usize];
        counters.request_count += 1;
        counters.queue_seconds += queue_delay.as_secs_f64();
        if matches!(class, IoClass::ClientRead | IoClass::Append) {
            update_average(&mut self.queue_delay, queue_delay);
        }
    }

    /// Records an operation that ended at `now`, and returns its service time. That excludes the
    /// time until the previous operation ended, which it spent in the device's own queue.
    pub fn record_operation<W>(&mut self, operation: &Operation<W>, now: Instant) -> Duration {
        // Most control operations are answered from the kernel's caches.
        let Some(class) = operation.queue else {
            return now - operation.start_time;
        };
        let service_time = now - self.last_end_time.max(operation.start_time);
        self.last_end_time = now;
        let counters = &mut self.counters[class as usize];
        counters.operation_count += 1;
        update_average(&mut self.service_time, service_time);
        update_average(&mut self.cost, operation.cost);
        // A device interleaves long operations with short ones, so a single service time can
        // include work for another class. Their mean is exact.
        let relative_cost = operation.cost.div_duration_f64(self.cost);
        counters.disk_seconds += self.service_time.as_secs_f64() * relative_cost;

        let sample = service_time.div_duration_f64(operation.cost);
        self.slowdown += (sample.min(MAX_SAMPLE_SLOWDOWN) - self.slowdown) * SAMPLE_WEIGHT;
        if self.slowdown > SLOW_THRESHOLD {
            self.is_slow |= now - *self.slow_since.get_or_insert(now) >= MIN_SLOW_DURATION;
        } else {
            self.slow_since = None;
            self.is_slow &= self.slowdown > HEALTHY_THRESHOLD;
        }
        service_time
    }
}

fn update_average(average: &mut Duration, sample: Duration) {
    *average = average.mul_f64(1.0 - SAMPLE_WEIGHT) + sample.mul_f64(SAMPLE_WEIGHT);
}
