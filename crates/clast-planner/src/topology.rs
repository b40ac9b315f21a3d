//! The nodes and sites of a cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::{GatewayId, Generation, NodeDisks, NodeId, SiteId, Timestamp};

/// The failure detector's last committed verdict on a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Liveness {
    /// The node answers probes.
    Up,
    /// The node does not answer probes. Its data may still be intact.
    Down {
        /// When the failure was detected.
        since: Timestamp,
    },
}

/// The operator's intent for a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Membership {
    /// Holds slots and accepts new ones.
    Active,
    /// Serves its slots while they are moved away, and accepts no new ones.
    Draining,
    /// Draining, and removed as soon as it holds nothing.
    Removing,
    /// No longer part of the cluster. Its name cannot register again.
    Removed,
}

impl fmt::Display for Membership {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Active => "active",
            Self::Draining => "draining",
            Self::Removing => "removing",
            Self::Removed => "removed",
        })
    }
}

/// An entry of the node table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    /// The node's number.
    pub id: NodeId,
    /// The name in the node's certificate.
    pub name: String,
    /// The site in the node's certificate.
    pub site: SiteId,
    /// The address advertised at the last registration.
    pub address: SocketAddr,
    /// Whether the node answers probes.
    pub liveness: Liveness,
    /// The gateways whose probes of the node fail. Their majority decides `liveness`.
    pub suspected_by: BTreeSet<GatewayId>,
    /// Whether the node is meant to hold data.
    pub membership: Membership,
    /// Whether the node was found to return forged data.
    pub quarantined: bool,
    /// Total size of the node's data directories.
    pub capacity_bytes: u64,
    /// Free space at the last committed report.
    pub free_bytes: u64,
    /// The data directories, and the files that are down with one of them. Empty in format 1.
    #[serde(default, skip_serializing_if = "NodeDisks::is_empty")]
    pub disks: NodeDisks,
    /// Until this time, slots that are down with the node or a disk are not due for repair.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub maintenance_end: Option<Timestamp>,
    /// The number of slots that the node held or was receiving when its current drain began.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub initial_drain_slot_count: Option<usize>,
    /// Compare-and-swap token; increases with every change to this entry.
    pub revision: u64,
}

impl Node {
    /// Creates an entry that is up and active, with no address or capacity yet.
    pub fn new(id: NodeId, name: impl Into<String>, site: SiteId) -> Self {
        Self {
            id,
            name: name.into(),
            site,
            address: (Ipv4Addr::UNSPECIFIED, 0).into(),
            liveness: Liveness::Up,
            suspected_by: BTreeSet::new(),
            membership: Membership::Active,
            quarantined: false,
            capacity_bytes: 0,
            free_bytes: 0,
            disks: NodeDisks::default(),
            maintenance_end: None,
            initial_drain_slot_count: None,
            revision: 0,
        }
    }

    /// Returns whether the node answers probes.
    pub fn is_up(&self) -> bool {
        self.liveness == Liveness::Up
    }

    /// Returns whether the node has a maintenance window that ends after `now`.
    pub fn is_in_maintenance(&self, now: Timestamp) -> bool {
        self.maintenance_end > Some(now)
    }

    /// Returns whether the node's slots count, and may serve reads and repairs.
    pub fn is_readable(&self) -> bool {
        self.is_up() && !self.quarantined && self.membership != Membership::Removed
    }

    /// Returns whether the node's file of `generation` is on a stalled or missing disk.
    pub fn is_disk_down(&self, generation: Generation) -> bool {
        self.disks.down_slots.contains_key(&generation)
    }

    /// Returns whether the node and the disk of its file of `generation` are up.
    pub fn is_file_up(&self, generation: Generation) -> bool {
        self.is_up() && !self.is_disk_down(generation)
    }

    /// Returns since when the file of `generation` is down, with the node or with its disk.
    pub fn get_down_time(&self, generation: Generation) -> Option<Timestamp> {
        let disk_time = self.disks.down_slots.get(&generation).copied();
        match self.liveness {
            Liveness::Up => disk_time,
            Liveness::Down { since } => Some(disk_time.map_or(since, |time| time.min(since))),
        }
    }

    /// Returns whether the node's slots are to be moved away.
    pub fn is_draining(&self) -> bool {
        matches!(self.membership, Membership::Draining | Membership::Removing)
    }

    /// Returns whether the node may receive new slots and appends.
    pub fn is_writable(&self) -> bool {
        self.is_readable() && self.membership == Membership::Active
    }
}

/// The node and site tables. Clones share the entries.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Topology {
    nodes: BTreeMap<NodeId, Arc<Node>>,
    /// A scan of the volume table tests this for every slot.
    readable_nodes: FxHashSet<NodeId>,
    nodes_with_down_slots: FxHashSet<NodeId>,
    site_names: BTreeMap<SiteId, String>,
    /// Whether the cluster has stored volumes without a site limit, and has not had
    /// [slack](crate::has_site_limit_slack) for one since.
    pub is_site_limit_provisional: bool,
}

impl Topology {
    /// Inserts `node`, or replaces the entry with its ID.
    pub fn insert_node(&mut self, node: Node) {
        if node.is_readable() {
            self.readable_nodes.insert(node.id);
        } else {
            self.readable_nodes.remove(&node.id);
        }
        if node.disks.down_slots.is_empty() {
            self.nodes_with_down_slots.remove(&node.id);
        } else {
            self.nodes_with_down_slots.insert(node.id);
        }
        self.nodes.insert(node.id, Arc::new(node));
    }

    /// Drops every node that is not in `ids`.
    pub fn retain_nodes(&mut self, ids: &BTreeSet<NodeId>) {
        self.nodes.retain(|id, _| ids.contains(id));
        self.readable_nodes.retain(|id| ids.contains(id));
        self.nodes_with_down_slots.retain(|id| ids.contains(id));
    }

    /// Records the name of `site`.
    pub fn insert_site(&mut self, site: SiteId, name: String) {
        self.site_names.insert(site, name);
    }

    /// Looks up a node by ID.
    pub fn get_node(&self, id: NodeId) -> Option<&Node> {
        self.nodes.get(&id).map(Arc::as_ref)
    }

    /// Searches for a node by name, in linear time.
    pub fn find_node(&self, name: &str) -> Option<&Node> {
        self.nodes().find(|node| node.name == name)
    }

    /// Iterates over all nodes that are not retired, in ID order.
    pub fn nodes(&self) -> impl ExactSizeIterator<Item = &Node> + Clone {
        self.nodes.values().map(Arc::as_ref)
    }

    /// Returns whether the node exists and [is readable](Node::is_readable).
    pub fn is_readable(&self, id: NodeId) -> bool {
        self.readable_nodes.contains(&id)
    }

    /// Returns whether the node is readable, and the disk of its file of `generation` is up.
    pub fn is_file_readable(&self, id: NodeId, generation: Generation) -> bool {
        self.is_readable(id)
            && !(self.nodes_with_down_slots.contains(&id)
                && self.nodes[&id].is_disk_down(generation))
    }

    /// Looks up the name of `site`.
    pub fn get_site_name(&self, site: SiteId) -> Option<&str> {
        self.site_names.get(&site).map(String::as_str)
    }
}

impl FromIterator<Node> for Topology {
    fn from_iter<Nodes: IntoIterator<Item = Node>>(nodes: Nodes) -> Self {
        let mut topology = Self::default();
        nodes
            .into_iter()
            .for_each(|node| topology.insert_node(node));
        topology
    }
}
