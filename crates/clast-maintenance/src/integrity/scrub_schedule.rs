//! Decides when each part of a volume is scrubbed.
//!
//! Each volume starts a pass at a fixed phase of the interval, and spreads it over its share of the
//! gateway's time. The decision depends only on the clock and the committed progress, so restarts
//! and changes of the set of gateways neither repeat nor postpone work.

use std::time::Duration;

use clast_metadata::{ClusterView, PartialPass, ScrubProgress, ScrubRequest, ScrubScope};
use clast_planner::{RangeSet, SlotIndex, Timestamp, Volume, VolumeId};

/// 2^64 divided by the golden ratio. Its multiples spread consecutive IDs evenly.
const PHASE_MULTIPLIER: u64 = 0x9E37_79B9_7F4A_7C15;

/// What a pass audits in one volume.
#[derive(Clone, Copy)]
pub(super) enum Selection<'view> {
    Volume,
    Slot(SlotIndex),
    Ranges(&'view RangeSet),
}

pub(super) struct ScrubSchedule<'view> {
    pub interval: Duration,
    request: &'view ScrubRequest,
    /// The recovery epoch of `cluster`.
    recovery_epoch: u32,
    /// The time over which a pass over one volume is spread.
    pass_duration: Duration,
}

impl<'view> ScrubSchedule<'view> {
    pub fn new(interval: Duration, view: &'view ClusterView) -> Self {
        let volume_count = view.volume_count() / view.live_gateways().count().max(1);
        Self {
            interval,
            request: view.scrub_request(),
            recovery_epoch: view.next_generation().get_recovery_epoch(),
            pass_duration: interval.div_f64(volume_count.max(2) as f64),
        }
    }

    /// Returns the state from which work on `volume` continues, if any is due at `now`. Unless the
    /// selection is the whole volume, that work is the partial pass of the state.
    pub fn find_due_work<M>(
        &self,
        volume: &Volume<M>,
        progress: Option<&ScrubProgress>,
        now: Timestamp,
    ) -> Option<(ScrubProgress, Selection<'view>)> {
        let selection = self.find_pending_selection(volume, progress);
        let Some(selection @ (Selection::Slot(_) | Selection::Ranges(_))) = selection else {
            let due = self.find_due_pass(volume, progress, selection.is_some(), now)?;
            return Some((due, Selection::Volume));
        };
        let mut due =
            (progress.cloned()).or_else(|| self.find_due_pass(volume, None, false, now))?;
        if self.find_partial_pass(&due).is_none() {
            due.partial_pass = Some(Box::new(PartialPass {
                request_number: self.request.number,
                next_offset: Some(0),
                ..PartialPass::default()
            }));
        }
        Some((due, selection))
    }

    /// Like [`Self::find_due_work`], for a pass over all of `volume`.
    fn find_due_pass<M>(
        &self,
        volume: &Volume<M>,
        progress: Option<&ScrubProgress>,
        is_requested: bool,
        now: Timestamp,
    ) -> Option<ScrubProgress> {
        let build_progress = |next_offset| ScrubProgress {
            sequence: progress.map_or(0, |progress| progress.sequence),
            completed_at: progress.and_then(|progress| progress.completed_at),
            request_number: self.request.number,
            is_requested,
            started_at: now,
            next_offset,
            // The new pass supersedes the findings of a partial one, which must not start again.
            partial_pass: (progress.and_then(|progress| self.find_partial_pass(progress))).map(
                |pass| {
                    Box::new(PartialPass {
                        request_number: pass.request_number,
                        ..PartialPass::default()
                    })
                },
            ),
            ..ScrubProgress::default()
        };
        let Some(progress) = progress else {
            return Some(build_progress(is_requested.then_some(0)));
        };
        if progress.request_number < self.request.number {
            if is_requested {
                return Some(build_progress(Some(0)));
            }
            if progress.is_requested && progress.next_offset.is_some() {
                // The pass was cancelled, so the next periodic one follows the last complete one.
                return Some(ScrubProgress {
                    next_offset: None,
                    started_at: progress.completed_at.unwrap_or(progress.started_at),
                    ..progress.clone()
                });
            }
        }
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

    /// Returns what the latest request selects of `volume`, unless that has been audited.
    pub fn find_pending_selection<M>(
        &self,
        volume: &Volume<M>,
        progress: Option<&ScrubProgress>,
    ) -> Option<Selection<'view>> {
        let selection = self.find_selection(volume)?;
        let is_finished = progress.is_some_and(|progress| match selection {
            Selection::Volume => {
                progress.request_number >= self.request.number
                    && !(progress.is_requested && progress.next_offset.is_some())
            }
            _ => (self.find_partial_pass(progress)).is_some_and(|pass| pass.next_offset.is_none()),
        });
        (!is_finished).then_some(selection)
    }

