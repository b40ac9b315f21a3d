//! The metrics that are computed for each scrape: those of the cluster and of its nodes.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use clast_maintenance::health::iter_valid_directories;
use clast_planner::{Membership, Timestamp};
use clast_protocol::{
    ClassCounters, DirectoryReport, GetMetrics, NodeMetrics, NodeReport, NodeTimes,
    OperationCounters,
};
use clast_rpc::Payload;
use clast_runtime::cluster::get_peer;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType::{self, Counter, Gauge};
use prometheus_client::registry::Registry;

use super::{DiskReport, RaftGroupReport, Safety, StatusReport, StatusReporter, get_site_name};
use crate::usage::BucketSizeReport;

const NODE_TIMEOUT: Duration = Duration::from_secs(5);

type Labels = Vec<(&'static str, String)>;

/// A metric's name, type and help text, and the function that gives its value for one subject.
struct Definition<T>(&'static str, MetricType, &'static str, fn(&T) -> f64);

#[rustfmt::skip]
const CLUSTER_METRICS: &[Definition<StatusReport>] = &[
    Definition("metadata_available", Gauge, "Whether the cluster group answered", |status| status.is_current.into()),
    Definition("gateway_time_seconds", Gauge, "Unix time on this gateway's clock", |_| (Timestamp::now().0 / 1000) as f64),
    Definition("tolerance", Gauge, "Node losses that a healthy volume survives", |status| status.profile.tolerance() as f64),
    Definition("loss_margin", Gauge, "Further node losses that the weakest volume survives", |status| status.durability.min_loss_margin as f64),
    Definition("readable_loss_margin", Gauge, "Further node losses that the data which can still be read survives", |status| status.durability.min_readable_loss_margin as f64),
    Definition("volumes", Gauge, "Volumes", |status| status.volume_count as f64),
    Definition("degraded_volumes", Gauge, "Volumes with an unavailable slot", |status| status.degraded_volume_count as f64),
    Definition("damaged_volumes", Gauge, "Volumes with a damaged range", |status| status.damaged_volume_count as f64),
    Definition("unreadable_volumes", Gauge, "Volumes below full rank", |status| status.durability.unreadable_volume_count as f64),
    Definition("unacknowledged_volumes", Gauge, "Volumes below full rank whose loss is not acknowledged", |status| status.durability.count_unacknowledged_volumes() as f64),
    Definition("data_at_risk", Gauge, "Whether readable data or a quorum is at risk, whatever is already lost", |status| (status.verdict.risk == Safety::AtRisk).into()),
    Definition("unrepairable_volumes", Gauge, "Volumes that lack redundancy and whose last repair failed", |status| status.unrepairable_volume_count as f64),
    Definition("missing_bytes", Gauge, "Slot bytes that are unavailable or damaged", |status| status.durability.missing_bytes as f64),
    Definition("nodes_up", Gauge, "Member nodes that are up", |status| status.nodes_up as f64),
    Definition("nodes_down", Gauge, "Member nodes that are down", |status| status.nodes_down as f64),
    Definition("nodes_quarantined", Gauge, "Member nodes in quarantine", |status| status.nodes_quarantined as f64),
    Definition("nodes_draining", Gauge, "Nodes that are being drained or removed", |status| status.drains.len() as f64),
    Definition("lost_history", Gauge, "Whether the metadata is proven to be older than the slot files", |status| status.has_lost_history().into()),
    Definition("faulty_disks", Gauge, "Disks that are not healthy, or have failed and are not replaced", |status| status.faulty_disks.len() as f64),
    Definition("spare_nodes", Gauge, "Nodes that can fail before a new volume cannot be placed", |status| status.count_spare_nodes() as f64),
    Definition("repair_restored_bytes", Counter, "Slot bytes that repair committed", |status| status.repair.restored_bytes as f64),
    Definition("repair_transferred_bytes", Counter, "Bytes sent in recode chains", |status| status.repair.transferred_bytes as f64),
    Definition("repair_cross_site_bytes", Counter, "Bytes sent between sites in recode chains", |status| status.repair.cross_site_bytes as f64),
];

#[rustfmt::skip]
const SAFETY_METRICS: &[Definition<bool>] = &[
    Definition("safety", Gauge, "1 for the verdict of this gateway, and 0 for the others", |&is_current| is_current.into()),
];

#[rustfmt::skip]
const GROUP_METRICS: &[Definition<RaftGroupReport>] = &[
    Definition("raft_has_leader", Gauge, "Whether a leader answered", |group| group.leader.is_some().into()),
    Definition("raft_answers_queries", Gauge, "Whether a test query and all that had failed succeed", |group| group.query_error.is_none().into()),
    Definition("raft_quorum_margin", Gauge, "Voters that follow the leader, minus a majority", |group| group.quorum_margin.unwrap_or(-1) as f64),
    Definition("raft_damaged_replicas", Gauge, "Replicas that are damaged and not rebuilt yet", |group| group.damaged_replicas.len() as f64),
];

#[rustfmt::skip]
const QUOTA_METRICS: &[Definition<BucketSizeReport>] = &[
    Definition("bucket_quota_bytes", Gauge, "The quota of the bucket", |report| report.quota.unwrap_or(0) as f64),
    Definition("bucket_used_bytes", Gauge, "Bytes that count toward the quota", |report| report.get_used_bytes() as f64),
];

#[rustfmt::skip]
const READINESS_METRICS: &[Definition<Option<NodeMetrics>>] = &[
    Definition("ready", Gauge, "Whether the node answered and serves its slots", |node| node.as_ref().is_some_and(|node| node.report.ready).into()),
];

#[rustfmt::skip]
const NODE_METRICS: &[Definition<NodeReport>] = &[
    Definition("capacity_bytes", Gauge, "Size of the file systems", |node| node.capacity_bytes as f64),
    Definition("free_bytes", Gauge, "Free space", |node| node.free_bytes as f64),
    Definition("used_bytes", Gauge, "Length of the slot files", |node| node.used_bytes as f64),
    Definition("lost_slots", Gauge, "Slot files that are missing, stale or on a failed disk", |node| node.lost_slots.len() as f64),
    Definition("repair_transferred_bytes", Counter, "Bytes sent in recode chains", |node| node.repair_traffic.transferred_bytes as f64),
    Definition("repair_cross_site_bytes", Counter, "Bytes sent to other sites in recode chains", |node| node.repair_traffic.cross_site_bytes as f64),
];

#[rustfmt::skip]
const LOSS_METRICS: &[Definition<NodeMetrics>] = &[
    Definition("slots_lost", Counter, "Slot files that the node has reported as lost", |node| node.lost_slot_count as f64),
];

#[rustfmt::skip]
const FAULT_METRICS: &[Definition<DiskReport>] = &[
    Definition("disk_fault", Gauge, "1 for each faulty disk, even while its node is down", |_| 1.0),
];

#[rustfmt::skip]
const DISK_STATE_METRICS: &[Definition<DirectoryReport>] = &[
    Definition("disk_state", Gauge, "1 for the current state of the disk", |_| 1.0),
];

#[rustfmt::skip]
const DISK_METRICS: &[Definition<DirectoryReport>] = &[
    Definition("disk_errors", Gauge, "I/O errors of the disk in all runs of its node", |entry| entry.disk.error_count as f64),
    Definition("disk_service_seconds", Gauge, "Mean disk time of recent operations", |entry| entry.service_time.as_secs_f64()),
    Definition("disk_queue_seconds", Gauge, "Mean queueing time of recent reads and appends", |entry| entry.queue_delay.as_secs_f64()),
    Definition("disk_capacity_bytes", Gauge, "Size of the file system, or 0 if it is not in use", |entry| entry.capacity_bytes as f64),
    Definition("disk_free_bytes", Gauge, "Free space of the file system", |entry| entry.free_bytes as f64),
];

#[rustfmt::skip]
const TIME_METRICS: &[Definition<NodeTimes>] = &[
    Definition("time_seconds", Gauge, "Unix time on the node's clock", |times| (times.now.0 / 1000) as f64),
    Definition("certificate_expiry_timestamp_seconds", Gauge, "Unix time at which the node's certificate expires", |times| (times.certificate_expiry.0 / 1000) as f64),
];

#[rustfmt::skip]
const OPERATION_METRICS: &[Definition<OperationCounters>] = &[
    Definition("requests", Counter, "Finished requests", |counters| counters.request_count as f64),
    Definition("request_errors", Counter, "Requests that failed or were refused", |counters| counters.error_count as f64),
    Definition("request_seconds", Counter, "Time until the response was ready to send", |counters| counters.duration_seconds),
    Definition("received_bytes", Counter, "Payload bytes of requests", |counters| counters.received_bytes as f64),
    Definition("sent_bytes", Counter, "Payload bytes of responses", |counters| counters.sent_bytes as f64),
];

#[rustfmt::skip]
const QUEUE_METRICS: &[Definition<ClassCounters>] = &[
    Definition("queue_requests", Counter, "Requests that a disk served", |counters| counters.request_count as f64),
    Definition("queue_operations", Counter, "Disk operations, each for one or more merged requests", |counters| counters.operation_count as f64),
    Definition("queue_refusals", Counter, "Requests refused because the disk was overloaded", |counters| counters.refused_count as f64),
    Definition("queue_cancellations", Counter, "Requests withdrawn before they touched the disk", |counters| counters.cancelled_count as f64),
    Definition("queue_length", Gauge, "Requests that wait for the disk", |counters| counters.queued_count as f64),
    Definition("queue_disk_seconds", Counter, "Disk time of the operations", |counters| counters.disk_seconds),
    Definition("queue_wait_seconds", Counter, "Time for which served requests waited", |counters| counters.queue_seconds),
];

impl StatusReporter {
    /// Returns the metrics of this gateway and of the cluster in the OpenMetrics text format.
    pub async fn encode_metrics(self: &Arc<Self>) -> String {
        let status = self.get_status().await;
        let mut output = String::new();
        text::encode_registry(&mut output, &self.registry.lock())
            .expect("writing to a String cannot fail");
        output + &encode_collector("clast_cluster", status)
    }

    /// Returns only this gateway's own metrics, for which it asks no other process.
    pub fn encode_gateway_metrics(&self) -> String {
        let mut output = String::new();
        text::encode(&mut output, &self.registry.lock()).expect("writing to a String cannot fail");
        output
    }

    /// Asks every member node for its metrics, and returns them in the OpenMetrics text format.
    pub async fn encode_node_metrics(&self) -> String {
        let topology = self.cluster.get_view().topology().clone();
        let members = topology
            .nodes()
            .filter(|node| node.membership != Membership::Removed);
        let requests = Vec::from_iter(members.map(|node| {
            let site = get_site_name(&topology, node.site);
            let (labels, peer) = (
                vec![("node", node.name.clone()), ("site", site)],
                get_peer(node),
            );
            async move {
                let call =
                    self.cluster
                        .rpc
                        .call(&peer, &GetMetrics, Payload::empty(), NODE_TIMEOUT);
                (labels, call.await.ok().map(|(metrics, _)| metrics))
            }
        }));
        encode_collector(
            "clast_node",
            NodeResponses(futures::future::join_all(requests).await),
        )
    }
}

impl Collector for StatusReport {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        encode_families(&mut encoder, CLUSTER_METRICS, [(Vec::new(), self)])?;
        let states = Safety::ALL.map(|safety| safety == self.verdict.safety);
        let labels = Safety::ALL.map(|safety| vec![("safety", safety.to_string())]);
        encode_families(
            &mut encoder,
            SAFETY_METRICS,
            labels.into_iter().zip(&states),
        )?;
        let faults = self.faulty_disks.iter().map(|disk| {
            let labels = vec![
                ("node", disk.node.clone()),
                ("site", disk.site.clone()),
                ("directory", disk.directory.clone()),
                ("state", disk.state.to_string()),
            ];
            (labels, disk)
        });
        encode_families(&mut encoder, FAULT_METRICS, faults)?;
        let buckets =
            (self.quotas.iter()).map(|report| (vec![("bucket", report.bucket.clone())], report));
        encode_families(&mut encoder, QUOTA_METRICS, buckets)?;
        let groups = self
            .raft_groups
            .iter()
            .map(|group| (vec![("group", group.name.clone())], group));
        encode_families(&mut encoder, GROUP_METRICS, groups)
    }
}

