//! Counters of the read path.

use std::time::Duration;

use futures::StreamExt;
use parking_lot::Mutex;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::{metrics::counter::Counter, registry::Registry};

use super::{ReadError, ReadStream};
use crate::metrics::AddMetric;

const MAX_LATENCY_MICROSECONDS: u64 = 600_000_000;

pub(crate) struct ReadMetrics {
    latencies: Histogram,
    /// In microseconds, since the last call of `take_latencies`.
    recent_latencies: Mutex<hdrhistogram::Histogram<u32>>,
    pub requests: Counter,
    pub failures: Counter,
    pub served_bytes: Counter,
    pub symbols: Counter,
    pub fetched_symbols: Counter,
    pub decoded_symbols: Counter,
    pub requested_fragments: Counter,
    pub hedged_fragments: Counter,
    pub corrupt_fragments: Counter,
    pub fetched_bytes: Counter,
    pub cross_site_bytes: Counter,
    pub unavailable_chunks: Counter,
    pub refusals: Counter,
    pub evictions: Counter,
}

impl ReadMetrics {
    pub fn register_in(registry: &mut Registry) -> Self {
        let registry = registry.sub_registry_with_prefix("read");
        let latencies = Histogram::new(exponential_buckets(0.25 / 1024.0, 2.0, 18));
        let help = "Time until the first bytes of a read were verified";
        registry.register("first_byte_seconds", help, latencies.clone());
        let recent_latencies = hdrhistogram::Histogram::new_with_max(MAX_LATENCY_MICROSECONDS, 2);
        Self {
            latencies,
            recent_latencies: Mutex::new(recent_latencies.expect("the bounds are valid")),
            requests: registry.add_metric("requests", "Reads of a byte range"),
            failures: registry
                .add_metric("failures", "Reads that were refused or ended with an error"),
            served_bytes: registry.add_metric("served_bytes", "Verified bytes that reads returned"),
            symbols: registry.add_metric("symbols", "Symbols that reads needed"),
            fetched_symbols: registry
                .add_metric("fetched_symbols", "Symbols that missed the cache"),
            decoded_symbols: registry
                .add_metric("decoded_symbols", "Symbols computed from coded rows"),
            requested_fragments: registry.add_metric("requested_fragments", "Fragments requested"),
            hedged_fragments: registry
                .add_metric("hedged_fragments", "Fragments requested as hedges"),
            corrupt_fragments: registry
                .add_metric("corrupt_fragments", "Fragments reported as damaged"),
            fetched_bytes: registry.add_metric("fetched_bytes", "Record bytes received from nodes"),
            cross_site_bytes: registry
                .add_metric("cross_site_bytes", "Record bytes from other sites"),
            unavailable_chunks: registry
                .add_metric("unavailable_chunks", "Chunk fetches that failed"),
            evictions: registry
                .add_metric("evictions", "Stalled downloads whose buffers were freed"),
            refusals: registry.add_metric("refusals", "Reads refused with SlowDown"),
        }
    }

    /// Records that opening a stream took `latency`, and counts its bytes and its failure.
    pub fn observe_stream(
        &self,
        result: Result<ReadStream, ReadError>,
        latency: Duration,
    ) -> Result<ReadStream, ReadError> {
        let stream = result.inspect_err(|_| {
            self.failures.inc();
        })?;
        self.latencies.observe(latency.as_secs_f64());
        self.recent_latencies
            .lock()
            .saturating_record(latency.as_micros() as u64);
        Ok(self.count_stream(stream))
    }

    /// Counts the bytes and the failure of `stream`.
    pub fn count_stream(&self, stream: ReadStream) -> ReadStream {
        let (served_bytes, failures) = (self.served_bytes.clone(), self.failures.clone());
        Box::pin(stream.inspect(move |item| {
            match item {
                Ok(bytes) => served_bytes.inc_by(bytes.len() as u64),
                Err(_) => failures.inc(),
            };
        }))
    }

    /// Returns `quantiles`, in seconds, of the latencies since the previous call.
    pub fn take_latencies<const COUNT: usize>(
        &self,
        quantiles: [f64; COUNT],
    ) -> [Option<f64>; COUNT] {
        let mut latencies = self.recent_latencies.lock();
        let seconds = quantiles.map(|quantile| {
            (!latencies.is_empty()).then(|| latencies.value_at_quantile(quantile) as f64 / 1e6)
        });
        latencies.reset();
        seconds
    }
}
