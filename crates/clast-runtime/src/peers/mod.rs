//! This gateway's own record of the health and load of each site, node and disk, shared by reads,
//! writes, repair and status.
//!
//! It reacts within a tenth of a second, where the committed node table takes several seconds. It
//! only orders choices: a suspect is still asked when nothing else suffices, and is no reason to
//! repair anything (I11).
//!
//! This module and `prober` have the clock and the I/O. The others hold the rules, and take the time
//! as an argument.

mod congestion;
mod disk;
mod fault;
mod forecast;
mod link;
mod prober;
mod silence;
mod survey;
mod table;
#[cfg(test)]
mod tests;
mod transfers;

use std::sync::Arc;
use std::time::Duration;

use clast_metadata::ClusterWatcher;
use clast_planner::{Generation, Node, NodeId, Topology};
use clast_protocol::IoReport;
use clast_rpc::Client;
use parking_lot::RwLock;
use tokio::time::{Instant, sleep};

use self::disk::DiskKey;
pub use self::disk::DiskLoad;
pub use self::fault::Role;
pub use self::forecast::{Forecast, PendingRead};
use self::link::Transfer;
pub use self::silence::MAX_SILENCE;
pub use self::survey::{SlowComponent, SlowReport};
pub use self::table::{AppendResponse, SILENCE_THRESHOLD};
use self::table::{HealthTable, compute_network_time};
use crate::admission::NodeLoad;
use crate::cluster::{ClusterHandle, get_peer};
use crate::worker::TaskGroup;

const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(3);
/// The interval at which a long operation has its node probed.
const POLL_INTERVAL: Duration = Duration::from_millis(70);

/// What this gateway has observed about the nodes. Clones share it.
#[derive(Clone)]
pub struct PeerHealth(Arc<Shared>);

struct Shared {
    rpc: Client,
    watcher: ClusterWatcher,
    tasks: TaskGroup,
    table: RwLock<HealthTable>,
}

/// Counts a read as open until it is dropped.
pub struct OpenRequest<'a> {
    health: &'a PeerHealth,
    node: &'a Node,
    file: Generation,
    disk: DiskKey,
    start_time: Instant,
}

impl OpenRequest<'_> {
    /// Records the node's own response, with `report` and `length` bytes. Returns whether that starts
    /// to replace the connection to the node.
    pub fn record_response(self, report: IoReport, length: u64) -> bool {
        let (shared, node, now) = (&self.health.0, self.node, Instant::now());
        let transfer = Transfer {
            start_time: self.start_time,
            network_time: compute_network_time(now - self.start_time, report),
            length,
        };
        let mut table = shared.table.write();
        table.record_file_disk(node, self.file, report);
        table.record_response(node, transfer, now);
        table.record_read(node, self.file, report, now - self.start_time, now);
        let is_slow = !node.address.ip().is_loopback()
            && (table.transfers).record_transfer(node.id, node.site, &transfer, now);
        drop(table);
        if is_slow {
            let (rpc, peer) = (shared.rpc.clone(), get_peer(node));
            shared.tasks.spawn(async move {
                let is_replaced = rpc.replace_connection(&peer, REPLACEMENT_TIMEOUT).await;
                tracing::debug!(%peer, is_replaced, "a connection was slow");
            });
        }
        is_slow
    }

    /// Records the `report` that a combiner has passed on, which says nothing about the node's link.
    pub fn record_relayed_report(self, report: IoReport) {
        let (table, now) = (&self.health.0.table, Instant::now());
        (table.write()).record_read(self.node, self.file, report, now - self.start_time, now);
    }

    /// Records an `Overloaded` response, and returns for how long the disk has given no other.
    pub fn record_refusal(self) -> Duration {
        let table = &self.health.0.table;
        (table.write()).record_refusal(self.node.id, self.disk, Instant::now())
    }
}

impl Drop for OpenRequest<'_> {
    fn drop(&mut self) {
        (self.health.0.table.write()).close_read(self.node.id, self.disk);
    }
}

impl PeerHealth {
    /// Creates an empty record. [`Self::run_surveys`] adds the nodes that get no requests.
    pub fn new(cluster: &ClusterHandle, tasks: TaskGroup) -> Self {
        let mut table = HealthTable::new(cluster.profile.tolerance());
        table.set_cluster_size(cluster.get_view().topology().nodes());
        Self(Arc::new(Shared {
            rpc: cluster.rpc.clone(),
            watcher: cluster.watcher.clone(),
            tasks,
            table: RwLock::new(table),
        }))
    }

    /// Returns whether `node` is unreachable or slow, or the disk with its `file` is stuck.
    pub fn is_suspect(&self, node: NodeId, file: Generation) -> bool {
        self.0.table.read().is_suspect(node, file, Instant::now())
    }

    /// Predicts the `pending` read of `file` from `node`, or a new one.
    pub fn forecast_read(
        &self,
        node: NodeId,
        file: Generation,
        pending: Option<PendingRead>,
    ) -> Forecast {
        (self.0.table.read()).forecast_read(node, file, pending, Instant::now())
    }

