//! Whether a cluster is large enough for a layout, whichever of its nodes are up.

use std::collections::BTreeMap;

use clast_codec::Layout;

use crate::{Membership, Topology};

/// Why a cluster opens no volumes with a layout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LayoutFitError {
    /// The layout would use up the nodes that repair needs.
    #[error("it needs {required_count} active nodes, but the cluster has {node_count}")]
    TooFewNodes {
        /// The slots of a volume, and its spare nodes.
        required_count: usize,
        /// The active members.
        node_count: usize,
    },
    /// The layout would exceed the site limit (I3).
    #[error(
        "it needs {slot_count} nodes with at most {site_limit} in each site, but only {placed_count} qualify"
    )]
    TooFewSites {
        /// The slots of a volume.
        slot_count: usize,
        /// The most slots that one site may hold.
        site_limit: usize,
        /// The slots that fit.
        placed_count: usize,
    },
}

/// Checks that the active members can hold a volume with `layout` within the strict site limit, and
/// that a spare node remains for each slot that `layout` has beyond the smallest one.
pub fn check_layout_fit(layout: Layout, topology: &Topology) -> Result<(), LayoutFitError> {
    let mut member_counts = BTreeMap::<_, usize>::new();
    for node in (topology.nodes()).filter(|node| node.membership == Membership::Active) {
        *member_counts.entry(node.site).or_default() += 1;
    }
    let (slot_count, site_limit) = (layout.slot_count(), layout.tolerance());
    let node_count = member_counts.values().sum();
    let required_count = 2 * slot_count - layout.profile().min_slot_count();
    if node_count < required_count {
        return Err(LayoutFitError::TooFewNodes {
            required_count,
            node_count,
        });
    }
    let placed_count = member_counts
        .values()
        .map(|&count| count.min(site_limit))
        .sum();
    if placed_count < slot_count {
        return Err(LayoutFitError::TooFewSites {
            slot_count,
            site_limit,
            placed_count,
        });
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use clast_codec::{LayoutKind, Profile};

    use super::*;
    use crate::{Node, NodeId, SiteId};

    fn check_grid(site_sizes: &[u32]) -> Result<(), LayoutFitError> {
        let nodes = (0..).zip(site_sizes).flat_map(|(site, &size)| {
            (0..size).map(move |index| {
                Node::new(NodeId(u32::from(site) * 100 + index), "node", SiteId(site))
            })
        });
        check_layout_fit(
            Profile::DEFAULT.get_layout(LayoutKind::Grid).unwrap(),
            &nodes.collect(),
        )
    }

    #[test]
    fn grid_needs_52_nodes_and_5_sites() {
        assert_eq!(check_grid(&[9, 9, 9, 9, 8, 8]), Ok(()));
        assert_eq!(check_grid(&[11; 5]), Ok(()));
        assert!(matches!(
            check_grid(&[9, 9, 9, 8, 8, 8]),
            Err(LayoutFitError::TooFewNodes {
                required_count: 52,
                ..
            })
        ));
        assert!(matches!(
            check_grid(&[20; 4]),
            Err(LayoutFitError::TooFewSites {
                placed_count: 40,
                ..
            })
        ));
    }
}
