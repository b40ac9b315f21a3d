//! This gateway's own record of each node's health and load, shared by reads, writes and repair.
//!
//! It reacts within a fifth of a second, where the committed node table takes several seconds. It
//! only orders choices: a suspect is still asked when nothing else suffices, and is no reason to
//! repair anything (I11).

mod congestion;
mod transfers;

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use clast_metadata::ClusterWatcher;
use clast_planner::{Node, NodeId};
use clast_protocol::{IoReport, Probe, Read, SlotError};
use clast_rpc::{CallError, Client, Payload, Peer};
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use self::congestion::CongestionMeter;
pub use self::transfers::Transfer;
use self::transfers::TransferMonitor;
use crate::cluster::{ClusterHandle, get_peer};
use crate::worker::TaskGroup;

/// A node that is awaited, and has answered nothing for this long, gets a probe.
const SILENCE_THRESHOLD: Duration = Duration::from_millis(70);
/// A node is silent if a probe takes this long, and twice as long as the previous one and as
/// the congestion delay.
const MIN_SUSPICION_TIMEOUT: Duration = Duration::from_millis(110);
const MAX_SUSPICION_TIMEOUT: Duration = Duration::from_millis(1800);
/// Lets a gateway that was itself paused read the answers that arrived meanwhile.
const GRACE_PERIOD: Duration = Duration::from_millis(20);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(50);
const MAX_PROBE_INTERVAL: Duration = Duration::from_millis(500);
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(3);
const TRIAL_INTERVAL: Duration = Duration::from_secs(1);
/// If more than one in this many nodes are silent at once, this gateway is probably the slow one.
const NODES_PER_SILENT_NODE: usize = 5;
/// Disks rarely hang together, and each avoided node adds load to the others.
const NODES_PER_STUCK_NODE: usize = 30;
const MIN_STUCK_LIMIT: usize = 2;
/// An older report says nothing about a queue.
const REPORT_LIFETIME: Duration = Duration::from_secs(1);
/// Limits the effect of a false report.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(2);
/// Limits the effect of one long operation on the mean service time.
const MAX_SERVICE_TIME: Duration = Duration::from_millis(400);
/// The service time of a run on a hard disk.
const INITIAL_SERVICE_TIME: Duration = Duration::from_millis(12);

/// What this gateway has observed about the nodes. Clones share it.
#[derive(Clone)]
pub struct PeerHealth(Arc<Shared>);

struct Shared {
    rpc: Client,
    watcher: ClusterWatcher,
    tasks: TaskGroup,
    tolerance: usize,
    congestion: Arc<CongestionMeter>,
    transfers: Mutex<TransferMonitor>,
    records: RwLock<HashMap<NodeId, Arc<PeerRecord>>>,
}

#[derive(Default)]
struct PeerRecord {
    state: Mutex<PeerState>,
    outage_start: Notify,
}

#[derive(Default)]
struct PeerState {
    outage_start_time: Option<Instant>,
    /// The only evidence of the outage is a timeout.
    is_silent: bool,
    /// The node answers probes, but its reads hang, are very slow or are all refused.
    is_stuck: bool,
    /// The time of the first `Overloaded` response since the last successful read.
    refusal_start_time: Option<Instant>,
    is_probing: bool,
    probe_latency: Duration,
    min_read_latency: Option<Duration>,
    last_answer_time: Option<Instant>,
    open_request_count: u32,
    last_report: Option<(Instant, Duration)>,
    service_time: Option<Duration>,
}

/// The load of a node's disks, as far as this gateway's reads show it.
#[derive(Clone, Copy, Debug, Default)]
pub struct PeerLoad {
    /// The last reported queue delay, or zero if the report is old.
    pub queue_delay: Duration,
    /// The mean disk time of recent reads.
    pub service_time: Duration,
    /// The number of this gateway's unanswered reads.
    pub open_request_count: u32,
}

impl PeerLoad {
    /// Estimates the time that one more read would spend at the disk.
    pub fn estimate_delay(&self) -> Duration {
        self.queue_delay + self.service_time * (self.open_request_count + 1)
    }
}

/// Counts a read as open until it is dropped.
pub struct OpenRequest {
    record: Arc<PeerRecord>,
    congestion: Arc<CongestionMeter>,
    start_time: Instant,
}

impl OpenRequest {
    /// Records the `report` in the response.
    pub fn record_report(self, report: IoReport) {
        let (mut state, now) = (self.record.state.lock(), Instant::now());
        state.last_answer_time = Some(now);
        state.refusal_start_time = None;
        state.last_report = Some((now, report.queue_delay.min(MAX_QUEUE_DELAY)));
        let mean = state.service_time.unwrap_or(INITIAL_SERVICE_TIME);
        state.service_time = Some((7 * mean + report.service_time.min(MAX_SERVICE_TIME)) / 8);
        let latency = now - self.start_time;
        let min_latency = state.min_read_latency.unwrap_or(latency).min(latency);
        state.min_read_latency = Some(min_latency);
        self.congestion.record_delay(latency - min_latency);
    }

