//! Decides, without I/O, what a probe changes in the node table.
//!
//! Each prober commits its own vote in `Node::suspected_by`, and a node is down when a majority of
//! its unimpaired probers suspect it. All probers evaluate that rule on the same committed votes, so gateways
//! that disagree reach a stable state instead of overwriting each other.

use std::time::Duration;

use clast_metadata::{NodeUpdate, NodeUsage};
use clast_planner::{GatewayId, Liveness, Node, Timestamp};

use super::probers::{Probers, has_majority};

/// Consecutive failed probes that make a node suspect. One failure can be a pause of the gateway.
const FAILURE_THRESHOLD: u32 = 2;
/// Consecutive answers from a node that is still starting that make it suspect. Its disk may be old, so
/// this must not take longer than the detection of a hung node.
const NOT_READY_THRESHOLD: u32 = 4;
const MAX_CLOCK_SKEW_MS: u64 = 60_000;
/// Free space is committed when it has changed by this fraction of the committed value.
const USAGE_CHANGE_DIVISOR: u64 = 20;
const MIN_USAGE_CHANGE_BYTES: u64 = 16 << 20;

/// The result of one probe.
pub(super) enum ProbeOutcome {
    Ready(NodeUsage),
    NotReady,
    Stopping,
    Failed,
}

/// What one gateway concludes from its recent probes of a node.
pub(super) enum Verdict {
    Healthy(NodeUsage),
    /// The node has failed at least this long ago.
    Suspect(Duration),
    /// The node says so itself, which needs no majority.
    Stopping,
}

impl Verdict {
    /// Dates a failure from the first request of any kind that was not answered, at most `max_advance`
    /// before the probes. Nodes that fail together are then due together, whenever they are probed.
    pub(super) fn antedate_failure(
        self,
        outage_duration: Option<Duration>,
        max_advance: Duration,
    ) -> Self {
        match (self, outage_duration) {
            (Self::Suspect(age), Some(duration)) => {
                Self::Suspect(duration.clamp(age, age + max_advance))
            }
            (verdict, _) => verdict,
        }
    }
}

/// The gateway that has reached a verdict.
#[derive(Clone, Copy)]
pub(super) struct Observer {
    pub gateway: GatewayId,
    /// Whether most of its nodes fail its probes although they are listed as up. The fault is then
    /// probably its own, so it declares a node down only if all probers suspect it.
    pub is_isolated: bool,
}

/// The recent probes of one node by this gateway.
#[derive(Default)]
pub(super) struct ProbeHistory {
    failure_count: u32,
    not_ready_count: u32,
    /// How long the previous probe took, if it failed.
    failure_duration: Duration,
    /// The node's entry before the previous probe.
    entry: Option<Node>,
}

impl ProbeHistory {
    /// Records the entry of the node before a probe. A registration starts its restart check, for
    /// which it gets the full number of probes again.
    pub(super) fn record_entry(&mut self, node: &Node) {
        if let Some(previous) = self.entry.replace(node.clone())
            && previous.revision != node.revision
            && !has_only_gained_votes(&previous, node)
        {
            self.not_ready_count = 0;
        }
    }

    /// Records the `outcome` of a probe that took `duration`, and returns the verdict, or `None` while
    /// the evidence is insufficient.
    pub(super) fn record_outcome(
        &mut self,
        outcome: ProbeOutcome,
        duration: Duration,
    ) -> Option<Verdict> {
        let failure_age = std::mem::take(&mut self.failure_duration) + duration;
        match outcome {
            ProbeOutcome::Ready(usage) => {
                *self = Self::default();
                return Some(Verdict::Healthy(usage));
            }
            ProbeOutcome::NotReady => {
                self.failure_count = 0;
                self.not_ready_count = self.not_ready_count.saturating_add(1);
            }
            ProbeOutcome::Stopping => return Some(Verdict::Stopping),
            ProbeOutcome::Failed => {
                self.failure_count = self.failure_count.saturating_add(1);
                self.failure_duration = duration;
            }
        }
        (self.failure_count >= FAILURE_THRESHOLD || self.not_ready_count >= NOT_READY_THRESHOLD)
            .then_some(Verdict::Suspect(failure_age))
    }

    pub(super) fn is_failing(&self) -> bool {
        self.failure_count > 0
    }
}

