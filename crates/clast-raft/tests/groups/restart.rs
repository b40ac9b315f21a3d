//! Invariant I7: restarts with intact, empty and old disks.

use std::path::Path;
use std::process::Command;

use clast_raft::GroupId;
use futures::future::join_all;

use crate::cluster::{CATALOG, Cluster, GROUPS, SEED_COUNT, VOTER_COUNT, wait_until};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn full_restart_survives_new_addresses_empty_disks_and_absent_voters() {
    let mut cluster = Cluster::new(VOTER_COUNT).bootstrap().await;
    cluster.stop_nodes(0..9).await;
    cluster.start_nodes(3..9).await;
    cluster.restart_client();
    cluster.assert_marker("bootstrapped").await;
    cluster.write_marker("without-seeds").await;

    cluster.stop_nodes(3..9).await;
    cluster.wipe_disks(0..4);
    (SEED_COUNT..9).for_each(|index| cluster.change_address(index));
    cluster.start_nodes(0..9).await;
    cluster.assert_marker("without-seeds").await;
    cluster.write_marker("moved").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn majority_restarts_while_the_leader_keeps_running() {
    let mut cluster = Cluster::new(VOTER_COUNT).bootstrap().await;
    let (leader, _) = cluster.wait_for_voters(GroupId::Cluster, |_| true).await;
    let majority: Vec<_> = (0..9).filter(|&index| index != leader).take(6).collect();
    cluster.stop_nodes(majority.clone()).await;
    cluster.start_nodes(majority).await;
    cluster.assert_marker("bootstrapped").await;
    cluster.write_marker("restarted").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn old_disks_do_not_lose_a_commit() {
    let mut cluster = Cluster::new(VOTER_COUNT).bootstrap().await;
    cluster.stop_nodes(0..9).await;
    cluster.back_up_disk(4);
    cluster.start_nodes(0..9).await;
    cluster.assert_marker("bootstrapped").await;
    cluster.stop_nodes(0..4).await;
    cluster.write_marker("on-a-bare-quorum").await;
    cluster.stop_nodes(4..9).await;
    cluster.restore_disk(4);

    // These five voters are a quorum, and none of them has the commit.
    cluster.start_nodes(0..5).await;
    join_all(GROUPS.map(|group| cluster.assert_unavailable(group))).await;
    cluster.start_nodes([5]).await;
    cluster.assert_marker("on-a-bare-quorum").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn overlapping_restarts_lose_nothing() {
    let mut cluster = Cluster::new(VOTER_COUNT).bootstrap().await;
    // The growing pause makes the next restart interrupt a different phase of the previous rejoin.
    for round in 0..12 {
        let nodes: Vec<_> = (0..4).map(|offset| (round * 4 + offset) % 9).collect();
        cluster.stop_nodes(nodes.clone()).await;
        cluster.start_nodes(nodes).await;
        cluster.write_marker(&format!("round-{round}")).await;
        tokio::time::sleep(std::time::Duration::from_millis(round as u64 * 120)).await;
    }
    for round in 0..12 {
        cluster.assert_marker(&format!("round-{round}")).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn of_several_replicas_of_a_group_the_most_advanced_one_is_kept() {
    let mut cluster = Cluster::new(VOTER_COUNT).bootstrap().await;
    cluster.stop_nodes([4]).await;
    cluster.back_up_disk(4);
    cluster.start_nodes([4]).await;
    cluster.write_marker("later").await;
    wait_until(
        "node 4 has rejoined, which takes further entries",
        async || {
            let survey = cluster.client.survey_voters(CATALOG, |_| false).await;
            (survey.voter_sets.iter())
                .all(|voters| voters.get("node-4") == Some(&true))
                .then_some(())
        },
    )
    .await;
    cluster.stop_nodes(0..9).await;

    let current = cluster.find_replica(4, CATALOG);
    let backup = cluster.get_directory(4).with_extension("old");
    let outdated = backup.join("replicas").join(current.file_name().unwrap());
    let copy_replica = |source: &Path, target: &Path| {
        let status = Command::new("cp").arg("-R").args([source, target]).status();
        assert!(status.unwrap().success());
    };
    // In any order of the directory's entries, the current replica is unlikely to be the first.
    let latest = current.with_extension("latest");
    for index in 0..6 {
        copy_replica(&outdated, &current.with_extension(index.to_string()));
        if index == 3 {
            std::fs::rename(&current, &latest).unwrap();
        }
    }
    cluster.start_nodes([4]).await;
    wait_until("one replica of each group is left", async || {
        (cluster.count_replicas(4) == GROUPS.len()).then_some(())
    })
    .await;
    assert_eq!(cluster.find_replica(4, CATALOG), latest);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_has_lost_its_identity_file_is_kept_as_damaged() {
    let mut cluster = Cluster::new(VOTER_COUNT).bootstrap().await;
    let (leader, _) = cluster.wait_for_voters(CATALOG, |_| true).await;
    cluster.stop_nodes(0..9).await;
    std::fs::remove_file(cluster.find_replica(leader, CATALOG).join("identity")).unwrap();
    cluster.start_nodes([leader]).await;
    wait_until("the replica has left its directory", async || {
        (cluster.count_replicas(leader) < GROUPS.len()).then_some(())
    })
    .await;
    assert_eq!(cluster.list_damaged_replicas(leader).len(), 1);
}
