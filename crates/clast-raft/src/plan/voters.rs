//! Chooses the nodes that vote in a group, and the next membership change towards them.
//!
//! Voters are assigned to the sites in rounds, so that they are as even as the candidates allow.
//! Within a site, members remain voters unless they lack space, and a node joins a second group
//! before another node takes its first. A group never shrinks: without a replacement, even a dead
//! voter stays in the group.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use itertools::Itertools;

use crate::GroupId;
use crate::directory::CandidateTable;
use crate::types::{Member, ReplicaId};

/// Voters in maintenance are awaited only while the group could lose this many more.
const MIN_MAINTENANCE_MARGIN: usize = 2;

/// How a member has answered the leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Health {
    Responsive,
    /// The node answers, but no longer runs the member's ID.
    Restarted,
    /// Unreachable for less than the replacement delay, or awaited in a maintenance window.
    Unreachable,
    Dead,
}

/// What a leader knows about a member whose last call failed.
#[derive(Clone, Copy)]
pub(crate) struct Outage {
    /// Whether the node answers without running the member's ID, and is not excluded.
    pub can_start_replica: bool,
    pub has_failed_replica_start: bool,
    /// Whether the calls have failed for longer than the replacement delay.
    pub exceeds_delay: bool,
}

impl Outage {
    /// A dead member whose replica failed to start is retried only while the group has no learner, because
    /// a retry makes the learner that replaces it obsolete.
    pub(crate) fn assess_health(self, has_learner: bool) -> Health {
        let is_being_replaced = self.exceeds_delay && self.has_failed_replica_start && has_learner;
        if self.can_start_replica && !is_being_replaced {
            Health::Restarted
        } else if self.exceeds_delay {
            Health::Dead
        } else {
            Health::Unreachable
        }
    }
}

/// A voter or learner of the current membership.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct MemberState {
    pub id: ReplicaId,
    pub member: Member,
    pub is_voter: bool,
    pub health: Health,
    pub is_caught_up: bool,
    pub lacks_space: bool,
}

#[derive(Debug, PartialEq)]
pub(crate) enum Step {
    RemoveLearners(BTreeSet<ReplicaId>),
    ReplaceVoters(BTreeSet<ReplicaId>),
    AddLearners(Vec<Member>),
}

/// Returns the damaged voter to rebuild next. It votes until then, so only one is rebuilt at a time,
/// and only if the others are a quorum.
pub(crate) fn select_rebuild(
    member_states: &[MemberState],
    is_damaged: impl Fn(&MemberState) -> bool,
) -> Option<&MemberState> {
    let is_settled = (member_states.iter())
        .all(|member_state| member_state.is_voter && member_state.health != Health::Restarted);
    let responsive = || {
        member_states
            .iter()
            .filter(|member_state| member_state.health == Health::Responsive)
    };
    responsive().find(|member_state| {
        let others = responsive().filter(|other| other.id != member_state.id && other.is_caught_up);
        is_settled && is_damaged(member_state) && others.count() > member_states.len() / 2
    })
}

/// A node's suitability as a voter; smaller is better.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Suitability {
    lacks_space: bool,
    /// The node's replicas in other groups, or 1 if it has none.
    load: usize,
    is_newcomer: bool,
    is_learner: bool,
    health: Health,
    has_no_replica: bool,
    hash: u64,
}

pub(crate) struct VoterPlanner {
    group: GroupId,
    voter_count: usize,
    /// Live, eligible nodes.
    candidates: Vec<Member>,
    ineligible_names: HashSet<String>,
    /// The eligible nodes that have a maintenance window.
    maintenance_names: HashSet<String>,
    /// The other groups in which each node votes.
    other_groups: HashMap<String, Vec<GroupId>>,
}

