//! Finds the nodes that answer this gateway slowly, whatever they report about their own disks.
//!
//! A node is compared with the others of its site, so a long link or a slow gateway names nobody.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use clast_metadata::ClusterView;
use clast_planner::{Membership, Node, NodeId, SiteId};
use clast_protocol::Probe;
use clast_rpc::Payload;
use clast_runtime::cluster::{ClusterHandle, get_peer};
use clast_runtime::names::format_names;
use clast_runtime::peers::PeerHealth;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

const ROUND_INTERVAL: Duration = Duration::from_secs(2);
/// A node without a recent slow sample is probed in one of this many rounds.
const ROUNDS_PER_PROBE: u64 = 5;
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// A sample is slow above this multiple of its site's median latency, plus `LATENCY_TOLERANCE`.
const LATENCY_FACTOR: u32 = 3;
const LATENCY_TOLERANCE: Duration = Duration::from_millis(100);
/// A node is slow while this many of its last eight samples are.
const MIN_SLOW_SAMPLE_COUNT: u32 = 5;

/// The recent samples of each node.
#[derive(Default)]
pub(crate) struct NodeLatencies(Mutex<HashMap<NodeId, History>>);

#[derive(Clone, Copy)]
struct Sample {
    node: NodeId,
    site: SiteId,
    latency: Duration,
    /// Whether reads avoid the node, because it was silent or its reads were very slow.
    is_suspect: bool,
}

struct History {
    last_sample: Sample,
    /// One bit for each of the last eight samples, which is set if the sample was slow.
    slow_samples: u8,
}

impl NodeLatencies {
    pub(super) fn is_slow(&self, node: &Node) -> bool {
        self.find_slow_sample(node).is_some()
    }

    /// Returns the last sample of `node` if the node is slow.
    fn find_slow_sample(&self, node: &Node) -> Option<Sample> {
        let histories = self.0.lock();
        let history = histories.get(&node.id).filter(|_| is_monitored(node))?;
        (history.slow_samples.count_ones() >= MIN_SLOW_SAMPLE_COUNT).then_some(history.last_sample)
    }

    fn needs_sample(&self, node: NodeId, round: u64) -> bool {
        (round + u64::from(node.0)).is_multiple_of(ROUNDS_PER_PROBE)
            || (self.0.lock().get(&node)).is_none_or(|history| history.slow_samples != 0)
    }

    fn record_samples(&self, samples: &[Sample]) {
        let mut histories = self.0.lock();
        for &last_sample in samples {
            let previous = histories.get(&last_sample.node);
            let history = History {
                last_sample,
                slow_samples: previous.map_or(0, |history| history.slow_samples << 1),
            };
            histories.insert(last_sample.node, history);
        }
        let mut site_latencies = HashMap::<_, Vec<_>>::new();
        for History { last_sample, .. } in histories.values() {
            (site_latencies.entry(last_sample.site).or_default()).push(last_sample.latency);
        }
        (site_latencies.values_mut()).for_each(|latencies| latencies.sort_unstable());
        for sample in samples {
            let latencies = &site_latencies[&sample.site];
            let limit = LATENCY_FACTOR * latencies[(latencies.len() - 1) / 2] + LATENCY_TOLERANCE;
            let is_slow = sample.is_suspect || sample.latency > limit;
            (histories.entry(sample.node))
                .and_modify(|history| history.slow_samples |= u8::from(is_slow));
        }
    }
}

fn is_monitored(node: &Node) -> bool {
    node.is_up() && node.membership != Membership::Removed
}

/// Samples the nodes that are up. Runs until it is cancelled.
pub(crate) async fn measure_node_latencies(
    cluster: Arc<ClusterHandle>,
    peer_health: PeerHealth,
    latencies: Arc<NodeLatencies>,
) {
    for round in 0.. {
        sleep(ROUND_INTERVAL).await;
        let topology = cluster.get_view().topology().clone();
        (latencies.0.lock()).retain(|&id, _| topology.get_node(id).is_some_and(is_monitored));
        let mut probes = Vec::new();
        for node in topology.nodes() {
            if is_monitored(node) && latencies.needs_sample(node.id, round) {
                probes.push(sample_node(&cluster, &peer_health, node));
            }
        }
        let samples = join_all(probes).await.into_iter().flatten();
        latencies.record_samples(&Vec::from_iter(samples));
    }
}

/// Returns `None` if the node refuses the probe, which is the failure detector's concern.
async fn sample_node(
    cluster: &ClusterHandle,
    peer_health: &PeerHealth,
    node: &Node,
) -> Option<Sample> {
    let (peer, start_time) = (get_peer(node), Instant::now());
    let call = (cluster.rpc).call(&peer, &Probe, Payload::empty(), PROBE_TIMEOUT);
    let is_measured = call.await.err().is_none_or(|error| error.is_timeout());
    is_measured.then(|| Sample {
        node: node.id,
        site: node.site,
        latency: start_time.elapsed(),
        is_suspect: peer_health.is_suspect(node.id),
    })
}

/// Returns the status notice that names the slow nodes.
pub(super) fn describe_slow_nodes(
    cluster: &ClusterHandle,
    latencies: &NodeLatencies,
    view: &ClusterView,
) -> Option<String> {
    let descriptions = Vec::from_iter(view.topology().nodes().filter_map(|node| {
        let sample = latencies.find_slow_sample(node)?;
        Some(match sample.is_suspect {
            true => format!("{} (reads avoid it)", node.name),
            false => format!(
                "{} ({} ms for a probe)",
                node.name,
                sample.latency.as_millis()
            ),
        })
    }));
    Some(format!(
        "These nodes answer {} much more slowly than the others of their site: {}. \
         Check their network, processors and disks.",
        cluster.bundle.identity().name,
        format_names(&descriptions)?
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records `round_count` samples of each node, three to a site, and lists the slow nodes.
    fn run_rounds(latencies: &NodeLatencies, round_count: u32, latencies_ms: [u64; 6]) -> Vec<u32> {
        let nodes = (0..6_u8).map(|id| Node::new(NodeId(id.into()), "", SiteId((id / 3).into())));
        let samples = nodes
            .clone()
            .zip(latencies_ms)
            .map(|(node, latency_ms)| Sample {
                node: node.id,
                site: node.site,
                latency: Duration::from_millis(latency_ms),
                is_suspect: false,
            });
        let samples = Vec::from_iter(samples);
        (0..round_count).for_each(|_| latencies.record_samples(&samples));
        let slow_nodes = nodes.filter(|node| latencies.is_slow(node));
        slow_nodes.map(|node| node.id.0).collect()
    }

    #[test]
    fn only_a_lasting_outlier_within_its_site_is_slow() {
        let latencies = NodeLatencies::default();
        assert!(run_rounds(&latencies, 4, [1, 1, 200, 300, 300, 400]).is_empty());
        assert_eq!(run_rounds(&latencies, 1, [1, 1, 200, 300, 300, 400]), [2]);
        assert_eq!(run_rounds(&latencies, 3, [1; 6]), [2]);
        assert!(run_rounds(&latencies, 1, [1; 6]).is_empty());
        assert!(run_rounds(&latencies, 8, [1500; 6]).is_empty());
    }
}
