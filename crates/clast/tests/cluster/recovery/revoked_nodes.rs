//! A recovery neither trusts a revoked node nor forgets its revocation.

use super::*;

#[tokio::test]
async fn revoked_node_is_no_survivor_and_stays_revoked() {
    let cluster = start_cluster(&["--nodes=12", "--catalog-shards=1"]).await;
    let status: Value = cluster.get_report("status", &[]).await;
    let revoked = status["raft_groups"][0]["voters"][0].as_str().unwrap();
    let authority = format!("--dir={}/credentials", cluster.directory().display());
    cluster.run_command(&["cluster", "revoke", &authority, revoked]);
    let mut nodes = list_running_nodes(&cluster);
    nodes.retain(|node| node != revoked);
    let get_list_path = |node| cluster.get_data_directory(node).join("revocations.toml");
    wait_until("a node has stored the revocation", async || {
        get_list_path(&nodes[0]).exists()
    })
    .await;
    cluster.run_dev("kill", &[&nodes[..], &["gateway-0".to_owned()]].concat());
    delete_replicas(&cluster, &nodes, "");
    fs::remove_file(get_list_path(&nodes[1])).ok();
    cluster.run_dev("start", &nodes);

    let mut plan = Value::Null;
    wait_until("the other nodes answer", async || {
        plan = serde_json::from_slice(&cluster.try_command(&RECOVER).stdout).unwrap_or_default();
        (nodes.iter()).all(|node| {
            plan["reachable_nodes"]
                .to_string()
                .contains(&format!("{node:?}"))
        })
    })
    .await;
    assert_eq!(plan["groups"][0]["source"], Value::Null, "{plan}");
    run_recovery(&cluster, &["--apply"]);
    cluster.run_dev("start", &["gateway-0"]);
    verify_objects(&cluster, BUCKET, 0..4).await;
    wait_until("the revocation is delivered again", async || {
        get_list_path(&nodes[1]).exists()
    })
    .await;
}

#[tokio::test]
async fn revocation_that_the_recovery_did_not_commit_is_restored_from_a_node() {
    let cluster = start_cluster(&["--nodes=12", "--catalog-shards=1"]).await;
    let all_nodes = list_running_nodes(&cluster);
    let [revoked, absent, nodes @ ..] = &all_nodes[..] else {
        panic!("too few nodes are running: {all_nodes:?}");
    };
    let authority = format!("--dir={}/credentials", cluster.directory().display());
    cluster.run_command(&["cluster", "revoke", &authority, revoked]);
    let get_list_path = |node| cluster.get_data_directory(node).join("revocations.toml");
    wait_until("a node has stored the revocation", async || {
        get_list_path(absent).exists()
    })
    .await;
    cluster.run_dev(
        "kill",
        &[&all_nodes[..], &["gateway-0".to_owned()]].concat(),
    );
    delete_replicas(&cluster, &all_nodes, "");
    for node in nodes {
        let copy_path = (cluster.directory()).join(format!("credentials/{node}.revocations"));
        for path in [get_list_path(node), copy_path] {
            fs::remove_file(path).ok();
        }
    }
    cluster.run_dev("start", nodes);
    wait_for_nodes(&cluster).await;
    run_recovery(&cluster, &["--apply", "--accept-data-loss"]);
    assert!(!get_list_path(&nodes[0]).exists());

    cluster.run_dev("start", &[absent, "gateway-0"]);
    wait_until("the revocation is delivered again", async || {
        get_list_path(&nodes[0]).exists()
    })
    .await;
}
