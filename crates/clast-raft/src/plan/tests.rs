use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;

use super::cold_start::{Reports, plan_cold_start};
use super::voters::{Health, MemberState, Outage, Step, VoterPlanner, select_rebuild};
use crate::directory::CandidateTable;
use crate::protocol::{InstanceReport, LogSummary, ReplicaReport};
use crate::types::{
    BootstrapId, GroupRecord, LogId, Member, Members, Membership, ReplicaId, StoredMembership, Vote,
};
use crate::{Candidate, GroupId};

const VOTER_COUNT: usize = 23;
/// Node `index` has the IDs `index` and, after a rejoin, `index + REJOINED`.
const REJOINED: u64 = 1000;

fn build_member(index: u64) -> Member {
    Member {
        name: format!("node-{index}"),
        site: format!("site-{}", index % 6),
        ..Member::default()
    }
}

fn build_log_id(index: u64) -> Option<LogId> {
    Some(LogId::new(
        Vote::new(1, ReplicaId::RESERVED).leader_id,
        index,
    ))
}

fn build_reports(nodes: Range<u64>, configurations: &[Vec<u64>], last_index: u64) -> Reports {
    let members: Members = configurations
        .concat()
        .into_iter()
        .map(|id| (id.into(), build_member(id % REJOINED)))
        .collect();
    let voters = configurations
        .iter()
        .map(|ids| ids.iter().map(|&id| id.into()).collect())
        .collect();
    let effective = Arc::new(StoredMembership::new(
        build_log_id(0),
        Membership::new(voters, members).unwrap(),
    ));
    let build_report = |index: u64| ReplicaReport {
        bootstrap_id: BootstrapId::from_origin(1),
        incarnations: vec![index.into(), (index + REJOINED).into()],
        log: LogSummary::new(1, build_log_id(last_index), &effective, &effective),
        instance: None,
        is_damaged: false,
        needs_comparison: false,
        lost_log_id: None,
        leadership: None,
        disk: Default::default(),
    };
    nodes
        .map(|index| (build_member(index).name, Some(build_report(index))))
        .collect()
}

fn build_uniform_reports(nodes: Range<u64>, last_index: u64) -> Reports {
    build_reports(nodes, &[(0..23).collect()], last_index)
}

#[test]
fn cold_start_needs_thirteen_answers_and_twelve_logs() {
    for (log_count, empty_count, expected) in [
        (12, 0, false),
        (13, 0, true),
        (12, 1, true),
        (11, 12, false),
    ] {
        let mut reports = build_uniform_reports(0..log_count, 5);
        reports.extend(
            (log_count..log_count + empty_count).map(|index| (build_member(index).name, None)),
        );
        assert_eq!(
            plan_cold_start(&reports, None).is_some(),
            expected,
            "{log_count} logs, {empty_count} empty"
        );
    }
}

#[test]
fn cold_start_requires_the_best_log_and_every_known_commit() {
    let mut reports = build_uniform_reports(0..12, 5);
    reports.extend(build_uniform_reports(12..13, 9));
    let plan = plan_cold_start(&reports, build_log_id(9)).unwrap();
    assert_eq!(
        (plan.candidate.as_str(), plan.best_log_id, plan.absent_count),
        ("node-12", build_log_id(9), 10)
    );
    assert!(plan_cold_start(&reports, build_log_id(10)).is_none());
}

#[test]
fn cold_start_counts_a_replacement_only_if_an_intact_log_covers_its_lost_entries() {
    for (intact_count, lost_index, expected) in [(1, 5, true), (11, 6, false), (0, 5, false)] {
        let mut reports = build_uniform_reports(intact_count..23, 2);
        for report in reports.values_mut().flatten() {
            report.lost_log_id = build_log_id(lost_index);
        }
        reports.extend(build_uniform_reports(0..intact_count, 5));
        let best_log_id = plan_cold_start(&reports, None).map(|plan| plan.best_log_id);
        assert_eq!(
            best_log_id,
            expected.then(|| build_log_id(5)),
            "{intact_count} intact logs"
        );
    }
}

