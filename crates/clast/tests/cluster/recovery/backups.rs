//! Every voter's Raft store is restored from a backup, so that the slot files are newer than the metadata.

use clast_gateway::status::VolumeReport;
use clast_harness::process::Signal;

use super::*;
use crate::slot_files::get_slot_path;

/// A copy of the Raft stores of all nodes, taken at one instant.
struct ClusterBackup {
    nodes: Vec<String>,
}

impl ClusterBackup {
    fn create(cluster: &TestCluster) -> Self {
        let nodes = list_running_nodes(cluster);
        cluster.signal_processes(&nodes, Signal::STOP);
        for node in &nodes {
            let source = cluster.get_data_directory(node).join("raft");
            copy_directory(&source, &cluster.directory().join(node));
        }
        cluster.signal_processes(&nodes, Signal::CONT);
        Self { nodes }
    }

    /// Restarts the nodes with their old stores, and returns their slot files as they were meanwhile.
    fn restore_stores(&self, cluster: &TestCluster) -> Vec<Vec<u8>> {
        cluster.run_dev("kill", &self.nodes);
        for node in &self.nodes {
            let target = cluster.get_data_directory(node).join("raft");
            fs::remove_dir_all(&target).unwrap();
            fs::rename(cluster.directory().join(node), target).unwrap();
        }
        let contents = self.read_slot_files(cluster);
        cluster.run_dev("start", &self.nodes);
        contents
    }

    fn read_slot_files(&self, cluster: &TestCluster) -> Vec<Vec<u8>> {
        (self.nodes.iter())
            .flat_map(|node| read_slot_files(&cluster.get_data_directory(node)))
            .collect()
    }
}

/// Loses the metadata of objects `4..20`, and recovers it.
async fn recover_from_backup(volume_size_option: &str, restarts_gateway: bool) {
    let cluster = start_cluster(&["--nodes=9", "--catalog-shards=2", volume_size_option]).await;
    let client = cluster.create_client(0);
    client.create_upload(BUCKET, "open").await.unwrap();
    let backup = ClusterBackup::create(&cluster);
    put_objects(&cluster, BUCKET, 4..20).await;
    if restarts_gateway {
        cluster.run_dev("kill", &["gateway-0"]);
    }
    let slot_files = backup.restore_stores(&cluster);
    if restarts_gateway {
        cluster.run_dev("up", &[] as &[&str]);
    }

    let mut status = Value::Null;
    wait_until("the status asks for a recovery", async || {
        status = cluster.get_report("status", &[]).await;
        status["notices"][0]["kind"] == "lost_history"
    })
    .await;
    assert_eq!(status["verdict"]["safety"], "unknown");
    assert!(
        status["notices"]
            .to_string()
            .contains("clast cluster recover")
    );
    verify_objects(&cluster, BUCKET, 0..4).await;
    assert_catalog_closed(&cluster).await;
    let overwrite = client.put_object(BUCKET, "4", "other".into()).await;
    assert!(overwrite.is_err_and(|error| error.is_retryable()));
    let empty_overwrite = client.put_object(BUCKET, "5", Bytes::new()).await;
    assert!(empty_overwrite.is_err_and(|error| error.is_retryable()));
    assert!(backup.read_slot_files(&cluster) == slot_files);

    assert!(wait_for_nodes(&cluster).await["lost_history"].is_string());
    let report = run_recovery(&cluster, &["--apply"]);
    assert_eq!(report["object_count"], 20, "{report}");
    assert_eq!(report["aborted_uploads"][0]["key"], "open");
    put_objects(&cluster, BUCKET, 20..24).await;
    verify_objects(&cluster, BUCKET, 0..24).await;
    assert_recovery_refused(&cluster);
}

#[tokio::test]
async fn unknown_volumes_stop_a_restarted_gateway_until_a_recovery() {
    recover_from_backup("--volume-size=1MiB", true).await;
}

#[tokio::test]
async fn unknown_keys_in_a_tail_stop_a_running_gateway_until_a_recovery() {
    recover_from_backup("--volume-size=64MiB", false).await;
}

/// Loses the metadata of one part. The holders of `absent_slots` do not return.
async fn assert_tail_is_kept(node_count_option: &str, absent_slots: &[usize]) {
    let cluster = start_cluster(&[
        node_count_option,
        "--catalog-shards=1",
        "--volume-size=64MiB",
    ])
    .await;
    let client = cluster.create_client(0);
    let upload = client.create_upload(BUCKET, "open").await.unwrap();
    let fetch_volume = async || cluster.get_report::<VolumeReport>("volumes/1", &[]).await;
    let start = fetch_volume().await.committed_length;
    let mut backup = ClusterBackup::create(&cluster);
    (client.upload_part(BUCKET, "open", &upload, 1, generate_long_part()))
        .await
        .unwrap();
    let VolumeReport {
        committed_length: end,
        slots,
        ..
    } = fetch_volume().await;
    cluster.run_dev("kill", &["gateway-0"]);
    for &index in absent_slots {
        cluster.run_dev("kill", &[&slots[index].node]);
        backup.nodes.retain(|node| *node != slots[index].node);
    }
    backup.restore_stores(&cluster);
    cluster.run_dev("start", &["gateway-0"]);

    cluster.wait_until_repaired().await;
    put_objects(&cluster, BUCKET, 4..8).await;
    let mut volume = Value::Null;
    wait_until(
        "the volume is reopened, or all its slots have the tail",
        async || {
            volume = cluster.get_report("volumes/1", &[]).await;
            let report: VolumeReport = serde_json::from_value(volume.clone()).unwrap();
            report.owner.is_some()
                || (!absent_slots.is_empty()
                    && report.committed_length >= end
                    && (0..report.slots.len()).all(|index| {
                        let path = get_slot_path(&cluster, &report, index);
                        path.metadata().is_ok_and(|file| file.len() >= end)
                    }))
        },
    )
    .await;
    assert_eq!(
        volume["unreferenced"],
        json!([{"start": start, "end": end}])
    );
    verify_objects(&cluster, BUCKET, 0..8).await;
}

#[tokio::test]
async fn tail_that_proves_no_lost_history_is_kept_as_unreferenced() {
    assert_tail_is_kept("--nodes=9", &[]).await;
}

#[tokio::test]
async fn tail_is_kept_although_a_slot_was_repaired_without_it() {
    assert_tail_is_kept("--nodes=12", &[8]).await;
}
