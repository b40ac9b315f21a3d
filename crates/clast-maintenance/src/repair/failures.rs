//! Turns the diagnosed failures of one repair into constraints for the planner.
//!
//! Every excluded edge has a faulty end, so a node with more than `tolerance` of them is faulty
//! itself. Each of `tolerance` colluders can therefore fail at most `tolerance + 1` traced runs.

use std::collections::{BTreeMap, BTreeSet};

use clast_planner::repair::{ChainConstraints, Newcomer};
use clast_planner::{NodeId, SlotIndex};
use rand::seq::IndexedRandom;

/// The number of interrupted attempts that are not taken for a coincidence.
pub(super) const MAX_INTERRUPTION_COUNT: usize = 2;

/// The part of a chain that a failure is attributed to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Suspect {
    /// The gateway itself saw this node fail.
    Node(NodeId),
    /// At least one of the two, or the link between them, is faulty.
    Edge { sender: NodeId, receiver: NodeId },
}

impl Suspect {
    pub fn get_nodes(self) -> [NodeId; 2] {
        match self {
            Self::Node(node) => [node, node],
            Self::Edge { sender, receiver } => [sender, receiver],
        }
    }
}

/// Adds `suspect` to `constraints`, with any node that then has more than `tolerance` failed peers.
pub(super) fn exclude_suspect(
    constraints: &mut ChainConstraints,
    suspect: Suspect,
    tolerance: usize,
) {
    match suspect {
        Suspect::Node(node) => drop(constraints.helpers.insert(node)),
        Suspect::Edge { sender, receiver } => {
            constraints
                .edges
                .extend([(sender, receiver), (receiver, sender)]);
            for node in [sender, receiver] {
                if count_failed_peers(&constraints.edges, node) > tolerance {
                    constraints.helpers.insert(node);
                }
            }
        }
    }
}

pub(super) fn count_failed_peers(edges: &BTreeSet<(NodeId, NodeId)>, node: NodeId) -> usize {
    edges
        .iter()
        .filter(|&&(sender, receiver)| sender == node && receiver != node)
        .count()
}

/// What successive attempts to repair one volume have shown about their newcomers.
///
/// A newcomer can abort all transfers of a volume, by registering again or by reporting its staged
/// file lost. After repeated interruptions, slots are repaired one at a time, which isolates it.
#[derive(Default)]
pub(super) struct NewcomerHistory {
    pub failed_newcomers: BTreeSet<NodeId>,
    /// Whether an attempt with fresh rows has reached a range beyond the tolerance.
    pub requires_exact_rows: bool,
    interruption_count: usize,
    /// The newcomer of the current attempt, if it has only one.
    sole_newcomer: Option<NodeId>,
    sole_interruption_counts: BTreeMap<NodeId, usize>,
}

impl NewcomerHistory {
    /// Returns the newcomers of the next attempt. `select` takes slots and the nodes to avoid.
    pub fn select_newcomers<E>(
        &mut self,
        slots: Vec<SlotIndex>,
        select: impl Fn(Vec<SlotIndex>, &BTreeSet<NodeId>) -> Result<Vec<Newcomer>, E>,
    ) -> Result<Vec<Newcomer>, E> {
        let mut newcomers = select(slots, &self.failed_newcomers)?;
        if self.interruption_count >= MAX_INTERRUPTION_COUNT
            && let Some(newcomer) = newcomers.choose(&mut rand::rng())
        {
            newcomers = select(vec![newcomer.slot], &self.failed_newcomers)?;
        }
        self.sole_newcomer = (newcomers.len() == 1).then(|| newcomers[0].node);
        Ok(newcomers)
    }

    pub fn record_interruption(&mut self) {
        self.interruption_count += 1;
        if let Some(node) = self.sole_newcomer.take() {
            let count = self.sole_interruption_counts.entry(node).or_default();
            *count += 1;
            if *count == MAX_INTERRUPTION_COUNT {
                self.failed_newcomers.insert(node);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_excluded_only_beyond_tolerance_distinct_peers() {
        let (node, mut constraints) = (NodeId(0), ChainConstraints::default());
        for peer in (0..=3).map(NodeId) {
            for (sender, receiver) in [(node, peer), (peer, node)] {
                exclude_suspect(&mut constraints, Suspect::Edge { sender, receiver }, 3);
            }
        }
        assert!(constraints.helpers.is_empty());
        let (sender, receiver) = (NodeId(4), node);
        exclude_suspect(&mut constraints, Suspect::Edge { sender, receiver }, 3);
        assert_eq!(constraints.helpers, [node].into());
    }
}
