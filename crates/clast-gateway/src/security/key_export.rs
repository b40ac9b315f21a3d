//! Export and import of access keys, which slot files do not record.
//!
//! An export cannot show what was revoked after it. So an import never makes a key usable: it adds
//! keys as suspended, and an administrator resumes them.

use clast_metadata::{AccessKey, ClusterView, KeyUpdate, MetadataError, Rejection};
use clast_planner::Timestamp;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::{KeyStore, RevokeKey, SecurityError, check_time};
use crate::activation::is_hold_record;

/// Access keys with their encrypted secrets, which only gateways of the same cluster can decrypt.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyExport {
    /// The export has every change that was committed before this time.
    pub exported_at: Timestamp,
    /// The keys, revoked ones included.
    pub keys: Vec<AccessKey>,
}

/// What an import did with one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ImportOutcome {
    /// The key was absent or suspended. It is suspended, with the later of the two versions.
    Suspended,
    /// The export or the cluster had revoked the key, and it is revoked.
    Revoked,
    /// The key is in use, and has every change of the export.
    Unchanged,
    /// The key is in use and was kept, although the export has later settings.
    Differs,
    /// The export has revoked the key, but it was kept as the last administrator key.
    LastAdministrator,
}

/// The result of an import for one key.
#[derive(Debug, Serialize, Deserialize)]
pub struct ImportedKey {
    /// The access key ID.
    pub access_key: String,
    /// The description in the export.
    pub description: String,
    /// What the import did.
    pub outcome: ImportOutcome,
}

impl KeyStore<'_> {
    /// Exports all keys. The result is linearizable.
    pub async fn export_keys(&self) -> Result<KeyExport, MetadataError> {
        let exported_at = Timestamp::now();
        let view = self.cluster.refresh().await?;
        let keys = view.access_keys().filter(|key| !is_hold_record(key));
        Ok(KeyExport {
            exported_at,
            keys: keys.cloned().collect(),
        })
    }

    /// Merges `export` into the cluster's keys. Changes nothing if a key fails authentication.
    pub async fn import_keys(&self, export: KeyExport) -> Result<Vec<ImportedKey>, SecurityError> {
        let keys = export.keys;
        if let Some(key) = keys
            .iter()
            .find(|key| self.cipher.decrypt_secret(key).is_none())
        {
            return Err(SecurityError::Refused(format!(
                "the entry of {:?} was modified, or exported from another cluster",
                key.id
            )));
        }
        (keys.iter()).try_for_each(|key| check_time("created_at", Some(key.created_at)))?;
        let view = self.cluster.refresh().await?;
        let stored_keys = try_join_all(keys.iter().map(|key| self.merge_key(&view, key))).await?;
        let mut reports = Vec::new();
        for (key, stored) in keys.into_iter().zip(stored_keys) {
            let outcome = if stored.is_permanently_revoked() {
                ImportOutcome::Revoked
            } else if key.is_permanently_revoked() {
                match self
                    .revoke_key(RevokeKey {
                        access_key: stored.id,
                    })
                    .await
                {
                    Err(SecurityError::Refused(_)) => ImportOutcome::LastAdministrator,
                    result => result.map(|_| ImportOutcome::Revoked)?,
                }
            } else if stored.suspended {
                ImportOutcome::Suspended
            } else if key.revision > stored.revision {
                ImportOutcome::Differs
            } else {
                ImportOutcome::Unchanged
            };
            tracing::info!(access_key = key.id, ?outcome, "imported an access key");
            reports.push(ImportedKey {
                access_key: key.id,
                description: key.description,
                outcome,
            });
        }
        Ok(reports)
    }

    /// Stores `exported` if its ID is absent, or has an earlier revision that is suspended or can only
    /// be restricted. Returns the entry.
    async fn merge_key(
        &self,
        view: &ClusterView,
        exported: &AccessKey,
    ) -> Result<AccessKey, MetadataError> {
        let mut key = AccessKey {
            revoked: true,
            suspended: !exported.is_permanently_revoked(),
            ..exported.clone()
        };
        let stored = view.access_keys().find(|stored| stored.id == key.id);
        match stored {
            None => self.metadata.create_access_key(key).await,
            Some(stored) if stored.suspended && stored.revision < key.revision => {
                key.suspended = true;
                let update = KeyUpdate {
                    expected_revision: Some(stored.revision),
                    key: key.clone(),
                };
                self.metadata.update_access_keys(vec![update]).await?;
                Ok(key)
            }
            // A recovery creates the key of `admin_key_file` again, without the expiry of a rotation.
            Some(stored)
                if stored.is_permanent_administrator()
                    && stored.max_rate.is_none()
                    && stored.revision < exported.revision
                    && !exported.revoked =>
            {
                let update = KeyUpdate {
                    expected_revision: Some(stored.revision),
                    key: exported.clone(),
                };
                match self.metadata.update_access_keys(vec![update]).await {
                    // No other administrator key may be in use yet.
                    Err(MetadataError::Rejected(Rejection::Conflict)) => Ok(stored.clone()),
                    result => result.map(|()| exported.clone()),
                }
            }
            Some(stored) => Ok(stored.clone()),
        }
    }
}
