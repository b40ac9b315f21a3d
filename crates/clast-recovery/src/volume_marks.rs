//! Proves that `cluster` is old without the holders of the volumes that it lacks.
//!
//! Gateways store a signed *mark* with the newest volume in the data directories of the voters of `cluster`.
//! A backup of the Raft stores lacks it, and needs a majority of those voters to run. The other nodes get
//! the mark later, because they may be the voters of a backup, or outlast the voters' data directories.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use clast_metadata::{ClusterView, MetadataError};
use clast_planner::VolumeId;
use clast_protocol::{ExchangeVolumeMark, RestrictionTicket};
use clast_raft::{BootstrapId, GroupId};
use clast_rpc::encoding::{decode, encode};
use clast_rpc::{Payload, Peer, Ticket};
use clast_runtime::cluster::{ClusterHandle, get_peer, is_assigned};
use clast_runtime::history::HistoryGuard;
use clast_runtime::worker::Worker;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::retry_request;
use crate::slot_files::iter_live_nodes;

const DELIVERY_INTERVAL: Duration = Duration::from_millis(500);
/// The least time between two deliveries to the nodes that are no voters of `cluster`.
const BROADCAST_INTERVAL: Duration = Duration::from_secs(5);
/// Bounds the delay that voters with hung data disks add to the creation of a volume.
const CREATION_DELAY_LIMIT: Duration = Duration::from_secs(1);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct MarkClaims {
    history: BootstrapId,
    newest_volume: VolumeId,
}

/// The volume ID comes first, so that a node can order two marks.
fn encode_mark(cluster: &ClusterHandle, claims: MarkClaims) -> RestrictionTicket {
    let ticket = encode(&cluster.keys.gateway.sign_ticket(&claims));
    [&claims.newest_volume.0.to_be_bytes()[..], &ticket]
        .concat()
        .into()
}

fn verify_mark(cluster: &ClusterHandle, mark: &[u8]) -> Option<MarkClaims> {
    let ticket: Ticket<MarkClaims> = decode(mark.get(size_of::<u64>()..)?).ok()?;
    cluster.bundle.verify_ticket(&ticket).ok()
}

/// Returns the stored mark of `peer`, or `None` if the call fails.
async fn exchange_mark(
    cluster: &ClusterHandle,
    peer: &Peer,
    mark: Option<RestrictionTicket>,
) -> Option<Option<RestrictionTicket>> {
    let request = ExchangeVolumeMark { mark };
    let call = (cluster.rpc).call(peer, &request, Payload::empty(), REQUEST_TIMEOUT);
    call.await.ok().map(|(mark, _)| mark)
}

fn list_voters(cluster: &ClusterHandle) -> Vec<Peer> {
    cluster.metadata.raft().list_known_voters(GroupId::Cluster)
}

/// Returns the claims for `newest_volume`, which was read from `view`. Returns `None` if a recovery has ended
/// the history of `view`, because the new one may have lost that volume.
fn build_claims(
    cluster: &ClusterHandle,
    view: &ClusterView,
    newest_volume: VolumeId,
) -> Option<MarkClaims> {
    let history = cluster.get_history()?;
    (history.recovery_epoch == view.next_generation().get_recovery_epoch()).then_some(MarkClaims {
        history,
        newest_volume,
    })
}

/// Sends `mark` to `peers`, and returns the marks of the first `required_count` that answer.
async fn exchange_marks(
    cluster: &ClusterHandle,
    peers: &[Peer],
    mark: Option<RestrictionTicket>,
    required_count: usize,
) -> Vec<Option<RestrictionTicket>> {
    let (mut calls, mut answers) = (FuturesUnordered::new(), Vec::new());
    for peer in peers {
        calls.push(exchange_mark(cluster, peer, mark.clone()));
    }
    while answers.len() < required_count
        && let Some(answer) = calls.next().await
    {
        answers.extend(answer);
    }
    answers
}

/// Waits briefly until a majority of the voters has the mark of the new volume `id`.
pub(crate) async fn store_volume_mark(cluster: &ClusterHandle, id: VolumeId) {
    if let Some(claims) = build_claims(cluster, &cluster.get_view(), id) {
        let (voters, mark) = (list_voters(cluster), encode_mark(cluster, claims));
        let delivery = exchange_marks(cluster, &voters, Some(mark), voters.len() / 2 + 1);
        drop(timeout(CREATION_DELAY_LIMIT, delivery).await);
    }
}

