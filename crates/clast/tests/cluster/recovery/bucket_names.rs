//! Buckets whose names are older than the rules for new ones.

use clast_harness::{TestCluster, wait_until};
use clast_metadata::MetadataClient;
use clast_raft::RaftClient;
use serde_json::json;

use super::{
    delete_replicas, list_running_nodes, put_objects, run_recovery, verify_objects, wait_for_nodes,
};
use crate::certificates::{create_rpc_client, get_node_address, load_bundle};
use crate::cli::assert_failure;

const BUCKET: &str = "foo-.bar";

/// Proposes the command that a gateway without the rules would propose.
async fn create_unchecked_bucket(cluster: &TestCluster) {
    let raft = RaftClient::new(
        create_rpc_client(cluster, "gateway-0"),
        &load_bundle(cluster, "gateway-0"),
        vec![get_node_address(cluster, "node-0")],
        None,
    );
    let metadata = MetadataClient::new(raft);
    wait_until("the bucket exists", async || {
        metadata.create_bucket(BUCKET).await.is_ok()
    })
    .await;
}

#[tokio::test]
async fn existing_bucket_with_an_invalid_name_stays_usable_through_a_recovery() {
    let options = ["--nodes=9", "--gateways=1", "--catalog-shards=1"];
    let cluster = TestCluster::start_small(crate::PROGRAM, &options);
    let creation = ["bucket", "create", BUCKET];
    assert_failure(
        &cluster.try_command(&creation),
        &["must not contain \"-.\""],
    );
    create_unchecked_bucket(&cluster).await;
    put_objects(&cluster, BUCKET, 0..1).await;

    let nodes = list_running_nodes(&cluster);
    cluster.run_dev("kill", &["--all"]);
    delete_replicas(&cluster, &nodes, "cluster");
    cluster.run_dev("start", &nodes);
    wait_for_nodes(&cluster).await;
    let report = run_recovery(&cluster, &["--apply"]);
    assert_eq!(report["waveform_marks"], json!({BUCKET: "unknown"}));

    cluster.run_dev("start", &["gateway-0"]);
    put_objects(&cluster, BUCKET, 1..2).await;
    verify_objects(&cluster, BUCKET, 0..2).await;
    cluster.run_command(&creation);
}
