//! Commits certificate revocations and delivers them to the nodes.
//!
//! Every gateway delivers to every node, so a revoked gateway cannot withhold its own revocation.
//! A delivery is repeated when the node's entry changes, which covers a restart on an empty disk.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use clast_common::task::spawn_blocking;
use clast_metadata::{ClusterView, UpdateSecurity};
use clast_planner::{Membership, Node, Timestamp};
use clast_protocol::AddRevocations;
use clast_rpc::{Payload, Revocation};
use clast_runtime::cluster::{ClusterHandle, get_peer};
use futures::future::join_all;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};

use super::{CredentialCommands, SecurityError};

const DELIVERY_INTERVAL: Duration = Duration::from_secs(1);
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_REVOCATIONS_PER_CALL: usize = 512;

/// The command that revokes certificates.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RevokeCertificates {
    /// Statements that the authority has signed.
    pub revocations: Vec<Revocation>,
    /// Accepts names that have never registered, which are otherwise taken as typing errors.
    pub allow_unregistered: bool,
}

/// The outcome of [`RevokeCertificates`].
#[derive(Debug, Serialize, Deserialize)]
pub struct RevocationReport {
    /// The names in the command.
    pub revoked: Vec<String>,
    /// Nodes that did not confirm. Gateways keep delivering to them.
    pub unconfirmed_nodes: Vec<String>,
}

impl CredentialCommands {
    /// Commits `command`, then delivers it to every reachable node.
    pub async fn revoke_certificates(
        &self,
        command: RevokeCertificates,
    ) -> Result<RevocationReport, SecurityError> {
        let cluster = &self.cluster;
        check_command(cluster, &command).await?;
        let revoked: Vec<_> = command
            .revocations
            .iter()
            .map(|entry| entry.name.clone())
            .collect();
        let update = UpdateSecurity::RevokeCertificates(command.revocations);
        cluster.metadata.update_security(update).await?;
        tracing::info!(names = ?revoked, "revoked certificates");

        let view = cluster.refresh_view().await?;
        let revocations = &view.security().revocations;
        enforce_revocations(cluster, revocations).await;
        let nodes = iter_members(&view).filter(|node| !revoked.contains(&node.name));
        let results = deliver_revocations(cluster, nodes.collect(), revocations).await;
        let failures = results
            .into_iter()
            .filter(|(_, is_confirmed)| !is_confirmed);
        Ok(RevocationReport {
            unconfirmed_nodes: failures.map(|(node, _)| node.name.clone()).collect(),
            revoked,
        })
    }
}

async fn check_command(
    cluster: &ClusterHandle,
    command: &RevokeCertificates,
) -> Result<(), SecurityError> {
    let refuse = |reason| Err(SecurityError::Refused(reason));
    let bundle = &cluster.bundle;
    for revocation in &command.revocations {
        let name = &revocation.name;
        let verification = bundle.revocations().verify_revocation(revocation);
        verification.map_err(|error| SecurityError::Refused(error.to_string()))?;
        if *name == bundle.identity().name {
            return refuse(format!(
                "{name} is serving this request; send it to another gateway"
            ));
        }
        if !command.allow_unregistered && !cluster.metadata.has_registered(name).await? {
            return refuse(format!(
                "no node or gateway named {name:?} has ever joined; pass --allow-unregistered to revoke it anyway"
            ));
        }
    }
    Ok(())
}

fn iter_members(view: &ClusterView) -> impl Iterator<Item = &Node> {
    let nodes = view.topology().nodes();
    nodes.filter(|node| node.membership != Membership::Removed)
}

pub(super) async fn distribute_revocations(cluster: Arc<ClusterHandle>) {
    let mut revocations = Arc::default();
    let mut confirmed_revisions = HashMap::new();
    loop {
        let view = cluster.get_view();
        if revocations != view.security().revocations {
            revocations = view.security().revocations.clone();
            confirmed_revisions.clear();
            enforce_revocations(&cluster, &revocations).await;
        }
        if !revocations.is_empty() {
            let nodes = iter_members(&view)
                .filter(|node| confirmed_revisions.get(&node.id) != Some(&node.revision))
                .collect();
            for (node, is_confirmed) in deliver_revocations(&cluster, nodes, &revocations).await {
                confirmed_revisions.extend(is_confirmed.then_some((node.id, node.revision)));
            }
        }
        tokio::time::sleep(DELIVERY_INTERVAL).await;
    }
}

/// Applies `revocations` to this gateway's own connections.
async fn enforce_revocations(cluster: &ClusterHandle, revocations: &BTreeMap<String, Revocation>) {
    let bundle = cluster.bundle.clone();
    let revocations: Vec<_> = revocations.values().cloned().collect();
    let task = spawn_blocking(move || bundle.revocations().add_revocations(&revocations));
    if let Ok(Err(error)) = task.await {
        tracing::error!(%error, "cannot store a certificate revocation");
    }
}

/// Returns each of `nodes` with whether it has confirmed.
async fn deliver_revocations<'a>(
    cluster: &ClusterHandle,
    nodes: Vec<&'a Node>,
    revocations: &BTreeMap<String, Revocation>,
) -> Vec<(&'a Node, bool)> {
    let revocations: Vec<_> = revocations.values().cloned().collect();
    let calls = nodes
        .iter()
        .map(|node| deliver_to_node(cluster, node, &revocations));
    let results = join_all(calls).await;
    nodes.into_iter().zip(results).collect()
}

async fn deliver_to_node(cluster: &ClusterHandle, node: &Node, revocations: &[Revocation]) -> bool {
    let peer = get_peer(node);
    for batch in revocations.chunks(MAX_REVOCATIONS_PER_CALL) {
        let request = AddRevocations {
            revocations: batch.to_vec(),
        };
        let call = cluster
            .rpc
            .call(&peer, &request, Payload::empty(), DELIVERY_TIMEOUT);
        if let Err(error) = call.await {
            tracing::debug!(node = node.name, %error, "cannot deliver revocations");
            return false;
        }
    }
    true
}

pub(super) fn register_expiry_metric(cluster: &ClusterHandle, registry: &mut Registry) {
    let expires_at = Timestamp::from(cluster.bundle.certificate().expires_at);
    registry.register(
        "certificate_expiry_timestamp_seconds",
        "Unix time at which the certificate in this gateway's bundle expires",
        ConstGauge::new((expires_at.0 / 1000) as i64),
    );
}
