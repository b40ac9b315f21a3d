//! Adds up the outages of a node that keeps restarting, each of which is shorter than `repair_delay`.
//!
//! Every gateway counts the time for which a node is down, and subtracts the time for which it is up.
//! One of them moves the start of the current outage back by what remains, and the schedule follows.
//! The node is *unstable* from its second outage until nothing remains, and its return ends no transfer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use clast_metadata::NodeUpdate;
use clast_planner::{Liveness, Node, NodeId, Timestamp};
use clast_runtime::cluster::{ClusterHandle, is_assigned};
use parking_lot::Mutex;
use tokio::time::sleep;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
/// A smaller correction is within the error of the samples.
const MIN_CORRECTION: Duration = SAMPLE_INTERVAL.saturating_mul(2);

/// The nodes that keep restarting. Clones share the set.
#[derive(Clone, Default)]
pub(super) struct UnstableNodes(Arc<Mutex<BTreeSet<NodeId>>>);

impl UnstableNodes {
    pub fn contains(&self, node: NodeId) -> bool {
        self.0.lock().contains(&node)
    }
}

#[derive(Default)]
struct Downtime {
    /// At most `repair_delay`, so a node that has been up for that long has none.
    total: Duration,
    /// The start of the first outage that `total` includes.
    first_failure_time: Option<Timestamp>,
    /// Whether `total` includes a later outage.
    is_repeated: bool,
}

impl Downtime {
    /// Counts one interval in the state of `node`, and returns the time since which it should be
    /// listed as down, if that is earlier than its entry says.
    fn record_sample(
        &mut self,
        node: &Node,
        now: Timestamp,
        repair_delay: Duration,
    ) -> Option<Timestamp> {
        let since = match node.liveness {
            Liveness::Down { since } if node.maintenance_end <= Some(now) => since,
            _ => {
                self.total = self.total.saturating_sub(SAMPLE_INTERVAL);
                if self.total.is_zero() {
                    *self = Self::default();
                }
                return None;
            }
        };
        self.total = (self.total + SAMPLE_INTERVAL).min(repair_delay);
        self.is_repeated |= *self.first_failure_time.get_or_insert(since) != since;
        (self.is_repeated && now.saturating_duration_since(since) + MIN_CORRECTION < self.total)
            .then(|| Timestamp(now.0.saturating_sub(self.total.as_millis() as u64)))
    }
}

pub(super) async fn accumulate_downtimes(
    cluster: Arc<ClusterHandle>,
    repair_delay: Duration,
    unstable_nodes: UnstableNodes,
) {
    let mut downtimes = BTreeMap::<NodeId, Downtime>::new();
    loop {
        sleep(SAMPLE_INTERVAL).await;
        let (view, now, mut updates) = (cluster.get_view(), Timestamp::now(), Vec::new());
        downtimes.retain(|&id, _| view.topology().get_node(id).is_some());
        for node in view.topology().nodes() {
            if let Some(since) =
                (downtimes.entry(node.id).or_default()).record_sample(node, now, repair_delay)
                && is_assigned(&cluster, &view, node.id.0.into())
            {
                updates.push(NodeUpdate {
                    liveness: Some(Liveness::Down { since }),
                    ..NodeUpdate::new(node)
                });
            }
        }
        *unstable_nodes.0.lock() = (downtimes.iter())
            .filter_map(|(&id, downtime)| downtime.is_repeated.then_some(id))
            .collect();
        if !updates.is_empty()
            && let Err(error) = cluster.metadata.update_nodes(updates).await
        {
            tracing::debug!(%error, "cannot commit the downtime of nodes that keep restarting");
        }
    }
}

#[cfg(test)]
mod tests {
    use clast_planner::SiteId;

    use super::*;

    const REPAIR_DELAY: Duration = Duration::from_mins(15);

    /// Returns the minute at which a node is due for repair, if it is down and up in turns for `minutes`.
    fn find_due_minute(minutes: &[u64], maintenance_end: Option<Timestamp>) -> Option<u64> {
        let mut node = Node::new(NodeId(0), "node", SiteId(0));
        node.maintenance_end = maintenance_end;
        let (mut downtime, mut now) = (Downtime::default(), Timestamp(0));
        for (index, &length) in minutes.iter().enumerate() {
            node.liveness = [Liveness::Down { since: now }, Liveness::Up][index % 2];
            for _ in 0..length * 60 / SAMPLE_INTERVAL.as_secs() {
                now.0 += SAMPLE_INTERVAL.as_millis() as u64;
                if let Some(since) = downtime.record_sample(&node, now, REPAIR_DELAY) {
                    node.liveness = Liveness::Down { since };
                }
                if matches!(node.liveness, Liveness::Down { since }
                    if now.saturating_duration_since(since) >= REPAIR_DELAY)
                {
                    return Some(now.0 / 60_000);
                }
            }
        }
        None
    }

    #[test]
    fn outages_add_up_unless_the_node_is_up_for_as_long_or_in_maintenance() {
        assert_eq!(find_due_minute(&[20], None), Some(15));
        assert_eq!(find_due_minute(&[10, 1, 10], None), Some(17));
        assert_eq!(find_due_minute(&[10, 10, 10, 10, 14], None), None);
        assert_eq!(
            find_due_minute(&[10, 1, 10], Some(Timestamp(600_000))),
            None
        );
    }
}
