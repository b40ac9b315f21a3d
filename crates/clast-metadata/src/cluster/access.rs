//! Buckets and access keys. Neither is ever deleted, so a late duplicate cannot recreate one.

use std::collections::BTreeMap;

use clast_codec::{Hash, Profile};
use clast_planner::Timestamp;
use clast_raft::{ReadView, Transaction};
use clast_rpc::{FormatVersion, Identity};
use serde::{Deserialize, Serialize};

use super::changes::{Entity, record_change};
use super::schema::{ACCESS_KEYS, BUCKETS};
use super::waveform_marks::{choose_initial_mark, suspend_marks};
use crate::error::{Outcome, ensure_argument};
use crate::recovery::check_recovery_epoch;
use crate::request::{Command, Query};
use crate::table::Table;
use crate::versioned::Versioned;
use crate::{AccessKey, Bucket, Rejection};

/// By recovery epoch.
const SUSPENDED_ACCESS: Table<SuspendedAccess> = Table::new(202);

fn load_bucket(view: &ReadView, name: &str) -> Outcome<Bucket> {
    Ok(BUCKETS.get(view, name)?.ok_or(Rejection::NoSuchBucket)?)
}

pub(super) fn store_bucket(transaction: &mut Transaction, bucket: &Bucket) -> Outcome<()> {
    BUCKETS.put(transaction, &bucket.name, bucket)?;
    record_change(transaction, Entity::Bucket(bucket.name.clone()))
}

/// Applies `change` if the bucket has `revision`. Otherwise `change` must already be in effect.
pub(super) fn update_bucket(
    transaction: &mut Transaction,
    name: &str,
    revision: u64,
    change: impl FnOnce(&mut Bucket),
) -> Outcome<()> {
    let stored = load_bucket(transaction, name)?;
    let mut bucket = stored.clone();
    change(&mut bucket);
    if stored.revision == revision {
        // The revision also increases when the value stays, to fence an opposite request that
        // timed out and is still in flight.
        bucket.revision += 1;
        store_bucket(transaction, &bucket)?;
    } else if bucket != stored {
        return Err(Rejection::Conflict.into());
    }
    Ok(())
}

/// Returns whether a recovery has ever restored this group.
pub(super) fn was_recovered(view: &ReadView) -> Outcome<bool> {
    Ok(!SUSPENDED_ACCESS.scan_page(view, (), (), 1)?.is_empty())
}

fn load_access_key(view: &ReadView, id: &str) -> Outcome<AccessKey> {
    Ok(ACCESS_KEYS
        .get(view, id)?
        .ok_or(Rejection::NoSuchAccessKey)?)
}

pub(super) fn store_access_key(transaction: &mut Transaction, key: &AccessKey) -> Outcome<()> {
    ACCESS_KEYS.put(transaction, &key.id, key)?;
    record_change(transaction, Entity::AccessKey(key.id.clone()))
}

