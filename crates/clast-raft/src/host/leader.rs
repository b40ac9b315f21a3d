//! What a group's leader does besides replicating: it readmits restarted voters, replaces dead and
//! ineligible ones, rebuilds damaged ones, and publishes the result in the group directory.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use clast_rpc::FormatVersion;
use futures::future::join_all;
use openraft::{ChangeMembers, LogIdOptionExt, Precondition, RaftMetrics};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::Host;
use super::bootstrap::announce_to_seeds;
use super::catalogs::{create_catalogs, fetch_candidate_table};
use super::comparison::Comparison;
use super::execute::activate_format;
use super::monitor::VoterMonitor;
use super::replica_starter::ReplicaStarter;
use crate::GroupId;
use crate::directory::CandidateTable;
use crate::plan::voters::{Health, MemberState, Outage, Step, VoterPlanner, select_rebuild};
use crate::protocol::{Operation, Refusal};
use crate::replica::Instance;
use crate::types::{
    BootstrapId, GroupRecord, Member, Members, ReplicaId, TypeConfig, collect_voters,
};

const RECONCILE_INTERVAL: Duration = Duration::from_millis(400);
const MAX_REFRESH_INTERVAL: Duration = Duration::from_secs(15);
/// The number of live nodes to which a new leader announces itself per refresh.
const MAX_ANNOUNCEMENT_COUNT: usize = 128;
/// A learner that is at most this many entries behind may be promoted.
const MAX_PROMOTION_LAG: u64 = 256;

type MembershipChange = ChangeMembers<ReplicaId, Member>;

/// Runs until it is aborted, which the supervisor does when the term ends.
pub(super) async fn lead_group(
    host: Arc<Host>,
    instance: Arc<Instance>,
    group: GroupId,
    bootstrap_id: BootstrapId,
) {
    tracing::info!(%group, term = instance.get_metrics().current_term, "became the leader");
    host.peers.mark_cluster_seen();
    // Failures from an earlier term say nothing about how long a member has been unreachable.
    instance.failures.lock().clear();
    let planner = Mutex::new(VoterPlanner::new(
        group,
        host.voter_count,
        &CandidateTable::default(),
    ));
    let leader = Leader {
        host: &host,
        instance: &instance,
        group,
        planner,
        monitor: VoterMonitor::new(&host, &instance, group),
        settled_membership: Mutex::default(),
        published_voters: Mutex::default(),
    };
    let comparison = Comparison {
        host: &host,
        instance: &instance,
        group,
        monitor: &leader.monitor,
    };
    let manage_cluster = async {
        if group == GroupId::Cluster {
            tokio::join!(
                create_catalogs(&host, &instance, bootstrap_id),
                announce_to_seeds(&host)
            );
        }
    };
    tokio::join!(
        leader.refresh_candidate_table(),
        leader.monitor.monitor_voters(),
        comparison.compare_periodically(),
        leader.follow_active_format(),
        leader.reconcile_membership(ReplicaStarter::new(&host, group, bootstrap_id)),
        leader.publish_voters(bootstrap_id.recovery_epoch),
        manage_cluster
    );
}

struct Leader<'a> {
    host: &'a Host,
    instance: &'a Instance,
    group: GroupId,
    monitor: VoterMonitor<'a>,
    /// Built from the last candidate table, so that voters can rejoin while the cluster group is unavailable.
    planner: Mutex<VoterPlanner>,
    /// The membership for which `planner` has found no step. Planning sorts every node, so it is not repeated.
    settled_membership: Mutex<Vec<MemberState>>,
    /// The voters in the group directory, which a recovery of the cluster group can revert.
    published_voters: Mutex<Members>,
}

