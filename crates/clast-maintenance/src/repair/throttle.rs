//! Token buckets that bound repair traffic between sites, and the length of a span.
//!
//! A span reserves tokens in all its buckets at once and starts when the earlier reservations are
//! paid. That order is first come, first served, so a chain of 32 helpers is not starved by chains
//! of 5. The gateways that have transfers under way divide the rate equally, so the limit holds
//! for the cluster without any message between gateways. Each node limits its own traffic.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use clast_metadata::ClusterView;
use clast_planner::capacity::count_disks;
use clast_planner::repair::{Chain, RangePlan};
use clast_planner::{GatewayId, NodeId, SiteId, Topology, rendezvous};
use clast_runtime::cluster::ClusterHandle;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::time::Instant;

/// An idle bucket holds the tokens of this many seconds.
const BURST_SECONDS: f64 = 1.0;
/// A span is shortened so that it costs the tokens of at most this many seconds.
const MAX_SPAN_SECONDS: f64 = 4.0;
/// The longest time for which a waiting span ignores a changed rate.
pub(super) const RATE_REFRESH_INTERVAL: Duration = Duration::from_secs(1);

/// The fragments per chunk that one site sends to another.
type FragmentCounts = BTreeMap<(SiteId, SiteId), usize>;

/// One bucket for each pair of sites.
struct Buckets {
    /// The tokens that each bucket has been given since this set was created.
    issued_tokens: f64,
    refill_time: Instant,
    /// The value of `issued_tokens` at which a bucket's reservations are covered. A full bucket has no entry.
    reserved_until: BTreeMap<(SiteId, SiteId), f64>,
}

impl Buckets {
    fn refill_tokens(&mut self, rate: f64) {
        let previous_time = std::mem::replace(&mut self.refill_time, Instant::now());
        self.issued_tokens += rate * (self.refill_time - previous_time).as_secs_f64();
    }

    /// Returns the value of `issued_tokens` at which the reservation may be used.
    fn reserve_tokens(&mut self, counts: &FragmentCounts, length: u64, rate: f64) -> f64 {
        self.refill_tokens(rate);
        let full_level = self.issued_tokens - rate * BURST_SECONDS;
        self.reserved_until
            .retain(|_, reserved_until| *reserved_until > full_level);
        let mut start = full_level;
        for (&key, &count) in counts {
            let reserved_until = self.reserved_until.entry(key).or_insert(full_level);
            start = start.max(*reserved_until);
            *reserved_until += count as f64 * length as f64;
        }
        start
    }

    fn get_delay(&mut self, start: f64, rate: f64) -> Duration {
        self.refill_tokens(rate);
        Duration::from_secs_f64((start - self.issued_tokens).max(0.0) / rate)
    }
}

/// The token buckets of one gateway.
pub(super) struct Throttle {
    buckets: Mutex<Buckets>,
    /// The number of gateways that share the rate, and when it was counted.
    coordinator_count: Mutex<Option<(usize, Instant)>>,
    delayed_milliseconds: Counter,
}

impl Throttle {
    pub fn new(delayed_milliseconds: Counter) -> Self {
        Self {
            buckets: Mutex::new(Buckets {
                issued_tokens: 0.0,
                refill_time: Instant::now(),
                reserved_until: BTreeMap::new(),
            }),
            coordinator_count: Mutex::default(),
            delayed_milliseconds,
        }
    }

    /// Waits until the chains of `plan` may cross sites, and returns the length, at most `max_length`,
    /// that they may stream.
    pub async fn acquire_tokens(
        &self,
        cluster: &ClusterHandle,
        topology: &Topology,
        plan: &RangePlan,
        max_length: u64,
    ) -> u64 {
        let max_length = (max_length.min(plan.range.end - plan.range.start))
            .min(get_node_length_limit(&cluster.get_view(), &plan.chains));
        let counts = count_cross_site_fragments(topology, &plan.chains);
        let get_rate = || self.divide_rate(&cluster.get_view(), cluster.session.gateway);
        self.wait_for_tokens(&counts, max_length, get_rate).await
    }

    async fn wait_for_tokens(
        &self,
        counts: &FragmentCounts,
        max_length: u64,
        get_rate: impl Fn() -> f64,
    ) -> u64 {
        let Some(&max_count) = counts.values().max() else {
            return max_length;
        };
        let rate = get_rate();
        let length = max_length.min(get_length_limit(rate, max_count));
        let start = self.buckets.lock().reserve_tokens(counts, length, rate);
        loop {
            let rate = get_rate();
            let delay = self.buckets.lock().get_delay(start, rate);
            if delay.is_zero() {
                return length;
            }
            let delay = delay.min(RATE_REFRESH_INTERVAL);
            self.delayed_milliseconds.inc_by(delay.as_millis() as u64);
            tokio::time::sleep(delay).await;
        }
    }

