//! Buckets and access keys. Neither is ever deleted, so a late duplicate cannot recreate one.

use clast_codec::{Hash, Profile};
use clast_planner::Timestamp;
use clast_raft::{ReadView, Transaction};
use clast_rpc::Identity;
use serde::{Deserialize, Serialize};

use super::changes::{Entity, record_change};
use super::schema::{ACCESS_KEYS, BUCKETS};
use crate::error::{Outcome, ensure_argument};
use crate::request::{Command, Query};
use crate::{AccessKey, Bucket, Rejection};

fn load_bucket(view: &ReadView, name: &str) -> Outcome<Bucket> {
    Ok(BUCKETS.get(view, name)?.ok_or(Rejection::NoSuchBucket)?)
}

fn store_bucket(transaction: &mut Transaction, bucket: &Bucket) -> Outcome<()> {
    BUCKETS.put(transaction, &bucket.name, bucket)?;
    record_change(transaction, Entity::Bucket(bucket.name.clone()))
}

fn store_access_key(transaction: &mut Transaction, key: &AccessKey) -> Outcome<()> {
    ACCESS_KEYS.put(transaction, &key.id, key)?;
    record_change(transaction, Entity::AccessKey(key.id.clone()))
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
            revision: 1,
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
}

impl Command for SetAnonymousRead {
    type Response = ();

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        let mut bucket = load_bucket(transaction, &self.name)?;
        if bucket.revision == self.revision {
            // The revision also increases when the value stays, to fence an opposite request that
            // timed out and is still in flight.
            bucket.revision += 1;
            bucket.anonymous_grant = self.anonymous_grant;
            store_bucket(transaction, &bucket)?;
        } else if bucket.anonymous_grant != self.anonymous_grant {
            return Err(Rejection::Conflict.into());
        }
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CreateAccessKey {
    pub key: AccessKey,
}

impl Command for CreateAccessKey {
    type Response = AccessKey;

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<AccessKey> {
        ensure_argument!(!self.key.id.is_empty(), "the access key ID is empty");
        if let Some(existing) = ACCESS_KEYS.get(transaction, &self.key.id)? {
            return Ok(existing);
        }
        store_access_key(transaction, &self.key)?;
        Ok(self.key)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RevokeAccessKey {
    pub id: String,
}

impl Command for RevokeAccessKey {
    type Response = ();

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        let key = ACCESS_KEYS
            .get(transaction, &self.id)?
            .ok_or(Rejection::NoSuchAccessKey)?;
        if !key.revoked {
            store_access_key(
                transaction,
                &AccessKey {
                    revoked: true,
                    ..key
                },
            )?;
        }
        Ok(())
    }
}