    /// Records an `Overloaded` response, and returns for how long the node has sent no other.
    pub fn record_refusal(self) -> Duration {
        let mut state = self.record.state.lock();
        let start_time = state.refusal_start_time.get_or_insert_with(Instant::now);
        start_time.elapsed()
    }
}

impl Drop for OpenRequest {
    fn drop(&mut self) {
        self.record.state.lock().open_request_count -= 1;
    }
}

impl PeerHealth {
    /// Creates an empty record for a code that tolerates `tolerance` losses.
    pub fn new(cluster: &ClusterHandle, tasks: TaskGroup) -> Self {
        Self(Arc::new(Shared {
            rpc: cluster.rpc.clone(),
            watcher: cluster.watcher.clone(),
            tasks,
            tolerance: cluster.profile.tolerance(),
            congestion: Arc::default(),
            transfers: Mutex::default(),
            records: RwLock::default(),
        }))
    }

    /// Returns whether `node` is unreachable, or its reads hang.
    pub fn is_suspect(&self, node: NodeId) -> bool {
        self.read_state(node, |state| {
            state.outage_start_time.is_some() || state.is_stuck
        })
    }

    /// Returns for how long `node` has been unreachable, if it is.
    pub fn get_suspect_duration(&self, node: NodeId) -> Option<Duration> {
        self.read_state(node, |state| Some(state.outage_start_time?.elapsed()))
    }

    /// Returns the load of `node`.
    pub fn get_load(&self, node: NodeId) -> PeerLoad {
        self.read_state(node, |state| PeerLoad {
            queue_delay: (state.last_report)
                .filter(|(time, _)| time.elapsed() < REPORT_LIFETIME)
                .map_or(Duration::ZERO, |(_, queue_delay)| queue_delay),
            service_time: state.service_time.unwrap_or(INITIAL_SERVICE_TIME),
            open_request_count: state.open_request_count,
        })
    }

    /// Returns the mean time by which recent reads exceeded the lowest latency of their nodes.
    pub fn get_congestion_delay(&self) -> Duration {
        self.0.congestion.get_delay()
    }

    /// Registers a read from the disk of `node`.
    pub fn open_request(&self, node: NodeId) -> OpenRequest {
        let record = self.get_record(node);
        record.state.lock().open_request_count += 1;
        OpenRequest {
            record,
            congestion: self.0.congestion.clone(),
            start_time: Instant::now(),
        }
    }

    /// Records `transfer`, and returns whether that starts to replace the connection to `node`.
    pub fn record_transfer(&self, node: &Node, transfer: &Transfer) -> bool {
        let is_slow = !node.address.ip().is_loopback()
            && (self.0.transfers.lock()).record_transfer(node.id, node.site, transfer);
        if is_slow {
            let (rpc, peer) = (self.0.rpc.clone(), get_peer(node));
            self.0.tasks.spawn(async move {
                let is_replaced = rpc.replace_connection(&peer, REPLACEMENT_TIMEOUT).await;
                tracing::debug!(%peer, is_replaced, "a connection was slow");
            });
        }
        is_slow
    }

    /// Makes `node` suspect after a connection error, until it answers a probe.
    pub fn record_failure(&self, node: &Node) {
        let record = self.get_record(node.id);
        record.start_outage(false);
        self.start_probing(node, &record);
    }

    /// Probes `node` in the background, which makes it suspect for as long as it does not answer.
    pub fn probe_node(&self, node: &Node) {
        self.start_probing(node, &self.get_record(node.id));
    }

    /// Completes when `node` is unreachable, and never while it is only busy. Waiters share probes.
    pub async fn wait_until_suspect(&self, node: &Node) {
        let record = self.get_record(node.id);
        let mut outage_start = pin!(record.outage_start.notified());
        if record.state.lock().outage_start_time.is_some() {
            return;
        }
        while timeout(SILENCE_THRESHOLD, &mut outage_start).await.is_err() {
            let last_answer_time = record.state.lock().last_answer_time;
            if last_answer_time.is_none_or(|time| time.elapsed() >= SILENCE_THRESHOLD) {
                self.start_probing(node, &record);
            }
        }
    }

    /// Makes `node` suspect because its reads hang, are very slow or are all refused, until it
    /// answers `trial`. Then runs `follow_up`, unless the node was already stuck.
    pub fn record_stuck_read(
        &self,
        node: &Node,
        trial: Read,
        follow_up: impl Future<Output = ()> + Send + 'static,
    ) {
        let (record, id) = (self.get_record(node.id), node.id);
        let limit = (self.count_nodes() / NODES_PER_STUCK_NODE).max(MIN_STUCK_LIMIT);
        let mut was_stuck = true;
        self.mark_within_limit(
            &record,
            limit,
            |state| state.is_stuck,
            || {
                was_stuck = std::mem::replace(&mut record.state.lock().is_stuck, true);
            },
        );
        if was_stuck {
            return;
        }
        let health = self.clone();
        self.0.tasks.spawn(async move {
            sleep(TRIAL_INTERVAL).await;
            while let Some(peer) = health.find_live_peer(id) {
                let trial_timeout = TRIAL_INTERVAL + 3 * health.get_congestion_delay();
                let call = (health.0.rpc).call(&peer, &trial, Payload::empty(), trial_timeout);
                match call.await {
                    Err(CallError::Remote(SlotError::Overloaded { .. })) => {
                        sleep(TRIAL_INTERVAL).await;
                    }
                    Err(error) if error.is_timeout() => {}
                    _ => break,
                }
            }
            record.state.lock().is_stuck = false;
            follow_up.await;
        });
    }