/// Returns the worker that keeps the marks of the nodes current.
pub fn create_mark_sender(cluster: Arc<ClusterHandle>) -> Worker {
    let task = async move {
        let (mut delivered_claims, mut confirmed_peers) = (None, HashSet::new());
        let mut next_broadcast_time = Instant::now();
        loop {
            sleep(DELIVERY_INTERVAL).await;
            let view = cluster.get_view();
            let newest = view.archive_volumes().next_back();
            let Some(claims) = newest.and_then(|volume| build_claims(&cluster, &view, volume.id))
            else {
                continue;
            };
            if delivered_claims.replace(claims) != Some(claims) {
                confirmed_peers.clear();
            }
            let mut peers = list_voters(&cluster);
            if !peers.is_empty()
                && Instant::now() >= next_broadcast_time
                && is_assigned(&cluster, &view, 0)
            {
                next_broadcast_time = Instant::now() + BROADCAST_INTERVAL;
                let nodes = iter_live_nodes(view.topology()).map(get_peer);
                peers.extend(Vec::from_iter(nodes.filter(|node| !peers.contains(node))));
            }
            drop(view);
            peers.retain(|peer| !confirmed_peers.contains(peer));
            if peers.is_empty() {
                continue;
            }
            let (mark, mut calls) = (encode_mark(&cluster, claims), Vec::new());
            for peer in &peers {
                calls.push(exchange_mark(&cluster, peer, Some(mark.clone())));
            }
            for (result, peer) in join_all(calls).await.into_iter().zip(peers) {
                confirmed_peers.extend(result.map(|_| peer));
            }
        }
    };
    Worker::new(task).require_history_check()
}

/// What the marks of some nodes show.
pub(crate) struct MarkComparison {
    /// The number of nodes with an authentic mark of the current history or an earlier one.
    pub mark_count: usize,
    /// A description of the proof, if the open `cluster` group lacks a marked volume.
    pub proof: Option<String>,
}

/// Compares the marks of the first `required_count` of `peers` that answer with the `cluster` group.
pub(crate) async fn compare_marks_of_nodes(
    cluster: &ClusterHandle,
    peers: &[Peer],
    required_count: usize,
) -> Result<MarkComparison, MetadataError> {
    let marks = exchange_marks(cluster, peers, None, required_count).await;
    let history = cluster.get_history();
    let mut claims =
        Vec::from_iter((marks.iter().flatten()).filter_map(|mark| verify_mark(cluster, mark)));
    // A mark from before a recovery stays until the first new volume, and shows that there is none.
    claims.retain(|claims| {
        history.is_some_and(|history| {
            claims.history == history || claims.history.recovery_epoch < history.recovery_epoch
        })
    });
    let current_claims = (claims.iter()).filter(|claims| Some(claims.history) == history);
    let mut proof = None;
    if let Some(id) = current_claims.map(|claims| claims.newest_volume).max()
        && cluster.get_view().get_volume(id).is_none()
        && (retry_request(|| cluster.refresh_view()).await?)
            .get_volume(id)
            .is_none()
    {
        proof = Some(format!(
            "it lacks volume {id}, whose creation a node has recorded"
        ));
    }
    let mark_count = claims.len();
    Ok(MarkComparison { mark_count, proof })
}

/// Returns a description of the proof, if a voter has a mark of a volume that the open `cluster` group
/// lacks. It waits only for a majority of them.
pub(crate) async fn compare_volume_marks(
    cluster: &ClusterHandle,
) -> Result<Option<String>, MetadataError> {
    let voters = list_voters(cluster);
    let comparison = compare_marks_of_nodes(cluster, &voters, voters.len() / 2 + 1);
    Ok(comparison.await?.proof)
}

/// Records the proof in `history`, if there is one. It must precede the gateway's first change.
pub async fn check_volume_marks(cluster: &ClusterHandle, history: &HistoryGuard) {
    // This check would hide the planted bug from the history checker, which it is meant to test.
    #[cfg(feature = "fault-injection")]
    if clast_faults::is_fault_set("bug_vote_from_old_disk") {
        return;
    }
    match compare_volume_marks(cluster).await {
        Ok(Some(proof)) => history.record_proof(proof),
        Ok(None) => {}
        Err(error) => tracing::warn!(%error, "cannot compare the volume marks"),
    }
}
