//! Counters of the read path.

use std::time::Duration;

use clast_runtime::metrics::AddMetric;
use futures::StreamExt;
use parking_lot::Mutex;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::{metrics::counter::Counter, registry::Registry};

use super::latency::LatencyHistogram;
use super::timing::FetchTimes;
use super::{ReadError, ReadStream};

/// Why a run was requested from a node.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum FetchCause {
    Direct,
    LocalRecovery,
    GlobalRecovery,
    /// It replaces a request that is still open, or the run of an overloaded holder.
    Hedge,
    /// It replaces a request that has failed.
    Retry,
    /// The gateway reads for itself, as in a relocation or a check.
    Internal,
}

/// In the order of the variants of [`FetchCause`].
const CAUSE_LABELS: [&str; 6] = [
    "direct",
    "local_recovery",
    "global_recovery",
    "hedge",
    "retry",
    "internal",
];

pub struct ReadMetrics {
    fetched_runs: [Counter; CAUSE_LABELS.len()],
    latencies: Histogram,
    total_latencies: Mutex<LatencyHistogram>,
    pub(super) fetch_times: FetchTimes,
    pub manifest_latencies: Histogram,
    pub requests: Counter,
    pub failures: Counter,
    pub served_bytes: Counter,
    pub symbols: Counter,
    pub fetched_symbols: Counter,
    pub decoded_symbols: Counter,
    pub requested_fragments: Counter,
    pub hedged_fragments: Counter,
    pub unused_hedge_runs: Counter,
    pub corrupt_fragments: Counter,
    pub recoded_runs: Counter,
    pub failed_sums: Counter,
    pub slow_connections: Counter,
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
        let manifest_latencies = Histogram::new(exponential_buckets(1e-3, 2.0, 13));
        let help = "Time for which a GetObject request waited for its manifest";
        registry.register("manifest_seconds", help, manifest_latencies.clone());
        let runs = Family::<[(&str, &str); 1], Counter>::default();
        registry.register(
            "fetched_runs",
            "Requests for adjacent records of one slot",
            runs.clone(),
        );
        Self {
            fetched_runs: CAUSE_LABELS.map(|label| runs.get_or_create(&[("cause", label)]).clone()),
            latencies,
            total_latencies: Mutex::default(),
            fetch_times: FetchTimes::register_in(registry),
            manifest_latencies,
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
            unused_hedge_runs: registry.add_metric(
                "unused_hedge_runs",
                "Runs of hedges that lost to a holder which was not silent",
            ),
            corrupt_fragments: registry
                .add_metric("corrupt_fragments", "Fragments reported as damaged"),
            recoded_runs: registry.add_metric("recoded_runs", "Runs requested as terms of a sum"),
            failed_sums: registry.add_metric(
                "failed_sums",
                "Sums that were incomplete, refused, overdue or wrong",
            ),
            slow_connections: registry
                .add_metric("slow_connections", "Attempts to replace a slow connection"),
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

    /// Counts one request for `record_count` records.
    pub(super) fn count_run(&self, cause: FetchCause, record_count: usize) {
        self.fetched_runs[cause as usize].inc();
        self.requested_fragments.inc_by(record_count as u64);
        if cause == FetchCause::Hedge {
            self.hedged_fragments.inc_by(record_count as u64);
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
        self.total_latencies.lock().record_latency(latency);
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

    /// Returns the times to the first bytes of all reads so far.
    pub fn get_latencies(&self) -> LatencyHistogram {
        self.total_latencies.lock().clone()
    }
}
