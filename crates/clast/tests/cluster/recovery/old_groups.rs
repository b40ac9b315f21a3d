//! Some groups have a quorum but are older than the slot files, while the others are current or lost.

use super::backups::ClusterBackup;
use super::*;

const OPTIONS: [&str; 3] = ["--nodes=9", "--catalog-shards=2", "--volume-size=64MiB"];

/// Kills every process, and returns the nodes that were running.
fn stop_cluster(cluster: &TestCluster) -> Vec<String> {
    let nodes = list_running_nodes(cluster);
    cluster.run_dev("kill", &["--all"]);
    nodes
}

/// Waits until exactly `lost_groups` have no leader, and recovers the cluster.
async fn recover_groups(cluster: &TestCluster, lost_groups: &[&str]) -> Value {
    wait_until("the other groups have a leader", async || {
        let plan = wait_for_nodes(cluster).await;
        plan["groups"].as_array().unwrap().iter().all(|group| {
            let is_lost = lost_groups.iter().any(|&name| group["name"] == name);
            group["quorum"] == if is_lost { "lost" } else { "available" }
        })
    })
    .await;
    run_recovery(cluster, &["--apply"])
}

async fn wait_for_lost_history(cluster: &TestCluster) {
    wait_until("the status asks for a recovery", async || {
        cluster.get_report::<Value>("status", &[]).await["notices"][0]["kind"] == "lost_history"
    })
    .await;
}

#[tokio::test]
async fn old_shards_refuse_requests_until_a_recovery() {
    let cluster = start_cluster(&OPTIONS).await;
    let (client, nodes) = (cluster.create_client(0), list_running_nodes(&cluster));
    let upload = client.create_upload(BUCKET, "parts").await.unwrap();
    let part = client.upload_part(BUCKET, "parts", &upload, 1, generate_long_part());
    let etags = [part.await.unwrap()];
    let backup = ClusterBackup::create(&cluster);
    client
        .complete_upload(BUCKET, "parts", &upload, &etags)
        .await
        .unwrap();
    stop_cluster(&cluster);
    backup.restore_replicas(&cluster, "catalog");
    cluster.run_dev("start", &nodes);
    cluster.run_dev("up", &[] as &[&str]);

    let overwrite = client.put_object(BUCKET, "parts", "other".into()).await;
    assert!(overwrite.is_err_and(|error| error.is_retryable()));
    wait_for_lost_history(&cluster).await;
    assert_catalog_closed(&cluster).await;
    recover_groups(&cluster, &[]).await;
    put_objects(&cluster, BUCKET, 4..5).await;
    assert!(client.get_object(BUCKET, "parts").await.unwrap() == generate_long_part());
}

#[tokio::test]
async fn recovery_of_cluster_restores_old_shards() {
    let cluster = start_cluster(&OPTIONS).await;
    let backup = ClusterBackup::create(&cluster);
    put_objects(&cluster, BUCKET, 4..8).await;
    let nodes = stop_cluster(&cluster);
    backup.restore_replicas(&cluster, "");
    delete_replicas(&cluster, &nodes[1..], "cluster");
    cluster.run_dev("start", &nodes);

    let report = recover_groups(&cluster, &["cluster"]).await;
    assert_eq!(report["object_count"], 8, "{report}");
    assert!(report["lost_history"].is_string(), "{report}");
    assert!(
        report["suspended"]["access_keys"][0].is_string(),
        "{report}"
    );
    cluster.run_dev("start", &["gateway-0"]);
    verify_objects(&cluster, BUCKET, 0..8).await;
}

#[tokio::test]
async fn manifest_copies_reveal_old_shards_of_which_cluster_has_no_record() {
    let cluster = start_cluster(&OPTIONS).await;
    let backup = ClusterBackup::create(&cluster);
    put_objects(&cluster, BUCKET, 4..8).await;
    let nodes = stop_cluster(&cluster);
    delete_replicas(&cluster, &nodes, "cluster");
    cluster.run_dev("start", &nodes);
    let report = recover_groups(&cluster, &["cluster"]).await;
    assert_eq!(report["recovered_groups"], json!(["cluster"]));
    stop_cluster(&cluster);
    backup.restore_replicas(&cluster, "catalog");
    cluster.run_dev("start", &nodes);

    let report = recover_groups(&cluster, &[]).await;
    assert_eq!(report["object_count"], 8, "{report}");
}

