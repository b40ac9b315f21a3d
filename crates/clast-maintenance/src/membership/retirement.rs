//! Retires empty nodes that are being removed or have long been down. Their probes, table entries
//! and Raft announcements end with that.
//!
//! A node that was only down can return with its files. A removed one cannot, so its removal waits
//! while it may have needed fragments (I10).

use std::sync::Arc;
use std::time::Duration;

use clast_metadata::{ClusterView, MetadataError};
use clast_planner::{Liveness, Membership, Node, Timestamp};
use clast_runtime::cluster::{ClusterHandle, is_assigned};
use clast_runtime::metrics::AddMetric;
use clast_runtime::worker::Worker;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;

use crate::repair::may_hold_needed_fragments;

const CHECK_INTERVAL: Duration = Duration::from_secs(2);

pub fn create_retirement_worker(cluster: Arc<ClusterHandle>, registry: &mut Registry) -> Worker {
    let retirements: Counter = registry.add_metric(
        "retired_nodes",
        "Nodes that this gateway took out of the node table",
    );
    Worker::from_pass("retire nodes", CHECK_INTERVAL, move || {
        retire_due_nodes(cluster.clone(), retirements.clone())
    })
}

async fn retire_due_nodes(
    cluster: Arc<ClusterHandle>,
    retirements: Counter,
) -> Result<(), MetadataError> {
    let view = cluster.get_view();
    let nodes: Vec<_> = (view.topology().nodes())
        .filter(|node| is_due(&view, node) && is_assigned(&cluster, &view, node.id.0.into()))
        .collect();
    if nodes.is_empty() {
        return Ok(());
    }
    // A leader replaces a responsive voter only while the node table lists it as ineligible.
    let groups = cluster.metadata.raft().describe_groups().await;
    for node in nodes {
        let may_vote = groups
            .iter()
            .any(|group| group.leader.is_none() || group.voters.contains(&node.name));
        if may_vote {
            continue;
        }
        let mut examined_files = Vec::new();
        if node.membership == Membership::Removing {
            let result = may_hold_needed_fragments(&cluster, &view, node).await;
            if !matches!(result, Ok(false)) {
                tracing::debug!(node = node.name, ?result, "a removal waits for fragments");
                continue;
            }
            let files = view.volumes().flat_map(|volume| volume.iter_kept_files());
            examined_files.extend(files.filter_map(|(file, id)| (id == node.id).then_some(file)));
        }
        if cluster.metadata.retire_node(node, &examined_files).await? {
            retirements.inc();
            tracing::info!(node = node.name, membership = ?node.membership, "retired a node");
        }
    }
    Ok(())
}

fn is_due(view: &ClusterView, node: &Node) -> bool {
    let is_gone = match (node.membership, node.liveness) {
        (Membership::Removing | Membership::Removed, _) => true,
        (_, Liveness::Down { since }) => {
            let now = view.get_earliest_time(Timestamp::now());
            !node.is_in_maintenance(now)
                && now.saturating_duration_since(since) >= view.settings().retirement_delay
        }
        (_, Liveness::Up) => false,
    };
    is_gone && view.count_node_volumes(node.id) == 0
}
