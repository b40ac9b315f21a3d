//! The disks in the node table.

use std::collections::BTreeSet;

use clast_codec::Profile;
use clast_planner::{Disk, DiskId, Node, NodeDisks, NodeId};
use clast_raft::{ReadView, Transaction};
use clast_rpc::{FormatVersion, Identity, Role};
use serde::{Deserialize, Serialize};

use super::nodes::{load_node, store_node};
use super::schema::{BUSY_VOLUMES, NODE_REGISTRATIONS, NODE_VOLUMES, NODES, RETIRED_NODES};
use super::volume_store::{modify_volume, seal_volume};
use crate::Rejection;
use crate::error::Outcome;
use crate::request::{Command, Query};

/// Replaces the disks of a node, and seals the open volumes that have one of its down slots.
#[derive(Serialize, Deserialize)]
pub(crate) struct UpdateDisks {
    pub node: NodeId,
    pub revision: u64,
    pub disks: NodeDisks,
}

impl Command for UpdateDisks {
    type Response = ();

    fn get_required_format(&self) -> FormatVersion {
        let has_device = self.disks.entries.iter().any(|disk| disk.device.is_some());
        if has_device || !self.disks.drains.is_empty() {
            FormatVersion::DISK_DRAINS
        } else {
            FormatVersion::V2
        }
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        let (node, disks) = (load_node(transaction, self.node)?, self.disks);
        if node.disks == disks {
            return Ok(());
        }
        if node.revision != self.revision {
            return Err(Rejection::Conflict.into());
        }
        let node = Node { disks, ..node };
        if !node.disks.down_slots.is_empty() {
            seal_affected_volumes(transaction, &node)?;
        }
        store_node(transaction, node)
    }
}

fn seal_affected_volumes(transaction: &mut Transaction, node: &Node) -> Outcome<()> {
    for id in BUSY_VOLUMES.scan_all(transaction, ())? {
        if NODE_VOLUMES.contains(transaction, (node.id, id))? {
            modify_volume(transaction, id, |volume| {
                let mut slots = volume.slots.iter();
                if slots.any(|slot| slot.node == node.id && node.is_disk_down(slot.generation)) {
                    seal_volume(volume);
                }
                Ok(())
            })?;
        }
    }
    Ok(())
}

/// The recorded disks of the caller, which need not have registered.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListOwnDisks {}

impl Query for ListOwnDisks {
    type Response = Vec<Disk>;
    const IS_ALLOWED_IN_RECOVERY: bool = true;
    const CALLERS: &'static [Role] = &[Role::Node];

    fn execute(self, view: &ReadView, caller: &Identity) -> Outcome<Vec<Disk>> {
        Ok(load_own_disks(view, caller)?.entries)
    }
}

/// The draining disks of the caller, which need not have registered.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListOwnDrainingDisks {}

impl Query for ListOwnDrainingDisks {
    type Response = BTreeSet<DiskId>;
    const IS_ALLOWED_IN_RECOVERY: bool = true;
    const CALLERS: &'static [Role] = &[Role::Node];

    fn execute(self, view: &ReadView, caller: &Identity) -> Outcome<BTreeSet<DiskId>> {
        Ok(load_own_disks(view, caller)?.drains.into_keys().collect())
    }
}

fn load_own_disks(view: &ReadView, caller: &Identity) -> Outcome<NodeDisks> {
    let Some(registration) = NODE_REGISTRATIONS.get(view, &*caller.name)? else {
        return Ok(NodeDisks::default());
    };
    let id = NodeId(registration.id);
    let node = NODES.get(view, id)?.or(RETIRED_NODES.get(view, id)?);
    Ok(node.map(|node| node.disks).unwrap_or_default())
}
