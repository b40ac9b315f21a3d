//! Decides which nodes new volumes avoid, and for how long a write waits for a holder that lags.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use clast_codec::Layout;
use clast_planner::capacity::accepts_data;
use clast_planner::{Node, NodeId, Topology, Volume};
use clast_runtime::cluster::ClusterHandle;
use clast_runtime::peers::{PeerHealth, Role, SILENCE_THRESHOLD};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// A write waits at least this long for any holder, beyond twice the time that most holders took.
pub(super) const MIN_LAG: Duration = Duration::from_millis(300);
/// The same for a holder against which nothing else is known.
const MIN_UNEXPLAINED_LAG: Duration = Duration::from_secs(3);
/// A holder that has been unreachable for this long has failed, even if every volume needs it.
pub(super) const MAX_OUTAGE_DURATION: Duration = Duration::from_secs(5);
const PROBE_TIMEOUT: Duration = Duration::from_secs(4);

/// The nodes that the next volume avoids.
#[derive(Debug, Default)]
struct Avoidance {
    nodes: HashSet<NodeId>,
    /// The highest lag among the nodes that should be avoided, but that a volume needs.
    remaining_lag: Option<Duration>,
}

/// Avoids the nodes with the highest `lags`, as far as the others, without `absent_nodes`, can hold
/// a volume with `layout`.
fn plan_avoidance(
    layout: Layout,
    topology: &Topology,
    absent_nodes: &HashSet<NodeId>,
    lags: &HashMap<NodeId, Duration>,
) -> Avoidance {
    let site_limit = topology.get_site_slot_limit(layout);
    let (mut node_counts, mut late_nodes) = (BTreeMap::<_, usize>::new(), Vec::new());
    for node in topology
        .nodes()
        .filter(|node| accepts_data(node) && !absent_nodes.contains(&node.id))
    {
        *node_counts.entry(node.site).or_default() += 1;
        late_nodes.extend(lags.get(&node.id).map(|&lag| (lag, node)));
    }
    late_nodes.sort_by_key(|&(lag, _)| Reverse(lag));
    let mut capacity: usize = node_counts
        .values()
        .map(|&count| count.min(site_limit))
        .sum();
    let mut avoidance = Avoidance::default();
    for (lag, node) in late_nodes {
        let node_count = node_counts.entry(node.site).or_default();
        let remaining_capacity = capacity - usize::from(*node_count <= site_limit);
        if remaining_capacity >= layout.slot_count() {
            (capacity, *node_count) = (remaining_capacity, *node_count - 1);
            avoidance.nodes.insert(node.id);
        } else {
            avoidance.remaining_lag.get_or_insert(lag);
        }
    }
    avoidance
}

/// Returns the time that a holder is expected to add, if that justifies a move of the write. The holder
/// is `lag` behind, `estimate` is its expected lag, and any volume may be delayed by `append_tail`.
fn judge_lag(lag: Duration, estimate: Option<Duration>, append_tail: Duration) -> Option<Duration> {
    let expected_lag = match estimate {
        Some(estimate) => estimate.max(lag),
        None => Some(lag).filter(|&lag| lag >= MIN_UNEXPLAINED_LAG)?,
    };
    (expected_lag >= 2 * append_tail).then_some(expected_lag)
}

/// Applies this gateway's health table to the holders of volumes.
#[derive(Clone)]
pub(super) struct HolderPolicy {
    pub cluster: Arc<ClusterHandle>,
    pub peer_health: PeerHealth,
}

impl HolderPolicy {
    /// Keeps `holder` out of the next volumes. A probe shows whether it has stopped, in which case its
    /// return ends that.
    pub fn record_failure(&self, holder: NodeId) {
        self.peer_health.record_failure(holder, Role::Holder);
        if let Some(node) = self.cluster.get_view().topology().get_node(holder) {
            self.peer_health.start_probing(node);
        }
    }

    /// Returns the nodes to avoid, if some nodes have the `observed_lags`.
    fn plan_avoidance(
        &self,
        topology: &Topology,
        absent_nodes: &HashSet<NodeId>,
        observed_lags: impl IntoIterator<Item = (NodeId, Duration)>,
    ) -> Avoidance {
        let estimate_lag =
            |node: &Node| Some((node.id, self.peer_health.estimate_write_lag(node)?));
        let lags = topology
            .nodes()
            .filter_map(estimate_lag)
            .chain(observed_lags);
        // No layout needs fewer nodes.
        plan_avoidance(
            self.cluster.profile.group_layout(),
            topology,
            absent_nodes,
            &lags.collect(),
        )
    }

