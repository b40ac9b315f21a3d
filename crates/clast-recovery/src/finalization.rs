//! Ends the wait for the missing slot files of a volume, at the operator's request.
//!
//! No process can decide that: a recovery may not know the absent holders, and an unmounted disk
//! looks like a replaced one. The operator can be wrong too, so a finalization destroys nothing (I10).
//! It ends only refusals, and a file that returns later is handled as if it had returned before.

use std::sync::Arc;

use clast_metadata::{MetadataError, Rejection};
use clast_planner::VolumeId;
use clast_runtime::cluster::ClusterHandle;
use clast_runtime::history::HistoryGuard;
use serde::{Deserialize, Serialize};

/// A request to stop waiting for the slot files of a volume.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FinalizationRequest {
    /// Accepts that the keys which only those files can restore are absent until they return.
    #[serde(default)]
    pub accept_data_loss: bool,
}

/// Why a volume still waits for its slot files.
#[derive(Debug, thiserror::Error)]
pub enum FinalizationError {
    /// The request lacks `accept_data_loss`.
    #[error(
        "after the finalization of volume {0}, keys that only its missing slot files can restore are reported as absent and accept other bytes, until those files return; add --accept-data-loss to accept that"
    )]
    Unconfirmed(VolumeId),
    /// The volume has left the write epoch in which the request was checked.
    #[error("volume {0} changed during its finalization; try again")]
    VolumeChanged(VolumeId),
    /// A Raft group did not answer.
    #[error(transparent)]
    Metadata(#[from] MetadataError),
}

/// Ends the wait for a volume's missing slot files at an operator's request.
pub struct VolumeFinalizer {
    pub cluster: Arc<ClusterHandle>,
    pub history: HistoryGuard,
}

impl VolumeFinalizer {
    /// Finalizes volume `id`, if it is unreconciled or this gateway suspects its tail.
    pub async fn finalize_volume(
        &self,
        id: VolumeId,
        request: FinalizationRequest,
    ) -> Result<(), FinalizationError> {
        let view = self.cluster.refresh_view().await?;
        let Some(volume) = view.get_volume(id).filter(|volume| {
            volume.finalization.is_none()
                && (volume.is_unreconciled() || self.history.is_volume_suspected(id))
        }) else {
            return Ok(());
        };
        if !request.accept_data_loss {
            return Err(FinalizationError::Unconfirmed(id));
        }
        match self.cluster.metadata.finalize_volume(volume).await {
            Err(MetadataError::Rejected(Rejection::Conflict)) => {
                return Err(FinalizationError::VolumeChanged(id));
            }
            result => result?,
        }
        tracing::warn!(volume = %id, "finalized a volume without its missing slot files");
        self.cluster.refresh_view().await?;
        Ok(())
    }
}
