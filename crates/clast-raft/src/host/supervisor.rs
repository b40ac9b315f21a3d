//! The periodic work of one replica: leader tasks, log compaction, elections, and recovery without a leader.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::errors::Fatal;
use openraft::{Instant as _, LogIdOptionExt, RaftMetrics};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::Host;
use super::copies::{MAX_RETAINED_ENTRY_COUNT, expire_copies};
use super::leader::lead_group;
use super::recovery::recover_replica;
use super::reopen::{can_reopen, reopen_replica};
use super::scrub::{scrub_periodically, scrub_replica};
use crate::protocol::Campaign;
use crate::replica::{Instance, LEADER_LEASE, Replica};
use crate::storage::Severity;
use crate::types::TypeConfig;

const SUPERVISION_INTERVAL: Duration = Duration::from_secs(1);
/// The range of milliseconds between the end of a lease and a follower's campaign.
const CAMPAIGN_DELAY_MS: std::ops::Range<u64> = 50..1000;
/// One purge removes at most this many entries, because appends wait for it.
const MAX_PURGE_LENGTH: u64 = 20_000;

/// A leader that no quorum has answered for this long resigns. If it can send but not receive, its
/// heartbeats would otherwise prevent an election forever.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(8);

/// Runs until `replica` is closed.
pub(super) async fn supervise_replica(host: Arc<Host>, replica: Arc<Replica>) {
    let ((), needs_reopen, ..) = tokio::join!(
        recover_replica(&host, &replica),
        supervise_instances(&host, &replica),
        replica
            .closed
            .run_until_cancelled(start_elections(&replica)),
        replica
            .closed
            .run_until_cancelled(expire_copies(&host, &replica)),
        replica
            .closed
            .run_until_cancelled(scrub_periodically(&replica, &host.config.timing))
    );
    if needs_reopen {
        reopen_replica(&host, replica).await;
    }
}

/// Campaigns soon after the leader's lease ends. openraft would wait for an election timeout first,
/// and so remains responsible only for repeating an election.
async fn start_elections(replica: &Replica) {
    loop {
        let timeout = LEADER_LEASE + Duration::from_millis(rand::random_range(CAMPAIGN_DELAY_MS));
        let get_silence = || {
            replica.get_instance().map_or(Duration::ZERO, |instance| {
                instance.get_report().leaderless_duration
            })
        };
        while let Some(remaining) = timeout.checked_sub(get_silence()) {
            sleep(remaining).await;
        }
        if let Some(instance) = replica.get_instance()
            && let metrics = instance.get_metrics()
            // An uncommitted vote belongs to an election that is under way.
            && metrics.vote.committed
            && metrics.state.is_follower()
            && let Err(error) = instance.handle_campaign(Campaign {}).await
        {
            tracing::debug!(group = %replica.group, %error, "cannot start an election");
        }
        sleep(LEADER_LEASE).await;
    }
}

