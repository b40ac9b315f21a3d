//! Finds the groups that have lost their quorum, and restores one from its most advanced survivor.
//!
//! A restore fences the group on every reachable node, which makes their logs final, and then makes
//! the node with the best log the only voter under a new recovery epoch. That leader adds the
//! other voters as it would after any loss.

use std::collections::{BTreeMap, HashSet};
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use clast_rpc::{FormatVersion, GatewayKeys, Method, Payload, Peer};
use futures::future::{join_all, try_join_all};
use itertools::Itertools;
use openraft::LogIdOptionExt;
use serde::Serialize;

use super::lineage::{UNRECORDED_EPOCH_COUNT, choose_origin, find_latest_epoch};
use super::{RaftClient, RaftError};
use crate::GroupId;
use crate::fences::FenceClaims;
use crate::plan::cold_start::{Reports, has_running_quorum, plan_cold_start};
use crate::protocol::{DescribeHost, FenceGroup, HostReport, Refusal, ReplicaReport, RestoreGroup};
use crate::replica::LEADER_LEASE;
use crate::types::{BootstrapId, LogId, Member, collect_voters, continues_origin};

const DESCRIBE_TIMEOUT: Duration = Duration::from_secs(15);
const RESTORE_TIMEOUT: Duration = Duration::from_secs(60);

/// A node that answered a survey.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SurveyedNode {
    /// The name in the node's certificate.
    pub name: String,
    /// The node's site.
    pub site: String,
    /// The node's advertised address.
    pub address: SocketAddr,
    /// Whether the node may become a voter.
    pub may_vote: bool,
}

/// Whether a group needs a restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum QuorumState {
    /// The group has a leader.
    Available,
    /// The group has no leader, but enough voters to elect one unaided.
    Electing,
    /// Too few reachable voters have their data.
    Lost,
}

/// What a survey found of one group.
#[derive(Clone, Debug, Serialize)]
pub struct GroupAssessment {
    /// Whether the group needs a restore.
    pub quorum: QuorumState,
    /// The voters of the latest known membership.
    pub voters: Vec<String>,
    /// Those of `voters` that answered and have their data.
    pub survivors: Vec<String>,
    /// The nodes that answered but cannot use their metadata disk, with the cause.
    pub storage_errors: BTreeMap<String, String>,
    /// The members of that membership that a later, committed one has removed. They prevent a cold start.
    pub former_voters: Vec<String>,
    /// The node with the most advanced log, if any has one.
    pub source: Option<String>,
    /// The index of the last entry of that log.
    pub last_log_index: Option<u64>,
}

/// The answers of all reachable nodes.
pub struct ClusterSurvey {
    client: RaftClient,
    hosts: BTreeMap<String, HostReport>,
    /// The bootstrap that most nodes belong to, if any node knows its own.
    origin: Option<u64>,
    tolerance: usize,
}

impl RaftClient {
    /// Lists the cluster group and the catalog shards.
    pub fn list_groups(&self) -> impl Iterator<Item = GroupId> + use<> {
        std::iter::once(GroupId::Cluster).chain(self.list_catalog_groups())
    }

    /// Asks the seeds, `known_nodes`, and every node that an answer names. Changes nothing. Up to
    /// `tolerance` nodes may lie.
    pub async fn survey_cluster(&self, known_nodes: Vec<Peer>, tolerance: usize) -> ClusterSurvey {
        let peers = &self.discovery.peers;
        let mut targets = [peers.list_seeds(), known_nodes].concat();
        let (mut visited, mut hosts) = (HashSet::new(), BTreeMap::new());
        while !targets.is_empty() {
            let unvisited = targets
                .drain(..)
                .filter(|peer| visited.insert(peer.clone()));
            let answers = join_all(unvisited.map(|peer| self.describe_host(peer)));
            for mut report in answers.await.into_iter().flatten() {
                let contacts = std::mem::take(&mut report.contacts);
                let logs = report.replicas.values().map(|replica| &replica.log);
                let members = logs.flat_map(|log| log.effective.nodes().map(|(_, member)| member));
                targets.extend(peers.resolve_members(members.chain(&contacts)));
                peers.fences.receive_tickets(report.fences.clone()).await;
                hosts.insert(report.member.name.clone(), report);
            }
        }
        ClusterSurvey::new(self.clone(), hosts, tolerance)
    }

