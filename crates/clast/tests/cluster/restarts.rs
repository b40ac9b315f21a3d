//! Nodes that restart with their data, with an old copy of it, or with none, and duplicate processes.

use std::fs;
use std::path::Path;
use std::process::Command;

use bytes::Bytes;
use clast_gateway::status::{SlotStatus, VolumeReport};
use clast_harness::process::{Signal, send_signal};
use clast_harness::{TestCluster, wait_until};
use clast_load::Content;
use serde_json::Value;

const BUCKET: &str = "restarts";
const NODE: &str = "node-3";
const SLOT_HEADER_LENGTH: usize = 4096;

/// Starts a cluster and stores object 0. Every node holds a slot of every volume, and none is
/// replaced for being down.
async fn start_cluster() -> TestCluster {
    let options = [
        "--nodes=9",
        "--gateways=1",
        "--repair-delay=1h",
        "--site-outage-delay=1h",
    ];
    let cluster = TestCluster::start_small(crate::PROGRAM, &options);
    cluster
        .create_client(0)
        .create_bucket(BUCKET)
        .await
        .unwrap();
    put_object(&cluster, 0).await;
    cluster
}

fn generate_content(index: u64) -> Bytes {
    Content::new(index).generate_bytes(3_000_000)
}

async fn put_object(cluster: &TestCluster, index: u64) {
    let (client, key) = (cluster.create_client(0), index.to_string());
    wait_until("the gateway accepts a write", async || {
        client
            .put_object(BUCKET, &key, generate_content(index))
            .await
            .is_ok()
    })
    .await;
}

async fn assert_readable(cluster: &TestCluster, index: u64) {
    let (client, key) = (cluster.create_client(0), index.to_string());
    assert!(client.get_object(BUCKET, &key).await.unwrap() == generate_content(index));
}

async fn get_restored_bytes(cluster: &TestCluster) -> u64 {
    let status: Value = cluster.get_report("status", &[]).await;
    status["repair"]["restored_bytes"].as_u64().unwrap()
}

pub fn copy_directory(source: &Path, destination: &Path) {
    let status = Command::new("cp")
        .arg("-R")
        .args([source, destination])
        .status();
    assert!(status.unwrap().success());
}

/// Returns the records of each nonempty slot file of a data directory.
pub fn read_slot_files(directory: &Path) -> Vec<Vec<u8>> {
    fs::read_dir(directory.join("volumes"))
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .filter(|path| path.extension() == Some("slot".as_ref()))
        .map(|path| fs::read(path).unwrap())
        .filter(|file| file.len() > SLOT_HEADER_LENGTH)
        .map(|mut file| file.split_off(SLOT_HEADER_LENGTH))
        .collect()
}

#[tokio::test]
async fn a_node_costs_no_repair_with_its_data_and_is_refilled_without() {
    let cluster = start_cluster().await;
    let directory = cluster.get_data_directory(NODE);

    cluster.run_dev("kill", &[NODE]);
    wait_until_node_is_down(&cluster).await;
    cluster.run_dev("start", &[NODE]);
    cluster.wait_until_repaired().await;
    assert_eq!(get_restored_bytes(&cluster).await, 0);
    assert_readable(&cluster, 0).await;

    cluster.run_dev("kill", &[NODE]);
    let lost_length = read_slot_files(&directory).concat().len();
    fs::remove_dir_all(&directory).unwrap();
    cluster.run_dev("start", &[NODE]);
    wait_until_restored(&cluster, lost_length).await;
    assert_readable(&cluster, 0).await;
}

#[tokio::test]
async fn a_node_with_an_old_disk_has_exactly_its_outdated_slots_refilled() {
    let cluster = start_cluster().await;
    let directory = cluster.get_data_directory(NODE);
    let old_directory = cluster.directory().join("old-disk");
    cluster.run_dev("kill", &[NODE]);
    wait_until_node_is_down(&cluster).await;
    copy_directory(&directory, &old_directory);
    cluster.run_dev("start", &[NODE]);
    cluster.wait_until_repaired().await;

    put_object(&cluster, 1).await;

    cluster.run_dev("kill", &[NODE]);
    let old_files = read_slot_files(&old_directory);
    let mut changed_files = read_slot_files(&directory);
    changed_files.retain(|file| !old_files.contains(file));
    let outdated_length = changed_files.concat().len();
    fs::remove_dir_all(&directory).unwrap();
    fs::rename(&old_directory, &directory).unwrap();
    cluster.run_dev("start", &[NODE]);
    wait_until_restored(&cluster, outdated_length).await;
    for index in 0..2 {
        assert_readable(&cluster, index).await;
    }
}

