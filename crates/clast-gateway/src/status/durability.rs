//! How many more losses each volume is proven to survive.

use std::collections::BTreeMap;

use clast_codec::{Layout, Profile, SlotSet};
use clast_maintenance::integrity::VolumeLoss;
use clast_planner::{RangeSet, Slot, Topology, Volume};
use serde::{Deserialize, Serialize};

const MAX_LISTED_VOLUME_COUNT: usize = 10;

/// The redundancy of the volumes that hold data.
///
/// A volume's *loss margin* is the profile's tolerance minus the most slots that are unavailable or
/// damaged for any one chunk, or what its layout certifies beyond a whole group if that is more. Below zero the certificate no longer applies, and the rank decides.
/// Margins and missing bytes leave out the ranges whose loss is acknowledged.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DurabilityReport {
    /// The lowest loss margin.
    pub min_loss_margin: i64,
    /// The lowest loss margin of the chunks that can be decoded, and at most 0 while a volume has too few
    /// slots for any chunk.
    #[serde(default)]
    pub min_readable_loss_margin: i64,
    /// The number of volumes with each loss margin.
    pub volume_counts_by_margin: BTreeMap<i64, usize>,
    /// Some volumes below the full margin, lowest margin first.
    pub weakest_volumes: Vec<VolumeMargin>,
    /// The number of volumes with a chunk that the usable slots cannot decode.
    pub unreadable_volume_count: usize,
    /// The number of those volumes whose whole loss is acknowledged.
    #[serde(default)]
    pub acknowledged_volume_count: usize,
    /// The bytes of slot files that are unavailable or damaged.
    pub missing_bytes: u64,
}

impl DurabilityReport {
    /// Counts the volumes with a loss that is not acknowledged.
    pub fn count_unacknowledged_volumes(&self) -> usize {
        self.unreadable_volume_count - self.acknowledged_volume_count
    }
}

/// The loss margin of one volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct VolumeMargin {
    /// The number of further losses that the volume is proven to survive.
    pub loss_margin: i64,
    /// The volume ID.
    pub id: u64,
}

/// Visits every slot, so call it on a blocking thread.
pub(super) fn assess_durability<'a>(
    profile: Profile,
    topology: &Topology,
    volumes: impl Iterator<Item = &'a Volume>,
    find_loss: impl Fn(&Volume) -> VolumeLoss,
) -> DurabilityReport {
    let tolerance = profile.tolerance() as i64;
    let mut report = DurabilityReport {
        min_loss_margin: tolerance,
        min_readable_loss_margin: tolerance,
        ..Default::default()
    };
    for volume in volumes {
        let data_length = volume.get_referenced_length();
        if data_length == 0 {
            continue;
        }
        if volume.is_healthy(topology) {
            *report.volume_counts_by_margin.entry(tolerance).or_default() += 1;
            continue;
        }
        let loss = find_loss(volume);
        report.unreadable_volume_count += usize::from(!loss.undecodable.is_empty());
        report.acknowledged_volume_count += usize::from(loss.is_acknowledged());
        let expected_length = data_length.saturating_sub(loss.acknowledged.total_length());
        if expected_length == 0 {
            continue;
        }
        let available = list_available_slots(topology, volume);
        report.missing_bytes += (volume.slots.len() - available.len()) as u64 * expected_length;
        report.missing_bytes += (available.iter())
            .map(|(_, slot)| {
                volume
                    .get_referenced_damage(slot)
                    .difference(&loss.acknowledged)
                    .total_length()
            })
            .sum::<u64>();

        let compute_margin = |ranges| compute_remaining_margin(profile, topology, volume, ranges);
        let loss_margin = compute_margin(&loss.acknowledged);
        // The unit rows of a volume that cannot be decoded are still read, and each has one holder.
        let available_slots = Vec::from_iter(available.iter().map(|&(index, _)| index));
        let slot_margin = compute_chunk_margin(volume.get_layout(profile), &available_slots);
        report.min_readable_loss_margin = (report.min_readable_loss_margin)
            .min(compute_margin(&loss.undecodable))
            .min(slot_margin.max(0));
        report.min_loss_margin = report.min_loss_margin.min(loss_margin);
        *report
            .volume_counts_by_margin
            .entry(loss_margin)
            .or_default() += 1;
        if loss_margin < tolerance {
            let id = volume.id.0;
            report
                .weakest_volumes
                .push(VolumeMargin { loss_margin, id });
        }
    }
    report.weakest_volumes.sort_unstable();
    report.weakest_volumes.truncate(MAX_LISTED_VOLUME_COUNT);
    report
}

/// Returns the loss margin of the referenced data outside `lost_ranges`, or the tolerance if there is none.
pub(super) fn compute_remaining_margin(
    profile: Profile,
    topology: &Topology,
    volume: &Volume,
    lost_ranges: &RangeSet,
) -> i64 {
    if lost_ranges.total_length() >= volume.get_referenced_length() {
        return profile.tolerance() as i64;
    }
    let ignored_ranges = lost_ranges.iter().chain(volume.unreferenced.iter());
    compute_loss_margin(profile, topology, volume, &ignored_ranges.collect())
}

