//! The rules that concern whole sites: which nodes to probe, which sites are slow, and what status names.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use clast_planner::{DiskId, Membership, Node, NodeId, SiteId, Topology};
use tokio::time::Instant;

use super::disk::DiskKey;
use super::fault::{Fault, Role};
use super::link::LATE_LAG;
use super::table::{HealthTable, NodeRecord, SLOW_DURATION, SLOW_LAG, find_active};

/// The interval of surveys, and of the probes of a node with a recent late sample.
pub(super) const SURVEY_INTERVAL: Duration = Duration::from_secs(1);
/// Any other node is probed in one of this many surveys.
const SURVEYS_PER_PROBE: u32 = 10;
/// A survey adds this many probes of late nodes and sites, or as many as its regular ones. On a noisy
/// network, every site has late nodes.
const MIN_EXTRA_PROBE_LIMIT: usize = 60;
/// Fewer nodes of one site may be late independently.
const MIN_SITE_NODE_COUNT: usize = 3;
/// A slow site has this many times the lag of the median site.
const SITE_LAG_FACTOR: u32 = 4;
/// Status names a node whose delay exceeds this multiple of its site's median, plus `DELAY_MARGIN`.
const DELAY_FACTOR: u32 = 3;
const DELAY_MARGIN: Duration = Duration::from_millis(100);
/// Status names an outage or a stuck disk of this duration, or a disk with this many repeats.
const MIN_REPORTED_DURATION: Duration = Duration::from_secs(10);
const MIN_REPORTED_REPEAT_COUNT: u32 = 2;

/// What is slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SlowComponent {
    Site(SiteId),
    Node(NodeId),
    /// Without an ID if it is the node's only disk, or has not been identified.
    Disk(NodeId, Option<DiskId>),
}

/// A site, node or disk that answers this gateway much more slowly than the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SlowReport {
    pub component: SlowComponent,
    /// For how long it has been slow, including short interruptions.
    pub duration: Duration,
    /// The median latency of a node's short requests.
    pub delay: Option<Duration>,
    /// The median rate of a node's long requests, in bytes per second.
    pub rate: Option<u64>,
}

fn group_by_site(topology: &Topology) -> BTreeMap<SiteId, Vec<&Node>> {
    let mut sites = BTreeMap::<_, Vec<_>>::new();
    for node in topology.nodes() {
        if node.is_up() && node.membership != Membership::Removed {
            sites.entry(node.site).or_default().push(node);
        }
    }
    sites
}

/// Returns the value that more than half of `values` reach.
fn find_median(values: impl Iterator<Item = Duration>) -> Option<Duration> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.get(values.len().checked_sub(1)? / 2).copied()
}

fn find_median_probe_latency<'a>(records: impl Iterator<Item = &'a NodeRecord>) -> Duration {
    let latencies = records.map(|record| record.probe_latency);
    find_median(latencies.filter(|latency| !latency.is_zero())).unwrap_or_default()
}

/// Returns the lag that some of the appends to the node of `record` would have.
fn estimate_peak_lag(record: &NodeRecord, now: Instant) -> Duration {
    let silence = (record.find_silence_start()).map_or(Duration::ZERO, |time| now - time);
    let faults = [
        record.slow_link.as_ref(),
        record.failures.get(&Role::Holder),
    ];
    let lags = (faults.into_iter()).filter_map(|fault| Some(find_active(fault, now)?.lag));
    (lags.filter(|&lag| lag != Duration::MAX))
        .fold(record.link.estimate_peak_lag(silence, now), Ord::max)
}

impl HealthTable {
    /// Lists the nodes with repeated late responses, or that were recently slow, up to the limit of
    /// avoided nodes and with the highest lag first.
    pub(super) fn list_lagging_nodes(&self, now: Instant) -> Vec<NodeId> {
        let mut nodes = Vec::from_iter(self.nodes.iter().filter_map(|(&id, record)| {
            let faults = [
                record.slow_link.as_ref(),
                record.failures.get(&Role::Holder),
            ];
            let lag = (faults.into_iter().flatten())
                .filter(|fault| fault.is_remembered(now) && fault.lag != Duration::MAX)
                .fold(estimate_peak_lag(record, now), |lag, fault| {
                    lag.max(fault.lag)
                });
            (lag >= LATE_LAG).then_some((Reverse(lag), id))
        }));
        nodes.sort_unstable();
        Vec::from_iter(
            nodes
                .into_iter()
                .take(self.get_avoidance_limit())
                .map(|(_, id)| id),
        )
    }

