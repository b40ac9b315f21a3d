//! Derives a volume's entry from its slot files and from a possibly stale entry.
//!
//! A committed record was on every active slot (I2), so the entry covers every record that the
//! files can decode. That can include an uncommitted tail, which nothing refers to. A file counts
//! only for the ranges that it has proven, whatever its generation (I5).

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use clast_codec::{Matrix, Profile, RankTracker};
use clast_planner::{
    Generation, NodeId, RangeSet, Slot, SlotFileId, SlotState, Volume, VolumeId, WriteEpoch,
};

use super::matrix::complete_matrix;

/// Consecutive records of one write epoch.
pub(super) type Run = (WriteEpoch, Range<u64>);

/// The valid records of one slot file.
#[derive(Clone, Debug)]
pub(super) struct VerifiedFile {
    pub node: NodeId,
    pub id: SlotFileId,
    pub row: Vec<u8>,
    pub runs: Vec<Run>,
    /// The key of the records, if they were audited.
    pub tag_key_id: Option<u32>,
}

/// What is known about one volume.
pub(super) struct Evidence {
    pub profile: Profile,
    pub id: VolumeId,
    pub entry: Option<Arc<Volume>>,
    pub template_matrix: Option<Arc<Matrix>>,
    pub files: Vec<VerifiedFile>,
    /// The nodes that listed their files.
    pub listed_nodes: Arc<BTreeSet<NodeId>>,
}

pub(super) struct Reconciled {
    pub volume: Volume,
    /// Committed ranges that cannot be decoded, as a release in the lost history leaves them.
    pub holes: RangeSet,
    /// An undecodable tail that is missing from so few files that it may have been committed.
    pub doubtful_tail: Option<Range<u64>>,
}

/// A file chosen for a slot, and the ranges in which its records have the final write epoch.
struct Choice<'a> {
    file: &'a VerifiedFile,
    valid: RangeSet,
}

pub(super) fn list_committed_runs(volume: &Volume) -> Vec<Run> {
    let get_run =
        |&(epoch, _): &(WriteEpoch, u64)| Some((epoch, volume.get_committed_range(epoch)?));
    let runs = volume.write_epochs.iter().filter_map(get_run);
    runs.filter(|(_, range)| !range.is_empty()).collect()
}

pub(super) fn has_full_rank<'a>(profile: Profile, rows: impl Iterator<Item = &'a [u8]>) -> bool {
    let mut tracker = RankTracker::new(profile.symbol_count());
    rows.filter(|row| tracker.insert(row)).count() == profile.symbol_count()
}

/// Whether a record that `missing_count` of `file_count` files lack may have been committed. By I2,
/// all of those files would have to be stale or forged.
pub(super) fn may_be_committed(profile: Profile, missing_count: usize, file_count: usize) -> bool {
    missing_count <= profile.tolerance() && 2 * missing_count < file_count
}

impl Evidence {
    /// Returns `None` if the files do not have the rank to decode anything.
    pub(super) fn reconcile_volume(&self) -> Option<Reconciled> {
        let entry_runs = self
            .entry
            .as_deref()
            .map(list_committed_runs)
            .unwrap_or_default();
        let file_runs = self.files.iter().flat_map(|file| &file.runs);
        let extents = compute_epoch_extents(file_runs.chain(&entry_runs));
        let mut choices = self.choose_files(&extents);
        let matrix = self.certify_choices(&mut choices)?;

        let (decodable, doubtful_end) = self.find_decodable_ranges(&choices);
        let get_end = |ranges: &RangeSet| ranges.iter().next_back().map_or(0, |range| range.end);
        let length = get_end(&decodable).max(get_end(&clip_runs(&entry_runs, &extents)));
        let mut volume = Volume::new(self.id, matrix, Vec::new());
        volume.committed_length = length;
        volume.write_epochs =
            Vec::from_iter(extents.iter().map(|(&epoch, extent)| (epoch, extent.start)));
        volume.write_epochs.retain(|&(_, start)| start < length);
        if let Some(entry) = &self.entry {
            volume.released = entry.released.clone();
            volume.released.remove(length..u64::MAX);
        }
        volume.slots = self.build_slots(&volume, &choices);
        Some(Reconciled {
            holes: find_missing_ranges(&volume, &decodable),
            doubtful_tail: (doubtful_end > length).then_some(length..doubtful_end),
            volume,
        })
    }

