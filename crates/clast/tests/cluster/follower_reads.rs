//! Reads of files whose manifest a follower in the gateway's site supplies.

use bytes::Bytes;
use clast_client::Client;
use clast_gateway::status::StatusReport;
use clast_harness::{TestCluster, wait_until};
use http::StatusCode;
use rustix::process::Signal;
use serde_json::json;

const BUCKET: &str = "followers";
const CONTENT: Bytes = Bytes::from_static(b"content");

/// A cluster whose `reader` is a gateway in a site without the leader of the only shard.
struct Fixture {
    cluster: TestCluster,
    reader: Client,
    writer: Client,
    /// The shard's voters in the site of `reader`.
    followers: Vec<String>,
    remote_nodes: Vec<String>,
}

impl Fixture {
    /// Stores `keys`, none of which `reader` has cached.
    async fn start(keys: &[&str]) -> Self {
        let cluster = TestCluster::start_small(crate::PROGRAM, &["--catalog-shards=1"]);
        let file = cluster.load_cluster_file();
        let status: StatusReport = cluster.get_report("status", &[]).await;
        let shard = &status.raft_groups[1];
        let leader = (file.nodes.iter()).find(|node| Some(&node.name) == shard.leader.as_ref());
        let index = usize::from(file.gateways[0].site == leader.unwrap().site);
        let (local, remote): (Vec<_>, Vec<_>) =
            (file.nodes.iter()).partition(|node| node.site == file.gateways[index].site);
        let mut followers = Vec::from_iter(local.into_iter().map(|node| node.name.clone()));
        followers.retain(|name| shard.voters.contains(name));
        let (reader, writer) = (
            cluster.create_client(index),
            cluster.create_client(1 - index),
        );
        writer.create_bucket(BUCKET).await.unwrap();
        for key in keys {
            writer.put_object(BUCKET, key, CONTENT).await.unwrap();
        }
        Self {
            cluster,
            reader,
            writer,
            followers,
            remote_nodes: remote.into_iter().map(|node| node.name.clone()).collect(),
        }
    }

    /// Waits until `reader` reads `key` although only the last of `followers` answers a query for it.
    async fn wait_for_follower_read(&self, key: &str) {
        let other_followers = &self.followers[..self.followers.len() - 1];
        let failing_nodes = [other_followers, &self.remote_nodes].concat();
        for node in &failing_nodes {
            self.cluster.set_fault(node, "fail_queries_containing", key);
        }
        wait_until("the remote nodes fail queries for the key", async || {
            let result = self
                .reader
                .get_object(BUCKET, &format!("{key}-absent"))
                .await;
            result.unwrap_err().is_retryable()
        })
        .await;
        wait_until("a follower supplies the manifest", async || {
            (self.reader.get_object(BUCKET, key).await).is_ok_and(|bytes| bytes == CONTENT)
        })
        .await;
        for node in &failing_nodes {
            self.cluster.clear_fault(node, "fail_queries_containing");
        }
    }

    async fn get_failure_status(&self, key: &str) -> Option<StatusCode> {
        let result = self.reader.get_object(BUCKET, key).await;
        result.unwrap_err().status()
    }
}

#[tokio::test]
async fn lagging_followers_neither_hide_a_new_file_nor_serve_a_withdrawn_one() {
    let fixture = Fixture::start(&["withdrawn", "replicated"]).await;
    fixture.wait_for_follower_read("replicated").await;
    // Isolating them from more nodes could take the quorum from a leader of `cluster` among them.
    let status: StatusReport = fixture.cluster.get_report("status", &[]).await;
    let leader = status.raft_groups[1].leader.as_ref().unwrap();
    let rules = json!([{"senders": [leader], "is_blocked": true}]);
    for follower in &fixture.followers {
        fixture.cluster.set_fault(follower, "network", &rules);
    }
    // A node reloads its faults every 20 ms.
    tokio::time::sleep(std::time::Duration::from_millis(50)).await;

    // These followers answer from their old state for 5 s.
    let Fixture { reader, writer, .. } = &fixture;
    writer.put_object(BUCKET, "new", CONTENT).await.unwrap();
    assert_eq!(reader.get_object(BUCKET, "new").await.unwrap(), CONTENT);
    let url = format!("s3://{BUCKET}/withdrawn");
    (fixture.cluster).run_command(&["withdraw", &url, "--reason", "test"]);
    for (key, expected_status) in [
        ("withdrawn", StatusCode::FORBIDDEN),
        ("absent", StatusCode::NOT_FOUND),
    ] {
        assert_eq!(fixture.get_failure_status(key).await, Some(expected_status));
    }
}

#[tokio::test]
async fn a_read_uses_the_leader_while_the_followers_hang() {
    let keys = ["0", "1", "2", "3"];
    let fixture = Fixture::start(&keys).await;
    (fixture.cluster).signal_processes(&fixture.followers, Signal::STOP);
    for key in keys {
        let size = fixture.reader.get_object_size(BUCKET, key).await.unwrap();
        assert_eq!(size, Some(CONTENT.len() as u64));
    }
    (fixture.cluster).signal_processes(&fixture.followers, Signal::CONT);
}
