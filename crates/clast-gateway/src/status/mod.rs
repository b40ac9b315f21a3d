//! Reports on the cluster, its volumes and its files.

mod actions;
mod activity;
mod disks;
mod drains;
mod durability;
mod groups;
mod joins;
mod metrics;
mod move_rates;
mod moves;
mod nodes;
mod notices;
mod progress;
mod quotas;
mod readiness;
mod report;
mod sites;
mod slow_nodes;
mod startup;
mod stop_check;
mod summary;
mod traffic;
mod verdict;
mod volume;
mod warnings;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use clast_codec::Profile;
use clast_common::task::run_blocking;
use clast_maintenance::integrity::{VolumeLoss, describe_findings, describe_scrub};
use clast_maintenance::membership::{describe_stuck_volumes, format_maintenance_end};
use clast_metadata::{ClusterView, GatewayRecord, Manifest, MetadataError};
use clast_objects::Objects;
use clast_planner::capacity::accepts_data;
use clast_planner::repair::{RepairDelays, RepairSchedule, list_needed_files};
use clast_planner::{Membership, Node, NodeId, SiteId, Timestamp, Topology, Volume, VolumeId};
use clast_recovery::WaitReasons;
use clast_runtime::cluster::ClusterHandle;
use clast_runtime::history::HistoryGuard;
use clast_runtime::peers::PeerHealth;
use parking_lot::Mutex;
use prometheus_client::registry::Registry;

pub(crate) use self::activity::ActivityLog;
pub use self::activity::ActivitySample;
pub use self::disks::{DiskCommands, DiskError, DiskReport, ReplaceDiskRequest};
pub use self::durability::{DurabilityReport, VolumeMargin};
pub use self::groups::RaftGroupReport;
use self::groups::{GroupCheck, check_groups};
pub use self::nodes::NodeListEntry;
pub use self::notices::{LOST_HISTORY_KIND, Notice};
pub use self::readiness::ReadinessError;
pub use self::report::{
    ErrorReport, GatewayReport, NodeReport, RepairReport, SlotReport, SlotStatus, StatReport,
    StatusReport, VolumeReport,
};
use self::slow_nodes::list_slow_nodes;
pub use self::startup::{STARTING_MESSAGE, StartupMonitor};
pub use self::stop_check::{
    StopFinding, StopFindingKind, StopReport, StopRequest, UnknownNameError,
};
pub use self::summary::{
    DrainReport, JoinReport, Loss, MoveProgress, RemovalReport, RepairProgress, RepairState,
    Safety, SiteReport, Verdict,
};
pub use self::traffic::TrafficReport;
pub(crate) use self::traffic::{TrafficLog, TrafficSampler};
use self::volume::describe_volume;
use crate::security::AccessClock;
use crate::usage::Accounting;

/// How long a status report waits for the `cluster` group before it uses the last known state.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_FINDING_COUNT: usize = 5;

/// Collects the state of the cluster and of every subsystem into reports and metrics.
pub struct StatusReporter {
    pub(crate) cluster: Arc<ClusterHandle>,
    pub(crate) objects: Objects,
    pub(crate) accounting: Arc<Accounting>,
    pub(crate) access_clock: Arc<AccessClock>,
    pub(crate) history: HistoryGuard,
    pub(crate) wait_reasons: WaitReasons,
    pub(crate) activity: ActivityLog,
    pub(crate) traffic: TrafficLog,
    pub(crate) peer_health: PeerHealth,
    pub(crate) registry: Mutex<Registry>,
    pub(crate) repair_delays: RepairDelays,
    pub(crate) default_scrub_interval: Duration,
}

impl StatusReporter {
    /// Reports the state of the cluster. This works without a quorum, when operators need it most.
    pub async fn get_status(self: &Arc<Self>) -> StatusReport {
        let cluster = &self.cluster;
        let refresh = async {
            let refreshed = tokio::time::timeout(REFRESH_TIMEOUT, cluster.refresh_view()).await;
            (refreshed, disks::list_faulty_disks(cluster).await)
        };
        let backfill = tokio::time::timeout(REFRESH_TIMEOUT, self.objects.describe_backfill());
        let trees = tokio::time::timeout(REFRESH_TIMEOUT, cluster.metadata.describe_trees());
        let removals = tokio::time::timeout(REFRESH_TIMEOUT, cluster.metadata.list_removals());
        let quotas = tokio::time::timeout(REFRESH_TIMEOUT, self.accounting.buckets.list_quotas());
        let ((refreshed, faulty_disks), groups, backfill, removals, trees, quotas) = tokio::join!(
            refresh,
            check_groups(cluster),
            backfill,
            removals,
            trees,
            quotas
        );
        let removals = removals.ok().and_then(Result::ok).unwrap_or_default();
        let is_current = matches!(refreshed, Ok(Ok(_)));
        let (reporter, activity) = (self.clone(), self.list_activity());

        let traffic = self.list_traffic().pop();
        let write_error = self
            .objects
            .check_writable()
            .err()
            .map(|error| error.to_string())
            .or_else(|| groups.iter().find_map(GroupCheck::describe_write_refusal));
        let mut report = run_blocking(move || StatusReport {
            traffic,
            space: Some(reporter.accounting.space.describe_space()),
            backfill: backfill.ok().flatten(),
            removals: drains::describe_removals(removals, Timestamp::now()),
            availability_trees: trees.ok().and_then(Result::ok),
            ..reporter.describe_cluster(is_current, groups, faulty_disks, write_error, &activity)
        })
        .await;
        report.quotas = quotas.ok().and_then(Result::ok).unwrap_or_default();
        (report.notices).extend(quotas::describe_full_buckets(&report.quotas));
        report
    }

