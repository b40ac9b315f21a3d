//! Remembers which nodes have failed recently, so that they can be avoided for a while.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use clast_planner::NodeId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// The time of each node's latest failure in one role. It has no effect on the node's health.
#[derive(Default)]
pub struct FailureTimes(Mutex<HashMap<NodeId, Instant>>);

impl FailureTimes {
    /// Returns the recorded time.
    pub fn record_failure(&self, node: NodeId) -> Instant {
        let time = Instant::now();
        self.0.lock().insert(node, time);
        time
    }

    pub fn find_failure(&self, node: NodeId, max_age: Duration) -> Option<Instant> {
        let time = self.0.lock().get(&node).copied();
        time.filter(|time| time.elapsed() < max_age)
    }

    /// Returns the nodes whose failure has not been removed, whatever its age.
    pub fn list_nodes(&self) -> HashSet<NodeId> {
        self.0.lock().keys().copied().collect()
    }

    pub fn remove_expired_failures(&self, max_age: Duration) {
        self.0.lock().retain(|_, time| time.elapsed() < max_age);
    }

    pub fn remove_failure(&self, node: NodeId) {
        self.0.lock().remove(&node);
    }

    pub fn clear(&self) {
        self.0.lock().clear();
    }
}
