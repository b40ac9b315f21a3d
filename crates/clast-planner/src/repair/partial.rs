//! Plans a range in which the current slots span only some of the targets.

use std::ops::Range;
use std::sync::Arc;

use super::{Chain, ChainPlanner, Hop, RangePlan, Target, UnrepairableRange, is_usable};
use crate::{NodeId, RangeSet, RetainedFile, SalvagedFile, Slot, SlotFileId, SlotIndex, Volume};

/// Superseded files, each with only those ranges that have passed an audit (I5).
#[derive(Clone, Debug, Default)]
pub struct AuditedFiles {
    /// The retained files.
    pub retained: Vec<RetainedFile>,
    /// The salvaged files.
    pub salvaged: Vec<(SalvagedFile, RangeSet)>,
}

impl AuditedFiles {
    fn iter_ranges(&self) -> impl Iterator<Item = Range<u64>> {
        let retained = self.retained.iter().map(|file| &file.ranges);
        let salvaged = self.salvaged.iter().map(|(_, ranges)| ranges);
        retained.chain(salvaged).flat_map(RangeSet::iter)
    }
}

/// A superseded file that a hop reads instead of a slot which lacks the range.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Substitution {
    /// The slot that the hop names. It is in the same group as that of `file`.
    pub slot: SlotIndex,
    /// The file.
    pub file: SlotFileId,
    /// The node that has the file.
    pub node: NodeId,
    /// The row of the file.
    pub row: Vec<u8>,
}

impl Substitution {
    /// Gives the slot of `volume` the node, generation and row of the file.
    pub fn apply_to(&self, volume: &mut Volume) {
        volume.slots[self.slot.as_usize()] = Slot::new(self.node, self.file.generation);
        Arc::make_mut(&mut volume.matrix).set_row(self.slot.as_usize(), &self.row);
    }
}