    /// Returns the recent read and repair rates, oldest first.
    pub fn list_activity(&self) -> Vec<ActivitySample> {
        self.activity.list_samples()
    }

    /// Returns the recent read and write rates of the cluster, oldest first.
    pub fn list_traffic(&self) -> Vec<TrafficReport> {
        self.traffic.list_reports()
    }

    /// Reports every volume. The result is linearizable.
    pub async fn list_volumes(&self) -> Result<Vec<VolumeReport>, MetadataError> {
        let view = self.cluster.refresh_view().await?;
        let profile = self.cluster.profile;
        Ok(view
            .volumes()
            .map(|volume| describe_volume(profile, &view, volume))
            .collect())
    }

    /// Reports the volume `id`. The result is linearizable.
    pub async fn find_volume(&self, id: VolumeId) -> Result<Option<VolumeReport>, MetadataError> {
        let view = self.cluster.refresh_view().await?;
        Ok(view
            .get_volume(id)
            .map(|volume| describe_volume(self.cluster.profile, &view, volume)))
    }

    /// Reports the file that `manifest` describes.
    pub fn describe_object(&self, manifest: &Manifest) -> StatReport {
        let volumes: BTreeSet<_> = manifest
            .stripes
            .iter_chunks()
            .map(|chunk| chunk.address.volume.0)
            .collect();
        StatReport {
            bucket: manifest.bucket.clone(),
            key: manifest.key.clone(),
            size: manifest.size,
            content_hash: manifest.content_hash,
            volumes: volumes.into_iter().collect(),
            part_sizes: manifest.part_sizes.clone(),
            stripes: manifest
                .stripes
                .iter()
                .map(|stripe| stripe.geometry())
                .collect(),
            crc64nvme: format!("{:016x}", manifest.crc64),
            etag: manifest.etag.clone(),
            user_metadata: manifest.attributes.user_metadata.clone(),
            tags: manifest.attributes.tags.clone(),
            time_range: manifest.attributes.time_range.clone(),
            created_at: humantime::format_rfc3339_millis(manifest.created_at.into()).to_string(),
            profile: self.cluster.profile,
        }
    }

    /// Visits every slot of every volume.
    fn describe_cluster(
        &self,
        is_current: bool,
        groups: Vec<GroupCheck>,
        faulty_disks: Vec<DiskReport>,
        write_error: Option<String>,
        activity: &[ActivitySample],
    ) -> StatusReport {
        let view = self.cluster.get_view();
        let topology = view.topology();
        let members = topology
            .nodes()
            .filter(|node| node.membership != Membership::Removed);
        let nodes = describe_nodes(self.cluster.profile, &self.peer_health, &view, members);
        let unhealthy_volumes =
            Vec::from_iter(view.volumes().filter(|volume| !volume.is_healthy(topology)));
        let unavailable_counts: Vec<_> = unhealthy_volumes
            .iter()
            .map(|volume| volume.slots.len() - volume.count_available_slots(topology))
            .filter(|&count| count > 0)
            .collect();
        let (stuck_volume_count, stuck_volumes) = describe_stuck_volumes(&view);
        let find_loss = |volume: &Volume| VolumeLoss::new(self.cluster.profile, &view, volume.id);
        // The list is truncated, so the volumes that it omits are assumed to lack redundancy.
        let intact_stuck_volumes = stuck_volumes.iter().filter(|stuck| {
            view.get_volume(VolumeId(stuck.id)).is_none_or(|volume| {
                let lost_ranges = find_loss(volume).undecodable;
                durability::compute_remaining_margin(
                    self.cluster.profile,
                    topology,
                    volume,
                    &lost_ranges,
                ) == self.cluster.profile.tolerance() as i64
            })
        });
        let unrepairable_volume_count = stuck_volume_count
            .saturating_sub(intact_stuck_volumes.count())
            .min(unhealthy_volumes.len());
        let findings = describe_findings(&view).findings.into_iter();
        let damaged_volumes = unhealthy_volumes.iter().filter(|volume| {
            volume
                .slots
                .iter()
                .any(|slot| !volume.get_referenced_damage(slot).is_empty())
        });
        let durability = durability::assess_durability(
            self.cluster.profile,
            topology,
            view.volumes().map(AsRef::as_ref),
            find_loss,
        );
        let mut report = StatusReport {
            verdict: Verdict::default(),
            notices: notices::list_notices(self, &view),
            durability,
            site_spare_node_count: topology
                .count_spare_nodes_within_site_limit(self.cluster.profile),
            writable_node_count: topology.nodes().filter(|node| accepts_data(node)).count(),
            write_error,
            traffic: None,
            sites: Vec::new(),
            drains: Vec::new(),
            disk_drains: Vec::new(),
            joins: Vec::new(),
            removals: Vec::new(),
            cluster_id: self.cluster.bundle.parameters().cluster_id.to_string(),
            profile: self.cluster.profile,
            is_current,
            is_starting: false,
            nodes_up: nodes.iter().filter(|node| node.is_up).count(),
            nodes_down: nodes.iter().filter(|node| !node.is_up).count(),
            nodes_quarantined: nodes.iter().filter(|node| node.is_quarantined).count(),
            faulty_disks,
            volume_count: view.volume_count(),
            degraded_volume_count: unavailable_counts.len(),
            stuck_volume_count,
            stuck_volumes,
            unrepairable_volume_count,
            scrub: describe_scrub(&self.cluster, self.default_scrub_interval, &view),
            backfill: None,
            availability_trees: None,
            space: None,
            quotas: Vec::new(),
            recent_findings: findings.rev().take(MAX_FINDING_COUNT).collect(),
            damaged_volume_count: damaged_volumes.count(),
            max_unavailable_slot_count: unavailable_counts.into_iter().max().unwrap_or(0),
            repair: describe_repair(self.cluster.profile, &view),
            raft_groups: groups.into_iter().map(Into::into).collect(),
            nodes,
            gateways: view
                .gateways()
                .filter(|record| !record.is_removed())
                .map(|record| describe_gateway(topology, record))
                .collect(),
        };
        let schedule = RepairSchedule::new(self.cluster.profile, self.repair_delays, topology);
        let volumes = unhealthy_volumes.into_iter().map(AsRef::as_ref);
        report.repair.progress =
            progress::describe_progress(&report, topology, &schedule, volumes, activity);
        report.sites = sites::describe_sites(&report, &view);
        let rates = self.activity.get_move_rates();
        (report.drains, report.disk_drains) = drains::describe_drains(&report, &view, &rates);
        report.joins = joins::describe_joins(&report, &view, &rates);
        report.verdict = Verdict::new(&report, self.repair_delays.repair_delay);
        #[cfg(feature = "fault-injection")]
        if clast_faults::is_fault_set("bug_always_safe") {
            report.verdict.safety = Safety::Safe;
        }
        report
    }
}

