//! Decides when each part of a volume is scrubbed.
//!
//! Each volume starts a pass at a fixed phase of the interval, and spreads it over its share of the
//! gateway's time. The decision depends only on the clock and the committed progress, so restarts
//! and changes of the set of gateways neither repeat nor postpone work.

use std::time::Duration;

use clast_metadata::{ClusterView, ScrubProgress, ScrubRequest};
use clast_planner::{Timestamp, Volume, VolumeId};

/// 2^64 divided by the golden ratio. Its multiples spread consecutive IDs evenly.
const PHASE_MULTIPLIER: u64 = 0x9E37_79B9_7F4A_7C15;

pub(super) struct ScrubSchedule {
    pub interval: Duration,
    request: ScrubRequest,
    /// The time over which a pass over one volume is spread.
    pass_duration: Duration,
}

impl ScrubSchedule {
    pub fn new(interval: Duration, view: &ClusterView) -> Self {
        let volume_count = view.volume_count() / view.live_gateways().count().max(1);
        Self {
            interval,
            request: view.scrub_request(),
            pass_duration: interval.div_f64(volume_count.max(2) as f64),
        }
    }

    /// Returns the state from which work on `volume` continues, if any is due at `now`.
    pub fn find_due_work<M>(
        &self,
        volume: &Volume<M>,
        progress: Option<&ScrubProgress>,
        now: Timestamp,
    ) -> Option<ScrubProgress> {
        let build_progress = |next_offset| ScrubProgress {
            sequence: progress.map_or(0, |progress| progress.sequence),
            completed_at: progress.and_then(|progress| progress.completed_at),
            request_number: self.request.number,
            is_requested: self.has_new_request(volume.id, progress),
            started_at: now,
            next_offset,
            ..ScrubProgress::default()
        };
        if self.has_new_request(volume.id, progress) {
            return Some(build_progress(Some(0)));
        }
        let Some(progress) = progress else {
            return Some(build_progress(None));
        };
        let Some(offset) = progress.next_offset else {
            let is_due =
                self.get_cycle(volume.id, now) != self.get_cycle(volume.id, progress.started_at);
            return is_due.then(|| build_progress(Some(0)));
        };
        let fraction = (offset as f64 / volume.committed_length.max(1) as f64).min(1.0);
        // A start in the future, from a wrong clock, must not suspend the pass.
        let elapsed = Duration::from_millis(now.0.abs_diff(progress.started_at.0));
        (progress.is_requested || elapsed >= self.pass_duration.mul_f64(fraction))
            .then(|| progress.clone())
    }

    /// Returns whether the latest request still waits for `volume`.
    pub fn is_pending(&self, volume: VolumeId, progress: Option<&ScrubProgress>) -> bool {
        self.has_new_request(volume, progress)
            || progress
                .is_some_and(|progress| progress.is_requested && progress.next_offset.is_some())
    }

    /// Returns whether no pass has ended for two intervals.
    pub fn is_overdue(&self, progress: &ScrubProgress, now: Timestamp) -> bool {
        now.saturating_duration_since(progress.completed_at.unwrap_or(progress.started_at)) / 2
            > self.interval
    }

    fn has_new_request(&self, volume: VolumeId, progress: Option<&ScrubProgress>) -> bool {
        volume.get_sequence_number() <= self.request.last_volume.get_sequence_number()
            && progress.map_or(0, |progress| progress.request_number) < self.request.number
    }

    /// Returns a number that increases once per interval, at the phase of `volume`.
    fn get_cycle(&self, volume: VolumeId, time: Timestamp) -> u128 {
        let interval_ms = self.interval.as_millis().clamp(1, u64::MAX.into());
        let phase_ms = (u128::from(volume.0.wrapping_mul(PHASE_MULTIPLIER)) * interval_ms) >> 64;
        (u128::from(time.0) + phase_ms) / interval_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_batch_is_due_once_per_interval_at_an_even_rate() {
        const VOLUME_COUNT: u64 = 50;
        const BATCH_COUNT: u64 = 20;
        let schedule = ScrubSchedule {
            interval: Duration::from_secs(10),
            request: ScrubRequest::default(),
            pass_duration: Duration::from_secs(10) / VOLUME_COUNT as u32,
        };
        let mut batches_per_second = [0; 30];
        for id in 1..=VOLUME_COUNT {
            let mut volume = Volume::new(VolumeId(id), (), Vec::new());
            volume.committed_length = BATCH_COUNT;
            let mut stored = None;
            for time_ms in 0..30_000 {
                if let Some(mut progress) =
                    schedule.find_due_work(&volume, stored.as_ref(), Timestamp(time_ms))
                {
                    if let Some(offset) = progress.next_offset {
                        batches_per_second[time_ms as usize / 1000] += 1;
                        progress.next_offset = (offset + 1 < BATCH_COUNT).then_some(offset + 1);
                    }
                    stored = Some(progress);
                }
            }
        }
        for interval in batches_per_second[10..].chunks(10) {
            assert_eq!(interval.iter().sum::<u64>(), VOLUME_COUNT * BATCH_COUNT);
            assert!(
                interval.iter().all(|count| (70..=130).contains(count)),
                "{interval:?}"
            );
        }
    }
}
