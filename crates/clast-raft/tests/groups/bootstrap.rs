//! First start, serving, and wiped nodes that must not start over.

use std::time::Duration;

use clast_raft::{GroupId, MAX_COMMAND_LENGTH, RaftError};
use futures::future::join_all;

use crate::cluster::{CATALOG, Cluster, GROUPS, VOTER_COUNT, wait_until};
use crate::machine::encode_put;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bootstrap_waits_for_every_seed_and_then_serves() {
    let mut cluster = Cluster::new(12);
    cluster.forbid_voting(0);
    cluster
        .start_nodes((0..12).filter(|&index| index != 1))
        .await;
    let result = cluster.client.query(GroupId::Cluster, "key".into()).await;
    assert!(
        matches!(result, Err(RaftError::Unavailable { .. })),
        "{result:?}"
    );
    let cluster = cluster.bootstrap().await;

    let (_, voters) = cluster
        .wait_for_voters(GroupId::Cluster, |voters| voters.len() == VOTER_COUNT)
        .await;
    assert!(!voters.contains(&0));
    cluster
        .wait_for_voters(CATALOG, |catalog_voters| catalog_voters == voters)
        .await;
    let has_expected_replicas =
        |index| cluster.count_replicas(index) == if voters.contains(&index) { 2 } else { 0 };
    wait_until("only voters have replicas", async || {
        (0..12).all(has_expected_replicas).then_some(())
    })
    .await;

    join_all((0..100).map(async |index| {
        cluster.write_marker(&format!("key-{index}")).await;
        cluster.assert_marker(&format!("key-{index}")).await;
    }))
    .await;

    let before = cluster
        .client
        .query(CATALOG, "watched".into())
        .await
        .unwrap();
    let watch = cluster.client.watch(
        CATALOG,
        before.applied_index,
        Duration::from_secs(600),
        "watched".into(),
    );
    let (reply, ()) = tokio::join!(watch, cluster.put_value(CATALOG, "watched", b"value"));
    assert!(reply.unwrap().applied_index > before.applied_index);

    let node_client = cluster.get_node_client(5);
    for (result, expected) in [
        (
            node_client
                .propose(GroupId::Cluster, encode_put("key", b""))
                .await,
            "node-5 may not write",
        ),
        (
            node_client.query(CATALOG, "key".into()).await,
            "only gateways",
        ),
        (
            cluster
                .client
                .propose(CATALOG, vec![0; MAX_COMMAND_LENGTH + 1].into())
                .await,
            "exceeds the limit",
        ),
    ] {
        assert!(
            matches!(&result, Err(RaftError::Rejected(reason)) if reason.contains(expected)),
            "{result:?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn wiped_seeds_and_voters_create_no_empty_group() {
    let mut cluster = Cluster::new(12).bootstrap().await;
    cluster.stop_nodes(0..12).await;
    cluster.wipe_disks(0..10);
    cluster.start_nodes(0..12).await;

    // A wiped seed's own client has no memory of the first cluster, so it would accept a second one.
    let seed_client = cluster.get_node_client(0);
    let (seed_result, gateway_results) = tokio::join!(
        seed_client.query(GroupId::Cluster, "bootstrapped".into()),
        join_all(GROUPS.map(|group| cluster.client.query(group, "bootstrapped".into()))),
    );
    for result in gateway_results.into_iter().chain([seed_result]) {
        assert!(
            matches!(result, Err(RaftError::Unavailable { .. })),
            "{result:?}"
        );
    }
    assert_eq!(
        (0..10)
            .map(|index| cluster.count_replicas(index))
            .sum::<usize>(),
        0
    );
}