fn get_site_name(topology: &Topology, site: SiteId) -> String {
    topology.get_site_name(site).unwrap_or_default().to_owned()
}

/// Visits every volume.
fn describe_nodes<'a>(
    profile: Profile,
    peer_health: &PeerHealth,
    view: &ClusterView,
    nodes: impl Iterator<Item = &'a Node>,
) -> Vec<NodeReport> {
    let mut retained_file_counts = HashMap::new();
    for volume in view.volumes() {
        let loss = view.get_acknowledged_loss(volume.id);
        let (ranges, abandoned_nodes) = (&loss.ranges, &loss.abandoned_nodes);
        for (_, node) in
            list_needed_files(profile, view.topology(), volume, ranges, abandoned_nodes)
        {
            *retained_file_counts.entry(node).or_default() += 1;
        }
    }
    let slow_nodes = list_slow_nodes(peer_health, view.topology());
    Vec::from_iter(nodes.map(|node| describe_node(&slow_nodes, view, node, &retained_file_counts)))
}

fn describe_node(
    slow_nodes: &HashSet<NodeId>,
    view: &ClusterView,
    node: &Node,
    retained_file_counts: &HashMap<NodeId, usize>,
) -> NodeReport {
    NodeReport {
        name: node.name.clone(),
        site: get_site_name(view.topology(), node.site),
        address: node.address.to_string(),
        is_up: node.is_up(),
        is_slow: slow_nodes.contains(&node.id),
        is_quarantined: node.quarantined,
        membership: node.membership.to_string(),
        maintenance_end: format_maintenance_end(node),
        slot_count: view.count_node_volumes(node.id),
        retained_file_count: retained_file_counts.get(&node.id).copied().unwrap_or(0),
        capacity_bytes: node.capacity_bytes,
        free_bytes: node.free_bytes,
    }
}

fn describe_gateway(topology: &Topology, record: &GatewayRecord) -> GatewayReport {
    GatewayReport {
        name: record.name.clone(),
        site: get_site_name(topology, record.site),
        is_up: record.is_live,
    }
}

fn format_count(count: usize, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

fn describe_repair(profile: Profile, view: &ClusterView) -> RepairReport {
    let counters = view.repair_counters();
    RepairReport {
        progress: RepairProgress::default(),
        restored_bytes: counters.restored_bytes,
        transferred_bytes: counters.transferred_bytes,
        cross_site_bytes: counters.cross_site_bytes,
        audit_bytes: counters.audit_bytes,
        fresh_slot_count: counters.fresh_slot_count,
        exact_slot_count: counters.exact_slot_count,
        helper_count: counters.helper_count,
        chain_count: counters.chain_count,
        active_transfer_count: activity::count_active_transfers(profile, view),
    }
}
