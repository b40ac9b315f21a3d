//! The node table.

use std::collections::{BTreeMap, BTreeSet};

use clast_codec::Profile;
use clast_planner::{Liveness, Membership, Node, NodeId, Timestamp};
use clast_raft::{Candidate, ReadView, Transaction};
use clast_rpc::{FormatVersion, Identity, Role};
use serde::{Deserialize, Serialize};

use super::changes::{Entity, record_change};
use super::placement::{count_site_members, update_site_limit};
use super::registration::RegistrationClaim;
use super::retirement::take_retired_node;
use super::schema::{BUSY_VOLUMES, NODE_VOLUMES, NODES, SITES};
use super::volume_store::{interrupt_volume, modify_volume};
use crate::error::{Outcome, ensure_argument};
use crate::request::{Command, Query};
use crate::{NodeRegistration, NodeUpdate, Rejection};

pub(super) fn load_node(view: &ReadView, id: NodeId) -> Outcome<Node> {
    Ok(NODES.get(view, id)?.ok_or(Rejection::NoSuchNode)?)
}

pub(super) fn store_node(transaction: &mut Transaction, mut node: Node) -> Outcome<()> {
    node.revision += 1;
    NODES.put(transaction, node.id, &node)?;
    record_change(transaction, Entity::Node(node.id))
}

/// Returns whether `node` may take appends and vote. Liveness is only a hint, so it is not tested.
pub(super) fn is_in_service(node: &Node) -> bool {
    node.membership == Membership::Active && !node.quarantined
}

