//! Compares the states of a group's voters, one range of rows at a time.
//!
//! Each step is a log entry, so every voter hashes the range at the same applied index. A range
//! without a majority is narrowed, down to one row, until it has one.

use std::time::{Duration, Instant, UNIX_EPOCH};

use bytes::Bytes;
use clast_common::task::run_blocking;
use clast_rpc::{FormatVersion, Method};
use futures::future::join_all;
use tokio::time::sleep;

use super::Host;
use super::execute::commit_command;
use super::monitor::VoterMonitor;
use super::scrub::{READ_RATE, compute_pass_interval, compute_read_duration};
use crate::GroupId;
use crate::plan::comparison::{Tally, tally_digests};
use crate::protocol::{Addressed, ComputeDigest, RangeVerdict, Refusal};
use crate::replica::Instance;
use crate::types::{Command, ComparisonStep, Member, ReplicaId, RowRange};

const MAX_RANGE_SIZE: u64 = 32 << 20;
/// A range shrinks by this factor while it has no majority, and doubles when it has one.
const NARROWING_FACTOR: u64 = 32;
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_secs(10);
const CALL_TIMEOUT: Duration = Duration::from_secs(30);
/// Gateways repeat a failed query more often, so the backoff grows if the replicas agree on its row.
const DECODE_FAILURE_LIFETIME: Duration = Duration::from_secs(60);

pub(super) struct Comparison<'a> {
    pub host: &'a Host,
    pub instance: &'a Instance,
    pub group: GroupId,
    pub monitor: &'a VoterMonitor<'a>,
}

fn get_unix_time() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

impl Comparison<'_> {
    /// Runs until it is cancelled. An unfinished pass of an earlier leader is continued.
    pub(super) async fn compare_periodically(&self) {
        // Grows while a voter needs a pass and fails to complete one.
        let (mut backoff, mut finished_at) = (POLL_INTERVAL, Instant::now());
        loop {
            sleep(POLL_INTERVAL).await;
            let decode_failure_time = *self.instance.store.decode_failure_time.lock();
            let is_requested = self.monitor.needs_comparison()
                || decode_failure_time.is_some_and(|time| time.elapsed() < DECODE_FAILURE_LIFETIME);
            if !is_requested {
                backoff = POLL_INTERVAL;
            }
            let is_urgent = is_requested && finished_at.elapsed() >= backoff;
            match self.compare_if_due(is_urgent).await {
                Ok(false) => {}
                Ok(true) => (backoff, finished_at) = (backoff.saturating_mul(4), Instant::now()),
                Err(error) => {
                    tracing::warn!(group = %self.group, %error, "cannot compare the replicas");
                    sleep(RETRY_INTERVAL).await;
                }
            }
        }
    }

    /// Returns whether a pass was due, and has been completed.
    async fn compare_if_due(&self, is_urgent: bool) -> Result<bool, Refusal> {
        let store = &self.instance.store;
        let view = store.get_view();
        if view.get_format_version() < FormatVersion::V2 || store.is_damaged() {
            return Ok(false);
        }
        let last_step = run_blocking(move || view.get_comparison_step()).await;
        let interval =
            compute_pass_interval(&self.host.config.timing, store.get_table_size().await);
        let mut range = match last_step.map_err(Refusal::from_transient)? {
            Some(ComparisonStep {
                range: Some(range), ..
            }) => range,
            Some(step)
                if !is_urgent && step.time.abs_diff(get_unix_time()) < interval.as_secs() =>
            {
                return Ok(false);
            }
            _ => RowRange {
                start_key: Bytes::new(),
                size: MAX_RANGE_SIZE,
            },
        };
        while let Some(next_range) = self.compare_range(&range).await? {
            sleep(compute_read_duration(range.size, READ_RATE)).await;
            range = next_range;
        }
        self.commit_step(None).await?;
        tracing::debug!(group = %self.group, "compared the replicas");
        Ok(true)
    }

    /// Tells each voter whether it agrees with the others on `range`, and returns the next range.
    async fn compare_range(&self, range: &RowRange) -> Result<Option<RowRange>, Refusal> {
        let index = self.commit_step(Some(range.clone())).await?;
        let membership = self.instance.get_metrics().membership_config;
        let voters = self.instance.list_responsive_voters();
        let calls = voters.iter().map(|voter| async move {
            Some((
                voter,
                self.call_voter(voter, ComputeDigest { index }).await?,
            ))
        });
        let answers: Vec<_> = join_all(calls).await.into_iter().flatten().collect();
        let absent_count = membership.voter_ids().count().saturating_sub(answers.len());
        let (voters, digests): (Vec<_>, Vec<_>) = (answers.into_iter())
            .filter_map(|(voter, digest)| Some((voter, digest?)))
            .unzip();
        let (expected, end_key) = match tally_digests(&digests, absent_count) {
            Tally::Majority(digest) => (Some(digest), digest.end_key.clone()),
            Tally::Plurality(_) | Tally::Tie | Tally::Undecided if range.size > 1 => {
                let size = range.size.div_ceil(NARROWING_FACTOR);
                return Ok(Some(RowRange {
                    size,
                    ..range.clone()
                }));
            }
            Tally::Plurality(digest) => (Some(digest), digest.end_key.clone()),
            Tally::Tie => {
                let key = range.start_key.escape_ascii();
                tracing::error!(group = %self.group, %key, "the replicas disagree on the next row, without a majority");
                (
                    None,
                    digests
                        .iter()
                        .filter_map(|digest| digest.end_key.clone())
                        .min(),
                )
            }
            Tally::Undecided | Tally::TooFewAnswers => {
                return Err(Refusal::Unavailable(format!(
                    "{absent_count} absent voters could change the result at index {index}"
                )));
            }
        };
        let calls = voters.into_iter().zip(&digests).map(|(voter, digest)| {
            let is_divergent = expected.is_some_and(|expected| expected != digest);
            let verdict = RangeVerdict {
                start_key: range.start_key.clone(),
                end_key: end_key.clone(),
                is_divergent,
            };
            async move { self.call_voter(voter, verdict).await.is_none() && is_divergent }
        });
        if join_all(calls).await.contains(&true) {
            return Err(Refusal::from_transient(
                "a divergent voter did not record its verdict",
            ));
        }
        let size = (range.size * 2).min(MAX_RANGE_SIZE);
        Ok(end_key.map(|start_key| RowRange { start_key, size }))
    }

    /// Returns the log index of the step.
    async fn commit_step(&self, range: Option<RowRange>) -> Result<u64, Refusal> {
        let time = get_unix_time();
        let command = Command::CompareStates(ComparisonStep { time, range });
        let (index, _) = commit_command(self.instance, command).await?;
        // Followers apply an entry when a heartbeat tells them that it is committed.
        (self.instance.raft.trigger().heartbeat().await).map_err(Refusal::from_transient)?;
        Ok(index)
    }

    async fn call_voter<T>(
        &self,
        (&target, member): (&ReplicaId, &Member),
        message: T,
    ) -> Option<<Addressed<T> as Method>::Response>
    where
        Addressed<T>: Method,
    {
        let request = Addressed {
            group: self.group,
            target,
            message,
        };
        (self
            .host
            .peers
            .call_member(member, &request, CALL_TIMEOUT)
            .await)
            .ok()
    }
}
