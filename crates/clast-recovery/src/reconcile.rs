//! Derives a volume's entry from its slot files and from a possibly stale entry.
//!
//! A committed record was on every active slot (I2), so the entry covers every record that the
//! files can decode. That can include an uncommitted tail, which nothing refers to. A file counts
//! only for the ranges that it has proven, whatever its generation (I5).
//!
//! The entry also covers undecodable records that most files have. It is provisional for as long as
//! files that are unreachable could make more of the volume decodable.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use clast_codec::{Layout, Matrix, Profile};
use clast_planner::repair::find_unreferenced_holes;
use clast_planner::{
    Generation, NodeId, RangeSet, RetainedFile, Slot, SlotFileId, SlotIndex, SlotState, Volume,
    VolumeId, WriteEpoch,
};

use crate::coverage::{Coverage, SlotCoverage};
use crate::matrix::complete_matrix;
use crate::runs::{Run, clip_runs, compute_epoch_extents, list_committed_runs};

/// The valid records of one slot file.
#[derive(Clone, Debug)]
pub(crate) struct VerifiedFile {
    pub node: NodeId,
    pub id: SlotFileId,
    pub row: Vec<u8>,
    pub runs: Vec<Run>,
    /// The audited records that are no manifest copies.
    pub data_ranges: RangeSet,
    /// The length of the file, unless its transfer is unfinished or ran while the volume was
    /// unreconciled. Such a file lacks committed records, so it is no evidence against any.
    pub witnessed_length: Option<u64>,
    /// Whether the header rules out an unfinished transfer of format 1 or 2, which has a `witnessed_length`.
    pub marks_unfinished_transfer: bool,
    /// The key of the records, if they were audited.
    pub tag_key_id: Option<u32>,
}

/// What is known about one volume.
#[derive(Clone)]
pub(crate) struct Evidence {
    pub profile: Profile,
    pub layout: Layout,
    pub id: VolumeId,
    pub entry: Option<Arc<Volume>>,
    pub template_matrix: Option<Arc<Matrix>>,
    pub files: Vec<VerifiedFile>,
    /// The nodes that listed their files.
    pub listed_nodes: Arc<BTreeSet<NodeId>>,
    /// The files that they listed, including those whose audit failed.
    pub listed_files: BTreeSet<SlotFileId>,
    /// The lowest generation of any file that each listed node has, in any volume.
    pub oldest_generations: Arc<BTreeMap<NodeId, Generation>>,
}

pub(crate) struct Reconciled {
    pub volume: Volume,
    pub holes: Holes,
    /// The holes that no release explains, and the tail that may have been committed.
    pub unexplained_holes: RangeSet,
    /// The holes that more files lack than failures can explain.
    pub explained_holes: RangeSet,
    /// Whether a release can explain every committed record that cannot be decoded, and there is one.
    pub has_only_released_holes: bool,
    /// Whether any record can be decoded.
    pub is_decodable: bool,
    /// Whether unreachable files could make more records decodable.
    pub is_provisional: bool,
    /// The slots that may have such a file.
    pub awaited_slots: Vec<usize>,
}

/// The committed ranges of a volume that cannot be decoded.
#[derive(Clone, Default)]
pub(crate) struct Holes {
    pub undecodable: RangeSet,
    /// Those that look like a release in the lost history, unless a manifest refers to them. They are
    /// marked and not released, because damage can look the same (I10).
    pub unreferenced: RangeSet,
    /// The undecodable ranges that were never committed, so that no client has seen a manifest copy in them.
    pub uncommitted: RangeSet,
    /// The ranges inside a slot's files for which they have no record.
    pub gaps: RangeSet,
    /// The data records that one slot has proven and another has a gap for. A release in the lost history
    /// may have reached unaudited slots too, so they are marked unless a manifest refers to them.
    pub partial_releases: RangeSet,
    /// The ranges that slots lack although the entry does not list them as damaged.
    pub absences: BTreeMap<SlotIndex, RangeSet>,
    /// The holes of the slots whose files have no record at all. A scan cannot audit such a file
    /// unless the entry names it.
    pub empty_slots: BTreeMap<SlotIndex, RangeSet>,
}

/// A file chosen for a slot, and the ranges in which its records have the final write epoch.
struct Choice<'a> {
    file: &'a VerifiedFile,
    valid: RangeSet,
}