#[test]
fn a_damaged_voter_is_rebuilt_only_alone_and_while_the_others_are_a_quorum() {
    for (health, affected_count, expected) in [
        (Health::Unreachable, 10, true),
        (Health::Unreachable, 11, false),
        (Health::Restarted, 1, false),
    ] {
        let build_member_state = |index: u64| MemberState {
            id: index.into(),
            member: build_member(index),
            is_voter: true,
            health: if index < affected_count {
                health
            } else {
                Health::Responsive
            },
            is_caught_up: true,
            lacks_space: false,
        };
        let member_states = (0..23).map(build_member_state).collect_vec();
        let member_state = select_rebuild(&member_states, |_| true);
        assert_eq!(
            member_state.is_some(),
            expected,
            "{affected_count} voters are {health:?}"
        );
    }
}

#[test]
fn cold_start_is_not_needed_while_a_quorum_runs() {
    for (running_count, expected) in [(11, true), (12, false)] {
        let mut reports = build_uniform_reports(0..23, 5);
        for report in reports.values_mut().flatten().take(running_count) {
            report.instance = Some(InstanceReport {
                id: report.incarnations[0],
                is_leader: false,
                leader: None,
                leaderless_duration: Duration::ZERO,
                is_behind: false,
            });
        }
        assert_eq!(plan_cold_start(&reports, None).unwrap().is_needed, expected);
    }
}

#[test]
fn cold_start_divides_rejoining_nodes_between_joint_configurations() {
    let new_ids = (REJOINED..REJOINED + 11).chain(11..23).collect();
    let configurations: [Vec<u64>; 2] = [(0..23).collect(), new_ids];
    let plan = plan_cold_start(&build_reports(0..18, &configurations, 5), None).unwrap();
    for ids in &configurations {
        assert!(
            ids.iter()
                .filter(|&&id| plan.assignments.values().contains(&ReplicaId::from(id)))
                .count()
                >= 12
        );
    }
    assert!(plan_cold_start(&build_reports(0..17, &configurations, 5), None).is_none());
}

fn build_candidate_table(node_count: u64) -> CandidateTable {
    CandidateTable {
        candidates: (0..node_count)
            .map(build_member)
            .map(Candidate::from_live_member)
            .collect(),
        groups: Vec::new(),
    }
}

/// Applies steps until none is left, and records the voters in `candidate table`. Returns the step count.
fn converge_group(
    group: GroupId,
    member_states: &mut Vec<MemberState>,
    candidate_table: &mut CandidateTable,
) -> usize {
    let planner = VoterPlanner::new(group, VOTER_COUNT, candidate_table);
    let mut step_count = 0;
    while let Some(step) = planner.plan_step(member_states, |_| false) {
        step_count += 1;
        assert!(step_count < 10, "the membership does not converge");
        match step {
            Step::RemoveLearners(ids) => {
                member_states.retain(|member_state| !ids.contains(&member_state.id))
            }
            Step::ReplaceVoters(ids) => {
                member_states.retain(|member_state| {
                    !member_state.is_voter || ids.contains(&member_state.id)
                });
                member_states.iter_mut().for_each(|member_state| {
                    member_state.is_voter = ids.contains(&member_state.id)
                });
            }
            Step::AddLearners(members) => {
                member_states.extend(members.into_iter().map(|member| MemberState {
                    id: ReplicaId::generate(),
                    member,
                    is_voter: false,
                    health: Health::Responsive,
                    is_caught_up: true,
                    lacks_space: false,
                }))
            }
        }
    }
    let voters = member_states
        .iter()
        .map(|member_state| (member_state.id, member_state.member.clone()))
        .collect();
    candidate_table
        .groups
        .retain(|record| record.group != group);
    candidate_table.groups.push(GroupRecord {
        recovery_epoch: 0,
        group,
        membership_index: Some(0),
        replaced_version: None,
        voters,
    });
    step_count
}

