//! Maps the undecodable records of a file to its bytes, and those to the times of its channels.

use std::collections::{BTreeMap, HashMap};

use clast_codec::Profile;
use clast_metadata::{ChunkRef, ClusterView, Manifest};
use clast_mseed::{FileIndex, Interval};
use clast_planner::repair::find_unrepairable_ranges;
use clast_planner::{RangeSet, VolumeId};
use clast_stripes::read::get_record_range;
use clast_waveform::ChannelReport;

use super::VolumeLoss;

/// Returns whether the `losses` of a file include its `chunk`.
pub(super) fn is_lost(
    profile: Profile,
    losses: &BTreeMap<VolumeId, VolumeLoss>,
    chunk: &ChunkRef,
) -> bool {
    (losses.get(&chunk.address.volume))
        .is_some_and(|loss| loss.undecodable.overlaps(&get_record_range(profile, chunk)))
}

/// Finds the symbols that the usable slots do not span. An undecodable chunk keeps all others, such as
/// those whose unit rows are intact.
pub(super) struct LostSymbols<'view> {
    profile: Profile,
    view: &'view ClusterView,
    /// The ranges of record space that lack a symbol, by volume and symbol index.
    ranges: HashMap<(VolumeId, usize), RangeSet>,
}

impl<'view> LostSymbols<'view> {
    pub fn new(profile: Profile, view: &'view ClusterView) -> Self {
        Self {
            profile,
            view,
            ranges: HashMap::new(),
        }
    }

    /// Returns the bytes of the file of `manifest` that its `losses` make unreadable.
    pub fn find_byte_ranges(
        &mut self,
        manifest: &Manifest,
        losses: &BTreeMap<VolumeId, VolumeLoss>,
    ) -> RangeSet {
        let mut byte_ranges = RangeSet::default();
        for (mut offset, stripe) in manifest.stripes.iter_range(0..manifest.size) {
            let layout = stripe.get_layout(self.profile);
            for (position, bytes) in layout.iter_blocks(0..stripe.length() as usize) {
                let (chunk, end) = (
                    &stripe.chunks()[position.chunk],
                    offset + bytes.len() as u64,
                );
                if is_lost(self.profile, losses, chunk)
                    && self.is_symbol_lost(chunk, position.symbol)
                {
                    byte_ranges.insert(offset..end);
                }
                offset = end;
            }
        }
        byte_ranges
    }

    fn is_symbol_lost(&mut self, chunk: &ChunkRef, symbol: usize) -> bool {
        let Some(volume) = self.view.get_volume(chunk.address.volume) else {
            return true;
        };
        let ranges = self.ranges.entry((volume.id, symbol)).or_insert_with(|| {
            let mut unit_row = vec![0; self.profile.symbol_count()];
            unit_row[symbol] = 1;
            find_unrepairable_ranges(self.profile, self.view.topology(), volume, &unit_row)
        });
        ranges.overlaps(&get_record_range(self.profile, chunk))
    }
}

/// Returns the intervals of the blocks of `index` that overlap `byte_ranges`. A query reads whole
/// blocks, so it fails for all of such an interval.
pub(super) fn find_time_ranges(index: &FileIndex, byte_ranges: &RangeSet) -> Vec<ChannelReport> {
    let reports = index.series.iter().flat_map(|(id, series)| {
        let blocks =
            (series.blocks.iter()).filter(|block| byte_ranges.overlaps(&block.get_range()));
        let intervals = Interval::compute_union(blocks.map(|block| block.get_interval()).collect());
        intervals.into_iter().map(|interval| ChannelReport {
            channel: id.channel.to_string(),
            quality: id.quality.to_code(),
            start: interval.start.to_string(),
            end: interval.end.to_string(),
        })
    });
    reports.collect()
}
