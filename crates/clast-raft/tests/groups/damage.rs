//! Damaged and divergent replicas are rebuilt, and the group keeps its data and its quorum.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use clast_raft::GroupId;
use futures::future::join_all;
use rand::{Rng, SeedableRng};

use crate::cluster::{CATALOG, Cluster, VOTER_COUNT, list_paths, wait_until};

/// These values exceed one memtable.
const LARGE_VALUE_COUNT: u64 = 20;

fn build_large_value(index: u64) -> Vec<u8> {
    let mut value = vec![0; 500_000];
    rand_chacha::ChaCha8Rng::seed_from_u64(index).fill(&mut value[..]);
    value
}

async fn write_large_values(cluster: &Cluster) {
    for index in 0..LARGE_VALUE_COUNT {
        cluster
            .put_value(CATALOG, &format!("key-{index}"), &build_large_value(index))
            .await;
    }
}

async fn assert_large_values(cluster: &Cluster) {
    for index in 0..LARGE_VALUE_COUNT {
        cluster
            .assert_value(CATALOG, &format!("key-{index}"), &build_large_value(index))
            .await;
    }
}

fn flip_bit(path: &Path, offset: u64) {
    let file = File::options().read(true).write(true).open(path).unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
}

/// Flips a bit of the magic number that ends the second batch, where fjall would truncate the journal.
fn damage_journal(replica: &Path) {
    let path = replica.join("store/0.jnl");
    let bytes = fs::read(&path).unwrap();
    let mut offsets = (0..bytes.len()).filter(|&offset| bytes[offset..].starts_with(b"FJL\x03"));
    flip_bit(&path, offsets.nth(1).unwrap() as u64);
}

/// Flips a bit in a state table of each of `nodes`, in a different block on each, and not in the
/// first, which a replica reads when it is opened.
async fn damage_tables(cluster: &Cluster, nodes: &[usize]) {
    write_large_values(cluster).await;
    for &node in nodes {
        let tables = cluster
            .find_replica(node, CATALOG)
            .join("store/keyspaces/2/tables");
        let is_complete = |path: &PathBuf| path.metadata().unwrap().len() > 8_000_000;
        let table = wait_until("the state is flushed", async || {
            list_paths(&tables).into_iter().find(is_complete)
        });
        flip_bit(&table.await, 1_100_000 + 700_000 * node as u64);
    }
}

/// Returns the leader and four other voters, which are a majority.
async fn select_majority(cluster: &Cluster) -> Vec<usize> {
    let (leader, _) = cluster.wait_for_voters(CATALOG, |_| true).await;
    (0..5)
        .map(|offset| (leader + offset) % VOTER_COUNT)
        .collect()
}

fn list_replicas(cluster: &Cluster) -> Vec<PathBuf> {
    (0..VOTER_COUNT)
        .map(|node| cluster.find_replica(node, CATALOG))
        .collect()
}

