//! The volumes that a gateway does not reopen, because a slot is on a full disk. Its holder may have
//! other disks, and then still reports free space.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use clast_planner::{NodeId, VolumeId};

/// How long such a volume is not reopened.
const FULL_DISK_PERIOD: Duration = Duration::from_hours(24);

/// A node that refuses every append would otherwise make a gateway create volumes without end. So it has
/// only this many rounds per `LIMIT_PERIOD`. A round covers the volumes that exist at its first refusal,
/// which include all that have a slot on a disk that has just filled up.
const MAX_ROUND_COUNT: usize = 16;
const LIMIT_PERIOD: Duration = Duration::from_hours(1);

/// The refusals of one node since `start_time`.
struct Refusals {
    start_time: Instant,
    /// The newest volume at the start of the current round.
    newest_volume: VolumeId,
    /// The rounds after the first.
    round_count: usize,
}

#[derive(Default)]
pub(super) struct FullVolumes {
    refusal_times: HashMap<VolumeId, Instant>,
    refusals: HashMap<NodeId, Refusals>,
}

impl FullVolumes {
    /// Records that `node` has refused an append to `volume`. `newest_volume` is the cluster's newest archive volume.
    pub(super) fn record_refusal(
        &mut self,
        volume: VolumeId,
        node: NodeId,
        newest_volume: VolumeId,
        now: Instant,
    ) {
        // A staging volume is never reopened.
        if volume.is_staging() {
            return;
        }
        self.remove_expired_refusals(now);
        let refusals = self.refusals.entry(node).or_insert(Refusals {
            start_time: now,
            newest_volume,
            round_count: 0,
        });
        if volume > refusals.newest_volume {
            if refusals.round_count == MAX_ROUND_COUNT {
                return;
            }
            refusals.round_count += 1;
            refusals.newest_volume = newest_volume;
        }
        self.refusal_times.insert(volume, now);
    }

    pub(super) fn remove_expired_refusals(&mut self, now: Instant) {
        (self.refusal_times).retain(|_, &mut time| now - time < FULL_DISK_PERIOD);
        (self.refusals).retain(|_, refusals| now - refusals.start_time < LIMIT_PERIOD);
    }

    pub(super) fn contains(&self, volume: VolumeId) -> bool {
        self.refusal_times.contains_key(&volume)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn volumes_on_further_full_disks_are_skipped() {
        let (mut volumes, now) = (FullVolumes::default(), Instant::now());
        // Each disk has 33 volumes, which were created after the previous one had filled up.
        for id in (1..=99).map(VolumeId) {
            volumes.record_refusal(id, NodeId(1), VolumeId(id.0.next_multiple_of(33)), now);
            assert!(volumes.contains(id), "volume {id} would be reopened");
        }
    }

    #[test]
    fn node_rules_out_every_earlier_volume_but_few_new_ones() {
        let (mut volumes, start_time) = (FullVolumes::default(), Instant::now());
        let mut count_recorded_volumes = |now| {
            let ids = (1..=200).map(VolumeId);
            for id in ids
                .clone()
                .skip_while(|&id| now > start_time && id.0 <= 116)
            {
                let newest_volume = VolumeId(if now > start_time { 200 } else { id.0.max(100) });
                volumes.record_refusal(id, NodeId(1), newest_volume, now);
            }
            ids.filter(|&id| volumes.contains(id)).count()
        };
        assert_eq!(count_recorded_volumes(start_time), 116);
        assert_eq!(count_recorded_volumes(start_time + LIMIT_PERIOD / 2), 116);
        assert_eq!(count_recorded_volumes(start_time + LIMIT_PERIOD), 200);
        assert_eq!(count_recorded_volumes(start_time + FULL_DISK_PERIOD), 84);
    }
}
