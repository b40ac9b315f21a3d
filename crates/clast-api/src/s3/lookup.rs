//! Finds the bucket or object that a request names.

use std::sync::Arc;

use clast_gateway::Gateway;
use clast_metadata::{CorrectionStatus, Manifest};
use s3s::{S3Error, S3Result, s3_error};

use super::error::{ErrorDetails, MapS3Error};

/// Returns the manifest of `key`, unless that is absent or withdrawn.
pub(crate) async fn require_manifest(
    gateway: &Gateway,
    bucket: &str,
    key: &str,
) -> S3Result<Arc<Manifest>> {
    check_not_withdrawn(gateway, bucket, key)?;
    require_any_manifest(gateway, bucket, key).await
}

/// Returns the manifest of `key` even if it is withdrawn, for a request that reveals none of its data.
pub(crate) async fn require_any_manifest(
    gateway: &Gateway,
    bucket: &str,
    key: &str,
) -> S3Result<Arc<Manifest>> {
    let manifest = gateway
        .objects()
        .get_manifest(bucket, key)
        .await
        .map_s3_error()?;
    manifest.ok_or_else(|| describe_missing_key(bucket, key))
}

/// Like [`require_manifest`], and also returns whether `key` is excluded or superseded.
pub(super) async fn require_manifest_and_status(
    gateway: &Gateway,
    bucket: &str,
    key: &str,
) -> S3Result<(Arc<Manifest>, Arc<CorrectionStatus>)> {
    check_not_withdrawn(gateway, bucket, key)?;
    let lookup = gateway.objects().get_manifest_and_status(bucket, key);
    (lookup.await.map_s3_error()?).ok_or_else(|| describe_missing_key(bucket, key))
}

fn describe_missing_key(bucket: &str, key: &str) -> S3Error {
    s3_error!(NoSuchKey, "key {key:?} does not exist in bucket {bucket:?}").with_field("Key", key)
}

pub(super) fn check_not_withdrawn(gateway: &Gateway, bucket: &str, key: &str) -> S3Result<()> {
    if gateway.objects().is_withdrawn(bucket, key) {
        return Err(s3_error!(
            AccessDenied,
            "an administrator has withdrawn key {key:?} of bucket {bucket:?}"
        ));
    }
    Ok(())
}

pub(super) fn check_version(version: Option<&str>) -> S3Result<()> {
    match version {
        None | Some("null") => Ok(()),
        Some(version) => Err(s3_error!(
            InvalidArgument,
            "versionId is {version:?}, but objects have no versions"
        )),
    }
}

pub(crate) async fn require_bucket(gateway: &Gateway, name: &str) -> S3Result<()> {
    match gateway.buckets().find_bucket(name).await.map_s3_error()? {
        Some(_) => Ok(()),
        None => Err(describe_missing_bucket(name)),
    }
}

pub(crate) fn describe_missing_bucket(name: &str) -> S3Error {
    s3_error!(NoSuchBucket, "bucket {name:?} does not exist").with_field("BucketName", name)
}
