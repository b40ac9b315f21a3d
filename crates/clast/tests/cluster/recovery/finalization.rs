//! `clast volume finalize` ends the wait for slot files, and destroys nothing that they could complete.

use clast_gateway::status::VolumeReport;

use super::histories::{RaftBackup, lose_metadata};
use super::returning_holders::{
    OPTIONS, accept_data_loss, remount_volumes, rename_directories, wait_for_verdict,
    wait_until_adopted,
};
use super::*;

async fn finalize_volumes(cluster: &TestCluster, report: &Value) {
    cluster.run_dev("start", &["gateway-0"]);
    let ids = report["unreconciled_volumes"].as_array().unwrap();
    assert!(!ids.is_empty(), "{report}");
    for id in ids.iter().map(Value::to_string) {
        let command = ["volume", "finalize", &id, "--accept-data-loss"];
        wait_until("the volume is finalized", async || {
            cluster.try_command(&command).status.success()
        })
        .await;
    }
}

/// Waits until every undecodable range is marked, and requests their release.
async fn release_marked_ranges(cluster: &TestCluster) {
    wait_until("every undecodable range is marked", async || {
        let volumes: Vec<VolumeReport> = cluster.get_report("volumes", &[]).await;
        volumes.iter().all(|volume| volume.undecodable.is_empty())
    })
    .await;
    wait_until("the release succeeds", async || {
        let output = cluster.try_command(&["volume", "release-unreferenced", "--all"]);
        output.status.success()
    })
    .await;
}

/// Returns a cluster and its nodes, the first three of which cannot decode a manifest copy.
async fn start_with_layout(layout: &str) -> (TestCluster, Vec<String>) {
    let cluster = start_cluster(&[&OPTIONS[..], &["--layout", layout]].concat()).await;
    let mut nodes = cluster.load_cluster_file().nodes;
    if layout == "grid" {
        // Nodes of three sites could have the unit rows of all three symbols of a copy.
        nodes.sort_by_key(|node| node.site.clone());
    }
    (cluster, nodes.into_iter().map(|node| node.name).collect())
}

#[tokio::test]
async fn holders_that_register_after_a_finalization_and_a_release_bring_their_keys_back() {
    verify_late_registration("groups").await;
    verify_late_registration("grid").await;
}

async fn verify_late_registration(layout: &str) {
    let (cluster, nodes) = start_with_layout(layout).await;
    lose_metadata(&cluster, &["identity.toml", "history"]);
    let report = accept_data_loss(&cluster, &nodes[..3]).await;
    assert_eq!(report["object_count"], 0);
    finalize_volumes(&cluster, &report).await;
    release_marked_ranges(&cluster).await;

    cluster.run_dev("start", &nodes[3..]);
    wait_until_adopted(&cluster, BUCKET, 0..4).await;
    wait_until("no volume is finalized", async || {
        let volumes: Vec<VolumeReport> = cluster.get_report("volumes", &[]).await;
        volumes.iter().all(|volume| !volume.is_finalized)
    })
    .await;
}

#[tokio::test]
async fn disks_that_return_after_their_slots_were_replaced_bring_their_keys_back() {
    verify_late_disks("groups").await;
    verify_late_disks("grid").await;
}

async fn verify_late_disks(layout: &str) {
    let (cluster, nodes) = start_with_layout(layout).await;
    lose_metadata(&cluster, &["identity.toml", "history"]);
    rename_directories(&cluster, &nodes[3..], "volumes", "unmounted");
    let report = accept_data_loss(&cluster, &nodes).await;
    finalize_volumes(&cluster, &report).await;
    release_marked_ranges(&cluster).await;
    cluster.wait_until_repaired().await;
    wait_for_verdict(&cluster, "safe").await;
    cluster.run_command(&["bucket", "create", BUCKET]);
    put_objects(&cluster, BUCKET, 4..8).await;

    remount_volumes(&cluster, &nodes[3..]);
    wait_until_adopted(&cluster, BUCKET, 0..8).await;
}

#[cfg(feature = "fault-injection")]
#[tokio::test]
async fn finalization_gives_up_no_file_whose_audit_gets_no_answer() {
    let cluster = start_cluster(&OPTIONS).await;
    let nodes = list_running_nodes(&cluster);
    lose_metadata(&cluster, &["identity.toml", "history"]);
    rename_directories(&cluster, &nodes[3..], "volumes", "unmounted");
    let report = accept_data_loss(&cluster, &nodes).await;
    for node in &nodes[3..] {
        cluster.set_fault(node, "refuse_audits", true);
    }
    remount_volumes(&cluster, &nodes[3..]);
    finalize_volumes(&cluster, &report).await;
    release_marked_ranges(&cluster).await;

    for node in &nodes[3..] {
        cluster.clear_fault(node, "refuse_audits");
    }
    wait_until_adopted(&cluster, BUCKET, 0..4).await;
}

#[tokio::test]
async fn destroyed_holders_of_a_finalized_volume_can_be_removed() {
    let layout = [
        "--nodes=18",
        "--volume-size=64MiB",
        "--max-active-volumes=1",
    ];
    let delays = ["--site-outage-delay=1s"];
    let cluster = start_cluster(&[&OPTIONS[..], &layout, &delays].concat()).await;
    cluster.disable_rebalancing();
    let holders = cluster.get_holders(BUCKET, "0").await;
    let status: Value = cluster.get_report("status", &[]).await;
    let survivor = status["raft_groups"][0]["leader"].as_str().unwrap();
    let destroyed = Vec::from_iter(holders.chunks(3).flat_map(|group| {
        let others = group.iter().filter(|name| *name != survivor);
        others.take(2).cloned()
    }));
    let mut nodes = list_running_nodes(&cluster);
    nodes.retain(|node| !destroyed.contains(node));
    let backup = RaftBackup::create(&cluster, survivor);
    backup.restore_as_only_survivor(&cluster, "");
    cluster.run_dev("kill", &["--all"]);
    delete_replicas(&cluster, &nodes, "catalog");
    let report = accept_data_loss(&cluster, &nodes).await;
    finalize_volumes(&cluster, &report).await;
    release_marked_ranges(&cluster).await;

    let names = destroyed.iter().map(String::as_str);
    cluster.run_command(&Vec::from_iter(
        ["cluster", "remove", "--wait"].into_iter().chain(names),
    ));
    wait_for_verdict(&cluster, "safe").await;
    let volumes: Vec<VolumeReport> = cluster.get_report("volumes", &[]).await;
    let finalized = volumes.iter().find(|volume| volume.is_finalized).unwrap();
    assert!(
        !finalized.unreferenced.is_empty()
            && finalized
                .slots
                .iter()
                .all(|slot| nodes.contains(&slot.node))
    );
}
