//! The repair queue: volumes wait for their start time, then leave in priority order.
//!
//! A volume whose repair failed is delayed exponentially, so it cannot occupy the workers however
//! high its priority is.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use clast_planner::repair::{Assessment, RepairPriority};
use clast_planner::{Timestamp, VolumeId};

const MIN_BACKOFF_MS: u64 = 1000;
const MAX_BACKOFF_MS: u64 = 60_000;
/// A deferred volume waits this many times as long as its attempt took, up to the maximum.
const DEFERRAL_FACTOR: u64 = 10;
const MAX_DEFERRAL_MS: u64 = 6 * 3_600_000;

struct Backoff {
    delay_ms: u64,
    /// When the failed attempt started.
    attempt_time: Timestamp,
    retry_time: Timestamp,
}

#[derive(Default)]
pub(super) struct RepairQueue {
    /// Each entry is also in either `waiting` or `due`.
    entries: HashMap<VolumeId, (Timestamp, RepairPriority)>,
    waiting: BTreeSet<(Timestamp, RepairPriority)>,
    due: BTreeSet<RepairPriority>,
    backoffs: HashMap<VolumeId, Backoff>,
}

impl RepairQueue {
    pub fn count_volumes(&self) -> usize {
        self.entries.len()
    }

    /// Inserts or replaces a volume's entry. It is due at `start_time` or after its backoff.
    pub fn insert_volume(&mut self, priority: RepairPriority, start_time: Timestamp) {
        self.remove_volume(priority.volume);
        let backoff = self.backoffs.get(&priority.volume);
        let start_time = backoff.map_or(start_time, |backoff| backoff.retry_time.max(start_time));
        self.entries.insert(priority.volume, (start_time, priority));
        self.waiting.insert((start_time, priority));
    }

    pub fn remove_volume(&mut self, volume: VolumeId) {
        if let Some((start_time, priority)) = self.entries.remove(&volume) {
            self.waiting.remove(&(start_time, priority));
            self.due.remove(&priority);
        }
    }

    /// Removes and returns the volume with the highest priority among those due at `now`, if it
    /// satisfies `may_start`.
    pub fn pop_due_volume(
        &mut self,
        now: Timestamp,
        may_start: impl Fn(&RepairPriority) -> bool,
    ) -> Option<VolumeId> {
        while let Some(&(start_time, priority)) = self.waiting.first()
            && start_time <= now
        {
            self.waiting.pop_first();
            self.due.insert(priority);
        }
        let volume = self.due.first().copied().filter(may_start)?.volume;
        self.remove_volume(volume);
        Some(volume)
    }

    /// Returns the earliest start time that `pop_due_volume` has not seen pass.
    pub fn get_next_start_time(&self) -> Option<Timestamp> {
        self.waiting.first().map(|&(start_time, _)| start_time)
    }

    /// Iterates over the volumes that `pop_due_volume` has not seen due, and that are due at `time`.
    pub fn iter_upcoming_volumes(&self, time: Timestamp) -> impl Iterator<Item = VolumeId> {
        (self.waiting.iter())
            .take_while(move |&&(start_time, _)| start_time <= time)
            .map(|(_, priority)| priority.volume)
    }

    /// Doubles the backoff that applies when `volume` is next inserted.
    pub fn record_failure(&mut self, volume: VolumeId, attempt_time: Timestamp, now: Timestamp) {
        let previous_delay_ms = self
            .backoffs
            .get(&volume)
            .map_or(0, |backoff| backoff.delay_ms);
        let delay_ms = (previous_delay_ms * 2).clamp(MIN_BACKOFF_MS, MAX_BACKOFF_MS);
        self.backoffs.insert(
            volume,
            Backoff {
                delay_ms,
                attempt_time,
                retry_time: Timestamp(now.0 + delay_ms),
            },
        );
    }

    /// Extends the backoff after an attempt that a retry would repeat in full, so that audits which
    /// restore nothing take a small share of the disks' time.
    pub fn defer_volume(&mut self, volume: VolumeId, attempt_duration: Duration, now: Timestamp) {
        if let Some(backoff) = self.backoffs.get_mut(&volume) {
            let delay_ms = attempt_duration.as_millis() as u64 * DEFERRAL_FACTOR;
            backoff.retry_time = backoff
                .retry_time
                .max(Timestamp(now.0 + delay_ms.min(MAX_DEFERRAL_MS)));
        }
    }

