//! Probes the nodes that rendezvous hashing assigns to this gateway.
//!
//! An update carries the revision that the node had before its probe was sent, so an observation
//! from before a restart of the node cannot overwrite its new registration. Only the votes of other
//! probers, whose probes time out at about the same time, advance that revision.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use clast_metadata::{ClusterView, NodeUpdate, NodeUsage};
use clast_planner::{GatewayId, Membership, Node, NodeId, Timestamp};
use clast_protocol::{DiskState, NodeReport};
use clast_runtime::cluster::ClusterHandle;
use clast_runtime::peers::PeerHealth;
use clast_runtime::worker::TaskGroup;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::damage::commit_lost_slots;
use super::disks::commit_disks;
use super::liveness::{Observer, ProbeHistory, ProbeOutcome, has_only_gained_votes, plan_update};
use super::probers::{Connectivity, Gateways, Probers};
use super::timeout::ProbeTimeout;

const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// The interval while probes of a node fail and the node table still lists it as up.
const CONFIRMATION_INTERVAL: Duration = Duration::from_millis(300);
const MAX_UPDATES_PER_COMMIT: usize = 1024;
/// The pause between two commits, in which the updates of a mass failure accumulate.
const COMMIT_INTERVAL: Duration = Duration::from_millis(100);

/// What the probe tasks of one gateway share.
struct ProbeState {
    peer_health: PeerHealth,
    timeout: ProbeTimeout,
    connectivity: Mutex<Connectivity>,
    /// The nodes that are listed as up, and have failed their last probe.
    failing_nodes: Mutex<BTreeSet<NodeId>>,
}

impl ProbeState {
    fn set_failing(&self, node: NodeId, is_failing: bool) {
        let mut nodes = self.failing_nodes.lock();
        if is_failing {
            nodes.insert(node);
        } else {
            nodes.remove(&node);
        }
    }

    fn build_observer(&self, gateway: GatewayId) -> Observer {
        let assigned_count = self.connectivity.lock().count_assigned_nodes(gateway);
        Observer {
            gateway,
            is_isolated: self.failing_nodes.lock().len() > assigned_count / 2,
        }
    }
}

/// Runs one probe task for each node in the node table.
pub(super) async fn probe_nodes(
    cluster: Arc<ClusterHandle>,
    peer_health: PeerHealth,
    tasks: TaskGroup,
) {
    let (sender, receiver) = mpsc::channel(MAX_UPDATES_PER_COMMIT);
    tasks.spawn(commit_updates(cluster.clone(), receiver));
    let state = Arc::new(ProbeState {
        peer_health,
        timeout: ProbeTimeout::new(Instant::now()),
        connectivity: Mutex::default(),
        failing_nodes: Mutex::default(),
    });
    let mut monitors = HashMap::new();
    loop {
        let view = cluster.get_view();
        let topology = Arc::clone(view.topology());
        let connectivity = Connectivity::new(&topology, &list_gateways(&view));
        drop(view);
        *state.connectivity.lock() = connectivity;
        (state.failing_nodes.lock()).retain(|&id| topology.get_node(id).is_some());
        monitors.retain(|&id, _| topology.get_node(id).is_some());
        for node in topology.nodes() {
            monitors.entry(node.id).or_insert_with(|| {
                let monitor = monitor_node(cluster.clone(), node.id, state.clone(), sender.clone());
                AbortOnDropHandle::new(tokio::spawn(monitor))
            });
        }
        sleep(PROBE_INTERVAL).await;
    }
}

async fn monitor_node(
    cluster: Arc<ClusterHandle>,
    id: NodeId,
    state: Arc<ProbeState>,
    updates: mpsc::Sender<NodeUpdate>,
) {
    let mut history = ProbeHistory::default();
    // A random phase spreads the probes of all nodes over the interval.
    let mut delay = PROBE_INTERVAL.mul_f64(rand::random());
    loop {
        sleep(delay).await;
        delay = PROBE_INTERVAL;
        let Some((mut node, probers)) = find_assignment(&cluster, &state, id) else {
            state.set_failing(id, false);
            history = ProbeHistory::default();
            continue;
        };
        history.record_entry(&node);
        let start_time = Instant::now();
        let outcome = probe_node(&cluster, &node, &state).await;
        let outage_duration = state.peer_health.get_outage_duration(id);
        let verdict = (history.record_outcome(outcome, start_time.elapsed()))
            .map(|verdict| verdict.antedate_failure(outage_duration, PROBE_INTERVAL));
        if let Some(current) = cluster.get_view().topology().get_node(id)
            && has_only_gained_votes(&node, current)
        {
            node = current.clone();
        }
        let is_failing = history.is_failing() && node.is_up();
        state.set_failing(id, is_failing);
        if is_failing {
            delay = CONFIRMATION_INTERVAL;
        }
        let observer = state.build_observer(cluster.session.gateway);
        let update = verdict
            .and_then(|verdict| plan_update(&node, &probers, observer, verdict, Timestamp::now()));
        if let Some(update) = update
            && updates.send(update).await.is_err()
        {
            return;
        }
    }
}

