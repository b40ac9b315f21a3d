//! What a coordinator has learned from failed transfers and plans around.

use std::collections::{BTreeMap, BTreeSet};

use crate::{NodeId, RangeSet, SlotIndex};

/// Helpers, links and stored ranges that a chain must not use.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ChainConstraints {
    /// Nodes that must not be helpers.
    pub helpers: BTreeSet<NodeId>,
    /// `(sender, receiver)` pairs that must not be adjacent in a chain.
    pub edges: BTreeSet<(NodeId, NodeId)>,
    /// Damaged ranges in addition to those in the volume table.
    pub ranges: BTreeMap<SlotIndex, RangeSet>,
    /// Whether every hop must combine, so that each has one sender.
    pub excludes_sources: bool,
    /// Whether a transfer omits the rest of a slot instead of waiting for more helpers.
    pub skips_missing_helpers: bool,
}

impl ChainConstraints {
    pub(super) fn allows_edge(&self, sender: NodeId, receiver: NodeId) -> bool {
        !self.edges.contains(&(sender, receiver))
    }

    pub(super) fn count_edges(&self, node: NodeId) -> usize {
        self.edges
            .iter()
            .filter(|&&(sender, receiver)| sender == node || receiver == node)
            .count()
    }
}
