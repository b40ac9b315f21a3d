//! Depth-first enumeration of prefixes, with a hash table for the last two differences.
//!
//! Within a group, a prefix holds the lowest slots of the loss. The lowest is the *anchor*, and the
//! group's differences are the pairs (anchor, other slot). Pairs are sorted, so the pairs that can
//! extend a prefix are a contiguous range of columns.

use std::ops::{ControlFlow, Range};

use super::plan::Pass;
use super::table::Table;
use crate::Kernel;
use crate::kernel::LINE_LENGTH;
use crate::profile::MAX_SLOT_COUNT;

/// A set of slots, one bit each.
type SlotMask = u64;

/// Returns the slots of a loss that `passes` cover and whose differences are dependent.
pub(super) fn find_fatal_loss(
    kernel: Kernel,
    checks: &[Vec<u8>],
    groups: &[Vec<usize>],
    tolerance: usize,
    passes: &[Pass],
) -> Option<Vec<usize>> {
    let mut key_set = KeySet::new();
    let loss = passes.iter().find_map(|pass| {
        Search::new(kernel, checks, groups, tolerance, pass, &mut key_set)
            .visit_group(0, 0, 0)
            .break_value()
    })?;
    Some(
        (0..MAX_SLOT_COUNT)
            .filter(|slot| loss >> slot & 1 == 1)
            .collect(),
    )
}

/// A set of 16-bit keys that is cleared in amortized constant time.
struct KeySet {
    /// A key is present if its entry equals `generation`.
    generations: Box<[u8; 1 << 16]>,
    generation: u8,
}

impl KeySet {
    fn new() -> Self {
        Self {
            generations: Box::new([0; 1 << 16]),
            generation: 0,
        }
    }

    /// Leaves only the key 0, so that every zero column is reported as a duplicate.
    fn reset(&mut self) {
        if self.generation == u8::MAX {
            self.generations.fill(0);
            self.generation = 0;
        }
        self.generation += 1;
        self.generations[0] = self.generation;
    }

    /// Inserts `keys` up to the first that is already present, and returns its index.
    #[inline]
    fn insert_until_duplicate(&mut self, keys: &[u16]) -> Option<usize> {
        let (generations, generation) = (&mut *self.generations, self.generation);
        keys.iter().position(|&key| {
            std::mem::replace(&mut generations[usize::from(key)], generation) == generation
        })
    }
}

/// A group that has slots in the prefix.
struct PrefixGroup {
    difference_count: usize,
    /// For each anchor, the columns of its pairs.
    anchor_columns: Vec<Range<usize>>,
    /// The group's entry in `Search::candidates`, if the last two differences may be in it.
    candidate_index: Option<usize>,
}

/// The state of one [`Pass`].
struct Search<'a> {
    kernel: Kernel,
    tolerance: usize,
    prefix_groups: Vec<PrefixGroup>,
    /// The two slots of each column.
    pair_masks: Vec<SlotMask>,
    /// `tables[depth]` is the quotient by the first `depth` differences of the prefix.
    tables: Vec<Table>,
    /// The columns that can extend the current prefix.
    candidates: Vec<Range<usize>>,
    keys: Vec<[u16; LINE_LENGTH]>,
    key_set: &'a mut KeySet,
}

impl<'a> Search<'a> {
    fn new(
        kernel: Kernel,
        checks: &[Vec<u8>],
        groups: &[Vec<usize>],
        tolerance: usize,
        pass: &Pass,
        key_set: &'a mut KeySet,
    ) -> Self {
        let (mut pairs, mut prefix_groups, mut candidates) = (Vec::new(), Vec::new(), Vec::new());
        for (group, (slots, &slot_count)) in groups.iter().zip(&pass.prefix_shape).enumerate() {
            let is_candidate = pass.candidate_groups >> group & 1 == 1;
            if slot_count == 0 && !is_candidate {
                continue;
            }
            let first_column = pairs.len();
            let anchor_columns = append_pairs(slots, &mut pairs);
            if slot_count > 0 {
                prefix_groups.push(PrefixGroup {
                    difference_count: slot_count - 1,
                    anchor_columns,
                    candidate_index: is_candidate.then_some(candidates.len()),
                });
            }
            if is_candidate {
                candidates.push(first_column..pairs.len());
            }
        }
        let max_depth: usize = prefix_groups
            .iter()
            .map(|group| group.difference_count)
            .sum();
        Self {
            kernel,
            tolerance,
            prefix_groups,
            pair_masks: pairs
                .iter()
                .map(|[first, second]| 1 << first | 1 << second)
                .collect(),
            tables: vec![Table::new(checks, &pairs); max_depth + 1],
            candidates,
            keys: vec![[0; LINE_LENGTH]; pairs.len().div_ceil(LINE_LENGTH)],
            key_set,
        }
    }