    /// Returns whether `node` has only one disk, whose reads hang, are very slow or are all refused.
    pub fn is_only_disk_stuck(&self, node: NodeId) -> bool {
        self.0.table.read().is_only_disk_stuck(node)
    }

    /// Returns for how long `node` has been unreachable, if it is.
    pub fn get_suspect_duration(&self, node: NodeId) -> Option<Duration> {
        (self.0.table.read()).get_suspect_duration(node, Instant::now())
    }

    /// Returns for how long `node` has answered no request, if it has an outage.
    pub fn get_outage_duration(&self, node: NodeId) -> Option<Duration> {
        (self.0.table.read()).get_outage_duration(node, Instant::now())
    }

    /// Returns the load of the disk on which `node` has `file`.
    pub fn get_load(&self, node: NodeId, file: Generation) -> DiskLoad {
        self.0.table.read().get_load(node, file, Instant::now())
    }

    /// Returns the mean time by which recent reads exceeded the lowest latency of their sites.
    pub fn get_congestion_delay(&self) -> Duration {
        self.0.table.read().congestion.get_delay(Instant::now())
    }

    /// Returns the part of the congestion delay that links and processors cause.
    pub fn get_link_delay(&self) -> Duration {
        self.0
            .table
            .read()
            .link_congestion
            .get_delay(Instant::now())
    }

    pub fn get_node_load(&self) -> NodeLoad {
        let (table, now) = (self.0.table.read(), Instant::now());
        NodeLoad {
            latency: table.read_latency.get_latency(now),
            congestion_delay: table.congestion.get_delay(now),
        }
    }

    /// Registers a read of `file` from `node`.
    pub fn open_request<'a>(&'a self, node: &'a Node, file: Generation) -> OpenRequest<'a> {
        OpenRequest {
            health: self,
            node,
            file,
            disk: self.0.table.write().open_read(node, file),
            start_time: Instant::now(),
        }
    }

    /// Makes `node` suspect after a connection error, until it answers a probe.
    pub fn record_connection_error(&self, node: &Node) {
        self.start_outage(node, false, Instant::now());
    }

    /// Completes when `node` is unreachable, and never while it is only busy. Waiters share probes.
    pub async fn wait_until_suspect(&self, node: &Node) {
        while self.get_suspect_duration(node.id).is_none() {
            sleep(POLL_INTERVAL).await;
            self.probe_if_silent(node);
        }
    }

    /// Records that `node` has failed in `role`.
    pub fn record_failure(&self, node: NodeId, role: Role) {
        (self.0.table.write()).record_failure(node, role, Duration::MAX, Instant::now());
    }

    /// Returns when the last failure of `node` in `role` expires, unless it has.
    pub fn find_failure_expiry(&self, node: NodeId, role: Role) -> Option<Instant> {
        let table = self.0.table.read();
        Some(table.find_failure(node, role, Instant::now())?.expiry_time)
    }

    /// Returns whether a failure of `node` in `role` is remembered.
    pub fn has_failed(&self, node: NodeId, role: Role) -> bool {
        self.find_failure_expiry(node, role).is_some()
    }

    /// Records the `responses`, in their order of arrival, to an append of `length` bytes for each holder.
    pub fn record_append(&self, responses: &[AppendResponse], length: u64, start_time: Instant) {
        (self.0.table.write()).record_append(responses, length, start_time, Instant::now());
    }

    /// Records that a write has stopped waiting for `node`, which was `lag` behind the other holders.
    pub fn record_stall(&self, node: NodeId, lag: Duration) {
        (self.0.table.write()).record_failure(node, Role::Holder, lag, Instant::now());
    }

    /// Returns by how much recent appends were delayed by holders that are not slow.
    pub fn get_append_tail(&self) -> Duration {
        self.0.table.read().get_append_tail(Instant::now())
    }

    /// Returns whether the link or the site of `node` is slow.
    pub fn is_slow(&self, node: &Node) -> bool {
        (self.0.table.read().find_slow_lag(node, Instant::now())).is_some()
    }

    /// Lists the nodes that a new volume should do without if it can, although they may not be slow.
    pub fn list_lagging_nodes(&self) -> Vec<NodeId> {
        self.0.table.read().list_lagging_nodes(Instant::now())
    }

    /// Returns the time that `node` is expected to add to an append, if writes should avoid it.
    /// That is `Duration::MAX` if the append is expected to fail.
    pub fn estimate_write_lag(&self, node: &Node) -> Option<Duration> {
        self.0.table.read().estimate_write_lag(node, Instant::now())
    }

    /// Lists the slow sites, and then the slow nodes and disks.
    pub fn list_slow_components(&self, topology: &Topology) -> Vec<SlowReport> {
        (self.0.table.read()).list_slow_components(topology, Instant::now())
    }
}
