//! The status and `cluster ok-to-stop` while nodes are running but cannot do their work.

mod gateway_conditions;

use std::collections::BTreeSet;

use bytes::Bytes;
use clast_gateway::status::{Safety, StatusReport, StopFindingKind, StopReport};
use clast_harness::{TestCluster, wait_until};
use serde_json::json;

/// Every node votes in every group, and holds a slot of a volume with data.
async fn start_cluster() -> TestCluster {
    let options = [
        "--nodes=9",
        "--gateways=1",
        "--catalog-shards=4",
        "--repair-delay=1h",
    ];
    let cluster = TestCluster::start_small(crate::PROGRAM, &options);
    let client = cluster.create_client(0);
    client.create_bucket("status").await.unwrap();
    client
        .put_object("status", "key", Bytes::from("data"))
        .await
        .unwrap();
    cluster
}

fn list_stop_reasons(cluster: &TestCluster, names: &[&str]) -> Vec<StopFindingKind> {
    let output = cluster.try_command(&[&["cluster", "ok-to-stop", "--json"], names].concat());
    let report: StopReport = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(output.status.success(), report.reasons.is_empty());
    report.reasons.iter().map(|reason| reason.kind).collect()
}

async fn wait_for_status(
    cluster: &TestCluster,
    description: &str,
    condition: impl Fn(&StatusReport) -> bool,
) -> StatusReport {
    let mut status = None;
    wait_until(description, async || {
        condition(status.insert(cluster.get_report("status", &[]).await))
    })
    .await;
    status.unwrap()
}

async fn wait_for_all_voters(cluster: &TestCluster) -> StatusReport {
    wait_for_status(cluster, "every voter counts", |status| {
        status
            .raft_groups
            .iter()
            .all(|group| group.quorum_margin == Some(4))
    })
    .await
}

/// Leaderships move until every group has a leader of its own.
async fn wait_for_distinct_leaders(cluster: &TestCluster) -> StatusReport {
    wait_for_all_voters(cluster).await;
    wait_for_status(cluster, "no node leads two groups", |status| {
        let groups = &status.raft_groups;
        let leaders = BTreeSet::from_iter(groups.iter().filter_map(|group| group.leader.as_ref()));
        leaders.len() == groups.len()
    })
    .await
}

fn restart_node_without(cluster: &TestCluster, name: &str, blocked_senders: &[&str]) {
    cluster.run_dev("kill", &[name]);
    cluster.set_fault(
        name,
        "network",
        json!([{"senders": blocked_senders, "is_blocked": true}]),
    );
    cluster.run_dev("start", &[name]);
}

#[tokio::test]
async fn a_restarted_node_counts_only_after_its_restart_check_and_its_rejoin() {
    let cluster = start_cluster().await;
    let status = wait_for_distinct_leaders(&cluster).await;
    let shard_index = 1;
    let leaders = Vec::from_iter(
        status
            .raft_groups
            .iter()
            .filter_map(|group| group.leader.as_deref()),
    );
    let nodes = Vec::from_iter(status.nodes.iter().map(|node| node.name.as_str()));
    let followers = Vec::from_iter(nodes.iter().copied().filter(|name| !leaders.contains(name)));
    let (restarted, others) = (followers[0], &followers[1..3]);

    restart_node_without(&cluster, restarted, &nodes);
    assert_eq!(
        list_stop_reasons(&cluster, &others[..1]),
        [StopFindingKind::LossMargin]
    );

    restart_node_without(&cluster, restarted, &[leaders[shard_index]]);
    wait_until("the node's slots count", async || {
        list_stop_reasons(&cluster, &others[..1]).is_empty()
    })
    .await;
    assert!(list_stop_reasons(&cluster, others).contains(&StopFindingKind::QuorumMargin));
    let status: StatusReport = cluster.get_report("status", &[]).await;
    assert_eq!(status.nodes_up, 9);
    assert_eq!(status.raft_groups[shard_index].inactive_voters, [restarted]);

    cluster.clear_fault(restarted, "network");
    wait_for_all_voters(&cluster).await;
    assert_eq!(
        list_stop_reasons(&cluster, others),
        [StopFindingKind::LossMargin]
    );
}

#[tokio::test]
async fn the_verdict_is_not_safe_while_a_shard_fails_one_query() {
    const KEY: &str = "unreadable-row";
    let cluster = start_cluster().await;
    let client = cluster.create_client(0);
    let nodes = wait_for_all_voters(&cluster).await.nodes;
    for node in &nodes {
        cluster.set_fault(&node.name, "fail_queries_containing", KEY);
    }
    wait_until("the lookup fails", async || {
        client
            .get_object("status", KEY)
            .await
            .unwrap_err()
            .is_retryable()
    })
    .await;
    client
        .put_object("status", "other", Bytes::new())
        .await
        .unwrap();

    let status: StatusReport = cluster.get_report("status", &[]).await;
    assert_eq!(status.verdict.safety, Safety::Unknown);
    assert!(
        status
            .verdict
            .explanation
            .starts_with("Queries of catalog-"),
        "{:?}",
        status.verdict
    );
    // The leader that fails the query may be stopped, so another node is chosen.
    let mut groups = status.raft_groups.iter();
    let shard = groups.find(|group| group.query_error.is_some()).unwrap();
    let mut voters = shard.voters.iter();
    let follower = voters.find(|&name| Some(name) != shard.leader.as_ref());
    assert_eq!(
        list_stop_reasons(&cluster, &[follower.unwrap()]),
        [StopFindingKind::MetadataUnavailable]
    );

    // A query that now times out has still not succeeded.
    for node in &nodes {
        cluster.set_fault(&node.name, "query_failure_delay_milliseconds", 60_000);
    }
    for _ in 0..2 {
        let status: StatusReport = cluster.get_report("status", &[]).await;
        assert_eq!(status.verdict.safety, Safety::Unknown);
    }

    for node in &nodes {
        cluster.clear_fault(&node.name, "fail_queries_containing");
    }
    wait_for_status(&cluster, "the verdict is safe", |status| {
        status.verdict.safety == Safety::Safe
    })
    .await;
}