/// Returns whether `replica` was shut down in order to be reopened.
async fn supervise_instances(host: &Arc<Host>, replica: &Replica) -> bool {
    let mut leader_task = None;
    let mut elected_at = Instant::now();
    while !replica.closed.is_cancelled() {
        if host.is_superseded(replica) && replica.get_instance().is_some() {
            tracing::warn!(group = %replica.group, "stopping a replica that a recovery superseded");
            replica.stop().await;
        }
        if replica.store.has_damage(Severity::Unusable) {
            let _guard = host.replica_set_lock.lock().await;
            if !replica.closed.is_cancelled()
                && let Err(error) = host.replace_damaged_replica(replica.group).await
            {
                tracing::error!(group = %replica.group, %error, "cannot replace a damaged replica");
            }
            return false;
        }
        let instance = replica.get_instance();
        let mut role_changes = instance
            .as_ref()
            .map(|instance| instance.raft.server_metrics());
        if let Some(changes) = &mut role_changes {
            changes.borrow_and_update();
        }
        let state = instance.map(|instance| (instance.get_metrics(), instance));
        let leader_vote = state
            .as_ref()
            .and_then(|(metrics, _)| metrics.state.is_leader().then_some(metrics.vote));
        leader_task.take_if(|(vote, _)| Some(*vote) != leader_vote);
        if let Some((metrics, instance)) = state {
            if let Some(vote) = leader_vote {
                leader_task.get_or_insert_with(|| {
                    elected_at = Instant::now();
                    let task = lead_group(
                        host.clone(),
                        instance.clone(),
                        replica.group,
                        replica.bootstrap_id,
                    );
                    (vote, AbortOnDropHandle::new(tokio::spawn(task)))
                });
                let silence = metrics
                    .last_quorum_acked
                    .map_or(elected_at.elapsed(), |acked_at| acked_at.elapsed());
                let is_only_voter = metrics.membership_config.voter_ids().eq([instance.id]);
                if silence > QUORUM_TIMEOUT && !is_only_voter && metrics.running_state.is_ok() {
                    tracing::warn!(group = %replica.group, ?silence, "resigning: no quorum answers");
                    if replica.fence_term(vote.leader_id.term + 1).await.is_ok() {
                        continue;
                    }
                }
            }
            instance.update_election_switch();
            let compaction = compact_log(
                replica,
                &instance,
                &metrics,
                host.config.timing.retained_entry_count,
            )
            .await;
            match metrics.running_state.and(compaction) {
                Ok(()) | Err(Fatal::Stopped) => {}
                Err(Fatal::StorageError(error)) => {
                    if diagnose_failure(replica).await {
                        continue;
                    }
                    if can_reopen(host, replica).await {
                        replica.shut_down().await;
                        return true;
                    }
                    host.report_failure(format!("group {}: {error}", replica.group));
                    return false;
                }
                Err(error) => {
                    tracing::error!(group = %replica.group, %error, "a Raft instance failed and will rejoin");
                    replica.discard_instance(&instance).await;
                }
            }
        }
        tokio::select! {
            Some(()) = async { role_changes?.changed().await.ok() } => {}
            () = replica.closed.cancelled() => {}
            () = sleep(SUPERVISION_INTERVAL) => {}
        }
        // A stopped replica has no instance that would report the failure of its store.
        if replica.get_instance().is_none()
            && !replica.closed.is_cancelled()
            && can_reopen(host, replica).await
            && !diagnose_failure(replica).await
        {
            replica.shut_down().await;
            return true;
        }
    }
    false
}

/// Returns whether damage explains the failure of the replica's storage. fjall reports a compaction
/// that met a bad checksum in the same way as one that met a full disk, so the files are verified.
async fn diagnose_failure(replica: &Replica) -> bool {
    if !replica.store.is_damaged() {
        scrub_replica(replica, u64::MAX).await;
    }
    let Some(damage) = replica.store.get_damage() else {
        return replica.closed.is_cancelled();
    };
    replica
        .store
        .record_damage(Severity::Unusable, damage.cause);
    true
}

/// Purges all but `retained_count` applied entries once there are twice as many, unless a member
/// that is reachable or in maintenance still needs them, or they follow the export.
async fn compact_log(
    replica: &Replica,
    instance: &Instance,
    metrics: &RaftMetrics<TypeConfig>,
    retained_count: u64,
) -> Result<(), Fatal<TypeConfig>> {
    let purge_index = metrics
        .last_applied
        .next_index()
        .saturating_sub(retained_count + 1)
        .min(replica.get_exported_index().unwrap_or(u64::MAX));
    let purgeable_count = purge_index.saturating_sub(metrics.purged.next_index());
    let retains_log = instance.retains_log.load(Ordering::Relaxed);
    let is_needed = metrics.replication.iter().flatten().any(|(id, matched)| {
        matched.next_index() <= purge_index
            && (retains_log || !instance.failures.lock().contains_key(id))
    });
    if purgeable_count
        <= if is_needed {
            MAX_RETAINED_ENTRY_COUNT
        } else {
            retained_count
        }
    {
        return Ok(());
    }
    let purge_index = purge_index.min(metrics.purged.next_index() + MAX_PURGE_LENGTH);
    // openraft purges no further than its last snapshot, so this purge may take a second round.
    instance.raft.trigger().snapshot().await?;
    instance.raft.trigger().purge_log(purge_index).await
}
