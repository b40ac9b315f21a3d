//! Reports on disks, and their replacement.

use std::sync::Arc;
use std::time::Duration;

use clast_maintenance::health::{commit_disks, iter_valid_directories};
use clast_metadata::{MetadataError, Rejection};
use clast_planner::{Disk, DiskState, Membership, Node, Topology};
use clast_protocol::{DirectoryReport, Probe, ReplaceDisk};
use clast_rpc::{CallError, Payload};
use clast_runtime::cluster::{ClusterHandle, get_peer};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::{REFRESH_TIMEOUT, get_site_name};

const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// A node reads the header of every slot file that the directory has.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(50);

/// The state of one data directory. Its texts, except `node` and `site`, come from its node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiskReport {
    /// The name of the node.
    pub node: String,
    /// The name of the node's site.
    pub site: String,
    /// The absolute path of the data directory.
    pub directory: String,
    /// The identity of the last disk that was in use there, in hexadecimal.
    pub id: Option<String>,
    /// Where the file system of that disk was mounted.
    pub mount_point: Option<String>,
    /// The block device of that file system, such as `/dev/sdc1`.
    #[serde(default)]
    pub device: Option<String>,
    /// The serial number of the drive below that device.
    #[serde(default)]
    pub serial_number: Option<String>,
    /// Whether an operator has drained the disk. The status report has the progress.
    #[serde(default)]
    pub is_draining: bool,
    /// The condition of the disk.
    pub state: DiskState,
    /// Why the directory is not in use, or an empty string.
    pub cause: String,
    /// Whether the disk has ever failed, even if it works now.
    pub has_failed: bool,
    /// The disk's I/O errors in all runs of the node.
    pub error_count: u64,
    /// False if the node did not answer, so that this is the last recorded state.
    pub is_current: bool,
    /// The mean disk time of recent operations. This and the next fields are `None` unless the
    /// node answered and uses the directory.
    pub service_seconds: Option<f64>,
    /// The mean time for which recent reads and appends were queued.
    pub queue_seconds: Option<f64>,
    /// The size of the file system.
    pub capacity_bytes: Option<u64>,
    /// Its free space.
    pub free_bytes: Option<u64>,
}

/// Declares that a data directory has a sound disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplaceDiskRequest {
    /// The name of the node.
    pub node: String,
    /// The absolute path of the data directory.
    pub directory: String,
}

/// Why disks cannot be listed or replaced.
#[derive(Debug, thiserror::Error)]
pub enum DiskError {
    /// The name is not that of a member node.
    #[error("the cluster has no node named {0:?}")]
    NoSuchNode(String),
    /// The node did not answer, or cannot use the directory.
    #[error("{node} did not take the disk into use: {cause}")]
    Refused {
        /// The name of the node.
        node: String,
        /// The node's error, or that of the call.
        cause: String,
    },
    /// The `cluster` group failed.
    #[error(transparent)]
    Metadata(#[from] MetadataError),
}

/// An operator's commands on disks.
pub struct DiskCommands {
    pub(crate) cluster: Arc<ClusterHandle>,
}

impl DiskCommands {
    /// Reports the disks of the node `name`, or of all nodes. This works without a quorum.
    pub async fn list_disks(&self, name: Option<&str>) -> Result<Vec<DiskReport>, DiskError> {
        let cluster = &self.cluster;
        let _ = tokio::time::timeout(REFRESH_TIMEOUT, cluster.refresh_view()).await;
        let topology = cluster.get_view().topology().clone();
        let nodes = match name {
            Some(name) => vec![find_member(&topology, name)?],
            None => iter_members(&topology).collect(),
        };
        Ok(probe_disks(cluster, &topology, nodes).await)
    }

