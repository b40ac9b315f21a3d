//! Retires empty nodes that are being removed or have long been down. Their probes, table entries
//! and Raft announcements end with that.
//!
//! A node that was only down can return with its files. A removed one cannot, so its removal waits
//! while it may have needed fragments (I10).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use clast_metadata::ClusterView;
use clast_planner::{Liveness, Membership, Node, NodeId, Timestamp};
use clast_runtime::cluster::{ClusterHandle, is_assigned};
use clast_runtime::metrics::AddMetric;
use clast_runtime::worker::Worker;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::clock::fetch_earliest_time;
use crate::repair::may_hold_needed_fragments;

const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// An audit that blocks a removal is followed by a pause of its own duration, up to this.
const MAX_AUDIT_PAUSE: Duration = Duration::from_mins(10);

pub fn create_retirement_worker(cluster: Arc<ClusterHandle>, registry: &mut Registry) -> Worker {
    let retirements: Counter = registry.add_metric(
        "retired_nodes",
        "Nodes that this gateway took out of the node table",
    );
    Worker::new(retire_due_nodes(cluster, retirements))
}

/// Each node has its own task, because an audit of its files can take hours.
async fn retire_due_nodes(cluster: Arc<ClusterHandle>, retirements: Counter) {
    let mut tasks = BTreeMap::<NodeId, AbortOnDropHandle<()>>::new();
    loop {
        sleep(CHECK_INTERVAL).await;
        tasks.retain(|_, task| !task.is_finished());
        let view = cluster.get_view();
        let mut nodes = Vec::from_iter(view.topology().nodes().filter(|node| {
            is_due(&view, node, Timestamp::now())
                && !tasks.contains_key(&node.id)
                && is_assigned(&cluster, &view, node.id.0.into())
        }));
        if nodes.is_empty() {
            continue;
        }
        let now = fetch_earliest_time(&cluster).await;
        // A leader replaces a responsive voter only while the node table lists it as ineligible.
        let groups = cluster.metadata.raft().describe_groups().await;
        nodes.retain(|node| {
            let may_vote = (groups.iter())
                .any(|group| group.leader.is_none() || group.voters.contains(&node.name));
            is_due(&view, node, now) && !may_vote
        });
        for node in nodes {
            let task = retire_node(
                cluster.clone(),
                view.clone(),
                node.clone(),
                retirements.clone(),
            );
            tasks.insert(node.id, AbortOnDropHandle::new(tokio::spawn(task)));
        }
    }
}

async fn retire_node(
    cluster: Arc<ClusterHandle>,
    view: Arc<ClusterView>,
    node: Node,
    retirements: Counter,
) {
    #[cfg(feature = "fault-injection")]
    clast_objects::faults::wait_while_set("pause_retirement").await;
    let mut examined_files = Vec::new();
    if node.membership == Membership::Removing {
        let start_time = Instant::now();
        let result = may_hold_needed_fragments(&cluster, &view, &node).await;
        if !matches!(result, Ok(false)) {
            tracing::debug!(node = node.name, ?result, "a removal waits for fragments");
            drop(view);
            return sleep(start_time.elapsed().min(MAX_AUDIT_PAUSE)).await;
        }
        let files = view.volumes().flat_map(|volume| volume.iter_kept_files());
        examined_files.extend(files.filter_map(|(file, id)| (id == node.id).then_some(file)));
    }
    match cluster.metadata.retire_node(&node, &examined_files).await {
        Ok(true) => {
            retirements.inc();
            tracing::info!(node = node.name, membership = ?node.membership, "retired a node");
        }
        Ok(false) => {}
        Err(error) => tracing::debug!(node = node.name, %error, "cannot retire a node"),
    }
}

fn is_due(view: &ClusterView, node: &Node, now: Timestamp) -> bool {
    let is_gone = match (node.membership, node.liveness) {
        (Membership::Removing | Membership::Removed, _) => true,
        (_, Liveness::Down { since }) => {
            !node.is_in_maintenance(now)
                && now.saturating_duration_since(since) >= view.settings().retirement_delay
        }
        (_, Liveness::Up) => false,
    };
    is_gone && view.count_node_volumes(node.id) == 0
}