impl VoterPlanner {
    pub(crate) fn new(
        group: GroupId,
        voter_count: usize,
        candidate_table: &CandidateTable,
    ) -> Self {
        let (eligible, ineligible): (Vec<_>, Vec<_>) = candidate_table
            .candidates
            .iter()
            .partition(|node| node.is_eligible);
        let other_records = candidate_table
            .groups
            .iter()
            .filter(|record| record.group != group);
        Self {
            group,
            voter_count,
            candidates: eligible
                .iter()
                .filter(|node| node.is_up)
                .map(|node| node.to_member())
                .collect(),
            ineligible_names: ineligible.iter().map(|node| node.name.clone()).collect(),
            maintenance_names: (eligible.iter().filter(|node| node.is_in_maintenance))
                .map(|node| node.name.clone())
                .collect(),
            other_groups: other_records
                .flat_map(|record| {
                    record
                        .voters
                        .values()
                        .map(|voter| (voter.name.clone(), record.group))
                })
                .into_group_map(),
        }
    }

    /// Keeps the dead voters that are down in a maintenance window from being replaced, if the quorum has
    /// a margin without them. Returns whether the group awaits a voter in maintenance.
    pub(crate) fn postpone_replacements(&self, member_states: &mut [MemberState]) -> bool {
        let voters = Vec::from_iter(member_states.iter_mut().filter(|state| state.is_voter));
        let quorum = voters.len() / 2 + 1;
        let (responsive, mut absent): (Vec<_>, Vec<_>) =
            (voters.into_iter()).partition(|state| state.health == Health::Responsive);
        absent.retain(|state| self.maintenance_names.contains(&state.member.name));
        // A node that has returned can start a replica, or else it will not by waiting.
        let has_returned = |state: &MemberState| {
            (self.candidates.iter()).any(|member| member.name == state.member.name)
        };
        let has_margin = responsive.len() >= quorum + MIN_MAINTENANCE_MARGIN;
        for state in &mut absent {
            if has_margin && state.health == Health::Dead && !has_returned(state) {
                state.health = Health::Unreachable;
            }
        }
        absent.iter().any(|state| state.health != Health::Dead)
    }

