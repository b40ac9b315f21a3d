//! Starts whole-chunk fetches in groups while every node already has requests to answer.
//!
//! A request that travels alone costs a packet, a wake-up of its node and cold CPU caches there.
//! The requests of a group share those costs. journal/read-speed.md has the measurements.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::{sync::Notify, time::timeout};

const MAX_DELAY: Duration = Duration::from_millis(10);
/// New fetches wait when there are more unfinished fragment requests per node than this.
const BUSY_REQUESTS_PER_NODE: usize = 2;
/// The number of waiting fragment requests per node that completes a group.
const GROUP_REQUESTS_PER_NODE: usize = 4;

#[derive(Default)]
pub(super) struct FetchGrouper {
    counts: Mutex<RequestCounts>,
    group_start: Notify,
}

#[derive(Default)]
struct RequestCounts {
    /// Waiting or running.
    unfinished: usize,
    /// Includes fetches that were cancelled while waiting, which only makes a group start early.
    waiting: usize,
}

/// Counts a fetch as unfinished until it is dropped.
pub(super) struct FetchGuard<'a> {
    grouper: &'a FetchGrouper,
    request_count: usize,
}

impl FetchGrouper {
    /// Returns when a fetch of `request_count` fragments from a cluster of `node_count` may start.
    pub async fn wait_for_group(&self, request_count: usize, node_count: usize) -> FetchGuard<'_> {
        let group_start = self.group_start.notified();
        let may_start = {
            let mut counts = self.counts.lock();
            counts.unfinished += request_count;
            counts.waiting += request_count;
            counts.unfinished <= BUSY_REQUESTS_PER_NODE * node_count
                || counts.waiting >= GROUP_REQUESTS_PER_NODE * node_count
        };
        let guard = FetchGuard {
            grouper: self,
            request_count,
        };
        if may_start || timeout(MAX_DELAY, group_start).await.is_err() {
            self.counts.lock().waiting = 0;
            self.group_start.notify_waiters();
        }
        guard
    }
}

impl Drop for FetchGuard<'_> {
    fn drop(&mut self) {
        self.grouper.counts.lock().unfinished -= self.request_count;
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    const CLUSTER_SIZE: usize = 10;

    #[tokio::test(start_paused = true)]
    async fn only_an_incomplete_group_waits_and_only_for_busy_nodes() {
        let (grouper, start_time) = (FetchGrouper::default(), Instant::now());
        let start_fetch = |request_count| grouper.wait_for_group(request_count, CLUSTER_SIZE);
        let running = start_fetch(BUSY_REQUESTS_PER_NODE * CLUSTER_SIZE).await;
        tokio::join!(
            start_fetch(1),
            start_fetch(GROUP_REQUESTS_PER_NODE * CLUSTER_SIZE - 1)
        );
        assert_eq!(start_time.elapsed(), Duration::ZERO);
        start_fetch(1).await;
        assert_eq!(start_time.elapsed(), MAX_DELAY);
        drop(running);
        start_fetch(1).await;
        assert_eq!(start_time.elapsed(), MAX_DELAY);
    }
}
