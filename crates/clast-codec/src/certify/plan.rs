//! Chooses the prefixes that the search enumerates.
//!
//! The *shape* of a loss is its number of slots in each group: 0, or at least 2. A superset of a
//! fatal loss is fatal, so only shapes that cannot grow within the tolerance are searched. Removing
//! two differences from a shape gives the shape of a prefix. There are several ways to do that, and
//! many shapes can share one prefix, so each shape takes the way that adds the least work.
//!
//! A prefix usually leaves more checks than the hash table needs. Each spare check allows one extra
//! slot in the prefix, so a pass enumerates larger *blocks* that cover the prefixes of its shape.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;

use super::cover::build_cover;
use crate::Layout;
use crate::profile::count_subsets;

/// The fixed cost of visiting a prefix, in units of the cost of hashing one column.
const PREFIX_COST: u64 = 200;
/// Blocks leave at least this many checks, so that few columns are parallel by chance. They also leave
/// a third of the cross groups' checks, which are zero in most columns.
const MIN_REMAINING_CHECKS: usize = 3;
/// Bounds the recursion that decides whether a dependent superset contains a fatal loss.
const MAX_EXTRA_SLOTS: usize = 4;

/// The work of certifying any matrix of one layout.
pub(super) struct Plan {
    /// The two slots of each column, sorted.
    pub pairs: Vec<[usize; 2]>,
    pub passes: Vec<Pass>,
}

/// An enumeration of prefixes that have one block from each level.
pub(super) struct Pass {
    pub levels: Vec<Level>,
    /// The columns of the other groups that the last two differences may be in.
    pub candidates: Vec<usize>,
    /// The number of slots that the last two differences may add.
    pub max_added_slots: usize,
}

/// The blocks of one group.
pub(super) struct Level {
    pub blocks: Arc<[Block]>,
    /// Whether the last two differences may be in this group.
    pub has_candidates: bool,
}

/// Some slots of one group. The lowest is the anchor.
pub(super) struct Block {
    /// The pairs of the anchor and each other slot of the block.
    pub columns: Vec<usize>,
    /// The pairs of the anchor and each slot of the group outside the block.
    pub candidates: Vec<usize>,
}

impl Plan {
    /// Returns the plan that covers every tolerated loss or, given `changed_slot`, every tolerated
    /// loss that involves its group but not the slot itself. Plans are cached for the process.
    pub(super) fn get_or_build(layout: Layout, changed_slot: Option<usize>) -> Arc<Self> {
        type Cache = HashMap<(Layout, Option<usize>), Arc<Plan>>;
        static CACHE: LazyLock<Mutex<Cache>> = LazyLock::new(Mutex::default);
        let build_plan = || Arc::new(Planner::new(layout, changed_slot).build_plan());
        CACHE
            .lock()
            .entry((layout, changed_slot))
            .or_insert_with(build_plan)
            .clone()
    }
}

struct Planner {
    layout: Layout,
    /// The slots of each group that a loss may contain.
    groups: Vec<Vec<usize>>,
    required_group: Option<usize>,
    pairs: Vec<[usize; 2]>,
    /// For each prefix shape, the groups that the last two differences may be in, one bit each.
    passes: BTreeMap<Vec<usize>, u64>,
    /// Blocks by group, covered slot count and block size.
    covers: BTreeMap<[usize; 3], Arc<[Block]>>,
}

impl Planner {
    fn new(layout: Layout, changed_slot: Option<usize>) -> Self {
        let groups: Vec<Vec<usize>> = (0..layout.group_count())
            .map(|group| {
                layout
                    .group_slots(group)
                    .filter(|&slot| Some(slot) != changed_slot)
                    .collect()
            })
            .collect();
        let mut pairs = Vec::new();
        for slots in &groups {
            for (index, &first) in slots.iter().enumerate() {
                pairs.extend(slots[index + 1..].iter().map(|&second| [first, second]));
            }
        }
        let required_group = changed_slot.map(|slot| layout.group_of(slot));
        Self {
            layout,
            groups,
            required_group,
            pairs,
            passes: BTreeMap::new(),
            covers: BTreeMap::new(),
        }
    }

    fn build_plan(mut self) -> Plan {
        self.enumerate_shapes(&mut Vec::new(), self.layout.tolerance());
        let mut passes: Vec<Pass> = std::mem::take(&mut self.passes)
            .into_iter()
            .map(|(shape, groups)| self.build_pass(&shape, groups))
            .collect();
        // Losses in few groups are both the cheapest to search and the most likely to be fatal.
        passes.sort_by_key(|pass| {
            pass.levels
                .iter()
                .map(|level| level.blocks.len())
                .product::<usize>()
        });
        Plan {
            pairs: self.pairs,
            passes,
        }
    }

    fn enumerate_shapes(&mut self, shape: &mut Vec<usize>, remaining: usize) {
        if let Some(group_size) = self.groups.get(shape.len()).map(Vec::len) {
            let is_optional = self.required_group != Some(shape.len());
            for count in (2..=group_size.min(remaining)).chain(is_optional.then_some(0)) {
                shape.push(count);
                self.enumerate_shapes(shape, remaining - count);
                shape.pop();
            }
            return;
        }
        let can_grow = shape
            .iter()
            .zip(self.groups.iter().map(Vec::len))
            .any(|(&count, size)| (count + 1).max(2) <= size.min(count + remaining));
        if !can_grow {
            self.cover_shape(shape);
        }
    }