/// Returns the loss margin of the chunks of `volume` outside `ignored_ranges`.
pub(super) fn compute_loss_margin(
    profile: Profile,
    topology: &Topology,
    volume: &Volume,
    ignored_ranges: &RangeSet,
) -> i64 {
    iter_usable_sets(&list_available_slots(topology, volume), ignored_ranges)
        .map(|usable| compute_chunk_margin(volume.get_layout(profile), &usable))
        .fold(profile.tolerance() as i64, i64::min)
}

fn compute_chunk_margin(layout: Layout, usable_slots: &[usize]) -> i64 {
    layout.get_margin(
        SlotSet::from_iter(0..layout.slot_count()) - usable_slots.iter().copied().collect(),
    )
}

fn list_available_slots<'a>(topology: &Topology, volume: &'a Volume) -> Vec<(usize, &'a Slot)> {
    let slots = volume.slots.iter().enumerate();
    slots
        .filter(|(_, slot)| slot.is_available(topology))
        .collect()
}

/// Yields the indices of the undamaged slots at offset 0, wherever a damaged range starts and
/// wherever one of `ignored_ranges` ends. The set at any other offset contains one of these.
fn iter_usable_sets(
    available: &[(usize, &Slot)],
    ignored_ranges: &RangeSet,
) -> impl Iterator<Item = Vec<usize>> {
    let damaged = available.iter().flat_map(|(_, slot)| slot.damaged.iter());
    let offsets = (damaged.map(|range| range.start))
        .chain(ignored_ranges.iter().map(|range| range.end))
        .chain([0]);
    offsets
        .filter(|&offset| !ignored_ranges.contains(offset))
        .map(|offset| {
            let usable = available
                .iter()
                .filter(|(_, slot)| !slot.damaged.contains(offset));
            usable.map(|&(index, _)| index).collect()
        })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use clast_codec::draw_certified_matrix;
    use clast_planner::repair::find_undecodable_ranges;
    use clast_planner::{Generation, Node, NodeId, SiteId, SlotState, VolumeId};
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// Assesses a 100-byte volume with 10 damaged bytes at each of `damage_starts`, given as (slot, offset).
    fn build_report(lost_slots: &[usize], damage_starts: &[(usize, u64)]) -> DurabilityReport {
        let nodes = (0..9).map(NodeId);
        let topology = nodes
            .clone()
            .map(|id| Node::new(id, "", SiteId(0)))
            .collect();
        let matrix = draw_certified_matrix(
            Profile::SMALL.group_layout(),
            &mut ChaCha8Rng::seed_from_u64(1),
        );
        let slots = nodes.map(|id| Slot::new(id, Generation(1))).collect();
        let mut volume = Volume::new(VolumeId(1), Arc::new(matrix), slots);
        volume.committed_length = 100;
        for &slot in lost_slots {
            volume.slots[slot].state = SlotState::Lost;
        }
        for &(slot, start) in damage_starts {
            volume.slots[slot].damaged.insert(start..start + 10);
        }
        let find_loss = |volume: &Volume| VolumeLoss {
            undecodable: find_undecodable_ranges(Profile::SMALL, &topology, volume),
            ..VolumeLoss::default()
        };
        assess_durability(Profile::SMALL, &topology, [&volume].into_iter(), find_loss)
    }

    /// Returns the loss margin, unreadable volume count and missing bytes.
    fn assess_volume(lost_slots: &[usize], damage_starts: &[(usize, u64)]) -> (i64, usize, u64) {
        let report = build_report(lost_slots, damage_starts);
        (
            report.min_loss_margin,
            report.unreadable_volume_count,
            report.missing_bytes,
        )
    }

    #[test]
    fn damaged_ranges_add_up_only_where_they_overlap() {
        assert_eq!(assess_volume(&[], &[]), (3, 0, 0));
        assert_eq!(
            assess_volume(&[0], &[(1, 10), (2, 20), (3, 30)]),
            (1, 0, 130)
        );
        assert_eq!(
            assess_volume(&[0], &[(1, 10), (2, 19), (3, 30)]),
            (0, 0, 130)
        );
    }

    #[test]
    fn readable_margin_never_rises_when_a_volume_becomes_undecodable() {
        let lost_slots = [0, 1, 2, 3, 4, 5, 6];
        let get_margin = |count| build_report(&lost_slots[..count], &[]).min_readable_loss_margin;
        assert_eq!([0, 1, 2, 3, 6, 7].map(get_margin), [3, 2, 1, 0, 0, 0]);
        let damage_starts = Vec::from_iter((1..9).map(|slot| (slot, 10)));
        let report = build_report(&[0], &damage_starts);
        assert_eq!(report.min_readable_loss_margin, 2);
    }

    #[test]
    fn rank_decides_beyond_the_tolerance() {
        assert_eq!(assess_volume(&[0, 1, 3, 6], &[]), (-1, 0, 400));
        assert_eq!(
            assess_volume(&[0, 1, 3, 6], &[(2, 50), (4, 55)]),
            (-3, 1, 420)
        );
    }
}
