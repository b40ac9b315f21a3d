//! Finds the connections that deliver runs much more slowly than the others from the same site.
//!
//! One loss early in slow start leaves TCP with a small window or bandwidth estimate, from which it
//! recovers only after hundreds of responses. journal/slow-connections.md has the measurements.

use std::{collections::HashMap, time::Duration};

use clast_planner::{NodeId, SiteId};
use tokio::time::Instant;

use super::link::Transfer;

/// A shorter response fits into a small window too.
const MIN_RESPONSE_LENGTH: u64 = 512 << 10;
/// The mean of a site covers about this many responses.
const SAMPLE_COUNT: u32 = 32;
/// A transfer is slow if it takes this much longer than twice the mean of its site.
const SLOW_MARGIN: Duration = Duration::from_millis(15);
/// A connection is replaced after this many consecutive slow transfers that did not overlap.
const MAX_SLOW_COUNT: u32 = 3;
/// Limits the padding, and the effect of new windows on a link that is congested.
const REPLACEMENT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct TransferMonitor {
    means_by_site: HashMap<SiteId, Duration>,
    /// The number of consecutive slow transfers, and the end of the last counted one.
    slow_counts_by_node: HashMap<NodeId, (u32, Instant)>,
    replacement_time: Option<Instant>,
}

impl TransferMonitor {
    /// Returns whether the connection to `node` should be replaced now.
    pub fn record_transfer(
        &mut self,
        node: NodeId,
        site: SiteId,
        transfer: &Transfer,
        now: Instant,
    ) -> bool {
        if transfer.length < MIN_RESPONSE_LENGTH {
            return false;
        }
        let duration = transfer.network_time;
        let mean = self.means_by_site.entry(site).or_insert(duration);
        let is_slow = duration > 2 * *mean + SLOW_MARGIN;
        *mean = (*mean * (SAMPLE_COUNT - 1) + duration.min(2 * *mean + SLOW_MARGIN)) / SAMPLE_COUNT;
        if !is_slow {
            self.slow_counts_by_node.remove(&node);
            return false;
        }
        let entry = self.slow_counts_by_node.entry(node);
        let (slow_count, end_time) = entry.or_insert((1, now));
        if transfer.start_time >= *end_time {
            (*slow_count, *end_time) = (*slow_count + 1, now);
        }
        let is_due = *slow_count >= MAX_SLOW_COUNT
            && (self.replacement_time).is_none_or(|time| now - time >= REPLACEMENT_INTERVAL);
        if is_due {
            self.slow_counts_by_node.remove(&node);
            self.replacement_time = Some(now);
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records `count` concurrent transfers, and returns whether one of them asks for a replacement.
    async fn record_transfers(
        monitor: &mut TransferMonitor,
        (node, site): (NodeId, SiteId),
        count: usize,
        [link_ms, disk_ms]: [u64; 2],
    ) -> bool {
        let transfer = Transfer {
            start_time: Instant::now(),
            network_time: Duration::from_millis(link_ms),
            length: MIN_RESPONSE_LENGTH,
        };
        tokio::time::advance(Duration::from_millis(link_ms + disk_ms)).await;
        (0..count).any(|_| monitor.record_transfer(node, site, &transfer, Instant::now()))
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_connection_that_stays_slower_than_its_site_is_replaced() {
        let monitor = &mut TransferMonitor::default();
        let (near_node, far_node) = ((NodeId(1), SiteId(1)), (NodeId(2), SiteId(2)));
        for _ in 0..5 {
            assert!(!record_transfers(monitor, near_node, 1, [30, 500]).await);
            assert!(!record_transfers(monitor, far_node, 1, [200, 0]).await);
        }
        assert!(!record_transfers(monitor, near_node, 5, [200, 0]).await);
        assert!(!record_transfers(monitor, near_node, 1, [30, 0]).await);
        for expected in [false, false, true, false, false, false, false, true] {
            let actual = record_transfers(monitor, near_node, 1, [200, 0]).await;
            assert_eq!(actual, expected);
        }
    }
}
