//! Decides which slots should change their holder although they are available.
//!
//! There are three reasons, in this order: the holder is draining, the slot is outside its group's
//! home site, or the site is out of balance. Every move reduces one of those measures without
//! increasing an earlier one, so a cluster whose membership stops changing stops moving data.
//!
//! Balance counts slots, not bytes: a volume with room is reopened until it is full, so each slot
//! reserves the same space.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};

use clast_codec::{LayoutKind, Profile, SlotSet};
use rand::Rng;
use rand::seq::SliceRandom;

use super::{MoveBudget, Newcomer, choose_newcomers, get_site};
use crate::capacity::{can_store, get_capacity};
use crate::{Membership, Node, NodeId, SiteId, SlotIndex, Topology, Volume};

/// A node is in balance within this fraction of its share, or within one slot if that is more.
const BALANCE_TOLERANCE: f64 = 0.05;
/// The largest imbalance whose correction can wait, in multiples of the tolerance.
const MAX_DEFERRED_DEVIATION: f64 = 2.0;
/// Added to the slot count of a node that has no budget, which makes it a drain's last choice.
const BUSY_NODE_PENALTY: usize = 1 << 24;

#[derive(Default)]
struct Site<'a> {
    writable_nodes: Vec<&'a Node>,
    /// The active members, including those that are down.
    member_count: usize,
    /// The totals of `writable_nodes`.
    slot_count: usize,
    capacity: f64,
    /// The largest absolute deviation of `writable_nodes`.
    max_deviation: f64,
}

impl Site<'_> {
    fn compute_share(&self, node: &Node) -> f64 {
        self.slot_count as f64 * get_capacity(node) / self.capacity
    }

    /// Returns the excess of `slot_count` over the share of `node`, in multiples of the tolerance.
    fn compute_deviation(&self, node: &Node, slot_count: usize) -> f64 {
        let share = self.compute_share(node);
        (slot_count as f64 - share) / (share * BALANCE_TOLERANCE).max(1.0)
    }
}

/// Which moves are planned besides those of drains.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rebalancing {
    /// Only those without which a volume would keep a site from stopping.
    Disabled,
    /// New volumes are expected soon, so a small imbalance is left to their placement. An open
    /// volume is not moved, because its seal would make the owner create another.
    Deferred,
    /// Every imbalance above the tolerance is corrected.
    Immediate,
}

/// Plans moves against one topology and one count of slots per node.
pub struct MovePlanner<'a> {
    profile: Profile,
    topology: &'a Topology,
    site_limits: HashMap<LayoutKind, usize>,
    sites: BTreeMap<SiteId, Site<'a>>,
    slot_counts: BTreeMap<NodeId, usize>,
    rebalancing: Rebalancing,
    budget: MoveBudget,
}

impl<'a> MovePlanner<'a> {
    /// `slot_counts` are the slots of each node once the transfers under way have committed. Nodes
    /// that fail `is_usable` receive nothing.
    pub fn new(
        profile: Profile,
        topology: &'a Topology,
        slot_counts: BTreeMap<NodeId, usize>,
        is_usable: impl Fn(&Node) -> bool,
        rebalancing: Rebalancing,
    ) -> Self {
        let mut sites = BTreeMap::<_, Site>::new();
        for node in topology.nodes() {
            let site = sites.entry(node.site).or_default();
            site.member_count += usize::from(node.membership == Membership::Active);
            if node.is_writable() && is_usable(node) {
                site.writable_nodes.push(node);
                site.slot_count += slot_counts.get(&node.id).unwrap_or(&0);
                site.capacity += get_capacity(node);
            }
        }
        for site in sites.values_mut() {
            let deviations = site.writable_nodes.iter().map(|node| {
                site.compute_deviation(node, slot_counts.get(&node.id).copied().unwrap_or(0))
            });
            site.max_deviation = deviations.map(f64::abs).fold(0.0, f64::max);
        }
        Self {
            profile,
            topology,
            site_limits: (profile.iter_layouts())
                .map(|layout| (layout.kind(), topology.get_site_slot_limit(layout)))
                .collect(),
            sites,
            slot_counts,
            rebalancing,
            budget: MoveBudget::default(),
        }
    }

