//! The records of all nodes and disks, and the rules that judge them. No I/O, and no clock.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use clast_planner::{Generation, Node, NodeId, SiteId};
use clast_protocol::IoReport;
use quick_cache::unsync::Cache;
use tokio::time::Instant;

use super::congestion::{CongestionMeter, LatencyMeter};
use super::disk::{DiskKey, DiskLoad, DiskRecord};
use super::fault::{Fault, Role};
use super::link::{LATE_LAG, Link, Transfer, TypicalLatency, is_long};
use super::silence::SilenceMeter;
use super::transfers::TransferMonitor;

/// A node that is awaited, and has answered nothing for this long, gets a probe.
pub const SILENCE_THRESHOLD: Duration = Duration::from_millis(30);
/// A node is silent if a probe takes this long, twice as long as its recent ones, and as long as the
/// congestion delay.
const MIN_SUSPICION_TIMEOUT: Duration = Duration::from_millis(60);
/// Stands for the recent probes of a node that has answered none, which need a connection first.
const INITIAL_PROBE_LATENCY: Duration = Duration::from_millis(100);
const MAX_SUSPICION_TIMEOUT: Duration = Duration::from_millis(1800);
/// If more than one in this many nodes are silent or slow at once, this gateway is probably the slow one.
const NODES_PER_AVOIDED_NODE: usize = 5;
/// If half as many again are silent, timeouts condemn no node, link or disk for this long.
const MASS_SILENCE_DURATION: Duration = Duration::from_secs(3);
/// Disks rarely hang together, and each avoided one adds load to the others.
const DISKS_PER_STUCK_DISK: usize = 30;
const MIN_STUCK_LIMIT: usize = 2;
/// How long a disk is stuck before its first trial read.
pub(super) const TRIAL_INTERVAL: Duration = Duration::from_secs(1);
/// A link or site with this lag is *slow*.
pub(super) const SLOW_LAG: Duration = Duration::from_millis(500);
/// How long a link or site is slow after the last evidence, unless that is a repeat.
pub(super) const SLOW_DURATION: Duration = Duration::from_secs(15);
/// Reads avoid a slow or silent node only while its lag is this many times the congestion delay.
const CONGESTION_FACTOR: u32 = 10;
/// Writes wait at least this long for a silent node.
const MIN_WRITE_SILENCE: Duration = Duration::from_millis(300);
/// The effect of one append on the append tail is at most this, and halves in `TAIL_HALF_LIFE`.
const MAX_APPEND_TAIL: Duration = Duration::from_secs(5);
const TAIL_HALF_LIFE: Duration = Duration::from_secs(20);
/// The number of slot files whose disk is remembered.
const FILE_CACHE_CAPACITY: usize = 1 << 17;

/// A time in which a node has answered no probe.
#[derive(Clone, Copy)]
pub(super) struct Outage {
    /// When the first unanswered request was sent.
    pub start_time: Instant,
    /// Since when reads avoid the node, unless too many nodes are silent.
    suspicion_time: Option<Instant>,
    /// The only evidence is that no answer has arrived.
    is_silent: bool,
    /// A probe has ended with an error, so the node may have been stopped.
    has_failed_probe: bool,
}

#[derive(Default)]
pub(super) struct NodeRecord {
    pub site: SiteId,
    disk_count: usize,
    pub outage: Option<Outage>,
    pub is_probing: bool,
    pub next_probe_time: Option<Instant>,
    pub probe_latency: Duration,
    /// Since when its delay is far above that of its site.
    pub outlier_time: Option<Instant>,
    last_answer_time: Option<Instant>,
    pub link: Link,
    pub slow_link: Option<Fault>,
    pub failures: HashMap<Role, Fault>,
    pub disks: BTreeMap<DiskKey, DiskRecord>,
}

impl NodeRecord {
    pub fn find_silence_start(&self) -> Option<Instant> {
        Some(self.outage.filter(|outage| outage.is_silent)?.start_time)
    }
}

/// One holder's answer to an append.
pub struct AppendResponse<'a> {
    pub node: &'a Node,
    pub file: Generation,
    pub report: IoReport,
    pub latency: Duration,
}

