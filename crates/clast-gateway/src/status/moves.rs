//! What the reports of drains and joins have in common.

use std::time::Duration;

use bytesize::ByteSize;

use super::format_count;
use super::summary::MoveProgress;

impl MoveProgress {
    /// Returns the slots left, the time left and the obstacles as one phrase.
    pub(super) fn format_summary(&self) -> String {
        let slots = (self.remaining_slot_count > 0).then(|| {
            let facts = [
                self.percent_done.map(|percent| format!("{percent}% done")),
                Some(format!(
                    "{} ({}) left to move",
                    format_count(self.remaining_slot_count, "slot"),
                    ByteSize(self.remaining_bytes)
                )),
                (self.transfer_count > 0).then(|| format!("{} in transfer", self.transfer_count)),
                (self.remaining_seconds)
                    .map(|seconds| format!("about {}", format_time_left(seconds))),
            ];
            Vec::from_iter(facts.into_iter().flatten()).join(", ")
        });
        Vec::from_iter(slots.into_iter().chain(self.obstacles.iter().cloned())).join("; ")
    }

    /// Adds `obstacles`, or else says that no slot is moving, if that is so.
    pub(super) fn add_obstacles(&mut self, obstacles: impl IntoIterator<Item = Option<String>>) {
        let previous_count = self.obstacles.len();
        self.obstacles.extend(obstacles.into_iter().flatten());
        if self.obstacles.len() == previous_count
            && self.remaining_slot_count > 0
            && self.transfer_count == 0
        {
            self.obstacles
                .push("waits for a gateway to start the next move".into());
        }
    }
}

/// Returns the share of `total_count` that is not among `remaining_count`, rounded down.
pub(super) fn compute_percent_done(remaining_count: usize, total_count: usize) -> usize {
    (100 * total_count.saturating_sub(remaining_count))
        .checked_div(total_count.max(remaining_count))
        .unwrap_or(100)
}

/// Rounds up to two units at most.
fn format_time_left(seconds: u64) -> humantime::FormattedDuration {
    let unit = match seconds {
        ..3600 => 1,
        3600..86_400 => 60,
        86_400.. => 3600,
    };
    humantime::format_duration(Duration::from_secs(
        seconds.div_ceil(unit).saturating_mul(unit),
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn summary_has_the_progress_the_time_left_and_the_obstacles() {
        let mut progress = MoveProgress {
            remaining_slot_count: 2,
            remaining_bytes: 2048,
            percent_done: Some(compute_percent_done(2, 3)),
            remaining_seconds: Some(90_061),
            ..Default::default()
        };
        progress.add_obstacles([None]);
        assert_eq!(
            progress.format_summary(),
            "33% done, 2 slots (2.0 KiB) left to move, about 1day 2h; waits for a gateway to start the next move"
        );
        assert_eq!(
            [(0, 0), (5, 3), (1, 1000)].map(|(left, total)| compute_percent_done(left, total)),
            [100, 0, 99]
        );
    }
}
