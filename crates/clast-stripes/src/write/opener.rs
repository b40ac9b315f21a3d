//! Opens volumes on responsive nodes, and seals them afterwards.
//!
//! A sealed volume with room is preferred to a new one, so restarts and failures do not multiply
//! volumes. The holders are probed first: a volume created on a node whose death the failure
//! detector has not committed yet would be degraded from the start.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use clast_codec::{Layout, LayoutKind, Matrix, TagKey, draw_certified_matrix};
use clast_common::retry::sleep_with_jitter;
use clast_metadata::{ClusterView, MetadataError, Rejection};
use clast_planner::capacity::accepts_data;
use clast_planner::layout_fit::check_layout_fit;
use clast_planner::placement::{PlacementError, has_one_site_per_group, place_spread_volume};
use clast_planner::repair::RepairMode;
use clast_planner::spread::UnitRowPreference;
use clast_planner::{Node, NodeId, Volume, VolumeClass, VolumeEpoch, VolumeId, WriteEpoch};
use clast_rpc::FormatVersion;
use clast_runtime::certifier::Certifier;
use clast_runtime::cluster::ClusterHandle;
use clast_runtime::history::HistoryGuard;
use clast_runtime::peers::PeerHealth;
use clast_runtime::worker::TaskGroup;
use futures::FutureExt;
use futures::future::try_join;
use parking_lot::Mutex;

use super::WriteConfig;
use super::appender::{Appender, HolderError};
use super::full_volumes::FullVolumes;
use super::holders::HolderPolicy;
use super::volume_task::can_append_chunk;

/// How long a volume whose tail could not be checked is not reopened.
const UNCHECKED_VOLUME_PERIOD: Duration = Duration::from_secs(15);

/// A starting cluster is taken as complete when no node has come up for this long.
const STARTUP_QUIET_PERIOD: Duration = Duration::from_secs(5);

const SEAL_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Unit rows are balanced over this many of the newest volumes, which bounds the time of a placement.
const BALANCED_VOLUME_COUNT: usize = 256;

/// The volume that a pool needs.
pub(super) struct OpenRequest {
    pub(super) class: VolumeClass,
    /// Whether to create an archive volume even if enough others with room await repair.
    pub(super) is_urgent: bool,
    /// How many volumes the pool should fill at once.
    pub(super) active_count: usize,
    /// The volumes that the pool already has.
    pub(super) open_volumes: Vec<Arc<Volume>>,
}