    /// Gives each slot its most complete file, the latest among equals, on distinct nodes (I3).
    fn choose_files(&self, extents: &BTreeMap<WriteEpoch, Range<u64>>) -> Vec<Option<Choice<'_>>> {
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
        let mut choices = Vec::from_iter((0..self.profile.slot_count()).map(|_| None));
        let mut holders = BTreeSet::new();
        for candidate in candidates {
            if let Some(choice @ None) = choices.get_mut(candidate.file.id.slot.as_usize())
                && holders.insert(candidate.file.node)
            {
                *choice = Some(candidate);
            }
        }
        choices
    }

    /// Rows of different times were never certified together. While they fail, this drops the
    /// oldest file whose row is not that of the known matrix.
    fn certify_choices(&self, choices: &mut [Option<Choice<'_>>]) -> Option<Arc<Matrix>> {
        let base =
            (self.entry.as_ref().map(|entry| &entry.matrix)).or(self.template_matrix.as_ref());
        loop {
            let rows = Vec::from_iter(
                choices
                    .iter()
                    .map(|choice| Some(&choice.as_ref()?.file.row[..])),
            );
            if !has_full_rank(self.profile, rows.iter().flatten().copied()) {
                return None;
            }
            if let Some(matrix) = complete_matrix(self.profile, base, &rows) {
                return Some(matrix);
            }
            let files = choices.iter().flatten().map(|choice| choice.file);
            let dropped = files.min_by_key(|file| {
                let is_unchanged =
                    base.is_some_and(|base| base.row(file.id.slot.as_usize()) == file.row);
                (is_unchanged, file.id.generation)
            })?;
            choices[dropped.id.slot.as_usize()] = None;
        }
    }

    /// Also returns the end of the last undecodable range that may have been committed.
    fn find_decodable_ranges(&self, choices: &[Option<Choice<'_>>]) -> (RangeSet, u64) {
        let choices = Vec::from_iter(choices.iter().flatten());
        let ranges = choices.iter().flat_map(|choice| choice.valid.iter());
        let boundaries = BTreeSet::from_iter(ranges.flat_map(|range| [range.start, range.end]));
        let (mut decodable, mut doubtful_end) = (RangeSet::default(), 0);
        for (&start, &end) in boundaries.iter().zip(boundaries.iter().skip(1)) {
            let holders = choices.iter().filter(|choice| choice.valid.contains(start));
            let missing_count = choices.len() - holders.clone().count();
            if has_full_rank(self.profile, holders.map(|choice| &choice.file.row[..])) {
                decodable.insert(start..end);
            } else if may_be_committed(self.profile, missing_count, choices.len()) {
                doubtful_end = end;
            }
        }
        (decodable, doubtful_end)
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

    /// Returns the entry's slot `index`, for which no file was found. It stays active only if its
    /// holder is unreachable and the file would still be complete on its return.
    fn retain_slot(&self, volume: &Volume, index: usize) -> Option<Slot> {
        let entry = self.entry.as_ref()?;
        let mut slot = entry.slots[index].clone();
        if self.listed_nodes.contains(&slot.node)
            || list_committed_runs(entry) != list_committed_runs(volume)
            || entry.matrix.row(index) != volume.matrix.row(index)
        {
            slot.state = SlotState::Lost;
        }
        Some(slot)
    }
}

/// Returns the offsets at which each write epoch is final. A later epoch's first record shows a
/// reopen at or before it, which discarded the tails of the earlier ones.
fn compute_epoch_extents<'a>(
    runs: impl Iterator<Item = &'a Run>,
) -> BTreeMap<WriteEpoch, Range<u64>> {
    let mut starts = BTreeMap::new();
    for (epoch, range) in runs {
        let start = starts.entry(*epoch).or_insert(range.start);
        *start = range.start.min(*start);
    }
    let (mut extents, mut end) = (BTreeMap::new(), u64::MAX);
    for (epoch, start) in starts.into_iter().rev() {
        if start < end {
            extents.insert(epoch, start..end);
            end = start;
        }
    }
    extents
}

fn clip_runs(runs: &[Run], extents: &BTreeMap<WriteEpoch, Range<u64>>) -> RangeSet {
    let mut ranges = RangeSet::default();
    for (epoch, range) in runs {
        if let Some(extent) = extents.get(epoch) {
            ranges.insert(range.start..range.end.min(extent.end));
        }
    }
    ranges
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