pub(super) struct HealthTable {
    tolerance: usize,
    /// The nodes and disks of the cluster, including those without a record.
    node_count: usize,
    disk_count: usize,
    pub nodes: HashMap<NodeId, NodeRecord>,
    pub slow_sites: BTreeMap<SiteId, Fault>,
    slow_node_count: usize,
    mass_silence_time: Option<Instant>,
    disks_by_file: Cache<(NodeId, Generation), DiskKey>,
    /// The median of the nodes. A mean of the probes would mostly have late ones, which are repeated.
    pub typical_probe_latency: Duration,
    /// Of short and of long reads.
    typical_latencies: [TypicalLatency; 2],
    pub append_tail: Option<(Instant, Duration)>,
    pub congestion: CongestionMeter,
    /// The same without the time at the disks.
    pub link_congestion: CongestionMeter,
    pub read_latency: LatencyMeter,
    pub silences: SilenceMeter,
    pub transfers: TransferMonitor,
}

pub(super) fn find_active(fault: Option<&Fault>, now: Instant) -> Option<&Fault> {
    fault.filter(|fault| fault.is_active(now))
}

/// Returns the part of `latency` that the node did not spend at the disk.
pub fn compute_network_time(latency: Duration, report: IoReport) -> Duration {
    latency.saturating_sub(report.queue_delay.saturating_add(report.service_time))
}

impl HealthTable {
    /// Creates an empty table for a code that tolerates `tolerance` losses.
    pub fn new(tolerance: usize) -> Self {
        Self {
            tolerance,
            node_count: 0,
            disk_count: 0,
            nodes: HashMap::new(),
            slow_sites: BTreeMap::new(),
            slow_node_count: 0,
            mass_silence_time: None,
            disks_by_file: Cache::new(FILE_CACHE_CAPACITY),
            typical_probe_latency: Duration::ZERO,
            typical_latencies: Default::default(),
            append_tail: None,
            read_latency: LatencyMeter::default(),
            congestion: CongestionMeter::default(),
            link_congestion: CongestionMeter::default(),
            silences: SilenceMeter::default(),
            transfers: TransferMonitor::default(),
        }
    }

