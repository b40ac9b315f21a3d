//! Which nodes a replica knows to be members of its group.

use std::time::{Duration, Instant};

use itertools::Itertools;
use openraft::LogIdOptionExt;

use super::Replica;
use crate::plan::cold_start::Reports;
use crate::protocol::{LogSummary, Refusal};

/// How long a survey, or the authorization of a caller that has fallen silent, stays valid.
const VALIDITY_DURATION: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct KnownMembers {
    /// The two most advanced logs of the last survey, so that one is not the caller's own.
    best_logs: Vec<(String, LogSummary)>,
    surveyed_at: Option<Instant>,
    /// The last authorized caller. A leader stays authorized while a learner replays memberships that
    /// precede it, and while it hands over after its own removal.
    last_caller: Option<(String, Instant)>,
}

impl Replica {
    /// Prolongs the authorization of `name` if it is the last caller, and returns whether it is.
    pub(crate) fn renew_caller(&self, name: &str) -> bool {
        match &mut self.members.lock().last_caller {
            Some((caller, time)) if caller == name && time.elapsed() < VALIDITY_DURATION => {
                *time = Instant::now();
                true
            }
            _ => false,
        }
    }

    pub(crate) fn record_caller(&self, name: &str) {
        self.members.lock().last_caller = Some((name.to_owned(), Instant::now()));
    }

    pub(crate) fn record_survey(&self, reports: &Reports) {
        let mut members = self.members.lock();
        members.surveyed_at = Some(Instant::now());
        members.best_logs = (reports.iter())
            .filter_map(|(name, report)| Some((name.clone(), report.as_ref()?.log.clone())))
            .k_largest_by_key(2, |(_, log)| log.last_log_id)
            .collect();
    }

    /// Returns whether the most advanced known log that `name` did not report itself lists `name`.
    /// A replica that is stopped or catching up may list removed nodes, so it needs a recent survey.
    pub(crate) async fn is_known_member(&self, name: &str) -> Result<bool, Refusal> {
        let lifecycle = self.lock_lifecycle().await?;
        let own_log = self.summarize_log().await?;
        // The creator of a group need not be among its voters.
        if own_log.last_log_id.index() <= Some(0)
            && lifecycle.identity.started_by.as_deref() == Some(name)
        {
            return Ok(true);
        }
        let members = self.members.lock();
        let is_current = (members.surveyed_at)
            .is_some_and(|time| time.elapsed() < VALIDITY_DURATION)
            || (self.get_instance())
                .is_some_and(|instance| own_log.effective.get_node(&instance.id).is_some());
        let other_logs = members.best_logs.iter().filter(|(node, _)| node != name);
        let logs = other_logs.map(|(_, log)| log).chain([&own_log]);
        Ok(is_current && is_in_best_log(logs, name))
    }
}

/// Returns whether the most advanced of `logs` lists the node `name`.
pub(crate) fn is_in_best_log<'a>(logs: impl Iterator<Item = &'a LogSummary>, name: &str) -> bool {
    logs.max_by_key(|log| log.last_log_id)
        .is_some_and(|log| log.list_members().any(|member| member.name == name))
}