    /// Returns the nodes that should vote: members of `member_states`, and candidates that are not excluded.
    pub(crate) fn select_members<'a>(
        &'a self,
        member_states: &'a [MemberState],
        is_excluded: impl Fn(&str) -> bool,
    ) -> Vec<&'a Member> {
        let (retained, departing): (Vec<&MemberState>, Vec<&MemberState>) =
            member_states.iter().partition(|member_state| {
                member_state.health != Health::Dead
                    && !self.ineligible_names.contains(&member_state.member.name)
            });
        // The node table may still list a dead member as up.
        let is_dead = |member: &Member| {
            departing
                .iter()
                .any(|member_state| member_state.member == *member)
        };
        // Such a member would otherwise displace itself as a newcomer.
        let lacks_space = |member: &Member| {
            (member_states.iter()).any(|member_state| {
                member_state.lacks_space && member_state.member.name == member.name
            })
        };
        let newcomers = self.candidates.iter().filter(|member| {
            !is_excluded(&member.name) && !is_dead(member) && !lacks_space(member)
        });
        let mut site_counts = HashMap::new();
        let preferred = retained
            .into_iter()
            .map(|member_state| {
                (
                    self.assess_node(&member_state.member, Some(member_state)),
                    &member_state.member,
                )
            })
            .chain(newcomers.map(|member| (self.assess_node(member, None), member)))
            .sorted_by_key(|(suitability, _)| *suitability)
            .unique_by(|(_, member)| &member.name)
            .map(|(suitability, member)| {
                let round = site_counts
                    .entry(&member.site)
                    .and_modify(|count| *count += 1)
                    .or_insert(0);
                ((*round, suitability), member)
            })
            .sorted_by_key(|(order, _)| *order)
            .map(|(_, member)| member);
        let fallback = departing
            .into_iter()
            .filter(|member_state| member_state.is_voter)
            .sorted_by_key(|member_state| member_state.health);
        preferred
            .chain(fallback.map(|member_state| &member_state.member))
            .unique_by(|member| &member.name)
            .take(self.voter_count)
            .collect()
    }

    /// Returns the next change to a membership that is not joint, if it needs one.
    pub(crate) fn plan_step(
        &self,
        member_states: &[MemberState],
        is_excluded: impl Fn(&str) -> bool,
    ) -> Option<Step> {
        let selected = self.select_members(member_states, is_excluded);
        // A node that is in no membership deletes its replica, and with it a partial copy. A restarted
        // learner therefore stays until its node has another ID.
        let has_successor = |learner: &MemberState| {
            member_states.iter().any(|other| {
                other.member.name == learner.member.name
                    && (other.is_voter || (other.health, other.id) < (learner.health, learner.id))
            })
        };
        let is_obsolete = |member_state: &&MemberState| {
            member_state.health == Health::Dead
                || (member_state.health == Health::Restarted && has_successor(member_state))
                || !selected
                    .iter()
                    .any(|member| member.name == member_state.member.name)
        };
        let obsolete_learners: BTreeSet<_> = member_states
            .iter()
            .filter(is_obsolete)
            .filter(|member_state| !member_state.is_voter)
            .map(|member_state| member_state.id)
            .collect();
        if !obsolete_learners.is_empty() {
            return Some(Step::RemoveLearners(obsolete_learners));
        }

        let voter_ids = self.select_ready_voters(member_states);
        if voter_ids
            != member_states
                .iter()
                .filter(|member_state| member_state.is_voter)
                .map(|member_state| member_state.id)
                .collect()
        {
            return Some(Step::ReplaceVoters(voter_ids));
        }

        let needs_replica = |member: &&Member| {
            let member_state = member_states
                .iter()
                .filter(|member_state| member_state.member.name == member.name)
                .min_by_key(|member_state| (member_state.is_voter, member_state.health));
            member_state.is_none_or(|member_state| match member_state.health {
                Health::Restarted => true,
                Health::Dead => member_state.member.address != member.address,
                Health::Responsive | Health::Unreachable => false,
            })
        };
        let newcomers = selected
            .into_iter()
            .filter(needs_replica)
            .cloned()
            .collect_vec();
        (!newcomers.is_empty()).then_some(Step::AddLearners(newcomers))
    }

    /// Selects among the voters and the learners that have caught up. A learner on a voter's node is
    /// that voter's new incarnation, and replaces it.
    fn select_ready_voters(&self, member_states: &[MemberState]) -> BTreeSet<ReplicaId> {
        let has_vote = |name: &str| {
            member_states
                .iter()
                .any(|member_state| member_state.is_voter && member_state.member.name == name)
        };
        let ready_members = member_states
            .iter()
            .filter(|member_state| {
                member_state.is_voter
                    || (member_state.is_caught_up && member_state.health == Health::Responsive)
            })
            .sorted_by_key(|member_state| member_state.is_voter)
            .unique_by(|member_state| &member_state.member.name)
            .map(|member_state| MemberState {
                is_voter: has_vote(&member_state.member.name),
                ..member_state.clone()
            })
            .collect_vec();
        let selected = self.select_members(&ready_members, |_| true);
        ready_members
            .iter()
            .filter(|member_state| selected.contains(&&member_state.member))
            .map(|member_state| member_state.id)
            .collect()
    }

    fn assess_node(&self, member: &Member, member_state: Option<&MemberState>) -> Suitability {
        let groups = self
            .other_groups
            .get(&member.name)
            .map_or(&[][..], Vec::as_slice);
        // A member counts only earlier groups, so that an overloaded node's groups do not all leave.
        let replica_count = groups
            .iter()
            .filter(|group| member_state.is_none() || **group < self.group)
            .count();
        Suitability {
            lacks_space: member_state.is_some_and(|member_state| member_state.lacks_space),
            load: replica_count.max(1),
            is_newcomer: member_state.is_none(),
            is_learner: member_state.is_some_and(|member_state| !member_state.is_voter),
            health: member_state.map_or(Health::Responsive, |member_state| member_state.health),
            has_no_replica: groups.is_empty(),
            hash: BuildHasherDefault::<DefaultHasher>::default()
                .hash_one((self.group, &member.name)),
        }
    }
}