/// Why no volume was opened.
#[derive(Debug, thiserror::Error)]
pub(super) enum OpenError {
    #[error("storage nodes are still starting")]
    Starting,
    #[error("the volumes with room await repair")]
    Deferred,
    #[error("this gateway's bundle lacks tag key {0}")]
    MissingTagKey(u32),
    #[error(transparent)]
    Placement(#[from] PlacementError),
    #[error(transparent)]
    Metadata(#[from] MetadataError),
    #[error(transparent)]
    Holder(HolderError),
    /// Not an outage, because the next attempt can do without the holder.
    #[error(transparent)]
    AvoidableHolder(HolderError),
    /// The tail of a sealed volume could not be checked. The next attempt chooses another volume.
    #[error(transparent)]
    UncheckedVolume(MetadataError),
}

/// A volume to reopen or create.
struct Candidate {
    existing: Option<(VolumeId, VolumeEpoch)>,
    layout: LayoutKind,
    holders: Vec<NodeId>,
}

/// A layout, and the certified matrix of its new volumes.
struct Template {
    layout: Layout,
    matrix: Arc<Matrix>,
}

/// The growth of the cluster before this gateway's first volume.
struct Startup {
    node_count: usize,
    grown_at: Instant,
}

/// Compares slot files with the metadata before a volume is opened.
#[async_trait]
pub trait HolderCheck: Send + Sync {
    /// Checks the files of `holders` before a volume is created on them, or before the volume
    /// `reopened` is truncated. Returns the holders that did not answer, without which nothing is checked.
    async fn check_holders(
        &self,
        view: &ClusterView,
        holders: &[NodeId],
        reopened: Option<VolumeId>,
    ) -> Result<Vec<NodeId>, MetadataError>;

    /// Records the creation of the archive volume `id` outside the metadata, before its first append.
    async fn record_creation(&self, id: VolumeId);
}

/// Opens one volume of each class at a time.
pub struct Opener {
    cluster: Arc<ClusterHandle>,
    pub(super) volume_size: u64,
    repair_mode: RepairMode,
    pub(super) policy: HolderPolicy,
    certifier: Arc<Certifier>,
    pub(super) history: HistoryGuard,
    holder_check: Box<dyn HolderCheck>,
    tasks: TaskGroup,
    full_volumes: Mutex<FullVolumes>,
    /// When the check of each volume's tail last failed, for example because a shard is unavailable.
    unchecked_volumes: Mutex<HashMap<VolumeId, Instant>>,
    /// Volumes between their opening and their confirmed seal.
    owned_volumes: Arc<Mutex<HashSet<VolumeId>>>,
    startup: Mutex<Option<Startup>>,
}

impl Opener {
    /// Creates an opener of the volumes that `config` describes.
    pub fn new(
        cluster: Arc<ClusterHandle>,
        config: &WriteConfig,
        peer_health: PeerHealth,
        certifier: Arc<Certifier>,
        history: HistoryGuard,
        holder_check: Box<dyn HolderCheck>,
        tasks: TaskGroup,
    ) -> Self {
        Self {
            policy: HolderPolicy {
                cluster: Arc::clone(&cluster),
                peer_health,
            },
            cluster,
            volume_size: config.volume_size,
            repair_mode: config.repair_mode,
            certifier,
            history,
            holder_check,
            tasks,
            full_volumes: Mutex::default(),
            unchecked_volumes: Mutex::default(),
            owned_volumes: Arc::default(),
            startup: Mutex::new(Some(Startup {
                node_count: 0,
                grown_at: Instant::now(),
            })),
        }
    }

    pub(super) fn record_full_disk(&self, volume: VolumeId, node: NodeId) {
        let view = self.cluster.get_view();
        let newest_volume = (view.archive_volumes().next_back()).map_or(volume, |newest| newest.id);
        (self.full_volumes.lock()).record_refusal(volume, node, newest_volume, Instant::now());
    }

    /// Reopens or creates a volume. The caller must pass it to [`Self::seal_volume`] after use.
    ///
    /// A staging volume is always new.
    pub(super) async fn open_volume(&self, request: &OpenRequest) -> Result<Appender, OpenError> {
        self.seal_orphaned_volumes(request.class);
        let volume = self.acquire_volume(request).await?;
        let (id, write_epoch) = (volume.id, volume.current_write_epoch());
        // The local view may lack a rotation of the tag key, or a holder's new address. Only a later
        // registration seals the volume.
        let view = self.cluster.refresh_view().await?;
        let tag_key = self.get_tag_key(&view, id)?;
        self.owned_volumes.lock().insert(id);
        *self.startup.lock() = None;
        let result = Appender::open(self.policy.clone(), view.topology(), volume, tag_key).await;
        result.map_err(|error| {
            self.seal_volume(id, write_epoch);
            match self.policy.can_avoid_holders(view.topology(), &error.nodes) {
                true => OpenError::AvoidableHolder(error),
                false => OpenError::Holder(error),
            }
        })
    }

    /// Returns the ID and tag key of `volume`.
    fn get_tag_key(
        &self,
        view: &ClusterView,
        volume: VolumeId,
    ) -> Result<(u32, Arc<TagKey>), OpenError> {
        let key_id = view.security().get_tag_key_id(volume);
        let key = self.cluster.keys.get_tag_key(key_id);
        Ok((key_id, key.ok_or(OpenError::MissingTagKey(key_id))?))
    }

    /// Seals `volume` in the background, however long the cluster group is unavailable.
    pub(super) fn seal_volume(&self, volume: VolumeId, write_epoch: WriteEpoch) {
        let metadata = self.cluster.metadata.clone();
        let owned_volumes = Arc::clone(&self.owned_volumes);
        self.tasks.spawn(async move {
            while let Err(MetadataError::Unavailable(_)) =
                metadata.seal_volume(volume, write_epoch).await
            {
                sleep_with_jitter(SEAL_RETRY_INTERVAL).await;
            }
            owned_volumes.lock().remove(&volume);
        });
    }

    /// Seals the volumes of `class` that were opened by a command whose response never arrived.
    ///
    /// It must not run concurrently with [`Self::open_volume`] for the same `class`.
    pub(super) fn seal_orphaned_volumes(&self, class: VolumeClass) {
        let owner = Some(self.cluster.session);
        for volume in self.cluster.get_view().open_volumes() {
            if volume.owner == owner
                && volume.id.get_class() == class
                && self.owned_volumes.lock().insert(volume.id)
            {
                self.seal_volume(volume.id, volume.current_write_epoch());
            }
        }
    }

    /// Becomes the owner of a volume whose holders all answer.
    async fn acquire_volume(&self, request: &OpenRequest) -> Result<Volume, OpenError> {
        let metadata = &self.cluster.metadata;
        self.history.confirm_history().await?;
        let templates = self.list_templates().await?;
        (self.unchecked_volumes.lock()).retain(|_, time| time.elapsed() < UNCHECKED_VOLUME_PERIOD);
        (self.full_volumes.lock()).remove_expired_refusals(Instant::now());
        // Each failed candidate adds a node, so the loop ends.
        let mut absent_nodes = HashSet::new();
        loop {
            let view = self.cluster.get_view();
            let excluded_nodes = self
                .policy
                .list_excluded_nodes(view.topology(), &absent_nodes);
            let Candidate {
                existing,
                layout,
                holders,
            } = self.choose_candidate(request, &view, &templates, &excluded_nodes)?;
            let reopened = existing.map(|(id, _)| id);
            let probes = self.policy.probe_holders(view.topology(), &holders);
            let check = self.holder_check.check_holders(&view, &holders, reopened);
            let check = match try_join(probes, check.map(Ok)).await {
                Ok(((), check)) => check,
                Err(absent_holders) => {
                    absent_nodes.extend(absent_holders);
                    continue;
                }
            };
            match check {
                Ok(silent_holders) if silent_holders.is_empty() => {}
                Ok(silent_holders) => {
                    for holder in silent_holders {
                        self.policy.record_failure(holder);
                        absent_nodes.insert(holder);
                    }
                    continue;
                }
                // Another gateway kept the tail first.
                Err(MetadataError::Rejected(Rejection::Conflict)) => continue,
                Err(error) => {
                    let Some(id) = reopened else {
                        return Err(error.into());
                    };
                    self.unchecked_volumes.lock().insert(id, Instant::now());
                    return Err(OpenError::UncheckedVolume(error));
                }
            }
            let session = self.cluster.session;
            let Some((id, epoch)) = existing else {
                if self.can_defer_creation(request, &view, layout, &excluded_nodes) {
                    return Err(OpenError::Deferred);
                }
                let template = templates
                    .iter()
                    .find(|template| template.layout.kind() == layout);
                let matrix = Arc::clone(&template.expect("a candidate has a template").matrix);
                let volume = metadata
                    .create_volume(session, request.class, layout, matrix, holders)
                    .await?;
                if request.class.is_archive() {
                    self.holder_check.record_creation(volume.id).await;
                }
                return Ok(volume);
            };
            match metadata.reopen_volume(session, id, epoch).await {
                // Another gateway or a repair took the volume first.
                Err(MetadataError::Rejected(Rejection::Conflict)) => {
                    self.cluster.refresh_view().await?;
                }
                result => return Ok(result?),
            }
        }
    }

    /// Returns the layouts that new volumes may have, in the order of preference.
    async fn list_templates(&self) -> Result<Vec<Template>, MetadataError> {
        let mut templates = vec![Template {
            layout: self.cluster.profile.group_layout(),
            matrix: self.get_template_matrix().await?,
        }];
        let (view, parameters) = (self.cluster.get_view(), self.cluster.bundle.parameters());
        let layout = view.settings().get_layout(parameters, self.repair_mode);
        if layout.kind() == LayoutKind::Grid
            && self.cluster.rpc.get_active_format() >= FormatVersion::GRID_LAYOUT
        {
            let matrix = Arc::new(draw_certified_matrix(layout, &mut rand::rng()));
            templates.insert(0, Template { layout, matrix });
        }
        Ok(templates)
    }

    /// Returns the certified matrix that new volumes without a grid share, and draws it in a new cluster.
    async fn get_template_matrix(&self) -> Result<Arc<Matrix>, MetadataError> {
        if let Some(matrix) = self.cluster.get_view().template_matrix() {
            return Ok(Arc::clone(matrix));
        }
        let layout = self.cluster.profile.group_layout();
        let matrix = self.certifier.draw_certified_matrix(layout).await;
        self.cluster.metadata.set_template_matrix(matrix).await
    }

    /// Chooses a volume with the first of `templates` that the nodes allow.
    fn choose_candidate(
        &self,
        request: &OpenRequest,
        view: &ClusterView,
        templates: &[Template],
        excluded_nodes: &HashSet<NodeId>,
    ) -> Result<Candidate, OpenError> {
        let (last, preferred) = templates.split_last().expect("there is a template");
        for template in preferred {
            if check_layout_fit(template.layout, view.topology()).is_ok() {
                match self.choose_volume(request, view, template, excluded_nodes) {
                    Err(OpenError::Placement(_)) => {}
                    result => return result,
                }
            } else if view.volumes().next().is_none() && self.is_cluster_starting(view) {
                // The nodes that the layout lacks may be about to register.
                return Err(OpenError::Starting);
            }
        }
        self.choose_volume(request, view, last, excluded_nodes)
    }

    fn choose_volume(
        &self,
        request: &OpenRequest,
        view: &ClusterView,
        &Template { layout, ref matrix }: &Template,
        excluded_nodes: &HashSet<NodeId>,
    ) -> Result<Candidate, OpenError> {
        let (profile, topology) = (self.cluster.profile, view.topology());
        let open_volumes = request.open_volumes.iter().map(Arc::as_ref);
        let recent_volumes = view
            .archive_volumes()
            .rev()
            .take(BALANCED_VOLUME_COUNT)
            .map(Arc::as_ref);
        let preference = &UnitRowPreference::new(
            profile,
            topology,
            matrix,
            request.active_count,
            open_volumes,
            recent_volumes,
        );
        let is_usable = build_node_filter(excluded_nodes);
        if request.class.is_archive()
            && let Some(volume) =
                self.choose_sealed_volume(view, layout.kind(), is_usable, preference)
        {
            return Ok(Candidate {
                existing: Some((volume.id, volume.epoch)),
                layout: volume.layout,
                holders: volume.iter_nodes().collect(),
            });
        }
        // A node that fails reads is the last choice in its site, but no reason to split a group.
        let get_slot_count = |node| match self.policy.peer_health.is_only_disk_stuck(node) {
            true => usize::MAX,
            false => view.count_node_volumes(node),
        };
        let rng = &mut rand::rng();
        let mut place_without = |nodes: &HashSet<NodeId>| {
            let is_usable = |node: &Node| is_usable(node) && !nodes.contains(&node.id);
            place_spread_volume(layout, topology, is_usable, get_slot_count, preference, rng)
        };
        let is_aligned = |holders: &Vec<_>| has_one_site_per_group(layout, topology, holders);
        // Nodes that were avoided are the emptiest, so they would otherwise be in every new volume.
        let lagging_nodes = HashSet::from_iter(self.policy.peer_health.list_lagging_nodes());
        let mut placement = place_without(&lagging_nodes);
        if !lagging_nodes.is_empty() && !placement.as_ref().is_ok_and(is_aligned) {
            placement = place_without(&HashSet::new());
        }
        // The first nodes to come up would otherwise get volumes with groups split across sites.
        if self.is_cluster_starting(view) && !placement.as_ref().is_ok_and(is_aligned) {
            return Err(OpenError::Starting);
        }
        Ok(Candidate {
            existing: None,
            layout: layout.kind(),
            holders: placement?,
        })
    }

    /// Returns the volumes with `layout` that can be reopened once they are sealed and healthy.
    fn iter_reusable_volumes<'view>(
        &self,
        view: &'view ClusterView,
        layout: LayoutKind,
    ) -> impl Iterator<Item = &'view Arc<Volume>> {
        view.volumes_by_length()
            .take_while(|volume| {
                can_append_chunk(
                    self.cluster.profile,
                    self.volume_size,
                    volume.committed_length,
                )
            })
            .filter(move |volume| {
                !volume.id.is_staging()
                    && volume.layout == layout
                    && view.security().has_current_tag_key(volume.id)
                    && !volume.is_unreconciled()
                    && volume.finalization.is_none()
                    && !self.full_volumes.lock().contains(volume.id)
            })
    }

