//! Lets an operator acknowledge the loss of a file, so that the next loss alerts again.
//!
//! An acknowledgement names the undecodable ranges of the file's records, so a status report needs
//! no catalog query. It changes only reports: nothing is released, and repair keeps trying (I10).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use clast_codec::Profile;
use clast_metadata::{ClusterView, FileName, Manifest, MetadataError, Rejection};
use clast_planner::repair::{find_all_undecodable_ranges, find_undecodable_ranges};
use clast_planner::{RangeSet, VolumeId};
use clast_runtime::cluster::{ClusterHandle, is_assigned};
use clast_stripes::read::get_record_range;
use serde::{Deserialize, Serialize};

use super::IntegrityCommands;

const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);

/// The command that acknowledges the loss of a file, or undoes that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AcknowledgementRequest {
    /// The bucket and the key.
    #[serde(flatten)]
    pub name: FileName,
    /// The new state.
    pub is_acknowledged: bool,
}

/// Why an [`AcknowledgementRequest`] failed.
#[derive(Debug, thiserror::Error)]
pub enum AcknowledgementError {
    /// The catalog has no such key, published or pending.
    #[error("the key does not exist")]
    NoSuchKey,
    /// There is no loss to acknowledge.
    #[error(
        "no chunk of the file is known to be undecodable; `clast integrity unreadable` lists the files that have one"
    )]
    NotLost,
    /// A Raft group did not answer.
    #[error(transparent)]
    Metadata(#[from] MetadataError),
}

/// The ranges of one volume that its usable slots cannot decode.
#[derive(Default)]
pub struct VolumeLoss {
    pub undecodable: RangeSet,
    /// A subset of `undecodable`.
    pub acknowledged: RangeSet,
}

impl VolumeLoss {
    pub fn new(profile: Profile, view: &ClusterView, id: VolumeId) -> Self {
        let undecodable = (view.get_volume(id))
            .map(|volume| find_undecodable_ranges(profile, view.topology(), volume))
            .unwrap_or_default();
        Self {
            acknowledged: undecodable.intersection(&view.get_acknowledged_loss(id).ranges),
            undecodable,
        }
    }

    /// Returns whether there is a loss, and all of it is acknowledged.
    pub fn is_acknowledged(&self) -> bool {
        !self.undecodable.is_empty() && self.acknowledged == self.undecodable
    }
}

/// Returns the undecodable parts of the records of `manifest`, for the volumes that have any.
pub(super) fn find_file_losses(
    profile: Profile,
    view: &ClusterView,
    manifest: &Manifest,
) -> BTreeMap<VolumeId, VolumeLoss> {
    let mut records = BTreeMap::<VolumeId, RangeSet>::new();
    for chunk in manifest.iter_chunks() {
        let ranges = records.entry(chunk.address.volume).or_default();
        ranges.insert(get_record_range(profile, &chunk));
    }
    let losses = records.into_iter().filter_map(|(id, ranges)| {
        let volume_loss = VolumeLoss::new(profile, view, id);
        let loss = VolumeLoss {
            undecodable: volume_loss.undecodable.intersection(&ranges),
            acknowledged: volume_loss.acknowledged.intersection(&ranges),
        };
        (!loss.undecodable.is_empty()).then_some((id, loss))
    });
    losses.collect()
}

/// Returns the manifest of the key `name`, even if a failed write has left it pending.
pub(super) async fn find_manifest(
    cluster: &ClusterHandle,
    name: &FileName,
) -> Result<Option<Manifest>, MetadataError> {
    if let Some(manifest) = cluster.metadata.get_latest_manifest(name.clone()).await? {
        return Ok(Some(manifest));
    }
    let state = cluster.metadata.get_key_state(name.clone()).await?;
    Ok(state.map(|state| state.manifest))
}

impl IntegrityCommands {
    /// Acknowledges the loss of those chunks of a file that are undecodable now, or undoes that.
    pub async fn set_acknowledgement(
        &self,
        request: AcknowledgementRequest,
    ) -> Result<(), AcknowledgementError> {
        let AcknowledgementRequest {
            name,
            is_acknowledged,
        } = request;
        let manifest = find_manifest(&self.cluster, &name).await?;
        let manifest = manifest.ok_or(AcknowledgementError::NoSuchKey)?;
        loop {
            match commit_acknowledgement(&self.cluster, &manifest, is_acknowledged).await {
                // Another command has changed the ranges of the same volume.
                Err(AcknowledgementError::Metadata(MetadataError::Rejected(
                    Rejection::Conflict,
                ))) => {}
                result => break result?,
            }
        }
        tracing::info!(
            name.bucket,
            name.key,
            is_acknowledged,
            "an operator changed the acknowledgement of a loss"
        );
        Ok(())
    }
}

async fn commit_acknowledgement(
    cluster: &ClusterHandle,
    manifest: &Manifest,
    is_acknowledged: bool,
) -> Result<(), AcknowledgementError> {
    let view = cluster.refresh_view().await?;
    let losses = find_file_losses(cluster.profile, &view, manifest);
    if is_acknowledged && losses.is_empty() {
        return Err(AcknowledgementError::NotLost);
    }
    for (id, VolumeLoss { undecodable, .. }) in losses {
        let current = view.get_acknowledged_loss(id);
        let ranges = if is_acknowledged {
            current.ranges.iter().chain(undecodable.iter()).collect()
        } else {
            current.ranges.difference(&undecodable)
        };
        (cluster.metadata)
            .replace_acknowledged_loss(id, &current, ranges)
            .await?;
    }
    Ok(())
}

/// Removes the acknowledgement of a range that is no longer undecodable, so that it cannot hide a
/// second loss of that range.
pub(super) async fn expire_acknowledgements(cluster: Arc<ClusterHandle>) {
    loop {
        tokio::time::sleep(EXPIRY_INTERVAL).await;
        let view = cluster.get_view();
        let ids = view.list_acknowledged_volumes();
        if ids.is_empty() {
            continue;
        }
        let min_releasable_volume = view.find_min_releasable_volume();
        for id in ids {
            tokio::task::coop::consume_budget().await;
            if !is_assigned(&cluster, &view, id.0) {
                continue;
            }
            let current = view.get_acknowledged_loss(id);
            let mut ranges = VolumeLoss::new(cluster.profile, &view, id).acknowledged;
            // For the marked ranges that are kept for returning keys, the acknowledgement replaces the release.
            if let Some(volume) = view.get_volume(id).filter(|_| id < min_releasable_volume) {
                ranges = find_all_undecodable_ranges(cluster.profile, view.topology(), volume)
                    .intersection(&current.ranges);
            }
            let replacement = cluster
                .metadata
                .replace_acknowledged_loss(id, &current, ranges);
            if let Err(error) = replacement.await {
                tracing::debug!(volume = %id, %error, "cannot expire an acknowledgement");
            }
        }
    }
}