    /// Makes a node use whatever is at a data directory now, and reports the node's disks.
    pub async fn replace_disk(
        &self,
        request: ReplaceDiskRequest,
    ) -> Result<Vec<DiskReport>, DiskError> {
        let (cluster, directory) = (&self.cluster, request.directory);
        let view = cluster.refresh_view().await?;
        let node = find_member(view.topology(), &request.node)?;
        let (peer, command) = (get_peer(node), ReplaceDisk { directory });
        let call = (cluster.rpc).call(&peer, &command, Payload::empty(), REPLACEMENT_TIMEOUT);
        call.await.map_err(|error| DiskError::Refused {
            node: node.name.clone(),
            cause: match error {
                CallError::Remote(cause) => cause.replace(char::is_control, " "),
                error => error.to_string(),
            },
        })?;
        if let Some(report) = probe_node(cluster, node).await {
            match commit_disks(cluster, node, &report).await {
                // A prober has committed the change, or will.
                Err(MetadataError::Rejected(Rejection::Conflict)) => {}
                result => result?,
            }
        }
        self.list_disks(Some(&request.node)).await
    }
}

/// Reports the disks that need an operator. Asks only the nodes that are recorded to have one.
pub(super) async fn list_faulty_disks(cluster: &ClusterHandle) -> Vec<DiskReport> {
    let topology = cluster.get_view().topology().clone();
    let nodes =
        iter_members(&topology).filter(|node| node.disks.entries.iter().any(Disk::is_faulty));
    let mut disks = probe_disks(cluster, &topology, nodes.collect()).await;
    disks.retain(|disk| disk.state != DiskState::Healthy || disk.has_failed);
    disks
}

fn iter_members(topology: &Topology) -> impl Iterator<Item = &Node> {
    (topology.nodes()).filter(|node| node.membership != Membership::Removed)
}

fn find_member<'a>(topology: &'a Topology, name: &str) -> Result<&'a Node, DiskError> {
    let node = iter_members(topology).find(|node| node.name == name);
    node.ok_or_else(|| DiskError::NoSuchNode(name.to_owned()))
}

async fn probe_node(cluster: &ClusterHandle, node: &Node) -> Option<clast_protocol::NodeReport> {
    let peer = get_peer(node);
    let call = (cluster.rpc).call(&peer, &Probe, Payload::empty(), PROBE_TIMEOUT);
    call.await.ok().map(|(report, _)| report)
}

async fn probe_disks(
    cluster: &ClusterHandle,
    topology: &Topology,
    nodes: Vec<&Node>,
) -> Vec<DiskReport> {
    let probes = Vec::from_iter(nodes.iter().map(|node| probe_node(cluster, node)));
    let (reports, mut disks) = (join_all(probes).await, Vec::new());
    for (node, report) in nodes.into_iter().zip(reports) {
        let describe_entry = |disk| describe_disk(topology, node, disk);
        match report
            .as_ref()
            .filter(|report| !report.directories.is_empty())
        {
            Some(report) => disks.extend(
                iter_valid_directories(report)
                    .map(|entry| add_measurements(describe_entry(&entry.disk), entry)),
            ),
            None => disks.extend(node.disks.entries.iter().map(describe_entry)),
        }
    }
    disks.sort_by(|left, right| left.node.cmp(&right.node));
    disks
}

fn describe_disk(topology: &Topology, node: &Node, disk: &Disk) -> DiskReport {
    let identity = disk.identity.as_ref();
    DiskReport {
        node: node.name.clone(),
        site: get_site_name(topology, node.site),
        directory: disk.directory.clone(),
        id: identity.map(|identity| format!("{:016x}", identity.id.0)),
        mount_point: identity.map(|identity| identity.mount_point.clone()),
        device: disk.device.as_ref().map(|device| device.path.clone()),
        serial_number: (disk.device.as_ref()).and_then(|device| device.serial_number.clone()),
        is_draining: identity.is_some_and(|identity| node.disks.drains.contains_key(&identity.id)),
        state: disk.state,
        cause: disk.cause.clone(),
        has_failed: disk.has_failed,
        error_count: disk.error_count,
        is_current: false,
        service_seconds: None,
        queue_seconds: None,
        capacity_bytes: None,
        free_bytes: None,
    }
}

fn add_measurements(report: DiskReport, entry: &DirectoryReport) -> DiskReport {
    let is_in_use = entry.capacity_bytes > 0;
    DiskReport {
        is_current: true,
        service_seconds: is_in_use.then_some(entry.service_time.as_secs_f64()),
        queue_seconds: is_in_use.then_some(entry.queue_delay.as_secs_f64()),
        capacity_bytes: is_in_use.then_some(entry.capacity_bytes),
        free_bytes: is_in_use.then_some(entry.free_bytes),
        ..report
    }
}
