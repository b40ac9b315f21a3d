//! Plans recode chains: which helpers take part, in what order, and with which weights.
//!
//! The helpers are those of the cheapest local checks, or else the cheapest independent rows.
//!
//! Each target is a weighted sum of the helpers' fragments. After hop `j`, the chain must carry
//! every target's partial sum over the first `j` helpers, but only a basis of those partial sums
//! is sent. When a group has lost `m` slots, its survivors span all but `m - 1` of its dimensions,
//! so the partial sums over helpers outside the group have rank `m - 1`. That is all that crosses
//! sites. Within a site, `hops` avoids sending those rows from helper to helper.

use std::collections::BTreeMap;
use std::ops::Range;

use clast_codec::{Layout, Profile, SlotSet, solve_weights};

use super::helper_order::{Helper, find_path, sort_by_cost};
use super::hops::{Hop, build_hops, rotate_sites};
use super::local_checks::{LocalRepair, find_local_repair};
use super::{ChainConstraints, Target, get_site};
use crate::{
    Membership, Node, NodeId, RangeSet, Slot, SlotIndex, SlotState, Topology, Volume, VolumeId,
};

/// Bounds the search for a set of helpers that can be ordered without an excluded edge.
const MAX_HELPER_SET_COUNT: usize = 256;

/// A sequence of helpers. The last one sends its output `i` to target `i`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chain {
    /// The helpers in transmission order.
    pub hops: Vec<Hop>,
    /// The slots that the chain produces.
    pub targets: Vec<Target>,
}

impl Chain {
    /// Returns the number of fragments sent between nodes for each chunk.
    pub fn count_transferred_fragments(&self) -> usize {
        self.count_fragments(|sender, receiver| sender != receiver)
    }

    /// Returns the number of fragments sent between sites for each chunk.
    pub fn count_cross_site_fragments(&self, topology: &Topology) -> usize {
        self.count_fragments(|sender, receiver| {
            get_site(topology, sender) != get_site(topology, receiver)
        })
    }

    /// Iterates over each sender, its receiver, and the number of fragments sent for each chunk.
    pub fn iter_edges(&self) -> impl Iterator<Item = (NodeId, NodeId, usize)> {
        let relays = self.hops.iter().enumerate().filter_map(|(index, hop)| {
            let receiver = self.hops[index + 1..].iter().find(|hop| !hop.is_source())?;
            Some((hop.node, receiver.node, hop.weights.len().max(1)))
        });
        let deliveries = self
            .targets
            .iter()
            .filter_map(|target| Some((self.hops.last()?.node, target.node, 1)));
        relays.chain(deliveries)
    }

    fn count_fragments(&self, is_counted: impl Fn(NodeId, NodeId) -> bool) -> usize {
        self.iter_edges()
            .filter(|&(sender, receiver, _)| is_counted(sender, receiver))
            .map(|(_, _, fragment_count)| fragment_count)
            .sum()
    }
}

/// The chains that produce all targets over one range of a volume.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RangePlan {
    /// The range of record space in which the chains are valid.
    pub range: Range<u64>,
    /// Independent chains. Each target is in exactly one.
    pub chains: Vec<Chain>,
}

/// The usable helpers do not span a target's row.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the {helper_count} usable slots of volume {volume} do not span the row of slot {slot} in range {range:?}"
)]
pub struct UnrepairableRange {
    /// The volume.
    pub volume: VolumeId,
    /// The first target that cannot be produced.
    pub slot: SlotIndex,
    /// The affected range of record space.
    pub range: Range<u64>,
    /// The number of slots that are available, undamaged and not excluded in `range`.
    pub helper_count: usize,
}

/// The state from which chains are planned.
#[derive(Clone, Copy)]
pub struct ChainPlanner<'a> {
    /// The cluster's code profile.
    pub profile: Profile,
    /// The nodes and their liveness.
    pub topology: &'a Topology,
    /// The volume under repair. Only its committed slots are helpers, never its transfers (I5).
    pub volume: &'a Volume,
    /// What the chains must avoid.
    pub constraints: &'a ChainConstraints,
}

