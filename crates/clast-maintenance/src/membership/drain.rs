//! Drains, removes and reactivates nodes, and removes stopped gateways.
//!
//! A node keeps serving each slot until its replacement is committed, so neither operation lowers
//! redundancy, even if the cluster changes after the check. The check refuses what could not finish
//! or would leave too few nodes for new writes.

use std::collections::BTreeSet;
use std::sync::Arc;

use clast_codec::Profile;
use clast_common::task::run_blocking;
use clast_metadata::{ClusterView, MetadataError, Rejection};
use clast_planner::placement::{PlacementError, place_volume};
use clast_planner::repair::{Evacuation, EvacuationError, holds_needed_fragments, plan_evacuation};
use clast_planner::{Membership, Node, NodeId, RangeSet, Topology, VolumeId};
use serde::{Deserialize, Serialize};

use super::MembershipCommands;
use super::disk_spaces::{DiskSpaces, fetch_disk_spaces};

const MAX_CONFLICT_RETRY_COUNT: usize = 16;

/// A request to change the membership of some nodes together.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MembershipRequest {
    /// The node names. A removal may also name gateways.
    pub names: BTreeSet<String>,
    /// Whether to check and report without changing anything.
    #[serde(default)]
    pub dry_run: bool,
}

/// What a change of membership moves.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MembershipReport {
    /// False for a dry run.
    pub is_applied: bool,
    /// The requested membership: `active`, `draining` or `removing`.
    pub membership: String,
    /// The named nodes.
    pub nodes: Vec<NodeEvacuation>,
    /// The named gateways.
    #[serde(default)]
    pub gateways: Vec<String>,
    /// The selected data directories, if only disks of a node change.
    #[serde(default)]
    pub directories: Vec<String>,
}

/// The slots that will leave one node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeEvacuation {
    /// The node's name.
    pub name: String,
    /// The number of slots to move.
    pub slot_count: usize,
    /// Those of them that go to another site, because their own has no spare node.
    pub cross_site_slot_count: usize,
    /// The total length of the slots.
    pub byte_count: u64,
}

impl NodeEvacuation {
    pub(super) fn new(name: String, evacuation: Evacuation) -> Self {
        Self {
            name,
            slot_count: evacuation.slot_count,
            cross_site_slot_count: evacuation.cross_site_slot_count,
            byte_count: evacuation.byte_count,
        }
    }
}

