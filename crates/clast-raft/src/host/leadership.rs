//! Moves leaderships without an election timeout: away from a node that stops, and from one that
//! leads several groups.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use clast_common::retry::Backoff;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use openraft::{LogIdOptionExt, LogIndexOptionExt, RaftMetrics};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::{Host, RaftHost};
use crate::GroupId;
use crate::protocol::{LeadershipReport, ReplicaReport};
use crate::replica::Instance;
use crate::space::SpaceLevel;
use crate::types::{Members, ReplicaId, TypeConfig};

const HANDOVER_TIMEOUT: Duration = Duration::from_secs(4);
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a survey waits for the remaining voters once a majority has answered.
const SURVEY_GRACE_PERIOD: Duration = Duration::from_millis(200);
/// The group serves no request while its successor catches up on this many entries.
const MAX_SUCCESSOR_LAG: u64 = 1024;
const BALANCING_INTERVAL: Duration = Duration::from_secs(10);
/// A failed transfer costs an election, so the delay doubles up to this with each consecutive one.
const MAX_BALANCING_RETRY_DELAY: Duration = Duration::from_mins(10);

type Reports = BTreeMap<ReplicaId, ReplicaReport>;

/// A voter to which a leader can transfer its group.
pub(super) struct Successor<'a> {
    pub id: ReplicaId,
    /// The number of the leader's entries that it lacks.
    pub lag: u64,
    pub report: &'a ReplicaReport,
}

impl Successor<'_> {
    fn is_ready(&self) -> bool {
        self.lag <= MAX_SUCCESSOR_LAG && self.report.disk.can_lead()
    }

    /// A node of the previous release reports no count. It comes last, since it will restart too.
    fn get_led_group_count(&self) -> usize {
        (self.report.leadership).map_or(usize::MAX, |report| report.led_group_count)
    }
}

/// Lists the other intact voters in `reports` that are not stopping. A voter that needs a snapshot
/// is left out: it would not catch up, and the transfer would stop the group.
pub(super) fn list_successors<'a>(instance: &Instance, reports: &'a Reports) -> Vec<Successor<'a>> {
    let metrics = instance.get_metrics();
    (metrics.replication.iter().flatten())
        .filter(|&(&id, matched)| id != instance.id && *matched >= metrics.purged)
        .filter_map(|(&id, matched)| {
            let report = reports.get(&id)?;
            let lag = (metrics.last_log_index.next_index()).saturating_sub(matched.next_index());
            let successor = Successor { id, lag, report };
            (report.is_intact_voter() && !report.is_stopping()).then_some(successor)
        })
        .collect()
}

/// Ties are broken at random, because the leaders of other groups choose at the same time.
fn select_successor(successors: Vec<Successor<'_>>) -> Option<ReplicaId> {
    let best = successors.into_iter().min_by_key(|successor| {
        (
            !successor.is_ready(),
            successor.report.needs_comparison,
            successor.get_led_group_count(),
            rand::random::<u32>(),
        )
    });
    best.map(|successor| successor.id)
}

impl RaftHost {
    /// Tells other leaders that this node is stopping, and transfers each group that it leads.
    /// Returns when they have new leaders, when none can have one, or after a timeout.
    pub async fn hand_over_leaderships(&self) {
        let host = self.0.clone();
        host.is_stopping.store(true, Ordering::Relaxed);
        let task = self.0.runtime.spawn(async move {
            let groups = host.list_led_groups();
            let handovers =
                (groups.iter()).map(|(group, instance)| hand_over_group(&host, instance, *group));
            join_all(handovers).await;
        });
        let task = AbortOnDropHandle::new(task);
        if timeout(HANDOVER_TIMEOUT, task).await.is_err() {
            tracing::warn!("a leadership was not handed over within {HANDOVER_TIMEOUT:?}");
        }
    }
}

impl Host {
    pub(super) fn describe_leadership(&self) -> LeadershipReport {
        LeadershipReport {
            led_group_count: self.list_led_groups().len(),
            is_stopping: self.is_stopping.load(Ordering::Relaxed),
        }
    }

    fn list_led_groups(&self) -> Vec<(GroupId, Arc<Instance>)> {
        (self.replicas.read().iter())
            .filter_map(|(&group, replica)| Some((group, replica.get_instance()?)))
            .filter(|(_, instance)| instance.raft.is_leader())
            .collect()
    }
}

