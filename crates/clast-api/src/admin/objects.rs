//! Object reports.

use std::sync::Arc;

use clast_metadata::{Manifest, Permission};
use clast_objects::{BatchInspectionRequest, RestorationRequest};
use s3s::{HttpResponse, S3Result};

use super::fragments::parse_index;
use super::{AdminRequest, encode_report};
use crate::s3::auth::Requirement;
use crate::s3::error::MapS3Error;
use crate::s3::lookup::{require_any_manifest, require_bucket, require_manifest};

/// With `cached=true`, the report may list the volumes of an earlier revision.
pub(super) async fn describe_object(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let manifest = match request.find_parameter("cached").as_deref() {
        Some("true") => find_cached_manifest(request).await?,
        _ => find_manifest(request).await?,
    };
    encode_report(&request.gateway.status().describe_object(&manifest))
}

/// Has the holders verify the object's chunks, starting at the index in the parameter `chunk`.
pub(super) async fn inspect_object(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let first_chunk = parse_index(request, "chunk")?;
    let name = find_cached_manifest(request).await?.get_name();
    let caller = request.authorize(Requirement::AnyKey).await?;
    let objects = request.gateway.objects();
    let report = objects.inspect_object(&name, first_chunk, &caller.id).await;
    encode_report(&report.map_s3_error()?)
}

/// Tells whether the block that has the byte at the parameter `offset` is lost.
pub(super) async fn inspect_block(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let offset = parse_index(request, "offset")?;
    let name = find_cached_manifest(request).await?.get_name();
    let report = request.gateway.objects().inspect_block(&name, offset).await;
    encode_report(&report.map_s3_error()?)
}

/// Has the holders verify several small objects, and describes the durable ones.
pub(super) async fn inspect_batch(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let mut batch: BatchInspectionRequest = request.parse_command()?;
    request
        .authorize_bucket(&batch.bucket, Permission::Read)
        .await?;
    let objects = request.gateway.objects();
    batch
        .keys
        .retain(|key| !objects.is_withdrawn(&batch.bucket, key));
    let keys = objects.inspect_batch(batch).await;
    encode_report(&keys.map_s3_error()?)
}

/// Writes the degraded stripes in one page of an object again.
pub(super) async fn restore_page(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let page: RestorationRequest = request.parse_command()?;
    request
        .authorize_bucket(&page.bucket, Permission::ReadWrite)
        .await?;
    require_manifest(request.gateway, &page.bucket, &page.key).await?;
    let report = request.gateway.objects().restore_page(page).await;
    encode_report(&report.map_s3_error()?)
}

/// Like [`find_cached_manifest`], but returns the latest revision.
pub(super) async fn find_manifest(request: &AdminRequest<'_>) -> S3Result<Arc<Manifest>> {
    let name = find_cached_manifest(request).await?.get_name();
    (request.gateway.objects().reload_manifest(&name).await).map_s3_error()
}

/// Returns the manifest that the parameters `bucket` and `key` name, if the caller may read it.
/// Only an administrator gets the reports of a withdrawn key.
async fn find_cached_manifest(request: &AdminRequest<'_>) -> S3Result<Arc<Manifest>> {
    let bucket = request.get_parameter("bucket")?;
    let key = request.get_parameter("key")?;
    request.authorize(Requirement::ReadObjects(&bucket)).await?;
    require_bucket(request.gateway, &bucket).await?;
    let is_withdrawn = request.gateway.objects().is_withdrawn(&bucket, &key);
    if is_withdrawn && request.authorize(Requirement::Admin).await.is_ok() {
        require_any_manifest(request.gateway, &bucket, &key).await
    } else {
        require_manifest(request.gateway, &bucket, &key).await
    }
}