impl Evidence {
    /// Returns `None` if there is no entry, and no record that was probably committed.
    pub(crate) fn reconcile_volume(&self) -> Option<Reconciled> {
        let entry_runs = self
            .entry
            .as_deref()
            .map(list_committed_runs)
            .unwrap_or_default();
        let file_runs = self.files.iter().flat_map(|file| &file.runs);
        let extents = compute_epoch_extents(file_runs.chain(&entry_runs));
        let mut choices = Vec::from_iter((0..self.layout.slot_count()).map(|_| None));
        self.choose_files(&mut choices, &extents, |_| true);
        let matrix = self.certify_choices(&mut choices);
        // Otherwise a dropped file would displace its slot's replacement after every repair.
        self.choose_files(&mut choices, &extents, |file| {
            matrix.row(file.id.slot.as_usize()) == file.row
        });
        let slots = self.cover_slots(&matrix, &choices, &extents);
        let coverage = Coverage::new(self.profile, &matrix, &slots);

        let get_end = |ranges: &RangeSet| ranges.iter().next_back().map_or(0, |range| range.end);
        let entry_length = get_end(&clip_runs(&entry_runs, &extents));
        let mut length = entry_length.max(get_end(&coverage.decodable));
        // No gateway reconciles a staging volume, so a longer entry would lose its absent slots for good.
        if !self.id.is_staging() {
            length = length.max(coverage.probable_length);
        }
        let mut volume = Volume::new(self.id, matrix, Vec::new());
        volume.layout = self.layout.kind();
        volume.committed_length = length;
        volume.write_epochs =
            Vec::from_iter(extents.iter().map(|(&epoch, extent)| (epoch, extent.start)));
        volume.write_epochs.retain(|&(_, start)| start < length);
        match &self.entry {
            Some(entry) => {
                volume.released = entry.released.clone();
                volume.unreferenced = entry.unreferenced.clone();
                volume.finalization = entry.finalization.filter(|_| entry.is_unreconciled());
            }
            None if length == 0 => return None,
            None => {}
        }
        volume.released.remove(entry_length..u64::MAX);
        volume.unreferenced.remove(entry_length..u64::MAX);
        volume.slots = self.build_slots(&volume, &choices);
        volume.retained_files = self.list_retained_files(&volume, &extents);

        let undecodable = find_missing_ranges(&volume, &coverage.decodable);
        let mut irrecoverable = coverage.irrecoverable;
        // Holders that missed a release still have its records, but with superseded rows they never decode.
        irrecoverable.extend(coverage.settled.intersection(&volume.unreferenced).iter());
        if let Some(entry) = &self.entry {
            let known_holes = find_known_holes(self.profile, entry);
            irrecoverable.extend(known_holes.intersection(&volume.unreferenced).iter());
        }
        let unreferenced = undecodable.intersection(&irrecoverable);
        let mut unexplained_holes =
            (undecodable.difference(&unreferenced)).intersection(&coverage.unexplained);
        if choices.iter().any(Option::is_some) {
            let tail = RangeSet::from(vec![(length, u64::MAX)]);
            let refuted =
                self.find_uncommitted_tails(&extents, |file| file.marks_unfinished_transfer);
            unexplained_holes.extend(
                coverage
                    .unrefuted
                    .intersection(&tail)
                    .difference(&refuted)
                    .iter(),
            );
        }
        let open_holes = undecodable.difference(&unreferenced);
        // A retained file may have been deleted in the lost history. It stays listed, but nothing waits
        // for it on account of a marked range that more slots lack than failures can explain, or of
        // an uncommitted tail that an earlier attempt has adopted.
        let refuted_tails = self.find_uncommitted_tails(&extents, |file| {
            file.marks_unfinished_transfer || self.is_of_first_generations(file)
        });
        let awaited_holes = open_holes
            .difference(&coverage.explained.intersection(&volume.unreferenced))
            .difference(&refuted_tails);
        let is_settled = open_holes.is_empty()
            && self.is_first_tail_refuted(&extents, length..coverage.possible_length);
        let is_awaited =
            |&index: &usize| !is_settled && slots[index].may_have_other_file(&awaited_holes);
        let uncommitted =
            (self.find_uncommitted_tails(&extents, |_| true)).intersection(&undecodable);
        Some(Reconciled {
            volume,
            awaited_slots: (0..slots.len()).filter(is_awaited).collect(),
            unexplained_holes,
            explained_holes: undecodable.intersection(&coverage.explained),
            has_only_released_holes: !undecodable.is_empty()
                && open_holes.difference(&coverage.partly_released).is_empty(),
            is_decodable: !coverage.decodable.is_empty(),
            is_provisional: coverage.possible_length > length || !open_holes.is_empty(),
            holes: Holes {
                undecodable,
                unreferenced,
                uncommitted,
                gaps: slots.iter().flat_map(SlotCoverage::find_gaps).collect(),
                partial_releases: RangeSet::default(),
                absences: BTreeMap::new(),
                empty_slots: (0..)
                    .map(SlotIndex)
                    .zip(&slots)
                    .filter_map(|(index, slot)| Some((index, slot.find_holes_if_empty()?)))
                    .collect(),
            },
        })
    }

