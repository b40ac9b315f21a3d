//! The deletion of staging volumes, which leaves no row behind.

use std::collections::BTreeSet;

use clast_codec::Profile;
use clast_planner::VolumeId;
use clast_raft::{ReadView, Transaction};
use clast_rpc::FormatVersion;
use serde::{Deserialize, Serialize};

use super::changes::{Entity, delete_change, record_change};
use super::schema::{
    BUSY_VOLUMES, NODE_VOLUMES, SCRUB_PROGRESS, STAGING_CREATIONS, StoredVolume, VOLUME_CREATIONS,
    VOLUME_HEADS, VOLUME_REQUESTS, VOLUMES,
};
use super::volume_store::release_matrix;
use crate::error::{Outcome, ensure_argument};
use crate::request::Command;

pub(super) fn list_staging_volumes(view: &ReadView) -> Outcome<BTreeSet<VolumeId>> {
    let volumes = VOLUMES.scan_prefix(view, (), VolumeId::STAGING_BASE)?;
    volumes.map(|volume| Ok(volume?.id)).collect()
}

/// Returns whether `id` is a staging volume that no longer exists, so that a report about it is void.
pub(super) fn is_deleted(view: &ReadView, id: VolumeId) -> Outcome<bool> {
    Ok(id.is_staging() && !VOLUME_HEADS.contains(view, id)?)
}

/// Removes staging volumes from the table, which supersedes all their slot files.
#[derive(Serialize, Deserialize)]
pub(crate) struct DeleteStagingVolumes {
    pub volumes: Vec<VolumeId>,
}

impl Command for DeleteStagingVolumes {
    type Response = ();
    const IS_ALLOWED_IN_RECOVERY: bool = true;

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::STAGING_VOLUMES
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        for id in self.volumes {
            ensure_argument!(id.is_staging(), "volume {id} is not a staging volume");
            if let Some(volume) = VOLUMES.get(transaction, id)? {
                delete_volume(transaction, &volume)?;
            }
        }
        Ok(())
    }
}

fn delete_volume(transaction: &mut Transaction, volume: &StoredVolume) -> Outcome<()> {
    let id = volume.id;
    for node in volume.iter_nodes() {
        NODE_VOLUMES.delete(transaction, (node, id))?;
    }
    // A late duplicate of the creation then creates an empty volume, which is deleted in turn.
    if let Some(request) = STAGING_CREATIONS.get(transaction, id)? {
        VOLUME_CREATIONS.delete(transaction, request)?;
        STAGING_CREATIONS.delete(transaction, id)?;
    }
    BUSY_VOLUMES.delete(transaction, id)?;
    SCRUB_PROGRESS.delete(transaction, id)?;
    VOLUME_REQUESTS.delete(transaction, id)?;
    VOLUME_HEADS.delete(transaction, id)?;
    VOLUMES.delete(transaction, id)?;
    release_matrix(transaction, volume.matrix)?;
    for build_entity in [
        Entity::Volume,
        Entity::CommittedLength,
        Entity::ScrubProgress,
    ] {
        delete_change(transaction, &build_entity(id))?;
    }
    record_change(transaction, Entity::StagingVolumeIds)
}
