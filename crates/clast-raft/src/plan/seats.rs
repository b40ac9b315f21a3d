//! Chooses the nodes that hold a group's seats, and the next membership change towards them.
//!
//! Seats are assigned to the sites in rounds, so that they are as even as the candidates allow.
//! Within a site, members keep their seats unless they lack space, and a node takes a second seat
//! before another node takes its first. A group never shrinks: without a replacement, even a dead
//! voter keeps its seat.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use itertools::Itertools;

use crate::GroupId;
use crate::directory::CandidateTable;
use crate::types::{Member, ReplicaId};

/// How a member has answered the leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Health {
    Responsive,
    /// The node answers, but no longer runs the member's ID.
    Restarted,
    /// Unreachable for less than the replacement delay.
    Unreachable,
    Dead,
}

/// What a leader knows about a member whose last call failed.
#[derive(Clone, Copy)]
pub(crate) struct Outage {
    /// Whether the node answers without running the member's ID, and is not excluded.
    pub can_enlist: bool,
    pub has_failed_enlistment: bool,
    /// Whether the calls have failed for longer than the replacement delay.
    pub exceeds_delay: bool,
}

impl Outage {
    /// A dead member whose enlistment failed is retried only while the group has no learner, because
    /// a retry makes the learner that replaces it obsolete.
    pub(crate) fn assess_health(self, has_learner: bool) -> Health {
        let is_being_replaced = self.exceeds_delay && self.has_failed_enlistment && has_learner;
        if self.can_enlist && !is_being_replaced {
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
pub(crate) struct Seat {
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
pub(crate) fn select_rebuild(seats: &[Seat], is_damaged: impl Fn(&Seat) -> bool) -> Option<&Seat> {
    let is_settled = (seats.iter()).all(|seat| seat.is_voter && seat.health != Health::Restarted);
    let responsive = || {
        seats
            .iter()
            .filter(|seat| seat.health == Health::Responsive)
    };
    responsive().find(|seat| {
        let others = responsive().filter(|other| other.id != seat.id && other.is_caught_up);
        is_settled && is_damaged(seat) && others.count() > seats.len() / 2
    })
}

/// A node's suitability for a seat; smaller is better.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    lacks_space: bool,
    /// The node's seats in other groups, or 1 if it has none.
    load: usize,
    is_newcomer: bool,
    is_learner: bool,
    health: Health,
    has_no_seat: bool,
    hash: u64,
}

pub(crate) struct SeatPlanner {
    group: GroupId,
    voter_count: usize,
    /// Live, eligible nodes.
    candidates: Vec<Member>,
    ineligible_names: HashSet<String>,
    /// The other groups in which each node votes.
    other_groups: HashMap<String, Vec<GroupId>>,
}

impl SeatPlanner {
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

    /// Returns the nodes that should vote: members of `seats`, and candidates that are not excluded.
    pub(crate) fn select_members<'a>(
        &'a self,
        seats: &'a [Seat],
        is_excluded: impl Fn(&str) -> bool,
    ) -> Vec<&'a Member> {
        let (retained, departing): (Vec<&Seat>, Vec<&Seat>) = seats.iter().partition(|seat| {
            seat.health != Health::Dead && !self.ineligible_names.contains(&seat.member.name)
        });
        // The node table may still list a dead member as up.
        let is_dead = |member: &Member| departing.iter().any(|seat| seat.member == *member);
        // Such a member would otherwise outrank its own seat as a newcomer.
        let lacks_space = |member: &Member| {
            (seats.iter()).any(|seat| seat.lacks_space && seat.member.name == member.name)
        };
        let newcomers = self.candidates.iter().filter(|member| {
            !is_excluded(&member.name) && !is_dead(member) && !lacks_space(member)
        });
        let mut site_counts = HashMap::new();
        let preferred = retained
            .into_iter()
            .map(|seat| (self.rank_node(&seat.member, Some(seat)), &seat.member))
            .chain(newcomers.map(|member| (self.rank_node(member, None), member)))
            .sorted_by_key(|(rank, _)| *rank)
            .unique_by(|(_, member)| &member.name)
            .map(|(rank, member)| {
                let round = site_counts
                    .entry(&member.site)
                    .and_modify(|count| *count += 1)
                    .or_insert(0);
                ((*round, rank), member)
            })
            .sorted_by_key(|(order, _)| *order)
            .map(|(_, member)| member);
        let fallback = departing
            .into_iter()
            .filter(|seat| seat.is_voter)
            .sorted_by_key(|seat| seat.health);
        preferred
            .chain(fallback.map(|seat| &seat.member))
            .unique_by(|member| &member.name)
            .take(self.voter_count)
            .collect()
    }

    /// Returns the next change to a membership that is not joint, if it needs one.
    pub(crate) fn plan_step(
        &self,
        seats: &[Seat],
        is_excluded: impl Fn(&str) -> bool,
    ) -> Option<Step> {
        let selected = self.select_members(seats, is_excluded);
        let is_obsolete = |seat: &&Seat| {
            matches!(seat.health, Health::Restarted | Health::Dead)
                || !selected
                    .iter()
                    .any(|member| member.name == seat.member.name)
        };
        let obsolete_learners: BTreeSet<_> = seats
            .iter()
            .filter(is_obsolete)
            .filter(|seat| !seat.is_voter)
            .map(|seat| seat.id)
            .collect();
        if !obsolete_learners.is_empty() {
            return Some(Step::RemoveLearners(obsolete_learners));
        }

        let voter_ids = self.select_ready_voters(seats);
        if voter_ids
            != seats
                .iter()
                .filter(|seat| seat.is_voter)
                .map(|seat| seat.id)
                .collect()
        {
            return Some(Step::ReplaceVoters(voter_ids));
        }

        let needs_replica = |member: &&Member| {
            let seat = seats
                .iter()
                .filter(|seat| seat.member.name == member.name)
                .min_by_key(|seat| seat.is_voter);
            seat.is_none_or(|seat| match seat.health {
                Health::Restarted => true,
                Health::Dead => seat.member.address != member.address,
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
    /// that voter's new incarnation, and takes over its seat.
    fn select_ready_voters(&self, seats: &[Seat]) -> BTreeSet<ReplicaId> {
        let has_vote = |name: &str| {
            seats
                .iter()
                .any(|seat| seat.is_voter && seat.member.name == name)
        };
        let ready_seats = seats
            .iter()
            .filter(|seat| {
                seat.is_voter || (seat.is_caught_up && seat.health == Health::Responsive)
            })
            .sorted_by_key(|seat| seat.is_voter)
            .unique_by(|seat| &seat.member.name)
            .map(|seat| Seat {
                is_voter: has_vote(&seat.member.name),
                ..seat.clone()
            })
            .collect_vec();
        let selected = self.select_members(&ready_seats, |_| true);
        ready_seats
            .iter()
            .filter(|seat| selected.contains(&&seat.member))
            .map(|seat| seat.id)
            .collect()
    }

    fn rank_node(&self, member: &Member, seat: Option<&Seat>) -> Rank {
        let groups = self
            .other_groups
            .get(&member.name)
            .map_or(&[][..], Vec::as_slice);
        // A member counts only earlier groups, so that an overloaded node's groups do not all leave.
        let seat_count = groups
            .iter()
            .filter(|group| seat.is_none() || **group < self.group)
            .count();
        Rank {
            lacks_space: seat.is_some_and(|seat| seat.lacks_space),
            load: seat_count.max(1),
            is_newcomer: seat.is_none(),
            is_learner: seat.is_some_and(|seat| !seat.is_voter),
            health: seat.map_or(Health::Responsive, |seat| seat.health),
            has_no_seat: groups.is_empty(),
            hash: BuildHasherDefault::<DefaultHasher>::default()
                .hash_one((self.group, &member.name)),
        }
    }
}
