//! The cold-start rule of invariant I7: when restarted voters may resume their old IDs.
//!
//! A restarted disk may be an old copy that has forgotten its acknowledgements. Every committed
//! entry is on a quorum, so any set of a quorum plus one voters has two that acknowledged it, and
//! one of those still has it if at most one disk is old. The most advanced log of that set therefore
//! has every committed entry, and resumed voters vote for nothing less. Each further voter that
//! answers tolerates one more old disk.
//!
//! The empty replacement of a damaged replica knows the last entry that it may have acknowledged. It
//! counts as a voter with its data if the most advanced log is at least that advanced.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::protocol::{InstanceReport, ReplicaReport};
use crate::types::{LogId, ReplicaId, StoredMembership};

/// Running voters that have found no leader for this long are not expected to elect one unaided.
const ELECTION_DEADLINE: Duration = Duration::from_secs(10);

/// The nodes that answered, by name. `None` is a node that has no replica of the group.
pub(crate) type Reports = BTreeMap<String, Option<ReplicaReport>>;

#[derive(Debug)]
pub(crate) struct ColdStart {
    /// The ID under which each node runs.
    pub assignments: BTreeMap<String, ReplicaId>,
    /// The node with the most advanced log.
    pub candidate: String,
    pub best_log_id: Option<LogId>,
    /// The number of voter IDs whose nodes did not answer.
    pub absent_count: usize,
    /// False if the running voters can elect a leader without a cold start.
    pub is_needed: bool,
}

/// Plans a cold start, or returns `None` if `reports` do not show that it is safe and can succeed.
/// `committed_log_id` is an entry that the group is known to have committed.
pub(crate) fn plan_cold_start(
    reports: &Reports,
    committed_log_id: Option<LogId>,
) -> Option<ColdStart> {
    let (candidate, candidate_id, best) = reports
        .iter()
        .filter_map(|(name, report)| {
            let report = report
                .as_ref()
                .filter(|report| !report.lacks_lost_entries())?;
            Some((name, find_own_voter_id(report)?, report))
        })
        .max_by_key(|(_, id, report)| (report.log.last_log_id, *id))?;
    let survey = Survey {
        reports,
        membership: &best.log.effective,
        best_log_id: best.log.last_log_id,
    };
    let configurations = survey.membership.get_joint_config();

    // A voter with a more advanced log knows of a later membership, whose voters have not answered.
    let mut holders = survey
        .membership
        .voter_ids()
        .filter_map(|id| survey.find_holder(id));
    if holders.any(|(_, report)| report.log.last_log_id > best.log.last_log_id)
        || committed_log_id > best.log.last_log_id
        || !configurations
            .iter()
            .all(|voters| survey.has_enough_answers(voters))
    {
        return None;
    }

    let mut assignments = survey.assign_ids()?;
    assignments.entry(candidate.clone()).or_insert(candidate_id);
    let has_effect = assignments.iter().any(|(name, id)| {
        survey
            .get_instance(name)
            .is_none_or(|instance| instance.id != *id || instance.is_behind)
    });
    Some(ColdStart {
        assignments,
        candidate: candidate.clone(),
        best_log_id: best.log.last_log_id,
        absent_count: survey
            .membership
            .voter_ids()
            .filter(|id| !survey.has_answered(*id))
            .count(),
        is_needed: has_effect && !configurations.iter().all(|voters| survey.can_elect(voters)),
    })
}

/// Whether the voters that are running can elect a leader without a cold start.
pub(crate) fn has_running_quorum(reports: &Reports) -> bool {
    let latest = reports
        .values()
        .flatten()
        .max_by_key(|report| report.log.last_log_id);
    latest
        .filter(|report| report.log.last_log_id.is_some())
        .is_some_and(|report| {
            let survey = Survey {
                reports,
                membership: &report.log.effective,
                best_log_id: report.log.last_log_id,
            };
            let configurations = survey.membership.get_joint_config();
            configurations.iter().all(|voters| survey.can_elect(voters))
        })
}

/// Returns an ID under which the replica may campaign, according to its own log.
fn find_own_voter_id(report: &ReplicaReport) -> Option<ReplicaId> {
    let memberships = std::iter::once(&report.log.effective).chain(&report.log.preceding);
    memberships
        .flat_map(|membership| membership.voter_ids())
        .find(|id| report.incarnations.contains(id))
}

fn get_quorum_size(voters: &BTreeSet<ReplicaId>) -> usize {
    voters.len() / 2 + 1
}

struct Survey<'a> {
    reports: &'a Reports,
    membership: &'a StoredMembership,
    best_log_id: Option<LogId>,
}

impl Survey<'_> {
    fn has_answered(&self, id: ReplicaId) -> bool {
        self.membership
            .get_node(&id)
            .is_some_and(|member| self.reports.contains_key(&member.name))
    }

    fn has_enough_answers(&self, voters: &BTreeSet<ReplicaId>) -> bool {
        let required_count = (get_quorum_size(voters) + 1).min(voters.len());
        voters.iter().filter(|id| self.has_answered(**id)).count() >= required_count
    }

    /// Returns the node whose disk has run as `id`. A wiped disk, or a copy from before `id` was
    /// started, has not.
    fn find_holder(&self, id: ReplicaId) -> Option<(&String, &ReplicaReport)> {
        let name = &self.membership.get_node(&id)?.name;
        let report = self.reports.get(name)?.as_ref()?;
        (report.incarnations.contains(&id) && report.lost_log_id <= self.best_log_id)
            .then_some((name, report))
    }

    fn get_instance(&self, name: &str) -> Option<&InstanceReport> {
        self.reports.get(name)?.as_ref()?.instance.as_ref()
    }

    fn can_elect(&self, voters: &BTreeSet<ReplicaId>) -> bool {
        let is_running = |id: ReplicaId| {
            let instance = self
                .find_holder(id)
                .and_then(|(name, _)| self.get_instance(name));
            instance.is_some_and(|instance| {
                instance.id == id && instance.leaderless_duration < ELECTION_DEADLINE
            })
        };
        voters.iter().filter(|id| is_running(**id)).count() >= get_quorum_size(voters)
    }

    /// Gives each node one ID, such that every configuration has a quorum.
    ///
    /// A node that was rejoining has an ID in each half of a joint membership and can run only one.
    /// Such nodes complete the quorum of the old half, and the rest join the new half.
    fn assign_ids(&self) -> Option<BTreeMap<String, ReplicaId>> {
        let configurations = self.membership.get_joint_config();
        let list_holders = |voters: &BTreeSet<ReplicaId>| -> Vec<(String, ReplicaId)> {
            voters
                .iter()
                .filter_map(|&id| Some((self.find_holder(id)?.0.clone(), id)))
                .collect()
        };
        let has_quorum = |assignments: &BTreeMap<String, ReplicaId>,
                          voters: &BTreeSet<ReplicaId>| {
            assignments
                .values()
                .filter(|id| voters.contains(id))
                .count()
                >= get_quorum_size(voters)
        };
        let mut assignments = BTreeMap::new();
        assignments.extend(configurations.iter().flat_map(list_holders));
        let old_voters = configurations.first()?;
        for (name, id) in list_holders(old_voters) {
            if !has_quorum(&assignments, old_voters) {
                assignments.insert(name, id);
            }
        }
        configurations
            .iter()
            .all(|voters| has_quorum(&assignments, voters))
            .then_some(assignments)
    }
}