    /// Returns the partial pass of `progress` if it belongs to the latest request.
    pub fn find_partial_pass<'progress>(
        &self,
        progress: &'progress ScrubProgress,
    ) -> Option<&'progress PartialPass> {
        (progress.partial_pass.as_deref()).filter(|pass| pass.request_number == self.request.number)
    }

    /// Returns whether `progress` has skipped every slot that the latest request selects of `volume`,
    /// or `None` if the request selects no records there.
    pub fn is_selection_skipped(&self, volume: &Volume, progress: &ScrubProgress) -> Option<bool> {
        if (volume.released.find_gaps(0..volume.committed_length)).is_empty() {
            return None;
        }
        let get_partial_count = || Some(self.find_partial_pass(progress)?.skipped_slots.len());
        Some(match self.find_selection(volume)? {
            Selection::Volume => progress.skipped_slots.len() == volume.slots.len(),
            Selection::Slot(_) => get_partial_count()? > 0,
            Selection::Ranges(_) => get_partial_count()? == volume.slots.len(),
        })
    }

    /// Returns whether no pass has ended for two intervals.
    pub fn is_overdue(&self, progress: &ScrubProgress, now: Timestamp) -> bool {
        now.saturating_duration_since(progress.completed_at.unwrap_or(progress.started_at)) / 2
            > self.interval
    }

    fn find_selection<M>(&self, volume: &Volume<M>) -> Option<Selection<'view>> {
        let request = self.request;
        if request.number == 0
            || volume.id.get_sequence_number() > request.last_volume.get_sequence_number()
        {
            return None;
        }
        let Some(scope) = &request.scope else {
            return Some(Selection::Volume);
        };
        match scope {
            ScrubScope::Cancelled => None,
            ScrubScope::Volume(id) => (*id == volume.id).then_some(Selection::Volume),
            ScrubScope::Node {
                node,
                next_generation,
            } => (volume.iter_slots())
                .find(|(_, slot)| slot.node == *node && slot.generation < *next_generation)
                .map(|(index, _)| Selection::Slot(index)),
            ScrubScope::Prefix {
                ranges,
                recovery_epoch,
                ..
            } => (ranges.get(&volume.id))
                .filter(|_| *recovery_epoch == self.recovery_epoch)
                .map(Selection::Ranges),
        }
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
    fn cancelled_pass_ends_and_does_not_postpone_the_periodic_one() {
        let schedule = ScrubSchedule {
            interval: Duration::from_secs(10),
            request: &ScrubRequest {
                number: 2,
                last_volume: VolumeId(1),
                scope: Some(ScrubScope::Cancelled),
            },
            recovery_epoch: 0,
            pass_duration: Duration::from_secs(1),
        };
        let (volume, now) = (Volume::new(VolumeId(1), (), Vec::new()), Timestamp(10_000));
        let running = ScrubProgress {
            request_number: 1,
            is_requested: true,
            started_at: now,
            next_offset: Some(512),
            completed_at: Some(Timestamp(0)),
            ..ScrubProgress::default()
        };
        let (ended, _) = schedule
            .find_due_work(&volume, Some(&running), now)
            .unwrap();
        assert_eq!(
            (ended.next_offset, ended.completed_at),
            (None, running.completed_at)
        );
        let (periodic, _) = schedule.find_due_work(&volume, Some(&ended), now).unwrap();
        assert_eq!(
            (periodic.next_offset, periodic.is_requested),
            (Some(0), false)
        );
    }

    #[test]
    fn each_batch_is_due_once_per_interval_at_an_even_rate() {
        const VOLUME_COUNT: u64 = 50;
        const BATCH_COUNT: u64 = 20;
        let schedule = ScrubSchedule {
            interval: Duration::from_secs(10),
            request: &ScrubRequest::default(),
            recovery_epoch: 0,
            pass_duration: Duration::from_secs(10) / VOLUME_COUNT as u32,
        };
        let mut batches_per_second = [0; 30];
        for id in 1..=VOLUME_COUNT {
            let mut volume = Volume::new(VolumeId(id), (), Vec::new());
            volume.committed_length = BATCH_COUNT;
            let mut stored = None;
            for time_ms in 0..30_000 {
                if let Some((mut progress, _)) =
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
