//! Live checks of the Raft groups: which voters count, and whether queries succeed.

use std::collections::BTreeMap;

use clast_raft::{GroupId, VoterSurvey};
use clast_runtime::cluster::ClusterHandle;
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::REFRESH_TIMEOUT;

/// The state of one Raft group.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct RaftGroupReport {
    /// `cluster` or `catalog-N`.
    pub name: String,
    /// The name of the leader, if one answered.
    pub leader: Option<String>,
    /// The names of the voters.
    pub voters: Vec<String>,
    /// Those of them that are down, have not rejoined after a restart, are far behind, or cannot write.
    pub inactive_voters: Vec<String>,
    /// If no leader answered, the voters that did not answer either.
    pub unreachable_voters: Vec<String>,
    /// The number of further voters that the group can lose. Gateways of 0.2.0 do not report it.
    pub quorum_margin: Option<i64>,
    /// The nodes whose replica is damaged and not rebuilt yet, with the cause.
    pub damaged_replicas: BTreeMap<String, String>,
    /// The error of a query that the group fails.
    pub query_error: Option<String>,
}

/// The result of checking one group.
pub(super) struct GroupCheck {
    pub(super) survey: VoterSurvey,
    pub(super) query_error: Option<String>,
}

impl GroupCheck {
    /// Returns why the group refuses commands although it has a quorum.
    pub(super) fn describe_write_refusal(&self) -> Option<String> {
        let group = self.survey.description.group;
        (self.survey.lacks_write_space(|_| false))
            .then(|| format!("the metadata disks of the voters of {group} are full"))
    }
}

impl From<GroupCheck> for RaftGroupReport {
    fn from(
        GroupCheck {
            survey,
            query_error,
        }: GroupCheck,
    ) -> Self {
        Self {
            name: survey.description.group.to_string(),
            inactive_voters: survey.list_inactive_voters(),
            quorum_margin: Some(survey.compute_quorum_margin(|_| false)),
            leader: survey.description.leader,
            voters: survey.description.voters,
            unreachable_voters: survey.unreachable_voters,
            damaged_replicas: survey.damaged_replicas,
            query_error,
        }
    }
}

/// Checks the `cluster` group and every shard concurrently.
pub(super) async fn check_groups(cluster: &ClusterHandle) -> Vec<GroupCheck> {
    let (raft, view) = (cluster.metadata.raft(), cluster.get_view());
    let down_nodes = Vec::from_iter(view.topology().nodes().filter(|node| !node.is_up()));
    let is_down = |name: &str| down_nodes.iter().any(|node| node.name == name);
    let mut checks = join_all(raft.list_groups().map(|group| async move {
        let (survey, queries) = tokio::join!(
            raft.survey_voters(group, is_down),
            check_queries(cluster, group)
        );
        GroupCheck {
            survey,
            query_error: (queries.err()).or_else(|| find_reported_error(cluster, group)),
        }
    }))
    .await;
    let surveys = checks.iter_mut().map(|check| &mut check.survey).collect();
    raft.probe_voter_disks(surveys).await;
    checks
}

/// Returns the error of a query of another gateway that `group` keeps refusing.
fn find_reported_error(cluster: &ClusterHandle, group: GroupId) -> Option<String> {
    let (view, group_name) = (cluster.get_view(), group.to_string());
    (view.gateways())
        .filter(|record| record.is_live && record.session != cluster.session)
        .find_map(|record| {
            let error = record.condition.as_ref()?.query_errors.get(&group_name)?;
            Some(format!("{error} (reported by {})", record.name))
        })
}

async fn check_queries(cluster: &ClusterHandle, group: GroupId) -> Result<(), String> {
    let queries = async {
        let result = cluster.metadata.send_test_query(group).await;
        result.map_err(|error| error.to_string())?;
        cluster.metadata.raft().repeat_failed_queries(group).await
    };
    let result = tokio::time::timeout(REFRESH_TIMEOUT, queries).await;
    result.map_err(|_| format!("a query did not succeed within {REFRESH_TIMEOUT:?}"))?
}
