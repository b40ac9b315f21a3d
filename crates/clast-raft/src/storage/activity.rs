//! Times storage operations, in order to detect a disk that hangs or is very slow.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A write of this age makes a store slow.
const MAX_WRITE_AGE: Duration = Duration::from_secs(3);
/// The same for a query. It is the clients' timeout, because a large query is slow on any leader.
const MAX_QUERY_AGE: Duration = Duration::from_secs(8);
/// A write of this age makes a store stalled.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_secs(10);
const SLOW_SYNC_DURATION: Duration = Duration::from_millis(500);
/// This many consecutive slow syncs make a store slow, until a fast one or `SLOW_SYNC_LIFETIME`.
const MAX_SLOW_SYNC_COUNT: u32 = 5;
const SLOW_SYNC_LIFETIME: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum OperationKind {
    LogSync,
    Write,
    Query,
}

/// The operations in progress on one store, and its recent slow syncs.
#[derive(Default)]
pub(crate) struct Activity(Mutex<State>);

#[derive(Default)]
struct State {
    operations: Vec<(OperationKind, Instant)>,
    /// The number of consecutive slow syncs, and the end of the last one.
    slow_syncs: Option<(u32, Instant)>,
}

/// An operation, which ends when this is dropped.
pub(crate) struct OperationGuard<'a>(&'a Activity, (OperationKind, Instant));

impl Activity {
    pub(crate) fn begin_operation(&self, kind: OperationKind) -> OperationGuard<'_> {
        self.add_operation(kind, Instant::now())
    }

    fn add_operation(&self, kind: OperationKind, started_at: Instant) -> OperationGuard<'_> {
        self.0.lock().operations.push((kind, started_at));
        OperationGuard(self, (kind, started_at))
    }

    /// Whether another replica would be a better leader.
    pub(crate) fn is_slow(&self) -> bool {
        let state = self.0.lock();
        let is_overdue = |&(kind, started_at): &(_, Instant)| match kind {
            OperationKind::Query => started_at.elapsed() >= MAX_QUERY_AGE,
            _ => started_at.elapsed() >= MAX_WRITE_AGE,
        };
        state.operations.iter().any(is_overdue)
            || state.slow_syncs.is_some_and(|(count, ended_at)| {
                count >= MAX_SLOW_SYNC_COUNT && ended_at.elapsed() < SLOW_SYNC_LIFETIME
            })
    }

    /// Whether a request that needs a write would only wait.
    pub(crate) fn is_stalled(&self) -> bool {
        self.0.lock().operations.iter().any(|(kind, started_at)| {
            *kind != OperationKind::Query && started_at.elapsed() >= STALL_TIMEOUT
        })
    }
}

impl Drop for OperationGuard<'_> {
    fn drop(&mut self) {
        let (mut state, (kind, started_at)) = (self.0.0.lock(), self.1);
        if let Some(index) = state.operations.iter().position(|entry| *entry == self.1) {
            state.operations.swap_remove(index);
        }
        if kind == OperationKind::LogSync {
            let count = state.slow_syncs.map_or(0, |(count, _)| count);
            state.slow_syncs = (started_at.elapsed() >= SLOW_SYNC_DURATION)
                .then(|| (count.saturating_add(1), Instant::now()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::OperationKind::*;
    use super::*;

    #[test]
    fn the_oldest_operation_determines_the_state() {
        for (kind, age, expected) in [
            (Write, MAX_WRITE_AGE, (true, false)),
            (LogSync, STALL_TIMEOUT, (true, true)),
            (Query, MAX_WRITE_AGE, (false, false)),
            (Query, STALL_TIMEOUT, (true, false)),
        ] {
            let activity = Activity::default();
            let operation = activity.add_operation(kind, Instant::now() - age);
            assert_eq!((activity.is_slow(), activity.is_stalled()), expected);
            drop(operation);
            assert!(!activity.is_slow() && !activity.is_stalled());
        }
    }

    #[test]
    fn only_consecutive_slow_syncs_make_a_store_slow() {
        let activity = Activity::default();
        for _ in 0..MAX_SLOW_SYNC_COUNT {
            assert!(!activity.is_slow());
            drop(activity.add_operation(LogSync, Instant::now() - SLOW_SYNC_DURATION));
        }
        assert!(activity.is_slow());
        drop(activity.add_operation(LogSync, Instant::now() + SLOW_SYNC_LIFETIME));
        assert!(!activity.is_slow());
    }
}