impl ChainPlanner<'_> {
    /// Plans `targets` over the longest prefix of `range` in which no damaged range starts or
    /// ends. Call it again from the end of that prefix for the rest.
    ///
    /// A target whose row its old holder can still supply is copied from there. The other targets
    /// share one chain per local check. Those that no check restores join the chain of their group.
    pub fn plan_range(
        &self,
        targets: &[Target],
        range: Range<u64>,
    ) -> Result<RangePlan, UnrepairableRange> {
        let range = range.start..self.find_damage_boundary(&range);
        let helpers = self.list_helpers(&range);
        let mut chains = Vec::new();
        let (layout, mut recoded_targets) = (self.get_layout(), BTreeMap::<SlotSet, Vec<_>>::new());
        for target in targets {
            match self.plan_copy(target, &helpers) {
                Some(chain) => chains.push(chain),
                None => {
                    let group = layout
                        .group_slots(layout.group_of(target.slot.as_usize()))
                        .collect();
                    let check = self
                        .find_local_repair(&helpers, target)
                        .map_or(group, |repair| repair.check);
                    recoded_targets.entry(check).or_default().push(target);
                }
            }
        }
        for check_targets in recoded_targets.values() {
            chains.push(self.plan_cheapest_chain(check_targets, helpers.clone(), &range)?);
        }
        Ok(RangePlan { range, chains })
    }

    pub(super) fn check_slot(&self, slot: SlotIndex) -> Result<(), UnrepairableRange> {
        if self.volume.get_stored_length() == 0 {
            return Ok(());
        }
        // No slot is damaged in an empty range.
        let (row, helpers) = (
            self.volume.matrix.row(slot.as_usize()),
            self.list_helpers(&(0..0)),
        );
        self.solve_row(slot, row, &helpers, &(0..self.volume.committed_length))
            .map(drop)
    }

    pub(super) fn get_layout(&self) -> Layout {
        self.volume.get_layout(self.profile)
    }

    fn find_local_repair(&self, helpers: &[Helper], target: &Target) -> Option<LocalRepair> {
        find_local_repair(
            self.get_layout(),
            self.topology,
            self.volume,
            helpers,
            target,
        )
    }

    /// Returns the helpers of all `targets`, if local checks restore each of them.
    fn find_local_helpers(&self, helpers: &[Helper], targets: &[&Target]) -> Option<SlotSet> {
        targets.iter().try_fold(SlotSet::EMPTY, |union, target| {
            Some(union | self.find_local_repair(helpers, target)?.helper_slots)
        })
    }

    fn iter_damage(&self, slot: SlotIndex) -> impl Iterator<Item = &RangeSet> {
        let committed = &self.volume.slots[slot.as_usize()].damaged;
        std::iter::once(committed).chain(self.constraints.ranges.get(&slot))
    }

    /// Returns the first edge of a damaged range after `range.start`, or `range.end`.
    pub(super) fn find_damage_boundary(&self, range: &Range<u64>) -> u64 {
        self.volume
            .iter_slots()
            .flat_map(|(slot, _)| self.iter_damage(slot))
            .flat_map(RangeSet::iter)
            .flat_map(|damaged| [damaged.start, damaged.end])
            .filter(|&boundary| boundary > range.start)
            .fold(range.end, u64::min)
    }

    pub(super) fn list_helpers(&self, range: &Range<u64>) -> Vec<Helper> {
        let layout = self.get_layout();
        self.volume
            .iter_slots()
            .filter(|&(index, slot)| {
                is_usable(self.topology, slot)
                    && !self.constraints.helpers.contains(&slot.node)
                    && !self
                        .iter_damage(index)
                        .any(|damaged| damaged.overlaps(range))
            })
            .filter_map(|(index, slot)| {
                let node = self.topology.get_node(slot.node)?;
                Some(Helper {
                    slot: index,
                    group: layout.group_of(index.as_usize()),
                    cross_group: layout.cross_group_of(index.as_usize()),
                    node: node.id,
                    site: node.site,
                    is_quarantined: node.quarantined,
                })
            })
            .collect()
    }

    fn plan_copy(&self, target: &Target, helpers: &[Helper]) -> Option<Chain> {
        let holder = helpers
            .iter()
            .find(|helper| helper.slot == target.slot && !helper.is_quarantined)?;
        let is_same_row = self.volume.matrix.row(target.slot.as_usize()) == target.row;
        (is_same_row && self.constraints.allows_edge(holder.node, target.node)).then(|| Chain {
            hops: build_hops(&[*holder], &[vec![1]], 0),
            targets: vec![target.clone()],
        })
    }

    fn plan_cheapest_chain(
        &self,
        targets: &[&Target],
        mut candidates: Vec<Helper>,
        range: &Range<u64>,
    ) -> Result<Chain, UnrepairableRange> {
        let layout = self.get_layout();
        sort_by_cost(layout, self.topology, &mut candidates, targets);
        let chain = self.plan_chain(targets, candidates.clone(), range)?;
        let group = layout.group_of(targets[0].slot.as_usize());
        let neighbours = candidates.iter().filter(|helper| helper.group == group);
        if neighbours.count() + targets.len() >= layout.group_slots(group).len() {
            // The group's check then saves one row in transit, and it needs every neighbour.
            return Ok(chain);
        }
        if self.find_local_helpers(&candidates, targets).is_some() {
            return Ok(chain);
        }
        // The group's disks also serve its degraded reads, so they supply only the rank that the
        // other sites of the chain lack.
        let sites = Vec::from_iter(
            chain
                .hops
                .iter()
                .map(|hop| get_site(self.topology, hop.node)),
        );
        candidates.sort_by_key(|helper| {
            let adds_site = !sites.contains(&Some(helper.site));
            (helper.is_quarantined, adds_site, helper.group == group)
        });
        let alternative = self.plan_chain(targets, candidates, range).ok();
        let adds_no_traffic = |alternative: &Chain| {
            alternative.count_transferred_fragments() <= chain.count_transferred_fragments()
                && alternative.count_cross_site_fragments(self.topology)
                    <= chain.count_cross_site_fragments(self.topology)
        };
        Ok(alternative.filter(adds_no_traffic).unwrap_or(chain))
    }

    /// Plans one chain through local checks, or else from the earliest of `candidates` that span `targets`.
    fn plan_chain(
        &self,
        targets: &[&Target],
        candidates: Vec<Helper>,
        range: &Range<u64>,
    ) -> Result<Chain, UnrepairableRange> {
        let solve_targets = |helpers: &[Helper]| -> Result<Vec<_>, _> {
            targets
                .iter()
                .map(|target| self.solve_row(target.slot, &target.row, helpers, range))
                .collect()
        };
        solve_targets(&candidates)?;
        let error = UnrepairableRange {
            volume: self.volume.id,
            slot: targets[0].slot,
            range: range.clone(),
            helper_count: candidates.len(),
        };
        // The helper with the most excluded edges is omitted first. It may be an honest node that
        // the chain needs, so the search backtracks.
        let mut candidate_sets = vec![candidates];
        for _ in 0..MAX_HELPER_SET_COUNT {
            let Some(mut candidates) = candidate_sets.pop() else {
                break;
            };
            // The others stay behind them, because a salvaged file need not satisfy the checks of its slot.
            if let Some(slots) = self.find_local_helpers(&candidates, targets) {
                candidates.sort_by_key(|helper| !slots.contains(helper.slot.as_usize()));
            }
            let Ok(weights) = solve_targets(&candidates) else {
                continue;
            };
            let mut helpers: Vec<_> = (0..candidates.len())
                .filter(|&index| weights.iter().any(|row| row[index] != 0))
                .map(|index| candidates[index])
                .collect();
            if let Some(path) = find_path(self.topology, &helpers, targets, self.constraints) {
                let build_chain = |path: &[Helper], max_input_count| {
                    Ok(Chain {
                        hops: build_hops(path, &solve_targets(path)?, max_input_count),
                        targets: targets.iter().copied().cloned().collect(),
                    })
                };
                // Sources give no hop more than half of the rows that decoding needs (I4).
                let max_input_count = self.profile.symbol_count() / 2;
                let rotated = rotate_sites(&path, range.start);
                let chain = build_chain(&rotated, max_input_count)?;
                return if self.allows_sources(&chain) {
                    Ok(chain)
                } else {
                    build_chain(&path, 0)
                };
            }
            helpers.retain(|helper| self.constraints.count_edges(helper.node) > 0);
            helpers.sort_by_cached_key(|helper| self.constraints.count_edges(helper.node));
            candidate_sets.extend(helpers.iter().map(|omitted| {
                candidates
                    .iter()
                    .copied()
                    .filter(|helper| helper != omitted)
                    .collect()
            }));
        }
        Err(error)
    }

    fn allows_sources(&self, chain: &Chain) -> bool {
        let is_allowed = |(sender, receiver, _)| self.constraints.allows_edge(sender, receiver);
        !self.constraints.excludes_sources && chain.iter_edges().all(is_allowed)
    }

    fn solve_row(
        &self,
        slot: SlotIndex,
        row: &[u8],
        helpers: &[Helper],
        range: &Range<u64>,
    ) -> Result<Vec<u8>, UnrepairableRange> {
        let helper_rows: Vec<_> = helpers
            .iter()
            .map(|helper| self.volume.matrix.row(helper.slot.as_usize()))
            .collect();
        solve_weights(&helper_rows, row).ok_or_else(|| UnrepairableRange {
            volume: self.volume.id,
            slot,
            range: range.clone(),
            helper_count: helpers.len(),
        })
    }
}

/// Returns whether reads and repairs can use `slot`. That includes a quarantined holder, because
/// quarantine must not make a volume unrepairable, and whatever it contributes is verified.
pub fn is_usable(topology: &Topology, slot: &Slot) -> bool {
    let is_reachable =
        |node: &Node| node.is_file_up(slot.generation) && node.membership != Membership::Removed;
    slot.is_available(topology)
        || (slot.state == SlotState::Active
            && topology.get_node(slot.node).is_some_and(is_reachable))
}