    /// Returns whether the volume has no entry and no decodable record, and one of its files is empty,
    /// as after an interrupted first append, or is one hole up to the volume's length, as after the release
    /// of every record. Later losses of such files must not create an entry for it.
    pub(crate) fn is_uncommitted(&self, reconciled: &Reconciled) -> bool {
        let is_empty = |file: &VerifiedFile| {
            file.runs.is_empty()
                && (file.witnessed_length).is_some_and(|length| {
                    length == 0 || length >= reconciled.volume.committed_length
                })
                && self.is_of_first_generations(file)
        };
        self.entry.is_none() && !reconciled.is_decodable && self.files.iter().any(is_empty)
    }

    /// Returns the offsets of each write epoch that lie beyond the end of more of its files than the
    /// tolerance, among those that are `is_counted`. A commit needs every slot (I2), so none covered them.
    fn find_uncommitted_tails(
        &self,
        extents: &BTreeMap<WriteEpoch, Range<u64>>,
        is_counted: impl Fn(&VerifiedFile) -> bool,
    ) -> RangeSet {
        let find_tail = |(&epoch, extent): (&WriteEpoch, &Range<u64>)| {
            let mut slot_lengths = BTreeMap::new();
            for file in self.files.iter().filter(|file| is_counted(file)) {
                if let Some(length) = file.witnessed_length
                    && (file.runs.last()).is_some_and(|(last_epoch, _)| *last_epoch == epoch)
                {
                    let min_length = slot_lengths.entry(file.id.slot).or_insert(length);
                    *min_length = length.min(*min_length);
                }
            }
            let mut lengths = Vec::from_iter(slot_lengths.into_values());
            lengths.sort_unstable();
            let start = *lengths.get(self.profile.tolerance())?;
            (start < extent.end).then_some(start..extent.end)
        };
        extents.iter().filter_map(find_tail).collect()
    }

    /// Returns whether `tail` is of the first write epoch, and more of that epoch's files than the
    /// tolerance have no record in it. By I2, it was then never committed, or it was released.
    fn is_first_tail_refuted(
        &self,
        extents: &BTreeMap<WriteEpoch, Range<u64>>,
        tail: Range<u64>,
    ) -> bool {
        let witnesses = self.files.iter().filter(|file| {
            file.witnessed_length.is_some()
                && self.is_of_first_generations(file)
                && file.runs.iter().all(|(_, run)| run.end <= tail.start)
        });
        !tail.is_empty()
            && (extents.get(&WriteEpoch(1))).is_some_and(|extent| tail.end <= extent.end)
            && witnesses.count() > self.profile.tolerance()
    }

    fn is_current_file(&self, file: &VerifiedFile) -> bool {
        let slot = (self.entry.as_ref()).and_then(|entry| entry.slots.get(file.id.slot.as_usize()));
        slot.is_some_and(|slot| (slot.node, slot.generation) == (file.node, file.id.generation))
    }

    /// Returns whether the generation of `file` was issued together with that of the oldest file, as
    /// the generations of a new volume are.
    fn is_of_first_generations(&self, file: &VerifiedFile) -> bool {
        let get_base = |id: SlotFileId| id.generation.0.wrapping_sub(id.slot.0.into());
        let oldest = self.files.iter().min_by_key(|file| file.id.generation);
        oldest.is_some_and(|oldest| get_base(oldest.id) == get_base(file.id))
    }

