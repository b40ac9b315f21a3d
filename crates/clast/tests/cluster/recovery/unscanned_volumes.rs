//! A recovery that cannot prove that a volume was scanned scans it again, or reports a loss.

use clast_gateway::status::VolumeReport;

use super::histories::lose_metadata;
use super::returning_holders::accept_data_loss;
use super::*;
use crate::slot_files::SLOT_HEADER_LENGTH;

async fn fetch_object_volume(cluster: &TestCluster, key: &str) -> VolumeReport {
    let query = [("bucket", BUCKET), ("key", key)];
    let stat: Value = cluster.get_report("stat", &query).await;
    let path = format!("volumes/{}", stat["volumes"][0]);
    cluster.get_report(&path, &[]).await
}

/// Counts the files of `volume` that have records and are not on its holders.
fn count_staged_files(cluster: &TestCluster, volume: &VolumeReport) -> usize {
    let prefix = format!("{}-", volume.id);
    (cluster.load_cluster_file().nodes.into_iter())
        .filter(|node| volume.slots.iter().all(|slot| slot.node != node.name))
        .flat_map(|node| fs::read_dir(node.data_directory.join("volumes")).unwrap())
        .flatten()
        .filter(|entry| entry.file_name().to_string_lossy().starts_with(&prefix))
        .filter_map(|entry| entry.metadata().ok())
        .filter(|metadata| metadata.len() > SLOT_HEADER_LENGTH as u64)
        .count()
}

async fn wait_for_keys(cluster: &TestCluster, key_count: usize) {
    let client = cluster.create_client(0);
    wait_until("every key is listed", async || {
        (client.list_objects(BUCKET, "").await).is_ok_and(|objects| objects.len() == key_count)
    })
    .await;
}

#[tokio::test]
async fn files_of_unfinished_repairs_do_not_hide_a_loss() {
    let cluster = start_cluster(&[
        "--nodes=16",
        "--max-active-volumes=1",
        "--sites=4",
        "--catalog-shards=1",
        "--volume-size=256MiB",
        "--repair-delay=1h",
        "--layout=groups",
    ])
    .await;
    cluster.disable_rebalancing();
    // The repair cannot reach the objects after this one in less than 10 s.
    let (client, content) = (cluster.create_client(0), Content::new(99));
    (client.put_object(BUCKET, "large", content.generate_bytes(48 << 20)))
        .await
        .unwrap();
    put_objects(&cluster, BUCKET, 4..8).await;
    let volume = fetch_object_volume(&cluster, "7").await;
    cluster.run_command(&["cluster", "set", "--node-repair-rate", "1MiB"]);
    let absent = [0, 1, 3, 6, 4, 7].map(|slot| volume.slots[slot].node.clone());
    cluster.run_dev("kill", &absent[..4]);
    wait_until("four nodes are down", async || {
        cluster.get_report::<Value>("status", &[]).await["nodes_down"].as_u64() >= Some(4)
    })
    .await;
    // One repair must take all four slots, in whatever order their failures were detected.
    cluster.run_dev("kill", &["gateway-0"]);
    let mut command = Command::new(cluster.program());
    (command.args(["dev", "start", "gateway-0", "--dir"])).arg(cluster.directory());
    let output = command.env("CLAST_REPAIR_DELAY", "1ms").output().unwrap();
    assert!(output.status.success(), "{output:?}");
    wait_until("four repairs have stored records", async || {
        count_staged_files(&cluster, &volume) >= 4
    })
    .await;

    let mut nodes = list_running_nodes(&cluster);
    nodes.retain(|node| !absent.contains(node));
    lose_metadata(&cluster, &["identity.toml", "history"]);
    cluster.run_dev("start", &nodes);
    wait_for_nodes(&cluster).await;
    let output = cluster.try_command(&[&RECOVER[..], &["--apply"]].concat());
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let ranges = report["losses"]["unreadable_ranges"].as_array().unwrap();
    assert!(
        !output.status.success() && ranges.iter().any(|range| range["volume"] == volume.id),
        "{report}"
    );

    cluster.run_dev("start", &absent);
    wait_for_nodes(&cluster).await;
    assert_eq!(run_recovery(&cluster, &["--apply"])["object_count"], 9);
    cluster.run_dev("start", &["gateway-0"]);
    verify_objects(&cluster, BUCKET, 0..8).await;
}

/// Recovers all groups with three of nine holders, and returns the nodes, with those three first.
async fn recover_with_unreconciled_volumes() -> (TestCluster, Vec<String>) {
    // Three nodes of a grid can have the unit rows of a whole manifest copy.
    let cluster = start_cluster(&["--nodes=9", "--catalog-shards=1", "--layout=groups"]).await;
    let nodes = list_running_nodes(&cluster);
    lose_metadata(&cluster, &["identity.toml", "history"]);
    let report = accept_data_loss(&cluster, &nodes[..3]).await;
    assert_eq!(report["object_count"], 0);
    (cluster, nodes)
}

#[tokio::test]
async fn recovery_of_the_cluster_group_alone_restores_the_keys_that_an_earlier_one_missed() {
    let (cluster, nodes) = recover_with_unreconciled_volumes().await;
    cluster.run_dev("kill", &["--all"]);
    delete_replicas(&cluster, &nodes[..3], "cluster");
    cluster.run_dev("start", &nodes);
    wait_for_nodes(&cluster).await;
    let report = run_recovery(&cluster, &["--apply", "--skip-release-scan"]);
    assert_eq!(report["recovered_groups"], json!(["cluster"]));
    assert_eq!(report["object_count"], 4, "{report}");
    cluster.run_dev("start", &["gateway-0"]);
    wait_for_keys(&cluster, 4).await;
    verify_objects(&cluster, BUCKET, 0..4).await;
}

#[tokio::test]
async fn holder_of_an_unreconciled_volume_that_returns_empty_loses_its_slot() {
    let (cluster, nodes) = recover_with_unreconciled_volumes().await;
    cluster.run_dev("kill", &nodes[..1]);
    let directory = cluster.get_data_directory(&nodes[0]).join("volumes");
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        if entry.metadata().unwrap().len() > SLOT_HEADER_LENGTH as u64 {
            fs::remove_file(entry.path()).unwrap();
            paths.push(entry.path());
        }
    }
    assert!(!paths.is_empty());

    // No gateway runs, so only the restart check can notice.
    let log_path = cluster.directory().join(format!("logs/{}.log", nodes[0]));
    fs::write(&log_path, "").unwrap();
    cluster.run_dev("start", &nodes[..1]);
    let mut log = String::new();
    wait_until("the restart check has finished", async || {
        log = fs::read_to_string(&log_path).unwrap();
        log.contains("node is ready")
    })
    .await;
    let expected = format!("lost_slot_count={}", paths.len());
    assert!(log.contains(&expected), "{log}");
}
