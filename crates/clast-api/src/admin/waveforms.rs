//! Time queries for clients that sign their requests, index reports, and exclusion.

use clast_gateway::waveform::ExclusionCommand;
use clast_metadata::Permission;
use s3s::{HttpResponse, S3Result};

use super::objects::find_manifest;
use super::{AdminRequest, encode_report};
use crate::fdsn::FdsnServices;
use crate::s3::auth::Requirement;
use crate::s3::error::MapS3Error;
use crate::s3::get::require_manifest;

pub(super) async fn select_records(
    request: &AdminRequest<'_>,
    services: &FdsnServices,
) -> S3Result<HttpResponse> {
    let key = request.authorize(Requirement::AnyKey).await?;
    Ok(services.handle_signed_query(key, request.uri()).await)
}

pub(super) async fn describe_index(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let manifest = find_manifest(request).await?;
    let report = request.gateway.describe_index(&manifest).await;
    encode_report(&report.map_s3_error()?)
}

pub(super) async fn set_exclusion(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let command: ExclusionCommand = request.parse_command()?;
    let (gateway, bucket) = (request.gateway, &command.bucket);
    request
        .authorize_bucket(bucket, Permission::ReadWrite)
        .await?;
    let manifest = require_manifest(gateway, bucket, &command.key).await?;
    let change = gateway.set_exclusion(&manifest, command.excluded);
    change.await.map_s3_error()?;
    encode_report(&command)
}
