//! The Raft groups of the default profile, on real processes.

use std::collections::BTreeSet;

use clast_harness::{TestCluster, wait_until};
use clast_load::Content;
use serde::Deserialize;

use crate::PROGRAM;

const BUCKET: &str = "archive";
const VOTER_COUNT: usize = 23;
const TOLERANCE: usize = 10;
/// Enough keys to reach both catalog shards.
const KEYS_PER_ROUND: usize = 8;

#[derive(Deserialize)]
struct Status {
    raft_groups: Vec<Group>,
}

#[derive(Deserialize)]
struct Group {
    leader: Option<String>,
    voters: BTreeSet<String>,
}

/// Waits until every group has a leader and a full set of voters, none of them in `dead_nodes`.
async fn wait_for_groups(cluster: &TestCluster, dead_nodes: &BTreeSet<String>) -> Vec<Group> {
    let mut groups = Vec::new();
    wait_until("every group has a leader and live voters", async || {
        groups = cluster
            .get_report::<Status>("status", &[])
            .await
            .raft_groups;
        groups.iter().all(|group| {
            group.leader.is_some() && group.voters.difference(dead_nodes).count() == VOTER_COUNT
        })
    })
    .await;
    assert!(groups.len() > 1, "the status lists no catalog shard");
    groups
}

/// Writes the keys of `round`, then checks that the catalog lists the keys of all rounds so far.
async fn write_and_list_keys(cluster: &TestCluster, round: usize) {
    let client = cluster.create_client(0);
    for index in 0..KEYS_PER_ROUND {
        let (key, body) = (
            format!("{round}/{index}"),
            Content::new(1).generate_bytes(100),
        );
        wait_until(&format!("{key} is stored"), async || {
            client.put_object(BUCKET, &key, body.clone()).await.is_ok()
        })
        .await;
    }
    let objects = client.list_objects(BUCKET, "").await.unwrap();
    assert_eq!(objects.len(), (round + 1) * KEYS_PER_ROUND);
}

#[tokio::test]
async fn groups_replace_ten_dead_voters_and_survive_a_full_crash() {
    let cluster = TestCluster::start(PROGRAM, &[]);
    cluster.run_command(&["bucket", "create", BUCKET]);
    write_and_list_keys(&cluster, 0).await;

    let groups = wait_for_groups(&cluster, &BTreeSet::new()).await;
    let mut victims: BTreeSet<_> = groups
        .iter()
        .filter_map(|group| group.leader.clone())
        .collect();
    let other_voters: Vec<_> = groups[0]
        .voters
        .difference(&victims)
        .take(TOLERANCE - victims.len())
        .cloned()
        .collect();
    victims.extend(other_voters);
    cluster.run_dev("kill", &Vec::from_iter(&victims));
    write_and_list_keys(&cluster, 1).await;
    wait_for_groups(&cluster, &victims).await;

    // The victims return too, with replicas of memberships that are now obsolete.
    cluster.run_dev("kill", &["--all"]);
    cluster.run_dev("up", &[] as &[&str]);
    write_and_list_keys(&cluster, 2).await;
}

#[tokio::test]
async fn a_node_whose_replicas_cannot_be_opened_starts_and_rebuilds_them() {
    let cluster = TestCluster::start(
        PROGRAM,
        &["--profile", "small", "--nodes", "9", "--sites", "3"],
    );
    cluster.run_command(&["bucket", "create", BUCKET]);
    write_and_list_keys(&cluster, 0).await;
    cluster.run_dev("kill", &["node-8"]);
    let directory = cluster.get_data_directory("node-8").join("raft");
    let entries = directory.join("replicas").read_dir().unwrap();
    let replicas: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
    for replica in &replicas {
        std::fs::write(replica.join("store/keyspaces/0/current"), [0; 25]).unwrap();
    }
    std::fs::write(directory.join("owner"), [0; 40]).unwrap();

    cluster.run_dev("start", &["node-8"]);
    // A node listens before it opens its replicas.
    wait_until("the damaged replicas are moved", async || {
        replicas.iter().all(|replica| !replica.exists())
    })
    .await;
    // A write needs every node.
    write_and_list_keys(&cluster, 1).await;
    let count_entries = |name| directory.join(name).read_dir().unwrap().count();
    wait_until("every group is whole", async || {
        count_entries("damaged") == 0
    })
    .await;
    assert_eq!(count_entries("replicas"), replicas.len());
}
