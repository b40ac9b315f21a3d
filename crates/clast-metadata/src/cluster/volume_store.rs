//! Storage of volume entries: their indices, shared matrices and compare-and-swap.

use std::collections::BTreeSet;
use std::sync::Arc;

use clast_codec::{Hash, Matrix};
use clast_planner::{NodeId, Volume, VolumeEpoch, VolumeId};
use clast_raft::{ReadView, Transaction};
use serde::{Deserialize, Serialize};

use super::changes::{Entity, record_change};
use super::schema::{
    BUSY_VOLUMES, MATRICES, MATRIX_REFERENCE_COUNTS, NODE_VOLUMES, StoredVolume, VOLUME_HEADS,
    VOLUME_REQUESTS, VOLUMES, VolumeHead,
};
use crate::error::Outcome;
use crate::{Rejection, UniqueId};

pub(super) fn load_volume(view: &ReadView, id: VolumeId) -> Outcome<StoredVolume> {
    let mut volume = VOLUMES.get(view, id)?.ok_or(Rejection::NoSuchVolume(id))?;
    volume.committed_length = VOLUME_HEADS.get_referenced(view, id)?.committed_length;
    Ok(volume)
}

pub(super) fn resolve_matrix(view: &ReadView, volume: StoredVolume) -> Outcome<Volume> {
    let matrix = MATRICES.get_referenced(view, volume.matrix)?;
    Ok(volume.with_matrix(matrix))
}

/// Writes `volume` and updates the indices, which list it under `previous_nodes` so far.
pub(super) fn store_volume(
    transaction: &mut Transaction,
    volume: &StoredVolume,
    previous_nodes: &BTreeSet<NodeId>,
) -> Outcome<()> {
    let id = volume.id;
    let nodes = BTreeSet::from_iter(volume.iter_nodes());
    for node in previous_nodes.difference(&nodes) {
        NODE_VOLUMES.delete(transaction, (node, id))?;
    }
    for node in nodes.difference(previous_nodes) {
        NODE_VOLUMES.put(transaction, (node, id), &id)?;
    }
    if volume.owner.is_some() || !volume.transfers.is_empty() {
        BUSY_VOLUMES.put(transaction, id, &id)?;
    } else {
        BUSY_VOLUMES.delete(transaction, id)?;
    }
    let head = VolumeHead {
        owner: volume.owner,
        write_epoch: volume.current_write_epoch(),
        committed_length: volume.committed_length,
    };
    VOLUME_HEADS.put(transaction, id, &head)?;
    VOLUMES.put(transaction, id, volume)?;
    record_change(transaction, Entity::Volume(id))
}

/// Applies `modify` to a volume, and stores the result if it differs.
pub(super) fn modify_volume(
    transaction: &mut Transaction,
    id: VolumeId,
    modify: impl FnOnce(&mut StoredVolume) -> Outcome<()>,
) -> Outcome<StoredVolume> {
    let previous = load_volume(transaction, id)?;
    let mut volume = previous.clone();
    modify(&mut volume)?;
    volume.prune_retained_files();
    if volume != previous {
        store_volume(transaction, &volume, &previous.iter_nodes().collect())?;
    }
    Ok(volume)
}

/// Fences the volume's writer or repair coordinator.
///
/// All transfers are dropped together, because only their combined matrix was certified (I1).
pub(super) fn interrupt_volume(volume: &mut StoredVolume) {
    volume.owner = None;
    volume.transfers.clear();
    volume.epoch.0 += 1;
}

/// Fences the volume's writer, if it has one, and lets a repair continue.
pub(super) fn seal_volume(volume: &mut StoredVolume) {
    if volume.owner.is_some() {
        interrupt_volume(volume);
    }
}

/// The precondition of a compare-and-swap on a volume.
#[derive(Serialize, Deserialize)]
pub(crate) struct VolumeFence {
    volume: VolumeId,
    epoch: VolumeEpoch,
    /// Distinguishes a retry from a competing request with the same arguments.
    request: UniqueId,
}

impl VolumeFence {
    pub(crate) fn new(volume: VolumeId, epoch: VolumeEpoch) -> Self {
        Self {
            volume,
            epoch,
            request: UniqueId::generate(),
        }
    }

    /// Applies `modify` and increments the epoch, if the volume has the expected epoch.
    ///
    /// A retry succeeds only while the volume is at the epoch that this request produced: a later
    /// entry may carry another gateway's write epoch or generations.
    pub(super) fn swap_volume(
        &self,
        transaction: &mut Transaction,
        modify: impl FnOnce(&mut Transaction, &mut StoredVolume) -> Outcome<()>,
    ) -> Outcome<Volume> {
        let mut volume = load_volume(transaction, self.volume)?;
        if volume.epoch == self.epoch {
            let previous_nodes = volume.iter_nodes().collect();
            modify(transaction, &mut volume)?;
            volume.epoch.0 += 1;
            store_volume(transaction, &volume, &previous_nodes)?;
            VOLUME_REQUESTS.put(transaction, self.volume, &self.request)?;
        } else if volume.epoch.0 - 1 != self.epoch.0
            || VOLUME_REQUESTS.get(transaction, self.volume)? != Some(self.request)
        {
            return Err(Rejection::Conflict.into());
        }
        resolve_matrix(transaction, volume)
    }
}

/// Adds a reference to `matrix`, storing it if it is the first.
pub(super) fn retain_matrix(transaction: &mut Transaction, matrix: &Arc<Matrix>) -> Outcome<Hash> {
    let hash = matrix.compute_hash();
    let reference_count = MATRIX_REFERENCE_COUNTS.get(transaction, hash)?.unwrap_or(0);
    if reference_count == 0 {
        MATRICES.put(transaction, hash, matrix)?;
    }
    MATRIX_REFERENCE_COUNTS.put(transaction, hash, &(reference_count + 1))?;
    Ok(hash)
}

/// Removes a reference to a matrix, deleting it if it was the last.
pub(super) fn release_matrix(transaction: &mut Transaction, hash: Hash) -> Outcome<()> {
    let reference_count = MATRIX_REFERENCE_COUNTS.get_referenced(transaction, hash)?;
    if reference_count > 1 {
        return MATRIX_REFERENCE_COUNTS.put(transaction, hash, &(reference_count - 1));
    }
    MATRIX_REFERENCE_COUNTS.delete(transaction, hash)?;
    MATRICES.delete(transaction, hash)
}
