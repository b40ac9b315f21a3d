//! Notices that a node has stopped answering, seconds before the node table lists it as down.
//!
//! A node whose disk is busy still answers probes, so it is never silent.

use std::time::Duration;

use clast_planner::{Node, NodeId};
use clast_runtime::peers::PeerHealth;

/// Reads go around a suspect after 0.3 s. A chain waits longer, because its replacement may have to
/// cross sites.
const MIN_SUSPECT_DURATION: Duration = Duration::from_millis(600);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(super) fn is_silent(peer_health: &PeerHealth, node: NodeId) -> bool {
    peer_health.get_suspect_duration(node) >= Some(MIN_SUSPECT_DURATION)
}

pub(super) async fn wait_until_silent(peer_health: &PeerHealth, node: &Node) {
    while !is_silent(peer_health, node.id) {
        peer_health.wait_until_suspect(node).await;
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
