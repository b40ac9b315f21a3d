//! S3 access keys. The `cluster` group stores their secrets encrypted.

use std::sync::Arc;

use clast_metadata::{AccessKey, KeyScope, MetadataError};
use clast_planner::Timestamp;
use clast_runtime::cluster::ClusterHandle;

use crate::security::{AccessClock, AccessKeyPair, CreateKey, KeyStore};

/// The reason why an access key cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum AccessKeyError {
    /// A linearizable read found no such key.
    #[error("access key {0:?} does not exist or was revoked")]
    NotFound(String),
    /// A recovery or an import suspended the key.
    #[error(
        "access key {0:?} is suspended after a recovery or an import, until an administrator runs `clast key resume`"
    )]
    Suspended(String),
    /// The key's expiry time has passed.
    #[error("access key {0:?} has expired")]
    Expired(String),
    /// The stored secret, scope or expiry fails authentication.
    #[error("the stored entry of access key {0:?} fails authentication")]
    Undecryptable(String),
    /// The local view lacks the key or is too old, and the `cluster` group did not answer.
    #[error(transparent)]
    Metadata(#[from] MetadataError),
}

/// Finds and decrypts the access keys of requests.
pub struct AccessKeys {
    pub(crate) cluster: Arc<ClusterHandle>,
    pub(crate) access_clock: Arc<AccessClock>,
    pub(crate) initial_key: Option<AccessKeyPair>,
}

impl AccessKeys {
    /// Returns true for the first request in the cluster with the HTTP `digest`, whose nonce was
    /// issued at `nonce_time`.
    pub async fn claim_digest(
        &self,
        digest: &str,
        nonce_time: Timestamp,
    ) -> Result<bool, MetadataError> {
        self.cluster.metadata.claim_digest(digest, nonce_time).await
    }

    /// Returns the authenticated record of `access_key`, unless it has expired or was revoked more
    /// than `access_cache_ttl` ago. A known key normally costs no metadata request.
    pub async fn get_access_key(&self, access_key: &str) -> Result<AccessKey, AccessKeyError> {
        self.access_clock.require_recent_view().await?;
        Ok(self.decrypt_access_key(access_key).await?.0)
    }

    /// Does what [`Self::get_access_key`] does, for a request that returns no file data. Monitor
    /// keys and this gateway's `initial_access_key` outlast `access_cache_ttl`, so that an operator
    /// can observe a long metadata outage and recover from it.
    pub async fn get_operator_key(&self, access_key: &str) -> Result<AccessKey, AccessKeyError> {
        let (key, _) = self.decrypt_access_key(access_key).await?;
        if key.scope == KeyScope::Monitor || self.is_initial_key(access_key) {
            return Ok(key);
        }
        self.get_access_key(access_key).await
    }

    /// Returns the secret of `access_key` for a signature check, which authorization must follow.
    pub async fn get_secret_key(&self, access_key: &str) -> Result<String, AccessKeyError> {
        Ok(self.decrypt_access_key(access_key).await?.1)
    }

    async fn decrypt_access_key(
        &self,
        access_key: &str,
    ) -> Result<(AccessKey, String), AccessKeyError> {
        let key = self
            .cluster
            .find_in_view(|view| view.get_access_key(access_key).cloned())
            .await?
            .ok_or_else(|| self.describe_missing_key(access_key))?;
        if key.is_expired(Timestamp::now()) {
            return Err(AccessKeyError::Expired(key.id));
        }
        match self.cluster.keys.secret_cipher.decrypt_secret(&key) {
            Some(secret_key) => Ok((key, secret_key)),
            None => Err(AccessKeyError::Undecryptable(key.id)),
        }
    }

    fn describe_missing_key(&self, access_key: &str) -> AccessKeyError {
        let view = self.cluster.get_view();
        let mut keys = view.access_keys();
        if !keys.any(|key| key.suspended && key.id == access_key) {
            AccessKeyError::NotFound(access_key.to_owned())
        } else if self.is_initial_key(access_key) {
            // The recovery also ended this gateway's session, and its restart resumes the key.
            MetadataError::Unavailable("the gateway is restarting".to_owned()).into()
        } else {
            AccessKeyError::Suspended(access_key.to_owned())
        }
    }

    fn is_initial_key(&self, access_key: &str) -> bool {
        let initial_key = self.initial_key.as_ref();
        initial_key.is_some_and(|pair| pair.access_key == access_key)
    }
}

/// Installs `initial_access_key`. The insert has no effect if the ID exists, even as a revoked key,
/// so a restart with an old configuration does not undo a revocation. It does end a suspension.
pub(crate) async fn install_initial_key(
    cluster: &ClusterHandle,
    pair: Option<&AccessKeyPair>,
) -> Result<(), MetadataError> {
    let Some(pair) = pair else {
        return Ok(());
    };
    let settings = CreateKey {
        scope: KeyScope::Admin,
        description: "from admin_key_file".to_owned(),
        expires_at: None,
    };
    let mut stored = KeyStore::new(cluster).store_key(pair, settings).await?;
    let stored_secret = cluster.keys.secret_cipher.decrypt_secret(&stored);
    let has_same_secret = stored_secret.as_ref() == Some(&pair.secret_key);
    if stored.suspended && has_same_secret {
        stored = cluster.metadata.resume_access_key(&stored.id).await?;
    }
    if stored.revoked || !has_same_secret {
        tracing::warn!(
            access_key = pair.access_key,
            "admin_key_file is ignored: its access_key was revoked or has another secret_key"
        );
    }
    Ok(())
}
