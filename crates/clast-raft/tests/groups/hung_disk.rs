//! Leaders and voters whose storage hangs.

use std::time::Duration;

use tempfile::NamedTempFile;

use crate::cluster::{CATALOG, Cluster, VOTER_COUNT, wait_until};

/// Returns the leader of the catalog, a key at which it hangs, and the file whose removal ends that.
async fn prepare_hang(cluster: &Cluster) -> (usize, String, NamedTempFile) {
    let (leader, _) = cluster.wait_for_voters(CATALOG, |_| true).await;
    let flag = NamedTempFile::new().unwrap();
    let key = format!("hung-at/node-{leader}{}", flag.path().display());
    (leader, key, flag)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_whose_query_hangs_resigns() {
    let cluster = Cluster::new(VOTER_COUNT).bootstrap().await;
    let (_, key, _flag) = prepare_hang(&cluster).await;
    cluster.assert_value(CATALOG, &key, b"").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_whose_write_hangs_resigns_is_reported_and_is_replaced() {
    let mut cluster = Cluster::new(VOTER_COUNT + 1);
    cluster.timing.voter_replacement_delay = Duration::from_secs(2);
    let mut cluster = cluster.bootstrap().await;
    cluster.activate_format();
    cluster.register_node(VOTER_COUNT, false).await;
    cluster
        .wait_for_voters(CATALOG, |voters| !voters.contains(&VOTER_COUNT))
        .await;
    cluster.stop_nodes([VOTER_COUNT]).await;
    let (leader, key, _flag) = prepare_hang(&cluster).await;
    cluster.put_value(CATALOG, &key, b"value").await;
    wait_until("the stalled voter is reported", async || {
        let survey = cluster.client.survey_voters(CATALOG, |_| false).await;
        let cause = survey.damaged_replicas.get(&format!("node-{leader}"))?;
        cause.contains("has not ended").then_some(())
    })
    .await;

    cluster.start_nodes([VOTER_COUNT]).await;
    cluster.register_node(VOTER_COUNT, true).await;
    cluster
        .wait_for_voters(CATALOG, |voters| !voters.contains(&leader))
        .await;
    cluster.assert_value(CATALOG, &key, b"value").await;
}
