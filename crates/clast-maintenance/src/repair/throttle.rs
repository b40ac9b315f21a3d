//! Token buckets that bound repair traffic per node and per pair of sites.
//!
//! A span reserves tokens in all its buckets at once and starts when the earlier reservations are
//! paid. That order is first come, first served, so a chain of 32 helpers is not starved by chains
//! of 7. The gateways that have transfers under way divide each rate equally, so the limits hold
//! for the cluster without any message between gateways.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use clast_metadata::ClusterView;
use clast_planner::repair::{Chain, RangePlan};
use clast_planner::{GatewayId, NodeId, SiteId, Topology};
use clast_runtime::cluster::ClusterHandle;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::time::Instant;

use super::concurrency::iter_coordinators;

/// An idle bucket holds the tokens of this many seconds.
const BURST_SECONDS: f64 = 1.0;
/// A span is shortened so that it costs the tokens of at most this many seconds.
const MAX_SPAN_SECONDS: f64 = 4.0;
/// The longest time for which a waiting span ignores a changed rate.
const RATE_REFRESH_INTERVAL: Duration = Duration::from_secs(1);

/// Buckets that refill at one rate.
struct Buckets<K> {
    /// Bytes per second.
    rate: f64,
    /// The tokens that each bucket has been given since this set was created.
    issued_tokens: f64,
    refill_time: Instant,
    /// The value of `issued_tokens` at which a bucket's reservations are covered. A full bucket has no entry.
    reserved_until: BTreeMap<K, f64>,
}

impl<K: Copy + Ord> Buckets<K> {
    fn new() -> Self {
        Self {
            rate: 0.0,
            issued_tokens: 0.0,
            refill_time: Instant::now(),
            reserved_until: BTreeMap::new(),
        }
    }

    fn refill_tokens(&mut self, rate: f64) {
        let previous_time = std::mem::replace(&mut self.refill_time, Instant::now());
        self.rate = rate;
        self.issued_tokens += rate * (self.refill_time - previous_time).as_secs_f64();
    }

    fn get_length_limit(&self, fragment_counts: &BTreeMap<K, usize>) -> u64 {
        let max_count = fragment_counts.values().max();
        max_count.map_or(u64::MAX, |&count| {
            (self.rate * MAX_SPAN_SECONDS / count as f64) as u64
        })
    }

    /// Returns the value of `issued_tokens` at which the reservation may be used.
    fn reserve_tokens(&mut self, fragment_counts: &BTreeMap<K, usize>, length: u64) -> f64 {
        let full_level = self.issued_tokens - self.rate * BURST_SECONDS;
        self.reserved_until
            .retain(|_, reserved_until| *reserved_until > full_level);
        let mut start = full_level;
        for (&key, &count) in fragment_counts {
            let reserved_until = self.reserved_until.entry(key).or_insert(full_level);
            start = start.max(*reserved_until);
            *reserved_until += count as f64 * length as f64;
        }
        start
    }