    /// Inserts the volume of `assessment`. Its backoff does not delay a slot that was not yet due
    /// in the failed attempt.
    pub fn insert_assessment(&mut self, assessment: &Assessment) {
        if let Some(backoff) = self.backoffs.get_mut(&assessment.priority.volume)
            && let Some(start_time) = assessment.get_start_time_after(backoff.attempt_time)
        {
            backoff.retry_time = backoff.retry_time.min(start_time);
        }
        self.insert_volume(assessment.priority, assessment.start_time);
    }

    pub fn clear_backoff(&mut self, volume: VolumeId) {
        self.backoffs.remove(&volume);
    }

    pub fn clear_all_backoffs(&mut self) {
        self.backoffs.clear();
    }
}

#[cfg(test)]
mod tests {
    use clast_codec::{Matrix, Profile};
    use clast_planner::repair::{RepairDelays, RepairSchedule};
    use clast_planner::{Generation, Liveness, Node, NodeId, SiteId, Slot, Volume};

    use super::*;

    fn insert_volume(queue: &mut RepairQueue, id: u64, margin: i64, start_ms: u64) {
        queue.insert_volume(
            RepairPriority {
                margin,
                has_all_slots: false,
                volume: VolumeId(id),
            },
            Timestamp(start_ms),
        );
    }

    fn drain_due_volumes(queue: &mut RepairQueue, now_ms: u64) -> Vec<u64> {
        std::iter::from_fn(|| queue.pop_due_volume(Timestamp(now_ms), |_| true))
            .map(|id| id.0)
            .collect()
    }

    #[test]
    fn due_volumes_leave_with_the_smallest_margin_first() {
        let mut queue = RepairQueue::default();
        for (id, margin, start_ms) in [
            (1, 9, 10),
            (2, 8, 20),
            (3, 1, 99),
            (4, 9, 0),
            (4, 2, 30),
            (5, 0, 0),
        ] {
            insert_volume(&mut queue, id, margin, start_ms);
        }
        queue.remove_volume(VolumeId(5));
        assert_eq!(drain_due_volumes(&mut queue, 50), [4, 2, 1]);
        assert_eq!(queue.get_next_start_time(), Some(Timestamp(99)));
        assert_eq!(queue.count_volumes(), 1);
    }

    #[test]
    fn a_deferral_for_undecodable_damage_does_not_delay_a_later_loss() {
        let mut nodes = Vec::from_iter((0..9).map(|id| Node::new(NodeId(id), "", SiteId(0))));
        let slots = nodes.iter().map(|node| Slot::new(node.id, Generation(1)));
        let mut volume = Volume::new(VolumeId(1), Matrix::zero(9, 4).into(), slots.collect());
        volume.slots[0].damaged.insert(0..512);
        let delay = Duration::from_secs(5);
        let delays = RepairDelays {
            repair_delay: delay,
            site_outage_delay: delay,
        };
        let mut queue = RepairQueue::default();
        queue.record_failure(volume.id, Timestamp(10_000), Timestamp(30_000));
        queue.defer_volume(volume.id, Duration::from_secs(20), Timestamp(30_000));
        let since = Timestamp(28_000);
        for (liveness, expected_ms) in [(Liveness::Up, 230_000), (Liveness::Down { since }, 33_000)]
        {
            nodes[1].liveness = liveness;
            let topology = nodes.iter().cloned().collect();
            let schedule = RepairSchedule::new(Profile::SMALL, delays, &topology);
            queue.insert_assessment(&schedule.assess_volume(&volume).unwrap());
            assert_eq!(queue.get_next_start_time(), Some(Timestamp(expected_ms)));
        }
    }

    #[test]
    fn a_failing_volume_does_not_block_others() {
        let mut queue = RepairQueue::default();
        for expected_delay_ms in [1000, 2000, 4000, 8000, 16_000, 32_000, 60_000, 60_000] {
            queue.record_failure(VolumeId(1), Timestamp(0), Timestamp(0));
            insert_volume(&mut queue, 1, 0, 0);
            insert_volume(&mut queue, 2, 9, 0);
            assert_eq!(drain_due_volumes(&mut queue, expected_delay_ms - 1), [2]);
            assert_eq!(drain_due_volumes(&mut queue, expected_delay_ms), [1]);
        }
        queue.clear_all_backoffs();
        insert_volume(&mut queue, 1, 0, 0);
        assert_eq!(drain_due_volumes(&mut queue, 0), [1]);
    }
}