/// Returns the update that follows from `verdict` of the gateway `observer`, or `None` if `node`
/// already reflects it.
///
/// A gateway only moves the liveness towards its own verdict. Otherwise a dead node would be
/// declared up whenever a new prober has not voted yet.
pub(super) fn plan_update(
    node: &Node,
    probers: &Probers,
    observer: Observer,
    verdict: Verdict,
    now: Timestamp,
) -> Option<NodeUpdate> {
    let mut update = NodeUpdate::new(node);
    let mut votes = node.suspected_by.clone();
    votes.retain(|gateway| probers.all.contains_key(gateway));
    match verdict {
        Verdict::Healthy(usage) => {
            votes.remove(&observer.gateway);
            update.liveness =
                (!node.is_up() && !probers.has_unimpaired_majority(&votes)).then_some(Liveness::Up);
            update.usage = has_usage_changed(node, &usage).then_some(usage);
        }
        Verdict::Suspect(_) | Verdict::Stopping => {
            // A node that hangs is then due for repair with one that crashed at the same time.
            let since = match verdict {
                Verdict::Suspect(age) => Timestamp(now.0.saturating_sub(age.as_millis() as u64)),
                _ => now,
            };
            let is_new_vote = votes.insert(observer.gateway);
            let is_confirmed = match verdict {
                Verdict::Stopping => true,
                _ if observer.is_isolated => votes.len() == probers.all.len(),
                // A gateway that died with its site has no votes, so all others look impaired. They
                // therefore declare the node down once, and a prober that reaches it reverts that.
                _ => {
                    probers.has_unimpaired_majority(&votes)
                        || (is_new_vote && has_majority(&votes, &probers.all))
                }
            };
            let is_postdated = matches!(node.liveness, Liveness::Down { since }
                if is_postdated(since, now));
            update.liveness = (is_postdated || (node.is_up() && is_confirmed))
                .then_some(Liveness::Down { since });
        }
    }
    update.suspected_by = (votes != node.suspected_by).then_some(votes);
    (update != NodeUpdate::new(node)).then_some(update)
}

/// A failure that a fast clock has dated would postpone repair by that clock's error.
pub(super) fn is_postdated(since: Timestamp, now: Timestamp) -> bool {
    since.0 > now.0 + MAX_CLOCK_SKEW_MS
}

/// Returns whether every revision between `previous` and `current` added one vote. A registration
/// adds none.
pub(super) fn has_only_gained_votes(previous: &Node, current: &Node) -> bool {
    let new_votes = current.suspected_by.difference(&previous.suspected_by);
    current.revision > previous.revision
        && current.revision - previous.revision == new_votes.count() as u64
}

fn has_usage_changed(node: &Node, usage: &NodeUsage) -> bool {
    let has_changed = |committed: u64, reported: u64| {
        committed.abs_diff(reported)
            >= (committed / USAGE_CHANGE_DIVISOR).max(MIN_USAGE_CHANGE_BYTES)
    };
    has_changed(node.capacity_bytes, usage.capacity_bytes)
        || has_changed(node.free_bytes, usage.free_bytes)
}

#[cfg(test)]
mod tests {
    use clast_planner::{NodeId, SiteId};

    use super::*;

    const SUSPECT: Verdict = Verdict::Suspect(Duration::ZERO);
    const CAPACITY_BYTES: u64 = 1 << 40;

    fn create_node() -> Node {
        Node {
            capacity_bytes: CAPACITY_BYTES,
            free_bytes: CAPACITY_BYTES,
            ..Node::new(NodeId(0), "node-0", SiteId(0))
        }
    }

    /// Plans an update among `probers` that are neither impaired nor isolated.
    fn plan_update(
        node: &Node,
        probers: &[GatewayId],
        gateway: GatewayId,
        verdict: Verdict,
        now: Timestamp,
    ) -> Option<NodeUpdate> {
        let gateways = probers.iter().map(|&gateway| (gateway, SiteId(0)));
        let probers = Probers {
            all: gateways.clone().collect(),
            unimpaired: gateways.collect(),
        };
        let observer = Observer {
            gateway,
            is_isolated: false,
        };
        super::plan_update(node, &probers, observer, verdict, now)
    }

    fn create_usage(free_bytes: u64) -> NodeUsage {
        NodeUsage {
            capacity_bytes: CAPACITY_BYTES,
            free_bytes,
        }
    }

    /// Runs ten probe rounds in which gateway `i` reaches the node if `reachability[i]`, and
    /// returns the number of commits.
    fn run_rounds(node: &mut Node, reachability: &[bool]) -> usize {
        let probers: Vec<_> = (0..).map(GatewayId).take(reachability.len()).collect();
        let mut commit_count = 0;
        for (&observer, &is_reachable) in (0..10).flat_map(|_| probers.iter().zip(reachability)) {
            let verdict = if is_reachable {
                Verdict::Healthy(create_usage(CAPACITY_BYTES))
            } else {
                SUSPECT
            };
            if let Some(update) = plan_update(node, &probers, observer, verdict, Timestamp(1)) {
                node.liveness = update.liveness.unwrap_or(node.liveness);
                node.suspected_by = update.suspected_by.unwrap_or(node.suspected_by.clone());
                commit_count += 1;
            }
        }
        commit_count
    }

    #[test]
    fn a_registration_between_votes_is_noticed() {
        let previous = Node::new(NodeId(1), "node", SiteId(1));
        let build_entry = |revision| Node {
            revision,
            suspected_by: [GatewayId(1), GatewayId(2)].into(),
            ..previous.clone()
        };
        assert!(has_only_gained_votes(&previous, &build_entry(2)));
        assert!(!has_only_gained_votes(&previous, &build_entry(3)));
    }

