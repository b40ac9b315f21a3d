//! Deletions, which succeed only if there is nothing to delete. Zarr deletes keys before it writes.

use clast_gateway::Gateway;
use futures::{StreamExt, TryStreamExt, stream};
use http::HeaderValue;
use http::header::ALLOW;
use s3s::{S3Error, S3Result, dto, s3_error};

use super::error::{ErrorDetails, MapS3Error};
use super::lookup::check_version;

/// The limit of AWS on one DeleteObjects request.
const MAX_KEY_COUNT: usize = 1000;
const MAX_CONCURRENT_LOOKUPS: usize = 32;

pub(super) async fn delete_object(
    gateway: &Gateway,
    input: dto::DeleteObjectInput,
) -> S3Result<dto::DeleteObjectOutput> {
    require_absence(
        gateway,
        &input.bucket,
        &input.key,
        input.version_id.as_deref(),
    )
    .await?;
    Ok(dto::DeleteObjectOutput::default())
}

/// One existing key fails the whole request, because a client could overlook an error inside a 200.
pub(super) async fn delete_objects(
    gateway: &Gateway,
    input: dto::DeleteObjectsInput,
) -> S3Result<dto::DeleteObjectsOutput> {
    let (bucket, dto::Delete { objects, quiet }) = (&input.bucket, input.delete);
    if !(1..=MAX_KEY_COUNT).contains(&objects.len()) {
        return Err(s3_error!(
            MalformedXML,
            "the request lists {} keys; expected 1 to {MAX_KEY_COUNT}",
            objects.len()
        ));
    }
    let lookups = stream::iter(objects).map(|object| async move {
        require_absence(gateway, bucket, &object.key, object.version_id.as_deref()).await?;
        Ok::<_, S3Error>(dto::DeletedObject {
            key: Some(object.key),
            version_id: object.version_id,
            ..Default::default()
        })
    });
    let deleted: Vec<_> = lookups
        .buffered(MAX_CONCURRENT_LOOKUPS)
        .try_collect()
        .await?;
    Ok(dto::DeleteObjectsOutput {
        deleted: (quiet != Some(true)).then_some(deleted),
        ..Default::default()
    })
}

async fn require_absence(
    gateway: &Gateway,
    bucket: &str,
    key: &str,
    version: Option<&str>,
) -> S3Result<()> {
    check_version(version)?;
    let manifest = gateway.objects().get_manifest(bucket, key).await;
    match manifest.map_s3_error()? {
        Some(_) => Err(create_deletion_error(&format!("key {key:?}"))),
        None => Ok(()),
    }
}

pub(super) fn create_deletion_error(resource: &str) -> S3Error {
    s3_error!(
        MethodNotAllowed,
        "{resource} cannot be deleted: Clast is a write-once archive and never deletes data"
    )
    .with_header(ALLOW, HeaderValue::from_static("GET, HEAD, POST, PUT"))
}
