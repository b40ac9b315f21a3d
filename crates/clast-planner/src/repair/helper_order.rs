//! Orders helpers: by cost for selection, and by site for transmission.

use std::cmp::Reverse;

use clast_codec::Layout;

use super::{ChainConstraints, Target, get_site};
use crate::{NodeId, SiteId, SlotIndex, Topology};

/// Bounds the search for a path that avoids the excluded edges.
const MAX_SEARCH_STEP_COUNT: usize = 4096;

/// A slot that can contribute to a chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Helper {
    pub slot: SlotIndex,
    pub group: usize,
    pub cross_group: Option<usize>,
    pub node: NodeId,
    pub site: SiteId,
    pub is_quarantined: bool,
}

/// Sorts `helpers` cheapest first for `targets`: the group of the first one, then the sites
/// that the chain must reach anyway, then the sites with the most helpers, so that the fewest
/// sites are visited. Quarantined helpers come last, and so take part only if the others lack rank.
pub(super) fn sort_by_cost(
    layout: Layout,
    topology: &Topology,
    helpers: &mut [Helper],
    targets: &[&Target],
) {
    let group = layout.group_of(targets[0].slot.as_usize());
    let sites: Vec<_> = helpers.iter().map(|helper| helper.site).collect();
    helpers.sort_by_cached_key(|helper| {
        // Ties go to the groups that follow this one, which spreads the load over the sites.
        let group_distance = (helper.group + layout.group_count() - group) % layout.group_count();
        (
            helper.is_quarantined,
            group_distance != 0,
            Reverse(count_site_targets(topology, targets, helper.site)),
            Reverse(sites.iter().filter(|&&site| site == helper.site).count()),
            group_distance,
            helper.slot,
        )
    });
}

fn count_site_targets(topology: &Topology, targets: &[&Target], site: SiteId) -> usize {
    targets
        .iter()
        .filter(|target| get_site(topology, target.node) == Some(site))
        .count()
}

/// Returns the transmission order of `helpers`, which are sorted by cost, or `None` if no order
/// without an excluded edge was found.
///
/// Each site is visited once. The site with the most targets comes last, and the cheapest helpers
/// last within it: the group's own slots add one more carried row, which then crosses no site.
pub(super) fn find_path(
    topology: &Topology,
    helpers: &[Helper],
    targets: &[&Target],
    constraints: &ChainConstraints,
) -> Option<Vec<Helper>> {
    let mut path = helpers.to_vec();
    path.sort_by_cached_key(|helper| {
        (
            Reverse(count_site_targets(topology, targets, helper.site)),
            helpers.iter().position(|other| other.site == helper.site),
        )
    });
    let receivers: Vec<_> = targets.iter().map(|target| target.node).collect();
    let mut search = PathSearch {
        constraints,
        remaining_step_count: MAX_SEARCH_STEP_COUNT,
    };
    search.order_senders(&mut path, &receivers).then(|| {
        path.reverse();
        path
    })
}

/// A depth-first search from the targets upstream that departs from the preferred order only
/// where an edge is excluded.
struct PathSearch<'a> {
    constraints: &'a ChainConstraints,
    remaining_step_count: usize,
}

impl PathSearch<'_> {
    /// Permutes `senders` so that the first may send to all `receivers`, and each other one to
    /// the one before it. Returns whether it succeeded.
    fn order_senders(&mut self, senders: &mut [Helper], receivers: &[NodeId]) -> bool {
        for index in 0..senders.len() {
            let sender = senders[index].node;
            if !receivers
                .iter()
                .all(|&receiver| self.constraints.allows_edge(sender, receiver))
            {
                continue;
            }
            if self.remaining_step_count == 0 {
                return false;
            }
            self.remaining_step_count -= 1;
            senders[..=index].rotate_right(1);
            if self.order_senders(&mut senders[1..], &[sender]) {
                return true;
            }
            senders[..=index].rotate_left(1);
        }
        senders.is_empty()
    }
}