/// Waits until the `original_replicas` of `nodes` have been deleted, which takes a whole group, and
/// checks that no other replica has been.
async fn wait_until_rebuilt(cluster: &Cluster, original_replicas: &[PathBuf], nodes: &[usize]) {
    let is_rebuilt = |&node: &usize| {
        !original_replicas[node].exists() && cluster.list_damaged_replicas(node).is_empty()
    };
    wait_until("the replicas are rebuilt", async || {
        nodes.iter().all(is_rebuilt).then_some(())
    })
    .await;
    for (node, replica) in original_replicas.iter().enumerate() {
        assert_eq!(replica.exists(), !nodes.contains(&node), "node-{node}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damaged_files_are_kept_until_the_group_is_whole() {
    let mut cluster = Cluster::new(VOTER_COUNT).bootstrap().await;
    let replicas = list_replicas(&cluster);
    cluster.stop_nodes(6..9).await;
    damage_journal(&replicas[6]);
    flip_bit(&replicas[7].join("identity"), 45);
    for name in ["owner", "peers"] {
        flip_bit(&cluster.get_directory(7).join(name), 12);
    }
    cluster.start_nodes(6..8).await;
    // A quorum now needs one of the rebuilt replicas.
    cluster.wait_for_intact_voters(CATALOG, 8).await;
    cluster.stop_nodes(4..6).await;
    cluster.put_value(CATALOG, "key", b"value").await;
    for node in [6, 7] {
        assert_eq!(cluster.list_damaged_replicas(node).len(), 1);
    }
    cluster.start_nodes([4, 5, 8]).await;
    wait_until_rebuilt(&cluster, &replicas, &[6, 7]).await;
    cluster.assert_marker("bootstrapped").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_without_space_for_a_second_copy_stops_voting() {
    let mut cluster = Cluster::new(12);
    cluster.timing.voter_replacement_delay = std::time::Duration::from_secs(5);
    cluster = cluster.bootstrap().await;
    let (_, voters) = cluster
        .wait_for_voters(CATALOG, |voters| voters.len() == VOTER_COUNT)
        .await;
    let node = voters[VOTER_COUNT - 1];
    let replica = cluster.find_replica(node, CATALOG);
    cluster.stop_nodes([node]).await;
    damage_journal(&replica);
    let sparse_table = File::create(replica.join("store/keyspaces/2/tables/99")).unwrap();
    sparse_table.set_len(15 << 40).unwrap();
    cluster.start_nodes([node]).await;
    cluster
        .wait_for_voters(CATALOG, |voters| !voters.contains(&node))
        .await;
    wait_until("the damaged replica is deleted", async || {
        cluster.list_damaged_replicas(node).is_empty().then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cold_start_with_a_damaged_majority_waits_for_a_log_with_every_commit() {
    let mut cluster = Cluster::new(VOTER_COUNT);
    cluster.activate_format();
    cluster = cluster.bootstrap().await;
    let replicas = list_replicas(&cluster);
    cluster.stop_nodes(0..4).await;
    cluster.write_marker("on-a-bare-quorum").await;
    cluster.stop_nodes(4..9).await;
    replicas[3..8]
        .iter()
        .for_each(|replica| damage_journal(replica));

    cluster.start_nodes(0..8).await;
    cluster.assert_unavailable(CATALOG).await;
    cluster.start_nodes([8]).await;
    cluster.assert_marker("on-a-bare-quorum").await;
    wait_until_rebuilt(&cluster, &replicas, &[3, 4, 5, 6, 7]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cold_start_continues_without_a_voter_that_has_lost_its_log_and_its_peer_cache() {
    let mut cluster = Cluster::new(VOTER_COUNT);
    cluster.activate_format();
    cluster = cluster.bootstrap().await;
    let replica = cluster.find_replica(8, GroupId::Cluster);
    cluster.stop_nodes(0..VOTER_COUNT).await;
    damage_journal(&replica);
    flip_bit(&cluster.get_directory(8).join("peers"), 12);

    cluster.start_nodes([8]).await;
    cluster.start_nodes(0..8).await;
    cluster.assert_marker("bootstrapped").await;
    cluster
        .wait_for_intact_voters(GroupId::Cluster, VOTER_COUNT)
        .await;
    assert!(!replica.exists());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gaps_from_before_an_upgrade_are_found_on_a_majority_with_its_leader() {
    let cluster = Cluster::new(VOTER_COUNT).bootstrap().await;
    let (replicas, nodes) = (list_replicas(&cluster), select_majority(&cluster).await);
    let keys: Vec<_> = nodes
        .iter()
        .map(|node| format!("lost-by/node-{node}"))
        .collect();
    for key in &keys {
        cluster.put_value(CATALOG, key, b"value").await;
    }
    cluster.activate_format();
    cluster.write_marker("upgraded").await;
    wait_until_rebuilt(&cluster, &replicas, &nodes).await;
    for key in &keys {
        cluster.assert_value(CATALOG, key, b"value").await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_majority_that_cannot_apply_an_entry_is_rebuilt_without_losing_the_quorum() {
    // In format 1 a rebuilt replica takes no part in a cold start, so a lost quorum would not return.
    let cluster = Cluster::new(VOTER_COUNT).bootstrap().await;
    let (replicas, nodes) = (list_replicas(&cluster), select_majority(&cluster).await);
    let keys: Vec<_> = nodes
        .iter()
        .map(|node| format!("failed-by/node-{node}"))
        .collect();
    join_all(
        keys.iter()
            .map(|key| cluster.put_value(CATALOG, key, b"value")),
    )
    .await;
    join_all(
        keys.iter()
            .map(|key| cluster.assert_value(CATALOG, key, b"value")),
    )
    .await;
    wait_until_rebuilt(&cluster, &replicas, &nodes).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bad_checksums_on_a_majority_with_its_leader_are_repaired() {
    let mut cluster = Cluster::new(VOTER_COUNT).bootstrap().await;
    let (replicas, nodes) = (list_replicas(&cluster), select_majority(&cluster).await);
    damage_tables(&cluster, &nodes).await;
    // A query finds the leader's damage, and the scrub after a restart finds the others'.
    assert_large_values(&cluster).await;
    cluster.stop_nodes(0..VOTER_COUNT).await;
    cluster.start_nodes(0..VOTER_COUNT).await;
    wait_until_rebuilt(&cluster, &replicas, &nodes).await;
    cluster.assert_marker("bootstrapped").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_group_without_an_intact_replica_keeps_them_all_and_serves_what_it_can_read() {
    let mut cluster = Cluster::new(VOTER_COUNT).bootstrap().await;
    let replicas = list_replicas(&cluster);
    damage_tables(&cluster, &Vec::from_iter(0..VOTER_COUNT)).await;
    cluster.stop_nodes(0..VOTER_COUNT).await;
    cluster.start_nodes(0..VOTER_COUNT).await;
    let assessment = cluster.wait_for_intact_voters(CATALOG, 0).await;
    assert_eq!(assessment.quorum, clast_raft::QuorumState::Lost);
    cluster.write_marker("all-damaged").await;
    cluster.assert_marker("all-damaged").await;
    assert_eq!(list_replicas(&cluster), replicas);
    let survey = cluster.client.survey_voters(CATALOG, |_| false).await;
    assert_eq!(survey.damaged_replicas.len(), VOTER_COUNT);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_failed_flush_on_every_voter_stops_no_node_and_discards_no_replica() {
    let cluster = Cluster::new(VOTER_COUNT).bootstrap().await;
    let replicas = list_replicas(&cluster);
    // The first flush finds a zeroed file at the path of its table, which poisons the store.
    let zeros = [0; 512];
    let tables =
        Vec::from_iter((replicas.iter()).map(|path| path.join("store/keyspaces/2/tables/0")));
    for table in &tables {
        File::create_new(table)
            .unwrap()
            .write_all_at(&zeros, 0)
            .unwrap();
    }
    let check_group = async {
        write_large_values(&cluster).await;
        wait_until("every store has been reopened", async || {
            cluster.put_value(CATALOG, "key", b"value").await;
            let is_zeroed = |table| fs::read(table).is_ok_and(|bytes| bytes == zeros);
            (!tables.iter().any(is_zeroed)).then_some(())
        })
        .await;
        cluster.wait_for_intact_voters(CATALOG, VOTER_COUNT).await;
        assert_large_values(&cluster).await;
    };
    tokio::select! {
        error = cluster.wait_for_failure() => panic!("{error}"),
        () = check_group => {}
    }
    assert_eq!(list_replicas(&cluster), replicas);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_whose_query_meets_a_corrupt_row_is_compared_and_rebuilt() {
    let mut cluster = Cluster::new(VOTER_COUNT);
    cluster.timing.min_verification_interval = std::time::Duration::from_hours(1);
    cluster = cluster.bootstrap().await;
    // The end of a rebuild shows that the comparisons after the activation are over.
    let (replicas, follower) = (list_replicas(&cluster), select_majority(&cluster).await[1]);
    (cluster.put_value(CATALOG, &format!("lost-by/node-{follower}"), b"value")).await;
    cluster.activate_format();
    cluster.write_marker("upgraded").await;
    wait_until_rebuilt(&cluster, &replicas, &[follower]).await;

    let (leader, _) = cluster.wait_for_voters(CATALOG, |_| true).await;
    let key = format!("lost-by/node-{leader}");
    cluster.put_value(CATALOG, &key, b"value").await;
    (cluster.assert_value(CATALOG, &format!("required/{key}"), b"value")).await;
}
