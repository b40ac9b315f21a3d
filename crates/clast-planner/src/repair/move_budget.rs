//! Bounds the moves under way, by the disks of each node and of each site.
//!
//! Every gateway counts the transfers in its view, so no gateway has a fixed share. Gateways that plan
//! at the same moment exceed a limit by one volume each, and the nodes then queue those streams.

use std::collections::{BTreeMap, BTreeSet};

use clast_codec::Profile;

use super::{get_site, list_active_transfers};
use crate::capacity::count_disks;
use crate::{Node, NodeId, SiteId, Topology, Volume};

/// While two moves stream to a disk, a third is planned, audited or committed.
const INCOMING_MOVES_PER_DISK: usize = 3;
/// The volume table does not name a slot's disk, so this needs slack for an uneven draw.
const OUTGOING_MOVES_PER_DISK: usize = 4;
/// A site otherwise receives one move for each of its disks.
const MIN_SITE_MOVE_COUNT: usize = 16;

/// The moves under way. The default has none.
#[derive(Clone, Debug, Default)]
pub struct MoveBudget {
    incoming_counts: BTreeMap<NodeId, usize>,
    outgoing_counts: BTreeMap<NodeId, usize>,
    full_sites: BTreeSet<SiteId>,
    /// The sites that are receiving a slot of a volume that lacks one.
    repairing_sites: BTreeSet<SiteId>,
}

impl MoveBudget {
    /// Counts the transfers of `volumes`. Repairs take nothing from the budget.
    pub fn new<'a>(
        profile: Profile,
        topology: &Topology,
        volumes: impl Iterator<Item = &'a Volume>,
    ) -> Self {
        let (mut budget, mut site_counts) = (Self::default(), BTreeMap::<SiteId, usize>::new());
        for volume in volumes {
            let is_move = volume.has_all_slots(topology);
            for transfer in &volume.transfers {
                let Some(site) = get_site(topology, transfer.node) else {
                    continue;
                };
                if is_move {
                    let holder = volume.slots[transfer.slot.as_usize()].node;
                    *budget.outgoing_counts.entry(holder).or_default() += 1;
                    *budget.incoming_counts.entry(transfer.node).or_default() += 1;
                    *site_counts.entry(site).or_default() += 1;
                } else if !budget.repairing_sites.contains(&site)
                    && list_active_transfers(profile, topology, volume).contains(&transfer.slot)
                {
                    budget.repairing_sites.insert(site);
                }
            }
        }
        for (site, move_count) in site_counts {
            let nodes = topology.nodes();
            let nodes = nodes.filter(|node| node.site == site && node.is_readable());
            if move_count
                >= nodes
                    .map(count_disks)
                    .sum::<usize>()
                    .max(MIN_SITE_MOVE_COUNT)
            {
                budget.full_sites.insert(site);
            }
        }
        budget
    }

    /// Returns whether another move from `node` may start.
    pub(super) fn can_send(&self, node: &Node) -> bool {
        let count = self.outgoing_counts.get(&node.id);
        count.is_none_or(|&count| count < OUTGOING_MOVES_PER_DISK * count_disks(node))
    }

    /// Returns whether another move to `node` may start.
    pub(super) fn can_receive(&self, node: &Node) -> bool {
        let count = self.incoming_counts.get(&node.id);
        !self.full_sites.contains(&node.site)
            && count.is_none_or(|&count| count < INCOMING_MOVES_PER_DISK * count_disks(node))
    }

    /// Returns whether a move that no drain needs may start to `node`. A repair in its site needs the
    /// disks more, and also changes the balance.
    pub(super) fn can_rebalance_to(&self, node: &Node) -> bool {
        self.can_receive(node) && !self.repairing_sites.contains(&node.site)
    }
}