#[tokio::test]
async fn slot_files_that_return_after_being_reported_lost_are_read_and_repaired() {
    let cluster = start_cluster().await;
    // The other three nodes hold less than one chunk's rank.
    for (source, destination) in [("volumes", "unmounted"), ("unmounted", "volumes")] {
        let nodes = Vec::from_iter((0..6).map(|index| format!("node-{index}")));
        cluster.run_dev("kill", &nodes);
        for node in &nodes {
            let directory = cluster.get_data_directory(node);
            fs::create_dir_all(directory.join(destination)).unwrap();
            for entry in fs::read_dir(directory.join(source)).unwrap() {
                let entry = entry.unwrap();
                fs::rename(
                    entry.path(),
                    directory.join(destination).join(entry.file_name()),
                )
                .unwrap();
            }
        }
        cluster.run_dev("start", &nodes);
        if destination == "unmounted" {
            wait_until(
                "a volume has lost more slots than it tolerates",
                async || {
                    let volumes: Vec<VolumeReport> = cluster.get_report("volumes", &[]).await;
                    volumes.iter().any(|volume| {
                        let lost_slots = volume
                            .slots
                            .iter()
                            .filter(|slot| slot.state == SlotStatus::Lost);
                        volume.committed_length > 0 && lost_slots.count() >= 4
                    })
                },
            )
            .await;
            assert!(
                cluster
                    .create_client(0)
                    .get_object(BUCKET, "0")
                    .await
                    .is_err()
            );
        }
    }
    cluster.wait_until_repaired().await;
    cluster.run_dev("kill", &["node-6", "node-7", "node-8"]);
    assert_readable(&cluster, 0).await;
}

#[tokio::test]
async fn a_second_process_on_a_data_directory_is_refused() {
    let cluster = start_cluster().await;
    let config_path = cluster.directory().join(format!("config/{NODE}.toml"));
    let output = cluster.try_command(&["node", "--config", &config_path.to_string_lossy()]);
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success());
    assert!(message.contains("another process is using it"), "{message}");
    assert_readable(&cluster, 0).await;
}

#[tokio::test]
async fn a_superseded_gateway_exits_with_the_status_that_systemd_does_not_restart() {
    let cluster = start_cluster().await;
    cluster.run_dev("kill", &["gateway-0"]);
    let start_gateway = |options: &[&str]| {
        tokio::process::Command::new(cluster.program())
            .args(["gateway", "--config", "config/gateway-0.toml"])
            .args(options)
            .current_dir(cluster.directory())
            .kill_on_drop(true)
            .spawn()
            .unwrap()
    };
    let mut gateway = start_gateway(&[]);
    let client = cluster.create_client(0);
    wait_until("the gateway serves", async || {
        client.list_buckets().await.is_ok()
    })
    .await;
    // Only a gateway that does not renew its lease can be replaced.
    let pid = gateway.id().unwrap() as i32;
    send_signal(pid, Signal::STOP).unwrap();
    let _replacement = start_gateway(&[
        "--listen=127.0.0.1:0",
        "--admin-listen=127.0.0.1:0",
        "--peer-cache=replacement",
    ]);
    wait_until("the replacement has recorded its session", async || {
        fs::metadata(cluster.directory().join("replacement.lock")).is_ok_and(|file| file.len() > 0)
    })
    .await;
    send_signal(pid, Signal::CONT).unwrap();
    wait_until("the first gateway exits", async || {
        gateway.try_wait().unwrap().is_some()
    })
    .await;
    let status = gateway.wait().await.unwrap().code().unwrap();
    let unit = include_str!("../../../../deploy/systemd/clast-gateway.service");
    assert!(
        unit.contains(&format!("RestartPreventExitStatus={status}\n")),
        "{status}"
    );
}

async fn wait_until_node_is_down(cluster: &TestCluster) {
    wait_until("the holder counts as down", async || {
        cluster.get_report::<Value>("status", &[]).await["nodes_down"] == 1
    })
    .await;
}

async fn wait_until_restored(cluster: &TestCluster, length: usize) {
    assert_ne!(length, 0);
    wait_until(&format!("{length} bytes are restored"), async || {
        get_restored_bytes(cluster).await >= length as u64
    })
    .await;
    cluster.wait_until_repaired().await;
    assert_eq!(get_restored_bytes(cluster).await, length as u64);
}
