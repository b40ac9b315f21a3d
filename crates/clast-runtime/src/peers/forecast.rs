//! Predicts what waiting for a read would cost, which is the evidence for every hedge.

use std::time::Duration;

use clast_planner::{Generation, NodeId};
use tokio::time::Instant;

use super::silence::MAX_SILENCE;
use super::table::HealthTable;

/// No younger read of a responsive node is late, however fast the network and the disks are.
const MIN_EXPECTED_LATENCY: Duration = Duration::from_millis(200);

/// The expected fate of a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Forecast {
    /// The node answers, and the read is expected to be delayed by this much more.
    Delayed(Duration),
    /// The node has just stopped answering probes, and is expected to answer after this long.
    Silent(Duration),
    /// The node is down, its link is slow, or the disk is stuck.
    Lost,
}

impl Forecast {
    /// Returns the time that waiting for the read is expected to add.
    pub fn get_delay(self) -> Duration {
        match self {
            Self::Delayed(delay) | Self::Silent(delay) => delay,
            Self::Lost => Duration::MAX,
        }
    }
}

/// A read that has been sent and not answered.
#[derive(Clone, Copy, Debug)]
pub struct PendingRead {
    pub age: Duration,
    /// The length of its response.
    pub length: u64,
}

impl HealthTable {
    /// Predicts the `pending` read of `file` from `node`, or a new one.
    ///
    /// A new read is delayed by the standing queue of its disk. A pending one is on time for twice as
    /// long as its disk and its link predict, and any delay beyond that is expected to last as long again.
    pub(super) fn forecast_read(
        &self,
        node: NodeId,
        file: Generation,
        pending: Option<PendingRead>,
        now: Instant,
    ) -> Forecast {
        if self.is_avoided(node, file, now) {
            return Forecast::Lost;
        }
        if let Some(duration) = self.get_suspect_duration(node, now) {
            let is_silent = self.nodes[&node].find_silence_start().is_some();
            let may_end = duration < MAX_SILENCE
                || self.is_explained_by_congestion(duration, now)
                || self.has_mass_silence(now);
            return match is_silent && may_end {
                true => Forecast::Silent(duration.max(self.silences.get_mean(now))),
                false => Forecast::Lost,
            };
        }
        let load = self.get_load(node, file, now);
        let Some(PendingRead { age, length }) = pending else {
            return Forecast::Delayed(load.standing_delay);
        };
        let expected_latency = (self.estimate_link_time(node, length) + 2 * load.estimate_delay())
            .max(2 * self.congestion.get_delay(now))
            .max(MIN_EXPECTED_LATENCY);
        Forecast::Delayed(age.saturating_sub(expected_latency))
    }
}
