//! Latencies in a form that can be subtracted over time and added up over gateways.

use std::time::Duration;

use hdrhistogram::Histogram;

const MAX_MICROSECONDS: u64 = 600_000_000;

/// Counts latencies in classes that are at most 6% wide.
#[derive(Clone)]
pub struct LatencyHistogram(Histogram<u64>);

impl Default for LatencyHistogram {
    fn default() -> Self {
        Self(Histogram::new_with_max(MAX_MICROSECONDS, 1).expect("the bounds are valid"))
    }
}

impl LatencyHistogram {
    pub(super) fn record_latency(&mut self, latency: Duration) {
        self.0.saturating_record(latency.as_micros() as u64);
    }

    /// Replaces this histogram by a `later` state of it, and returns the difference.
    pub fn advance_to(&mut self, later: Self) -> Self {
        let mut difference = later.clone();
        (difference.0.subtract(&self.0)).expect("counts only increase");
        *self = later;
        difference
    }

    /// Lists the upper bound in microseconds and the count of each class that is not empty.
    pub fn list_counts(&self) -> Vec<(u64, u64)> {
        let classes = self.0.iter_recorded();
        Vec::from_iter(classes.map(|class| (class.value_iterated_to(), class.count_at_value())))
    }

    /// Adds the result of [`Self::list_counts`].
    pub fn add_counts(&mut self, counts: &[(u64, u64)]) {
        for &(microseconds, count) in counts {
            self.0.saturating_record_n(microseconds, count);
        }
    }

    /// Returns the median and the p99 in seconds, unless the histogram is empty.
    pub fn compute_quantiles(&self) -> [Option<f64>; 2] {
        [0.5, 0.99].map(|quantile| {
            (!self.0.is_empty()).then(|| self.0.value_at_quantile(quantile) as f64 / 1e6)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_weigh_each_gateway_by_its_reads_in_the_interval() {
        let mut sum = LatencyHistogram::default();
        assert_eq!(sum.compute_quantiles(), [None; 2]);
        for (count, milliseconds) in [(980, 50), (20, 700)] {
            let mut total = LatencyHistogram::default();
            (0..5000).for_each(|_| total.record_latency(Duration::from_secs(9)));
            let mut previous = total.clone();
            (0..count).for_each(|_| total.record_latency(Duration::from_millis(milliseconds)));
            sum.add_counts(&previous.advance_to(total).list_counts());
        }
        for (actual, expected) in sum.compute_quantiles().into_iter().zip([0.05, 0.7]) {
            assert!(
                (expected..1.07 * expected).contains(&actual.unwrap()),
                "{actual:?}"
            );
        }
    }
}