/// Why a change of membership was refused or failed.
#[derive(Debug, thiserror::Error)]
pub enum MembershipError {
    /// A name is not in the node table.
    #[error("the cluster has no node named {0:?}")]
    NoSuchNode(String),
    /// The request for a drain of disks names none.
    #[error("`disks` must name at least one data directory, device or serial number")]
    NoDiskSelected,
    /// A selector matches no entry of the node's disks.
    #[error(
        "{node} has no data directory, device or serial number {disk:?}; `clast cluster disks {node}` lists them"
    )]
    NoSuchDisk {
        /// The name of the node.
        node: String,
        /// The selector.
        disk: String,
    },
    /// The disk to drain has failed or is missing.
    #[error("the disk of {0:?} is not in use, so its slots are repaired without a drain")]
    DiskNotInUse(String),
    /// The node would have no disk for new slot files.
    #[error("refused, because {0} has no other working disk; drain the whole node instead")]
    LastDisk(String),
    /// Only a node knows which files are on its disks.
    #[error("{node} did not describe its disks: {cause}")]
    NodeSilent {
        /// The name of the node.
        node: String,
        /// The error of the call.
        cause: String,
    },
    /// A gateway to remove has a lease.
    #[error("gateway {0} is running; stop it, and wait until `clast status` lists it as down")]
    GatewayRunning(String),
    /// The remaining nodes cannot hold the stored volumes.
    #[error("refused, because a volume would lose its tolerance; add or restart nodes first: {0}")]
    Evacuation(#[from] EvacuationError),
    /// A removed node can never return its fragments.
    #[error(
        "refused, because {0} may hold fragments that volume {1} needs to decode a range; keep it running until the repair finishes, or upload the files that `clast integrity unreadable` lists again (or, if the node is destroyed, acknowledge their loss) and run `clast volume release-unreferenced {1}`"
    )]
    FragmentsNeeded(String, VolumeId),
    /// The remaining nodes cannot hold a new volume.
    #[error("refused, because writes would fail; add or restart nodes first: {0}")]
    Placement(#[from] PlacementError),
    /// The `cluster` group did not answer. Some of the nodes may have been changed.
    #[error(transparent)]
    Metadata(#[from] MetadataError),
}

impl MembershipCommands {
    /// Gives `membership` to the nodes of `request` if the rest of the cluster can take their slots.
    pub async fn change_membership(
        &self,
        request: MembershipRequest,
        membership: Membership,
    ) -> Result<MembershipReport, MembershipError> {
        retry_after_conflicts(|| self.try_change_membership(request.clone(), membership)).await
    }

    /// Fails with a conflict if a node that was active at the check no longer is at the commit.
    async fn try_change_membership(
        &self,
        request: MembershipRequest,
        membership: Membership,
    ) -> Result<MembershipReport, MembershipError> {
        let cluster = &self.cluster;
        let view = cluster.refresh_view().await?;
        let mut names = request.names;
        let gateways: Vec<_> = (view.gateways())
            .filter(|record| {
                membership == Membership::Removing
                    && view.topology().find_node(&record.name).is_none()
                    && names.remove(&record.name)
            })
            .cloned()
            .collect();
        if let Some(record) = gateways
            .iter()
            .find(|record| record.is_live && !record.is_removed())
        {
            return Err(MembershipError::GatewayRunning(record.name.clone()));
        }
        let find_node = |name: String| {
            let node = view.topology().find_node(&name).cloned();
            node.ok_or(MembershipError::NoSuchNode(name))
        };
        let nodes: Vec<Node> = names.into_iter().map(find_node).collect::<Result<_, _>>()?;
        let ids = Vec::from_iter(nodes.iter().map(|node| node.id));
        let remaining_nodes = (view.topology().nodes())
            .filter(|node| node.membership == Membership::Active && !ids.contains(&node.id))
            .map(|node| node.id)
            .collect();
        let (profile, checked_view, checked_nodes) = (cluster.profile, view.clone(), nodes.clone());
        let disk_spaces = match membership {
            Membership::Active => DiskSpaces::new(),
            _ => fetch_disk_spaces(cluster, view.topology()).await,
        };
        let check = move || {
            check_change(
                profile,
                &checked_view,
                checked_nodes,
                membership,
                disk_spaces,
            )
        };
        let evacuations = run_blocking(check).await?;
        if !request.dry_run {
            for volume in view.list_acknowledged_volumes() {
                let loss = view.get_acknowledged_loss(volume);
                let holders = list_abandoned_holders(profile, &view, volume, &nodes, membership);
                (cluster
                    .metadata
                    .replace_abandoned_nodes(volume, loss, holders))
                .await?;
            }
            (cluster
                .metadata
                .change_membership(&ids, membership, &remaining_nodes))
            .await?;
        }
        for node in nodes.iter().filter(|_| !request.dry_run) {
            tracing::info!(node = node.name, %membership, "changed the membership of a node");
        }
        for record in gateways.iter().filter(|_| !request.dry_run) {
            cluster.metadata.remove_gateway(record.session).await?;
            tracing::info!(gateway = record.name, "removed a gateway");
        }
        Ok(MembershipReport {
            is_applied: !request.dry_run,
            membership: membership.to_string(),
            nodes: evacuations,
            gateways: gateways.into_iter().map(|record| record.name).collect(),
            directories: Vec::new(),
        })
    }
}

/// Repeats `attempt`, which checks and commits a change, while its commit meets a conflict.
pub(super) async fn retry_after_conflicts<T, F: Future<Output = Result<T, MembershipError>>>(
    attempt: impl Fn() -> F,
) -> Result<T, MembershipError> {
    for _ in 0..MAX_CONFLICT_RETRY_COUNT {
        match attempt().await {
            Err(MembershipError::Metadata(MetadataError::Rejected(Rejection::Conflict))) => {}
            result => return result,
        }
    }
    let reason = "other commands keep changing the node table".to_owned();
    Err(MetadataError::Unavailable(reason).into())
}

/// Returns the abandoned holders of volume `id` once `nodes` have `membership`. Of `nodes`, these are the ones
/// whose removal [`check_change`] accepts only because a loss is acknowledged.
fn list_abandoned_holders(
    profile: Profile,
    view: &ClusterView,
    id: VolumeId,
    nodes: &[Node],
    membership: Membership,
) -> BTreeSet<NodeId> {
    let mut holders = view.get_acknowledged_loss(id).abandoned_nodes;
    for node in nodes {
        let is_needed = view.get_volume(id).is_some_and(|volume| {
            holds_needed_fragments(profile, view.topology(), volume, &RangeSet::default(), node)
        });
        if membership == Membership::Removing && is_needed {
            holders.insert(node.id);
        } else if node.membership != Membership::Removed {
            holders.remove(&node.id);
        }
    }
    holders
}

fn check_change(
    profile: Profile,
    view: &ClusterView,
    nodes: Vec<Node>,
    membership: Membership,
    disk_spaces: DiskSpaces,
) -> Result<Vec<NodeEvacuation>, MembershipError> {
    let rng = &mut rand::rng();
    let is_leaving = membership != Membership::Active;
    let mut topology = Topology::clone(view.topology());
    let mut leaving_nodes = BTreeSet::new();
    for node in nodes.iter().filter(|_| is_leaving) {
        topology.insert_node(Node {
            membership,
            ..node.clone()
        });
        leaving_nodes.insert(node.id);
    }
    let volumes = (view.volumes().map(Arc::as_ref)).filter(|volume| {
        volume
            .iter_nodes()
            .any(|node| leaving_nodes.contains(&node))
    });
    let evacuations = plan_evacuation(
        profile,
        &topology,
        volumes,
        view.count_planned_slots(),
        disk_spaces,
        rng,
    )?;
    if is_leaving && nodes.iter().any(Node::is_writable) {
        // New volumes fall back to this layout when a grid does not fit.
        place_volume(profile.group_layout(), &topology, |_| true, |_| 0, rng)?;
    }
    for node in nodes.iter().filter(|_| membership == Membership::Removing) {
        let mut volumes = view.volumes();
        if let Some(volume) = volumes.find(|volume| {
            let acknowledged = view.get_acknowledged_loss(volume.id).ranges;
            holds_needed_fragments(profile, view.topology(), volume, &acknowledged, node)
        }) {
            return Err(MembershipError::FragmentsNeeded(
                node.name.clone(),
                volume.id,
            ));
        }
    }
    let describe_node = |node: Node| {
        let evacuation = evacuations.get(&node.id).copied().unwrap_or_default();
        NodeEvacuation::new(node.name, evacuation)
    };
    Ok(nodes.into_iter().map(describe_node).collect())
}
