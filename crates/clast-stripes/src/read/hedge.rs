//! The one rule for replacing a run: its [`Forecast`] exceeds the cost of the runs that replace it.
//!
//! The rule covers a run that is still to be requested from a busy disk or a silent node, and one
//! that is pending. No I/O, and no clock. journal/hedge-rule.md has the measurements.

use std::time::Duration;

use clast_planner::read::RUN_COST;
use clast_runtime::peers::{Forecast, SILENCE_THRESHOLD};
use tokio::time::Instant;

use super::window::IndexSet;

/// A shorter delay does not justify the traffic of a hedge, however idle the other disks are.
const MIN_DELAY: Duration = Duration::from_millis(80);
/// A fetch that has received nothing for this long will soon time out, which justifies any hedge.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(2);
/// Pending requests are checked at this interval, or at an eighth of their age if that is longer.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(10);

/// Returns whether a run with `forecast` is a candidate for a hedge.
pub(super) fn is_late(forecast: Forecast) -> bool {
    forecast.get_delay() >= MIN_DELAY
}

/// Returns whether new runs with `costs` are cheaper than waiting for `delay`.
///
/// One more request in a queue with the delay T holds up all of its requests by about T^2 / service
/// time together. By that measure a hedge relieves a holder that is much slower than the others, and
/// adds nothing to a general overload.
pub(super) fn is_hedge_cheaper(delay: Duration, costs: impl Iterator<Item = Duration>) -> bool {
    let square = |delay: Duration| RUN_COST.saturating_add(delay).as_secs_f64().powi(2);
    costs.map(square).sum::<f64>() < square(delay)
}

/// Returns whether a fetch that is `delay` late, and last received bytes at `progress_time`, may time out.
/// On a full link, bytes keep arriving.
pub(super) fn is_timeout_near(
    delay: Duration,
    progress_time: Option<Instant>,
    now: Instant,
) -> bool {
    delay >= MAX_IDLE_DURATION && progress_time.is_none_or(|time| now - time >= MAX_IDLE_DURATION)
}

/// Identifies a request within an attempt.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RequestId {
    Run {
        slot: usize,
        first_chunk: usize,
    },
    /// The index of a request to a combiner.
    Sum(usize),
}

pub(super) struct PendingRequest {
    pub id: RequestId,
    /// The slots that the request reads.
    pub slots: IndexSet,
    pub start_time: Instant,
    /// Its current forecast, once it has been late.
    pub forecast: Option<Forecast>,
}

/// The requests of an attempt that have been neither answered nor hedged.
#[derive(Default)]
pub(super) struct PendingRequests {
    pub requests: Vec<PendingRequest>,
    check_time: Option<Instant>,
}

impl PendingRequests {
    pub fn insert_request(&mut self, id: RequestId, slots: IndexSet, now: Instant) {
        let check_time = now + SILENCE_THRESHOLD;
        self.check_time = Some(self.get_check_time().unwrap_or(check_time).min(check_time));
        self.requests.push(PendingRequest {
            id,
            slots,
            start_time: now,
            forecast: None,
        });
    }

    pub fn remove_request(&mut self, id: RequestId) {
        self.requests.retain(|request| request.id != id);
    }

    /// Returns when the forecasts are due, unless no request is pending.
    pub fn get_check_time(&self) -> Option<Instant> {
        self.check_time.filter(|_| !self.requests.is_empty())
    }

    pub fn schedule_check(&mut self, now: Instant) {
        let newest = self.requests.last();
        self.check_time =
            newest.map(|request| now + MIN_CHECK_INTERVAL.max((now - request.start_time) / 8));
    }

    /// Lists the forecasts of the requests that are late now.
    pub fn list_late_forecasts(&self) -> Vec<Forecast> {
        let forecasts = self.requests.iter().filter_map(|request| request.forecast);
        forecasts.filter(|&forecast| is_late(forecast)).collect()
    }

    /// Removes the requests that a hedge has replaced, and returns the slots of those runs whose nodes answer.
    pub fn remove_hedged_requests(&mut self) -> IndexSet {
        let hedged = (self.requests).extract_if(.., |request| request.forecast.is_some());
        hedged.fold(0, |slots, request| match (request.id, request.forecast) {
            (RequestId::Run { .. }, Some(Forecast::Delayed(_))) => slots | request.slots,
            _ => slots,
        })
    }
}
