//! Collects the certificate revocations that the nodes have stored, which the survivor may lack.
//!
//! The authority has signed each of them, so one honest node is enough, and no node can forge one.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use clast_metadata::UpdateSecurity;
use clast_planner::Node;
use clast_protocol::ListRevocations;
use clast_rpc::{Bundle, Client, Payload, Peer};
use clast_runtime::cluster::{ClusterHandle, get_peer};
use clast_runtime::worker::Worker;
use futures::future::join_all;

use crate::slot_files::iter_live_nodes;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
const COLLECTION_INTERVAL: Duration = Duration::from_secs(1);

/// Makes `bundle` enforce the authentic revocations of `peers`, and returns whether it has any.
/// A node of the previous release refuses the request.
pub(crate) async fn collect_revocations(rpc: &Client, bundle: &Bundle, peers: &[Peer]) -> bool {
    let calls = peers
        .iter()
        .map(|peer| rpc.call(peer, &ListRevocations {}, Payload::empty(), REQUEST_TIMEOUT));
    for (result, peer) in join_all(calls).await.into_iter().zip(peers) {
        // No file is attached to this process's list, so the call does not block.
        if let Ok((revocations, _)) = result
            && let Err(error) = bundle.revocations().add_revocations(&revocations)
        {
            tracing::warn!(%peer, %error, "ignoring a revocation");
        }
    }
    !bundle.revocations().list_revocations().is_empty()
}

/// Returns the worker that commits the revocations which `cluster` lacks after a recovery: those of nodes
/// that it did not reach, and all of them if it was killed right after opening that group.
pub fn create_revocation_collector(cluster: Arc<ClusterHandle>) -> Worker {
    let task = async move {
        // A restart raises the revision of a node, and may bring back a disk with other revocations.
        let mut listed_revisions = HashMap::new();
        loop {
            tokio::time::sleep(COLLECTION_INTERVAL).await;
            let view = cluster.get_view();
            if view.next_generation().get_recovery_epoch() == 0 {
                continue;
            }
            let mut nodes = Vec::from_iter(iter_live_nodes(view.topology()));
            nodes.retain(|node| listed_revisions.get(&node.id) != Some(&node.revision));
            let calls =
                Vec::from_iter(nodes.iter().map(|node| restore_revocations(&cluster, node)));
            for (is_restored, node) in join_all(calls).await.into_iter().zip(nodes) {
                listed_revisions.extend(is_restored.then_some((node.id, node.revision)));
            }
        }
    };
    Worker::new(task).require_history_check()
}

/// Commits the authentic revocations of `node` that the view lacks. Returns false if a request fails.
async fn restore_revocations(cluster: &ClusterHandle, node: &Node) -> bool {
    let (peer, request) = (get_peer(node), ListRevocations {});
    let call = (cluster.rpc).call(&peer, &request, Payload::empty(), REQUEST_TIMEOUT);
    let Ok((mut revocations, _)) = call.await else {
        return false;
    };
    let view = cluster.get_view();
    revocations.retain(|revocation| revocation.extends(&view.security().revocations));
    // Only a lying node has an invalid signature, so it cannot cause more than one failed verification.
    let list = cluster.bundle.revocations();
    let authentic_count = (revocations.iter())
        .take_while(|revocation| list.verify_revocation(revocation).is_ok())
        .count();
    revocations.truncate(authentic_count);
    if revocations.is_empty() {
        return true;
    }
    let update = UpdateSecurity::RevokeCertificates(revocations);
    cluster.metadata.update_security(update).await.is_ok()
}