async fn hand_over_group(host: &Host, instance: &Instance, group: GroupId) {
    while instance.get_report().is_leader {
        let Some(reports) = survey_remaining_voters(host, instance, group).await else {
            return;
        };
        let Some(successor) = select_successor(list_successors(instance, &reports)) else {
            return;
        };
        transfer_group(instance, group, successor, "the node is stopping").await;
    }
}

/// Spreads the groups that this node leads over their voters. Runs until it is cancelled.
pub(super) async fn balance_leaderships(host: Arc<Host>) {
    loop {
        sleep(BALANCING_INTERVAL).await;
        let mut backoff = Backoff::new(BALANCING_INTERVAL, MAX_BALANCING_RETRY_DELAY);
        while !transfer_excess_groups(&host).await {
            sleep(backoff.draw_delay()).await;
        }
    }
}

/// Returns false after a failed transfer. The `cluster` group stays, because every node would have
/// to find it again.
async fn transfer_excess_groups(host: &Host) -> bool {
    for (group, instance) in host.list_led_groups() {
        if group != GroupId::Cluster
            && let Some(successor) = find_less_loaded_voter(host, &instance, group).await
            && !transfer_group(&instance, group, successor, "the node leads other groups").await
        {
            return false;
        }
    }
    true
}

/// Returns a sound voter of `group` that leads at least two groups fewer than this node.
async fn find_less_loaded_voter(
    host: &Host,
    instance: &Instance,
    group: GroupId,
) -> Option<ReplicaId> {
    let max_group_count = host.list_led_groups().len().checked_sub(2)?;
    let reports = survey_remaining_voters(host, instance, group).await?;
    let own_report = reports.get(&instance.id)?;
    let membership = &own_report.log.effective;
    // A new leader would start the copy of a learner again, before the format of exports.
    let is_settled = own_report.log.preceding.is_none()
        && membership.get_joint_config().len() == 1
        && membership.nodes().count() == membership.voter_ids().count();
    let mut successors = list_successors(instance, &reports);
    successors.retain(|successor| {
        successor.is_ready()
            && successor.get_led_group_count() <= max_group_count
            && successor.report.disk.space == SpaceLevel::Sufficient
            && (own_report.needs_comparison || !successor.report.needs_comparison)
    });
    select_successor(successors).filter(|_| is_settled && own_report.is_leader())
}

/// Returns new reports of the voters that are not stopping, or `None` if they are no majority.
async fn survey_remaining_voters(
    host: &Host,
    instance: &Instance,
    group: GroupId,
) -> Option<Reports> {
    let voter_count = (instance.get_metrics().membership_config.voter_ids()).count();
    let mut inspections = FuturesUnordered::new();
    for voter in instance.list_responsive_voters() {
        inspections.push(async move {
            let voters = Members::from([voter]);
            let mut reports = host.peers.inspect_instances(group, &voters).await;
            reports.retain(|_, report| !report.is_stopping());
            reports
        });
    }
    let mut reports = Reports::new();
    while reports.len() <= voter_count / 2 {
        reports.extend(inspections.next().await?);
    }
    let collect_remaining = async {
        while let Some(report) = inspections.next().await {
            reports.extend(report);
        }
    };
    let _ = timeout(SURVEY_GRACE_PERIOD, collect_remaining).await;
    Some(reports)
}

/// Returns whether another voter leads within `TRANSFER_TIMEOUT`.
async fn transfer_group(
    instance: &Instance,
    group: GroupId,
    successor: ReplicaId,
    cause: &str,
) -> bool {
    // The wait fails too if the instance has stopped.
    let _ = instance.raft.trigger().transfer_leader(successor).await;
    let has_other_leader = |metrics: &RaftMetrics<TypeConfig>| {
        metrics.current_leader.is_some_and(|id| id != instance.id)
    };
    let wait = instance.raft.wait(Some(TRANSFER_TIMEOUT));
    let is_transferred = (wait.metrics(has_other_leader, "leadership transfer").await).is_ok();
    if is_transferred {
        tracing::info!(%group, %successor, cause, "handed over the leadership");
    } else {
        tracing::warn!(%group, %successor, cause, "the successor did not take over the leadership");
    }
    is_transferred
}
