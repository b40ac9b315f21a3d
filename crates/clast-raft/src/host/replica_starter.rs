//! Asks nodes to start replicas, for a new group or as learners of an existing one.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use clast_rpc::CallError;
use futures::future::join_all;

use super::Host;
use super::survey::inspect_peers;
use crate::GroupId;
use crate::directory::CandidateTable;
use crate::plan::voters::VoterPlanner;
use crate::protocol::{Addressed, Campaign, Initialize, Refusal, StartReplica};
use crate::types::{BootstrapId, Member, Members, ReplicaId};

/// The timeout of a call that makes a node sync its disk and start or stop a Raft instance.
pub(super) const TRANSITION_TIMEOUT: Duration = Duration::from_secs(10);
const EXCLUSION_AFTER_FAILURE: Duration = Duration::from_secs(5);
const EXCLUSION_AFTER_REJECTION: Duration = Duration::from_secs(600);

/// Starts replicas of one group on other nodes, and remembers where that failed.
pub(super) struct ReplicaStarter<'a> {
    host: &'a Host,
    request: StartReplica,
    /// The start and the duration of the last exclusion of each node.
    exclusions: HashMap<String, (Instant, Duration)>,
}

impl<'a> ReplicaStarter<'a> {
    pub(super) fn new(host: &'a Host, group: GroupId, bootstrap_id: BootstrapId) -> Self {
        Self {
            host,
            request: StartReplica {
                group,
                bootstrap_id,
                fences: host.peers.fences.list_tickets(),
                keeps_damaged_replica: true,
                state_size: None,
            },
            exclusions: HashMap::new(),
        }
    }

    /// Sets whether a start replaces the node's replica if that is damaged.
    pub(super) fn allow_rebuilds(&mut self, is_allowed: bool) {
        self.request.keeps_damaged_replica = !is_allowed;
    }

    pub(super) fn is_excluded(&self, name: &str) -> bool {
        self.exclusions
            .get(name)
            .is_some_and(|(start, duration)| start.elapsed() < *duration)
    }

    /// Whether the last attempt to start a replica on the node `name` failed.
    pub(super) fn has_failed(&self, name: &str) -> bool {
        self.exclusions.contains_key(name)
    }

    pub(super) fn has_excluded_nodes(&self) -> bool {
        self.exclusions.keys().any(|name| self.is_excluded(name))
    }

    /// Returns the new IDs of those `members` that started a replica, and excludes the others.
    pub(super) async fn start_replicas(
        &mut self,
        members: Vec<Member>,
        get_state_size: impl Fn(&Member) -> Option<u64>,
    ) -> Members {
        let peers = &self.host.peers;
        let calls = Vec::from_iter(members.iter().map(|member| {
            let request = StartReplica {
                state_size: get_state_size(member),
                ..self.request.clone()
            };
            async move {
                peers
                    .call_member(member, &request, TRANSITION_TIMEOUT)
                    .await
            }
        }));
        let results = join_all(calls).await;
        let mut started = Members::new();
        for (member, result) in members.into_iter().zip(results) {
            match result {
                Ok(id) => {
                    self.exclusions.remove(&member.name);
                    started.insert(id, member);
                }
                Err(error) => {
                    tracing::debug!(group = %self.request.group, node = member.name, %error, "cannot start a replica on a node");
                    let duration = match error {
                        CallError::Remote(Refusal::Rejected(_)) => {
                            // The node may have a fence that supersedes this leader.
                            inspect_peers(self.host, self.host.peers.resolve_members([&member]))
                                .await;
                            EXCLUSION_AFTER_REJECTION
                        }
                        // The backoff lets the search get past any number of full nodes.
                        _ if get_state_size(&member).is_some() => {
                            (self.exclusions.get(&member.name))
                                .map_or(EXCLUSION_AFTER_FAILURE, |&(_, previous)| 2 * previous)
                                .min(EXCLUSION_AFTER_REJECTION)
                        }
                        _ => EXCLUSION_AFTER_FAILURE,
                    };
                    self.exclusions
                        .insert(member.name, (Instant::now(), duration));
                }
            }
        }
        started
    }

    /// Starts the voters of a new group, or returns `None` if too few nodes accept a replica.
    pub(super) async fn start_first_voters(
        mut self,
        candidate_table: &CandidateTable,
    ) -> Option<Members> {
        let planner = VoterPlanner::new(self.request.group, self.host.voter_count, candidate_table);
        let required_count = self.host.voter_count.min(self.host.slot_count);
        let mut voters = Members::new();
        loop {
            let selected = planner.select_members(&[], |name| self.has_failed(name));
            if selected.len() < required_count {
                tracing::warn!(group = %self.request.group, required_count, available_count = selected.len(), "too few nodes can vote");
                return None;
            }
            voters.retain(|_, voter| selected.contains(&&*voter));
            let is_missing = |member: &&Member| !voters.values().any(|voter| voter == *member);
            let missing: Vec<_> = selected.into_iter().filter(is_missing).cloned().collect();
            if missing.is_empty() {
                return Some(voters);
            }
            voters.extend(self.start_replicas(missing, |_| None).await);
        }
    }
}

/// Gives the started voters of a new group their first log entry, and starts an election.
/// Repeating this is harmless at any later time.
pub(super) async fn initialize_group(host: &Host, request: &Initialize) {
    let calls = request
        .voters
        .values()
        .map(|voter| host.peers.call_member(voter, request, TRANSITION_TIMEOUT));
    let results = join_all(calls).await;
    if let Some(((id, voter), _)) = request
        .voters
        .iter()
        .zip(results)
        .find(|(_, result)| result.is_ok())
    {
        request_campaign(host, request.group, *id, voter).await;
    }
}

/// Saves one election timeout. If the request fails, the timeout starts the election.
pub(super) async fn request_campaign(
    host: &Host,
    group: GroupId,
    target: ReplicaId,
    member: &Member,
) {
    let request = Addressed {
        group,
        target,
        message: Campaign {},
    };
    if let Err(error) = host
        .peers
        .call_member(member, &request, TRANSITION_TIMEOUT)
        .await
    {
        tracing::debug!(%group, node = member.name, %error, "cannot start an election");
    }
}