/// Seals the open volumes that `node` holds and aborts the repairs that it is a target of.
///
/// Afterwards nothing that the node acknowledged earlier can be committed. A restarted node may
/// have an old disk, on which those appends and transfers do not exist (I2).
fn interrupt_node_volumes(transaction: &mut Transaction, node: NodeId) -> Outcome<()> {
    for id in BUSY_VOLUMES.scan_all(transaction, ())? {
        if NODE_VOLUMES.contains(transaction, (node, id))? {
            modify_volume(transaction, id, |volume| {
                if volume.owner.is_some()
                    || volume
                        .transfers
                        .iter()
                        .any(|transfer| transfer.node == node)
                {
                    interrupt_volume(volume);
                }
                Ok(())
            })?;
        }
    }
    Ok(())
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RegisterNode {
    pub claim: RegistrationClaim,
    pub registration: NodeRegistration,
}

impl Command for RegisterNode {
    type Response = ();
    const IS_ALLOWED_IN_RECOVERY: bool = true;

    fn is_permitted(&self, caller: &Identity) -> bool {
        self.claim.matches_identity(caller, Role::Node)
    }

    fn apply(self, transaction: &mut Transaction, profile: Profile) -> Outcome<()> {
        let (latest, is_new) = self.claim.register_name(transaction, Role::Node)?;
        if !is_new {
            return Ok(());
        }
        let id = NodeId(latest.id);
        let existing = NODES.get(transaction, id)?;
        let member_counts = count_site_members(transaction)?;
        let site = self
            .claim
            .register_site(transaction, existing.is_none().into())?;
        if existing.is_none() {
            update_site_limit(transaction, profile, member_counts)?;
        }
        let existing = existing.or(take_retired_node(transaction, id)?);
        let node = existing.unwrap_or_else(|| Node::new(id, &self.claim.caller.name, site));
        if node.membership == Membership::Removed {
            return Err(Rejection::NodeRemoved.into());
        }
        ensure_argument!(
            node.site == site,
            "node {} is registered in another site than {}; a node that moves needs a new name",
            node.name,
            self.claim.caller.site
        );
        let NodeRegistration {
            address,
            capacity_bytes,
            free_bytes,
        } = self.registration;
        store_node(
            transaction,
            Node {
                address,
                capacity_bytes,
                free_bytes,
                liveness: Liveness::Up,
                suspected_by: BTreeSet::new(),
                ..node
            },
        )?;
        interrupt_node_volumes(transaction, id)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct UpdateNodes {
    pub updates: Vec<NodeUpdate>,
}

impl Command for UpdateNodes {
    type Response = Vec<bool>;

    fn get_required_format(&self) -> FormatVersion {
        if self
            .updates
            .iter()
            .any(|update| update.maintenance_end.is_some())
        {
            FormatVersion::MAINTENANCE_WINDOWS
        } else {
            FormatVersion::V1
        }
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<Vec<bool>> {
        self.updates
            .iter()
            .map(|update| update_node(transaction, update))
            .collect()
    }
}

/// Returns whether the entry has the values of `update` afterwards.
pub(super) fn update_node(transaction: &mut Transaction, update: &NodeUpdate) -> Outcome<bool> {
    let Some(previous) = NODES.get(transaction, update.node)? else {
        return Ok(false);
    };
    let mut node = Node {
        liveness: update.liveness.unwrap_or(previous.liveness),
        suspected_by: update
            .suspected_by
            .as_ref()
            .unwrap_or(&previous.suspected_by)
            .clone(),
        membership: update.membership.unwrap_or(previous.membership),
        quarantined: update.quarantined.unwrap_or(previous.quarantined),
        maintenance_end: update
            .maintenance_end
            .or(previous.maintenance_end)
            .filter(|time| time.0 > 0),
        capacity_bytes: update
            .usage
            .map_or(previous.capacity_bytes, |usage| usage.capacity_bytes),
        free_bytes: update
            .usage
            .map_or(previous.free_bytes, |usage| usage.free_bytes),
        ..previous.clone()
    };
    if node == previous {
        return Ok(true);
    }
    if previous.revision != update.revision || previous.membership == Membership::Removed {
        return Ok(false);
    }
    if node.membership == Membership::Removed {
        remove_site_member(transaction, &node)?;
    }
    if !node.is_draining() {
        node.initial_drain_slot_count = None;
    } else if !previous.is_draining()
        && transaction.get_format_version() >= FormatVersion::DISK_DRAINS
    {
        node.initial_drain_slot_count = Some(NODE_VOLUMES.scan_all(transaction, node.id)?.len());
    }
    let is_status_changed =
        (node.membership, node.quarantined) != (previous.membership, previous.quarantined);
    if is_status_changed && !is_in_service(&node) {
        interrupt_node_volumes(transaction, node.id)?;
    }
    store_node(transaction, node)?;
    Ok(true)
}

pub(super) fn remove_site_member(transaction: &mut Transaction, node: &Node) -> Outcome<()> {
    let sites = SITES.scan_all(transaction, ())?;
    for mut site in sites.into_iter().filter(|site| site.id == node.site) {
        site.member_count = site.member_count.saturating_sub(1);
        SITES.put(transaction, &site.name, &site)?;
    }
    Ok(())
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GetNode {
    pub node: NodeId,
}

impl Query for GetNode {
    type Response = Node;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<Node> {
        load_node(view, self.node)
    }
}

/// Describes every node to the Raft layer, which chooses voters among them.
pub(super) fn list_candidates(view: &ReadView) -> Outcome<Vec<Candidate>> {
    let sites = SITES.scan_all(view, ())?;
    let site_names: BTreeMap<_, _> = sites.into_iter().map(|site| (site.id, site.name)).collect();
    let describe_node = |node: Node| Candidate {
        site: site_names.get(&node.site).cloned().unwrap_or_default(),
        address: node.address,
        is_up: node.is_up(),
        is_eligible: is_in_service(&node) && !node.disks.is_metadata_draining(),
        is_in_maintenance: node.is_in_maintenance(Timestamp::now()),
        name: node.name,
    };
    Ok(NODES
        .scan_all(view, ())?
        .into_iter()
        .map(describe_node)
        .collect())
}
