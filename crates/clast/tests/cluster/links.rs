//! Requests over links that have failed or are slow, while every process is healthy.

use clast_client::Request;
use clast_gateway::status::StatusReport;
use clast_harness::{TestCluster, wait_until};
use clast_load::Content;
use futures::future::join_all;
use http::Method;
use serde_json::json;

const BUCKET: &str = "links";

#[tokio::test]
async fn a_gateway_that_cannot_reach_the_leaders_uses_their_followers() {
    // A site must have three other nodes even if it has both leaders.
    let cluster = TestCluster::start_small(crate::PROGRAM, &["--catalog-shards=1", "--nodes=15"]);
    let (client, other_client) = (cluster.create_client(0), cluster.create_client(1));
    client.create_bucket(BUCKET).await.unwrap();
    let list_leaders = async || {
        let status: StatusReport = other_client.get_report("status", &[]).await.unwrap();
        Vec::from_iter(
            status
                .raft_groups
                .into_iter()
                .flat_map(|group| group.leader),
        )
    };
    let leaders = list_leaders().await;
    assert_eq!(leaders.len(), 2);
    for leader in &leaders {
        let rules = json!([{"senders": ["gateway-0"], "is_blocked": true}]);
        cluster.set_fault(leader, "network", rules);
    }
    // A node reloads its faults every 20 ms.
    tokio::time::sleep(std::time::Duration::from_millis(50)).await;

    let bytes = Content::new(1).generate_bytes(1000);
    wait_until("the gateway stores a file", async || {
        (client.put_object(BUCKET, "key", bytes.clone()).await).is_ok()
    })
    .await;
    assert_eq!(other_client.get_object(BUCKET, "key").await.unwrap(), bytes);
    wait_until("the gateway reports the leaders", async || {
        let status = client.get_report::<StatusReport>("status", &[]).await;
        status.is_ok_and(|status| {
            status
                .raft_groups
                .iter()
                .all(|group| group.leader.is_some())
        })
    })
    .await;
}

#[tokio::test]
async fn a_leader_whose_long_frames_are_lost_is_replaced() {
    let cluster = TestCluster::start_small(crate::PROGRAM, &["--catalog-shards=1", "--nodes=9"]);
    let find_leader = async || {
        let client = cluster.create_client(0);
        let status: StatusReport = client.get_report("status", &[]).await.ok()?;
        status.raft_groups[0].leader.clone()
    };
    let leader = find_leader().await.expect("`cluster` has no leader");
    for node in cluster.load_cluster_file().nodes {
        let rules = json!([{"senders": [leader], "max_frame_length": 1500}]);
        cluster.set_fault(&node.name, "network", rules);
    }
    let replacement = wait_until("another node leads `cluster`", async || {
        find_leader().await.is_some_and(|name| name != leader)
    });
    let result = tokio::time::timeout(std::time::Duration::from_secs(40), replacement).await;
    assert!(result.is_ok(), "{leader} still leads");
}

#[tokio::test]
async fn a_download_over_slow_links_outlasts_the_fetch_timeout() {
    /// Of all downloads together. Each holder of a unit row sends a quarter at [`BYTES_PER_SECOND`], which takes 13 s.
    const SIZE: usize = 26 << 20;
    const BYTES_PER_SECOND: usize = 512 << 10;
    const DOWNLOAD_COUNT: usize = 13;
    let cluster = TestCluster::start_small(crate::PROGRAM, &["--cache-size=0", "--nodes=9"]);
    let client = cluster.create_client(0);
    client.create_bucket(BUCKET).await.unwrap();
    let bytes = Content::new(1).generate_bytes((SIZE / DOWNLOAD_COUNT) as _);
    client
        .put_object(BUCKET, "key", bytes.clone())
        .await
        .unwrap();
    let nodes = cluster.load_cluster_file().nodes.into_iter();
    let names = Vec::from_iter(nodes.map(|node| node.name));
    let rules = json!([{"senders": names, "bytes_per_second": BYTES_PER_SECOND}]);
    cluster.set_fault("gateway-0", "network", rules);
    tokio::time::sleep(std::time::Duration::from_millis(50)).await;

    let download = async |_| {
        let request = Request::for_object(Method::GET, BUCKET, "key");
        client.send_request(&request).await
    };
    for response in join_all((0..DOWNLOAD_COUNT).map(download)).await {
        assert!(*response.unwrap().body() == bytes);
    }
}
