//! Finds the cluster when a node starts, or creates it on first start.
//!
//! Only the voting seed with the smallest name creates a cluster, when every seed and enough
//! nodes to hold a volume have answered that they have never seen one. A single process that has
//! seen a cluster, or has a slot file or any other trace of one, vetoes this. A running cluster also
//! announces itself to its seeds.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::Host;
use super::replica_starter::{ReplicaStarter, initialize_group};
use super::survey::inspect_peers;
use crate::directory::CandidateTable;
use crate::protocol::Initialize;
use crate::storage::{read_file, write_file};
use crate::types::BootstrapId;
use crate::{Candidate, GroupId, StoreError};

/// How often the cluster group's leader tells the seeds that a cluster exists.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(500);
/// How long a seed listens for an announcement before it may create a cluster.
const MIN_UPTIME: Duration = ANNOUNCEMENT_INTERVAL.saturating_mul(3);
const SEARCH_INTERVAL: Duration = Duration::from_millis(200);
/// How long a node that knows of a cluster searches for its voters before the first warning.
const FIRST_WARNING_DELAY: Duration = Duration::from_secs(2);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);
/// The range of seconds after which a node refreshes its peer cache.
const REFRESH_SECONDS: std::ops::Range<u64> = 120..240;

/// Holds the first voters, so that a seed that crashes during bootstrap continues with the same ones.
const PLAN_FILE: &str = "bootstrap";

/// Searches for the cluster group's leader until it is found, then keeps the peer cache current.
pub(super) async fn join_cluster(host: Arc<Host>) {
    let started_at = Instant::now();
    let discovery = &host.client.discovery;
    let mut warning_time = started_at + FIRST_WARNING_DELAY;
    while discovery
        .find_leader(GroupId::Cluster, SEARCH_INTERVAL)
        .await
        .is_none()
    {
        if host.config.may_bootstrap
            && started_at.elapsed() >= MIN_UPTIME
            && let Err(error) = attempt_bootstrap(&host).await
        {
            tracing::warn!(%error, "bootstrap failed");
        }
        if !has_lost_cluster(&host) {
            warning_time = Instant::now() + FIRST_WARNING_DELAY;
        } else if Instant::now() >= warning_time {
            warning_time += WARNING_INTERVAL;
            tracing::warn!(
                has_slot_files = host.config.data.recovery_epoch.is_some(),
                "not creating a new cluster: slot files or other traces of an earlier one exist, but \
                 its metadata was not found; start its voters or, if their raft directories are \
                 lost, start every node and run `clast cluster recover`; to discard all data \
                 instead, stop every process and empty every data directory and peer cache"
            );
        }
        sleep(SEARCH_INTERVAL).await;
    }
    loop {
        let interval = Duration::from_secs(rand::random_range(REFRESH_SECONDS));
        sleep(interval).await;
        discovery.find_leader(GroupId::Cluster, interval).await;
        host.store_history().await;
    }
}

/// Returns whether a cluster has existed, and this node knows neither a replica nor a voter of it.
fn has_lost_cluster(host: &Host) -> bool {
    host.peers.has_seen_cluster()
        && host.get_stored_replica(GroupId::Cluster).is_none()
        && (host.client.discovery.list_voters(GroupId::Cluster)).is_empty()
}

/// Runs on the cluster group's leader.
pub(super) async fn announce_to_seeds(host: &Host) {
    join_all(host.peers.list_seeds().into_iter().map(|seed| async move {
        // A seed without a replica would otherwise have to find a voter among all its contacts.
        while host.peers.announce_leadership(seed.clone()).await.is_none() {
            sleep(ANNOUNCEMENT_INTERVAL).await;
        }
        loop {
            host.peers
                .inspect_peer(seed.clone(), GroupId::Cluster, &[])
                .await;
            sleep(ANNOUNCEMENT_INTERVAL).await;
        }
    }))
    .await;
}

async fn attempt_bootstrap(host: &Host) -> Result<(), StoreError> {
    if !host
        .client
        .discovery
        .list_voters(GroupId::Cluster)
        .is_empty()
    {
        return Ok(());
    }
    let path = host.config.directory.join(PLAN_FILE);
    let request = match read_file(&path)? {
        Some(request) => request,
        None => {
            let Some(request) = plan_cluster(host).await else {
                return Ok(());
            };
            write_file(&path, &request).await?;
            tracing::info!(voter_count = request.voters.len(), "creating a new cluster");
            request
        }
    };
    initialize_group(host, &request).await;
    Ok(())
}

/// Starts the cluster group's first voters, if this node may create a cluster now.
async fn plan_cluster(host: &Host) -> Option<Initialize> {
    // Only a seed is contacted by this many nodes.
    let contacts = host.peers.list_contacts();
    if host.peers.has_seen_cluster() || contacts.len() < host.slot_count {
        return None;
    }
    let seeds: Vec<_> = inspect_peers(host, host.peers.list_seeds())
        .await
        .into_iter()
        .collect::<Option<_>>()?;
    let voting_seeds = seeds.iter().filter(|seed| seed.may_vote);
    if *voting_seeds.map(|seed| &seed.member.name).min()? != host.member.name {
        return None;
    }
    let reports = inspect_peers(host, host.peers.resolve_members(&contacts)).await;
    let candidates: Vec<_> = reports
        .into_iter()
        .flatten()
        .map(|report| Candidate::from_live_member(report.member))
        .collect();
    if host.peers.has_seen_cluster() || candidates.len() < host.slot_count {
        return None;
    }
    let starter = ReplicaStarter::new(
        host,
        GroupId::Cluster,
        BootstrapId::from_origin(rand::random_range(
            BootstrapId::REBUILT_ORIGIN + 1..=u64::MAX,
        )),
    );
    let voters = starter
        .start_first_voters(&CandidateTable {
            candidates,
            groups: Vec::new(),
        })
        .await?;
    (!host.peers.has_seen_cluster()).then_some(Initialize {
        group: GroupId::Cluster,
        voters,
    })
}
