//! The recent rates at which slots leave and reach each node, for the time left of drains and joins.

use std::collections::BTreeMap;
use std::time::Duration;

use clast_metadata::ClusterView;
use clast_planner::NodeId;

/// A sample of this age has 1/e of the weight of the latest. A slot counts only once it is committed.
const DECAY_TIME: Duration = Duration::from_mins(10);
/// After this time without a transfer, a node's next one starts a new estimate.
const MAX_IDLE_TIME: Duration = Duration::from_mins(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Direction {
    Outgoing,
    Incoming,
}

type Flow = (NodeId, Direction);

/// The decayed sums of one flow.
#[derive(Clone, Default)]
struct Totals {
    bytes: f64,
    seconds: f64,
    idle_time: Duration,
}

#[derive(Clone, Default)]
pub(super) struct MoveRates(BTreeMap<Flow, Totals>);

impl MoveRates {
    /// Adds the slots that have changed their file in the `interval` between two views.
    pub fn record_changes(
        &mut self,
        previous: &ClusterView,
        view: &ClusterView,
        interval: Duration,
    ) {
        let mut byte_counts = BTreeMap::new();
        let mut add_bytes = |source, target, length: u64| {
            for flow in [(source, Direction::Outgoing), (target, Direction::Incoming)] {
                *byte_counts.entry(flow).or_default() += length;
            }
        };
        for id in view.diff_volumes(previous) {
            if let Some((old, new)) = previous.get_volume(id).zip(view.get_volume(id)) {
                for (old_slot, slot) in old.slots.iter().zip(&new.slots) {
                    if old_slot.generation != slot.generation {
                        add_bytes(old_slot.node, slot.node, new.get_stored_length());
                    }
                }
            }
        }
        for volume in view.volumes_with_transfers() {
            for transfer in &volume.transfers {
                add_bytes(
                    volume.slots[transfer.slot.as_usize()].node,
                    transfer.node,
                    0,
                );
            }
        }
        self.record_sample(&byte_counts, interval);
    }

    /// `byte_counts` has the flows with a transfer in the `interval`, committed or not.
    fn record_sample(&mut self, byte_counts: &BTreeMap<Flow, u64>, interval: Duration) {
        for &flow in byte_counts.keys() {
            self.0.entry(flow).or_default();
        }
        let weight = (-interval.div_duration_f64(DECAY_TIME)).exp();
        self.0.retain(|flow, totals| {
            let byte_count = byte_counts.get(flow);
            totals.bytes = totals.bytes * weight + *byte_count.unwrap_or(&0) as f64;
            totals.seconds = totals.seconds * weight + interval.as_secs_f64();
            totals.idle_time = byte_count.map_or(totals.idle_time + interval, |_| Duration::ZERO);
            totals.idle_time < MAX_IDLE_TIME
        });
    }

    /// Returns the time that `byte_count` more bytes take, once a slot has moved in that direction.
    pub fn estimate_seconds(
        &self,
        node: NodeId,
        direction: Direction,
        byte_count: u64,
    ) -> Option<u64> {
        let totals = self.0.get(&(node, direction))?;
        (totals.bytes > 0.0 && byte_count > 0)
            .then(|| (byte_count as f64 * totals.seconds / totals.bytes).ceil() as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_averages_over_long_transfers_and_ends_after_an_idle_minute() {
        let (mut rates, node) = (MoveRates::default(), NodeId(1));
        let mut record_sample = |byte_count: Option<u64>| {
            let entry = byte_count.map(|count| ((node, Direction::Outgoing), count));
            rates.record_sample(&entry.into_iter().collect(), Duration::from_secs(5));
            assert_eq!(rates.estimate_seconds(node, Direction::Incoming, 1), None);
            rates.estimate_seconds(node, Direction::Outgoing, 100_000)
        };
        assert_eq!(record_sample(Some(0)), None);
        // One slot of 2,000 bytes every 20 s.
        for byte_count in [0, 0, 2000, 0].repeat(50) {
            if let Some(seconds) = record_sample(Some(byte_count)) {
                assert!((950..1800).contains(&seconds), "{seconds}");
            }
        }
        assert!((980..1020).contains(&record_sample(Some(0)).unwrap()));
        let estimates = [None; 12].map(&mut record_sample);
        assert!(estimates[10].is_some() && estimates[11].is_none());
    }
}
