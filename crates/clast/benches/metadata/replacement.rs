//! Replaces a group's leader by a copy, while clients write to the group.

use std::time::{Duration, Instant};

use anyhow::Context;
use bytesize::ByteSize;
use clast_metadata::{MetadataClient, MetadataError};
use clast_planner::Membership;
use clast_raft::{GroupDescription, GroupId};
use tokio_util::sync::CancellationToken;

use crate::catalog::build_insert;
use crate::hosts::Cluster;
use crate::measurement::{describe_latencies, print_result, wait_until};

const WRITE_INTERVAL: Duration = Duration::from_millis(2);

async fn describe_group(client: &MetadataClient, group: GroupId) -> GroupDescription {
    let mut descriptions = client.raft().describe_groups().await.into_iter();
    let description = descriptions.find(|description| description.group == group);
    description.expect("every group is described")
}

/// Returns the latency of each write, and the number of those that failed.
pub async fn write_until_cancelled(
    client: MetadataClient,
    group: GroupId,
    cancellation: CancellationToken,
) -> (Vec<Duration>, usize) {
    let (mut latencies, mut failure_count) = (Vec::new(), 0);
    while !cancellation.is_cancelled() {
        let start = Instant::now();
        let result: Result<(), MetadataError> = match group {
            GroupId::Cluster => client.create_bucket("concurrent").await.map(drop),
            GroupId::Catalog(shard) => {
                let insert = build_insert("concurrent", rand::random::<u32>().into());
                if client.compute_shard("concurrent", &insert.manifest.key) != shard {
                    continue;
                }
                client.insert_manifest(insert).await.map(drop)
            }
        };
        latencies.push(start.elapsed());
        failure_count += usize::from(result.is_err());
        tokio::time::sleep(WRITE_INTERVAL).await;
    }
    (latencies, failure_count)
}

pub async fn measure_replacement(cluster: &Cluster, group: GroupId) -> anyhow::Result<()> {
    let (client, prefix) = (&cluster.client, format!("{group}."));
    wait_until("the group has no learner or former voter", async || {
        describe_group(client, group).await.voters.len() == cluster.list_replicas(&prefix).len()
    })
    .await?;
    let leader = describe_group(client, group).await.leader;
    let node = (cluster.nodes.iter())
        .find(|node| Some(&node.name) == leader.as_ref())
        .with_context(|| format!("{group} has no leader"))?;
    let replicas = cluster.list_replicas(&prefix);
    let size = ByteSize(cluster.measure_table_size(&prefix) / replicas.len() as u64);
    let count_copied_bytes = || -> u64 {
        (cluster
            .nodes
            .iter()
            .map(|node| node.host.count_copied_bytes()))
        .sum()
    };
    let earlier_copied_size = count_copied_bytes();
    client
        .set_node_membership(node.id, Membership::Draining)
        .await?;

    let (start, cancellation) = (Instant::now(), CancellationToken::new());
    let writer = tokio::spawn(write_until_cancelled(
        client.clone(),
        group,
        cancellation.clone(),
    ));
    wait_until("the leader is replaced", async || {
        let description = describe_group(client, group).await;
        description.leader.is_some_and(|leader| leader != node.name)
            && !description.voters.contains(&node.name)
    })
    .await?;
    let duration = start.elapsed();
    cancellation.cancel();
    let (latencies, failure_count) = writer.await?;
    print_result(
        &format!("New voter of {group}"),
        format!("{duration:.1?} for {size}"),
    );
    print_result(
        "  Rows sent, for all its groups",
        ByteSize(count_copied_bytes() - earlier_copied_size),
    );
    print_result(
        "  Writes meanwhile",
        format!(
            "{}, {failure_count} failed, {}",
            latencies.len(),
            describe_latencies(latencies)
        ),
    );
    Ok(client
        .set_node_membership(node.id, Membership::Active)
        .await?)
}
