//! Creates each catalog shard exactly once.
//!
//! The cluster group commits the IDs of a shard's first voters before any of them gets a log. Those
//! IDs exist only on the disks of those voters, so no later leader can create the shard again.

use std::time::Duration;

use clast_rpc::encoding::decode;
use futures::future::join_all;
use tokio::time::sleep;

use super::Host;
use super::execute::commit_command;
use super::replica_starter::{ReplicaStarter, initialize_group};
use crate::GroupId;
use crate::directory::CandidateTable;
use crate::protocol::{Initialize, Operation};
use crate::replica::Instance;
use crate::types::{BootstrapId, Command, GroupRecord};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Reads the node table and the group directory linearizably.
pub(super) async fn fetch_candidate_table(host: &Host) -> Option<CandidateTable> {
    let reply = host
        .client
        .execute_operation(
            GroupId::Cluster,
            Operation::GetCandidateTable,
            bytes::Bytes::new(),
        )
        .await;
    let reply = reply
        .inspect_err(|error| tracing::debug!(%error, "cannot read the node table"))
        .ok()?;
    decode(&reply.body)
        .inspect_err(|error| tracing::warn!(%error, "cannot decode the node table"))
        .ok()
}

/// Runs on the cluster group's leader, until every shard has had a leader.
pub(super) async fn create_catalogs(host: &Host, instance: &Instance, bootstrap_id: BootstrapId) {
    // A restored directory may lack a shard that exists.
    if bootstrap_id.recovery_epoch > 0 {
        return;
    }
    let mut previous_node_count = 0;
    loop {
        let candidate_table = fetch_candidate_table(host).await.unwrap_or_default();
        let is_missing = |group: &GroupId| candidate_table.find_record(*group).is_none();
        let missing_groups: Vec<_> = host
            .client
            .list_catalog_groups()
            .filter(is_missing)
            .collect();
        let pending_requests: Vec<_> = (candidate_table.groups.iter())
            .filter(|record| record.membership_index.is_none())
            .map(|record| Initialize {
                group: record.group,
                voters: record.voters.clone(),
            })
            .collect();
        if missing_groups.is_empty() && pending_requests.is_empty() {
            return;
        }
        join_all(
            pending_requests
                .iter()
                .map(|request| initialize_group(host, request)),
        )
        .await;

        // Waiting for registrations to pause avoids replacing voters right after they are chosen.
        let node_count = candidate_table.candidates.len();
        let is_stable = node_count >= host.slot_count && node_count == previous_node_count;
        previous_node_count = node_count;
        let is_recorded = match missing_groups.first() {
            Some(&group) if is_stable => {
                record_catalog(host, instance, bootstrap_id, group, &candidate_table)
                    .await
                    .is_some()
            }
            _ => false,
        };
        if !is_recorded {
            sleep(POLL_INTERVAL).await;
        }
    }
}

/// Starts and proposes the first voters of `group`. An earlier leader's proposal may win, so the
/// caller initializes only what it reads back.
async fn record_catalog(
    host: &Host,
    instance: &Instance,
    bootstrap_id: BootstrapId,
    group: GroupId,
    candidate_table: &CandidateTable,
) -> Option<()> {
    let voters = ReplicaStarter::new(host, group, bootstrap_id)
        .start_first_voters(candidate_table)
        .await?;
    let record = GroupRecord {
        group,
        recovery_epoch: 0,
        membership_index: None,
        voters,
        replaced_version: None,
    };
    commit_command(instance, Command::RecordGroup(record))
        .await
        .ok()?;
    tracing::info!(%group, "chose the first voters of a catalog shard");
    Some(())
}
