//! Automatic replacement of dead and ineligible voters.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use clast_raft::{Candidate, GroupId};
use clast_rpc::encoding::encode;

use crate::cluster::{
    CATALOG, Cluster, GROUPS, RETAINED_ENTRY_COUNT, SITE_COUNT, VOTER_COUNT, list_paths, wait_until,
};

fn is_balanced(voters: &[usize]) -> bool {
    let count_voters = |site| {
        voters
            .iter()
            .filter(|&index| index % SITE_COUNT == site)
            .count()
    };
    (0..SITE_COUNT).all(|site| count_voters(site) == VOTER_COUNT / SITE_COUNT)
}

async fn wait_until_replaced(cluster: &Cluster, nodes: &[usize]) {
    for group in GROUPS {
        cluster
            .wait_for_voters(group, |voters| {
                is_balanced(voters) && !voters.iter().any(|index| nodes.contains(index))
            })
            .await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_voter_is_replaced_from_a_compacted_log() {
    let mut cluster = Cluster::new(18);
    cluster.timing.voter_replacement_delay = Duration::from_secs(2);
    let mut cluster = cluster.bootstrap().await;
    // More than one snapshot chunk, in more entries than the log retains.
    let build_value = |index: u64| vec![index as u8; 100_000];
    for index in 0..4 * RETAINED_ENTRY_COUNT {
        cluster
            .put_value(CATALOG, &format!("key-{index}"), &build_value(index))
            .await;
    }

    let (leader, mut original_voters) = cluster.wait_for_voters(CATALOG, is_balanced).await;
    original_voters.sort_by_key(|&index| index != leader);
    let (dead_voters, draining_voters) = original_voters.split_at(3);
    cluster.stop_nodes(dead_voters.to_vec()).await;
    wait_until_replaced(&cluster, dead_voters).await;

    cluster.start_nodes(dead_voters.to_vec()).await;
    for &index in dead_voters.iter().chain(draining_voters) {
        cluster.register_node(index, false).await;
    }
    wait_until_replaced(&cluster, &original_voters).await;
    let is_deleted = || {
        original_voters
            .iter()
            .all(|&index| cluster.count_replicas(index) == 0)
    };
    wait_until("removed replicas are deleted", async || {
        is_deleted().then_some(())
    })
    .await;

    cluster.stop_nodes(0..18).await;
    cluster
        .start_nodes((0..18).filter(|index| !original_voters.contains(index)))
        .await;
    cluster.restart_client();
    cluster.assert_marker("bootstrapped").await;
    for index in 0..4 * RETAINED_ENTRY_COUNT {
        cluster
            .assert_value(CATALOG, &format!("key-{index}"), &build_value(index))
            .await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn voter_in_maintenance_keeps_its_replica_and_catches_up_from_the_log() {
    const LAST_VALUE: &[u8] = b"the last value";
    let mut cluster = Cluster::new(18);
    cluster.timing.voter_replacement_delay = Duration::from_secs(4);
    let mut cluster = cluster.bootstrap().await;
    let (leader, voters) = cluster.wait_for_voters(CATALOG, is_balanced).await;
    let followers = Vec::from_iter(voters.into_iter().filter(|&index| index != leader));
    let (awaited, dead) = (followers[0], followers[1]);
    let candidate = Candidate {
        is_up: false,
        is_in_maintenance: true,
        ..cluster.get_candidate(awaited)
    };
    (cluster.put_value(
        GroupId::Cluster,
        &format!("node/{awaited}"),
        &encode(&candidate),
    ))
    .await;
    cluster.stop_nodes([awaited]).await;
    cluster.stop_nodes([dead]).await;
    // A snapshot would be installed in a new keyspace.
    let store_directory = cluster.find_replica(awaited, CATALOG).join("store");
    let list_keyspaces = || BTreeSet::from_iter(list_paths(&store_directory.join("keyspaces")));
    let expected_keyspaces = list_keyspaces();

    let (_, voters) = (cluster.wait_for_voters(CATALOG, |voters| !voters.contains(&dead))).await;
    assert!(voters.contains(&awaited));
    for index in 0..8 * RETAINED_ENTRY_COUNT {
        cluster
            .put_value(CATALOG, &format!("key-{index}"), b"value")
            .await;
        // The log is compacted periodically, so the writes must span several rounds.
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    cluster.put_value(CATALOG, "last", LAST_VALUE).await;
    cluster.start_nodes([awaited]).await;
    let has_last_value = |path: &PathBuf| {
        let bytes = std::fs::read(path).unwrap_or_default();
        (bytes.windows(LAST_VALUE.len())).any(|window| window == LAST_VALUE)
    };
    wait_until("the voter has caught up", async || {
        let is_in_journal = list_paths(&store_directory).iter().any(has_last_value);
        (is_in_journal || list_keyspaces() != expected_keyspaces).then_some(())
    })
    .await;
    let (_, voters) = cluster.wait_for_voters(CATALOG, is_balanced).await;
    assert!(voters.contains(&awaited));
    assert_eq!(list_keyspaces(), expected_keyspaces);
}
