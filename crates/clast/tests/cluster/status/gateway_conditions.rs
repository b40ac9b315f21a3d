//! A gateway that renews its lease, but cannot do all that the others expect of it.

use bytes::Bytes;
use clast_gateway::status::{Safety, StatusReport, StopFindingKind, StopReport};
use clast_harness::process::Signal;
use clast_harness::{TestCluster, wait_until};
use serde_json::json;

const BUCKET: &str = "conditions";

async fn start_cluster(options: &[&str]) -> TestCluster {
    let options = [&["--gateways=2", "--catalog-shards=1"], options].concat();
    let cluster = TestCluster::start_small(crate::PROGRAM, &options);
    let client = cluster.create_client(0);
    client.create_bucket(BUCKET).await.unwrap();
    cluster
}

#[tokio::test]
async fn a_gateway_that_reaches_only_the_leaders_gives_up_its_repairs() {
    let cluster = start_cluster(&["--volume-size=1MiB", "--repair-delay=1s"]).await;
    let client = cluster.create_client(0);
    for index in 0..24 {
        let (key, body) = (index.to_string(), Bytes::from(vec![index; 1 << 20]));
        client.put_object(BUCKET, &key, body).await.unwrap();
    }
    let status: StatusReport = cluster.get_report("status", &[]).await;
    let mut followers = status.nodes;
    followers.retain(|node| {
        (status.raft_groups.iter()).all(|group| group.leader.as_ref() != Some(&node.name))
    });
    let names = Vec::from_iter(followers.iter().map(|node| &node.name));
    let rules = json!([{"senders": names, "is_blocked": true}]);
    cluster.set_fault("gateway-1", "network", rules);
    let holder = followers.iter().max_by_key(|node| node.slot_count).unwrap();
    cluster.run_dev("kill", &[&holder.name]);
    cluster.wait_until_repaired().await;
}

#[tokio::test]
async fn a_gateway_that_is_shutting_down_does_not_let_the_last_one_stop() {
    let cluster = start_cluster(&["--nodes=9"]).await;
    let list_reasons = || {
        let output = cluster.try_command(&["cluster", "ok-to-stop", "--json", "gateway-0"]);
        let report: StopReport = serde_json::from_slice(&output.stdout).unwrap();
        Vec::from_iter(report.reasons.iter().map(|reason| reason.kind))
    };
    cluster.set_fault("gateway-1", "pause_reservation", true);
    wait_until("gateway-0 may stop", async || list_reasons().is_empty()).await;
    let client = cluster.create_client(1);
    let write = tokio::spawn(async move { client.put_object(BUCKET, "key", Bytes::new()).await });
    wait_until("the write is paused", async || {
        !(cluster.read_events::<serde_json::Value>("gateway-1", "pause_reservation")).is_empty()
    })
    .await;

    cluster.signal_processes(&["gateway-1"], Signal::TERM);
    wait_until("gateway-0 is the last", async || {
        list_reasons() == [StopFindingKind::LastGateway]
    })
    .await;
    // The write succeeds only if gateway-1 was still running.
    cluster.clear_fault("gateway-1", "pause_reservation");
    write.await.unwrap().unwrap();
}

#[tokio::test]
async fn every_gateway_knows_that_a_shard_fails_a_query() {
    const KEY: &str = "unreadable-row";
    let cluster = start_cluster(&["--nodes=9"]).await;
    let nodes = cluster.load_cluster_file().nodes;
    let wait_for_safety = async |safety| {
        wait_until("gateway-0 has the expected verdict", async || {
            let report = cluster.create_client(0).get_report("status", &[]).await;
            report.is_ok_and(|status: StatusReport| status.verdict.safety == safety)
        })
        .await
    };
    wait_for_safety(Safety::Safe).await;
    for node in &nodes {
        cluster.set_fault(&node.name, "fail_queries_containing", KEY);
    }
    let client = cluster.create_client(1);
    let lookups = async {
        loop {
            client.get_object(BUCKET, KEY).await.unwrap_err();
        }
    };
    tokio::select! {
        () = lookups => {}
        () = wait_for_safety(Safety::Unknown) => {}
    }
    for node in &nodes {
        cluster.clear_fault(&node.name, "fail_queries_containing");
    }
    wait_for_safety(Safety::Safe).await;
}
