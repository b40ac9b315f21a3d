//! Asks the voters of a group whether they would count in a quorum now.
//!
//! A node that is up is not enough: after a restart it is a member, but has no vote until it has rejoined.

mod write_check;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use clast_rpc::{CallError, Peer};
use futures::future::join_all;
use openraft::LogIdOptionExt;
use tokio::time::{sleep, timeout};

use super::{DESCRIBE_TIMEOUT, GroupDescription, RETRY_INTERVAL, RaftClient};
use crate::GroupId;
use crate::disk_protocol::{DISK_PROBE_TIMEOUT, ProbeMetadataDisk};
use crate::protocol::{NodeReport, Refusal, ReplicaReport};
use crate::space::SpaceLevel;
use crate::types::{Member, ReplicaId};

const VOTER_TIMEOUT: Duration = Duration::from_secs(2);
/// A voter that lacks more entries than this may need a snapshot before it can acknowledge one.
const MAX_VOTER_LAG: u64 = 5000;

/// A node's report, or the fault of its metadata disk that prevents one.
pub(super) type Answer = Result<NodeReport, String>;

/// What the members of a group answered.
#[derive(Clone, Debug)]
pub struct VoterSurvey {
    /// The leader and the voters.
    pub description: GroupDescription,
    /// For each voter's name, whether it runs under its ID in the membership and follows a leader. A change of
    /// membership has two sets, and needs a majority of each. Without a leader, no voter counts.
    pub voter_sets: Vec<BTreeMap<String, bool>>,
    /// The voters that did not answer. Empty if the group has a leader.
    pub unreachable_voters: Vec<String>,
    /// The nodes whose replica is damaged, or on a stalled, full or failed disk, with the cause.
    pub damaged_replicas: BTreeMap<String, String>,
    /// The members whose metadata disk is full.
    pub full_members: BTreeSet<String>,
}

impl VoterSurvey {
    /// Returns how many more voters the group can lose once those that are `is_excluded` are gone.
    pub fn compute_quorum_margin(&self, is_excluded: impl Fn(&str) -> bool) -> i64 {
        let compute_margin = |voters: &BTreeMap<String, bool>| {
            let active_voters = voters
                .iter()
                .filter(|&(name, &is_active)| is_active && !is_excluded(name));
            active_voters.count() as i64 - (voters.len() / 2 + 1) as i64
        };
        self.voter_sets
            .iter()
            .map(compute_margin)
            .min()
            .unwrap_or(-1)
    }

    /// Returns whether the group would have a quorum without those that are `is_excluded`, but would
    /// refuse commands, because every quorum needs a voter whose disk is full.
    pub fn lacks_write_space(&self, is_excluded: impl Fn(&str) -> bool) -> bool {
        let is_unwritable = |name: &str| is_excluded(name) || self.full_members.contains(name);
        self.description.group != GroupId::Cluster
            && self.compute_quorum_margin(&is_excluded) >= 0
            && self.compute_quorum_margin(is_unwritable) < 0
    }

    fn is_active_voter(&self, name: &str) -> bool {
        (self.voter_sets.iter()).any(|voters| voters.get(name) == Some(&true))
    }

    /// Returns the voters that do not count, in name order.
    pub fn list_inactive_voters(&self) -> Vec<String> {
        let is_inactive = |name: &&String| {
            self.voter_sets
                .iter()
                .any(|voters| voters.get(*name) == Some(&false))
        };
        self.description
            .voters
            .iter()
            .filter(is_inactive)
            .cloned()
            .collect()
    }
}

impl RaftClient {
    /// Lists the voters that a leader of `group` last reported. Makes no call.
    pub fn list_known_voters(&self, group: GroupId) -> Vec<Peer> {
        let voters = self.discovery.list_voters(group).into_iter();
        voters
            .map(|voter| Peer::new(voter.name.as_str(), voter.address))
            .collect()
    }

    /// Surveys the members of `group`. A node that `is_down` does not count, and is asked only if the
    /// group has no leader, because `is_down` may then be out of date.
    pub async fn survey_voters(
        &self,
        group: GroupId,
        is_down: impl Fn(&str) -> bool,
    ) -> VoterSurvey {
        let leader = timeout(DESCRIBE_TIMEOUT, self.inspect_leader(group))
            .await
            .ok();
        let voters = self.discovery.list_voters(group).into_iter();
        let description = GroupDescription {
            group,
            leader: leader.as_ref().map(|(name, _)| name.clone()),
            voters: voters.map(|voter| voter.name).collect(),
        };
        let Some((_, leader)) = leader else {
            let members = self.discovery.list_voters(group);
            let reports = self.inspect_members(group, &members).await;
            let mut unreachable_voters = description.voters.clone();
            unreachable_voters.retain(|name| !reports.contains_key(name));
            let voters = description.voters.iter().map(|name| (name.clone(), false));
            return VoterSurvey {
                voter_sets: vec![voters.collect()],
                description,
                unreachable_voters,
                full_members: collect_full_members(&reports),
                damaged_replicas: collect_damage(&reports),
            };
        };
        let membership = &leader.log.effective;
        let members = membership.nodes().map(|(_, member)| member.clone());
        let members = Vec::from_iter(members.filter(|member| !is_down(&member.name)));
        let reports = self.inspect_members(group, &members).await;
        let assess_voter = |id: &ReplicaId| {
            let name = membership
                .get_node(id)
                .map_or_else(|| id.to_string(), |member| member.name.clone());
            let replica = reports
                .get(&name)
                .and_then(|answer| answer.as_ref().ok()?.replica.as_ref());
            (
                name,
                replica.is_some_and(|replica| is_active(replica, *id, &leader)),
            )
        };
        let voter_sets = membership.get_joint_config().iter();
        VoterSurvey {
            description,
            voter_sets: voter_sets
                .map(|ids| ids.iter().map(assess_voter).collect())
                .collect(),
            unreachable_voters: Vec::new(),
            full_members: collect_full_members(&reports),
            damaged_replicas: collect_damage(&reports),
        }
    }

