//! S3 access keys. The `cluster` group stores their secrets encrypted.

use std::fmt;

use clast_metadata::{AccessKey, KeyScope, MetadataError};
use clast_planner::Timestamp;
use rand::distr::{Alphanumeric, SampleString};
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::gateway::Gateway;

/// An access key ID with its secret in plain text.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessKeyPair {
    /// The public identifier.
    pub access_key: String,
    /// The secret that signs requests.
    pub secret_key: String,
}

impl AccessKeyPair {
    /// Generates a random pair with the lengths that AWS uses: 20 and 40 characters.
    pub fn generate() -> Self {
        let mut rng = rand::rng();
        let suffix = Alphanumeric.sample_string(&mut rng, 15).to_uppercase();
        Self {
            access_key: format!("CLAST{suffix}"),
            secret_key: Alphanumeric.sample_string(&mut rng, 40),
        }
    }
}

impl fmt::Debug for AccessKeyPair {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("AccessKeyPair")
            .field("access_key", &self.access_key)
            .finish_non_exhaustive()
    }
}

/// The reason why an access key cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum AccessKeyError {
    /// A linearizable read found no such key.
    #[error("access key {0:?} does not exist or was revoked")]
    NotFound(String),
    /// The stored secret fails authentication.
    #[error("the stored secret of access key {0:?} cannot be decrypted")]
    Undecryptable(String),
    /// The key is not in the local view, and the `cluster` group did not answer.
    #[error(transparent)]
    Metadata(#[from] MetadataError),
}

impl Gateway {
    /// Returns the record of `access_key`. A known key costs no metadata request.
    pub async fn get_access_key(&self, access_key: &str) -> Result<AccessKey, AccessKeyError> {
        self.find_in_view(|view| view.get_access_key(access_key).cloned())
            .await?
            .ok_or_else(|| AccessKeyError::NotFound(access_key.to_owned()))
    }

    /// Returns the decrypted secret of `access_key`.
    pub async fn get_secret_key(&self, access_key: &str) -> Result<String, AccessKeyError> {
        let record = self.get_access_key(access_key).await?;
        let cipher = &self.context.keys.secret_cipher;
        cipher
            .decrypt_secret(access_key, &record.encrypted_secret)
            .ok_or_else(|| AccessKeyError::Undecryptable(access_key.to_owned()))
    }
}

/// Installs `initial_access_key`. The insert has no effect if the ID exists, even as a revoked key,
/// so a restart with an old configuration does not undo a revocation.
pub(crate) async fn install_initial_key(context: &Context) -> Result<(), MetadataError> {
    let Some(pair) = &context.config.initial_access_key else {
        return Ok(());
    };
    let cipher = &context.keys.secret_cipher;
    let record = AccessKey {
        id: pair.access_key.clone(),
        encrypted_secret: cipher.encrypt_secret(&pair.access_key, &pair.secret_key),
        scope: KeyScope::Admin,
        created_at: Timestamp::now(),
        revoked: false,
    };
    let stored = context.metadata.create_access_key(record).await?;
    let stored_secret = cipher.decrypt_secret(&stored.id, &stored.encrypted_secret);
    if stored.revoked || stored_secret.as_ref() != Some(&pair.secret_key) {
        tracing::warn!(
            access_key = pair.access_key,
            "initial_access_key is ignored: its ID was revoked or has another secret"
        );
    }
    // With the key in the local view, it keeps working if the quorum is lost right after start-up.
    context.cluster.refresh().await.map(drop)
}