fn assert_balanced(member_states: &[MemberState]) {
    let site_counts = member_states
        .iter()
        .filter(|member_state| member_state.is_voter)
        .counts_by(|member_state| &member_state.member.site);
    assert_eq!(
        site_counts.into_values().sorted().collect_vec(),
        [3, 4, 4, 4, 4, 4]
    );
}

#[test]
fn overloaded_nodes_keep_two_replicas_when_the_cluster_grows() {
    let mut candidate_table = build_candidate_table(24);
    let mut groups = [GroupId::Cluster, GroupId::Catalog(0), GroupId::Catalog(1)]
        .map(|group| (group, Vec::new()));
    for (node_count, expected_max) in [(24, 3), (60, 2)] {
        candidate_table.candidates = build_candidate_table(node_count).candidates;
        for (group, member_states) in &mut groups {
            converge_group(*group, member_states, &mut candidate_table);
            assert_balanced(member_states);
        }
        let replica_counts = groups
            .iter()
            .flat_map(|(_, member_states)| member_states)
            .counts_by(|member_state| &member_state.member.name);
        assert_eq!(replica_counts.values().max(), Some(&expected_max));
        assert!(replica_counts.len() <= 2 * VOTER_COUNT);
    }
}

#[test]
fn dead_and_restarted_voters_are_replaced_together() {
    let (mut member_states, mut candidate_table) = (Vec::new(), build_candidate_table(60));
    converge_group(GroupId::Cluster, &mut member_states, &mut candidate_table);
    member_states[..5]
        .iter_mut()
        .for_each(|member_state| member_state.health = Health::Dead);
    member_states[5..10]
        .iter_mut()
        .for_each(|member_state| member_state.health = Health::Restarted);
    let list_names = |member_states: &[MemberState]| -> BTreeSet<_> {
        member_states
            .iter()
            .map(|member_state| member_state.member.name.clone())
            .collect()
    };
    let (dead_names, live_names) = (
        list_names(&member_states[..5]),
        list_names(&member_states[5..]),
    );

    assert_eq!(
        converge_group(GroupId::Cluster, &mut member_states, &mut candidate_table),
        2
    );
    assert_balanced(&member_states);
    assert!(
        member_states
            .iter()
            .all(|member_state| member_state.health == Health::Responsive)
    );
    assert!(
        list_names(&member_states).is_superset(&live_names)
            && list_names(&member_states).is_disjoint(&dead_names)
    );
}

#[test]
fn restarted_learner_stays_a_member_until_its_node_has_a_new_id() {
    let (mut member_states, mut candidate_table) = (Vec::new(), build_candidate_table(60));
    converge_group(GroupId::Cluster, &mut member_states, &mut candidate_table);
    member_states[0].health = Health::Dead;
    let planner = VoterPlanner::new(GroupId::Cluster, VOTER_COUNT, &candidate_table);
    let Some(Step::AddLearners(members)) = planner.plan_step(&member_states, |_| false) else {
        panic!("the dead voter is not replaced");
    };
    let build_learner = |id: u64, health| MemberState {
        id: id.into(),
        member: members[0].clone(),
        is_voter: false,
        health,
        is_caught_up: false,
        lacks_space: false,
    };
    member_states.push(build_learner(1, Health::Restarted));
    let step = planner.plan_step(&member_states, |_| false);
    assert_eq!(step, Some(Step::AddLearners(members.clone())));
    for (health, removed_id) in [(Health::Responsive, 1), (Health::Restarted, 2)] {
        let member_states = [&member_states[..], &[build_learner(2, health)]].concat();
        let step = planner.plan_step(&member_states, |_| false);
        assert_eq!(step, Some(Step::RemoveLearners([removed_id.into()].into())));
    }
}

