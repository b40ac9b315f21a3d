//! Surveys the nodes, and waits for those that have just started.

use std::time::Duration;

use clast_raft::{ClusterSurvey, GroupId, RaftClient, STORE_OPENING_MESSAGE};
use clast_rpc::Peer;
use tokio::time::{Instant, sleep};

use crate::RETRY_DELAY;

/// After this time, a store that is still being opened counts as a failed one.
const STORE_OPENING_TIMEOUT: Duration = Duration::from_secs(120);

/// Returns a survey from the seeds and `peers`. A node reports no replica until it has opened them all,
/// so an earlier survey could show an intact group as lost.
pub(crate) async fn survey_nodes(
    raft: &RaftClient,
    peers: Vec<Peer>,
    tolerance: usize,
) -> ClusterSurvey {
    let deadline = Instant::now() + STORE_OPENING_TIMEOUT;
    loop {
        let survey = raft.survey_cluster(peers.clone(), tolerance).await;
        let errors = survey.assess_group(GroupId::Cluster).storage_errors;
        if Instant::now() >= deadline
            || !errors.values().any(|error| error == STORE_OPENING_MESSAGE)
        {
            return survey;
        }
        sleep(RETRY_DELAY).await;
    }
}