    fn cover_shape(&mut self, shape: &[usize]) {
        let mut options = Vec::new();
        for (first_group, reduced) in list_reductions(shape) {
            if reduced.iter().all(|&count| count == 0) {
                options.push((reduced.clone(), 1 << first_group));
            }
            for (second_group, prefix) in
                list_reductions(&reduced).filter(|(group, _)| *group >= first_group)
            {
                options.push((prefix, 1 << first_group | 1 << second_group));
            }
        }
        let cheapest = options
            .into_iter()
            .min_by_key(|(prefix, groups)| self.estimate_added_cost(prefix, *groups));
        if let Some((prefix, groups)) = cheapest {
            *self.passes.entry(prefix).or_default() |= groups;
        }
    }

    fn estimate_added_cost(&mut self, prefix_shape: &[usize], candidate_groups: u64) -> u64 {
        let (mut cost, added_groups) = match self.passes.get(prefix_shape) {
            Some(planned_groups) => (0, candidate_groups & !planned_groups),
            None => (PREFIX_COST, candidate_groups),
        };
        for (group, (&count, slots)) in prefix_shape.iter().zip(&self.groups).enumerate() {
            if added_groups >> group & 1 == 1 {
                cost += count_subsets(slots.len() - count, if count == 0 { 2 } else { 1 });
            }
        }
        self.choose_covers(prefix_shape)
            .into_iter()
            .fold(cost, |cost, key| cost * self.get_cover(key).len() as u64)
    }

    fn build_pass(&mut self, prefix_shape: &[usize], candidate_groups: u64) -> Pass {
        let has_candidates = |group: usize| candidate_groups >> group & 1 == 1;
        let levels = self
            .choose_covers(prefix_shape)
            .into_iter()
            .map(|key @ [group, ..]| Level {
                blocks: self.get_cover(key).clone(),
                has_candidates: has_candidates(group),
            })
            .collect();
        let find_first_column = |group| {
            self.pairs
                .partition_point(|pair| self.layout.group_of(pair[0]) < group)
        };
        let candidates = (0..self.groups.len())
            .filter(|&group| prefix_shape[group] == 0 && has_candidates(group))
            .flat_map(|group| find_first_column(group)..find_first_column(group + 1))
            .collect();
        Pass {
            levels,
            candidates,
            max_added_slots: self.layout.tolerance() - prefix_shape.iter().sum::<usize>(),
        }
    }

    /// Returns a key of `covers` for each group of the prefix. Each extra slot goes to the group
    /// whose block count it reduces by the largest factor.
    fn choose_covers(&mut self, prefix_shape: &[usize]) -> Vec<[usize; 3]> {
        let groups = (0..prefix_shape.len()).filter(|&group| prefix_shape[group] > 0);
        let mut keys =
            Vec::from_iter(groups.map(|group| [group, prefix_shape[group], prefix_shape[group]]));
        let difference_count = prefix_shape.iter().sum::<usize>() - keys.len();
        let check_count = self.layout.slot_count() - self.groups.len() - self.layout.symbol_count();
        let remaining_count = MIN_REMAINING_CHECKS + self.layout.cross_group_count() / 3;
        for _ in 0..check_count
            .saturating_sub(difference_count + remaining_count)
            .min(MAX_EXTRA_SLOTS)
        {
            let best_key = keys.iter_mut().min_by_key(|&&mut [group, count, size]| {
                1000 * self.get_cover([group, count, size + 1]).len()
                    / self.get_cover([group, count, size]).len()
            });
            if let Some([_, _, size]) = best_key {
                *size += 1;
            }
        }
        keys
    }

    fn get_cover(&mut self, key @ [group, count, size]: [usize; 3]) -> &Arc<[Block]> {
        self.covers.entry(key).or_insert_with(|| {
            let slots = &self.groups[group];
            let masks = build_cover(slots.len(), count, size.min(slots.len()));
            masks
                .into_iter()
                .map(|mask| build_block(&self.pairs, slots, mask))
                .collect()
        })
    }
}

/// Builds the block of the elements of `slots` whose indices are set in `mask`.
fn build_block(pairs: &[[usize; 2]], slots: &[usize], mask: usize) -> Block {
    let anchor = mask.trailing_zeros() as usize;
    let [columns, candidates] = [1, 0].map(|bit| {
        (0..slots.len())
            .filter(|&index| index != anchor && mask >> index & 1 == bit)
            .map(|index| {
                pairs.partition_point(|&pair| {
                    pair < [slots[index.min(anchor)], slots[index.max(anchor)]]
                })
            })
            .collect()
    });
    Block {
        columns,
        candidates,
    }
}

/// Lists each nonempty group with the shape that has one difference fewer in that group.
fn list_reductions(shape: &[usize]) -> impl Iterator<Item = (usize, Vec<usize>)> {
    (0..shape.len())
        .filter(|&group| shape[group] > 0)
        .map(|group| {
            let mut reduced = shape.to_vec();
            reduced[group] = if shape[group] == 2 {
                0
            } else {
                shape[group] - 1
            };
            (group, reduced)
        })
}