    /// Makes the plans account for the moves under way.
    pub fn with_budget(self, budget: MoveBudget) -> Self {
        Self { budget, ..self }
    }

    /// Returns whether `volume` has moves within the budget. So has a drain without a destination,
    /// whose attempt then reports it as stuck.
    pub fn can_start_moves(&self, volume: &Volume, rng: &mut impl Rng) -> bool {
        let draining_slots = list_draining_slots(self.topology, volume);
        if draining_slots.is_empty() {
            return !self.plan_moves(volume, rng).is_empty();
        }
        let get_holder =
            |slot: &SlotIndex| self.topology.get_node(volume.slots[slot.as_usize()].node);
        (draining_slots.iter().filter_map(get_holder)).any(|node| self.budget.can_send(node))
            && (self.plan_drain(volume, rng).iter()).all(|newcomer| self.has_budget(newcomer.node))
    }

    fn has_budget(&self, receiver: NodeId) -> bool {
        (self.topology.get_node(receiver)).is_some_and(|node| self.budget.can_receive(node))
    }

    /// Returns the next moves of `volume`, which must have all its slots. Together they satisfy I3.
    pub fn plan_moves(&self, volume: &Volume, rng: &mut impl Rng) -> Vec<Newcomer> {
        let may_rebalance = match self.rebalancing {
            Rebalancing::Disabled => false,
            Rebalancing::Deferred => volume.owner.is_none(),
            Rebalancing::Immediate => true,
        };
        let mut moves = self.plan_drain(volume, rng);
        let may_return = || {
            may_rebalance
                || (self.rebalancing == Rebalancing::Disabled && self.has_overloaded_site(volume))
        };
        if moves.is_empty() && may_return() {
            moves = self.plan_returns(volume, rng);
        }
        if moves.is_empty() && may_rebalance {
            let sites = self.sites.keys();
            moves.extend(sites.filter_map(|&site| self.plan_balancing_move(volume, site, rng)));
        }
        moves
    }

    /// Iterates over the nodes that are so far below their share of slots that no move to them is
    /// deferred, with that share.
    pub fn iter_underfilled_nodes(&self) -> impl Iterator<Item = (&'a Node, usize)> {
        self.sites.values().flat_map(|site| {
            let nodes = site.writable_nodes.iter().copied();
            nodes
                .filter(|node| self.get_deviation(node) < -MAX_DEFERRED_DEVIATION)
                .map(|node| (node, site.compute_share(node) as usize))
        })
    }

    /// Returns whether the node `id` may receive a slot.
    pub fn is_usable_target(&self, id: NodeId) -> bool {
        let mut writable_nodes = self.sites.values().flat_map(|site| &site.writable_nodes);
        writable_nodes.any(|node| node.id == id)
    }

    /// Returns whether an interrupted transfer to `newcomer` is worth resuming although its slot
    /// needs no repair.
    pub fn is_move_useful(&self, volume: &Volume, newcomer: Newcomer) -> bool {
        let index = newcomer.slot.as_usize();
        let source = self.topology.get_node(volume.slots[index].node);
        let target =
            (self.topology.get_node(newcomer.node)).filter(|node| self.is_usable_target(node.id));
        let (Some(source), Some(target)) = (source, target) else {
            return false;
        };
        let may_rebalance = self.rebalancing != Rebalancing::Disabled;
        let is_improvement = if source.site == target.site {
            may_rebalance
                && source.id != target.id
                && self.get_load(target, 0) < self.get_load(source, 1)
        } else {
            (may_rebalance || self.has_overloaded_site(volume))
                && self.assign_home_sites(volume)[volume.get_layout(self.profile).group_of(index)]
                    == Some(target.site)
        };
        volume.slots[index].is_draining(self.topology) || is_improvement
    }

