//! Per-node circuit breakers, shared by all reads of a gateway.
//!
//! One failure opens a breaker, because a read can avoid a node cheaply and waiting for it is
//! expensive. An open breaker never forbids a request: plans still use suspects when nothing else
//! suffices. Trial requests close the breaker, and no read waits for them.

use std::{collections::HashMap, time::Duration};

use clast_planner::NodeId;
use parking_lot::RwLock;
use tokio::time::Instant;

const MIN_TRIAL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_TRIAL_INTERVAL: Duration = Duration::from_secs(1);
/// A breaker closes by itself this long after the node's last failure.
const OPEN_DURATION: Duration = Duration::from_secs(10);

/// The nodes that recently failed a request or answered it too late.
#[derive(Debug, Default)]
pub struct CircuitBreakers {
    open_breakers: RwLock<HashMap<NodeId, OpenBreaker>>,
}

#[derive(Debug)]
struct OpenBreaker {
    expires_at: Instant,
    next_trial_at: Instant,
    trial_interval: Duration,
}

impl CircuitBreakers {
    /// Returns whether the breaker of `node` is open.
    pub fn is_suspect(&self, node: NodeId) -> bool {
        let breakers = self.open_breakers.read();
        breakers
            .get(&node)
            .is_some_and(|breaker| Instant::now() < breaker.expires_at)
    }

    /// Closes the breaker of `node`.
    pub fn record_success(&self, node: NodeId) {
        if self.open_breakers.read().contains_key(&node) {
            self.open_breakers.write().remove(&node);
        }
    }

    /// Opens the breaker of `node`, or keeps it open.
    pub fn record_failure(&self, node: NodeId) {
        let now = Instant::now();
        let expires_at = now + OPEN_DURATION;
        let mut breakers = self.open_breakers.write();
        breakers.retain(|_, breaker| now < breaker.expires_at);
        let entry = breakers
            .entry(node)
            .and_modify(|breaker| breaker.expires_at = expires_at);
        entry.or_insert(OpenBreaker {
            expires_at,
            next_trial_at: now,
            trial_interval: MIN_TRIAL_INTERVAL,
        });
    }

    /// Returns true, to one caller per interval, if a trial request to `node` is due.
    pub(super) fn claim_trial(&self, node: NodeId) -> bool {
        let now = Instant::now();
        let mut breakers = self.open_breakers.write();
        let due_breaker = breakers
            .get_mut(&node)
            .filter(|breaker| breaker.next_trial_at <= now);
        let Some(breaker) = due_breaker else {
            return false;
        };
        breaker.next_trial_at = now + breaker.trial_interval;
        breaker.trial_interval = (breaker.trial_interval * 2).min(MAX_TRIAL_INTERVAL);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn breaker_spaces_trials_and_closes_on_success_or_expiry() {
        let (breakers, node) = (CircuitBreakers::default(), NodeId(1));
        breakers.record_failure(node);
        assert!(breakers.is_suspect(node) && !breakers.is_suspect(NodeId(2)));
        for _ in 0..20 {
            assert!(breakers.claim_trial(node));
            breakers.record_failure(node);
            assert!(!breakers.claim_trial(node));
            tokio::time::advance(MAX_TRIAL_INTERVAL).await;
            assert!(breakers.is_suspect(node));
        }
        breakers.record_success(node);
        assert!(!breakers.is_suspect(node));
        breakers.record_failure(node);
        tokio::time::advance(OPEN_DURATION).await;
        assert!(!breakers.is_suspect(node));
    }
}
