//! What a replica does while no leader contacts it.
//!
//! If the group has a leader, the replica waits to be restarted, or deletes itself if it is no longer a
//! member. Otherwise it surveys the voters, and coordinates a cold start when the rule in
//! [`crate::plan::cold_start`] allows one. Concurrent coordinators are safe, because a replica
//! resumes only for the one that fenced it last.

use std::time::Duration;

use clast_rpc::Peer;
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::Host;
use super::replica_starter::{TRANSITION_TIMEOUT, request_campaign};
use super::survey::{Survey, survey_voters};
use crate::plan::cold_start::{Reports, plan_cold_start};
use crate::protocol::{Fence, Refusal, Resume, Tombstone};
use crate::replica::Replica;

const SURVEY_INTERVAL: Duration = Duration::from_millis(500);
/// Each survey calls every voter, so all replicas but the preferred coordinator survey less often.
const STANDBY_SURVEY_INTERVAL: Duration = Duration::from_secs(3);
/// The range of milliseconds for which the other replicas leave a cold start to the preferred one.
const COORDINATOR_BACKOFF_MS: std::ops::Range<u64> = 3000..9000;
/// Puts the new term far beyond any candidacy that only unreachable voters and old disks knew of.
const TERM_INCREMENT: u64 = 1000;

/// Runs until `replica` is closed.
pub(super) async fn recover_replica(host: &Host, replica: &Replica) {
    let backoff = Duration::from_millis(rand::random_range(COORDINATOR_BACKOFF_MS));
    let mut recovery = Recovery {
        host,
        replica,
        backoff,
        is_preferred: true,
        countdown: None,
        first_attempt_time: None,
    };
    while !replica.closed.is_cancelled() {
        if let Err(error) = recovery.run_round().await {
            tracing::warn!(group = %replica.group, %error, "recovery of a replica failed");
        }
        let interval = if recovery.is_preferred {
            SURVEY_INTERVAL
        } else {
            STANDBY_SURVEY_INTERVAL
        };
        let interval = interval.max(replica.get_time_until_leaderless());
        replica.closed.run_until_cancelled(sleep(interval)).await;
    }
}

struct Recovery<'a> {
    host: &'a Host,
    replica: &'a Replica,
    backoff: Duration,
    /// Whether this node was the preferred coordinator in the last survey.
    is_preferred: bool,
    countdown: Option<Countdown>,
    /// When this replica first coordinated the cold start that is still needed.
    first_attempt_time: Option<Instant>,
}

/// Runs while every round finds a cold start both needed and possible.
struct Countdown {
    /// The highest reported term. A change shows that another coordinator is active.
    term: u64,
    grace_period_end: Instant,
}

