//! Elects a leader again after a candidate that cannot win has deposed it.
//!
//! Two voters can pass the pre-vote at once. If the one with the lower vote wins, the other rejects
//! its first append, and it steps down. The followers that accepted that append then refuse every
//! pre-vote until the lease ends, and every vote too, except for the deposed leader.

#[cfg(test)]
mod tests;

use std::sync::Weak;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::sleep;

use super::{Instance, LEADER_LEASE};
use crate::protocol::Refusal;
use crate::types::Vote;

/// The time in which the other candidate may still win.
const REELECTION_DELAY: Duration = Duration::from_millis(500);
/// Keeps two voters whose elections exceed `REELECTION_DELAY` from deposing each other forever.
const MIN_REELECTION_INTERVAL: Duration = LEADER_LEASE.saturating_mul(3);

/// `rejections` has the vote of the last append that a member answered with a higher, uncommitted vote.
/// Runs until `instance` stops.
pub(super) async fn start_reelections(
    instance: Weak<Instance>,
    mut rejections: watch::Receiver<Option<Vote>>,
) {
    while rejections.changed().await.is_ok() {
        sleep(REELECTION_DELAY).await;
        let leader_vote = *rejections.borrow_and_update();
        let Some(instance) =
            (instance.upgrade()).filter(|instance| is_deposed(instance, leader_vote))
        else {
            continue;
        };
        let result = start_reelection(&instance).await;
        drop(instance);
        match result {
            Ok(()) => sleep(MIN_REELECTION_INTERVAL).await,
            Err(error) => tracing::debug!(%error, "cannot campaign again"),
        }
        rejections.mark_unchanged();
    }
}

/// Whether `instance` knows only of a candidate, and has not transferred its leadership of `leader_vote`.
fn is_deposed(instance: &Instance, leader_vote: Option<Vote>) -> bool {
    let metrics = instance.get_metrics();
    metrics.state.is_follower()
        && !metrics.vote.committed
        && *instance.transferred_vote.lock() != leader_vote
}

async fn start_reelection(instance: &Instance) -> Result<(), Refusal> {
    instance.check_candidacy()?;
    let group = &instance.raft.config().cluster_name;
    tracing::info!(%group, "campaigning again after a candidate deposed this leader");
    let has_pre_vote = false;
    let election = instance.raft.trigger().elect(has_pre_vote).await;
    election.map_err(Refusal::from_transient)
}
