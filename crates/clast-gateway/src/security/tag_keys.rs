//! Rotation of the tag key.
//!
//! An audit folds many records into one proof, which needs one key, so a volume keeps the key that
//! was current at its creation and a rotation moves writes to new volumes.

use std::sync::Arc;

use clast_codec::TagKey;
use clast_metadata::{MetadataError, UpdateSecurity};
use clast_protocol::record::{ChunkIdentity, Record};
use clast_rpc::{TAG_KEYS_PER_SECRET, get_secret_generation};
use serde::{Deserialize, Serialize};

use super::SecurityError;
use crate::context::Context;
use crate::{Gateway, StartError};

/// The outcome of a rotation.
#[derive(Debug, Serialize, Deserialize)]
pub struct RotationReport {
    /// The ID of the key of new data.
    pub key_id: u32,
    /// The generation of the secret from which it derives.
    pub secret_generation: u16,
}

impl Gateway {
    /// Switches new data to an unused key of the newest secret generation, which every live
    /// gateway must have.
    pub async fn rotate_tag_key(&self) -> Result<RotationReport, SecurityError> {
        let context = &self.context;
        let view = context.cluster.refresh().await?;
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
        context
            .metadata
            .update_security(UpdateSecurity::RotateTagKey(key_id))
            .await?;
        context.cluster.refresh().await?;
        tracing::info!(key_id, secret_generation, "rotated the tag key");
        Ok(RotationReport {
            key_id,
            secret_generation,
        })
    }
}

impl Context {
    /// Returns whether `record` is the authentic fragment with coefficients `row`.
    pub fn has_valid_tag(&self, record: &Record, row: &[u8]) -> bool {
        let identity = record.identity();
        self.find_tag_key(identity).is_some_and(|key| {
            key.verify_fragment(
                &identity.get_tag_context(),
                row,
                record.payload(),
                record.tag(),
            )
        })
    }

    /// Returns the key that verifies the record `identity`, or `None` if the record is invalid
    /// because its key is unknown or was replaced before its volume was created.
    pub fn find_tag_key(&self, identity: &ChunkIdentity) -> Option<Arc<TagKey>> {
        let view = self.cluster.get_view();
        if identity.key_id < view.security().get_tag_key_id(identity.address.volume) {
            return None;
        }
        self.keys.get_tag_key(identity.key_id)
    }
}

pub(crate) async fn report_secret_generation(context: &Context) -> Result<(), MetadataError> {
    let generation = context.keys.gateway.secret_generation();
    if generation == 0 {
        return Ok(());
    }
    let update = UpdateSecurity::ReportSecretGeneration(context.session, generation);
    context.metadata.update_security(update).await
}

/// A gateway without the current key would take valid fragments for forged ones.
pub(crate) fn check_secret_generation(context: &Context) -> Result<(), StartError> {
    let key_id = context
        .cluster
        .get_view()
        .security()
        .get_current_tag_key_id();
    let secret_generation = get_secret_generation(key_id);
    if secret_generation > context.keys.gateway.secret_generation() {
        return Err(StartError::OutdatedBundle { secret_generation });
    }
    Ok(())
}

/// Covers a rotation that happened while this gateway's lease was expired.
pub(super) async fn stop_when_outdated(context: Arc<Context>) {
    let mut views = context.cluster.subscribe();
    while views.changed().await.is_ok() {
        if let Err(error) = check_secret_generation(&context) {
            tracing::error!("stopping: {error}");
            return context.shutdown.cancel();
        }
    }
}