/// Stores `content` under the key `late`, and then loses the shards and restores an older `cluster`.
async fn recover_key_from_tail(content: Bytes) -> Value {
    let cluster = start_cluster(&OPTIONS).await;
    let (client, backup) = (cluster.create_client(0), ClusterBackup::create(&cluster));
    client
        .put_object(BUCKET, "late", content.clone())
        .await
        .unwrap();
    let nodes = stop_cluster(&cluster);
    backup.restore_replicas(&cluster, "cluster");
    delete_replicas(&cluster, &nodes, "catalog");
    cluster.run_dev("start", &nodes);

    let report = recover_groups(&cluster, &["catalog-0", "catalog-1"]).await;
    assert_eq!(report["object_count"], 5, "{report}");
    cluster.run_dev("start", &["gateway-0"]);
    put_objects(&cluster, BUCKET, 4..5).await;
    cluster.run_command(&["volume", "release-unreferenced", "--all"]);
    assert!(client.get_object(BUCKET, "late").await.unwrap() == content);
    report
}

#[tokio::test]
async fn recovery_of_shards_restores_an_old_cluster_group() {
    let report = recover_key_from_tail(generate_content(9)).await;
    assert_eq!(report["recovered_groups"][0], "cluster");
}

/// An empty file has no chunk that could prove its commit, so this is also what a crash leaves.
#[tokio::test]
async fn recovery_of_shards_keeps_a_tail_with_a_manifest_copy() {
    let report = recover_key_from_tail(Bytes::new()).await;
    assert_eq!(
        report["recovered_groups"],
        json!(["catalog-0", "catalog-1"])
    );
}

#[tokio::test]
async fn backup_that_lacks_only_a_revision_is_recovered() {
    let cluster = start_cluster(&[
        "--nodes=12",
        "--catalog-shards=1",
        "--volume-size=64MiB",
        "--repair-delay=15m",
    ])
    .await;
    cluster.disable_rebalancing();
    let holders = cluster.get_holders(BUCKET, "0").await;
    cluster.run_dev("kill", &holders[..1]);
    wait_until("the holder is down", async || {
        cluster.get_report::<Value>("status", &[]).await["nodes_up"] == 11
    })
    .await;
    put_objects(&cluster, BUCKET, 4..5).await;
    let backup = ClusterBackup::create(&cluster);
    // The key is degraded, so it gets a revision with new chunks.
    put_objects(&cluster, BUCKET, 0..1).await;
    let revised_holders = cluster.get_holders(BUCKET, "0").await;
    assert_ne!(revised_holders, holders);
    cluster.run_dev("kill", &["gateway-0"]);
    backup.restore_stores(&cluster);
    cluster.run_dev("up", &[] as &[&str]);

    wait_for_lost_history(&cluster).await;
    recover_groups(&cluster, &[]).await;
    verify_objects(&cluster, BUCKET, 0..5).await;
    assert!(!cluster.get_holders(BUCKET, "0").await.contains(&holders[0]));
}

#[tokio::test]
async fn group_that_is_older_than_the_removal_of_a_voter_is_restored() {
    let cluster = start_cluster(&[
        "--nodes=10",
        "--catalog-shards=1",
        "--voter-replacement-delay=1s",
    ])
    .await;
    let list_voters = async || -> Vec<String> {
        let status: Value = cluster.get_report("status", &[]).await;
        serde_json::from_value(status["raft_groups"][0]["voters"].clone()).unwrap()
    };
    wait_until("the group has all voters", async || {
        list_voters().await.len() == 9
    })
    .await;
    let former_voter = list_voters().await.pop().unwrap();
    let mut backup = ClusterBackup::create(&cluster);
    cluster.run_dev("kill", &[&former_voter]);
    wait_until("the voter is replaced", async || {
        let voters = list_voters().await;
        voters.len() == 9 && !voters.contains(&former_voter)
    })
    .await;
    cluster.run_dev("start", &[&former_voter]);
    wait_until("its replica is deleted", async || {
        list_replicas(&cluster, &former_voter, "cluster").is_empty()
    })
    .await;
    let nodes = stop_cluster(&cluster);
    backup.nodes.retain(|node| *node != former_voter);
    backup.restore_replicas(&cluster, "cluster");
    cluster.run_dev("start", &nodes);

    let plan = wait_for_nodes(&cluster).await;
    assert_eq!(plan["groups"][0]["former_voters"], json!([former_voter]));
    run_recovery(&cluster, &["--apply"]);
    cluster.run_dev("start", &["gateway-0"]);
    verify_objects(&cluster, BUCKET, 0..4).await;
}
