//! Latency histograms and error counts.

use std::collections::BTreeMap;
use std::time::Duration;

use clast_client::ClientError;
use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// Length in seconds of the sliding window of [`OperationReport::worst_window`].
const WINDOW_SECONDS: usize = 10;
/// A failed request is recorded with this latency in microseconds, above that of any success.
const FAILURE_LATENCY: u64 = 1 << 36;

/// Latency quantiles in milliseconds, from a request's scheduled time to its last byte. Failed requests count as
/// infinitely late, and a quantile that falls among them is `None`.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct LatencyReport {
    pub p50_ms: Option<f64>,
    pub p90_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub p999_ms: Option<f64>,
    pub max_ms: Option<f64>,
}

/// The totals of one type of request.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct OperationReport {
    pub success_count: u64,
    pub failure_count: u64,
    /// Failure counts by S3 error code, or `Transport`.
    pub errors: BTreeMap<String, u64>,
    pub first_error: Option<String>,
    /// The time until the failed requests ended, if there were any.
    pub failure_latency: Option<LatencyReport>,
    /// The time from the scheduled to the actual start of a request, which is part of `latency`. It
    /// is high if the limit on requests in flight or this machine's processors held back the load.
    pub start_delay: LatencyReport,
    pub elapsed_seconds: f64,
    pub requests_per_second: f64,
    pub megabytes_per_second: f64,
    pub latency: LatencyReport,
    /// The 10 consecutive seconds with the highest p99.
    pub worst_window: LatencyReport,
    pub worst_window_start_seconds: usize,
    /// The p99 of the requests scheduled in each second.
    pub p99_ms_by_second: Vec<Option<f64>>,
    /// For the requests scheduled in each second, pairs of a latency in milliseconds (`None` for failures) and a count.
    #[serde(skip)]
    pub histograms_by_second: Vec<Vec<(Option<f64>, u32)>>,
}

pub(crate) struct Recorder {
    start: Instant,
    /// Latencies in microseconds, indexed by the second in which the request was scheduled.
    histograms: Vec<Histogram<u32>>,
    /// The latencies of the failed requests, in microseconds.
    failure_histogram: Histogram<u32>,
    /// In microseconds.
    start_delay_histogram: Histogram<u32>,
    /// The sum of the sizes of the successful requests.
    byte_count: u64,
    errors: BTreeMap<String, u64>,
    first_error: Option<String>,
}

impl Recorder {
    pub fn new(start: Instant) -> Self {
        Self {
            start,
            histograms: vec![create_histogram()],
            failure_histogram: create_histogram(),
            start_delay_histogram: create_histogram(),
            byte_count: 0,
            errors: BTreeMap::new(),
            first_error: None,
        }
    }

    /// Records that the request for `scheduled_time` starts now.
    pub fn record_start(&mut self, scheduled_time: Instant) {
        self.start_delay_histogram += scheduled_time.elapsed().as_micros() as u64;
    }

    /// `result` has the size of a successful request.
    pub fn record_result(
        &mut self,
        scheduled_time: Instant,
        latency: Duration,
        result: Result<u64, ClientError>,
    ) {
        let latency = match result {
            Ok(request_size) => {
                self.byte_count += request_size;
                latency.as_micros() as u64
            }
            Err(error) => {
                let code = match &error {
                    ClientError::Status { code, .. } => code,
                    _ => "Transport",
                };
                *self.errors.entry(code.to_owned()).or_default() += 1;
                self.first_error
                    .get_or_insert_with(|| format!("{:#}", anyhow::Error::new(error)));
                self.failure_histogram += latency.as_micros() as u64;
                FAILURE_LATENCY
            }
        };
        let second = (scheduled_time - self.start).as_secs() as usize;
        if second >= self.histograms.len() {
            self.histograms.resize_with(second + 1, create_histogram);
        }
        self.histograms[second] += latency;
    }

    pub fn build_report(&self) -> OperationReport {
        let elapsed_seconds = self.start.elapsed().as_secs_f64();
        let total = merge_histograms(&self.histograms);
        let (worst_window_start_seconds, worst_window) = self
            .histograms
            .windows(WINDOW_SECONDS.min(self.histograms.len()))
            .map(merge_histograms)
            .enumerate()
            .max_by_key(|(_, window)| window.value_at_quantile(0.99))
            .expect("histograms is never empty");
        let failure_count = self.errors.values().sum();
        let success_count = total.len() - failure_count;
        OperationReport {
            success_count,
            failure_count,
            errors: self.errors.clone(),
            first_error: self.first_error.clone(),
            failure_latency: (failure_count > 0)
                .then(|| compute_quantiles(&self.failure_histogram)),
            start_delay: compute_quantiles(&self.start_delay_histogram),
            elapsed_seconds,
            requests_per_second: success_count as f64 / elapsed_seconds,
            megabytes_per_second: self.byte_count as f64 / elapsed_seconds / 1e6,
            latency: compute_quantiles(&total),
            worst_window: compute_quantiles(&worst_window),
            worst_window_start_seconds,
            p99_ms_by_second: self
                .histograms
                .iter()
                .map(|histogram| compute_quantiles(histogram).p99_ms)
                .collect(),
            histograms_by_second: self.histograms.iter().map(list_buckets).collect(),
        }
    }
}

fn create_histogram() -> Histogram<u32> {
    Histogram::new(2).expect("2 significant digits are supported")
}

fn merge_histograms(histograms: &[Histogram<u32>]) -> Histogram<u32> {
    histograms
        .iter()
        .fold(create_histogram(), |total, histogram| total + histogram)
}

fn convert_to_milliseconds(latency: u64) -> Option<f64> {
    (latency < FAILURE_LATENCY).then_some(latency as f64 / 1e3)
}

fn list_buckets(histogram: &Histogram<u32>) -> Vec<(Option<f64>, u32)> {
    histogram
        .iter_recorded()
        .map(|bucket| {
            (
                convert_to_milliseconds(bucket.value_iterated_to()),
                bucket.count_at_value(),
            )
        })
        .collect()
}

fn compute_quantiles(histogram: &Histogram<u32>) -> LatencyReport {
    let [p50_ms, p90_ms, p99_ms, p999_ms, max_ms] = [0.5, 0.9, 0.99, 0.999, 1.0]
        .map(|quantile| convert_to_milliseconds(histogram.value_at_quantile(quantile)));
    LatencyReport {
        p50_ms,
        p90_ms,
        p99_ms,
        p999_ms,
        max_ms,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failures_count_as_late_and_determine_the_worst_window() {
        let start = Instant::now();
        let mut recorder = Recorder::new(start);
        for index in 0..6_000 {
            let result = match index {
                3_000..3_020 => Err(ClientError::InvalidResponse("test".to_owned())),
                _ => Ok(1),
            };
            recorder.record_result(
                start + Duration::from_millis(10 * index),
                Duration::from_millis(10),
                result,
            );
        }
        let report = recorder.build_report();
        assert_eq!(report.histograms_by_second[30].last(), Some(&(None, 20)));
        assert_eq!((report.success_count, report.failure_count), (5_980, 20));
        assert!((report.latency.p99_ms.unwrap() - 10.0).abs() < 0.1);
        assert!((report.failure_latency.unwrap().max_ms.unwrap() - 10.0).abs() < 0.1);
        assert_eq!(report.latency.p999_ms, None);
        assert_eq!(report.worst_window.p99_ms, None);
        assert!((21..=30).contains(&report.worst_window_start_seconds));
    }
}