    fn get_delay(&self, start: f64) -> Duration {
        Duration::from_secs_f64((start - self.issued_tokens).max(0.0) / self.rate)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Direction {
    Send,
    Receive,
}

/// The fragments per chunk that pass through each bucket.
#[derive(Default)]
struct FragmentCounts {
    nodes: BTreeMap<(NodeId, Direction), usize>,
    site_pairs: BTreeMap<(SiteId, SiteId), usize>,
}

impl FragmentCounts {
    fn new(topology: &Topology, chains: &[Chain]) -> Self {
        let mut counts = Self::default();
        for (sender, receiver, count) in chains.iter().flat_map(Chain::iter_edges) {
            counts.add_edge(topology, sender, receiver, count);
        }
        counts
    }

    fn add_edge(&mut self, topology: &Topology, sender: NodeId, receiver: NodeId, count: usize) {
        for key in [(sender, Direction::Send), (receiver, Direction::Receive)] {
            *self.nodes.entry(key).or_default() += count;
        }
        if let (Some(sender), Some(receiver)) =
            (topology.get_node(sender), topology.get_node(receiver))
            && sender.site != receiver.site
        {
            *self
                .site_pairs
                .entry((sender.site, receiver.site))
                .or_default() += count;
        }
    }
}

/// This gateway's shares of the rates, in bytes per second.
#[derive(Clone, Copy)]
struct Rates {
    node: f64,
    site_pair: f64,
}

struct State {
    nodes: Buckets<(NodeId, Direction)>,
    site_pairs: Buckets<(SiteId, SiteId)>,
}

/// The token buckets of one gateway.
pub(super) struct Throttle {
    state: Mutex<State>,
    delayed_milliseconds: Counter,
}

impl Throttle {
    pub fn new(delayed_milliseconds: Counter) -> Self {
        let (nodes, site_pairs) = (Buckets::new(), Buckets::new());
        Self {
            state: Mutex::new(State { nodes, site_pairs }),
            delayed_milliseconds,
        }
    }

    /// Waits until the chains of `plan` may run, and returns the length, at most `max_length`, that
    /// they may stream.
    pub async fn acquire_tokens(
        &self,
        cluster: &ClusterHandle,
        topology: &Topology,
        plan: &RangePlan,
        max_length: u64,
    ) -> u64 {
        let counts = FragmentCounts::new(topology, &plan.chains);
        let max_length = max_length.min(plan.range.end - plan.range.start);
        let get_rates = || divide_rates(&cluster.get_view(), cluster.session.gateway);
        self.wait_for_tokens(&counts, max_length, get_rates).await
    }

    /// Returns the nodes that have used over half of the tokens that they can save for receiving.
    pub fn list_busy_receivers(&self) -> BTreeSet<NodeId> {
        let buckets = &mut self.state.lock().nodes;
        buckets.refill_tokens(buckets.rate);
        let threshold = buckets.issued_tokens - buckets.rate * BURST_SECONDS / 2.0;
        (buckets.reserved_until.iter())
            .filter(|&(&(_, direction), &reserved_until)| {
                direction == Direction::Receive && reserved_until > threshold
            })
            .map(|(&(node, _), _)| node)
            .collect()
    }

    async fn wait_for_tokens(
        &self,
        counts: &FragmentCounts,
        max_length: u64,
        get_rates: impl Fn() -> Rates,
    ) -> u64 {
        let (length, node_start, site_start) = self.refill_buckets(get_rates(), |state| {
            let length = max_length
                .min(state.nodes.get_length_limit(&counts.nodes))
                .min(state.site_pairs.get_length_limit(&counts.site_pairs));
            let node_start = state.nodes.reserve_tokens(&counts.nodes, length);
            let site_start = state.site_pairs.reserve_tokens(&counts.site_pairs, length);
            (length, node_start, site_start)
        });
        loop {
            let delay = self.refill_buckets(get_rates(), |state| {
                let node_delay = state.nodes.get_delay(node_start);
                node_delay.max(state.site_pairs.get_delay(site_start))
            });
            if delay.is_zero() {
                return length;
            }
            let delay = delay.min(RATE_REFRESH_INTERVAL);
            self.delayed_milliseconds.inc_by(delay.as_millis() as u64);
            tokio::time::sleep(delay).await;
        }
    }

    /// Calls `access` with the buckets after refilling them.
    fn refill_buckets<T>(&self, rates: Rates, access: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        state.nodes.refill_tokens(rates.node);
        state.site_pairs.refill_tokens(rates.site_pair);
        access(&mut state)
    }
}

fn divide_rates(view: &ClusterView, own_gateway: GatewayId) -> Rates {
    let coordinators = BTreeSet::from_iter(iter_coordinators(view).chain([own_gateway]));
    Rates {
        node: view.settings().node_repair_rate as f64 / coordinators.len() as f64,
        site_pair: view.settings().site_repair_rate as f64 / coordinators.len() as f64,
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use clast_planner::Node;
    use futures::future::join_all;

    use super::*;

    const RATES: Rates = Rates {
        node: 1000.0,
        site_pair: 1500.0,
    };

    /// Streams over each of `edges` for 1000 seconds, and returns their bytes per second. Node `i`
    /// is in site `i / 10`.
    async fn measure_rates(edges: &[(u32, u32)]) -> Vec<u64> {
        let build_node = |id: u16| Node::new(NodeId(id.into()), "node", SiteId(id / 10));
        let topology: Topology = (0..30).map(build_node).collect();
        let throttle = Throttle::new(Counter::default());
        let deadline = Instant::now() + Duration::from_secs(1000);
        join_all(edges.iter().map(async |&(sender, receiver)| {
            let mut counts = FragmentCounts::default();
            counts.add_edge(&topology, NodeId(sender), NodeId(receiver), 2);
            let mut sent_bytes = 0;
            while Instant::now() < deadline {
                sent_bytes += 2 * throttle.wait_for_tokens(&counts, u64::MAX, || RATES).await;
            }
            // Rounds down to a multiple of 50, which drops the initial burst.
            sent_bytes / 1000 / 50 * 50
        }))
        .await
    }

    #[tokio::test(start_paused = true)]
    async fn chains_share_the_rates_of_their_nodes_and_site_pairs() {
        assert_eq!(measure_rates(&[(0, 1), (1, 2)]).await, [1000, 1000]);
        assert_eq!(measure_rates(&[(0, 2), (1, 2)]).await, [500, 500]);
        assert_eq!(measure_rates(&[(0, 1), (0, 2)]).await, [500, 500]);
        assert_eq!(
            measure_rates(&[(0, 10), (1, 11), (2, 20)]).await,
            [750, 750, 1000]
        );
    }

    #[tokio::test(start_paused = true)]
    async fn a_raised_rate_applies_to_a_waiting_span() {
        let mut counts = FragmentCounts::default();
        counts.add_edge(&Topology::default(), NodeId(0), NodeId(1), 1);
        let (throttle, rates) = (Throttle::new(Counter::default()), Cell::new(RATES));
        let acquire_tokens = || throttle.wait_for_tokens(&counts, u64::MAX, || rates.get());
        let start_time = Instant::now();
        acquire_tokens().await;
        assert_eq!(throttle.list_busy_receivers(), [NodeId(1)].into());
        futures::join!(acquire_tokens(), async {
            rates.set(Rates { node: 1e6, ..RATES })
        });
        assert_eq!(start_time.elapsed(), RATE_REFRESH_INTERVAL);
    }
}