    /// Gives each slot without a choice its most complete file that `is_eligible`, the latest among
    /// equals, on distinct nodes (I3).
    fn choose_files<'a>(
        &'a self,
        choices: &mut [Option<Choice<'a>>],
        extents: &BTreeMap<WriteEpoch, Range<u64>>,
        is_eligible: impl Fn(&VerifiedFile) -> bool,
    ) {
        let build_choice = |file| Choice {
            file,
            valid: clip_runs(&file.runs, extents),
        };
        let mut candidates = Vec::from_iter(self.files.iter().map(build_choice));
        candidates.retain(|choice| !choice.valid.is_empty());
        // The end comes first, because a superseded file keeps ranges that were released later.
        candidates.sort_by_key(|Choice { file, valid }| {
            let end = valid.iter().next_back().map(|range| range.end);
            Reverse((end, valid.total_length(), file.id.generation))
        });
        let mut holders =
            BTreeSet::from_iter(choices.iter().flatten().map(|choice| choice.file.node));
        for candidate in candidates {
            if let Some(choice @ None) = choices.get_mut(candidate.file.id.slot.as_usize())
                && is_eligible(candidate.file)
                && holders.insert(candidate.file.node)
            {
                *choice = Some(candidate);
            }
        }
    }

    /// Rows of different times were never certified together. While they fail, this drops the
    /// shortest file, or among equals the oldest whose row is not that of the known matrix.
    fn certify_choices(&self, choices: &mut [Option<Choice<'_>>]) -> Arc<Matrix> {
        let base =
            (self.entry.as_ref().map(|entry| &entry.matrix)).or(self.template_matrix.as_ref());
        loop {
            let rows = Vec::from_iter(
                choices
                    .iter()
                    .map(|choice| Some(&choice.as_ref()?.file.row[..])),
            );
            let suspects = match complete_matrix(self.layout, base, &rows) {
                Ok(matrix) => return matrix,
                Err(suspects) => suspects,
            };
            let dropped = (suspects.iter())
                .filter_map(|slot| choices[slot].as_ref())
                .min_by_key(|Choice { file, valid }| {
                    let is_unchanged =
                        base.is_some_and(|base| base.row(file.id.slot.as_usize()) == file.row);
                    let end = valid.iter().next_back().map(|range| range.end);
                    (end, is_unchanged, file.id.generation)
                });
            if let Some(slot) = dropped.map(|choice| choice.file.id.slot) {
                choices[slot.as_usize()] = None;
            }
        }
    }

    fn cover_slots(
        &self,
        matrix: &Matrix,
        choices: &[Option<Choice<'_>>],
        extents: &BTreeMap<WriteEpoch, Range<u64>>,
    ) -> Vec<SlotCoverage> {
        let mut slots = vec![SlotCoverage::default(); choices.len()];
        for Choice { file, valid } in choices.iter().flatten() {
            slots[file.id.slot.as_usize()].chosen = valid.clone();
        }
        for file in &self.files {
            let Some(slot) = slots.get_mut(file.id.slot.as_usize()) else {
                continue;
            };
            let valid = clip_runs(&file.runs, extents);
            slot.present.extend(valid.iter());
            (slot.data).extend(valid.intersection(&file.data_ranges).iter());
            if self.can_retain_file(matrix, file) {
                slot.chosen.extend(valid.iter());
            }
            // Any other short file may be superseded, or an unfinished transfer. But the length of an
            // unreconciled entry may itself come from an uncommitted tail, so there every file counts.
            let witnessed_length = match (file.witnessed_length, &self.entry) {
                (Some(length), Some(entry))
                    if self.is_current_file(file) || entry.is_unreconciled() =>
                {
                    Some(length.max(entry.committed_length))
                }
                (length, _) => length,
            };
            slot.witnessed_length = slot.witnessed_length.max(witnessed_length);
            slot.has_confirmed_witness |= witnessed_length.is_some()
                && (self.is_current_file(file) || self.is_of_first_generations(file));
        }
        let retained_files = self.iter_unreachable_retained_files();
        for file in retained_files.filter(|file| !self.has_original_file(file)) {
            let slot = &mut slots[file.slot.as_usize()];
            if self.listed_nodes.contains(&file.node)
                && !self.listed_files.contains(&file.get_id(self.id))
            {
                slot.unlisted.extend(file.ranges.iter());
            } else {
                slot.retained.extend(file.ranges.iter());
            }
        }
        slots
    }

    /// Returns whether `retained` stands for the file of an unknown holder that has returned since.
    fn has_original_file(&self, retained: &RetainedFile) -> bool {
        retained.node == NodeId::default()
            && self.files.iter().any(|file| {
                file.id.slot == retained.slot
                    && file.id.generation < retained.generation
                    && file.witnessed_length.is_some()
            })
    }

    fn can_retain_file(&self, matrix: &Matrix, file: &VerifiedFile) -> bool {
        matrix.row(file.id.slot.as_usize()) == file.row
    }

    fn iter_unreachable_retained_files(&self) -> impl Iterator<Item = &RetainedFile> {
        let retained_files = self.entry.iter().flat_map(|entry| &entry.retained_files);
        retained_files.filter(|retained| {
            self.files
                .iter()
                .all(|file| file.id != retained.get_id(self.id))
        })
    }

    /// Returns the other files that have, or may have, records which the slots of `volume` lack.
    fn list_retained_files(
        &self,
        volume: &Volume,
        extents: &BTreeMap<WriteEpoch, Range<u64>>,
    ) -> Vec<RetainedFile> {
        let mut retained_files = Vec::new();
        for (index, slot) in volume
            .iter_slots()
            .filter(|(_, slot)| !slot.damaged.is_empty())
        {
            let verified_files = (self.files.iter())
                .filter(|file| file.id.slot == index && self.can_retain_file(&volume.matrix, file))
                .map(|file| RetainedFile {
                    slot: index,
                    node: file.node,
                    generation: file.id.generation,
                    ranges: clip_runs(&file.runs, extents),
                });
            let row = volume.matrix.row(index.as_usize());
            let has_same_row = self
                .entry
                .iter()
                .any(|entry| entry.matrix.row(index.as_usize()) == row);
            let unreachable_files = (self.iter_unreachable_retained_files())
                .filter(|file| file.slot == index && has_same_row);
            let mut missing = slot.damaged.clone();
            for mut file in verified_files.chain(unreachable_files.cloned()) {
                file.ranges = file.ranges.intersection(&missing);
                missing = missing.difference(&file.ranges);
                retained_files.extend((!file.ranges.is_empty()).then_some(file));
            }
        }
        retained_files
    }

    fn build_slots(&self, volume: &Volume, choices: &[Option<Choice<'_>>]) -> Vec<Slot> {
        let holders = BTreeSet::from_iter(choices.iter().flatten().map(|choice| choice.file.node));
        let build_slot = |(index, choice): (usize, &Option<Choice<'_>>)| match choice {
            Some(Choice { file, valid }) => Slot {
                damaged: find_missing_ranges(volume, valid),
                ..Slot::new(file.node, file.id.generation)
            },
            None => (self.retain_slot(volume, index))
                .filter(|slot| !holders.contains(&slot.node))
                .unwrap_or_else(|| Slot {
                    state: SlotState::Lost,
                    ..Slot::new(NodeId::default(), Generation::default())
                }),
        };
        choices.iter().enumerate().map(build_slot).collect()
    }

    /// Returns the entry's slot `index`, for which no record was found. It stays active only if its
    /// file is as long as the entry requires, or if its holder is unreachable and the file would be
    /// complete on its return.
    fn retain_slot(&self, volume: &Volume, index: usize) -> Option<Slot> {
        let entry = self.entry.as_ref()?;
        let mut slot = entry.slots[index].clone();
        // The repair of a finalized volume can omit every record, and its file shows no length.
        let is_omitted = find_missing_ranges(entry, &slot.damaged).is_empty();
        let has_only_holes = self.files.iter().any(|file| {
            file.id.slot.as_usize() == index
                && self.is_current_file(file)
                && file.runs.is_empty()
                && (is_omitted && entry.finalization.is_some()
                    || file.witnessed_length
                        >= Some(entry.committed_length.min(volume.committed_length)))
        });
        if has_only_holes || volume.committed_length == 0 {
            slot.damaged = find_missing_ranges(volume, &RangeSet::default());
        } else if self.listed_nodes.contains(&slot.node)
            || list_committed_runs(entry) != list_committed_runs(volume)
            || entry.matrix.row(index) != volume.matrix.row(index)
        {
            slot.state = SlotState::Lost;
        }
        Some(slot)
    }
}

/// Returns the marked holes of `entry` that a recovery does not report again. An unreconciled volume
/// has none, because its holes are still waiting for slot files.
pub(crate) fn find_known_holes(profile: Profile, entry: &Volume) -> RangeSet {
    match entry.is_unreconciled() {
        true => RangeSet::default(),
        false => find_unreferenced_holes(profile, entry),
    }
}

/// Returns the committed, unreleased ranges of `volume` that are not in `present`.
fn find_missing_ranges(volume: &Volume, present: &RangeSet) -> RangeSet {
    let mut missing = RangeSet::default();
    for required in volume.released.find_gaps(0..volume.committed_length) {
        for gap in present.find_gaps(required) {
            missing.insert(gap);
        }
    }
    missing
}

#[cfg(test)]
mod tests;
