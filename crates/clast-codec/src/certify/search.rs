//! Depth-first enumeration of prefixes, with a hash table for the last two differences.

use std::ops::{BitOr, ControlFlow};

use arrayvec::ArrayVec;

use super::plan::{Level, Plan};
use super::superset::{SlotMask, check_superset};
use super::table::Table;
use crate::kernel::LINE_LENGTH;
use crate::profile::MAX_SLOT_COUNT;
use crate::{Kernel, Layout, SlotSet};

/// Returns the slots of a fatal loss, if `plan` covers one.
pub(super) fn find_fatal_loss(
    kernel: Kernel,
    layout: Layout,
    checks: &[Vec<u8>],
    plan: &Plan,
) -> Option<Vec<usize>> {
    let mut search = Search {
        kernel,
        layout,
        checks,
        pair_masks: plan
            .pairs
            .iter()
            .map(|[first, second]| 1 << first | 1 << second)
            .collect(),
        tables: vec![Table::new(checks, &plan.pairs); checks.len() + 1],
        pivots: vec![(0, 0); checks.len()],
        candidates: Vec::new(),
        max_added_slots: 0,
        keys: vec![[0; LINE_LENGTH]; plan.pairs.len().div_ceil(LINE_LENGTH)],
        key_set: KeySet::new(),
    };
    plan.passes.iter().find_map(|pass| {
        search.candidates.clone_from(&pass.candidates);
        search.max_added_slots = pass.max_added_slots;
        search
            .visit_levels(&pass.levels, Prefix::default())
            .break_value()
    })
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
    fn insert_until_duplicate(&mut self, mut keys: impl Iterator<Item = u16>) -> Option<usize> {
        let (generations, generation) = (&mut *self.generations, self.generation);
        keys.position(|key| {
            std::mem::replace(&mut generations[usize::from(key)], generation) == generation
        })
    }
}

#[derive(Clone, Copy, Default)]
struct Prefix {
    slots: SlotMask,
    /// The rank of the slots' differences.
    rank: usize,
    /// Whether some codeword lies within `slots`.
    is_dependent: bool,
}

/// Every method breaks with the slots of a fatal loss.
struct Search<'a> {
    kernel: Kernel,
    layout: Layout,
    checks: &'a [Vec<u8>],
    /// The two slots of each column.
    pair_masks: Vec<SlotMask>,
    /// `tables[rank]` is the quotient by the current prefix of that rank.
    tables: Vec<Table>,
    /// The column and the row of `tables[rank]` whose elimination gave `tables[rank + 1]`.
    pivots: Vec<(usize, usize)>,
    /// The columns that can extend the current prefix.
    candidates: Vec<usize>,
    max_added_slots: usize,
    keys: Vec<[u16; LINE_LENGTH]>,
    key_set: KeySet,
}

impl Search<'_> {
    /// Extends `prefix` by every choice of one block per level.
    fn visit_levels(&mut self, levels: &[Level], prefix: Prefix) -> ControlFlow<Vec<usize>> {
        let Some((level, later_levels)) = levels.split_first() else {
            return self.check_candidates(prefix);
        };
        let candidate_count = self.candidates.len();
        for block in level.blocks.iter() {
            let extended = block
                .columns
                .iter()
                .try_fold(prefix, |prefix, &column| self.add_column(prefix, column))?;
            if level.has_candidates {
                self.candidates.extend(&block.candidates);
            }
            self.visit_levels(later_levels, extended)?;
            self.candidates.truncate(candidate_count);
        }
        ControlFlow::Continue(())
    }

    #[inline]
    fn add_column(&mut self, mut prefix: Prefix, column: usize) -> ControlFlow<Vec<usize>, Prefix> {
        prefix.slots |= self.pair_masks[column];
        let (tables, outputs) = self.tables.split_at_mut(prefix.rank + 1);
        let table = &tables[prefix.rank];
        match table.find_pivot(column) {
            Some(pivot) => {
                table.eliminate_column(self.kernel, column, pivot, &mut outputs[0]);
                self.pivots[prefix.rank] = (column, pivot);
                prefix.rank += 1;
            }
            None => {
                self.check_dependency(prefix, &[(column, 1)])?;
                prefix.is_dependent = true;
            }
        }
        ControlFlow::Continue(prefix)
    }

    /// Looks for one or two candidates that are dependent modulo `prefix`.
    fn check_candidates(&mut self, prefix: Prefix) -> ControlFlow<Vec<usize>> {
        self.tables[prefix.rank].compute_keys(self.kernel, &mut self.keys);
        self.key_set.reset();
        let keys = self.keys.as_flattened();
        let mut start = 0;
        while let Some(offset) = self
            .key_set
            .insert_until_duplicate(self.candidates[start..].iter().map(|&column| keys[column]))
        {
            let index = start + offset;
            self.check_duplicate(prefix, self.candidates[index], &self.candidates[..index])?;
            start = index + 1;
        }
        ControlFlow::Continue(())
    }

    /// Compares `column` in full with zero and with the `earlier` candidates that have its key.
    ///
    /// A zero column is also dependent together with a nonzero one, but no codeword involves the latter.
    #[inline(never)]
    fn check_duplicate(
        &self,
        prefix: Prefix,
        column: usize,
        earlier: &[usize],
    ) -> ControlFlow<Vec<usize>> {
        let (table, keys) = (&self.tables[prefix.rank], self.keys.as_flattened());
        let pivot = table.find_pivot(column);
        if pivot.is_none() {
            self.check_dependency(prefix, &[(column, 1)])?;
        }
        for &other in earlier.iter().filter(|&&other| keys[other] == keys[column]) {
            let added = (self.pair_masks[column] | self.pair_masks[other]) & !prefix.slots;
            if added.count_ones() as usize > self.max_added_slots {
                continue;
            }
            if let Some(pivot) = pivot {
                if let Some(ratio @ 1..) = table.find_ratio(column, pivot, other) {
                    self.check_dependency(prefix, &[(column, ratio), (other, 1)])?;
                }
            } else if table.find_pivot(other).is_none() {
                check_superset(self.layout, self.checks, prefix.slots | added)?;
            }
        }
        ControlFlow::Continue(())
    }

    /// Decides the only dependency modulo `prefix` among the columns of `terms`, which are pairs of
    /// a column and its weight. If `prefix` is independent, back substitution gives the only codeword.
    fn check_dependency(&self, prefix: Prefix, terms: &[(usize, u8)]) -> ControlFlow<Vec<usize>> {
        if prefix.is_dependent {
            let masks = terms.iter().map(|&(column, _)| self.pair_masks[column]);
            return check_superset(
                self.layout,
                self.checks,
                masks.fold(prefix.slots, BitOr::bitor),
            );
        }
        let mut terms = ArrayVec::<_, MAX_SLOT_COUNT>::from_iter(terms.iter().copied());
        for (table, &(column, row)) in self.tables.iter().zip(&self.pivots[..prefix.rank]).rev() {
            terms.push((column, table.solve_weight(column, row, &terms)));
        }
        let (mut codeword, mut slots) = ([0; MAX_SLOT_COUNT], SlotSet::EMPTY);
        for (column, weight) in terms {
            for slot in SlotSet(self.pair_masks[column]).iter() {
                codeword[slot] ^= weight;
                slots.insert(slot);
            }
        }
        let support = slots.iter().filter(|&slot| codeword[slot] != 0);
        if support.clone().count() <= self.layout.tolerance() {
            return ControlFlow::Break(support.collect());
        }
        ControlFlow::Continue(())
    }
}
