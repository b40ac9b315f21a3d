//! Creation, listing and revocation of access keys.

use clast_metadata::{AccessKey, KeyScope, MetadataError};
use clast_planner::Timestamp;
use serde::{Deserialize, Serialize};

use super::SecurityError;
use crate::access_keys::store_access_key;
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
    /// Whether the key was revoked.
    pub revoked: bool,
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
        let mut keys: Vec<_> = view.access_keys().map(KeyReport::from).collect();
        keys.sort_by_key(|key| key.created_at);
        Ok(keys)
    }

    /// Revokes a key permanently, unless that would leave no permanent administrator key.
    pub async fn revoke_access_key(&self, command: RevokeKey) -> Result<KeyReport, SecurityError> {
        let access_key = command.access_key;
        let view = self.context.cluster.refresh().await?;
        // The argument is not quoted, because it may be a secret that was pasted by mistake.
        let key = view
            .access_keys()
            .find(|key| key.id.eq_ignore_ascii_case(&access_key));
        let key =
            key.ok_or_else(|| SecurityError::Refused("no access key has this ID".to_owned()))?;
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
            ..key.into()
        })
    }
}
