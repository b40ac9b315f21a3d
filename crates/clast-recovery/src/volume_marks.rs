//! Proves that `cluster` is old without the holders of the volumes that it lacks.
//!
//! Gateways store a signed *mark* with the newest volume in the data directories of the voters of `cluster`.
//! A backup of the Raft stores lacks it, and needs a majority of those voters to run.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use clast_metadata::MetadataError;
use clast_planner::VolumeId;
use clast_protocol::{ExchangeVolumeMark, RestrictionTicket};
use clast_raft::{BootstrapId, GroupId};
use clast_rpc::encoding::{decode, encode};
use clast_rpc::{FormatVersion, Payload, Peer, Ticket};
use clast_runtime::cluster::ClusterHandle;
use clast_runtime::history::HistoryGuard;
use clast_runtime::worker::Worker;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::retry_request;

const DELIVERY_INTERVAL: Duration = Duration::from_millis(500);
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
    match cluster.rpc.get_active_format() >= FormatVersion::V17 {
        true => cluster.metadata.raft().list_known_voters(GroupId::Cluster),
        false => Vec::new(),
    }
}

/// Returns the worker that keeps the marks of the voters current.
pub fn create_mark_sender(cluster: Arc<ClusterHandle>) -> Worker {
    let task = async move {
        let (mut delivered_claims, mut confirmed_voters) = (None, HashSet::new());
        loop {
            sleep(DELIVERY_INTERVAL).await;
            let newest = (cluster.get_view().archive_volumes().next_back()).map(|volume| volume.id);
            let Some((history, newest_volume)) = cluster.get_history().zip(newest) else {
                continue;
            };
            let claims = MarkClaims {
                history,
                newest_volume,
            };
            if delivered_claims.replace(claims) != Some(claims) {
                confirmed_voters.clear();
            }
            let mut voters = list_voters(&cluster);
            voters.retain(|voter| !confirmed_voters.contains(voter));
            if voters.is_empty() {
                continue;
            }
            let (mark, mut calls) = (encode_mark(&cluster, claims), Vec::new());
            for voter in &voters {
                calls.push(exchange_mark(&cluster, voter, Some(mark.clone())));
            }
            for (result, voter) in join_all(calls).await.into_iter().zip(voters) {
                confirmed_voters.extend(result.map(|_| voter));
            }
        }
    };
    Worker::new(task).require_history_check()
}

/// Returns a description of the proof, if a voter has a mark of a volume that the open `cluster` group
/// lacks. It waits only for a majority of them.
pub(crate) async fn compare_volume_marks(
    cluster: &ClusterHandle,
) -> Result<Option<String>, MetadataError> {
    let (voters, mut calls) = (list_voters(cluster), FuturesUnordered::new());
    for voter in &voters {
        calls.push(exchange_mark(cluster, voter, None));
    }
    let (mut answer_count, mut marked_volumes) = (0, Vec::new());
    while answer_count <= voters.len() / 2
        && let Some(answer) = calls.next().await
    {
        answer_count += usize::from(answer.is_some());
        let claims = answer
            .flatten()
            .and_then(|mark| verify_mark(cluster, &mark));
        let claims = claims.filter(|claims| Some(claims.history) == cluster.get_history());
        marked_volumes.extend(claims.map(|claims| claims.newest_volume));
    }
    drop(calls);
    let unknown_volume = (marked_volumes.into_iter().max())
        .filter(|&id| cluster.get_view().get_volume(id).is_none());
    let Some(id) = unknown_volume else {
        return Ok(None);
    };
    let view = retry_request(|| cluster.refresh_view()).await?;
    Ok((view.get_volume(id).is_none())
        .then(|| format!("it lacks volume {id}, whose creation a voter has recorded")))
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
