//! Rules out a restore since a volume was opened: a restore stops every voter of the `cluster` group.

use std::collections::BTreeSet;
use std::time::Duration;

use clast_metadata::ClusterView;
use clast_planner::{NodeId, SlotFileId, Volume};
use clast_protocol::GetElapsedTime;
use clast_raft::GroupId;
use clast_rpc::{Payload, Peer};
use clast_runtime::cluster::{ClusterHandle, get_peer};
use futures::future::join_all;
use tokio::time::Instant;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns false if most voters of `cluster` have been running since before one of `nodes` last opened its
/// file of `volume`. Only a recovery and the volume's writer open the files, and both have examined its tail.
pub(super) async fn may_precede_cold_start(
    cluster: &ClusterHandle,
    view: &ClusterView,
    volume: &Volume,
    nodes: &BTreeSet<NodeId>,
) -> bool {
    let (mut holder_calls, mut voter_calls, now) = (Vec::new(), Vec::new(), Instant::now());
    for (index, slot) in volume.iter_slots() {
        if nodes.contains(&slot.node)
            && let Some(node) = view.topology().get_node(slot.node)
        {
            let file = Some(volume.get_slot_file(index));
            holder_calls.push(fetch_age(cluster, get_peer(node), file, now));
        }
    }
    if holder_calls.is_empty() {
        return true;
    }
    let voters = cluster.metadata.raft().list_known_voters(GroupId::Cluster);
    for voter in &voters {
        voter_calls.push(fetch_age(cluster, voter.clone(), None, now));
    }
    let (open_ages, uptimes) = tokio::join!(join_all(holder_calls), join_all(voter_calls));
    let Some(open_age) = open_ages.into_iter().flatten().min() else {
        return true;
    };
    let older_voters = (uptimes.into_iter().flatten()).filter(|&uptime| uptime >= open_age);
    older_voters.count() <= voters.len() / 2
}

/// Returns the answer of `peer` to [`GetElapsedTime`], as of `request_time`.
async fn fetch_age(
    cluster: &ClusterHandle,
    peer: Peer,
    slot_file: Option<SlotFileId>,
    request_time: Instant,
) -> Option<Duration> {
    let request = GetElapsedTime { slot_file };
    let call = (cluster.rpc).call(&peer, &request, Payload::empty(), REQUEST_TIMEOUT);
    let (age, _) = call.await.ok()?;
    Some(age.saturating_sub(request_time.elapsed()))
}
