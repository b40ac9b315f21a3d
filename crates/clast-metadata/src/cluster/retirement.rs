//! Takes nodes that hold nothing out of the node table, so that it does not grow with churn.
//!
//! The entry moves to a table that is only read by key and is not replicated to gateways. A node
//! that returns gets its entry back, with any quarantine or drain, unless it was removed.

use std::net::SocketAddr;

use clast_codec::Profile;
use clast_planner::{Membership, Node, NodeId, SlotFileId, Timestamp};
use clast_raft::{ReadView, Transaction};
use clast_rpc::{FormatVersion, Identity, Role};
use serde::{Deserialize, Serialize};

use super::changes::{Entity, delete_change, record_change};
use super::nodes::remove_site_member;
use super::schema::{NODE_REGISTRATIONS, NODE_VOLUMES, NODES, REMOVALS, RETIRED_NODES, VOLUMES};
use crate::NodeRemoval;
use crate::error::Outcome;
use crate::request::{Command, Query};

/// More than the nodes of a large site.
const MAX_REMOVAL_COUNT: usize = 256;

#[derive(Serialize, Deserialize)]
pub(crate) struct RetireNode {
    pub node: NodeId,
    pub revision: u64,
    /// The node's retained and salvaged files in which the gateway found no needed fragment.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub examined_files: Vec<SlotFileId>,
    /// The time to record if this ends a removal.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub time: Option<Timestamp>,
}

impl Command for RetireNode {
    /// Whether the node is retired afterwards.
    type Response = bool;

    fn get_required_format(&self) -> FormatVersion {
        if self.time.is_some() {
            FormatVersion::DISK_DRAINS
        } else if self.examined_files.is_empty() {
            FormatVersion::V1
        } else {
            FormatVersion::V16
        }
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<bool> {
        let Some(mut node) = NODES.get(transaction, self.node)? else {
            return Ok(true);
        };
        let first_volume = NODE_VOLUMES.scan_page(transaction, node.id, (), 1)?;
        if node.revision != self.revision || !first_volume.is_empty() {
            return Ok(false);
        }
        if node.membership == Membership::Removing
            && transaction.get_format_version() >= FormatVersion::V16
            && self.has_unexamined_file(transaction)?
        {
            return Ok(false);
        }
        if node.membership != Membership::Removed {
            remove_site_member(transaction, &node)?;
        }
        if node.membership == Membership::Removing {
            node.membership = Membership::Removed;
            if let Some(time) = self.time {
                let name = node.name.clone();
                record_removal(transaction, NodeRemoval { name, time })?;
            }
        }
        RETIRED_NODES.put(transaction, node.id, &node)?;
        NODES.delete(transaction, node.id)?;
        delete_change(transaction, &Entity::Node(node.id))?;
        record_change(transaction, Entity::NodeIds)?;
        Ok(true)
    }
}

impl RetireNode {
    /// A removed node can never return its files (I10). Removals are rare, so they have no index.
    fn has_unexamined_file(&self, view: &ReadView) -> Outcome<bool> {
        for volume in VOLUMES.scan_prefix(view, (), ())? {
            if (volume?.iter_kept_files())
                .any(|(file, node)| node == self.node && !self.examined_files.contains(&file))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

fn record_removal(transaction: &mut Transaction, removal: NodeRemoval) -> Outcome<()> {
    let mut removals = REMOVALS.get(transaction, ())?.unwrap_or_default();
    removals.push(removal);
    removals.drain(..removals.len().saturating_sub(MAX_REMOVAL_COUNT));
    REMOVALS.put(transaction, (), &removals)
}

/// The latest removals, oldest first.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListRemovals {}

impl Query for ListRemovals {
    type Response = Vec<NodeRemoval>;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<Vec<NodeRemoval>> {
        Ok(REMOVALS.get(view, ())?.unwrap_or_default())
    }
}

/// Removes and returns the entry of `id` if the node is retired.
pub(super) fn take_retired_node(
    transaction: &mut Transaction,
    id: NodeId,
) -> Outcome<Option<Node>> {
    let node = RETIRED_NODES.get(transaction, id)?;
    if node.is_some() {
        RETIRED_NODES.delete(transaction, id)?;
    }
    Ok(node)
}

/// Whether the calling node, which listens at `address`, is retired, was missed by a recovery, or is
/// listed as down at another address, which a second process with its certificate leaves behind.
#[derive(Serialize, Deserialize)]
pub(crate) struct NeedsRegistration {
    pub address: SocketAddr,
}

impl Query for NeedsRegistration {
    type Response = bool;
    const CALLERS: &'static [Role] = &[Role::Node];

    fn execute(self, view: &ReadView, caller: &Identity) -> Outcome<bool> {
        let Some(registration) = NODE_REGISTRATIONS.get(view, &caller.name)? else {
            return Ok(true);
        };
        let id = NodeId(registration.id);
        match NODES.get(view, id)? {
            Some(node) => Ok(!node.is_up() && node.address != self.address),
            None => RETIRED_NODES.contains(view, id),
        }
    }
}
