//! Frees the ranges that are marked `unreferenced`, which only an operator may request (I10).

use std::sync::Arc;

use clast_metadata::{ClusterView, MetadataError, Rejection};
use clast_objects::{ObjectError, Objects};
use clast_planner::repair::find_all_undecodable_ranges;
use clast_planner::{RangeSet, Volume, VolumeId};
use clast_runtime::cluster::ClusterHandle;
use clast_runtime::history::HistoryGuard;
use clast_runtime::names::format_names;
use serde::{Deserialize, Serialize};

use super::deallocation::deallocate_ranges;
use super::holes::find_audited_holes;
use super::marks::verify_marks;
use super::references::{find_marked_replacements, replace_manifest_copies};

/// The options of a release.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReleaseRequest {
    /// If the reachable slot files cannot rule out metadata from a backup, releases the ranges that
    /// no file can decode instead of failing.
    #[serde(default)]
    pub ignore_absent_nodes: bool,
}

/// Why the marked ranges of a volume were not released.
#[derive(Debug, thiserror::Error)]
pub enum ReleaseError {
    /// The catalog may lack keys, whose chunks can be in any volume.
    #[error(
        "refused, because keys that refer to the ranges may still return with these unreconciled volumes: {0}; start their holders, or run `clast volume finalize ID`"
    )]
    UnreconciledVolumes(String),
    /// The metadata may be older than the slot files.
    #[error(
        "refused, because metadata from a backup would lack keys that refer to the ranges, and {0}; start or remove the absent nodes, or add --ignore-absent-nodes to release only the undecodable ranges"
    )]
    UncheckedHistory(String),
    /// The search does not apply to the current entry.
    #[error("volume {0} changed during the search for references; try again")]
    VolumeChanged(VolumeId),
    /// A manifest copy in the ranges could not be stored again.
    #[error(transparent)]
    Object(#[from] ObjectError),
    /// A Raft group did not answer.
    #[error(transparent)]
    Metadata(#[from] MetadataError),
}

/// Releases marked ranges at an operator's request.
pub struct RangeReleaser {
    pub cluster: Arc<ClusterHandle>,
    pub objects: Objects,
    pub history: HistoryGuard,
}

impl RangeReleaser {
    /// Releases the marked ranges of volume `id` in which a new search finds no reference, and clears
    /// the mark of the others. It keeps those that returning keys may need, and only acknowledges
    /// their loss if they are undecodable.
    pub async fn release_unreferenced_ranges(
        &self,
        id: VolumeId,
        request: ReleaseRequest,
    ) -> Result<(), ReleaseError> {
        let (cluster, metadata) = (&self.cluster, &self.cluster.metadata);
        self.history.confirm_history().await?;
        self.require_reconciled_volumes().await?;
        let may_lack_keys = match self.history.describe_unchecked_files().await {
            Some(reason) if !request.ignore_absent_nodes => {
                return Err(ReleaseError::UncheckedHistory(reason));
            }
            reason => reason.is_some(),
        };
        self.history.check_history()?;
        let volume = loop {
            let view = self.require_reconciled_volumes().await?;
            let mut volume = metadata.get_volume(id).await?;
            if volume.unreferenced.is_empty() {
                return Ok(());
            }
            // A fence is permanent, so wrong marks are cleared first.
            if verify_marks(cluster, &volume).await? != volume.unreferenced {
                continue;
            }
            // A returning holder may bring a key that refers to any decodable range of such a volume.
            let is_protected = id < view.find_min_releasable_volume();
            let mut releasable = volume.unreferenced.clone();
            if is_protected || may_lack_keys {
                let view = cluster.refresh_view().await?;
                releasable =
                    find_audited_holes(cluster, view.topology(), &volume, may_lack_keys).await;
            }
            if is_protected {
                let kept = volume.unreferenced.difference(&releasable);
                self.acknowledge_kept_ranges(&view, &volume, &kept).await?;
            }
            if releasable.is_empty() {
                return Ok(());
            }
            volume.unreferenced = releasable;
            let replacements = find_marked_replacements(cluster, &volume).await?;
            if !replacements.is_empty() {
                (metadata.set_unreferenced_marks(&volume, replacements, false)).await?;
                continue;
            }
            metadata.fence_unreferenced_ranges(&volume).await?;
            if verify_marks(cluster, &volume).await? == volume.unreferenced {
                break volume;
            }
        };
        replace_manifest_copies(cluster, &self.objects, id, &volume.unreferenced).await?;
        self.require_reconciled_volumes().await?;
        self.history.check_shards(metadata).await?;
        match metadata.release_unreferenced_ranges(&volume).await {
            Err(MetadataError::Rejected(Rejection::Conflict)) => {
                return Err(ReleaseError::VolumeChanged(id));
            }
            result => result?,
        }
        let byte_count = volume.unreferenced.total_length();
        tracing::warn!(volume = %id, byte_count, "released unreferenced ranges at an operator's request");
        deallocate_ranges(cluster, id, &volume.unreferenced).await?;
        Ok(())
    }

    /// Acknowledges the loss of the undecodable part of `kept`, which lets an operator remove its holders.
    async fn acknowledge_kept_ranges(
        &self,
        view: &ClusterView,
        volume: &Volume,
        kept: &RangeSet,
    ) -> Result<(), ReleaseError> {
        let undecodable =
            find_all_undecodable_ranges(self.cluster.profile, view.topology(), volume);
        let current = view.get_acknowledged_loss(volume.id);
        let mut ranges = undecodable.intersection(kept);
        ranges.extend(current.ranges.iter());
        let metadata = &self.cluster.metadata;
        match (metadata.replace_acknowledged_loss(volume.id, &current, ranges)).await {
            Err(MetadataError::Rejected(Rejection::Conflict)) => {
                Err(ReleaseError::VolumeChanged(volume.id))
            }
            result => Ok(result?),
        }
    }

    /// Returns a refreshed view in which every unreconciled volume is finalized.
    async fn require_reconciled_volumes(&self) -> Result<Arc<ClusterView>, ReleaseError> {
        let view = self.cluster.refresh_view().await?;
        let volumes = view.volumes().filter(|volume| volume.is_awaiting_files());
        let ids = Vec::from_iter(volumes.map(|volume| volume.id.to_string()));
        format_names(&ids).map_or(Ok(view), |ids| Err(ReleaseError::UnreconciledVolumes(ids)))
    }
}