    /// A node whose certificate does not allow voting is not believed about replicas.
    async fn describe_host(&self, peer: Peer) -> Option<HostReport> {
        let rpc = &self.discovery.peers.rpc;
        let call =
            rpc.call_and_identify(&peer, &DescribeHost {}, Payload::empty(), DESCRIBE_TIMEOUT);
        let (mut report, _, responder) = call.await.ok()?;
        report.member.name.clone_from(&responder.name);
        report.member.site.clone_from(&responder.site);
        report.may_vote = responder.may_vote;
        report.replicas.retain(|_, _| responder.may_vote);
        Some(report)
    }
}

impl ClusterSurvey {
    /// Omits the nodes of any other cluster, whose slot files would have the same names.
    fn new(client: RaftClient, mut hosts: BTreeMap<String, HostReport>, tolerance: usize) -> Self {
        let origins = hosts.values().filter_map(|host| {
            let replica = host.replicas.values().next();
            (host.origin).or(replica.map(|replica| replica.bootstrap_id.origin))
        });
        let origin = choose_origin(origins, tolerance);
        hosts.retain(|_, host| {
            (host.replicas).retain(|_, replica| Some(replica.bootstrap_id.origin) == origin);
            (origin.zip(host.origin)).is_none_or(|(origin, own)| continues_origin(origin, own))
        });
        Self {
            client,
            hosts,
            origin,
            tolerance,
        }
    }

    /// Whether any node that answered has been part of a cluster.
    pub fn has_cluster(&self) -> bool {
        let mut hosts = self.hosts.values();
        self.origin.is_some() || hosts.any(|host| host.data_recovery_epoch.is_some())
    }

    /// Lists the nodes that answered, in name order.
    pub fn list_nodes(&self) -> Vec<SurveyedNode> {
        let describe_host = |host: &HostReport| SurveyedNode {
            name: host.member.name.clone(),
            site: host.member.site.clone(),
            address: host.member.address,
            may_vote: host.may_vote,
        };
        self.hosts.values().map(describe_host).collect()
    }

    /// Whether the node `name` has answered, may vote, and has usable storage for `group`.
    pub fn can_host_replica(&self, name: &str, group: GroupId) -> bool {
        (self.hosts.get(name))
            .is_some_and(|host| host.may_vote && !host.storage_errors.contains_key(&group))
    }

    /// Returns whether a fence or a replica shows a recovery of `group`.
    pub fn has_been_restored(&self, group: GroupId) -> bool {
        let mut replicas = (self.hosts.values()).filter_map(|host| host.replicas.get(&group));
        self.client.discovery.peers.fences.get_epoch(group) > 0
            || replicas.any(|replica| replica.bootstrap_id.recovery_epoch > 0)
    }

    /// Returns a recovery epoch that no fence, replica or slot file shows.
    pub fn get_next_epoch(&self) -> Result<u32, RaftError> {
        let fences = &self.client.discovery.peers.fences;
        let groups = self.client.list_groups();
        let fenced_epoch = groups
            .map(|group| fences.get_epoch(group))
            .fold(0, u32::max);
        let claims = self.hosts.iter().filter_map(|(name, host)| {
            let replicas = host.replicas.values();
            let epochs = replicas.map(|replica| replica.bootstrap_id.recovery_epoch);
            Some((epochs.chain(host.data_recovery_epoch).max()?, name.as_str()))
        });
        let latest_epoch = find_latest_epoch(fenced_epoch, claims.collect(), self.tolerance)
            .map_err(RaftError::Rejected)?;
        let skipped_count = match (self.origin, fenced_epoch) {
            (None, 0) => UNRECORDED_EPOCH_COUNT,
            _ => 0,
        };
        Ok(latest_epoch.saturating_add(skipped_count + 1))
    }

