//! Compares this gateway's clock with those of the nodes, which are too many to be wrong together.

use std::time::Duration;

use clast_planner::{GatewayId, Timestamp};
use clast_protocol::GetMetrics;
use clast_rpc::Payload;
use clast_runtime::cluster::{ClusterHandle, get_peer};
use futures::future::join_all;
use rand::seq::IteratorRandom;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// A gateway refuses a signature whose time differs from its own by more than this.
pub const MAX_SIGNATURE_SKEW: Duration = Duration::from_mins(15);

/// Returns by how many milliseconds the median clock of some nodes is ahead of this gateway's, or
/// `None` if none answers.
async fn measure_offset(cluster: &ClusterHandle) -> Option<i64> {
    let view = cluster.get_view();
    let nodes = (view.topology().nodes().filter(|node| node.is_readable()))
        .choose_multiple(&mut rand::rng(), 2 * cluster.profile.tolerance() + 1);
    let calls = Vec::from_iter(nodes.into_iter().map(|node| async move {
        let peer = get_peer(node);
        let result = (cluster.rpc).call(&peer, &GetMetrics, Payload::empty(), CALL_TIMEOUT);
        let (time, now) = (result.await.ok()?.0.times.now, Timestamp::now());
        time.0.checked_signed_diff(now.0)
    }));
    let mut offsets = Vec::from_iter(join_all(calls).await.into_iter().flatten());
    offsets.sort_unstable();
    offsets.get(offsets.len() / 2).copied()
}

/// Returns how far this gateway's clock is behind those of the nodes, or `None` if none answers.
pub(crate) async fn measure_clock_lag(cluster: &ClusterHandle) -> Option<Duration> {
    let offset = measure_offset(cluster).await?;
    Some(Duration::from_millis(offset.try_into().unwrap_or(0)))
}

/// Returns a time that the nodes and all live gateways have reached, so that no wrong clock makes
/// something expire early.
pub(crate) async fn fetch_earliest_time(cluster: &ClusterHandle) -> Timestamp {
    let Some(offset) = measure_offset(cluster).await else {
        return Timestamp(0);
    };
    let now = Timestamp(Timestamp::now().0.saturating_add_signed(offset.min(0)));
    cluster.get_view().get_earliest_time(now)
}

/// Returns the live gateways that refuse the signatures of clients with the nodes' time, provided
/// that another one accepts them. If all gateways disagree with the nodes, the nodes may be wrong.
pub async fn find_skewed_gateways(cluster: &ClusterHandle) -> Vec<GatewayId> {
    let is_skewed =
        |left: u64, right| Duration::from_millis(left.abs_diff(right)) > MAX_SIGNATURE_SKEW;
    let view = cluster.get_view();
    let times = Vec::from_iter(view.gateways().filter_map(|record| {
        let condition = record.condition.as_ref().filter(|_| record.is_live)?;
        Some((record.session.gateway, condition.time.0))
    }));
    // While the gateways agree, no node is asked.
    let now = Timestamp::now().0;
    if !times.iter().any(|&(_, time)| is_skewed(time, now)) {
        return Vec::new();
    }
    let Some(offset) = measure_offset(cluster).await else {
        return Vec::new();
    };
    let (skewed, others): (Vec<_>, Vec<_>) = (times.into_iter())
        .partition(|&(_, time)| is_skewed(time, now.saturating_add_signed(offset)));
    match others.is_empty() {
        true => Vec::new(),
        false => skewed.into_iter().map(|(gateway, _)| gateway).collect(),
    }
}
