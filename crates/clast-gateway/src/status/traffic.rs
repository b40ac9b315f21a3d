//! The client traffic of all gateways, which exchange their rates through a few nodes.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use clast_metadata::{ClusterView, ClusterWatcher};
use clast_planner::{GatewaySession, Timestamp};
use clast_protocol::{ExchangeTraffic, TrafficRates, TrafficSample};
use clast_rpc::{Bundle, Client, FormatVersion, Payload};
use clast_runtime::cluster::get_peer;
use clast_stripes::read::{LatencyHistogram, Reader};
use futures::future::join_all;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::activity::{MAX_SAMPLE_COUNT, SAMPLE_INTERVAL};

const RELAY_NODE_COUNT: usize = 3;
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(2);
/// A sample is obsolete after this many further renewals of its gateway's lease.
const MAX_SAMPLE_AGE: u64 = 8;

/// The client traffic of the cluster in one interval.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct TrafficReport {
    /// The end of the interval in Unix time.
    pub time_ms: u64,
    /// The sums over the gateways that reported.
    #[serde(flatten)]
    pub rates: TrafficRates,
    /// Quantiles of the time to the first verified bytes, over the reads of those gateways.
    pub latency_p50_seconds: Option<f64>,
    pub latency_p99_seconds: Option<f64>,
    /// The number of gateways that hold a lease, but whose rates are unknown.
    pub missing_gateway_count: usize,
}

/// The latest reports, oldest first.
#[derive(Clone, Default)]
pub(crate) struct TrafficLog(Arc<Mutex<VecDeque<TrafficReport>>>);

impl TrafficLog {
    pub fn list_reports(&self) -> Vec<TrafficReport> {
        self.0.lock().iter().copied().collect()
    }
}

/// Fills a [`TrafficLog`].
pub(crate) struct TrafficSampler {
    pub bundle: Bundle,
    pub session: GatewaySession,
    pub rpc: Client,
    pub cluster: ClusterWatcher,
    /// This gateway's totals, in the order of the fields of [`TrafficRates`].
    pub counters: [Counter; 4],
    pub reader: Reader,
}

impl TrafficSampler {
    pub async fn record_reports(self, log: TrafficLog) {
        let read_totals = || (Instant::now(), self.counters.each_ref().map(Counter::get));
        let (mut current, metrics) = (read_totals(), self.reader.metrics());
        let mut total_latencies = metrics.get_latencies();
        loop {
            tokio::time::sleep(SAMPLE_INTERVAL).await;
            let (start_time, start_totals) = std::mem::replace(&mut current, read_totals());
            let (seconds, totals) = ((current.0 - start_time).as_secs_f64(), current.1);
            let [
                read_rate,
                failed_read_rate,
                read_byte_rate,
                written_byte_rate,
            ] = std::array::from_fn(|index| (totals[index] - start_totals[index]) as f64 / seconds);
            let latencies = total_latencies.advance_to(metrics.get_latencies());
            let view = self.cluster.get_view();
            let record = view.get_gateway(self.session.gateway);
            let sample = TrafficSample {
                session: self.session,
                renewal_count: record.map_or(0, |record| record.renewal_count),
                rates: TrafficRates {
                    read_rate,
                    failed_read_rate,
                    read_byte_rate,
                    written_byte_rate,
                },
                latency_counts: match self.rpc.get_active_format()
                    >= FormatVersion::SHARED_LATENCIES
                {
                    true => latencies.list_counts(),
                    false => Vec::new(),
                },
            };
            let report = sum_samples(&view, &self.exchange_samples(&view, sample).await);
            let mut reports = log.0.lock();
            if reports.len() == MAX_SAMPLE_COUNT {
                reports.pop_front();
            }
            reports.push_back(report);
        }
    }

    /// Returns `own_sample` and the authentic samples that the relay nodes have.
    async fn exchange_samples(
        &self,
        view: &ClusterView,
        own_sample: TrafficSample,
    ) -> Vec<TrafficSample> {
        let keys = self
            .bundle
            .gateway_keys()
            .expect("a gateway's bundle has its keys");
        let request = ExchangeTraffic {
            sample: keys.sign_ticket(&own_sample),
        };
        let nodes = view.topology().nodes().filter(|node| node.is_readable());
        let peers = Vec::from_iter(nodes.take(RELAY_NODE_COUNT).map(get_peer));
        let calls = Vec::from_iter(peers.iter().map(|peer| {
            self.rpc
                .call(peer, &request, Payload::empty(), EXCHANGE_TIMEOUT)
        }));
        let responses = join_all(calls).await.into_iter().flatten();
        // The limit bounds the signature checks that one node can cause.
        responses
            .flat_map(|(tickets, _)| tickets.into_iter().take(view.gateways().count()))
            .filter_map(|ticket| self.bundle.verify_ticket(&ticket).ok())
            .chain([own_sample])
            .collect()
    }
}

/// Adds up the newest of `samples` for each gateway that holds a lease.
fn sum_samples(view: &ClusterView, samples: &[TrafficSample]) -> TrafficReport {
    let mut report = TrafficReport {
        time_ms: Timestamp::now().0,
        ..TrafficReport::default()
    };
    let mut latencies = LatencyHistogram::default();
    for record in view.gateways().filter(|record| record.is_live) {
        let recent_samples = samples.iter().filter(|sample| {
            sample.session == record.session
                && sample.renewal_count + MAX_SAMPLE_AGE >= record.renewal_count
        });
        let Some(TrafficSample {
            rates,
            latency_counts,
            ..
        }) = recent_samples.max_by_key(|sample| sample.renewal_count)
        else {
            report.missing_gateway_count += 1;
            continue;
        };
        report.rates.read_rate += rates.read_rate;
        report.rates.failed_read_rate += rates.failed_read_rate;
        report.rates.read_byte_rate += rates.read_byte_rate;
        report.rates.written_byte_rate += rates.written_byte_rate;
        latencies.add_counts(latency_counts);
    }
    [report.latency_p50_seconds, report.latency_p99_seconds] = latencies.compute_quantiles();
    report
}
