//! Time queries for clients that sign their requests, the marks of buckets, and index reports.

use clast_metadata::{FileName, Permission};
use clast_waveform::{MarkCommand, MarkReport};
use s3s::{HttpResponse, S3Result};

use super::objects::find_manifest;
use super::{AdminRequest, encode_report};
use crate::fdsn::FdsnServices;
use crate::s3::auth::Requirement;
use crate::s3::error::MapS3Error;
use crate::s3::lookup::{describe_missing_bucket, require_bucket, require_manifest};

pub(super) async fn select_records(
    request: &AdminRequest<'_>,
    services: &FdsnServices,
    bucket: Option<&str>,
) -> S3Result<HttpResponse> {
    let key = request.authorize(Requirement::AnyKey).await?;
    Ok(services
        .handle_signed_query(key, bucket, request.delegate_parameters())
        .await)
}

/// Lists the marks of the buckets that ListBuckets shows to the caller.
pub(super) async fn list_marks(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let key = request.authorize(Requirement::AnyKey).await?;
    let marks = read_marks(request).await?;
    encode_report(&Vec::from_iter(
        marks.filter(|mark| key.allows(&mark.bucket, Permission::Read)),
    ))
}

pub(super) async fn get_mark(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let bucket = request.get_parameter("bucket")?;
    request.authorize(Requirement::ReadObjects(&bucket)).await?;
    let mark = read_marks(request)
        .await?
        .find(|mark| mark.bucket == bucket);
    encode_report(&mark.ok_or_else(|| describe_missing_bucket(&bucket))?)
}

/// Reads the mark of every bucket linearizably.
async fn read_marks(request: &AdminRequest<'_>) -> S3Result<impl Iterator<Item = MarkReport>> {
    let buckets = request
        .gateway
        .buckets()
        .list_buckets()
        .await
        .map_s3_error()?;
    Ok(buckets
        .into_iter()
        .map(|bucket| MarkReport::new(bucket.name, bucket.waveform_mark)))
}

pub(super) async fn set_mark(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let command: MarkCommand = request.parse_command()?;
    require_bucket(request.gateway, &command.bucket).await?;
    let report = request.gateway.waveforms().set_waveform_mark(command);
    encode_report(&report.await.map_s3_error()?)
}

pub(super) async fn describe_index(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let manifest = find_manifest(request).await?;
    let waveforms = request.gateway.waveforms();
    if request.find_parameter("only").as_deref() == Some("corrections") {
        return encode_report(
            &waveforms
                .describe_corrections(&manifest)
                .await
                .map_s3_error()?,
        );
    }
    encode_report(&waveforms.describe_index(&manifest).await.map_s3_error()?)
}

pub(super) async fn rebuild_index(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let name: FileName = request.parse_command()?;
    let requirement = Requirement::Bucket(&name.bucket, Permission::ReadWrite);
    let caller = request.authorize(requirement).await?;
    require_manifest(request.gateway, &name.bucket, &name.key).await?;
    let outcome = request.gateway.waveforms().rebuild_index(&name, &caller.id);
    encode_report(&outcome.await.map_s3_error()?)
}