#[test]
fn voters_in_maintenance_are_awaited_while_two_more_may_fail() {
    for (absent_count, is_up, expected_dead_count) in [(9, false, 1), (10, false, 10), (2, true, 2)]
    {
        let (mut member_states, mut candidate_table) = (Vec::new(), build_candidate_table(60));
        converge_group(GroupId::Cluster, &mut member_states, &mut candidate_table);
        for (index, state) in member_states[..absent_count].iter_mut().enumerate() {
            state.health = Health::Dead;
            let mut candidates = candidate_table.candidates.iter_mut();
            let node = candidates
                .find(|node| node.name == state.member.name)
                .unwrap();
            (node.is_up, node.is_in_maintenance) = (is_up, index > 0);
        }
        let planner = VoterPlanner::new(GroupId::Cluster, VOTER_COUNT, &candidate_table);
        let awaits_voter = planner.postpone_replacements(&mut member_states);
        let dead_states = member_states
            .iter()
            .filter(|state| state.health == Health::Dead);
        assert_eq!(dead_states.count(), expected_dead_count);
        assert_eq!(awaits_voter, expected_dead_count < absent_count);
    }
}

#[test]
fn voters_without_a_replacement_stay_in_the_group() {
    let (mut member_states, mut candidate_table) = (Vec::new(), build_candidate_table(23));
    converge_group(GroupId::Cluster, &mut member_states, &mut candidate_table);
    member_states[0].health = Health::Dead;
    candidate_table.candidates[..3]
        .iter_mut()
        .for_each(|node| node.is_eligible = false);
    assert_eq!(
        converge_group(GroupId::Cluster, &mut member_states, &mut candidate_table),
        0
    );
}

#[test]
fn a_voter_that_cannot_be_restarted_does_not_displace_its_replacement() {
    let (mut member_states, mut candidate_table) = (Vec::new(), build_candidate_table(60));
    converge_group(GroupId::Cluster, &mut member_states, &mut candidate_table);
    let planner = VoterPlanner::new(GroupId::Cluster, VOTER_COUNT, &candidate_table);
    member_states[0].health = Health::Dead;
    let Some(Step::AddLearners(mut members)) = planner.plan_step(&member_states, |_| false) else {
        panic!("the dead voter is not replaced");
    };
    member_states.push(MemberState {
        id: ReplicaId::generate(),
        member: members.remove(0),
        is_voter: false,
        health: Health::Responsive,
        is_caught_up: false,
        lacks_space: false,
    });
    // The exclusion after the failed start has ended.
    let outage = Outage {
        can_start_replica: true,
        has_failed_replica_start: true,
        exceeds_delay: true,
    };
    member_states[0].health = outage.assess_health(true);
    assert_eq!(planner.plan_step(&member_states, |_| false), None);

    member_states[0].health = outage.assess_health(false);
    let learner = member_states[VOTER_COUNT].id;
    assert_eq!(
        planner.plan_step(&member_states, |_| false),
        Some(Step::RemoveLearners([learner].into()))
    );
}

#[test]
fn a_voter_without_space_is_replaced_only_by_a_node_of_its_site() {
    let (mut member_states, mut table) = (Vec::new(), build_candidate_table(23));
    converge_group(GroupId::Cluster, &mut member_states, &mut table);
    member_states
        .iter_mut()
        .for_each(|member_state| member_state.lacks_space = true);
    let newcomers = (24..84).step_by(6).map(build_member);
    table
        .candidates
        .extend(newcomers.map(Candidate::from_live_member));
    converge_group(GroupId::Cluster, &mut member_states, &mut table);
    assert_eq!(member_states.len(), VOTER_COUNT);
    assert!(
        member_states
            .iter()
            .all(|member_state| member_state.lacks_space != (member_state.member.site == "site-0"))
    );
}
