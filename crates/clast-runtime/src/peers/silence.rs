//! The duration of the recent silences of all nodes.

use std::time::Duration;

use tokio::time::Instant;

/// A node that has been silent for this long is lost, unless most of the others are silent or congested too.
pub const MAX_SILENCE: Duration = Duration::from_secs(1);
/// The mean silence covers about this many, and is forgotten after `SILENCE_LIFETIME` without one.
const SILENCE_SAMPLE_COUNT: u32 = 8;
const SILENCE_LIFETIME: Duration = Duration::from_secs(10);

/// How long recent silences went on after they were noticed, and when the last one ended. Where
/// processors or the network jitter, most end at once, and a hedge would gain nothing.
#[derive(Default)]
pub(super) struct SilenceMeter(Option<(Duration, Instant)>);

impl SilenceMeter {
    pub fn record_silence(&mut self, duration: Duration, now: Instant) {
        let total = self.get_mean(now) * (SILENCE_SAMPLE_COUNT - 1) + duration.min(MAX_SILENCE);
        self.0 = Some((total / SILENCE_SAMPLE_COUNT, now));
    }

    pub fn get_mean(&self, now: Instant) -> Duration {
        let recent = self.0.filter(|&(_, time)| now - time < SILENCE_LIFETIME);
        recent.map_or(MAX_SILENCE, |(mean, _)| mean)
    }
}