    fn read_state<T>(&self, node: NodeId, read: impl FnOnce(&PeerState) -> T) -> T {
        match self.0.records.read().get(&node) {
            Some(record) => read(&record.state.lock()),
            None => read(&PeerState::default()),
        }
    }

    fn get_record(&self, node: NodeId) -> Arc<PeerRecord> {
        let record = self.0.records.read().get(&node).cloned();
        record.unwrap_or_else(|| self.0.records.write().entry(node).or_default().clone())
    }

    fn count_nodes(&self) -> usize {
        self.0.watcher.get_view().topology().nodes().len()
    }

    /// Calls `mark` unless `is_marked` already holds for `limit` nodes other than that of `record`.
    fn mark_within_limit(
        &self,
        record: &PeerRecord,
        limit: usize,
        is_marked: fn(&PeerState) -> bool,
        mark: impl FnOnce(),
    ) {
        // The exclusive lock makes counting and marking one step.
        let records = self.0.records.write();
        let has_mark = |record: &PeerRecord| is_marked(&record.state.lock());
        if has_mark(record) || records.values().filter(|other| has_mark(other)).count() < limit {
            mark();
        }
    }

    /// Completes when the node of `record` has answered nothing since `start_time` for too long.
    async fn wait_for_silence(&self, record: &PeerRecord, start_time: Instant) {
        let get_due_time = || {
            let congestion_delay = self.get_congestion_delay();
            let state = record.state.lock();
            let duration = (2 * state.probe_latency.max(congestion_delay))
                .clamp(MIN_SUSPICION_TIMEOUT, MAX_SUSPICION_TIMEOUT);
            state.last_answer_time.unwrap_or(start_time).max(start_time) + duration
        };
        while Instant::now() < get_due_time() {
            sleep_until(get_due_time()).await;
            sleep(GRACE_PERIOD).await;
        }
    }

    /// Returns `None` once the node table lists `node` as down, which makes this record redundant.
    fn find_live_peer(&self, node: NodeId) -> Option<Peer> {
        let view = self.0.watcher.get_view();
        let node = view.topology().get_node(node)?;
        node.is_up().then(|| get_peer(node))
    }

    /// Probes `node` until it is ready or listed as down, unless a task already does.
    fn start_probing(&self, node: &Node, record: &Arc<PeerRecord>) {
        if std::mem::replace(&mut record.state.lock().is_probing, true) {
            return;
        }
        let (health, record) = (self.clone(), record.clone());
        let (id, mut next_peer) = (node.id, Some(get_peer(node)));
        self.0.tasks.spawn(async move {
            let mut interval = MIN_PROBE_INTERVAL;
            while let Some(peer) = next_peer
                && !health.probe_peer(&peer, &record).await
            {
                sleep(interval).await;
                interval = (2 * interval).min(MAX_PROBE_INTERVAL);
                next_peer = health.find_live_peer(id);
            }
            let mut state = record.state.lock();
            (state.outage_start_time, state.is_silent, state.is_probing) = (None, false, false);
        });
    }

    /// Returns whether `peer` is ready, and starts an outage as soon as it seems not to be.
    async fn probe_peer(&self, peer: &Peer, record: &PeerRecord) -> bool {
        let start_time = Instant::now();
        let mut call = pin!((self.0.rpc).call(peer, &Probe, Payload::empty(), PROBE_TIMEOUT));
        let result = tokio::select! {
            biased;
            result = &mut call => result,
            () = self.wait_for_silence(record, start_time) => {
                tracing::debug!(%peer, "a node is silent");
                let limit = (self.count_nodes() / NODES_PER_SILENT_NODE).max(self.0.tolerance + 1);
                let mark_silent = || record.start_outage(true);
                self.mark_within_limit(record, limit, |state| state.is_silent, mark_silent);
                call.await
            }
        };
        match result {
            Ok((report, _)) if report.ready => {
                let mut state = record.state.lock();
                state.last_answer_time = Some(Instant::now());
                state.probe_latency = start_time.elapsed();
                return true;
            }
            Err(error) if error.is_timeout() => {}
            _ => record.start_outage(false),
        }
        false
    }
}

impl PeerRecord {
    fn start_outage(&self, is_silent: bool) {
        let mut state = self.state.lock();
        state.outage_start_time.get_or_insert_with(Instant::now);
        state.is_silent = is_silent;
        self.outage_start.notify_waiters();
    }
}
