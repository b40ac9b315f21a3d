//! Obtains a chain's permits from its helpers and targets, which limit their own disks and links.
//!
//! A chain that one node refuses returns all its permits, and waits in that node's queue. It then asks
//! the others again, without waiting. No chain waits while it holds a permit, so none can deadlock.
//!
//! A node that does not answer counts as having admitted the chain, whose own requests then find the
//! fault. A node that delays a chain for longer than its transfers explain is overruled.

use std::collections::BTreeMap;
use std::time::Duration;

use clast_planner::repair::Chain;
use clast_planner::{NodeId, SlotFileId};
use clast_protocol::{
    Admission, AdmissionMode, AdmitStream, ChainPlan, LinkReservation, MAX_ADMISSION_WAIT,
    PermitId, ReleaseStream,
};
use clast_rpc::{CallError, Payload, Peer, TransportError};
use clast_runtime::cluster::ClusterHandle;
use futures::future::join_all;
use tokio::time::Instant;

use super::Coordinator;
use super::throttle::{RATE_REFRESH_INTERVAL, get_node_rate};

const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const MIN_WAIT_TIMEOUT: Duration = Duration::from_secs(60);
/// Four times the longest that one span takes of a node's rate.
const WAIT_TIMEOUT_PER_TRANSFER: Duration = Duration::from_secs(16);
/// Bounds the requests to a node that refuses without queueing.
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// One slot file that a chain reads or writes.
struct Stream<'a> {
    node: NodeId,
    peer: &'a Peer,
    slot_file: SlotFileId,
}

/// The permits of one attempt. Dropping it returns them.
pub(super) struct ChainPermit<'a> {
    coordinator: &'a Coordinator,
    id: PermitId,
    peers: Vec<Peer>,
}

impl Drop for ChainPermit<'_> {
    fn drop(&mut self) {
        let request = ReleaseStream { permit: self.id };
        for peer in self.peers.drain(..) {
            let rpc = self.coordinator.cluster.rpc.clone();
            self.coordinator.tasks.spawn(async move {
                let call = rpc.call(&peer, &request, Payload::empty(), CALL_TIMEOUT);
                call.await.ok();
            });
        }
    }
}

/// What has delayed a chain.
#[derive(Default)]
pub(super) struct AdmissionDelay {
    /// Whether it has waited for the rate of a node.
    pub is_throttled: bool,
    /// The node that withheld its permit until the timeout.
    pub overruled_node: Option<NodeId>,
}

/// The admission of one run of a chain.
pub(super) struct ChainAdmission<'a> {
    coordinator: &'a Coordinator,
    plan: &'a ChainPlan,
    streams: Vec<Stream<'a>>,
    length: u64,
    /// The reservations that have not been sent yet.
    reservations: BTreeMap<NodeId, LinkReservation>,
    start_time: Instant,
}

impl<'a> ChainAdmission<'a> {
    /// `plan` is the message for `chain`. The files of its targets must exist.
    pub fn new(coordinator: &'a Coordinator, chain: &Chain, plan: &'a ChainPlan) -> Self {
        let hops = (chain.hops.iter().zip(&plan.hops))
            .map(|(hop, entry)| (hop.node, &entry.peer, entry.slot_file));
        let targets = (chain.targets.iter().zip(&plan.targets))
            .map(|(target, entry)| (target.node, &entry.peer, entry.slot_file));
        let streams = hops.chain(targets).map(|(node, peer, slot_file)| Stream {
            node,
            peer,
            slot_file,
        });
        let length = plan.span.get_stop_offset() - plan.span.range.start;
        let mut reservations = BTreeMap::<_, LinkReservation>::new();
        for (sender, receiver, count) in chain.iter_edges() {
            reservations.entry(sender).or_default().sent_bytes += count as u64 * length;
            reservations.entry(receiver).or_default().received_bytes += count as u64 * length;
        }
        let view = coordinator.cluster.get_view();
        for (&node, reservation) in &mut reservations {
            reservation.rate = get_node_rate(&view, node);
        }
        Self {
            coordinator,
            plan,
            streams: streams.filter(|_| length > 0).collect(),
            length,
            reservations,
            start_time: Instant::now(),
        }
    }