    /// Returns this gateway's share of the rate between two sites, in bytes per second.
    fn divide_rate(&self, view: &ClusterView, own_gateway: GatewayId) -> f64 {
        let mut cached = self.coordinator_count.lock();
        cached.take_if(|(_, time)| time.elapsed() > RATE_REFRESH_INTERVAL);
        let (count, _) = cached.get_or_insert_with(|| {
            let coordinators = (view.volumes_with_transfers()).flat_map(|volume| {
                rendezvous::select_gateways(volume.id.0, view.iter_working_gateways(), 1)
            });
            let count = BTreeSet::from_iter(coordinators.chain([own_gateway])).len();
            (count, Instant::now())
        });
        view.settings().site_repair_rate as f64 / *count as f64
    }
}

/// Returns the bytes per second that chains may make `node` send, and receive.
pub(super) fn get_node_rate(view: &ClusterView, node: NodeId) -> u64 {
    let disk_count = view.topology().get_node(node).map_or(1, count_disks);
    view.settings().get_node_repair_rate(disk_count)
}

fn get_length_limit(rate: f64, fragment_count: usize) -> u64 {
    (rate * MAX_SPAN_SECONDS / fragment_count as f64) as u64
}

/// Returns the longest span of `chains` that takes at most [`MAX_SPAN_SECONDS`] of any node's rate.
pub(super) fn get_node_length_limit(view: &ClusterView, chains: &[Chain]) -> u64 {
    // The fragments per chunk that each node sends, and receives.
    let mut counts = BTreeMap::<NodeId, [usize; 2]>::new();
    for (sender, receiver, count) in chains.iter().flat_map(Chain::iter_edges) {
        counts.entry(sender).or_default()[0] += count;
        counts.entry(receiver).or_default()[1] += count;
    }
    let limits = counts.into_iter().map(|(node, [sent, received])| {
        get_length_limit(get_node_rate(view, node) as f64, sent.max(received))
    });
    limits.min().unwrap_or(u64::MAX)
}

fn count_cross_site_fragments(topology: &Topology, chains: &[Chain]) -> FragmentCounts {
    let mut counts = FragmentCounts::new();
    for (sender, receiver, count) in chains.iter().flat_map(Chain::iter_edges) {
        if let Some((sender, receiver)) = topology.get_node(sender).zip(topology.get_node(receiver))
            && sender.site != receiver.site
        {
            *counts.entry((sender.site, receiver.site)).or_default() += count;
        }
    }
    counts
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;

    use super::*;

    const RATE: f64 = 1500.0;

    /// Streams between each of `site_pairs` for 1000 seconds, and returns their bytes per second.
    async fn measure_rates(site_pairs: &[(u16, u16)]) -> Vec<u64> {
        let throttle = Throttle::new(Counter::default());
        let deadline = Instant::now() + Duration::from_secs(1000);
        join_all(site_pairs.iter().map(async |&(sender, receiver)| {
            let counts = [((SiteId(sender), SiteId(receiver)), 2)].into();
            let mut sent_bytes = 0;
            while Instant::now() < deadline {
                sent_bytes += 2 * throttle.wait_for_tokens(&counts, u64::MAX, || RATE).await;
            }
            // Rounds down to a multiple of 50, which drops the initial burst.
            sent_bytes / 1000 / 50 * 50
        }))
        .await
    }

    #[tokio::test(start_paused = true)]
    async fn chains_share_the_rate_of_their_site_pair() {
        assert_eq!(
            measure_rates(&[(0, 1), (0, 1), (0, 2), (1, 0)]).await,
            [750, 750, 1500, 1500]
        );
    }

    #[tokio::test(start_paused = true)]
    async fn a_raised_rate_applies_to_a_waiting_span() {
        let counts = [((SiteId(0), SiteId(1)), 1)].into();
        let (throttle, rate) = (Throttle::new(Counter::default()), Cell::new(RATE));
        let acquire_tokens = || throttle.wait_for_tokens(&counts, u64::MAX, || rate.get());
        let start_time = Instant::now();
        acquire_tokens().await;
        futures::join!(acquire_tokens(), async { rate.set(1e6) });
        assert_eq!(start_time.elapsed(), RATE_REFRESH_INTERVAL);
    }
}
