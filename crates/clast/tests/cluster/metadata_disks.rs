//! Metadata disks that run out of space.

use bytes::Bytes;
use clast_gateway::status::StatusReport;
use clast_harness::{TestCluster, wait_until};

use crate::PROGRAM;

const BUCKET: &str = "archive";

#[tokio::test]
async fn full_voters_refuse_writes_serve_reads_and_hand_their_seats_to_new_nodes() {
    let options = ["--nodes=9", "--gateways=1", "--catalog-shards=1"];
    let cluster = TestCluster::start_small(PROGRAM, &options);
    let client = cluster.create_client(0);
    let mut key_count = 0;
    let mut put_key = async || {
        key_count += 1;
        (client.put_object(BUCKET, &key_count.to_string(), Bytes::from("x"))).await
    };
    wait_until("a key is stored", async || {
        let _ = client.create_bucket(BUCKET).await;
        put_key().await.is_ok()
    })
    .await;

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
