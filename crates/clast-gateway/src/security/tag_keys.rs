//! Rotation of the tag key.
//!
//! An audit folds many records into one proof, which needs one key, so a volume keeps the key that
//! was current at its creation and a rotation moves writes to new volumes.

use std::sync::Arc;

use clast_metadata::{MetadataError, UpdateSecurity};
use clast_rpc::{TAG_KEYS_PER_SECRET, get_secret_generation};
use clast_runtime::cluster::ClusterHandle;
use clast_runtime::worker::TaskGroup;
use serde::{Deserialize, Serialize};

use super::{CredentialCommands, SecurityError};
use crate::StartError;

/// The outcome of a rotation.
#[derive(Debug, Serialize, Deserialize)]
pub struct RotationReport {
    /// The ID of the key of new data.
    pub key_id: u32,
    /// The generation of the secret from which it derives.
    pub secret_generation: u16,
}

impl CredentialCommands {
    /// Switches new data to an unused key of the newest secret generation, which every live
    /// gateway must have.
    pub async fn rotate_tag_key(&self) -> Result<RotationReport, SecurityError> {
        let cluster = &self.cluster;
        let view = cluster.refresh_view().await?;
        let state = view.security();
        let generations: Vec<_> = view
            .gateways()
            .filter(|gateway| gateway.is_live)
            .map(|gateway| (state.get_secret_generation(gateway.session), &gateway.name))
            .collect();
        let newest_generation = generations.iter().max().map_or(0, |entry| entry.0);
        let first_key_id = u32::from(newest_generation) * TAG_KEYS_PER_SECRET;
        let key_id = first_key_id.max(state.get_current_tag_key_id().saturating_add(1));
        let secret_generation = get_secret_generation(key_id);
        if let Some((_, name)) = generations.iter().find(|entry| entry.0 < secret_generation) {
            return Err(SecurityError::Refused(format!(
                "{name} needs a bundle issued with --secret-generation {secret_generation}"
            )));
        }
        cluster
            .metadata
            .update_security(UpdateSecurity::RotateTagKey(key_id))
            .await?;
        cluster.refresh_view().await?;
        tracing::info!(key_id, secret_generation, "rotated the tag key");
        Ok(RotationReport {
            key_id,
            secret_generation,
        })
    }
}

pub(crate) async fn report_secret_generation(cluster: &ClusterHandle) -> Result<(), MetadataError> {
    let generation = cluster.keys.gateway.secret_generation();
    if generation == 0 {
        return Ok(());
    }
    let update = UpdateSecurity::ReportSecretGeneration(cluster.session, generation);
    cluster.metadata.update_security(update).await
}

/// A gateway without the current key would take valid fragments for forged ones.
pub(crate) fn check_secret_generation(cluster: &ClusterHandle) -> Result<(), StartError> {
    let key_id = cluster.get_view().security().get_current_tag_key_id();
    let secret_generation = get_secret_generation(key_id);
    if secret_generation > cluster.keys.gateway.secret_generation() {
        return Err(StartError::OutdatedBundle { secret_generation });
    }
    Ok(())
}

/// Covers a rotation that happened while this gateway's lease was expired.
pub(super) async fn stop_when_outdated(cluster: Arc<ClusterHandle>, tasks: TaskGroup) {
    let mut views = cluster.watcher.subscribe();
    while views.changed().await.is_ok() {
        if let Err(error) = check_secret_generation(&cluster) {
            tracing::error!("stopping: {error}");
            return tasks.cancel_tasks();
        }
    }
}