    /// Has each active voter of `surveys` sync a test write, and makes those that report a failure inactive.
    pub async fn probe_voter_disks(&self, mut surveys: Vec<&mut VoterSurvey>) {
        let mut members = BTreeMap::new();
        for survey in &surveys {
            let voters = self
                .discovery
                .list_voters(survey.description.group)
                .into_iter();
            let active_voters = voters.filter(|voter| survey.is_active_voter(&voter.name));
            members.extend(active_voters.map(|voter| (voter.name.clone(), voter)));
        }
        let (peers, call_timeout) = (&self.discovery.peers, DISK_PROBE_TIMEOUT + VOTER_TIMEOUT);
        let probes = Vec::from_iter(
            (members.values())
                .map(|member| peers.call_member(member, &ProbeMetadataDisk {}, call_timeout)),
        );
        for (name, result) in members.keys().zip(join_all(probes).await) {
            let Err(CallError::Remote(Refusal::Storage(cause))) = result else {
                continue;
            };
            for survey in surveys
                .iter_mut()
                .filter(|survey| survey.is_active_voter(name))
            {
                (survey
                    .voter_sets
                    .iter_mut()
                    .filter_map(|voters| voters.get_mut(name)))
                .for_each(|is_active| *is_active = false);
                survey.damaged_replicas.insert(name.clone(), cause.clone());
            }
        }
    }

    /// Returns whether most of the last known voters of `group` answer, with or without a leader.
    pub async fn is_majority_reachable(&self, group: GroupId) -> bool {
        let voters = self.discovery.list_voters(group);
        self.inspect_members(group, &voters)
            .await
            .values()
            .flatten()
            .count()
            > voters.len() / 2
    }

    /// Returns whether `group` has a leader, and a learner whose node answers.
    pub async fn has_reachable_learner(&self, group: GroupId) -> bool {
        let Ok((_, leader)) = timeout(DESCRIBE_TIMEOUT, self.inspect_leader(group)).await else {
            return false;
        };
        let membership = &leader.log.effective;
        let learners = Vec::from_iter(
            (membership.membership().non_write_voter_ids())
                .filter_map(|id| membership.get_node(&id).cloned()),
        );
        self.inspect_members(group, &learners)
            .await
            .values()
            .any(Result::is_ok)
    }

    /// Waits for a leader, and returns its name and report.
    async fn inspect_leader(&self, group: GroupId) -> (String, ReplicaReport) {
        loop {
            if let Some(route) = self.discovery.find_route(group, Duration::ZERO).await
                && let Some(report) = route.inspect_leader(&self.discovery.peers, group).await
                && let Some(replica) = report.replica.filter(ReplicaReport::is_leader)
            {
                return (report.member.name, replica);
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// Returns the answers that arrive within `VOTER_TIMEOUT`, by node name.
    pub(super) async fn inspect_members(
        &self,
        group: GroupId,
        members: &[Member],
    ) -> BTreeMap<String, Answer> {
        let inspections = Vec::from_iter(members.iter().map(|member| {
            let addresses = self.discovery.peers.resolve_members([member]);
            timeout(VOTER_TIMEOUT, self.inspect_first(group, addresses))
        }));
        (members.iter().zip(join_all(inspections).await))
            .filter_map(|(member, answer)| Some((member.name.clone(), answer.ok()??)))
            .collect()
    }

    /// Returns the report of the first of `peers` that answers.
    async fn inspect_first(&self, group: GroupId, peers: Vec<Peer>) -> Option<Answer> {
        for peer in peers {
            match self
                .discovery
                .peers
                .try_inspect_peer(peer, group, &[])
                .await
            {
                Ok(report) => return Some(Ok(report)),
                Err(CallError::Remote(Refusal::Storage(cause))) => return Some(Err(cause)),
                Err(_) => {}
            }
        }
        None
    }
}

fn collect_full_members(reports: &BTreeMap<String, Answer>) -> BTreeSet<String> {
    let is_full = |report: &NodeReport| {
        (report.replica.as_ref()).is_some_and(|replica| replica.disk.space == SpaceLevel::Full)
    };
    let full_reports = reports
        .iter()
        .filter(|(_, answer)| answer.as_ref().is_ok_and(is_full));
    full_reports.map(|(name, _)| name.clone()).collect()
}

fn collect_damage(reports: &BTreeMap<String, Answer>) -> BTreeMap<String, String> {
    (reports.iter())
        .filter_map(|(name, answer)| match answer {
            Ok(report) => Some((name.clone(), report.damage.clone()?)),
            Err(cause) => Some((name.clone(), cause.clone())),
        })
        .collect()
}

/// A damaged voter does not count, because its leader may rebuild it at any time.
fn is_active(replica: &ReplicaReport, member_state: ReplicaId, leader: &ReplicaReport) -> bool {
    let get_next_index = |report: &ReplicaReport| report.log.last_log_id.next_index();
    get_next_index(leader).saturating_sub(get_next_index(replica)) <= MAX_VOTER_LAG
        && !replica.is_damaged
        && replica.instance.as_ref().is_some_and(|instance| {
            instance.id == member_state && instance.leader.is_some() && !instance.is_behind
        })
}
