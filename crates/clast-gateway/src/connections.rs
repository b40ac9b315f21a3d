//! Keeps one connection per lane open to every node that is up, so that no request waits for a
//! handshake, and no read for TCP's slow start.
//!
//! Nodes connect to each other on demand, because all pairs would grow quadratically.

use std::sync::Arc;
use std::time::Duration;

use clast_planner::Membership;
use clast_rpc::{Lane, Peer};
use clast_runtime::cluster::{ClusterHandle, get_peer};
use futures::{StreamExt, stream};
use rand::seq::SliceRandom;

const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// Limits the handshakes of a starting gateway, and its padding to about 2 Gbit/s at a round trip
/// of 30 ms.
const MAX_CONCURRENT_NODE_COUNT: usize = 16;
/// An unresponsive node occupies one of the concurrent attempts for at most this long.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);

/// Opens the missing connections, and keeps the others from being closed as idle.
pub(crate) async fn maintain_connections(cluster: Arc<ClusterHandle>) {
    loop {
        let topology = Arc::clone(cluster.get_view().topology());
        let mut peers = Vec::new();
        for node in topology.nodes() {
            if node.is_up() && node.membership != Membership::Removed {
                peers.push(get_peer(node));
            }
        }
        // Spreads the padding of gateways that start together over nodes and sites.
        peers.shuffle(&mut rand::rng());
        stream::iter(peers)
            .for_each_concurrent(MAX_CONCURRENT_NODE_COUNT, |peer| {
                connect_to_node(&cluster, peer)
            })
            .await;
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}

async fn connect_to_node(cluster: &ClusterHandle, peer: Peer) {
    for lane in [Lane::Control, Lane::Read, Lane::Bulk] {
        cluster.rpc.keep_connection_open(&peer, lane);
    }
    if !peer.address.ip().is_loopback() {
        cluster.rpc.warm_up_connection(&peer, ATTEMPT_TIMEOUT).await;
    }
}
