//! Turns the diagnosed failures of one transfer into exclusions for the planner.
//!
//! Every excluded edge has a faulty end, so a node with more than `tolerance` of them is faulty
//! itself. Each of `tolerance` colluders can therefore fail at most `tolerance + 1` traced runs.

use std::collections::BTreeSet;

use clast_planner::NodeId;
use clast_planner::repair::Exclusions;

/// The part of a chain that a failure is attributed to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Suspect {
    /// The gateway itself saw this node fail.
    Node(NodeId),
    /// At least one of the two, or the link between them, is faulty.
    Edge { sender: NodeId, receiver: NodeId },
}

/// Adds `suspect` to `exclusions`, with any node that then has more than `tolerance` failed peers.
pub(super) fn exclude_suspect(exclusions: &mut Exclusions, suspect: Suspect, tolerance: usize) {
    match suspect {
        Suspect::Node(node) => drop(exclusions.helpers.insert(node)),
        Suspect::Edge { sender, receiver } => {
            exclusions
                .edges
                .extend([(sender, receiver), (receiver, sender)]);
            for node in [sender, receiver] {
                if count_failed_peers(&exclusions.edges, node) > tolerance {
                    exclusions.helpers.insert(node);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_excluded_only_beyond_tolerance_distinct_peers() {
        let (node, mut exclusions) = (NodeId(0), Exclusions::default());
        for peer in (0..=3).map(NodeId) {
            for (sender, receiver) in [(node, peer), (peer, node)] {
                exclude_suspect(&mut exclusions, Suspect::Edge { sender, receiver }, 3);
            }
        }
        assert!(exclusions.helpers.is_empty());
        let (sender, receiver) = (NodeId(4), node);
        exclude_suspect(&mut exclusions, Suspect::Edge { sender, receiver }, 3);
        assert_eq!(exclusions.helpers, [node].into());
    }
}