impl Recovery<'_> {
    async fn run_round(&mut self) -> Result<(), Refusal> {
        let countdown = self.countdown.take();
        let first_attempt_time = self.first_attempt_time.take();
        if !self.replica.is_leaderless() {
            return Ok(());
        }
        let discovery = &self.host.client.discovery;
        if let Some(leader) = discovery
            .find_leader(self.replica.group, Duration::ZERO)
            .await
        {
            return self.delete_if_removed(leader).await;
        }
        if self.host.is_superseded(self.replica) {
            return Ok(());
        }
        let survey = survey_voters(self.host, self.replica).await?;
        if let Some(leader) = survey.find_leader() {
            return self.delete_if_removed(leader).await;
        }
        self.is_preferred = survey.find_coordinator() == Some(&self.host.member.name);
        let plan = plan_cold_start(&survey.reports, survey.committed_log_id);
        let Some(plan) = plan.filter(|plan| plan.is_needed) else {
            return Ok(());
        };

        let (now, term) = (Instant::now(), survey.get_max_term());
        let grace_period = self.host.config.timing.cold_start_grace_period;
        let grace_period_end = now + grace_period;
        self.first_attempt_time = first_attempt_time;
        let mut countdown = countdown
            .filter(|countdown| countdown.term == term)
            .unwrap_or(Countdown {
                term,
                grace_period_end,
            });
        if plan.absent_count == 0 {
            countdown.grace_period_end = countdown.grace_period_end.min(now);
        }
        let backoff = if self.is_preferred {
            Duration::ZERO
        } else {
            self.backoff
        };
        if now < countdown.grace_period_end + backoff {
            self.countdown = Some(countdown);
            return Ok(());
        }
        // A voter that has lost its log and its peer cache answers surveys, but can authorize no
        // coordinator until the group has a leader. After the grace period it counts as absent.
        let is_overdue = now >= *self.first_attempt_time.get_or_insert(now) + grace_period;
        let max_absent_count = if is_overdue {
            usize::MAX
        } else {
            plan.absent_count
        };
        self.coordinate_cold_start(survey, max_absent_count).await
    }

    /// Deletes the replica if `leader` has committed a membership without this node.
    async fn delete_if_removed(&self, leader: Peer) -> Result<(), Refusal> {
        let report = self
            .host
            .peers
            .inspect_peer(leader, self.replica.group, &[])
            .await;
        let Some((member, Some(leader))) = report.map(|report| (report.member, report.replica))
        else {
            return Ok(());
        };
        if (self.host.peers.fences).is_superseded(self.replica.group, leader.bootstrap_id) {
            return Ok(());
        }
        let is_group_member = leader
            .log
            .effective
            .nodes()
            .any(|(_, member)| member.name == self.host.member.name);
        // A superseded replica is a spare source until the restored group has replicated its own.
        let is_spare = self.host.is_superseded(self.replica)
            && leader.log.effective.voter_ids().count() <= self.host.voter_count / 2;
        if leader.is_leader() && leader.log.preceding.is_none() && !is_group_member && !is_spare {
            // The members in a superseded log know nothing of the restored group.
            if !self.host.is_superseded(self.replica) {
                self.host
                    .authorize_member(self.replica, &member.name)
                    .await?;
            }
            let tombstone = Tombstone {
                bootstrap_id: leader.bootstrap_id,
                log_id: *leader.log.effective.log_id(),
            };
            self.host
                .retire_replica(self.replica, tombstone, leader.log.last_log_id)
                .await?;
        }
        Ok(())
    }

    /// Fences every surveyed replica, plans again from their now final logs, and resumes the voters.
    async fn coordinate_cold_start(
        &self,
        survey: Survey,
        max_absent_count: usize,
    ) -> Result<(), Refusal> {
        let (group, peers, members) = (self.replica.group, &self.host.peers, &survey.members);
        let term = survey.get_max_term().saturating_add(TERM_INCREMENT);
        let fences = survey.reports.iter().map(|(name, report)| async move {
            let fenced = match report {
                Some(_) => Some(
                    peers
                        .call_member(&members[name], &Fence { group, term }, TRANSITION_TIMEOUT)
                        .await
                        .ok()?,
                ),
                None => None,
            };
            Some((name.clone(), fenced))
        });
        let reports: Reports = join_all(fences).await.into_iter().flatten().collect();
        let plan = plan_cold_start(&reports, survey.committed_log_id)
            .filter(|plan| plan.absent_count <= max_absent_count)
            .ok_or_else(|| {
                Refusal::Unavailable(format!("a surveyed voter did not move to term {term}"))
            })?;
        tracing::info!(%group, term, voter_count = plan.assignments.len(), absent_count = plan.absent_count, "cold start");
        let best_log_id = plan.best_log_id;
        join_all(plan.assignments.iter().map(|(name, &id)| async move {
            let request = Resume {
                group,
                term,
                id,
                best_log_id,
            };
            if let Err(error) = peers
                .call_member(&members[name], &request, TRANSITION_TIMEOUT)
                .await
            {
                tracing::debug!(%group, node = name, %error, "cannot resume a voter");
            }
        }))
        .await;
        request_campaign(
            self.host,
            group,
            plan.assignments[&plan.candidate],
            &members[&plan.candidate],
        )
        .await;
        Ok(())
    }
}