    /// Decides whether `group` has a quorum, and names the source of a restore.
    pub fn assess_group(&self, group: GroupId) -> GroupAssessment {
        let storage_errors: BTreeMap<_, _> = (self.hosts.iter())
            .filter_map(|(name, host)| {
                Some((name.clone(), host.storage_errors.get(&group)?.clone()))
            })
            .collect();
        // Unlike a node with an empty disk, such a node does not answer in a cold start.
        let mut reports: Reports = (self.hosts.iter())
            .filter(|(name, _)| !storage_errors.contains_key(*name))
            .map(|(name, host)| (name.clone(), host.replicas.get(&group).cloned()))
            .collect();
        let removals = find_best_log(&reports)
            .map(|(_, best)| self.find_later_removals(group, best))
            .unwrap_or_default();
        let best = find_best_log(&reports).map(|(name, best)| (name.clone(), best.log.clone()));
        let voters = (best
            .iter()
            .flat_map(|(_, log)| collect_voters(&log.effective)))
        .collect_vec();
        let survivors = voters.iter().filter(|(id, voter)| {
            matches!(reports.get(&voter.name), Some(Some(report)) if report.incarnations.contains(id) && has_data(report))
        });
        let survivors = list_names(survivors.map(|(_, voter)| voter));

        let fences = &self.client.discovery.peers.fences;
        for report in reports.values_mut() {
            report.take_if(|report| fences.is_superseded(group, report.bootstrap_id));
        }
        // A leader proves nothing by itself, because it outlives its quorum by one lease.
        let committed_log_id = removals.values().copied().max();
        let has_quorum =
            has_running_quorum(&reports) || plan_cold_start(&reports, committed_log_id).is_some();
        // Damaged replicas vote, but cannot be rebuilt without an intact one.
        let quorum = if !has_quorum || !reports.values().flatten().any(has_data) {
            QuorumState::Lost
        } else if reports.values().flatten().any(ReplicaReport::is_leader) {
            QuorumState::Available
        } else {
            QuorumState::Electing
        };
        GroupAssessment {
            quorum,
            voters: list_names(voters.iter().map(|(_, voter)| voter)),
            survivors,
            storage_errors,
            former_voters: removals.into_keys().collect(),
            last_log_index: best.as_ref().and_then(|(_, log)| log.last_log_id.index()),
            source: best.map(|(name, _)| name),
        }
    }

    /// Returns the members in the log of `best` whose tombstones show a committed entry beyond that log,
    /// each with that entry. The voters' own cold start uses the same tombstones.
    fn find_later_removals(&self, group: GroupId, best: &ReplicaReport) -> BTreeMap<String, LogId> {
        let removals = best.log.list_members().filter_map(|member| {
            let tombstone = self.hosts.get(&member.name)?.tombstones.get(&group)?;
            let is_later = tombstone.bootstrap_id == best.bootstrap_id
                && tombstone.log_id > best.log.last_log_id;
            Some((member.name.clone(), tombstone.log_id.filter(|_| is_later)?))
        });
        removals.collect()
    }

    /// Restores `group` in `recovery_epoch`, unless it has a quorum. `command` is applied after the
    /// survivor's log and before any other request.
    pub async fn restore_group(
        &self,
        group: GroupId,
        recovery_epoch: u32,
        keys: &GatewayKeys,
        command: Bytes,
    ) -> Result<(), RaftError> {
        let is_lost = !self.has_lasting_leader(group).await
            && self.assess_group(group).quorum == QuorumState::Lost;
        if !is_lost {
            return Err(RaftError::Rejected(format!(
                "group {group} has not lost its quorum"
            )));
        }
        let mut claims = FenceClaims {
            group,
            recovery_epoch,
            nonce: rand::random(),
            first_voter: None,
        };
        let mut fence = FenceGroup {
            group,
            ticket: keys.sign_ticket(&claims),
            first_voter: None,
        };
        let reports = self.fence_nodes(&fence).await?;
        // A disk that has stalled since the survey may have the most advanced log.
        if let Some((name, _)) = (self.hosts.iter()).find(|(name, host)| {
            host.replicas.get(&group).is_some_and(has_data) && reports[*name].is_none()
        }) {
            let reason = format!("node {name} no longer reports its replica");
            return Err(RaftError::Unavailable { group, reason });
        }
        let source = match find_best_log(&reports) {
            Some((name, _)) => self.hosts.get(name),
            None => {
                (self.hosts.values()).find(|host| self.can_host_replica(&host.member.name, group))
            }
        };
        let source = source.ok_or_else(|| RaftError::Rejected("no node may vote".to_owned()))?;
        // A node of format 1 would take a second ticket for that of another recovery.
        if self.client.get_active_format() >= FormatVersion::V2 {
            claims.first_voter = Some(source.member.clone());
            fence.ticket = keys.sign_ticket(&claims);
            self.call_node(group, &source.member, &fence).await?;
        }
        let request = RestoreGroup {
            group,
            bootstrap_id: BootstrapId {
                origin: self.origin.unwrap_or(BootstrapId::REBUILT_ORIGIN),
                recovery_epoch,
            },
            command,
        };
        self.call_node(group, &source.member, &request).await?;
        (self.client.discovery).add_voter(group, source.member.clone());
        fence.first_voter = Some(source.member.clone());
        self.fence_nodes(&fence).await.map(drop)
    }

