//! Chooses the prefixes that the search enumerates.
//!
//! The *shape* of a loss is its number of slots in each group: 0, or at least 2. A superset of a
//! fatal loss is fatal, so only shapes that cannot grow within the tolerance are searched. Removing
//! two differences from a shape gives the shape of a prefix. There are several ways to do that, and
//! many shapes can share one prefix, so each shape takes the way that adds the least work.

use std::collections::BTreeMap;

use crate::profile::count_subsets;

/// The fixed cost of visiting a prefix, in units of the cost of hashing one column.
const PREFIX_COST: u64 = 60;

/// An enumeration of all prefixes of one shape.
pub(super) struct Pass {
    /// The number of prefix slots in each group.
    pub prefix_shape: Vec<usize>,
    /// Bit `g` is set if one of the last two differences may be in group `g`.
    pub candidate_groups: u64,
}

/// Plans passes that cover every loss of at most `tolerance` slots that involves `required_group`.
pub(super) fn plan_passes(
    group_sizes: &[usize],
    tolerance: usize,
    required_group: Option<usize>,
) -> Vec<Pass> {
    let mut planner = Planner {
        group_sizes,
        required_group,
        passes: BTreeMap::new(),
    };
    planner.enumerate_shapes(&mut Vec::new(), tolerance);
    planner
        .passes
        .into_iter()
        .map(|(prefix_shape, candidate_groups)| Pass {
            prefix_shape,
            candidate_groups,
        })
        .collect()
}

struct Planner<'a> {
    group_sizes: &'a [usize],
    required_group: Option<usize>,
    /// Candidate groups by prefix shape.
    passes: BTreeMap<Vec<usize>, u64>,
}

impl Planner<'_> {
    fn enumerate_shapes(&mut self, shape: &mut Vec<usize>, remaining: usize) {
        if let Some(&group_size) = self.group_sizes.get(shape.len()) {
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
            .zip(self.group_sizes)
            .any(|(&count, &size)| (count + 1).max(2) <= size.min(count + remaining));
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

    fn estimate_added_cost(&self, prefix_shape: &[usize], candidate_groups: u64) -> u64 {
        let (mut cost, added_groups) = match self.passes.get(prefix_shape) {
            Some(planned_groups) => (0, candidate_groups & !planned_groups),
            None => (PREFIX_COST, candidate_groups),
        };
        let mut prefix_count = 1;
        for (group, (&count, &size)) in prefix_shape.iter().zip(self.group_sizes).enumerate() {
            prefix_count *= count_subsets(size, count);
            if added_groups >> group & 1 == 1 {
                cost += if count == 0 {
                    count_subsets(size, 2)
                } else {
                    (size - count) as u64
                };
            }
        }
        prefix_count * cost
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