    #[test]
    fn majority_decides_with_one_commit_per_changed_vote() {
        let mut node = create_node();
        for (reachability, expected_commit_count, is_up) in [
            ([true, true, true], 0, true),
            ([false, true, true], 1, true),
            ([false, false, true], 1, false),
            ([false, false, false], 1, false),
            ([true, false, false], 1, false),
            ([true, true, true], 2, true),
        ] {
            assert_eq!(run_rounds(&mut node, &reachability), expected_commit_count);
            assert_eq!(node.is_up(), is_up, "{reachability:?}");
        }
    }

    #[test]
    fn an_earlier_unanswered_request_dates_a_failure_within_a_limit() {
        let ages = [None, Some(1), Some(4), Some(60)].map(|seconds| {
            let verdict = Verdict::Suspect(Duration::from_secs(3));
            match verdict.antedate_failure(seconds.map(Duration::from_secs), Duration::from_secs(2))
            {
                Verdict::Suspect(age) => age.as_secs(),
                _ => panic!("the verdict is no longer Suspect"),
            }
        });
        assert_eq!(ages, [3, 3, 4, 5]);
    }

    #[test]
    fn remaining_gateway_decides_alone() {
        let mut node = create_node();
        run_rounds(&mut node, &[false, true]);
        assert!(node.is_up());
        run_rounds(&mut node, &[false]);
        assert!(!node.is_up());
    }

    #[test]
    fn new_probers_do_not_revive_a_dead_node() {
        let mut node = create_node();
        run_rounds(&mut node, &[false]);
        let probers = [0, 1, 2].map(GatewayId);
        assert!(plan_update(&node, &probers, probers[0], SUSPECT, Timestamp(2)).is_none());
    }

    #[test]
    fn one_prober_marks_a_stopping_node_as_down() {
        let verdict = ProbeHistory::default()
            .record_outcome(ProbeOutcome::Stopping, Duration::ZERO)
            .unwrap();
        let (probers, since) = ([0, 1, 2].map(GatewayId), Timestamp(1));
        let update = plan_update(&create_node(), &probers, probers[0], verdict, since);
        assert_eq!(update.unwrap().liveness, Some(Liveness::Down { since }));
    }

    #[test]
    fn only_a_large_change_in_usage_is_committed() {
        let node = create_node();
        assert!(!has_usage_changed(
            &node,
            &create_usage(CAPACITY_BYTES / 100 * 99)
        ));
        assert!(has_usage_changed(
            &node,
            &create_usage(CAPACITY_BYTES / 100 * 90)
        ));
    }

    #[test]
    fn single_failure_and_restart_give_no_verdict() {
        let mut history = ProbeHistory::default();
        assert!(
            history
                .record_outcome(ProbeOutcome::Failed, Duration::ZERO)
                .is_none()
        );
        assert!(matches!(
            history.record_outcome(ProbeOutcome::Failed, Duration::ZERO),
            Some(Verdict::Suspect(_))
        ));
        for _ in 1..NOT_READY_THRESHOLD {
            assert!(
                history
                    .record_outcome(ProbeOutcome::NotReady, Duration::ZERO)
                    .is_none()
            );
        }
        assert!(matches!(
            history.record_outcome(ProbeOutcome::NotReady, Duration::ZERO),
            Some(Verdict::Suspect(_))
        ));
    }

    #[test]
    fn a_node_that_has_not_checked_its_slots_for_four_probes_is_suspect() {
        let mut history = ProbeHistory::default();
        let verdicts = [1, 1, 1, 1, 2, 2, 2, 2].map(|revision| {
            history.record_entry(&Node {
                revision,
                ..create_node()
            });
            (history.record_outcome(ProbeOutcome::NotReady, Duration::ZERO)).is_some()
        });
        assert_eq!(verdicts[..], [false, false, false, true].repeat(2));
    }

    #[test]
    fn the_failure_time_precedes_the_probes_that_timed_out() {
        let (mut history, observer) = (ProbeHistory::default(), GatewayId(0));
        let record_timeout =
            |_| history.record_outcome(ProbeOutcome::Failed, Duration::from_secs(2));
        let verdict = (0..2).find_map(record_timeout).unwrap();
        let update = plan_update(
            &create_node(),
            &[observer],
            observer,
            verdict,
            Timestamp(9000),
        );
        let since = Timestamp(5000);
        assert_eq!(update.unwrap().liveness, Some(Liveness::Down { since }));
    }

    #[test]
    fn failure_time_in_the_future_is_corrected() {
        let mut node = create_node();
        node.liveness = Liveness::Down {
            since: Timestamp(3_600_000),
        };
        let (observer, now) = (GatewayId(0), Timestamp(1000));
        let update = plan_update(&node, &[observer], observer, SUSPECT, now);
        assert_eq!(
            update.unwrap().liveness,
            Some(Liveness::Down { since: now })
        );
    }
}
