//! Buckets. They are never deleted, so a bucket in the local view certainly exists.

use std::sync::Arc;

use clast_metadata::{Bucket, MetadataError};
use clast_planner::Timestamp;
use clast_runtime::cluster::ClusterHandle;
use serde::{Deserialize, Serialize};

use crate::bucket_name::{BucketNameError, check_bucket_name};
use crate::security::AccessClock;

/// The reason why a bucket was not created.
#[derive(Debug, thiserror::Error)]
pub enum CreateBucketError {
    /// The name breaks a rule.
    #[error(transparent)]
    InvalidName(#[from] BucketNameError),
    /// The `cluster` group did not accept the command.
    #[error(transparent)]
    Metadata(#[from] MetadataError),
}

/// The command that allows or forbids reads of a bucket without credentials.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SetAnonymousRead {
    /// The name of the bucket.
    pub bucket: String,
    /// Whether anyone may get and list its objects.
    pub anonymous_read: bool,
    /// The time at which the bucket becomes public. In a report, `anonymous_read` is false until then.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub public_from: Option<Timestamp>,
}

/// The command that sets or removes the quota of a bucket.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SetQuota {
    /// The name of the bucket.
    pub bucket: String,
    /// In bytes. The field is required, and null removes the quota.
    #[serde(deserialize_with = "Option::deserialize")]
    pub quota: Option<u64>,
}

/// Creates and finds buckets, and decides on anonymous reads.
pub struct Buckets {
    pub(crate) cluster: Arc<ClusterHandle>,
    pub(crate) access_clock: Arc<AccessClock>,
}

impl Buckets {
    /// Creates the bucket `name` unless it exists.
    pub async fn create_bucket(&self, name: &str) -> Result<Bucket, CreateBucketError> {
        if let Err(error) = check_bucket_name(name) {
            // A bucket may be older than the rule, and rclone creates its bucket before each upload.
            return Ok(self.find_bucket(name).await?.ok_or(error)?);
        }
        Ok(self.cluster.metadata.create_bucket(name).await?)
    }

    /// Looks up the bucket `name`. `None` is linearizable.
    pub async fn find_bucket(&self, name: &str) -> Result<Option<Bucket>, MetadataError> {
        let lookup = (self.cluster).find_in_view(|view| view.get_bucket(name).cloned());
        let bucket = lookup.await?;
        if bucket.is_none() {
            self.access_clock.history.check_suspicion()?;
        }
        Ok(bucket)
    }

    /// Commits `command` and applies it to this gateway.
    pub async fn set_anonymous_read(
        &self,
        command: &SetAnonymousRead,
    ) -> Result<(), MetadataError> {
        let (metadata, bucket) = (&self.cluster.metadata, &command.bucket);
        let public_from = command.public_from.filter(|_| command.anonymous_read);
        let grant = self
            .cluster
            .keys
            .compute_anonymous_grant(bucket, public_from);
        metadata
            .set_anonymous_read(bucket, command.anonymous_read.then_some(grant), public_from)
            .await?;
        tracing::info!(
            bucket,
            command.anonymous_read,
            ?public_from,
            "set anonymous reads"
        );
        self.cluster.refresh_view().await.map(drop)
    }

    /// Commits `command` and applies it to this gateway.
    pub async fn set_quota(
        &self,
        SetQuota { bucket, quota }: &SetQuota,
    ) -> Result<(), MetadataError> {
        self.cluster.metadata.set_quota(bucket, *quota).await?;
        tracing::info!(bucket, ?quota, "set a bucket's quota");
        self.cluster.refresh_view().await.map(drop)
    }

    /// Returns whether requests without credentials may read the bucket `name`, as of at most
    /// `access_cache_ttl` ago. A refusal costs no metadata request.
    pub async fn allows_anonymous_read(&self, name: &str) -> Result<bool, MetadataError> {
        if self.has_anonymous_grant(name) {
            self.access_clock.require_recent_view().await?;
        }
        Ok(self.has_anonymous_grant(name))
    }

    /// Returns whether the local view, whatever its age, opens the bucket `name` to anonymous reads.
    pub fn has_anonymous_grant(&self, name: &str) -> bool {
        self.cluster.has_anonymous_grant(name)
    }

    /// Lists the buckets of the local view, whatever its age.
    pub fn list_known_buckets(&self) -> Vec<Bucket> {
        self.cluster.get_view().buckets().cloned().collect()
    }

    /// Lists all buckets in name order. The result is linearizable.
    pub async fn list_buckets(&self) -> Result<Vec<Bucket>, MetadataError> {
        self.access_clock.history.confirm_absence().await?;
        let view = self.cluster.refresh_view().await?;
        Ok(view.buckets().cloned().collect())
    }
}