    /// Returns `absent_nodes`, and those of the late nodes that a volume can do without.
    pub fn list_excluded_nodes(
        &self,
        topology: &Topology,
        absent_nodes: &HashSet<NodeId>,
    ) -> HashSet<NodeId> {
        &self.plan_avoidance(topology, absent_nodes, []).nodes | absent_nodes
    }

    /// Returns whether a volume can do without `holders`, and without any other node that has failed.
    pub fn can_avoid_holders(&self, topology: &Topology, holders: &[NodeId]) -> bool {
        let lags = holders.iter().map(|&holder| (holder, Duration::MAX));
        (self.plan_avoidance(topology, &HashSet::new(), lags)).remaining_lag < Some(Duration::MAX)
    }

    /// Returns whether `volume` has a slow holder, and another volume would have none.
    pub fn should_replace_volume(&self, topology: &Topology, volume: &Volume) -> bool {
        let mut holders = volume.iter_nodes().filter_map(|id| topology.get_node(id));
        holders.any(|holder| self.peer_health.is_slow(holder))
            && self
                .plan_avoidance(topology, &HashSet::new(), [])
                .remaining_lag
                .is_none()
    }

    /// Probes `holders`, because the failure detector lags by seconds. The error lists those that
    /// are not ready, or that are not worth waiting for.
    pub async fn probe_holders(
        &self,
        topology: &Topology,
        holders: &[NodeId],
    ) -> Result<(), Vec<NodeId>> {
        let (monitor, absent_holders) = (StallMonitor::new(self, holders), Mutex::new(Vec::new()));
        let probes = holders.iter().map(async |&id| {
            let is_ready = match topology.get_node(id) {
                Some(node) => self.peer_health.send_probe(node, PROBE_TIMEOUT).await,
                None => false,
            };
            absent_holders.lock().extend((!is_ready).then_some(id));
            monitor.record_response(id);
        });
        let stalled_holders = tokio::select! {
            biased;
            _ = join_all(probes) => Vec::new(),
            holders = monitor.wait_for_stall(MIN_LAG) => holders,
        };
        let absent_holders = [absent_holders.into_inner(), stalled_holders].concat();
        absent_holders
            .is_empty()
            .then_some(())
            .ok_or(absent_holders)
    }
}

/// Observes one request to each holder of a volume.
pub(super) struct StallMonitor<'a> {
    policy: &'a HolderPolicy,
    start_time: Instant,
    /// The holders that have not answered, and twice the time in which most of the others did.
    state: Mutex<(BTreeSet<NodeId>, Option<Instant>)>,
}

impl<'a> StallMonitor<'a> {
    pub fn new(policy: &'a HolderPolicy, holders: &[NodeId]) -> Self {
        Self {
            policy,
            start_time: Instant::now(),
            state: Mutex::new((holders.iter().copied().collect(), None)),
        }
    }

    pub fn record_response(&self, holder: NodeId) {
        let (pending_holders, due_time) = &mut *self.state.lock();
        pending_holders.remove(&holder);
        // A relative limit detects a stuck disk quickly, but tolerates a cluster that is slow as a whole.
        if pending_holders.len() == self.policy.cluster.profile.tolerance() {
            *due_time = Some(Instant::now() + self.start_time.elapsed());
        }
    }

    /// Returns the holders without which the request is expected to finish sooner, once they are
    /// `min_lag` behind. The next volumes avoid them.
    pub async fn wait_for_stall(&self, min_lag: Duration) -> Vec<NodeId> {
        loop {
            sleep(SILENCE_THRESHOLD).await;
            let lags = self.find_stalled_holders(min_lag);
            for &(holder, lag) in &lags {
                self.policy.peer_health.record_stall(holder, lag);
            }
            if !lags.is_empty() {
                return lags.into_iter().map(|(holder, _)| holder).collect();
            }
        }
    }