    /// Stops `groups` although they may have a quorum, so that a later survey finds all of them lost.
    /// Their restore needs an epoch after `recovery_epoch`.
    pub async fn fence_groups(
        &self,
        groups: &[GroupId],
        recovery_epoch: u32,
        keys: &GatewayKeys,
    ) -> Result<(), RaftError> {
        let requests = Vec::from_iter(groups.iter().map(|&group| FenceGroup {
            group,
            ticket: keys.sign_ticket(&FenceClaims {
                group,
                recovery_epoch,
                nonce: rand::random(),
                first_voter: None,
            }),
            first_voter: None,
        }));
        // One node's failure must not cancel the other calls, or only some groups would stop.
        let results = join_all(requests.iter().map(|request| self.fence_nodes(request))).await;
        results.into_iter().try_for_each(|result| result.map(drop))
    }

    /// Detects a leader whose voters are alive, but unreachable from this process.
    async fn has_lasting_leader(&self, group: GroupId) -> bool {
        for host in self.hosts.values() {
            if host.replicas.get(&group).is_some_and(is_intact_leader) {
                tokio::time::sleep(LEADER_LEASE).await;
                let report = self.call_node(group, &host.member, &DescribeHost {}).await;
                if report.is_ok_and(|host| host.replicas.get(&group).is_some_and(is_intact_leader))
                {
                    return true;
                }
            }
        }
        false
    }

    /// Fails unless every surveyed node accepts, so at most one of two concurrent restores proceeds.
    async fn fence_nodes(&self, request: &FenceGroup) -> Result<Reports, RaftError> {
        let calls = self.hosts.iter().map(|(name, host)| async move {
            let report = self.call_node(request.group, &host.member, request).await?;
            let report = report.filter(|report| Some(report.bootstrap_id.origin) == self.origin);
            Ok::<_, RaftError>((name.clone(), report))
        });
        Ok(try_join_all(calls).await?.into_iter().collect())
    }

    async fn call_node<M: Method<Error = Refusal>>(
        &self,
        group: GroupId,
        member: &Member,
        request: &M,
    ) -> Result<M::Response, RaftError> {
        let (rpc, peer) = (
            &self.client.discovery.peers.rpc,
            Peer::new(member.name.as_str(), member.address),
        );
        let result = rpc
            .call(&peer, request, Payload::empty(), RESTORE_TIMEOUT)
            .await;
        result
            .map(|(response, _)| response)
            .map_err(|error| RaftError::Unavailable {
                group,
                reason: format!("node {}: {error}", member.name),
            })
    }
}

fn has_data(report: &ReplicaReport) -> bool {
    report.log.last_log_id.is_some() && !report.is_damaged && !report.lacks_lost_entries()
}

fn is_intact_leader(report: &ReplicaReport) -> bool {
    report.is_leader() && !report.is_damaged
}

fn find_best_log(reports: &Reports) -> Option<(&String, &ReplicaReport)> {
    (reports.iter())
        .filter_map(|(name, report)| Some((name, report.as_ref()?)))
        .filter(|(_, report)| report.log.last_log_id.is_some() && !report.is_damaged)
        .max_by_key(|(_, report)| report.log.last_log_id)
}

fn list_names<'a>(members: impl Iterator<Item = &'a Member>) -> Vec<String> {
    let names = members.map(|member| member.name.clone());
    names.sorted().dedup().collect()
}
