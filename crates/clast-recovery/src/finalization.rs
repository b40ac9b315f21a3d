//! Ends the wait for the missing slot files of a volume, at the operator's request.
//!
//! No process can decide that: a recovery may not know the absent holders, and an unmounted disk
//! looks like a replaced one.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use clast_metadata::{ClusterView, MetadataError};
use clast_planner::{Membership, Node, VolumeId};
use clast_protocol::Probe;
use clast_rpc::{CallError, Payload};
use clast_runtime::certifier::Certifier;
use clast_runtime::cluster::{ClusterHandle, get_peer};
use clast_runtime::history::{HistoryGuard, HistoryState};
use clast_stripes::read::Reader;
use clast_stripes::write::HolderCheck;
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::adoption::{commit_and_scan, finish_reconciliation};
use crate::rollback::HistoryChecker;
use crate::slot_files::{collect_evidence, iter_live_nodes, list_slot_files};

const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

/// A request to make an unreconciled volume an ordinary one.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FinalizationRequest {
    /// Confirms that no missing slot file of the volume can return.
    #[serde(default)]
    pub accept_data_loss: bool,
}

/// Why a volume is still unreconciled.
#[derive(Debug, thiserror::Error)]
pub enum FinalizationError {
    /// The request lacks `accept_data_loss`.
    #[error(
        "finalizing volume {0} permanently discards whatever only its missing slot files could restore; add --accept-data-loss if no absent node or disk can return"
    )]
    Unconfirmed(VolumeId),
    /// A node that is up may have more files.
    #[error("node {0} is up but did not list its slot files; try again")]
    UnlistedNode(String),
    /// A listed file may make more of the volume decodable.
    #[error(
        "node {0} did not answer the audit of its slot file; try again, or stop that node if its disk has failed"
    )]
    UnauditedNode(String),
    /// Manifest copies may have been missed.
    #[error("a decodable range of volume {0} could not be read; try again")]
    UnreadRange(VolumeId),
    /// A Raft group did not answer.
    #[error(transparent)]
    Metadata(#[from] MetadataError),
}

/// Ends the wait for a volume's missing slot files at an operator's request.
pub struct VolumeFinalizer {
    pub cluster: Arc<ClusterHandle>,
    pub certifier: Arc<Certifier>,
    pub reader: Reader,
    pub history: HistoryGuard,
}

impl VolumeFinalizer {
    /// Adopts the reachable files of volume `id` with their keys, and makes it an ordinary volume.
    /// If its tail is [suspected](HistoryState::Suspected), this discards the tail. Otherwise it does
    /// nothing unless the volume is unreconciled.
    pub async fn finalize_volume(
        &self,
        id: VolumeId,
        request: FinalizationRequest,
    ) -> Result<(), FinalizationError> {
        let cluster = &self.cluster;
        let view = cluster.refresh_view().await?;
        let is_unreconciled = (view.get_volume(id)).is_some_and(|volume| volume.is_unreconciled());
        if !is_unreconciled && !self.history.is_volume_suspected(id) {
            return Ok(());
        }
        if !request.accept_data_loss {
            return Err(FinalizationError::Unconfirmed(id));
        }
        let nodes = self.list_running_nodes(&view).await;
        if !is_unreconciled {
            // Holders that have returned since the last check may make the tail decodable.
            let checker = HistoryChecker {
                cluster: Arc::clone(cluster),
                history: self.history.clone(),
            };
            let ids = Vec::from_iter(nodes.iter().map(|node| node.id));
            let silent_ids = checker.check_holders(&view, &ids, Some(id)).await?;
            if let Some(node) = nodes.iter().find(|node| silent_ids.contains(&node.id)) {
                return Err(FinalizationError::UnlistedNode(node.name.clone()));
            }
            self.check_new_nodes(&nodes).await?;
            return Ok(self.discard_tail(id).await?);
        }
        let listing = list_slot_files(cluster, nodes.clone(), &|other| other == id).await;
        if let Some(node) = nodes.iter().find(|node| !listing.nodes.contains(&node.id)) {
            return Err(FinalizationError::UnlistedNode(node.name.clone()));
        }
        let evidence = &mut collect_evidence(cluster, &view, id, &listing).await;
        if let Some(node) = (nodes.iter()).find(|node| evidence.unaudited_nodes.contains(&node.id))
        {
            return Err(FinalizationError::UnauditedNode(node.name.clone()));
        }
        let adoption = commit_and_scan(cluster, &self.certifier, &self.reader, &listing, evidence);
        if let Some((reconciled, scan)) = adoption.await? {
            if scan.has_unread_range {
                return Err(FinalizationError::UnreadRange(id));
            }
            self.check_new_nodes(&nodes).await?;
            finish_reconciliation(cluster, &reconciled.volume).await?;
            tracing::warn!(volume = %id, "finalized a volume without its missing slot files");
            // The operator has confirmed that the absent nodes cannot return with a proof.
            // The tail of another volume needs its own confirmation, which all gateways then see.
            if self.history.check_suspicion().is_ok() {
                self.history.record_result(HistoryState::Consistent);
            }
            cluster.refresh_view().await?;
        }
        Ok(())
    }

    /// Returns the nodes that are up, and those that are listed as down but answer, as a starting node does.
    async fn list_running_nodes<'a>(&self, view: &'a ClusterView) -> Vec<&'a Node> {
        let mut probes = Vec::new();
        for node in view.topology().nodes() {
            // The placeholder of an unknown holder has no address.
            if node.membership != Membership::Removed && !node.address.ip().is_unspecified() {
                probes.push(async move {
                    (node.is_up() || self.probe_node(node).await).then_some(node)
                });
            }
        }
        join_all(probes).await.into_iter().flatten().collect()
    }

    /// Returns whether `node` answers.
    async fn probe_node(&self, node: &Node) -> bool {
        let peer = get_peer(node);
        let call = (self.cluster.rpc).call(&peer, &Probe, Payload::empty(), PROBE_TIMEOUT);
        matches!(call.await, Ok(_) | Err(CallError::Remote(_)))
    }

    /// Fails if a node other than `listed_nodes` has come up during the audits.
    async fn check_new_nodes(&self, listed_nodes: &[&Node]) -> Result<(), FinalizationError> {
        let view = self.cluster.refresh_view().await?;
        let listed_ids = BTreeSet::from_iter(listed_nodes.iter().map(|node| node.id));
        let new_node = iter_live_nodes(view.topology()).find(|node| !listed_ids.contains(&node.id));
        new_node.map_or(Ok(()), |node| {
            Err(FinalizationError::UnlistedNode(node.name.clone()))
        })
    }

    /// Ends the write epoch of volume `id` at its committed length, which ends the suspicion on every
    /// gateway. If this is interrupted, the volume is unreconciled, and the request can be repeated.
    async fn discard_tail(&self, id: VolumeId) -> Result<(), MetadataError> {
        let cluster = &self.cluster;
        cluster.metadata.mark_volume_unreconciled(id).await?;
        finish_reconciliation(cluster, &cluster.metadata.get_volume(id).await?).await?;
        tracing::warn!(volume = %id, "discarded the undecodable tail of a volume");
        cluster.refresh_view().await?;
        Ok(())
    }
}
