//! Plans a range in which the helpers span only some of the targets.

use std::ops::Range;

use super::{Chain, ChainPlanner, Hop, RangePlan, Target, UnrepairableRange, is_usable};
use crate::{RetainedFile, Slot, SlotIndex};

/// The chains for those targets that can be produced over one range.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PartialPlan {
    /// The range and its chains.
    pub plan: RangePlan,
    /// The slots whose hop reads a retained file, with that file.
    pub substitutions: Vec<(SlotIndex, Slot)>,
    /// The targets that are in no chain.
    pub omitted_slots: Vec<SlotIndex>,
}

impl From<RangePlan> for PartialPlan {
    fn from(plan: RangePlan) -> Self {
        Self {
            plan,
            substitutions: Vec::new(),
            omitted_slots: Vec::new(),
        }
    }
}

impl ChainPlanner<'_> {
    /// Like [`Self::plan_range`], but a target that damage makes unrepairable is copied from one of
    /// `retained_files`, whose ranges must have passed an audit (I5), or else omitted.
    ///
    /// Fails if the helpers would not suffice even without damage. The whole rest of the slot would
    /// be omitted then, so the transfer waits for them instead.
    pub fn plan_partial_range(
        &self,
        targets: &[Target],
        mut range: Range<u64>,
        retained_files: &[RetainedFile],
    ) -> Result<PartialPlan, UnrepairableRange> {
        let retained_ranges = retained_files.iter().flat_map(|file| file.ranges.iter());
        range.end = retained_ranges
            .flat_map(|retained| [retained.start, retained.end])
            .filter(|&edge| edge > range.start)
            .fold(range.end, u64::min);
        let (mut spanned, mut unspanned) = (targets.to_vec(), Vec::new());
        let mut partial = loop {
            match self.plan_range(&spanned, range.clone()) {
                Ok(plan) => break PartialPlan::from(plan),
                // No slot is damaged in an empty range.
                Err(error) if self.plan_range(&spanned, 0..0).is_err() => return Err(error),
                Err(error) => {
                    unspanned.extend(spanned.extract_if(.., |target| target.slot == error.slot))
                }
            }
        };
        for target in unspanned {
            let slot = target.slot;
            let Some(source) =
                self.find_retained_source(&target, &partial.plan.range, retained_files)
            else {
                partial.omitted_slots.push(slot);
                continue;
            };
            let hop = Hop {
                slot,
                node: source.node,
                weights: vec![vec![1]],
            };
            partial.plan.chains.push(Chain {
                hops: vec![hop],
                targets: vec![target],
            });
            partial.substitutions.push((slot, source));
        }
        Ok(partial)
    }

    /// A retained file is only copied and never combined, because its node may also hold another
    /// slot of the volume, and a chain can visit a node only once.
    fn find_retained_source(
        &self,
        target: &Target,
        range: &Range<u64>,
        retained_files: &[RetainedFile],
    ) -> Option<Slot> {
        let file = retained_files
            .iter()
            .find(|file| file.slot == target.slot && file.ranges.covers(range))?;
        let source = Slot::new(file.node, file.generation);
        let damaged = self.exclusions.ranges.get(&file.slot);
        let is_excluded = self.exclusions.helpers.contains(&file.node)
            || !self.exclusions.allows_edge(file.node, target.node)
            || damaged.is_some_and(|damaged| damaged.overlaps(range));
        (is_usable(self.topology, &source) && !is_excluded).then_some(source)
    }
}