    /// Waits until the chain may run, and returns its permits. `margin` is that of its volume.
    pub async fn acquire_permit(
        mut self,
        margin: i64,
        delay: &mut AdmissionDelay,
    ) -> ChainPermit<'a> {
        // The index of the stream whose queue the next attempt joins.
        let mut refused_index = None;
        loop {
            let mut permit = self.create_permit();
            let (mut mode, mut indices) = (AdmissionMode::Immediate, self.list_indices());
            if let Some(index) = refused_index {
                if !self.wait_in_queue(&mut permit, index, margin).await {
                    delay.overruled_node = Some(self.streams[index].node);
                    return permit;
                }
                mode = AdmissionMode::Overcommitted;
                indices.remove(index);
            }
            let responses = self.request_permits(&mut permit, indices, mode).await;
            let busiest = (responses.iter())
                .filter(|(_, admission)| admission.refusal_load.is_some())
                .max_by_key(|(index, admission)| {
                    (admission.refusal_load, self.streams[*index].node)
                });
            refused_index = busiest.map(|&(index, _)| index);
            let backlogs = Vec::from_iter(
                (responses.iter())
                    .filter(|(_, admission)| admission.backlog_bytes > 0)
                    .map(|(index, admission)| (self.streams[*index].node, admission.backlog_bytes)),
            );
            if refused_index.is_none() && backlogs.is_empty() {
                return permit;
            }
            drop(permit);
            delay.is_throttled |= !backlogs.is_empty();
            delay.overruled_node = match refused_index.map(|index| self.streams[index].node) {
                Some(node) if self.is_overdue(node) => Some(node),
                _ => self.wait_for_backlogs(backlogs).await,
            };
            if delay.overruled_node.is_some() {
                return self.create_permit();
            }
        }
    }

    fn list_indices(&self) -> Vec<usize> {
        (0..self.streams.len()).collect()
    }

    fn create_permit(&self) -> ChainPermit<'a> {
        ChainPermit {
            coordinator: self.coordinator,
            id: PermitId(rand::random()),
            peers: Vec::new(),
        }
    }

    /// Returns false if the node of stream `index` is overdue.
    async fn wait_in_queue(
        &mut self,
        permit: &mut ChainPermit<'_>,
        index: usize,
        margin: i64,
    ) -> bool {
        while !self.is_overdue(self.streams[index].node) {
            let (request_time, elapsed) = (Instant::now(), self.start_time.elapsed());
            let mode = AdmissionMode::Queued { margin, elapsed };
            let responses = self.request_permits(permit, vec![index], mode).await;
            if responses[0].1.refusal_load.is_none() {
                return true;
            }
            permit.peers.clear();
            tokio::time::sleep_until(request_time + MIN_RETRY_INTERVAL).await;
        }
        false
    }

    /// Asks for the permits of the streams at `indices` at once, and returns the response for each index.
    async fn request_permits(
        &mut self,
        permit: &mut ChainPermit<'_>,
        indices: Vec<usize>,
        mode: AdmissionMode,
    ) -> Vec<(usize, Admission)> {
        let (cluster, length) = (&self.coordinator.cluster, self.length);
        let rpc = &cluster.rpc;
        let timeout = match mode {
            AdmissionMode::Queued { .. } => MAX_ADMISSION_WAIT + CALL_TIMEOUT,
            _ => CALL_TIMEOUT,
        };
        let calls = indices.into_iter().map(|index| {
            let stream = &self.streams[index];
            let request = AdmitStream {
                permit: permit.id,
                slot_file: stream.slot_file,
                class: self.plan.class,
                length,
                mode,
                reservation: self.reservations.remove(&stream.node),
            };
            permit.peers.push(stream.peer.clone());
            async move {
                let result = rpc.call(stream.peer, &request, Payload::empty(), timeout);
                let mut admission = match result.await {
                    Ok((admission, _)) => admission,
                    // A node of an older release limits nothing, so its transfers take equal shares.
                    Err(CallError::NotSent(TransportError::Rejected(_))) => Admission {
                        refusal_load: None,
                        backlog_bytes: length * count_transfers(cluster, stream.node) as u64,
                    },
                    Err(_) => Admission::default(),
                };
                // Otherwise a node could claim a new backlog in every attempt.
                admission.backlog_bytes *= u64::from(request.reservation.is_some());
                (index, admission)
            }
        });
        join_all(Vec::from_iter(calls)).await
    }

    /// Waits until the rate of each node has covered its bytes, or returns a node that is overdue.
    async fn wait_for_backlogs(&self, mut backlogs: Vec<(NodeId, u64)>) -> Option<NodeId> {
        let mut delay = Duration::ZERO;
        loop {
            let (view, mut max_seconds) = (self.coordinator.cluster.get_view(), 0.0);
            backlogs.retain_mut(|(node, length)| {
                let rate = get_node_rate(&view, *node) as f64;
                *length = length.saturating_sub((rate * delay.as_secs_f64()).ceil() as u64);
                max_seconds = (*length as f64 / rate).max(max_seconds);
                *length > 0
            });
            drop(view);
            let mut nodes = backlogs.iter().map(|&(node, _)| node);
            let overdue_node = nodes.find(|&node| self.is_overdue(node));
            if backlogs.is_empty() || overdue_node.is_some() {
                return overdue_node;
            }
            let sleep_time = Instant::now();
            let seconds = max_seconds.min(RATE_REFRESH_INTERVAL.as_secs_f64());
            tokio::time::sleep(Duration::from_secs_f64(seconds)).await;
            delay = sleep_time.elapsed();
            let metrics = &self.coordinator.metrics;
            (metrics.throttled_milliseconds).inc_by(delay.as_millis() as u64);
        }
    }

    fn is_overdue(&self, node: NodeId) -> bool {
        let (cluster, elapsed) = (&self.coordinator.cluster, self.start_time.elapsed());
        elapsed > MIN_WAIT_TIMEOUT
            && elapsed > WAIT_TIMEOUT_PER_TRANSFER * count_transfers(cluster, node) as u32
    }
}

/// Counts the volumes with transfers in which `node` may take part.
fn count_transfers(cluster: &ClusterHandle, node: NodeId) -> usize {
    (cluster.get_view().volumes_with_transfers())
        .filter(|volume| volume.iter_nodes().any(|other| other == node))
        .count()
}
