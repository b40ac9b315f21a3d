//! Observes what this gateway reports to the others with each renewal of its lease.

use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;
use std::time::Duration;

use clast_metadata::{ClusterView, GatewayCondition};
use clast_objects::Objects;
use clast_planner::{GatewayId, NodeId, Timestamp};
use clast_runtime::cluster::ClusterHandle;
use parking_lot::Mutex;

/// A node counts as unreachable after this many renewals. A dead one is listed as down earlier.
const UNREACHABLE_RENEWAL_COUNT: u32 = 4;
const QUERY_REPETITION_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct ConditionObserver {
    /// For how many renewals this gateway has suspected each node that is listed as up.
    suspicion_ages: Mutex<HashMap<NodeId, u32>>,
    query_errors: Mutex<BTreeMap<String, String>>,
}

impl ConditionObserver {
    /// Returns the condition of `gateway`. Call it once for each renewal.
    pub(crate) fn observe_condition(
        &self,
        view: &ClusterView,
        gateway: GatewayId,
        objects: &Objects,
        cache_address: Option<SocketAddr>,
    ) -> GatewayCondition {
        let ages = &mut *self.suspicion_ages.lock();
        *ages = (view.topology().nodes())
            .filter(|node| node.is_up() && node.suspected_by.contains(&gateway))
            .map(|node| (node.id, ages.get(&node.id).map_or(1, |age| age + 1)))
            .collect();
        GatewayCondition {
            time: Timestamp::now(),
            unreachable_node_count: (ages.values())
                .filter(|&&age| age >= UNREACHABLE_RENEWAL_COUNT)
                .count(),
            query_errors: self.query_errors.lock().clone(),
            has_repeated_rewrites: objects.has_repeated_rewrites(),
            cache_address,
        }
    }

    /// Repeats the queries that leaders have refused, until they succeed. Never returns.
    pub(crate) async fn repeat_failed_queries(&self, cluster: &ClusterHandle) {
        let raft = cluster.metadata.raft();
        loop {
            tokio::time::sleep(QUERY_REPETITION_INTERVAL).await;
            let mut errors = BTreeMap::new();
            for group in raft.list_groups() {
                // Every gateway sees the outage of a whole group by itself, and its end sooner.
                if raft.repeat_failed_queries(group).await.is_err()
                    && cluster.metadata.send_test_query(group).await.is_ok()
                    && let Err(error) = raft.repeat_failed_queries(group).await
                {
                    errors.insert(group.to_string(), error);
                }
            }
            *self.query_errors.lock() = errors;
        }
    }
}