    /// Enumerates the slots of `prefix_groups[group_index..]`.
    fn visit_group(
        &mut self,
        group_index: usize,
        depth: usize,
        prefix: SlotMask,
    ) -> ControlFlow<SlotMask> {
        let Some(group) = self.prefix_groups.get(group_index) else {
            return self.check_candidates(depth, prefix);
        };
        let difference_count = group.difference_count;
        for anchor in 0..group.anchor_columns.len() {
            let columns = self.prefix_groups[group_index].anchor_columns[anchor].clone();
            self.visit_columns(group_index, columns, difference_count, depth, prefix)?;
        }
        ControlFlow::Continue(())
    }

    /// Extends the prefix by every choice of `count` of `columns`, which share an anchor.
    fn visit_columns(
        &mut self,
        group_index: usize,
        columns: Range<usize>,
        count: usize,
        depth: usize,
        prefix: SlotMask,
    ) -> ControlFlow<SlotMask> {
        for column in columns.start..(columns.end + 1).saturating_sub(count) {
            let prefix = prefix | self.pair_masks[column];
            let (tables, outputs) = self.tables.split_at_mut(depth + 1);
            let Some(pivot) = tables[depth].find_pivot(column) else {
                return ControlFlow::Break(prefix);
            };
            tables[depth].eliminate_column(self.kernel, column, pivot, &mut outputs[0]);
            let later_columns = column + 1..columns.end;
            if count > 1 {
                self.visit_columns(group_index, later_columns, count - 1, depth + 1, prefix)?;
                continue;
            }
            if let Some(index) = self.prefix_groups[group_index].candidate_index {
                self.candidates[index] = later_columns;
            }
            self.visit_group(group_index + 1, depth + 1, prefix)?;
        }
        ControlFlow::Continue(())
    }

    /// Looks for one or two candidates that complete `prefix` to a fatal loss.
    fn check_candidates(&mut self, depth: usize, prefix: SlotMask) -> ControlFlow<SlotMask> {
        self.tables[depth].compute_keys(self.kernel, &mut self.keys);
        self.key_set.reset();
        let keys = self.keys.as_flattened();
        for columns in &self.candidates {
            let mut start = columns.start;
            while let Some(index) = self
                .key_set
                .insert_until_duplicate(&keys[start..columns.end])
            {
                self.check_duplicate(&self.tables[depth], start + index, prefix)?;
                start += index + 1;
            }
        }
        ControlFlow::Continue(())
    }

    /// Compares `column` in full with zero and with the earlier candidates that have its key.
    #[inline(never)]
    fn check_duplicate(
        &self,
        table: &Table,
        column: usize,
        prefix: SlotMask,
    ) -> ControlFlow<SlotMask> {
        let extended = prefix | self.pair_masks[column];
        if table.find_pivot(column).is_none() {
            return ControlFlow::Break(extended);
        }
        let keys = self.keys.as_flattened();
        for other in (0..column).filter(|&other| keys[other] == keys[column]) {
            let loss = extended | self.pair_masks[other];
            if self
                .candidates
                .iter()
                .any(|columns| columns.contains(&other))
                && loss.count_ones() as usize <= self.tolerance
                && table.are_dependent(column, other)
            {
                return ControlFlow::Break(loss);
            }
        }
        ControlFlow::Continue(())
    }
}

/// Appends every pair of `slots` to `pairs`, and returns the range of indices for each anchor.
fn append_pairs(slots: &[usize], pairs: &mut Vec<[usize; 2]>) -> Vec<Range<usize>> {
    let append_anchor = |(index, &anchor): (usize, &usize)| {
        let start = pairs.len();
        pairs.extend(slots[index + 1..].iter().map(|&slot| [anchor, slot]));
        start..pairs.len()
    };
    slots.iter().enumerate().map(append_anchor).collect()
}
