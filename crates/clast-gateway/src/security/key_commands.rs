//! Creation, listing, revocation and resumption of access keys.

use std::num::NonZeroU64;

use clast_metadata::{
    AccessKey, ClusterView, ClusterWatcher, KeyScope, MetadataClient, MetadataError, Rejection,
};
use clast_planner::Timestamp;
use clast_runtime::cluster::ClusterHandle;
use clast_runtime::keys::SecretCipher;
use serde::{Deserialize, Serialize};

use super::{AccessKeyPair, SecurityError, check_time};
use crate::activation::is_hold_record;

const MAX_DESCRIPTION_LENGTH: usize = 256;

/// The settings of a new access key.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CreateKey {
    /// What the key may do.
    pub scope: KeyScope,
    /// The operator's note on the key's use.
    #[serde(default)]
    pub description: String,
    /// The time from which the key is refused.
    pub expires_at: Option<Timestamp>,
}

/// The command that revokes an access key.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RevokeKey {
    /// The access key ID.
    pub access_key: String,
}

/// The command that ends the suspension of access keys.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ResumeKeys {
    /// The access key IDs.
    pub access_keys: Vec<String>,
}

/// An access key without its secret.
#[derive(Debug, Serialize, Deserialize)]
pub struct KeyReport {
    /// The access key ID.
    pub access_key: String,
    /// What the key may do.
    pub scope: KeyScope,
    /// The operator's note on the key's use.
    pub description: String,
    /// When the key was created.
    pub created_at: Timestamp,
    /// The time from which the key is refused.
    pub expires_at: Option<Timestamp>,
    /// Whether the key was revoked or is suspended.
    pub revoked: bool,
    /// Whether a recovery or an import suspended the key.
    #[serde(default)]
    pub suspended: bool,
    /// The key ID under which usage is counted.
    #[serde(default)]
    pub identity: String,
    /// The key that replaced this one in a rotation.
    pub successor: Option<String>,
    /// The limit on the file data of the key's identity, in bytes per second.
    pub max_rate: Option<NonZeroU64>,
}

impl From<&AccessKey> for KeyReport {
    fn from(key: &AccessKey) -> Self {
        Self {
            access_key: key.id.clone(),
            scope: key.scope.clone(),
            description: key.description.clone(),
            created_at: key.created_at,
            expires_at: key.expires_at,
            revoked: key.revoked,
            suspended: key.suspended,
            identity: key.get_identity().to_owned(),
            successor: key.successor.clone(),
            max_rate: key.max_rate,
        }
    }
}

/// The commands on the access keys of the cluster.
pub struct KeyStore<'a> {
    pub(crate) metadata: &'a MetadataClient,
    pub(crate) cluster: &'a ClusterWatcher,
    pub(crate) cipher: &'a SecretCipher,
}

impl<'a> KeyStore<'a> {
    pub(crate) fn new(cluster: &'a ClusterHandle) -> Self {
        Self {
            metadata: &cluster.metadata,
            cluster: &cluster.watcher,
            cipher: &cluster.keys.secret_cipher,
        }
    }

    /// Creates a key. No other call returns its secret to a client.
    pub async fn create_key(&self, command: CreateKey) -> Result<AccessKeyPair, SecurityError> {
        let refuse = |reason| Err(SecurityError::Refused(reason));
        if command.description.len() > MAX_DESCRIPTION_LENGTH {
            return refuse(format!(
                "the description exceeds {MAX_DESCRIPTION_LENGTH} bytes"
            ));
        }
        check_time("expires_at", command.expires_at)?;
        if let KeyScope::Buckets(grants) = &command.scope {
            let view = self.cluster.refresh().await?;
            for bucket in grants.keys() {
                if view.get_bucket(bucket).is_none() {
                    return refuse(format!("bucket {bucket:?} does not exist"));
                }
            }
        }
        let pair = AccessKeyPair::generate();
        let key = self.store_key(&pair, command).await?;
        tracing::info!(access_key = key.id, scope = ?key.scope, "created an access key");
        Ok(pair)
    }

    /// Stores a key unless its ID exists, and returns the stored record.
    pub(crate) async fn store_key(
        &self,
        pair: &AccessKeyPair,
        settings: CreateKey,
    ) -> Result<AccessKey, MetadataError> {
        let mut key = AccessKey {
            description: settings.description,
            expires_at: settings.expires_at,
            ..AccessKey::new(pair.access_key.clone(), settings.scope, Timestamp::now())
        };
        key.encrypted_secret = self.cipher.encrypt_secret(&key, &pair.secret_key);
        self.metadata.create_access_key(key).await
    }

    /// Lists all keys, oldest first. The result is linearizable.
    pub async fn list_keys(&self) -> Result<Vec<KeyReport>, MetadataError> {
        let view = self.cluster.refresh().await?;
        let keys = view.access_keys().filter(|key| !is_hold_record(key));
        let mut keys: Vec<_> = keys.map(KeyReport::from).collect();
        keys.sort_by_key(|key| key.created_at);
        Ok(keys)
    }

    /// Revokes a key permanently, unless that would leave no permanent administrator key.
    pub async fn revoke_key(&self, command: RevokeKey) -> Result<KeyReport, SecurityError> {
        let view = self.cluster.refresh().await?;
        let key = find_key(&view, &command.access_key)?;
        let refusal = SecurityError::Refused(format!(
            "{} is the last administrator key without an expiry; create another one first",
            key.id
        ));
        if is_last_administrator(&view, key) {
            return Err(refusal);
        }
        match self.metadata.revoke_access_key(&key.id).await {
            Err(MetadataError::Rejected(Rejection::Conflict)) => return Err(refusal),
            result => result?,
        }
        tracing::info!(access_key = key.id, "revoked an access key");
        self.cluster.refresh().await?;
        Ok(KeyReport {
            revoked: true,
            suspended: false,
            ..key.into()
        })
    }

    /// Ends the suspension of keys. Changes nothing if one of them is unknown or permanently revoked.
    pub async fn resume_keys(&self, command: ResumeKeys) -> Result<Vec<KeyReport>, SecurityError> {
        let view = self.cluster.refresh().await?;
        let keys = command.access_keys.iter().map(|id| find_key(&view, id));
        let keys = keys.collect::<Result<Vec<_>, _>>()?;
        if let Some(key) = keys.iter().find(|key| key.is_permanently_revoked()) {
            let reason = format!("{} was revoked permanently", key.id);
            return Err(SecurityError::Refused(reason));
        }
        let mut reports = Vec::new();
        for key in keys {
            let key = self.metadata.resume_access_key(&key.id).await?;
            tracing::info!(access_key = key.id, "resumed an access key");
            reports.push(KeyReport::from(&key));
        }
        Ok(reports)
    }
}

pub(super) fn find_key<'a>(
    view: &'a ClusterView,
    id: &str,
) -> Result<&'a AccessKey, SecurityError> {
    // `id` is not quoted, because it may be a secret that was pasted by mistake.
    view.access_keys()
        .find(|key| key.id.eq_ignore_ascii_case(id.trim()))
        .ok_or_else(|| SecurityError::Refused("no access key has this ID".to_owned()))
}

/// Returns whether `key` is the only valid administrator key without an expiry.
pub(super) fn is_last_administrator(view: &ClusterView, key: &AccessKey) -> bool {
    view.access_keys()
        .filter(|key| key.is_permanent_administrator())
        .eq([key])
}
