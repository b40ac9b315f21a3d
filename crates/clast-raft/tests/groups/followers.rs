//! Queries that a follower in the client's site answers.

use bytes::Bytes;

use super::cluster::{CATALOG, Cluster, SITE_COUNT, VOTER_COUNT, wait_until};

async fn query_follower(cluster: &Cluster) -> Option<Bytes> {
    let query = Bytes::from_static(b"bootstrapped");
    (cluster.client)
        .query_follower(CATALOG, query, |reply| Some(reply.body))
        .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_answers_only_while_it_has_a_leader() {
    let mut cluster = Cluster::new(VOTER_COUNT).bootstrap().await;
    cluster.activate_format();
    cluster.write_marker("activated").await;
    wait_until("a follower has applied the value", async || {
        (query_follower(&cluster).await).filter(|value| value == "bootstrapped")
    })
    .await;

    // The client is in the first site.
    (cluster.stop_nodes((0..VOTER_COUNT).filter(|index| index % SITE_COUNT != 0))).await;
    wait_until("no follower without a leader answers", async || {
        query_follower(&cluster).await.is_none().then_some(())
    })
    .await;
}