    /// Returns whether borrowed slots make the loss of a site leave `volume` a smaller margin than the
    /// loss of a group would. A site above the tolerance is that of a pilot, which has no such margin.
    fn has_overloaded_site(&self, volume: &Volume) -> bool {
        let layout = volume.get_layout(self.profile);
        let mut site_slots = BTreeMap::<_, SlotSet>::new();
        for (index, site) in self.list_slot_sites(volume).into_iter().enumerate() {
            site_slots.entry(site).or_default().insert(index);
        }
        let margins = site_slots
            .into_values()
            .map(|slots| layout.get_margin(slots));
        let group_margin = layout.get_margin(layout.group_slots(0).collect());
        (margins.min()).is_some_and(|margin| (0..group_margin).contains(&margin))
    }

    fn plan_drain(&self, volume: &Volume, rng: &mut impl Rng) -> Vec<Newcomer> {
        let is_usable = |node: &Node| {
            let mut usable_nodes = self.sites[&node.site].writable_nodes.iter();
            can_store(node, volume.get_stored_length())
                && usable_nodes.any(|usable| usable.id == node.id)
        };
        choose_newcomers(
            self.profile,
            self.topology,
            volume,
            &list_draining_slots(self.topology, volume),
            is_usable,
            |node| {
                self.get_slot_count(node) + BUSY_NODE_PENALTY * usize::from(!self.has_budget(node))
            },
            rng,
        )
    }

    /// Moves borrowed slots to the home sites of their groups.
    fn plan_returns(&self, volume: &Volume, rng: &mut impl Rng) -> Vec<Newcomer> {
        let home_sites = self.assign_home_sites(volume);
        let mut slot_sites = self.list_slot_sites(volume);
        let mut moves: Vec<Newcomer> = Vec::new();
        for (slot, _) in volume.iter_slots() {
            let index = slot.as_usize();
            let home = home_sites[volume.get_layout(self.profile).group_of(index)];
            let Some(site) = home.filter(|_| slot_sites[index] != home) else {
                continue;
            };
            if slot_sites.iter().filter(|&&site| site == home).count()
                >= self.site_limits[&volume.layout]
            {
                continue;
            }
            let spare_nodes = self
                .iter_spare_nodes(volume, site)
                .filter(|node| moves.iter().all(|other| other.node != node.id));
            if let Some(node) = self.choose_emptiest_node(spare_nodes, rng) {
                moves.push(Newcomer {
                    slot,
                    node: node.id,
                });
                slot_sites[index] = home;
            }
        }
        moves
    }

    /// Gives each group a site that is large enough for it: a site of its own where possible, and
    /// among those the one that already holds most of the group.
    fn assign_home_sites(&self, volume: &Volume) -> Vec<Option<SiteId>> {
        let (layout, slot_sites) = (
            volume.get_layout(self.profile),
            self.list_slot_sites(volume),
        );
        let mut candidates = Vec::new();
        for (group, slots) in layout.iter_groups().enumerate() {
            let (group_size, slot_sites) = (slots.len(), &slot_sites[slots]);
            for (&id, site) in &self.sites {
                let held_count = slot_sites.iter().filter(|&&site| site == Some(id)).count();
                // Spreads the groups of different volumes over equally suitable sites.
                let rotation = (volume.id.0 + u64::from(id.0)) % self.sites.len() as u64;
                let lacks_nodes = site.writable_nodes.len() < group_size;
                if site.member_count >= group_size {
                    candidates.push((Reverse(held_count), lacks_nodes, rotation, group, id));
                }
            }
        }
        candidates.sort_unstable();
        let mut home_sites = vec![None; self.profile.group_count()];
        for max_group_count in 1..=self.site_limits[&volume.layout] / layout.max_group_size() {
            for &(.., group, site) in &candidates {
                let groups = home_sites.iter().filter(|&&home| home == Some(site));
                if home_sites[group].is_none() && groups.count() < max_group_count {
                    home_sites[group] = Some(site);
                }
            }
        }
        home_sites
    }

