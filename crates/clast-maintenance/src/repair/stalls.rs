//! Bounds the time that a helper can cost a transfer by answering probes but delaying its batches.
//!
//! A delay proves nothing about a node, so it is only *avoided*: plans omit it while the other helpers
//! suffice. A helper that answers just within the timeout is exposed by shortening that timeout.

use std::collections::BTreeSet;
use std::time::Duration;

use clast_planner::NodeId;

/// How long one node may take for one batch. A saturated disk needs a fraction of it.
pub(super) const HOP_TIMEOUT: Duration = Duration::from_secs(15);
/// The shortest timeout, and therefore the least duration of a span that ended in one.
pub(super) const MIN_HOP_TIMEOUT: Duration = Duration::from_secs(4);
/// Bytes per second. The guaranteed share of a saturated hard disk is 15 times as much, and a disk
/// admits at most 8 long streams.
const MIN_RATE: f64 = 2e6;
/// Fewer slow spans can be those of disks that are merely busy.
const MAX_SLOW_SPAN_COUNT: usize = 3;

/// The delays that one transfer has observed.
#[derive(Default)]
pub(super) struct StallHistory {
    pub avoided_helpers: BTreeSet<NodeId>,
    /// The helpers whose outage has ended a span.
    interrupting_helpers: BTreeSet<NodeId>,
    /// Slow spans minus other spans. It stays at its maximum until a suspect is found.
    slow_span_count: usize,
}

impl StallHistory {
    pub fn has_short_timeout(&self) -> bool {
        self.slow_span_count >= MAX_SLOW_SPAN_COUNT
    }

    pub fn get_hop_timeout(&self) -> Duration {
        if self.has_short_timeout() {
            MIN_HOP_TIMEOUT
        } else {
            HOP_TIMEOUT
        }
    }

    /// A helper is used again after its first outage, but not after its second.
    pub fn record_outage(&mut self, node: NodeId) {
        if !self.interrupting_helpers.insert(node) {
            self.avoided_helpers.insert(node);
        }
    }

    pub fn restore_timeout(&mut self) {
        self.slow_span_count = 0;
    }

    /// Records that chains which end in `last_hops` restored `length` bytes in `duration`.
    pub fn record_span(
        &mut self,
        length: u64,
        duration: Duration,
        last_hops: impl Iterator<Item = NodeId>,
    ) {
        let is_slow =
            duration > MIN_HOP_TIMEOUT && (length as f64) < MIN_RATE * duration.as_secs_f64();
        match (is_slow, self.has_short_timeout()) {
            // Every other hop has met the short timeout, or the last one did not enforce it.
            (true, true) => {
                self.avoided_helpers.extend(last_hops);
                self.restore_timeout();
            }
            (true, false) => self.slow_span_count += 1,
            (false, false) => self.slow_span_count = self.slow_span_count.saturating_sub(1),
            (false, true) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_persistently_slow_spans_shorten_the_timeout() {
        let mut history = StallHistory::default();
        let timeouts = [8, 128, 8, 8, 8, 128, 1].map(|mebibytes: u64| {
            let last_hops = [NodeId(7)].into_iter();
            history.record_span(mebibytes << 20, Duration::from_secs(9), last_hops);
            (
                history.get_hop_timeout().as_secs(),
                history.avoided_helpers.len(),
            )
        });
        assert_eq!(
            timeouts,
            [(15, 0), (15, 0), (15, 0), (15, 0), (4, 0), (4, 0), (15, 1)]
        );
    }
}
