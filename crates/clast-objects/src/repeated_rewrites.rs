//! Counts the writes for which `ok-to-stop` delays a rolling restart.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Covers the publication and the last check that follow a repeated rewrite.
const REPORT_DURATION: Duration = Duration::from_secs(10);

/// The writes of a gateway that have lost a holder after a rewrite, or after a check that found none missing.
#[derive(Default)]
pub(crate) struct RepeatedRewrites {
    running_count: AtomicUsize,
    last_end_time: Mutex<Option<Instant>>,
}

impl RepeatedRewrites {
    /// Returns whether one is running, or has just finished its rewrite.
    pub(crate) fn has_recent_rewrite(&self) -> bool {
        self.running_count.load(Ordering::Acquire) > 0
            || (self.last_end_time.lock()).is_some_and(|time| time.elapsed() < REPORT_DURATION)
    }

    pub(crate) fn begin_rewrite(&self) -> RepeatedRewriteGuard<'_> {
        self.running_count.fetch_add(1, Ordering::Relaxed);
        RepeatedRewriteGuard(self)
    }
}

/// Is counted as one running rewrite until its drop.
pub(crate) struct RepeatedRewriteGuard<'rewrites>(&'rewrites RepeatedRewrites);

impl Drop for RepeatedRewriteGuard<'_> {
    fn drop(&mut self) {
        *self.0.last_end_time.lock() = Some(Instant::now());
        self.0.running_count.fetch_sub(1, Ordering::Release);
    }
}
