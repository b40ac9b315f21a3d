//! Decides which write epoch owns each offset of a volume. No I/O.

use std::collections::BTreeMap;
use std::ops::Range;

use clast_codec::Profile;
use clast_planner::{ChunkAddress, RangeSet, Volume, WriteEpoch};
use clast_protocol::record::get_record_length;

/// Consecutive records of one write epoch.
pub(crate) type Run = (WriteEpoch, Range<u64>);

pub(crate) fn get_record_range(profile: Profile, address: ChunkAddress) -> Range<u64> {
    address.offset..address.offset + get_record_length(&profile, address.length as usize) as u64
}

pub(crate) fn list_committed_runs(volume: &Volume) -> Vec<Run> {
    let get_run =
        |&(epoch, _): &(WriteEpoch, u64)| Some((epoch, volume.get_committed_range(epoch)?));
    let runs = volume.write_epochs.iter().filter_map(get_run);
    runs.filter(|(_, range)| !range.is_empty()).collect()
}

/// Returns the offsets at which each write epoch is final. A later epoch's first record shows a
/// reopen at or before it, which discarded the tails of the earlier ones.
pub(crate) fn compute_epoch_extents<'a>(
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

pub(crate) fn clip_runs(runs: &[Run], extents: &BTreeMap<WriteEpoch, Range<u64>>) -> RangeSet {
    let mut ranges = RangeSet::default();
    for (epoch, range) in runs {
        if let Some(extent) = extents.get(epoch) {
            ranges.insert(range.start..range.end.min(extent.end));
        }
    }
    ranges
}

/// Returns the records that are in both `left` and `right`.
pub(crate) fn intersect_runs(left: &[Run], right: &[Run]) -> Vec<Run> {
    let mut runs = Vec::new();
    for (epoch, range) in left {
        for (_, other) in right.iter().filter(|(other_epoch, _)| other_epoch == epoch) {
            runs.push((
                *epoch,
                range.start.max(other.start)..range.end.min(other.end),
            ));
        }
    }
    runs.retain(|(_, range)| !range.is_empty());
    runs
}