impl Leader<'_> {
    /// Activates a format in a group that receives no request.
    async fn follow_active_format(&self) {
        while self.instance.get_format_version() < FormatVersion::LATEST {
            if let Err(error) = activate_format(self.host, self.instance).await {
                tracing::debug!(group = %self.group, %error, "cannot activate the format");
            }
            sleep(RECONCILE_INTERVAL).await;
        }
    }

    async fn refresh_candidate_table(&self) {
        let delay = self.host.config.timing.voter_replacement_delay;
        let mut informed_names = HashSet::new();
        loop {
            if let Some(candidate_table) = fetch_candidate_table(self.host).await {
                *self.planner.lock() =
                    VoterPlanner::new(self.group, self.host.voter_count, &candidate_table);
                self.settled_membership.lock().clear();
                *self.published_voters.lock() = candidate_table
                    .find_record(self.group)
                    .map(|record| record.voters.clone())
                    .unwrap_or_default();
                if self.group == GroupId::Cluster {
                    self.announce_to_nodes(&candidate_table, &mut informed_names)
                        .await;
                }
            }
            sleep((delay / 4).clamp(RECONCILE_INTERVAL, MAX_REFRESH_INTERVAL)).await;
        }
    }

    /// Announces this leader once to each node, and repeatedly to those that are down. An idle node
    /// makes no request, so every voter that it knows may have been replaced. It could then neither
    /// find the cluster nor serve as a seed.
    async fn announce_to_nodes(
        &self,
        candidate_table: &CandidateTable,
        informed_names: &mut HashSet<String>,
    ) {
        let (up_nodes, down_nodes): (Vec<_>, Vec<_>) = candidate_table
            .candidates
            .iter()
            .filter(|node| node.is_eligible)
            .partition(|node| node.is_up);
        let (informed_nodes, uninformed_nodes): (Vec<_>, Vec<_>) = up_nodes
            .into_iter()
            .partition(|node| informed_names.contains(&node.name));
        let members: Vec<_> = uninformed_nodes
            .iter()
            .take(MAX_ANNOUNCEMENT_COUNT)
            .chain(&down_nodes)
            .map(|node| node.to_member())
            .collect();
        let peers = self.host.peers.resolve_members(&members).into_iter();
        let reports = join_all(peers.map(|peer| self.host.peers.announce_leadership(peer))).await;
        *informed_names = informed_nodes
            .iter()
            .map(|node| node.name.clone())
            .collect();
        informed_names.extend(
            reports
                .into_iter()
                .flatten()
                .map(|report| report.member.name),
        );
    }

    async fn publish_voters(&self, recovery_epoch: u32) {
        loop {
            if self.build_record(recovery_epoch).is_some()
                && let Err(error) = self.publish_record(recovery_epoch).await
            {
                tracing::debug!(group = %self.group, %error, "cannot publish the voters");
            }
            sleep(RECONCILE_INTERVAL).await;
        }
    }

    /// Returns the record of the committed voters, unless they are published or are changing.
    fn build_record(&self, recovery_epoch: u32) -> Option<GroupRecord> {
        let membership = self.instance.get_metrics().committed_membership_config;
        let voters = collect_voters(&membership);
        let is_due =
            voters != *self.published_voters.lock() && membership.get_joint_config().len() == 1;
        is_due.then(|| GroupRecord {
            group: self.group,
            recovery_epoch,
            membership_index: membership.log_id().index(),
            voters,
            replaced_version: None,
        })
    }

    /// A node that still leads after reading the stored record has the latest voters, so it may replace
    /// that record whatever version a former member gave it.
    async fn publish_record(&self, recovery_epoch: u32) -> Result<(), Refusal> {
        let mut replaced_version = None;
        if self.host.client.get_active_format() >= FormatVersion::V18 {
            let table = fetch_candidate_table(self.host).await.unwrap_or_default();
            self.instance.read_barrier.wait_until_current().await?;
            replaced_version = table.find_record(self.group).map(GroupRecord::get_version);
        }
        let Some(mut record) = self.build_record(recovery_epoch) else {
            return Ok(());
        };
        record.replaced_version = replaced_version;
        let (voters, operation) = (record.voters.clone(), Operation::RecordGroup(record));
        let client = &self.host.client;
        let call = client.execute_operation(GroupId::Cluster, operation, bytes::Bytes::new());
        call.await.map_err(Refusal::from_transient)?;
        *self.published_voters.lock() = voters;
        Ok(())
    }

    async fn reconcile_membership(&self, mut starter: ReplicaStarter<'_>) {
        loop {
            sleep(RECONCILE_INTERVAL).await;
            if let Err(error) = self.change_membership(&mut starter).await {
                tracing::debug!(group = %self.group, %error, "membership change failed");
            }
        }
    }

    async fn change_membership(&self, starter: &mut ReplicaStarter<'_>) -> Result<(), Refusal> {
        let metrics = self.instance.get_metrics();
        let Some(change) = self.prepare_change(&metrics, starter).await? else {
            return Ok(());
        };
        let precondition = Precondition::LastMembershipLogId {
            last_membership_log_id: *metrics.membership_config.log_id(),
        };
        let response = self
            .instance
            .raft
            .change_membership_if(change, false, [precondition])
            .await;
        if let Some(membership) = response.map_err(Refusal::from_transient)?.membership {
            let get_name = |id| Some(membership.get_node(&id)?.name.as_str());
            let voters: Vec<_> = membership.voter_ids().filter_map(get_name).collect();
            let learners: Vec<_> = membership
                .non_write_voter_ids()
                .filter_map(get_name)
                .collect();
            tracing::info!(group = %self.group, ?voters, ?learners, "changed the membership");
        }
        Ok(())
    }

    async fn prepare_change(
        &self,
        metrics: &RaftMetrics<TypeConfig>,
        starter: &mut ReplicaStarter<'_>,
    ) -> Result<Option<MembershipChange>, Refusal> {
        // An earlier leader may have stopped halfway through a change.
        if let [_, .., new_voters] = metrics.membership_config.get_joint_config().as_slice() {
            return Ok(Some(ChangeMembers::ReplaceAllVoters(new_voters.clone())));
        }
        let mut member_states = self.list_member_states(metrics, starter);
        let awaits_voter = (self.planner.lock()).postpone_replacements(&mut member_states);
        let retains_log = awaits_voter && !self.monitor.lacks_space(self.instance.id);
        (self.instance.retains_log).store(retains_log, Ordering::Relaxed);
        starter.allow_rebuilds(self.monitor.can_rebuild());
        let step = (self.plan_step(&member_states, starter))
            .or_else(|| self.plan_rebuild(&member_states, starter));
        Ok(match step {
            Some(Step::RemoveLearners(ids)) => Some(ChangeMembers::RemoveNodes(ids)),
            Some(Step::ReplaceVoters(ids)) => Some(ChangeMembers::ReplaceAllVoters(ids)),
            Some(Step::AddLearners(members)) => {
                // This restarts a node's replica, which a deposed leader must not do.
                self.instance.read_barrier.wait_until_current().await?;
                let state_size = self.instance.store.get_table_size().await;
                // A member rejoins, and an incomplete group grows, however little space is left.
                let is_optional = |member: &Member| {
                    member_states.len() >= self.host.voter_count
                        && member_states
                            .iter()
                            .all(|member_state| member_state.member.name != member.name)
                };
                let get_state_size = |member: &Member| is_optional(member).then_some(state_size);
                let learners = starter.start_replicas(members, get_state_size).await;
                (!learners.is_empty()).then_some(ChangeMembers::AddNodes(learners))
            }
            None => self.plan_address_change(member_states),
        })
    }

    fn plan_step(
        &self,
        member_states: &[MemberState],
        starter: &ReplicaStarter<'_>,
    ) -> Option<Step> {
        if *self.settled_membership.lock() == member_states {
            return None;
        }
        let has_excluded_nodes = starter.has_excluded_nodes();
        // Retrying a node would make the learner that was added instead of it obsolete.
        let has_learner = member_states
            .iter()
            .any(|member_state| !member_state.is_voter);
        let is_excluded =
            |name: &str| starter.is_excluded(name) || (has_learner && starter.has_failed(name));
        let step = self.planner.lock().plan_step(member_states, is_excluded);
        if step.is_none() && !has_excluded_nodes {
            *self.settled_membership.lock() = member_states.to_vec();
        }
        step
    }

    /// Adding a damaged voter as a learner again makes it start from an empty replica.
    fn plan_rebuild(
        &self,
        member_states: &[MemberState],
        starter: &ReplicaStarter<'_>,
    ) -> Option<Step> {
        let is_damaged = |member_state: &MemberState| {
            self.monitor.is_damaged(member_state.id)
                && !starter.is_excluded(&member_state.member.name)
        };
        let member_state =
            select_rebuild(member_states, is_damaged).filter(|_| self.monitor.can_rebuild())?;
        Some(Step::AddLearners(vec![member_state.member.clone()]))
    }

    fn plan_address_change(&self, member_states: Vec<MemberState>) -> Option<MembershipChange> {
        let moved_members: Members = member_states
            .into_iter()
            .filter(|member_state| member_state.health == Health::Responsive)
            .filter_map(|member_state| {
                let address = self.host.peers.get_changed_address(&member_state.member)?;
                Some((
                    member_state.id,
                    Member {
                        address,
                        ..member_state.member
                    },
                ))
            })
            .collect();
        (!moved_members.is_empty()).then_some(ChangeMembers::SetNodes(moved_members))
    }

    fn list_member_states(
        &self,
        metrics: &RaftMetrics<TypeConfig>,
        starter: &ReplicaStarter<'_>,
    ) -> Vec<MemberState> {
        let membership = &metrics.membership_config;
        let mut failures = self.instance.failures.lock();
        failures.retain(|id, _| membership.get_node(id).is_some());
        let promotion_index = metrics
            .last_log_index
            .map(|index| index.saturating_sub(MAX_PROMOTION_LAG));
        let has_learner = membership.nodes().count() > membership.voter_ids().count();
        let build_member_state = |(&id, member): (&ReplicaId, &Member)| {
            let matched_index = metrics
                .replication
                .as_ref()
                .and_then(|matched| matched.get(&id)?.index());
            MemberState {
                id,
                member: member.clone(),
                is_voter: membership
                    .get_joint_config()
                    .iter()
                    .any(|voters| voters.contains(&id)),
                health: failures.get(&id).map_or(Health::Responsive, |failure| {
                    Outage {
                        can_start_replica: failure.has_restarted
                            && !starter.is_excluded(&member.name),
                        has_failed_replica_start: starter.has_failed(&member.name),
                        exceeds_delay: failure.since.elapsed()
                            >= self.host.config.timing.voter_replacement_delay,
                    }
                    .assess_health(has_learner)
                }),
                lacks_space: self.monitor.lacks_space(id),
                is_caught_up: matched_index >= promotion_index.max(membership.log_id().index()),
            }
        };
        membership.nodes().map(build_member_state).collect()
    }
}
