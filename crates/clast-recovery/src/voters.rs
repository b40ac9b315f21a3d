//! Waits for the new voters of a restored group, so that no write is acknowledged by a group of one.

use clast_raft::GroupId;
use tokio::time::{Instant, sleep};

use crate::{GROUP_TIMEOUT, RETRY_DELAY, RecoveryError};

#[derive(Clone, Copy)]
pub(crate) enum VoterProgress {
    /// The group has a leader and all its voters.
    Complete,
    /// The group has a leader and a reachable learner. A large snapshot can take hours.
    CatchingUp,
    Stalled,
}

/// Fails only if `assess_voters` reports `group` as stalled for `GROUP_TIMEOUT` without interruption.
pub(crate) async fn wait_for_voters<F: Future<Output = VoterProgress>>(
    group: GroupId,
    assess_voters: impl Fn() -> F,
) -> Result<(), RecoveryError> {
    let mut progress_time = Instant::now();
    loop {
        match assess_voters().await {
            VoterProgress::Complete => return Ok(()),
            VoterProgress::CatchingUp => progress_time = Instant::now(),
            VoterProgress::Stalled if progress_time.elapsed() < GROUP_TIMEOUT => {}
            VoterProgress::Stalled => return Err(RecoveryError::Timeout(group)),
        }
        sleep(RETRY_DELAY).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn timeout_starts_when_no_learner_is_catching_up() {
        let transfer_duration = 20 * GROUP_TIMEOUT;
        for (final_progress, is_success_expected, expected_duration) in [
            (VoterProgress::Complete, true, transfer_duration),
            (
                VoterProgress::Stalled,
                false,
                transfer_duration + GROUP_TIMEOUT,
            ),
        ] {
            let start_time = Instant::now();
            let assess_voters = || async {
                match start_time.elapsed() < transfer_duration {
                    true => VoterProgress::CatchingUp,
                    false => final_progress,
                }
            };
            let result = wait_for_voters(GroupId::Cluster, assess_voters).await;
            assert_eq!(result.is_ok(), is_success_expected);
            assert!(start_time.elapsed().abs_diff(expected_duration) <= 2 * RETRY_DELAY);
        }
    }
}