    /// Judges the sites, and returns the nodes that are due for a probe.
    pub(super) fn survey_nodes<'a>(
        &mut self,
        topology: &'a Topology,
        now: Instant,
    ) -> Vec<&'a Node> {
        self.set_cluster_size(topology.nodes());
        self.typical_probe_latency = find_median_probe_latency(self.nodes.values());
        let (mut due_nodes, mut late_nodes, mut site_lags) = (Vec::new(), Vec::new(), Vec::new());
        for (site, nodes) in group_by_site(topology) {
            for node in &nodes {
                self.get_record_mut(node);
            }
            let records = nodes.iter().map(|node| &self.nodes[&node.id]);
            // Unlike a lag, this also shows a node that was slow before this gateway started.
            let delay_limit =
                DELAY_FACTOR * find_median_probe_latency(records.clone()) + DELAY_MARGIN;
            if nodes.len() >= MIN_SITE_NODE_COUNT {
                let lag = find_median(records.clone().map(|record| estimate_peak_lag(record, now)));
                site_lags.extend(lag.map(|lag| (site, lag)));
            }
            let is_late = |record: &NodeRecord| {
                record.link.has_late_sample(now)
                    || find_active(record.slow_link.as_ref(), now).is_some()
                    || record.outage.is_some()
                    || record.outlier_time.is_some()
                    || record.probe_latency > delay_limit
            };
            // The first nodes of a slow or unreachable site stand for those that have had no request.
            let is_site_late =
                records.filter(|record| is_late(record)).count() >= MIN_SITE_NODE_COUNT;
            for node in nodes {
                let record = self.get_record_mut(node);
                let is_outlier = record.link.estimate_delay(now) > Some(delay_limit);
                record.outlier_time = is_outlier.then(|| record.outlier_time.unwrap_or(now));
                let first_time = now + SURVEY_INTERVAL * (node.id.0 % SURVEYS_PER_PROBE);
                let due_time = *record.next_probe_time.get_or_insert(first_time);
                if due_time <= now {
                    due_nodes.push(node);
                } else if is_site_late || is_late(record) {
                    late_nodes.push((due_time, node));
                }
            }
        }
        late_nodes.sort_by_key(|&(due_time, _)| due_time);
        let limit = MIN_EXTRA_PROBE_LIMIT.max(topology.nodes().len() / SURVEYS_PER_PROBE as usize);
        due_nodes.extend(late_nodes.into_iter().take(limit).map(|(_, node)| node));
        for node in &due_nodes {
            let next_time = now + SURVEY_INTERVAL * SURVEYS_PER_PROBE;
            self.get_record_mut(node).next_probe_time = Some(next_time);
        }
        let typical_lag = find_median(site_lags.iter().map(|&(_, lag)| lag)).unwrap_or_default();
        for (site, lag) in site_lags {
            if lag >= SLOW_LAG.max(SITE_LAG_FACTOR * typical_lag) {
                let previous = self.slow_sites.get(&site).copied();
                // The site's holders have raised the tail, which would keep stripes waiting for them.
                if find_active(previous.as_ref(), now).is_none() {
                    self.append_tail = None;
                }
                let fault = Fault::from_observation(previous, SLOW_DURATION, lag, now);
                self.slow_sites.insert(site, fault);
            }
        }
        self.count_slow_nodes(now);
        due_nodes
    }

    /// Lists the slow sites, and the slow nodes and disks of nodes that are up.
    pub(super) fn list_slow_components(
        &self,
        topology: &Topology,
        now: Instant,
    ) -> Vec<SlowReport> {
        let build_report = |component, start_time| SlowReport {
            component,
            duration: now - start_time,
            delay: None,
            rate: None,
        };
        let has_lasted = |&start_time: &Instant| now - start_time >= MIN_REPORTED_DURATION;
        let mut reports = Vec::new();
        for (site, nodes) in group_by_site(topology) {
            let fault = find_active(self.slow_sites.get(&site), now);
            reports.extend(
                fault.map(|fault| build_report(SlowComponent::Site(site), fault.start_time)),
            );
            for (id, record) in (nodes.iter()).filter_map(|node| self.nodes.get_key_value(&node.id))
            {
                let start_times = [
                    find_active(record.slow_link.as_ref(), now).map(|fault| fault.start_time),
                    record
                        .outage
                        .map(|outage| outage.start_time)
                        .filter(has_lasted),
                    record.outlier_time,
                ];
                reports.extend(
                    start_times
                        .into_iter()
                        .flatten()
                        .min()
                        .map(|time| SlowReport {
                            delay: record.link.estimate_delay(now),
                            rate: record.link.estimate_rate(now),
                            ..build_report(SlowComponent::Node(*id), time)
                        }),
                );
                for (key, disk) in &record.disks {
                    let Some(stuck_time) = disk.stuck_time else {
                        continue;
                    };
                    let repeats = (disk.fault)
                        .filter(|fault| fault.repeat_count >= MIN_REPORTED_REPEAT_COUNT);
                    let start_time = repeats.map(|fault| fault.start_time);
                    let disk_id = match *key {
                        DiskKey::Known(disk_id) => Some(disk_id),
                        DiskKey::Only | DiskKey::Unknown(_) => None,
                    };
                    let start_time = start_time.or(Some(stuck_time).filter(has_lasted));
                    let component = SlowComponent::Disk(*id, disk_id);
                    reports.extend(start_time.map(|time| build_report(component, time)));
                }
            }
        }
        reports.sort_by_key(|report| report.component);
        reports.dedup_by_key(|report| report.component);
        reports
    }
}
