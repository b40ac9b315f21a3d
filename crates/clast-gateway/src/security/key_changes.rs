//! Grants, rate limits and rotation of existing access keys.

use std::collections::BTreeMap;
use std::num::NonZeroU64;

use clast_metadata::{
    AccessKey, ClusterView, KeyScope, KeyUpdate, MetadataError, Permission, Rejection,
};
use clast_planner::Timestamp;
use serde::{Deserialize, Serialize};

use super::key_commands::{find_key, is_last_administrator};
use super::{AccessKeyPair, KeyReport, KeyStore, SecurityError, check_time};

const MAX_CONFLICT_RETRY_COUNT: usize = 16;
const MIN_RATE: u64 = 64 << 10;

/// The command that changes the permissions of a key on buckets.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GrantBuckets {
    /// The access key ID.
    pub access_key: String,
    /// By bucket name. `None` removes a permission.
    pub permissions: BTreeMap<String, Option<Permission>>,
}

/// The command that sets the rate limit of a key.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LimitKey {
    /// The access key ID.
    pub access_key: String,
    /// Bytes per second. `None` removes the limit.
    pub max_rate: Option<NonZeroU64>,
}

/// The command that replaces a key by one with the same settings and identity.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RotateKey {
    /// The ID of the old key.
    pub access_key: String,
    /// The time for which the old key stays valid, unless it expires earlier.
    pub overlap_seconds: u32,
    /// The expiry of the new key. The default is that of the old key.
    pub expires_at: Option<Timestamp>,
}

