//! Turns the failures of one transfer into exclusions for the planner.
//!
//! Excluding a group neighbour replaces a 7-helper chain within a site by a 32-helper chain across
//! sites. A single failure is therefore only retried, and an exclusion expires.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::time::{Duration, Instant};

use clast_planner::repair::Exclusions;
use clast_planner::{NodeId, RangeSet, SlotIndex};

const EXCLUSION_FAILURE_COUNT: usize = 2;
const EXCLUSION_DURATION: Duration = Duration::from_secs(300);

/// The part of a chain that a failure is attributed to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Suspect {
    Helper(NodeId),
    Edge { sender: NodeId, receiver: NodeId },
    Newcomer(NodeId),
}

#[derive(Default)]
pub(super) struct FailureHistory {
    /// The failure count and the time of the last failure.
    failures: HashMap<Suspect, (usize, Instant)>,
    damaged_ranges: BTreeMap<SlotIndex, RangeSet>,
}

impl FailureHistory {
    /// Records a failure, and returns whether `suspect` is now excluded.
    pub fn record_failure(&mut self, suspect: Suspect, now: Instant) -> bool {
        self.failures
            .retain(|_, &mut (_, time)| now < time + EXCLUSION_DURATION);
        let failure_count = self.failures.get(&suspect).map_or(0, |&(count, _)| count) + 1;
        self.failures.insert(suspect, (failure_count, now));
        failure_count >= EXCLUSION_FAILURE_COUNT
    }

    /// Excludes a stored range at once, without waiting for the volume table to list it.
    pub fn record_damage(&mut self, slot: SlotIndex, range: Range<u64>) {
        self.damaged_ranges.entry(slot).or_default().insert(range);
    }

    pub fn get_exclusions(&self, now: Instant) -> Exclusions {
        let mut exclusions = Exclusions {
            ranges: self.damaged_ranges.clone(),
            ..Exclusions::default()
        };
        for (&suspect, &(failure_count, time)) in &self.failures {
            if failure_count >= EXCLUSION_FAILURE_COUNT && now < time + EXCLUSION_DURATION {
                match suspect {
                    Suspect::Helper(node) | Suspect::Newcomer(node) => {
                        exclusions.helpers.insert(node)
                    }
                    Suspect::Edge { sender, receiver } => {
                        exclusions.edges.insert((sender, receiver))
                    }
                };
            }
        }
        exclusions
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_repeated_failure_excludes_its_suspect_until_expiry() {
        let (sender, receiver, now) = (NodeId(1), NodeId(2), Instant::now());
        let edge = Suspect::Edge { sender, receiver };
        let mut history = FailureHistory::default();
        assert!(!history.record_failure(Suspect::Helper(sender), now));
        assert!(!history.record_failure(edge, now));
        assert_eq!(history.get_exclusions(now), Exclusions::default());

        assert!(history.record_failure(edge, now));
        let expected = Exclusions {
            edges: [(sender, receiver)].into(),
            ..Exclusions::default()
        };
        assert_eq!(history.get_exclusions(now), expected);

        let expiry_time = now + EXCLUSION_DURATION;
        assert_eq!(history.get_exclusions(expiry_time), Exclusions::default());
        assert!(!history.record_failure(edge, expiry_time));
    }
}
