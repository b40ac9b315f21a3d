//! Creation, listing, revocation and resumption of access keys.

use clast_metadata::{AccessKey, ClusterView, KeyScope, MetadataError};
use clast_planner::Timestamp;
use serde::{Deserialize, Serialize};

use super::SecurityError;
use crate::access_keys::store_access_key;
use crate::activation::is_hold_record;
use crate::{AccessKeyPair, Gateway};

const MAX_DESCRIPTION_LENGTH: usize = 256;
/// The start of the year 9000, which RFC 3339 can still express.
const MAX_EXPIRY: Timestamp = Timestamp(221_845_392_000_000);

/// The settings of a new access key. They cannot be changed later.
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
    /// Whether a recovery suspended the key.
    #[serde(default)]
    pub suspended: bool,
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
        }
    }
}

impl Gateway {
    /// Creates a key. No other call returns its secret to a client.
    pub async fn create_access_key(
        &self,
        command: CreateKey,
    ) -> Result<AccessKeyPair, SecurityError> {
        let refuse = |reason| Err(SecurityError::Refused(reason));
        if command.description.len() > MAX_DESCRIPTION_LENGTH {
            return refuse(format!(
                "the description exceeds {MAX_DESCRIPTION_LENGTH} bytes"
            ));
        }
        if command.expires_at.is_some_and(|time| time >= MAX_EXPIRY) {
            return refuse("expires_at must be before the year 9000".to_owned());
        }
        if let KeyScope::Buckets(grants) = &command.scope {
            for bucket in grants.keys() {
                if self.find_bucket(bucket).await?.is_none() {
                    return refuse(format!("bucket {bucket:?} does not exist"));
                }
            }
        }
        let pair = AccessKeyPair::generate();
        let key = store_access_key(&self.context, &pair, command).await?;
        tracing::info!(access_key = key.id, scope = ?key.scope, "created an access key");
        Ok(pair)
    }

    /// Lists all keys, oldest first. The result is linearizable.
    pub async fn list_access_keys(&self) -> Result<Vec<KeyReport>, MetadataError> {
        let view = self.context.cluster.refresh().await?;
        let keys = view.access_keys().filter(|key| !is_hold_record(key));
        let mut keys: Vec<_> = keys.map(KeyReport::from).collect();
        keys.sort_by_key(|key| key.created_at);
        Ok(keys)
    }

    /// Revokes a key permanently, unless that would leave no permanent administrator key.
    pub async fn revoke_access_key(&self, command: RevokeKey) -> Result<KeyReport, SecurityError> {
        let view = self.context.cluster.refresh().await?;
        let key = find_key(&view, &command.access_key)?;
        let administrators = view
            .access_keys()
            .filter(|key| key.scope == KeyScope::Admin && !key.revoked && key.expires_at.is_none());
        if administrators.eq([key]) {
            return Err(SecurityError::Refused(format!(
                "{} is the last administrator key without an expiry; create another one first",
                key.id
            )));
        }
        self.context.metadata.revoke_access_key(&key.id).await?;
        tracing::info!(access_key = key.id, "revoked an access key");
        self.context.cluster.refresh().await?;
        Ok(KeyReport {
            revoked: true,
            suspended: false,
            ..key.into()
        })
    }

    /// Ends the suspension of keys. Changes nothing if one of them is unknown or permanently revoked.
    pub async fn resume_access_keys(
        &self,
        command: ResumeKeys,
    ) -> Result<Vec<KeyReport>, SecurityError> {
        let view = self.context.cluster.refresh().await?;
        let keys = command.access_keys.iter().map(|id| find_key(&view, id));
        let keys = keys.collect::<Result<Vec<_>, _>>()?;
        if let Some(key) = keys.iter().find(|key| key.revoked && !key.suspended) {
            let reason = format!("{} was revoked permanently", key.id);
            return Err(SecurityError::Refused(reason));
        }
        let mut reports = Vec::new();
        for key in keys {
            let key = self.context.metadata.resume_access_key(&key.id).await?;
            tracing::info!(access_key = key.id, "resumed an access key");
            reports.push(KeyReport::from(&key));
        }
        Ok(reports)
    }
}

fn find_key<'a>(view: &'a ClusterView, id: &str) -> Result<&'a AccessKey, SecurityError> {
    // `id` is not quoted, because it may be a secret that was pasted by mistake.
    view.access_keys()
        .find(|key| key.id.eq_ignore_ascii_case(id.trim()))
        .ok_or_else(|| SecurityError::Refused("no access key has this ID".to_owned()))
}