    pub fn set_cluster_size<'a>(&mut self, nodes: impl ExactSizeIterator<Item = &'a Node>) {
        self.node_count = nodes.len();
        self.disk_count = nodes.map(|node| node.disks.entries.len().max(1)).sum();
    }

    pub fn get_record_mut(&mut self, node: &Node) -> &mut NodeRecord {
        let record = self.nodes.entry(node.id).or_default();
        (record.site, record.disk_count) = (node.site, node.disks.entries.len());
        record
    }

    pub fn get_avoidance_limit(&self) -> usize {
        (self.node_count / NODES_PER_AVOIDED_NODE).max(self.tolerance + 1)
    }

    /// Returns whether so many nodes have just been silent that this gateway or its network is at fault.
    pub fn has_mass_silence(&self, now: Instant) -> bool {
        (self.mass_silence_time).is_some_and(|time| now - time < MASS_SILENCE_DURATION)
    }

    // Reachability.

    /// Returns for how long reads have avoided `node` as unreachable, if they do.
    pub fn get_suspect_duration(&self, node: NodeId, now: Instant) -> Option<Duration> {
        Some(now - self.nodes.get(&node)?.outage?.suspicion_time?)
    }

    /// Returns the age of the first request that `node` has not answered in its outage, if it has one.
    pub fn get_outage_duration(&self, node: NodeId, now: Instant) -> Option<Duration> {
        Some(now - self.nodes.get(&node)?.outage?.start_time)
    }

    /// Returns whether a request that awaits `node` should cause a probe.
    pub fn needs_probe(&self, node: NodeId, now: Instant) -> bool {
        self.nodes.get(&node).is_none_or(|record| {
            !record.is_probing
                && (record.last_answer_time).is_none_or(|time| now - time >= SILENCE_THRESHOLD)
        })
    }

    /// Returns when a probe that was sent at `start_time` shows that `node` is silent.
    pub fn get_silence_deadline(&self, node: NodeId, start_time: Instant, now: Instant) -> Instant {
        let record = self.nodes.get(&node);
        // After a pause, the last probe alone would hide the next pause.
        let probe_latency = record
            .map(|record| (record.link.estimate_delay(now)).unwrap_or(record.probe_latency))
            .filter(|latency| !latency.is_zero());
        let duration = (2 * probe_latency.unwrap_or(INITIAL_PROBE_LATENCY))
            .max(self.congestion.get_delay(now))
            .clamp(MIN_SUSPICION_TIMEOUT, MAX_SUSPICION_TIMEOUT);
        let answer_time = record.and_then(|record| record.last_answer_time);
        answer_time.unwrap_or(start_time).max(start_time) + duration
    }

    /// Records that a request of `start_time` is unanswered, or has failed unless `is_silent`.
    pub fn start_outage(
        &mut self,
        node: &Node,
        is_silent: bool,
        start_time: Instant,
        now: Instant,
    ) {
        let outages = self.nodes.values().filter_map(|record| record.outage);
        let silences = outages.filter(|outage| outage.is_silent);
        if 2 * silences.clone().count() >= 3 * self.get_avoidance_limit() {
            self.mass_silence_time = Some(now);
        }
        let suspects = silences.filter(|outage| outage.suspicion_time.is_some());
        let may_suspect = !is_silent || suspects.count() < self.get_avoidance_limit();
        let outage = self.get_record_mut(node).outage.get_or_insert(Outage {
            start_time,
            suspicion_time: None,
            is_silent,
            has_failed_probe: false,
        });
        outage.is_silent &= is_silent;
        if may_suspect {
            outage.suspicion_time.get_or_insert(now);
        }
    }

    pub fn record_failed_probe(&mut self, node: &Node) {
        if let Some(outage) = &mut self.get_record_mut(node).outage {
            outage.has_failed_probe = true;
        }
    }

    /// Records the answer to a probe of `start_time`.
    pub fn record_probe(&mut self, node: &Node, start_time: Instant, now: Instant) {
        let record = self.get_record_mut(node);
        (record.last_answer_time, record.probe_latency) = (Some(now), now - start_time);
        // A silence is one sample, however many probes it takes.
        let start_time = record.find_silence_start().unwrap_or(start_time);
        let transfer = Transfer {
            start_time,
            network_time: now - start_time,
            length: 0,
        };
        if let Some(outage) = record.outage.filter(|outage| outage.is_silent)
            && let Some(suspicion_time) = outage.suspicion_time
        {
            self.silences.record_silence(now - suspicion_time, now);
        }
        self.end_outage(node);
        self.record_transfer(node, transfer, self.typical_probe_latency, now);
    }

    /// Forgets the outage of `node`, which has answered or is listed as down.
    pub fn end_outage(&mut self, node: &Node) {
        let record = self.get_record_mut(node);
        // In a rolling restart, the recent failures would otherwise rule out every sealed volume.
        if (record.outage.take()).is_some_and(|outage| outage.has_failed_probe) {
            record.failures.remove(&Role::Holder);
        }
    }

    // Failures in one role.

    pub fn record_failure(&mut self, node: NodeId, role: Role, lag: Duration, now: Instant) {
        let failures = &mut self.nodes.entry(node).or_default().failures;
        let previous = failures.get(&role).copied();
        let fault = Fault::from_observation(previous, role.get_base_duration(), lag, now);
        failures.insert(role, fault);
    }

    pub fn find_failure(&self, node: NodeId, role: Role, now: Instant) -> Option<&Fault> {
        find_active(self.nodes.get(&node)?.failures.get(&role), now)
    }

    // Links.

    /// Records a read that came from `node` itself, and returns its lag.
    pub fn record_response(&mut self, node: &Node, transfer: Transfer, now: Instant) -> Duration {
        let typical_latency = &mut self.typical_latencies[usize::from(transfer.is_long())];
        let typical_time = typical_latency.record_transfer(&transfer);
        self.record_transfer(node, transfer, typical_time, now)
    }

    /// Returns the network time in which a response of `length` bytes from `node` has no lag.
    pub fn estimate_link_time(&self, node: NodeId, length: u64) -> Duration {
        let typical_time =
            self.typical_latencies[usize::from(is_long(length))].estimate_latency(length);
        (self.nodes.get(&node)).map_or(2 * typical_time, |record| {
            record.link.compute_allowed_time(length, typical_time)
        })
    }

    fn record_transfer(
        &mut self,
        node: &Node,
        transfer: Transfer,
        typical_time: Duration,
        now: Instant,
    ) -> Duration {
        let link = &mut self.get_record_mut(node).link;
        let lag = link.compute_lag(&transfer, typical_time);
        let lasting_lag = link.record_transfer(transfer, lag, now);
        if lasting_lag >= SLOW_LAG && !self.has_mass_silence(now) {
            self.mark_slow_link(node, lasting_lag, now);
        }
        lag
    }

    fn mark_slow_link(&mut self, node: &Node, lag: Duration, now: Instant) {
        let fault = &mut self.get_record_mut(node).slow_link;
        *fault = Some(Fault::from_observation(*fault, SLOW_DURATION, lag, now));
        self.count_slow_nodes(now);
    }

    pub fn count_slow_nodes(&mut self, now: Instant) {
        let records = self.nodes.values();
        self.slow_node_count = records
            .filter_map(|record| self.find_lag(record, now))
            .count();
    }

    fn find_lag(&self, record: &NodeRecord, now: Instant) -> Option<Duration> {
        let faults = [record.slow_link.as_ref(), self.slow_sites.get(&record.site)].into_iter();
        faults
            .filter_map(|fault| Some(find_active(fault, now)?.lag))
            .max()
    }

    /// Returns the lag of the link or the site of `node`, if either is slow.
    pub fn find_slow_lag(&self, node: &Node, now: Instant) -> Option<Duration> {
        self.find_lag(self.nodes.get(&node.id)?, now)
    }

    /// Returns the lag of a slow node, unless so many are slow that it is no exception.
    fn find_exceptional_lag(&self, record: &NodeRecord, now: Instant) -> Option<Duration> {
        (self.find_lag(record, now)).filter(|_| self.slow_node_count <= self.get_avoidance_limit())
    }

    /// A recovery waits for several other queues, and makes them longer.
    fn is_link_avoided(&self, record: &NodeRecord, now: Instant) -> bool {
        (self.find_exceptional_lag(record, now))
            .is_some_and(|lag| !self.is_explained_by_congestion(lag, now))
    }

    /// On a full link, a few connections wait for retransmissions many times longer than the others.
    pub fn is_explained_by_congestion(&self, lag: Duration, now: Instant) -> bool {
        lag < CONGESTION_FACTOR * self.congestion.get_delay(now)
    }

    // Disks and reads.

    fn find_disk_key(&self, node: NodeId, record: &NodeRecord, file: Generation) -> DiskKey {
        if record.disk_count <= 1 {
            return DiskKey::Only;
        }
        let key = self.disks_by_file.get(&(node, file)).copied();
        key.unwrap_or(DiskKey::Unknown(file))
    }

    fn find_disk(&self, node: NodeId, file: Generation) -> Option<&DiskRecord> {
        let record = self.nodes.get(&node)?;
        record.disks.get(&self.find_disk_key(node, record, file))
    }

    fn get_disk_key(&mut self, node: &Node, file: Generation) -> DiskKey {
        self.get_record_mut(node);
        self.find_disk_key(node.id, &self.nodes[&node.id], file)
    }

    fn get_disk_mut(&mut self, node: NodeId, key: DiskKey) -> &mut DiskRecord {
        let record = self.nodes.entry(node).or_default();
        record.disks.entry(key).or_default()
    }

    /// Remembers the disk that `node` has named for `file`, if the node table lists that disk.
    pub fn record_file_disk(&mut self, node: &Node, file: Generation, report: IoReport) {
        if node.disks.entries.len() > 1 {
            let disk = report.disk.filter(|&id| node.disks.find_disk(id).is_some());
            let key = disk.map_or(DiskKey::Only, DiskKey::Known);
            self.disks_by_file.insert((node.id, file), key);
        }
    }

    /// Returns whether `node` is unreachable or slow, or the disk with its `file` is stuck.
    pub fn is_suspect(&self, node: NodeId, file: Generation, now: Instant) -> bool {
        self.get_suspect_duration(node, now).is_some() || self.is_avoided(node, file, now)
    }

    /// Returns whether `node` is slow, or the disk with its `file` is stuck.
    pub fn is_avoided(&self, node: NodeId, file: Generation, now: Instant) -> bool {
        self.nodes.get(&node).is_some_and(|record| {
            let disk = record.disks.get(&self.find_disk_key(node, record, file));
            self.is_link_avoided(record, now) || disk.is_some_and(|disk| disk.stuck_time.is_some())
        })
    }

    /// Returns whether `node` has only one disk, which is stuck.
    pub fn is_only_disk_stuck(&self, node: NodeId) -> bool {
        let disk = (self.nodes.get(&node)).and_then(|record| record.disks.get(&DiskKey::Only));
        disk.is_some_and(|disk| disk.stuck_time.is_some())
    }

    pub fn get_load(&self, node: NodeId, file: Generation, now: Instant) -> DiskLoad {
        (self.find_disk(node, file).unwrap_or(&DiskRecord::default())).get_load(now)
    }

    pub fn open_read(&mut self, node: &Node, file: Generation) -> DiskKey {
        let key = self.get_disk_key(node, file);
        self.get_disk_mut(node.id, key).open_request_count += 1;
        key
    }

    pub fn close_read(&mut self, node: NodeId, key: DiskKey) {
        self.get_disk_mut(node, key).open_request_count -= 1;
        self.remove_unknown_disk(node, key);
    }

    /// Keeps the table from growing with the number of slot files.
    fn remove_unknown_disk(&mut self, node: NodeId, key: DiskKey) {
        let disk = self.get_disk_mut(node, key);
        if matches!(key, DiskKey::Unknown(_)) && disk.open_request_count == 0 && !disk.has_trial {
            self.nodes.entry(node).or_default().disks.remove(&key);
        }
    }

    /// Records a read of `file` that has succeeded after `latency`, directly or through a combiner.
    pub fn record_read(
        &mut self,
        node: &Node,
        file: Generation,
        report: IoReport,
        latency: Duration,
        now: Instant,
    ) {
        let key = self.get_disk_key(node, file);
        self.get_disk_mut(node.id, key).record_report(report, now);
        self.remove_unknown_disk(node.id, key);
        self.get_record_mut(node).last_answer_time = Some(now);
        if (self.find_exceptional_lag(&self.nodes[&node.id], now)).is_none() {
            self.congestion.record_read(node.site, latency, now);
            (self.link_congestion).record_read(
                node.site,
                compute_network_time(latency, report),
                now,
            );
            self.read_latency.record_latency(latency, now);
        }
    }

    /// Records an `Overloaded` response, and returns for how long the disk has given no other.
    pub fn record_refusal(&mut self, node: NodeId, key: DiskKey, now: Instant) -> Duration {
        let disk = self.get_disk_mut(node, key);
        now - *disk.refusal_start_time.get_or_insert(now)
    }

    /// Returns the timeout for repeating a read that a hedge has overtaken, unless the disk has had
    /// such a request within that time.
    pub fn start_repeat(&mut self, node: NodeId, key: DiskKey, now: Instant) -> Option<Duration> {
        let timeout = self.get_trial_limit(now);
        let disk = self.get_disk_mut(node, key);
        let is_due = !disk.has_trial && disk.repeat_time.is_none_or(|time| now >= time + timeout);
        is_due.then(|| disk.repeat_time = Some(now))?;
        Some(timeout)
    }

    /// Returns the time in which a working disk answers a read.
    fn get_trial_limit(&self, now: Instant) -> Duration {
        TRIAL_INTERVAL + 3 * self.congestion.get_delay(now)
    }

    /// Makes the disk with `file` stuck, unless too many are. Returns the disk and the time of its
    /// trial read, or `None` if it already has one, or if congestion explains the read.
    pub fn start_trial(
        &mut self,
        node: &Node,
        file: Generation,
        now: Instant,
    ) -> Option<(DiskKey, Instant)> {
        let key = self.get_disk_key(node, file);
        let limit = (self.disk_count / DISKS_PER_STUCK_DISK).max(MIN_STUCK_LIMIT);
        let disks = self.nodes.values().flat_map(|record| record.disks.values());
        let is_within_limit = disks.filter(|disk| disk.stuck_time.is_some()).count() < limit
            && !self.has_mass_silence(now);
        if !is_within_limit && self.congestion.get_delay(now) >= LATE_LAG {
            return None;
        }
        let disk = self.get_disk_mut(node.id, key);
        if is_within_limit {
            disk.stuck_time.get_or_insert(now);
        }
        if std::mem::replace(&mut disk.has_trial, true) {
            return None;
        }
        if !is_within_limit {
            return Some((key, now + TRIAL_INTERVAL));
        }
        let fault = Fault::from_observation(disk.fault, TRIAL_INTERVAL, Duration::MAX, now);
        Some((key, disk.fault.insert(fault).expiry_time))
    }

    /// Records an answered trial read, and returns whether it clears the disk: it was on time, or the
    /// link was at fault.
    pub fn record_trial(&mut self, node: &Node, transfer: Transfer, now: Instant) -> bool {
        let lag = self.record_response(node, transfer, now);
        // The read that caused the trial was the first evidence.
        if lag >= SLOW_LAG {
            self.mark_slow_link(node, lag, now);
        }
        let latency = now - transfer.start_time;
        latency.saturating_sub(lag) <= self.get_trial_limit(now)
    }

    pub fn is_stuck(&self, node: NodeId, key: DiskKey) -> bool {
        self.nodes[&node].disks[&key].stuck_time.is_some()
    }

    pub fn end_trial(&mut self, node: NodeId, key: DiskKey) {
        let disk = self.get_disk_mut(node, key);
        (disk.stuck_time, disk.has_trial) = (None, false);
        self.remove_unknown_disk(node, key);
    }

    // Writes.

    /// Records the `responses` to an append of `length` bytes for each holder, in their order of arrival.
    /// They share this gateway's link, so they are compared with each other.
    pub fn record_append(
        &mut self,
        responses: &[AppendResponse],
        length: u64,
        start_time: Instant,
        now: Instant,
    ) {
        let get_time =
            |response: &AppendResponse| compute_network_time(response.latency, response.report);
        let mut network_times = Vec::from_iter(responses.iter().map(get_time));
        network_times.sort_unstable();
        let Some(&typical_time) = network_times.get(responses.len() / 2) else {
            return;
        };
        let mut tail = self.get_append_tail(now);
        let typical_latency = responses[responses.len() / 2].latency;
        for response in responses {
            let transfer = Transfer {
                start_time,
                network_time: get_time(response),
                length,
            };
            self.record_file_disk(response.node, response.file, response.report);
            self.record_transfer(response.node, transfer, typical_time, now);
            if self.find_slow_lag(response.node, now).is_none() {
                tail = tail.max(response.latency.saturating_sub(2 * typical_latency));
            }
        }
        self.append_tail = Some((now, tail.min(MAX_APPEND_TAIL)));
    }

    /// Returns by how much recent appends were delayed by holders that are not slow. A stripe that
    /// moves to another volume must expect the same there.
    pub fn get_append_tail(&self, now: Instant) -> Duration {
        self.append_tail.map_or(Duration::ZERO, |(time, tail)| {
            tail.mul_f64(0.5_f64.powf((now - time).div_duration_f64(TAIL_HALF_LIFE)))
        })
    }

    /// Returns the time that `node` is expected to add to an append, if writes should avoid it.
    /// A silence is expected to last as long again.
    pub fn estimate_write_lag(&self, node: &Node, now: Instant) -> Option<Duration> {
        let outage = self.nodes.get(&node.id).and_then(|record| record.outage);
        let outage_lag = outage.and_then(|outage| match outage.is_silent {
            true => Some(now - outage.start_time)
                .filter(|&silence| silence >= MIN_WRITE_SILENCE.max(2 * self.get_append_tail(now))),
            false => Some(Duration::MAX),
        });
        let failure = self.find_failure(node.id, Role::Holder, now);
        (outage_lag.max(failure.map(|fault| fault.lag))).max(self.find_slow_lag(node, now))
    }
}
