//! Whether a load balancer should send reads to this gateway.
//!
//! The check must fail on a gateway that is cut off. It must pass during a fault that every gateway
//! shares and that leaves some files readable, or the load balancer would stop those reads too.

use std::time::Duration;

use clast_maintenance::clock::{MAX_SIGNATURE_SKEW, find_skewed_gateways};
use clast_protocol::Probe;
use clast_raft::GroupId;
use clast_rpc::Payload;
use clast_runtime::cluster::{ClusterHandle, get_peer};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout_at};

use super::StatusReporter;

const CHECK_TIMEOUT: Duration = Duration::from_secs(3);
/// Holders are probed only if no catalog shard has answered for this long.
const PROBE_DELAY: Duration = Duration::from_millis(300);

/// Why a gateway cannot serve reads.
#[derive(Debug, thiserror::Error)]
pub enum ReadinessError {
    /// Every request would be refused before it reads anything.
    #[error(
        "the access rules are older than access_cache_ttl, and the cluster group does not answer"
    )]
    StaleAccessRules,
    /// The history of the metadata is lost, or is not checked yet.
    #[error("the metadata is older than the slot files, or has not been compared with them yet")]
    UnconfirmedHistory,
    /// Signed requests would be refused, and another gateway would accept them.
    #[error(
        "this gateway's clock differs from those of the nodes by more than {} s",
        MAX_SIGNATURE_SKEW.as_secs()
    )]
    SkewedClock,
    /// No chunk can be decoded.
    #[error("{up_count} nodes are up, but a read needs {required_count}")]
    TooFewNodes {
        /// The number of nodes that are listed as up.
        up_count: usize,
        /// The number of symbols in a chunk.
        required_count: usize,
    },
    /// The gateway is cut off, or most of the cluster is down.
    #[error("no catalog shard answers, and too few nodes do")]
    Unreachable,
}

impl StatusReporter {
    /// Fails if this gateway's clock makes it refuse signatures that another gateway accepts.
    pub async fn check_clock(&self) -> Result<(), ReadinessError> {
        let skewed_gateways = find_skewed_gateways(&self.cluster).await;
        match skewed_gateways.contains(&self.cluster.session.gateway) {
            true => Err(ReadinessError::SkewedClock),
            false => Ok(()),
        }
    }

    /// Succeeds while this gateway can serve reads, if only of the files that it has looked up before.
    pub async fn check_read_readiness(&self) -> Result<(), ReadinessError> {
        let (cluster, deadline) = (&*self.cluster, Instant::now() + CHECK_TIMEOUT);
        let Ok(Ok(())) = timeout_at(deadline, self.history.confirm_history()).await else {
            return Err(ReadinessError::UnconfirmedHistory);
        };
        let Ok(Ok(())) = timeout_at(deadline, self.access_clock.require_recent_view()).await else {
            return Err(ReadinessError::StaleAccessRules);
        };
        let view = cluster.get_view();
        let up_count = view.topology().nodes().filter(|node| node.is_up()).count();
        let required_count = cluster.profile.symbol_count();
        if up_count < required_count {
            return Err(ReadinessError::TooFewNodes {
                up_count,
                required_count,
            });
        }
        let check = async {
            tokio::select! {
                true = can_reach_shard(cluster) => true,
                true = can_reach_holders(cluster) => true,
                else => false,
            }
        };
        match timeout_at(deadline, check).await {
            Ok(true) => Ok(()),
            _ => Err(ReadinessError::Unreachable),
        }
    }
}

async fn can_reach_shard(cluster: &ClusterHandle) -> bool {
    let queries = FuturesUnordered::new();
    for group in cluster.metadata.raft().list_groups() {
        if group != GroupId::Cluster {
            queries.push(cluster.metadata.send_test_query(group));
        }
    }
    queries.any(|result| async move { result.is_ok() }).await
}

/// Returns whether as many holders of the newest volume answer as a chunk has symbols.
async fn can_reach_holders(cluster: &ClusterHandle) -> bool {
    sleep(PROBE_DELAY).await;
    let view = cluster.get_view();
    let Some(volume) = view.volumes().max_by_key(|volume| volume.id) else {
        return false;
    };
    let mut probes = FuturesUnordered::new();
    for slot in volume.slots.iter() {
        if let Some(peer) = view.topology().get_node(slot.node).map(get_peer) {
            probes.push(async move {
                let call = (cluster.rpc).call(&peer, &Probe, Payload::empty(), CHECK_TIMEOUT);
                call.await.is_ok_and(|(report, _)| report.ready)
            });
        }
    }
    let mut ready_count = 0;
    while let Some(is_ready) = probes.next().await {
        ready_count += usize::from(is_ready);
        if ready_count == cluster.profile.symbol_count() {
            return true;
        }
    }
    false
}