    fn find_stalled_holders(&self, min_lag: Duration) -> Vec<(NodeId, Duration)> {
        let (pending_holders, due_time) = self.state.lock().clone();
        let Some(lag) = due_time.and_then(|time| Instant::now().checked_duration_since(time))
        else {
            return Vec::new();
        };
        let (view, health) = (self.policy.cluster.get_view(), &self.policy.peer_health);
        let (mut lags, mut has_failed) = (Vec::new(), false);
        for holder in pending_holders
            .iter()
            .filter_map(|&id| view.topology().get_node(id))
        {
            health.probe_if_silent(holder);
            let is_unreachable =
                health.get_suspect_duration(holder.id) >= Some(MAX_OUTAGE_DURATION);
            let expected_lag = match is_unreachable {
                true => Some(Duration::MAX),
                false => judge_lag(
                    lag,
                    health.estimate_write_lag(holder),
                    health.get_append_tail(),
                ),
            };
            has_failed |= is_unreachable;
            lags.extend(expected_lag.map(|lag| (holder.id, lag)));
        }
        let Some(max_lag) = lags
            .iter()
            .map(|&(_, lag)| lag)
            .max()
            .filter(|_| lag >= min_lag)
        else {
            return Vec::new();
        };
        let avoidance =
            self.policy
                .plan_avoidance(view.topology(), &HashSet::new(), lags.iter().copied());
        if !has_failed && avoidance.remaining_lag >= Some(max_lag / 2) {
            lags.clear();
        }
        lags
    }
}

#[cfg(test)]
mod tests {
    use clast_codec::Profile;
    use clast_planner::SiteId;
    use clast_planner::placement::place_volume;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const LAYOUT: Layout = Profile::DEFAULT.group_layout();
    const SECOND: Duration = Duration::from_secs(1);

    /// Node IDs are `100 * site + index`.
    fn build_topology(site_sizes: &[u32]) -> Topology {
        let mut topology = Topology::default();
        for (site, &size) in (0_u16..).zip(site_sizes) {
            topology.insert_site(SiteId(site), site.to_string());
            for id in (0..size).map(|index| 100 * u32::from(site) + index) {
                topology.insert_node(Node {
                    capacity_bytes: 1 << 40,
                    free_bytes: 1 << 40,
                    ..Node::new(NodeId(id), id.to_string(), SiteId(site))
                });
            }
        }
        topology
    }

    #[test]
    fn slowest_nodes_are_avoided_first() {
        let topology = build_topology(&[10; 5]);
        let lags = (1..=4).map(|index| (NodeId(100 * index), index * SECOND));
        let avoidance = plan_avoidance(LAYOUT, &topology, &HashSet::new(), &lags.collect());
        assert_eq!(avoidance.nodes, HashSet::from([NodeId(300), NodeId(400)]));
        assert_eq!(avoidance.remaining_lag, Some(2 * SECOND));
    }

    #[test]
    fn a_node_is_avoided_unless_the_placement_needs_it() {
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        for site_sizes in [&[10; 6][..], &[20, 20, 9, 9, 9, 3], &[30, 25], &[8; 6]] {
            let topology = build_topology(site_sizes);
            for percent in (0..=100).step_by(5) {
                let nodes = topology.nodes().filter(|_| rng.random_ratio(percent, 100));
                let lags = HashMap::from_iter(nodes.map(|node| (node.id, SECOND)));
                let avoidance = plan_avoidance(LAYOUT, &topology, &HashSet::new(), &lags);
                let mut has_placement = |extra_node| {
                    let is_usable = |node: &Node| {
                        !avoidance.nodes.contains(&node.id) && Some(node.id) != extra_node
                    };
                    place_volume(LAYOUT, &topology, is_usable, |_| 0, rng).is_ok()
                };
                assert!(has_placement(None));
                let mut needed_nodes = lags.keys().filter(|id| !avoidance.nodes.contains(id));
                assert_eq!(
                    avoidance.remaining_lag.is_some(),
                    needed_nodes.clone().count() > 0
                );
                assert!(needed_nodes.all(|&id| !has_placement(Some(id))));
            }
        }
    }

    #[test]
    fn a_lag_that_any_volume_may_have_moves_no_write() {
        for (lag, estimate, append_tail, expected) in [
            (2, None, 0, None),
            (3, None, 0, Some(3)),
            (3, None, 2, None),
            (4, None, 2, Some(4)),
            (1, Some(2), 0, Some(2)),
            (1, Some(2), 2, None),
            (1, Some(9), 2, Some(9)),
        ] {
            let to_duration = |seconds: u32| seconds * SECOND;
            let actual = judge_lag(
                lag * SECOND,
                estimate.map(to_duration),
                append_tail * SECOND,
            );
            assert_eq!(actual, expected.map(to_duration));
        }
    }
}