impl KeyStore<'_> {
    /// Changes permissions of a key and of the other keys of its identity.
    pub async fn grant_buckets(
        &self,
        command: GrantBuckets,
    ) -> Result<Vec<KeyReport>, SecurityError> {
        let view = self.cluster.refresh().await?;
        self.update_identity(&command.access_key, |key| {
            let KeyScope::Buckets(grants) = &mut key.scope else {
                return Err(format!(
                    "{} is an administrator or monitor key, which has no grants",
                    key.id
                ));
            };
            for (bucket, permission) in &command.permissions {
                // An imported key can have a grant on a bucket that a recovery has lost.
                if grants.remove(bucket).is_none() && view.get_bucket(bucket).is_none() {
                    return Err(format!("bucket {bucket:?} does not exist"));
                }
                grants.extend(permission.map(|permission| (bucket.clone(), permission)));
            }
            Ok(())
        })
        .await
    }

    /// Sets the rate limit that a key shares with the other keys of its identity.
    pub async fn limit_key(&self, command: LimitKey) -> Result<Vec<KeyReport>, SecurityError> {
        if let Some(rate) = command.max_rate.filter(|rate| rate.get() < MIN_RATE) {
            return Err(SecurityError::Refused(format!(
                "max_rate is {rate}; it must be at least {MIN_RATE} bytes per second"
            )));
        }
        self.update_identity(&command.access_key, |key| {
            key.max_rate = command.max_rate;
            Ok(())
        })
        .await
    }

    /// Creates the successor of a key and shortens the old key's validity, atomically.
    pub async fn rotate_key(&self, command: RotateKey) -> Result<AccessKeyPair, SecurityError> {
        check_time("expires_at", command.expires_at)?;
        let (pair, now) = (AccessKeyPair::generate(), Timestamp::now());
        let overlap_end = Timestamp(now.0 + u64::from(command.overlap_seconds) * 1000);
        self.commit_updates(&command.access_key, |old_key, view| {
            let (id, expires_at) = (&old_key.id, command.expires_at.or(old_key.expires_at));
            if old_key.suspended {
                return Err(format!("{id} is suspended; resume it first"));
            }
            if let Some(successor) = &old_key.successor {
                return Err(format!(
                    "{id} was already replaced by {successor}; rotate that key"
                ));
            }
            if expires_at.is_some_and(|time| time <= now) {
                return Err(format!(
                    "{id} has expired, so its successor needs a new expiry (--valid-for)"
                ));
            }
            if expires_at.is_some() && is_last_administrator(view, old_key) {
                return Err(format!("{id} is the last administrator key without an expiry, so its successor cannot have one"));
            }
            let mut new_key = AccessKey {
                id: pair.access_key.clone(),
                created_at: now,
                expires_at,
                identity: Some(old_key.get_identity().to_owned()),
                revision: 0,
                ..old_key.clone()
            };
            new_key.encrypted_secret = self.cipher.encrypt_secret(&new_key, &pair.secret_key);
            let creation = KeyUpdate {
                expected_revision: None,
                key: new_key,
            };
            let expiration = self.prepare_update(old_key, |key| {
                key.expires_at = Some(key.expires_at.unwrap_or(overlap_end).min(overlap_end));
                key.successor = Some(pair.access_key.clone());
                Ok(())
            })?;
            Ok(vec![expiration, creation])
        })
        .await?;
        Ok(pair)
    }

    /// Applies `change` to the key `id` and to each other key of its identity that can still be used.
    async fn update_identity(
        &self,
        id: &str,
        change: impl Fn(&mut AccessKey) -> Result<(), String>,
    ) -> Result<Vec<KeyReport>, SecurityError> {
        self.commit_updates(id, |named_key, view| {
            let is_affected = |key: &&AccessKey| {
                key.get_identity() == named_key.get_identity()
                    && !key.is_permanently_revoked()
                    && (key.id == named_key.id || !key.is_expired(Timestamp::now()))
            };
            let keys = view.access_keys().filter(is_affected);
            keys.map(|key| self.prepare_update(key, &change)).collect()
        })
        .await
    }

    /// Commits the updates that `plan_updates` derives from the current entry of the key `id`.
    async fn commit_updates(
        &self,
        id: &str,
        plan_updates: impl Fn(&AccessKey, &ClusterView) -> Result<Vec<KeyUpdate>, String>,
    ) -> Result<Vec<KeyReport>, SecurityError> {
        for _ in 0..MAX_CONFLICT_RETRY_COUNT {
            let view = self.cluster.refresh().await?;
            let key = find_key(&view, id)?;
            if key.is_permanently_revoked() {
                return Err(SecurityError::Refused(format!(
                    "{} was revoked permanently",
                    key.id
                )));
            }
            let updates = plan_updates(key, &view).map_err(SecurityError::Refused)?;
            let reports = Vec::from_iter(updates.iter().map(|update| KeyReport::from(&update.key)));
            match self.metadata.update_access_keys(updates).await {
                Err(MetadataError::Rejected(Rejection::Conflict)) => continue,
                result => result?,
            }
            tracing::info!(keys = ?reports, "changed access keys");
            // The change is committed, and an error would discard the secret of a new key.
            if let Err(error) = self.cluster.refresh().await {
                tracing::warn!(%error, "this gateway has not applied the changed access keys yet");
            }
            return Ok(reports);
        }
        let reason = "other commands keep changing this access key".to_owned();
        Err(MetadataError::Unavailable(reason).into())
    }

    /// Encrypts the secret again, because its ciphertext authenticates the key's settings.
    fn prepare_update(
        &self,
        stored: &AccessKey,
        change: impl Fn(&mut AccessKey) -> Result<(), String>,
    ) -> Result<KeyUpdate, String> {
        let secret_key = (self.cipher.decrypt_secret(stored))
            .ok_or_else(|| format!("the stored entry of {} fails authentication", stored.id))?;
        let mut key = stored.clone();
        change(&mut key)?;
        // With the time as a lower bound, revisions also order the changes of different histories.
        key.revision = Timestamp::now().0.max(stored.revision + 1);
        key.encrypted_secret = self.cipher.encrypt_secret(&key, &secret_key);
        Ok(KeyUpdate {
            expected_revision: Some(stored.revision),
            key,
        })
    }
}
