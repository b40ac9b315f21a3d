//! Drains single disks of a node, and undoes that.
//!
//! The command records the disks in the node table. Their node then creates no file on them, and
//! reports their files to its probers. Those slots move like the slots of a draining node.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use clast_codec::Profile;
use clast_common::task::run_blocking;
use clast_metadata::ClusterView;
use clast_planner::repair::{Evacuation, EvacuationError, plan_evacuation};
use clast_planner::{Disk, DiskDrain, DiskDrainState, DiskId, Membership, Node, Topology};
use clast_protocol::{ListDiskContent, Probe};
use clast_rpc::{FormatVersion, Method, Payload};
use clast_runtime::cluster::get_peer;
use serde::{Deserialize, Serialize};

use super::disk_spaces::{DiskSpaces, fetch_disk_spaces, list_usable_sizes};
use super::drain::retry_after_conflicts;
use super::{MembershipCommands, MembershipError, MembershipReport, NodeEvacuation};
use crate::health::{is_listed_file, reload_drains};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// A request to drain some disks of one node, or to undo that.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DiskDrainRequest {
    /// The name of the node.
    pub node: String,
    /// Each is a data directory, a device or a serial number, and selects every directory that has it.
    pub disks: BTreeSet<String>,
    /// Whether to check and report without changing anything.
    #[serde(default)]
    pub dry_run: bool,
}

impl MembershipCommands {
    /// Starts to drain the disks of `request` if the rest of the cluster can take their slots, or
    /// ends their drains unless `is_draining`.
    pub async fn set_disk_drains(
        &self,
        request: DiskDrainRequest,
        is_draining: bool,
    ) -> Result<MembershipReport, MembershipError> {
        (self.cluster.metadata).require_format(FormatVersion::DISK_DRAINS)?;
        retry_after_conflicts(|| self.try_set_disk_drains(&request, is_draining)).await
    }

    /// Fails with a conflict if the node's entry changes before the commit.
    async fn try_set_disk_drains(
        &self,
        request: &DiskDrainRequest,
        is_draining: bool,
    ) -> Result<MembershipReport, MembershipError> {
        let cluster = &self.cluster;
        let view = cluster.refresh_view().await?;
        let node = (view.topology().find_node(&request.node))
            .ok_or_else(|| MembershipError::NoSuchNode(request.node.clone()))?;
        let directories = select_disks(node, &request.disks)?;
        let (mut changed, mut evacuation) = (node.clone(), Evacuation::default());
        if is_draining {
            for (&id, directory) in &directories {
                if !node.disks.drains.contains_key(&id) {
                    let drain = self.prepare_drain(&view, node, id, directory).await?;
                    changed.disks.drains.insert(id, drain);
                }
            }
            let mut disk_spaces = fetch_disk_spaces(cluster, view.topology()).await;
            let sizes = list_usable_sizes(&changed, &self.call_node(node, Probe).await?);
            let total_size = sizes.iter().copied().reduce(u64::saturating_add);
            let total_size =
                total_size.ok_or_else(|| MembershipError::LastDisk(node.name.clone()))?;
            changed.free_bytes = changed.free_bytes.min(total_size);
            disk_spaces.insert(node.id, sizes);
            let (profile, view, changed) = (cluster.profile, view.clone(), changed.clone());
            evacuation =
                run_blocking(move || check_drain(profile, &view, changed, disk_spaces)).await?;
        } else {
            (changed.disks.drains).retain(|id, _| !directories.contains_key(id));
        }
        let directories = Vec::from_iter(directories.into_values());
        if !request.dry_run {
            cluster.metadata.update_disks(node, changed.disks).await?;
            tracing::info!(
                node = node.name,
                ?directories,
                is_draining,
                "changed the drain of disks"
            );
            reload_drains(cluster, node).await;
        }
        let membership = if is_draining {
            Membership::Draining
        } else {
            Membership::Active
        };
        Ok(MembershipReport {
            is_applied: !request.dry_run,
            membership: membership.to_string(),
            nodes: vec![NodeEvacuation::new(node.name.clone(), evacuation)],
            gateways: Vec::new(),
            directories,
        })
    }

    /// Returns a new drain of the disk `id`, with the files that it has now.
    async fn prepare_drain(
        &self,
        view: &ClusterView,
        node: &Node,
        id: DiskId,
        directory: &str,
    ) -> Result<DiskDrain, MembershipError> {
        let content = self.call_node(node, ListDiskContent { disk: id }).await?;
        let content = content.ok_or_else(|| MembershipError::DiskNotInUse(directory.to_owned()))?;
        let files = (content.files.into_iter()).filter(|&file| is_listed_file(view, node, file));
        Ok(DiskDrain {
            state: DiskDrainState::Requested,
            files: files.map(|file| file.generation).collect(),
            has_metadata_store: content.has_metadata_store,
        })
    }

    async fn call_node<M: Method>(
        &self,
        node: &Node,
        request: M,
    ) -> Result<M::Response, MembershipError>
    where
        M::Error: std::fmt::Display,
    {
        let peer = get_peer(node);
        let call = (self.cluster.rpc).call(&peer, &request, Payload::empty(), REQUEST_TIMEOUT);
        let (response, _) = call.await.map_err(|error| MembershipError::NodeSilent {
            node: node.name.clone(),
            cause: error.to_string().replace(char::is_control, " "),
        })?;
        Ok(response)
    }
}

/// Returns the disks of `node` that `selectors` name, with their data directories.
fn select_disks(
    node: &Node,
    selectors: &BTreeSet<String>,
) -> Result<BTreeMap<DiskId, String>, MembershipError> {
    if selectors.is_empty() {
        return Err(MembershipError::NoDiskSelected);
    }
    let mut directories = BTreeMap::new();
    for selector in selectors {
        let is_selected = |disk: &&Disk| {
            std::path::Path::new(&disk.directory) == std::path::Path::new(selector)
                || disk.device.as_ref().is_some_and(|device| {
                    device.path == *selector || device.serial_number.as_ref() == Some(selector)
                })
        };
        let disks = node.disks.entries.iter().filter(is_selected);
        let disks =
            Vec::from_iter(disks.filter_map(|disk| Some((disk.get_id()?, disk.directory.clone()))));
        if disks.is_empty() {
            let (node, disk) = (node.name.clone(), selector.clone());
            return Err(MembershipError::NoSuchDisk { node, disk });
        }
        directories.extend(disks);
    }
    Ok(directories)
}

/// Returns what leaves the draining disks of `node`, which replaces its entry in `view`.
fn check_drain(
    profile: Profile,
    view: &ClusterView,
    node: Node,
    disk_spaces: DiskSpaces,
) -> Result<Evacuation, EvacuationError> {
    let (id, mut topology) = (node.id, Topology::clone(view.topology()));
    topology.insert_node(node);
    let volumes = (view.volumes().map(Arc::as_ref)).filter(|volume| {
        (volume.slots.iter()).any(|slot| slot.node == id && slot.is_draining(&topology))
    });
    let slot_counts = view.count_planned_slots();
    let mut evacuations = plan_evacuation(
        profile,
        &topology,
        volumes,
        slot_counts,
        disk_spaces,
        &mut rand::rng(),
    )?;
    Ok(evacuations.remove(&id).unwrap_or_default())
}
