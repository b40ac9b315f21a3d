//! Decides the layout of a volume from the headers of its slot files. No I/O.
//!
//! No tag covers a header, so each one is only a claim of its node.

use std::collections::BTreeSet;

use clast_codec::{Layout, LayoutKind, Profile};
use clast_planner::NodeId;

/// Returns the layout that most nodes of `claims` name.
///
/// An entry with the layout `recorded` yields only to more nodes than can be faulty. That corrects
/// an entry which an earlier recovery derived from a few false headers.
pub(crate) fn choose_layout(
    profile: Profile,
    recorded: Option<LayoutKind>,
    claims: impl Iterator<Item = (NodeId, LayoutKind)> + Clone,
) -> Layout {
    let count_votes = |layout: &Layout| {
        let supporters = claims.clone().filter(|&(_, kind)| kind == layout.kind());
        let node_count = BTreeSet::from_iter(supporters.map(|(node, _)| node)).len();
        match recorded == Some(layout.kind()) {
            true => (node_count.max(profile.tolerance()), true),
            false => (node_count, false),
        }
    };
    let layout = profile.iter_layouts().max_by_key(count_votes);
    layout.unwrap_or(profile.group_layout())
}

#[cfg(test)]
mod tests {
    use LayoutKind::{Grid, Groups};

    use super::*;

    fn choose_kind(recorded: Option<LayoutKind>, grid_count: u32, groups_count: u32) -> LayoutKind {
        let kinds = (0..grid_count + groups_count).map(|index| {
            (
                NodeId(index),
                if index < grid_count { Grid } else { Groups },
            )
        });
        // A node with several files has one vote.
        choose_layout(Profile::DEFAULT, recorded, kinds.clone().chain(kinds)).kind()
    }

    #[test]
    fn majority_decides_without_an_entry() {
        assert_eq!(choose_kind(None, 30, 10), Grid);
        assert_eq!(choose_kind(None, 1, 2), Groups);
    }

    #[test]
    fn entry_yields_only_to_more_nodes_than_the_tolerance() {
        assert_eq!(choose_kind(Some(Groups), 10, 0), Groups);
        assert_eq!(choose_kind(Some(Grid), 0, 10), Grid);
        assert_eq!(choose_kind(Some(Groups), 11, 2), Grid);
    }
}
