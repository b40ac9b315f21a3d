//! What gateways have observed about each node's integrity, and the rules of quarantine.
//!
//! Only gateways submit findings. A finding about one node rests on that node's own answers. A
//! finding about an edge shows only that one of its ends is faulty, so `tolerance` colluders can
//! give an honest node `tolerance` bad peers and no more.

use std::collections::{BTreeSet, VecDeque};
use std::fmt;
use std::ops::Range;

use clast_codec::Profile;
use clast_planner::{Generation, Membership, NodeId, SlotFileId, Timestamp};
use clast_raft::{ReadView, Transaction};
use serde::{Deserialize, Serialize};

use super::changes::{Entity, record_change};
use super::nodes::update_node;
use super::schema::{FINDINGS, NODES};
use crate::NodeUpdate;
use crate::error::Outcome;
use crate::request::Command;

const MAX_RECENT_FINDING_COUNT: usize = 32;

/// What a node did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FindingKind {
    /// A stored range is damaged, and the node does not claim otherwise.
    Damage,
    /// The node is up, but gave the scrub no proof.
    MissingProof,
    /// The node vouched for invalid records of an active slot.
    ForgedProof,
    /// The node sent a reader an invalid record, and then proved that it stores the valid one.
    FalseRead,
    /// The node proved valid output in a chain, and its peer showed or claimed invalid input.
    BadEdge,
    /// A bad edge at which the node's own retained output is invalid.
    BadOutput,
}

impl FindingKind {
    /// Every kind.
    pub const ALL: [Self; 6] = [
        Self::Damage,
        Self::MissingProof,
        Self::ForgedProof,
        Self::FalseRead,
        Self::BadEdge,
        Self::BadOutput,
    ];
}

impl fmt::Display for FindingKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// One observation of a gateway.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finding {
    /// What was observed.
    pub kind: FindingKind,
    /// The holder of `file`.
    pub node: NodeId,
    /// The receiver, if the finding is about an edge.
    pub peer: Option<NodeId>,
    /// The slot file that was read.
    pub file: SlotFileId,
    /// The affected range of record space, or its hull.
    pub range: Range<u64>,
    /// The gateway's clock.
    pub time: Timestamp,
}

/// The evidence about one node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeFindings {
    /// The latest findings, oldest first.
    pub recent: VecDeque<Finding>,
    /// The nodes with which this one has a bad edge, in either direction.
    pub bad_peers: BTreeSet<NodeId>,
    /// The finding that caused the current quarantine.
    pub quarantine_cause: Option<Finding>,
    /// The slot files from which the node has served false reads.
    false_read_files: BTreeSet<Generation>,
    /// Evidence from a view with a lower revision predates the last lift, and is ignored.
    min_revision: u64,
}

fn load_findings(view: &ReadView, node: NodeId) -> Outcome<NodeFindings> {
    Ok(FINDINGS.get(view, node)?.unwrap_or_default())
}

fn store_findings(
    transaction: &mut Transaction,
    node: NodeId,
    findings: &NodeFindings,
) -> Outcome<()> {
    if load_findings(transaction, node)? == *findings {
        return Ok(());
    }
    FINDINGS.put(transaction, node, findings)?;
    record_change(transaction, Entity::Findings(node))
}

fn set_quarantined(transaction: &mut Transaction, id: NodeId, quarantined: bool) -> Outcome<()> {
    if let Some(node) = NODES.get(transaction, id)? {
        let update = NodeUpdate {
            quarantined: Some(quarantined),
            ..NodeUpdate::new(&node)
        };
        update_node(transaction, &update)?;
    }
    Ok(())
}

/// A quarantined or removed peer explains its edge. Counting it would let successive liars frame
/// an honest node over the years.
fn count_unexplained_edges(view: &ReadView, findings: &NodeFindings) -> Outcome<usize> {
    let mut edge_count = 0;
    for peer in &findings.bad_peers {
        if let Some(peer) = NODES.get(view, peer)? {
            edge_count += usize::from(!peer.quarantined && peer.membership != Membership::Removed);
        }
    }
    Ok(edge_count)
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RecordFinding {
    pub finding: Finding,
    /// The revision of the gateway's view before the observation.
    pub revision: u64,
}

impl Command for RecordFinding {
    type Response = Vec<NodeId>;

    fn apply(self, transaction: &mut Transaction, profile: Profile) -> Outcome<Vec<NodeId>> {
        let finding = self.finding;
        let nodes = BTreeSet::from_iter(finding.peer.into_iter().chain([finding.node]));
        let mut quarantined_nodes = Vec::new();
        for &node in &nodes {
            if self.revision < load_findings(transaction, node)?.min_revision {
                return Ok(quarantined_nodes);
            }
        }
        for &node in &nodes {
            let mut findings = load_findings(transaction, node)?;
            findings
                .bad_peers
                .extend(nodes.iter().filter(|&&peer| peer != node));
            if node == finding.node && !findings.recent.contains(&finding) {
                if findings.recent.len() == MAX_RECENT_FINDING_COUNT {
                    findings.recent.pop_front();
                }
                findings.recent.push_back(finding.clone());
            }
            if findings.quarantine_cause.is_none() {
                let is_proven = match finding.kind {
                    FindingKind::Damage | FindingKind::MissingProof => false,
                    FindingKind::ForgedProof => true,
                    FindingKind::FalseRead => {
                        findings.false_read_files.insert(finding.file.generation);
                        findings.false_read_files.len() > profile.tolerance()
                    }
                    FindingKind::BadEdge | FindingKind::BadOutput => {
                        count_unexplained_edges(transaction, &findings)? > profile.tolerance()
                    }
                };
                findings.quarantine_cause = is_proven.then(|| finding.clone());
            }
            if findings.quarantine_cause.as_ref() == Some(&finding) {
                set_quarantined(transaction, node, true)?;
                quarantined_nodes.push(node);
            }
            store_findings(transaction, node, &findings)?;
        }
        Ok(quarantined_nodes)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct LiftQuarantine {
    pub node: NodeId,
    /// The revision of a view that is no older than the previous lift.
    pub revision: u64,
}

impl Command for LiftQuarantine {
    type Response = ();

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        let previous = load_findings(transaction, self.node)?;
        if self.revision < previous.min_revision {
            return Ok(());
        }
        for peer in previous.bad_peers {
            let mut findings = load_findings(transaction, peer)?;
            findings.bad_peers.remove(&self.node);
            store_findings(transaction, peer, &findings)?;
        }
        let findings = NodeFindings {
            recent: previous.recent,
            min_revision: self.revision + 1,
            ..NodeFindings::default()
        };
        store_findings(transaction, self.node, &findings)?;
        set_quarantined(transaction, self.node, false)
    }
}
