//! Metadata disks that run out of space, and moves between them.

use std::fs;
use std::path::Path;
use std::process::Command;

use bytes::Bytes;
use clast_gateway::status::StatusReport;
use clast_harness::{TestCluster, wait_until};

use crate::PROGRAM;
use crate::restarts::copy_directory;

const BUCKET: &str = "archive";

fn start_cluster() -> TestCluster {
    TestCluster::start_small(
        PROGRAM,
        &["--nodes=9", "--gateways=1", "--catalog-shards=1"],
    )
}

/// Starts the node `name`, which may exit at once.
pub fn start_node(cluster: &TestCluster, name: &str, metadata_directory: Option<&Path>) {
    Command::new(cluster.program())
        .args(["dev", "start", name, "--dir"])
        .arg(cluster.directory())
        .envs(metadata_directory.map(|path| ("CLAST_METADATA_DIRECTORY", path)))
        .output()
        .unwrap();
}

async fn store_key(cluster: &TestCluster, key: &str) {
    let client = cluster.create_client(0);
    wait_until(&format!("key {key} is stored"), async || {
        let _ = client.create_bucket(BUCKET).await;
        client.put_object(BUCKET, key, "x".into()).await.is_ok()
    })
    .await;
}

#[tokio::test]
async fn voters_resume_after_their_watermarks_lacked_space() {
    const FAULT: &str = "watermark_lacks_space";
    let cluster = start_cluster();
    store_key(&cluster, "before").await;
    let nodes = Vec::from_iter((0..9).map(|index| format!("node-{index}")));
    for name in &nodes {
        cluster.set_fault(name, FAULT, true);
    }
    let clear_faults = async {
        wait_until("a majority has failed a write", async || {
            let has_failed = |name: &&String| !cluster.read_events::<()>(name, FAULT).is_empty();
            nodes.iter().filter(has_failed).count() > nodes.len() / 2
        })
        .await;
        for name in &nodes {
            cluster.clear_fault(name, FAULT);
        }
    };
    let write_keys = async {
        for index in 0.. {
            store_key(&cluster, &format!("during/{index}")).await;
        }
    };
    tokio::select! {
        () = clear_faults => {}
        () = write_keys => {}
    }
    store_key(&cluster, "after").await;
}

#[tokio::test]
async fn a_node_with_two_stores_names_both_and_starts_once_one_is_removed() {
    const NODE: &str = "node-8";
    let cluster = start_cluster();
    store_key(&cluster, "before").await;
    cluster.run_dev("kill", &[NODE]);
    let ssd_directory = cluster.directory().join("ssd");
    let [copy, original] =
        [ssd_directory.clone(), cluster.get_data_directory(NODE)].map(|path| path.join("raft"));
    fs::create_dir(&ssd_directory).unwrap();
    copy_directory(&original, &copy);

    start_node(&cluster, NODE, Some(&ssd_directory));
    let log_path = cluster.directory().join(format!("logs/{NODE}.log"));
    let expected = format!(
        "found two metadata stores, {} and {}",
        copy.display(),
        original.display()
    );
    wait_until("the node refuses to start", async || {
        fs::read_to_string(&log_path).unwrap().contains(&expected)
    })
    .await;
    assert!(original.join("replicas").exists());

    fs::remove_dir_all(&copy).unwrap();
    wait_until("the node has moved its store", async || {
        start_node(&cluster, NODE, Some(&ssd_directory));
        copy.join("replicas").exists() && !original.exists()
    })
    .await;
    // A write needs every node.
    store_key(&cluster, "after").await;
}

#[tokio::test]
async fn full_voters_refuse_writes_serve_reads_and_are_replaced_by_new_nodes() {
    let cluster = start_cluster();
    let client = cluster.create_client(0);
    let mut key_count = 0;
    let mut put_key = async || {
        key_count += 1;
        (client.put_object(BUCKET, &key_count.to_string(), Bytes::from("x"))).await
    };
    store_key(&cluster, "first").await;

    let full_nodes = Vec::from_iter((0..9).map(|index| format!("node-{index}")));
    for name in &full_nodes {
        cluster.set_fault(name, "metadata_free_size", 0);
    }
    wait_until("a write is refused with the cause", async || {
        (put_key().await).is_err_and(|error| error.to_string().contains("are full; add nodes"))
    })
    .await;
    wait_until(
        "status names the full disks, and keys are listed",
        async || {
            let status: StatusReport = cluster.get_report("status", &[]).await;
            let listing = client.list_objects(BUCKET, "").await;
            (status.raft_groups.iter()).all(|group| group.damaged_replicas.keys().eq(&full_nodes))
                && listing.is_ok_and(|keys| !keys.is_empty())
        },
    )
    .await;

    for site in ["site-0", "site-1", "site-2"] {
        cluster.run_dev("add", &["--site", site, "--count=2"]);
    }
    wait_until("writes continue", async || put_key().await.is_ok()).await;
}
