//! A clean shutdown: the node hands over its leaderships, so no request waits for an election. It
//! keeps serving until the node table lists it as down, so no report counts a node that has exited.

use std::net::SocketAddr;
use std::sync::atomic::Ordering;
use std::time::Duration;

use clast_metadata::MetadataClient;
use clast_raft::{GroupId, RaftHost};
use tokio::time::sleep;

use crate::StorageNode;

/// Covers the election after the leader has stopped too, and two probe intervals.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(6);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Returns once the node can exit without disturbing the cluster, or waiting longer is useless.
pub(crate) async fn prepare_shutdown(
    node: &StorageNode,
    host: &RaftHost,
    metadata: &MetadataClient,
    address: SocketAddr,
) {
    node.is_stopping.store(true, Ordering::Release);
    host.hand_over_leaderships().await;
    announce_shutdown(metadata, address).await;
    // A leader that was stopped just before this node may have chosen it as its successor.
    host.hand_over_leaderships().await;
}

/// Returns once the node is listed as down, that has become impossible, or the timeout has passed.
async fn announce_shutdown(metadata: &MetadataClient, address: SocketAddr) {
    let reason = tokio::select! {
        result = metadata.announce_shutdown(address) => match result {
            Ok(()) => return tracing::info!("announced the shutdown"),
            Err(error) => error.to_string(),
        },
        () = wait_for_quorum_loss(metadata) => "most voters do not answer".to_owned(),
        () = sleep(ANNOUNCEMENT_TIMEOUT) => format!("no confirmation within {ANNOUNCEMENT_TIMEOUT:?}"),
    };
    tracing::warn!(
        reason,
        "stopping unannounced; probes will find this node down"
    );
}

async fn wait_for_quorum_loss(metadata: &MetadataClient) {
    sleep(POLL_INTERVAL).await;
    while metadata
        .raft()
        .is_majority_reachable(GroupId::Cluster)
        .await
    {
        sleep(POLL_INTERVAL).await;
    }
}
