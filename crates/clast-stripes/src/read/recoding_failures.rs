//! The nodes that have failed in recoded reads.

use std::collections::HashMap;
use std::time::Duration;

use clast_planner::NodeId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// The last time at which each node took part in a failed request.
#[derive(Default)]
pub(super) struct FailureTimes(Mutex<HashMap<NodeId, Instant>>);

impl FailureTimes {
    pub fn record_failure(&self, node: NodeId) {
        self.0.lock().insert(node, Instant::now());
    }

    pub fn find_failure(&self, node: NodeId, max_age: Duration) -> Option<Instant> {
        let time = self.0.lock().get(&node).copied();
        time.filter(|time| time.elapsed() < max_age)
    }
}

/// A failed request does not show whether the combiner or a source is at fault. So this record only
/// selects how runs are fetched, and has no effect on a node's health or on repair.
#[derive(Default)]
pub(super) struct RecodingFailures {
    /// These combine only if every other source has failed more recently.
    pub combiners: FailureTimes,
    /// These are read directly.
    pub sources: FailureTimes,
}
