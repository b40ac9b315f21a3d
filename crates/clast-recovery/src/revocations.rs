//! Collects the certificate revocations that the nodes have stored, which the survivor may lack.
//!
//! The authority has signed each of them, so one honest node is enough, and no node can forge one.

use std::time::Duration;

use clast_protocol::ListRevocations;
use clast_rpc::{Bundle, Client, Payload, Peer};
use futures::future::join_all;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);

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