    /// Returns whether the volumes that await repair will bring the pool to its active count.
    /// A volume of this gateway with a failed holder counts before its seal has been committed.
    fn can_defer_creation(
        &self,
        request: &OpenRequest,
        view: &ClusterView,
        layout: LayoutKind,
        excluded_nodes: &HashSet<NodeId>,
    ) -> bool {
        if request.is_urgent || !request.class.is_archive() {
            return false;
        }
        let is_usable = build_node_filter(excluded_nodes);
        let awaited_volumes = self.iter_reusable_volumes(view, layout).filter(|volume| {
            volume.owner.is_none_or(|owner| {
                owner == self.cluster.session && !has_usable_holders(view, volume, is_usable)
            })
        });
        let missing_count = request
            .active_count
            .saturating_sub(request.open_volumes.len());
        awaited_volumes.count() >= missing_count.max(1)
    }

    /// Chooses the least overlap with the pool's unit rows, and among equals at random, so that
    /// gateways seldom compete for one volume.
    fn choose_sealed_volume<'view>(
        &self,
        view: &'view ClusterView,
        layout: LayoutKind,
        is_usable: impl Fn(&Node) -> bool,
        preference: &UnitRowPreference,
    ) -> Option<&'view Arc<Volume>> {
        let is_reopenable = |volume: &&Arc<Volume>| {
            volume.owner.is_none()
                && volume.transfers.is_empty()
                && !self.owned_volumes.lock().contains(&volume.id)
                && !self.unchecked_volumes.lock().contains_key(&volume.id)
                && volume.is_healthy(view.topology())
                && has_usable_holders(view, volume, &is_usable)
        };
        self.iter_reusable_volumes(view, layout)
            .filter(is_reopenable)
            .min_by_key(|volume| {
                (
                    preference.count_overlapping_rows(volume),
                    rand::random::<u32>(),
                )
            })
    }

    fn is_cluster_starting(&self, view: &ClusterView) -> bool {
        self.startup.lock().as_mut().is_some_and(|startup| {
            let node_count = view.topology().nodes().filter(|node| node.is_up()).count();
            if node_count > startup.node_count {
                startup.node_count = node_count;
                startup.grown_at = Instant::now();
            }
            startup.grown_at.elapsed() < STARTUP_QUIET_PERIOD
        })
    }
}

/// Returns whether a node may take new records.
fn build_node_filter(excluded_nodes: &HashSet<NodeId>) -> impl Fn(&Node) -> bool + Copy {
    |node| accepts_data(node) && !excluded_nodes.contains(&node.id)
}

fn has_usable_holders(
    view: &ClusterView,
    volume: &Volume,
    is_usable: impl Fn(&Node) -> bool,
) -> bool {
    volume
        .iter_nodes()
        .all(|id| view.topology().get_node(id).is_some_and(&is_usable))
}