/// Returns the live gateways.
fn list_gateways(view: &ClusterView) -> Gateways {
    (view.gateways().filter(|record| record.is_live))
        .map(|record| (record.session.gateway, record.site))
        .collect()
}

/// Returns the node `id` and its probers if this gateway is one of them.
fn find_assignment(
    cluster: &ClusterHandle,
    state: &ProbeState,
    id: NodeId,
) -> Option<(Node, Probers)> {
    let view = cluster.get_view();
    let node = view.topology().get_node(id)?;
    let gateways = list_gateways(&view);
    let probers = state.connectivity.lock().select_probers(node, &gateways);
    let is_assigned = node.membership != Membership::Removed
        && probers.all.contains_key(&cluster.session.gateway);
    is_assigned.then(|| (node.clone(), probers))
}

async fn probe_node(cluster: &ClusterHandle, node: &Node, state: &ProbeState) -> ProbeOutcome {
    let (timeout, start_time) = (&state.timeout, Instant::now());
    let result = (state
        .peer_health
        .request_report(node, timeout.get_timeout(start_time)))
    .await;
    if result.is_ok() {
        timeout.record_latency(start_time.elapsed(), Instant::now());
    }
    if let Ok(report) = &result
        && let Err(error) = commit_disks(cluster, node, report).await
    {
        tracing::debug!(node = node.name, %error, "cannot commit the state of disks");
    }
    match result {
        Ok(report) if report.ready => {
            commit_lost_slots(cluster, node, report.lost_slots).await;
            ProbeOutcome::Ready(NodeUsage {
                capacity_bytes: report.capacity_bytes,
                free_bytes: report.free_bytes,
            })
        }
        Ok(report) if report.is_stopping => ProbeOutcome::Stopping,
        Ok(report) if has_only_failed_disks(&report) => {
            commit_lost_slots(cluster, node, report.lost_slots).await;
            ProbeOutcome::NotReady
        }
        Ok(_) => ProbeOutcome::NotReady,
        Err(error) => {
            tracing::debug!(node = node.name, %error, "a probe failed");
            ProbeOutcome::Failed
        }
    }
}

/// Returns whether the node of `report` is not ready because all its disks have failed.
fn has_only_failed_disks(report: &NodeReport) -> bool {
    let mut states = report.directories.iter().map(|entry| entry.disk.state);
    !report.directories.is_empty() && states.all(|state| state == DiskState::Failed)
}

/// Commits updates in batches. The next probe of a node repeats an update that was not applied.
async fn commit_updates(cluster: Arc<ClusterHandle>, mut receiver: mpsc::Receiver<NodeUpdate>) {
    let mut updates = Vec::new();
    while receiver
        .recv_many(&mut updates, MAX_UPDATES_PER_COMMIT)
        .await
        > 0
    {
        match cluster.metadata.update_nodes(updates.clone()).await {
            Ok(results) => {
                for (update, _) in updates
                    .iter()
                    .zip(results)
                    .filter(|(_, is_applied)| *is_applied)
                {
                    log_liveness_change(&cluster, update);
                }
            }
            Err(error) => tracing::debug!(%error, "cannot commit node updates"),
        }
        updates.clear();
        sleep(COMMIT_INTERVAL).await;
    }
}

fn log_liveness_change(cluster: &ClusterHandle, update: &NodeUpdate) {
    if let Some(liveness) = update.liveness
        && let Some(node) = cluster.get_view().topology().get_node(update.node)
    {
        tracing::info!(
            node = node.name,
            ?liveness,
            "the liveness of a node has changed"
        );
    }
}