/// Stores `keys`, unless that leaves no administrator key without an expiry. The gateway has checked
/// that in its view, so a violation is a conflict with a concurrent command.
fn replace_access_keys<'a>(
    transaction: &mut Transaction,
    keys: impl IntoIterator<Item = &'a AccessKey>,
) -> Outcome<()> {
    let mut replaces_administrator = false;
    for key in keys {
        let stored = ACCESS_KEYS.get(transaction, &key.id)?;
        replaces_administrator |= stored.is_some_and(|key| key.is_permanent_administrator());
        store_access_key(transaction, key)?;
    }
    if replaces_administrator && transaction.get_format_version() >= FormatVersion::V16 {
        let keys = ACCESS_KEYS.scan_all(transaction, ())?;
        if !keys.iter().any(AccessKey::is_permanent_administrator) {
            return Err(Rejection::Conflict.into());
        }
    }
    Ok(())
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CreateBucket {
    pub name: String,
    pub created_at: Timestamp,
}

impl Command for CreateBucket {
    type Response = Bucket;
    const IS_ALLOWED_IN_RECOVERY: bool = true;

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<Bucket> {
        let Self { name, created_at } = self;
        ensure_argument!(!name.is_empty(), "the bucket name is empty");
        if let Some(existing) = BUCKETS.get(transaction, &name)? {
            return Ok(existing);
        }
        let bucket = Bucket {
            name,
            created_at,
            anonymous_grant: None,
            public_from: None,
            revision: 1,
            waveform_mark: choose_initial_mark(transaction)?,
            mark_change_times: Vec::new(),
            quota: None,
        };
        store_bucket(transaction, &bucket)?;
        Ok(bucket)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GetBucket {
    pub name: String,
}

impl Query for GetBucket {
    type Response = Bucket;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<Bucket> {
        load_bucket(view, &self.name)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SetAnonymousRead {
    pub name: String,
    pub revision: u64,
    pub anonymous_grant: Option<Hash>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub public_from: Option<Timestamp>,
}

impl Command for SetAnonymousRead {
    type Response = ();

    fn get_required_format(&self) -> FormatVersion {
        match self.public_from {
            None => FormatVersion::V1,
            Some(_) => FormatVersion::ACCOUNTING,
        }
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        update_bucket(transaction, &self.name, self.revision, |bucket| {
            bucket.anonymous_grant = self.anonymous_grant;
            bucket.public_from = self.public_from;
        })
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SetQuota {
    pub name: String,
    pub revision: u64,
    pub quota: Option<u64>,
}

impl Command for SetQuota {
    type Response = ();

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::QUOTAS
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        update_bucket(transaction, &self.name, self.revision, |bucket| {
            bucket.quota = self.quota
        })
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CreateAccessKey {
    pub key: AccessKey,
}

impl Command for CreateAccessKey {
    type Response = AccessKey;

    fn get_required_format(&self) -> FormatVersion {
        self.key.get_required_format()
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<AccessKey> {
        ensure_argument!(!self.key.id.is_empty(), "the access key ID is empty");
        if let Some(existing) = ACCESS_KEYS.get(transaction, &self.key.id)? {
            return Ok(existing);
        }
        store_access_key(transaction, &self.key)?;
        Ok(self.key)
    }
}

/// A compare-and-swap of one access key. It cannot revoke, suspend or resume a stored key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyUpdate {
    /// The revision of the stored key, or `None` if its ID must be absent.
    pub expected_revision: Option<u64>,
    /// The new entry, with a higher revision and a newly encrypted secret.
    pub key: AccessKey,
}

/// Applies all of `updates`, or none.
#[derive(Serialize, Deserialize)]
pub(crate) struct UpdateAccessKeys {
    pub updates: Vec<KeyUpdate>,
}

impl Command for UpdateAccessKeys {
    type Response = ();

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::ACCOUNTING
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        let mut has_conflict = false;
        for KeyUpdate {
            expected_revision,
            key,
        } in &self.updates
        {
            ensure_argument!(
                Some(key.revision) > *expected_revision,
                "the revision of an access key must increase"
            );
            let stored = ACCESS_KEYS.get(transaction, &key.id)?;
            has_conflict |= stored.as_ref().map(|stored| stored.revision) != *expected_revision;
            if let Some(stored) = stored {
                // Each ciphertext has a random nonce, so this is a repeat of an applied command.
                if stored.encrypted_secret == key.encrypted_secret {
                    return Ok(());
                }
                has_conflict |= (stored.revoked, stored.suspended) != (key.revoked, key.suspended);
            }
        }
        if has_conflict {
            return Err(Rejection::Conflict.into());
        }
        replace_access_keys(transaction, self.updates.iter().map(|update| &update.key))
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RevokeAccessKey {
    pub id: String,
}

impl Command for RevokeAccessKey {
    type Response = ();

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        let mut key = load_access_key(transaction, &self.id)?;
        if !key.revoked || key.suspended {
            (key.revoked, key.suspended) = (true, false);
            replace_access_keys(transaction, [&key])?;
        }
        Ok(())
    }
}

/// Ends the suspension of a key, if it has one.
#[derive(Serialize, Deserialize)]
pub(crate) struct ResumeAccessKey {
    pub id: String,
}

impl Command for ResumeAccessKey {
    type Response = AccessKey;

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<AccessKey> {
        let mut key = load_access_key(transaction, &self.id)?;
        if key.suspended {
            (key.revoked, key.suspended) = (false, false);
            store_access_key(transaction, &key)?;
        }
        Ok(key)
    }
}

/// The access that a recovery withdrew, because the lost history may have withdrawn it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SuspendedAccess {
    /// The IDs of the suspended keys.
    pub access_keys: Vec<String>,
    /// The buckets that allowed anonymous reads.
    pub public_buckets: Vec<String>,
    /// The buckets that allowed them only from a time on, with that time.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub scheduled_buckets: BTreeMap<String, Timestamp>,
}

/// Suspends every key and waveform mark, and withdraws every anonymous grant, of a restored group.
#[derive(Serialize, Deserialize)]
pub(crate) struct SuspendAccess {
    pub recovery_epoch: u32,
}

impl Command for SuspendAccess {
    type Response = SuspendedAccess;
    const IS_ALLOWED_IN_RECOVERY: bool = true;

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<SuspendedAccess> {
        check_recovery_epoch(transaction, self.recovery_epoch)?;
        // An earlier run of this recovery may have found only format 1.
        suspend_marks(transaction)?;
        if let Some(access) = SUSPENDED_ACCESS.get(transaction, self.recovery_epoch)? {
            return Ok(access);
        }
        let mut access = SuspendedAccess::default();
        for mut key in ACCESS_KEYS.scan_all(transaction, ())? {
            if !key.revoked || key.suspended {
                (key.revoked, key.suspended) = (true, true);
                store_access_key(transaction, &key)?;
                access.access_keys.push(key.id);
            }
        }
        for mut bucket in BUCKETS.scan_all(transaction, ())? {
            if bucket.anonymous_grant.take().is_some() {
                bucket.revision += 1;
                if let Some(time) = bucket.public_from.take() {
                    access.scheduled_buckets.insert(bucket.name.clone(), time);
                } else {
                    access.public_buckets.push(bucket.name.clone());
                }
                store_bucket(transaction, &bucket)?;
            }
        }
        SUSPENDED_ACCESS.put(transaction, self.recovery_epoch, &access)?;
        Ok(access)
    }
}
