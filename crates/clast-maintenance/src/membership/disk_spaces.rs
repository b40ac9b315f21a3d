//! Asks nodes for the free space of each disk. The node table has only their sum.

use std::collections::{BTreeMap, BinaryHeap};
use std::time::Duration;

use clast_planner::{Node, NodeId, Topology};
use clast_protocol::{NodeReport, Probe};
use clast_rpc::Payload;
use clast_runtime::cluster::{ClusterHandle, get_peer};
use futures::future::join_all;

use crate::health::iter_valid_directories;

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// The bytes that new slots may take on each disk, by node.
pub(super) type DiskSpaces = BTreeMap<NodeId, BinaryHeap<u64>>;

/// Covers the writable nodes that may have several disks, if they answer.
pub(super) async fn fetch_disk_spaces(cluster: &ClusterHandle, topology: &Topology) -> DiskSpaces {
    let nodes =
        (topology.nodes()).filter(|node| node.is_writable() && node.disks.entries.len() != 1);
    let probes = Vec::from_iter(nodes.map(|node| async move {
        let peer = get_peer(node);
        let call = (cluster.rpc).call(&peer, &Probe, Payload::empty(), PROBE_TIMEOUT);
        let (report, _) = call
            .await
            .ok()
            .filter(|(report, _)| !report.directories.is_empty())?;
        Some((node.id, list_usable_sizes(node, &report)))
    }));
    join_all(probes).await.into_iter().flatten().collect()
}

/// Returns the usable bytes of the disks in `report` that work and that `node` does not list as draining.
pub(super) fn list_usable_sizes(node: &Node, report: &NodeReport) -> BinaryHeap<u64> {
    iter_valid_directories(report)
        .filter(|entry| (entry.disk.get_id()).is_none_or(|id| !node.disks.drains.contains_key(&id)))
        .filter_map(|entry| entry.usable_bytes)
        .collect()
}
