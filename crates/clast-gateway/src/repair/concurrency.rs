//! Limits the volumes and spans that a gateway runs at once.
//!
//! The disks' queues protect client reads, so these limits only keep repair's own queues short
//! enough for its timeouts and its memory. The upper bound follows the cluster's size. Below it, each
//! class has a window that shrinks while the disks serve its spans slowly.

use std::time::Duration;

use clast_metadata::ClusterView;
use tokio::sync::{Mutex, watch};

const MIN_VOLUME_LIMIT: usize = 8;
const MAX_VOLUME_LIMIT: usize = 64;
/// A shorter span consists mostly of round trips, and says nothing about the disks.
const MIN_CONGESTED_DURATION: Duration = Duration::from_secs(3);
/// At this rate in bytes per second, a batch spends about 3 s in queues.
const CONGESTED_RATE: f64 = 4e6;

/// Returns the number of volumes that one gateway repairs at a time: its share of one per disk.
pub(super) fn get_volume_limit(view: &ClusterView) -> usize {
    count_disks_per_gateway(view).clamp(MIN_VOLUME_LIMIT, MAX_VOLUME_LIMIT)
}

/// Divides the disks of the nodes that are up among the live gateways.
pub(crate) fn count_disks_per_gateway(view: &ClusterView) -> usize {
    let nodes = view.topology().nodes().filter(|node| node.is_up());
    let disk_count: usize = nodes.map(|node| node.disks.entries.len().max(1)).sum();
    disk_count.div_ceil(view.live_gateways().count().max(1))
}

/// The running spans of one I/O class.
#[derive(Default)]
pub(super) struct SpanWindow {
    state: watch::Sender<State>,
    /// Admits spans in arrival order.
    queue: Mutex<()>,
}

#[derive(Default)]
struct State {
    /// The total weight of the running spans.
    running_count: usize,
    /// How far the window is below its upper bound.
    reduction: f64,
}

/// Counts one span as running until it is dropped.
pub(super) struct SpanPermit<'a> {
    window: &'a SpanWindow,
    max_count: usize,
    weight: usize,
}

impl SpanWindow {
    /// Waits until the window, whose upper bound is `max_count`, has room for a span. That span
    /// then counts `weight` times.
    pub async fn acquire_permit(&self, max_count: usize, weight: usize) -> SpanPermit<'_> {
        let _position = self.queue.lock().await;
        let has_room = |state: &State| {
            (state.running_count as f64) < (max_count as f64 - state.reduction).max(1.0)
        };
        drop(self.state.subscribe().wait_for(has_room).await);
        self.state
            .send_modify(|state| state.running_count += weight);
        SpanPermit {
            window: self,
            max_count,
            weight,
        }
    }
}

impl SpanPermit<'_> {
    /// Records that the span restored `length` bytes in `duration`. A congested span shrinks the
    /// window by 0.5, and any other grows it by 0.25.
    pub fn record_span(self, length: u64, duration: Duration) {
        let is_congested = duration > MIN_CONGESTED_DURATION
            && (length as f64) < CONGESTED_RATE * duration.as_secs_f64();
        let max_count = self.max_count as f64;
        self.window.state.send_modify(|state| {
            let size = max_count - state.reduction;
            let size = if is_congested {
                // A window far above the running spans would take too long to have an effect.
                size.min(2.0 * state.running_count as f64) - 0.5
            } else {
                size + 0.25
            };
            state.reduction = max_count - size.clamp(1.0, max_count);
        });
    }
}

impl Drop for SpanPermit<'_> {
    fn drop(&mut self) {
        (self.window.state).send_modify(|state| state.running_count -= self.weight);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn heavy_spans_fill_the_window_sooner() {
        let window = SpanWindow::default();
        let try_acquire = || window.acquire_permit(10, 4).now_or_never();
        for _ in 0..2 {
            assert_eq!(Vec::from_iter(std::iter::from_fn(try_acquire)).len(), 3);
        }
    }

    #[test]
    fn the_window_follows_the_rate_of_its_spans_between_one_and_its_bound() {
        let window = SpanWindow::default();
        let mut permits = Vec::new();
        let mut run_spans = |span_count, length| {
            for _ in 0..=span_count {
                if let Some::<SpanPermit>(permit) = permits.pop() {
                    permit.record_span(length, Duration::from_secs(8));
                }
                let try_acquire = || window.acquire_permit(8, 1).now_or_never();
                permits.extend(std::iter::from_fn(try_acquire));
            }
            permits.len()
        };
        assert_eq!(run_spans(20, 128 << 20), 8);
        assert_eq!(run_spans(7, 8 << 20), 4);
        assert_eq!(run_spans(100, 8 << 20), 1);
        assert_eq!(run_spans(28, 128 << 20), 8);
    }
}