#[derive(Debug)]
struct NodeResponses(Vec<(Labels, Option<NodeMetrics>)>);

impl Collector for NodeResponses {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let responses = self
            .0
            .iter()
            .map(|(labels, response)| (labels.clone(), response));
        encode_families(&mut encoder, READINESS_METRICS, responses.clone())?;
        let nodes = responses.filter_map(|(labels, response)| Some((labels, response.as_ref()?)));
        let reports = nodes.clone().map(|(labels, node)| (labels, &node.report));
        encode_families(&mut encoder, NODE_METRICS, reports)?;
        encode_families(&mut encoder, LOSS_METRICS, nodes.clone())?;
        let disks = Vec::from_iter(nodes.clone().flat_map(|(labels, node)| {
            iter_valid_directories(&node.report).map(move |entry| {
                (
                    add_label(&labels, "directory", &entry.disk.directory),
                    entry,
                )
            })
        }));
        let states = disks
            .iter()
            .map(|(labels, entry)| (add_label(labels, "state", entry.disk.state), *entry));
        encode_families(&mut encoder, DISK_STATE_METRICS, states)?;
        encode_families(&mut encoder, DISK_METRICS, disks)?;
        let times = nodes.clone().map(|(labels, node)| (labels, &node.times));
        encode_families(&mut encoder, TIME_METRICS, times)?;
        let mut queues = Vec::new();
        for (labels, node) in nodes.clone() {
            for (entry, classes) in iter_valid_directories(&node.report).zip(&node.disk_queues) {
                let labels = add_label(&labels, "directory", &entry.disk.directory);
                for (class, counters) in classes {
                    queues.push((add_label(&labels, "class", class), counters));
                }
            }
        }
        encode_families(&mut encoder, QUEUE_METRICS, queues)?;
        let operations = nodes.flat_map(|(labels, node)| {
            node.operations.iter().map(move |(operation, counters)| {
                (add_label(&labels, "operation", operation), counters)
            })
        });
        encode_families(&mut encoder, OPERATION_METRICS, operations)
    }
}

fn add_label(labels: &Labels, name: &'static str, value: impl ToString) -> Labels {
    [&labels[..], &[(name, value.to_string())]].concat()
}

fn encode_collector(prefix: &str, collector: impl Collector) -> String {
    let (mut output, mut registry) = (String::new(), Registry::with_prefix(prefix));
    registry.register_collector(Box::new(collector));
    text::encode(&mut output, &registry).expect("writing to a String cannot fail");
    output
}

/// Encodes one series for each of `definitions` and each of `subjects`.
fn encode_families<'a, T: 'a>(
    encoder: &mut DescriptorEncoder,
    definitions: &[Definition<T>],
    subjects: impl IntoIterator<Item = (Labels, &'a T)>,
) -> fmt::Result {
    let subjects = Vec::from_iter(subjects);
    for &Definition(name, metric_type, help, get_value) in definitions {
        let mut family = encoder.encode_descriptor(name, help, None, metric_type)?;
        for (labels, subject) in &subjects {
            let (mut series, value) = (family.encode_family(labels)?, get_value(subject));
            match metric_type {
                Counter => series.encode_counter::<NoLabelSet, _, f64>(&value, None)?,
                _ => series.encode_gauge(&value)?,
            }
        }
    }
    Ok(())
}