    /// Moves a slot from the volume's fullest holder in `site` to the site's emptiest spare node,
    /// if one is above its share, the other below, and either beyond the tolerance.
    fn plan_balancing_move(
        &self,
        volume: &Volume,
        site: SiteId,
        rng: &mut impl Rng,
    ) -> Option<Newcomer> {
        // Gateways that place volumes concurrently leave a small imbalance, which is no reason to
        // interrupt a writer.
        let can_defer_move = volume.owner.is_some() || self.rebalancing == Rebalancing::Deferred;
        let threshold = if can_defer_move {
            MAX_DEFERRED_DEVIATION
        } else {
            1.0
        };
        let is_unbalanced = |node: &&Node| self.get_deviation(node).abs() > threshold;
        if volume.committed_length == 0 || self.sites[&site].max_deviation <= threshold {
            return None;
        }
        let mut holders: Vec<_> = volume
            .iter_slots()
            .filter_map(|(index, slot)| Some((index, self.topology.get_node(slot.node)?)))
            // A node seems overloaded until the slots of its draining disk have left.
            .filter(|(_, node)| node.site == site && !node.disks.has_unfinished_drain())
            .filter(|(_, node)| self.budget.can_send(node))
            .collect();
        holders.shuffle(rng);
        let (slot, source) = holders
            .into_iter()
            .max_by_key(|(_, node)| self.get_load(node, 0))?;
        let target = self.choose_emptiest_node(self.iter_spare_nodes(volume, site), rng)?;
        let is_needed = self.get_deviation(source) > 0.0
            && self.get_deviation(target) < 0.0
            && [source, target].iter().any(is_unbalanced)
            && self.get_load(target, 1) < self.get_load(source, 0);
        is_needed.then_some(Newcomer {
            slot,
            node: target.id,
        })
    }

    /// Breaks ties at random, so that gateways with one view choose differently.
    fn choose_emptiest_node(
        &self,
        nodes: impl Iterator<Item = &'a Node>,
        rng: &mut impl Rng,
    ) -> Option<&'a Node> {
        nodes.min_by_key(|node| (self.get_load(node, 1), rng.random::<u32>()))
    }

    fn iter_spare_nodes(&self, volume: &Volume, site: SiteId) -> impl Iterator<Item = &'a Node> {
        self.sites[&site]
            .writable_nodes
            .iter()
            .copied()
            .filter(|node| {
                self.budget.can_rebalance_to(node)
                    && can_store(node, volume.get_stored_length())
                    && volume.slots.iter().all(|slot| slot.node != node.id)
            })
    }

    fn list_slot_sites(&self, volume: &Volume) -> Vec<Option<SiteId>> {
        let slots = volume.slots.iter();
        slots
            .map(|slot| get_site(self.topology, slot.node))
            .collect()
    }

    fn get_slot_count(&self, node: NodeId) -> usize {
        self.slot_counts.get(&node).copied().unwrap_or(0)
    }

    /// Returns a key that orders nodes by slots per byte of capacity, with `extra_count` more slots.
    fn get_load(&self, node: &Node, extra_count: usize) -> u64 {
        ((self.get_slot_count(node.id) + extra_count) as f64 / get_capacity(node)).to_bits()
    }

    fn get_deviation(&self, node: &Node) -> f64 {
        self.sites[&node.site].compute_deviation(node, self.get_slot_count(node.id))
    }
}

/// Returns the slots of `volume` that [are draining](crate::Slot::is_draining).
pub fn list_draining_slots(topology: &Topology, volume: &Volume) -> Vec<SlotIndex> {
    volume
        .iter_slots()
        .filter(|(_, slot)| slot.is_draining(topology))
        .map(|(index, _)| index)
        .collect()
}