/// The chains for those targets that can be produced over one range.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PartialPlan {
    /// The range and its chains.
    pub plan: RangePlan,
    /// The superseded files that the chains may read.
    pub substitutions: Vec<Substitution>,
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
    /// Like [`Self::plan_range`], but also uses `files`, and omits a target that damage makes
    /// unrepairable even so.
    ///
    /// Fails if the helpers and `files` would not suffice even without damage. The whole rest of the slot would
    /// be omitted then, so the transfer waits for them instead.
    pub fn plan_partial_range(
        &self,
        targets: &[Target],
        mut range: Range<u64>,
        files: &AuditedFiles,
    ) -> Result<PartialPlan, UnrepairableRange> {
        range.end = files
            .iter_ranges()
            .flat_map(|audited| [audited.start, audited.end])
            .filter(|&edge| edge > range.start)
            .fold(self.find_damage_boundary(&range), u64::min);
        let (mut copies, mut substitutions, mut recoded_targets) =
            (Vec::new(), Vec::new(), Vec::new());
        for target in targets.iter().cloned() {
            let Some(source) = self.find_retained_source(&target, &range, files) else {
                recoded_targets.push(target);
                continue;
            };
            let hop = Hop {
                slot: source.slot,
                node: source.node,
                weights: vec![vec![1]],
            };
            copies.push(Chain {
                hops: vec![hop],
                targets: vec![target],
            });
            substitutions.push(source);
        }
        // Both kinds of file could claim one slot, so salvaged files wait for the next repair.
        let mut volume = self.volume.clone();
        if substitutions.is_empty() {
            substitutions = self.assign_salvaged_files(&range, files);
            substitutions
                .iter()
                .for_each(|source| source.apply_to(&mut volume));
        }
        let (planner, mut omitted_slots) = (
            ChainPlanner {
                volume: &volume,
                ..*self
            },
            Vec::new(),
        );
        loop {
            match planner.plan_range(&recoded_targets, range.clone()) {
                Ok(mut plan) => {
                    plan.chains.extend(copies);
                    return Ok(PartialPlan {
                        plan,
                        substitutions,
                        omitted_slots,
                    });
                }
                Err(error)
                    if !self.constraints.skips_missing_helpers
                        && !self.suffices_without_damage(&recoded_targets, files) =>
                {
                    return Err(error);
                }
                Err(error) => {
                    recoded_targets.retain(|target| target.slot != error.slot);
                    omitted_slots.push(error.slot);
                }
            }
        }
    }

    fn suffices_without_damage(&self, targets: &[Target], files: &AuditedFiles) -> bool {
        // No slot is damaged in an empty range, and every file covers it.
        let (range, mut volume) = (0..0, self.volume.clone());
        let mut targets = targets.to_vec();
        targets.retain(|target| self.find_retained_source(target, &range, files).is_none());
        for source in self.assign_salvaged_files(&range, files) {
            source.apply_to(&mut volume);
        }
        let planner = ChainPlanner {
            volume: &volume,
            ..*self
        };
        planner.plan_range(&targets, range).is_ok()
    }

    /// Returns whether `files` let a transfer produce a range of `slot` that is in `unrepairable`.
    pub fn can_restore_range(
        &self,
        slot: SlotIndex,
        unrepairable: &RangeSet,
        files: &AuditedFiles,
    ) -> bool {
        let targets = [Target {
            slot,
            node: self.volume.slots[slot.as_usize()].node,
            row: self.volume.matrix.row(slot.as_usize()).to_vec(),
        }];
        for mut range in unrepairable
            .intersection(&files.iter_ranges().collect())
            .iter()
        {
            while !range.is_empty()
                && let Ok(partial) = self.plan_partial_range(&targets, range.clone(), files)
            {
                if partial.omitted_slots.is_empty() {
                    return true;
                }
                range.start = partial.plan.range.end;
            }
        }
        false
    }

    /// A retained file is copied and not combined, which saves its fragments before the range has
    /// enough rank, and works although its node may also hold another slot of the volume.
    fn find_retained_source(
        &self,
        target: &Target,
        range: &Range<u64>,
        files: &AuditedFiles,
    ) -> Option<Substitution> {
        let mut retained = files.retained.iter();
        let file = retained.find(|file| file.slot == target.slot && file.ranges.covers(range))?;
        let source = Substitution {
            slot: file.slot,
            file: file.get_id(self.volume.id),
            node: file.node,
            row: self.volume.matrix.row(file.slot.as_usize()).to_vec(),
        };
        (self.allows_substitution(&source, range)
            && self.constraints.allows_edge(file.node, target.node))
        .then_some(source)
    }

    /// Gives each salvaged file a slot of its group that is no helper. Rows never leave the span of
    /// their group, so a file for which there is no such slot adds no rank.
    fn assign_salvaged_files(&self, range: &Range<u64>, files: &AuditedFiles) -> Vec<Substitution> {
        let helpers = self.list_helpers(range).into_iter();
        let mut assigned = Vec::from_iter(helpers.map(|helper| (helper.slot, helper.node)));
        let mut substitutions = Vec::new();
        for (file, _) in files
            .salvaged
            .iter()
            .filter(|(_, ranges)| ranges.covers(range))
        {
            let layout = self.get_layout();
            let group = layout.group_of(file.id.slot.as_usize());
            let mut candidates = layout.group_slots(group).map(|index| Substitution {
                slot: SlotIndex::from_usize(index),
                file: file.id,
                node: file.node,
                row: file.row.clone(),
            });
            // A chain can visit a node only once.
            let source = candidates.find(|source| {
                assigned
                    .iter()
                    .all(|&(slot, node)| slot != source.slot && node != source.node)
                    && self.allows_substitution(source, range)
            });
            assigned.extend(source.as_ref().map(|source| (source.slot, source.node)));
            substitutions.extend(source);
        }
        substitutions
    }

    fn allows_substitution(&self, source: &Substitution, range: &Range<u64>) -> bool {
        let damaged = self.constraints.ranges.get(&source.slot);
        is_usable(
            self.topology,
            &Slot::new(source.node, source.file.generation),
        ) && !self.constraints.helpers.contains(&source.node)
            && !damaged.is_some_and(|damaged| damaged.overlaps(range))
    }
}
