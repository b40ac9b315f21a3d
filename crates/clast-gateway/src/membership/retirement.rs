//! Retires empty nodes that are being removed or have long been down. Their probes, table entries
//! and Raft announcements end with that.

use std::sync::Arc;
use std::time::Duration;

use clast_metadata::{ClusterView, MetadataError};
use clast_planner::{Liveness, Membership, Node, Timestamp};
use prometheus_client::metrics::counter::Counter;

use crate::context::{Context, is_assigned};
use crate::metrics::AddMetric;

const CHECK_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) async fn retire_nodes(context: Arc<Context>) {
    let retirements = context.metrics.lock().add_metric(
        "retired_nodes",
        "Nodes that this gateway took out of the node table",
    );
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        if let Err(error) = retire_due_nodes(&context, &retirements).await {
            tracing::debug!(%error, "cannot retire a node");
        }
    }
}

async fn retire_due_nodes(context: &Context, retirements: &Counter) -> Result<(), MetadataError> {
    let view = context.cluster.get_view();
    let nodes: Vec<_> = (view.topology().nodes())
        .filter(|node| is_due(&view, node) && is_assigned(context, &view, node.id.0.into()))
        .collect();
    if nodes.is_empty() {
        return Ok(());
    }
    // A leader replaces a responsive voter only while the node table lists it as ineligible.
    let groups = context.metadata.raft().describe_groups().await;
    for node in nodes {
        let may_vote = groups
            .iter()
            .any(|group| group.leader.is_none() || group.voters.contains(&node.name));
        if !may_vote && context.metadata.retire_node(node).await? {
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
            let now = Timestamp::now();
            !node.is_in_maintenance(now)
                && now.saturating_duration_since(since) >= view.settings().retirement_delay
        }
        (_, Liveness::Up) => false,
    };
    is_gone && view.count_node_volumes(node.id) == 0
}
