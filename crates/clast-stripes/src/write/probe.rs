//! Asks nodes directly for their state, because the failure detector lags by seconds.

use std::collections::BTreeMap;
use std::time::Duration;

use clast_planner::{NodeId, Topology};
use clast_protocol::{NodeReport, Probe};
use clast_rpc::Payload;
use clast_runtime::cluster::{ClusterHandle, get_peer};
use futures::future::join_all;

const PROBE_TIMEOUT: Duration = Duration::from_secs(4);

/// Returns the reports of those `nodes` that answer and are ready.
pub async fn probe_nodes(
    cluster: &ClusterHandle,
    topology: &Topology,
    nodes: &[NodeId],
) -> BTreeMap<NodeId, NodeReport> {
    let probes = nodes.iter().map(|&node| async move {
        let peer = get_peer(topology.get_node(node)?);
        let call = (cluster.rpc).call(&peer, &Probe, Payload::empty(), PROBE_TIMEOUT);
        let (report, _) = call.await.ok()?;
        report.ready.then_some((node, report))
    });
    join_all(probes).await.into_iter().flatten().collect()
}
