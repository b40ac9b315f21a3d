//! The load of one disk, as far as this gateway's reads show it.

use std::time::Duration;

use clast_planner::{DiskId, Generation};
use clast_protocol::IoReport;
use tokio::time::Instant;

use super::fault::Fault;

/// An older report says nothing about a queue.
pub(super) const REPORT_LIFETIME: Duration = Duration::from_secs(1);
/// Limits the effect of a false report.
pub(super) const MAX_QUEUE_DELAY: Duration = Duration::from_secs(2);
/// Limits the effect of one long operation on the mean service time.
const MAX_SERVICE_TIME: Duration = Duration::from_millis(400);
/// The service time of a run on a hard disk.
const INITIAL_SERVICE_TIME: Duration = Duration::from_millis(12);

/// A disk of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum DiskKey {
    /// The node has one disk, or its reports name none.
    Only,
    Known(DiskId),
    /// The disk with this slot file, about which the node has not reported yet.
    Unknown(Generation),
}

/// The load of a disk.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskLoad {
    /// The last reported queue delay, or zero if the report is old.
    pub queue_delay: Duration,
    /// The queue delay that has probably lasted: the lower of the last two reports, less half the age
    /// of the last. The queue shrinks at about that rate once reads go around it.
    pub standing_delay: Duration,
    /// The mean disk time of recent reads.
    pub service_time: Duration,
    /// The number of this gateway's unanswered reads.
    pub open_request_count: u32,
}

impl DiskLoad {
    /// Estimates the time that one more read would spend at the disk.
    pub fn estimate_delay(&self) -> Duration {
        self.queue_delay + self.service_time * (self.open_request_count + 1)
    }
}

#[derive(Default)]
pub(super) struct DiskRecord {
    pub open_request_count: u32,
    /// The time of the first `Overloaded` response since the last successful read.
    pub refusal_start_time: Option<Instant>,
    /// Since when reads avoid the disk, because they hang, are very slow or are all refused.
    pub stuck_time: Option<Instant>,
    /// Expires when the first trial read is due.
    pub fault: Option<Fault>,
    pub has_trial: bool,
    /// When a read that a hedge had overtaken was last repeated.
    pub repeat_time: Option<Instant>,
    last_report: Option<(Instant, Duration)>,
    /// The queue delay before `last_report`, or zero if that report was old by then.
    previous_delay: Duration,
    service_time: Option<Duration>,
}

impl DiskRecord {
    pub fn record_report(&mut self, report: IoReport, now: Instant) {
        self.refusal_start_time = None;
        self.previous_delay = self.get_load(now).queue_delay;
        self.last_report = Some((now, report.queue_delay.min(MAX_QUEUE_DELAY)));
        let mean = self.service_time.unwrap_or(INITIAL_SERVICE_TIME);
        self.service_time = Some((7 * mean + report.service_time.min(MAX_SERVICE_TIME)) / 8);
    }

    pub fn get_load(&self, now: Instant) -> DiskLoad {
        let (age, queue_delay) = (self.last_report)
            .map(|(time, queue_delay)| (now - time, queue_delay))
            .filter(|&(age, _)| age < REPORT_LIFETIME)
            .unwrap_or_default();
        DiskLoad {
            queue_delay,
            standing_delay: queue_delay.min(self.previous_delay).saturating_sub(age / 2),
            service_time: self.service_time.unwrap_or(INITIAL_SERVICE_TIME),
            open_request_count: self.open_request_count,
        }
    }
}
