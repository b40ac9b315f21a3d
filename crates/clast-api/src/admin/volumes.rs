//! Volume reports, the finalization of an unreconciled volume, and the release of marked ranges.

use clast_gateway::status::VolumeReport;
use clast_maintenance::release::{ReleaseError, ReleaseRequest};
use clast_planner::VolumeId;
use clast_recovery::FinalizationError;
use s3s::{HttpResponse, S3ErrorCode, S3Result, s3_error};

use super::{AdminRequest, encode_report};
use crate::s3::error::{MapS3Error, ToErrorCode};

impl ToErrorCode for FinalizationError {
    fn to_error_code(&self) -> S3ErrorCode {
        match self {
            Self::Unconfirmed(_) => S3ErrorCode::InvalidRequest,
            Self::VolumeChanged(_) => S3ErrorCode::ServiceUnavailable,
            Self::Metadata(error) => error.to_error_code(),
        }
    }
}

impl ToErrorCode for ReleaseError {
    fn to_error_code(&self) -> S3ErrorCode {
        match self {
            Self::UnreconciledVolumes(_) | Self::UncheckedHistory(_) => S3ErrorCode::InvalidRequest,
            Self::VolumeChanged(_) => S3ErrorCode::ServiceUnavailable,
            Self::Object(error) => error.to_error_code(),
            Self::Metadata(error) => error.to_error_code(),
        }
    }
}

pub(super) async fn list_volumes(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    encode_report(
        &request
            .gateway
            .status()
            .list_volumes()
            .await
            .map_s3_error()?,
    )
}

pub(super) async fn describe_volume(
    request: &AdminRequest<'_>,
    id: &str,
) -> S3Result<HttpResponse> {
    encode_report(&require_volume(request, id).await?)
}

pub(super) async fn finalize_volume(
    request: &AdminRequest<'_>,
    id: &str,
) -> S3Result<HttpResponse> {
    let volume = VolumeId(parse_volume_id(id)?);
    let result = (request.gateway)
        .finalizer()
        .finalize_volume(volume, request.parse_command()?);
    result.await.map_s3_error()?;
    describe_volume(request, id).await
}

pub(super) async fn release_unreferenced_ranges(
    request: &AdminRequest<'_>,
    id: &str,
) -> S3Result<HttpResponse> {
    let volume = VolumeId(require_volume(request, id).await?.id);
    let options: Option<ReleaseRequest> = match request.has_body() {
        true => request.parse_command()?,
        false => None,
    };
    let result = request
        .gateway
        .releaser()
        .release_unreferenced_ranges(volume, options.unwrap_or_default());
    result.await.map_s3_error()?;
    describe_volume(request, id).await
}

pub(super) fn parse_volume_id(text: &str) -> S3Result<u64> {
    text.parse()
        .map_err(|_| s3_error!(InvalidArgument, "the volume ID {text:?} is not a number"))
}

pub(super) async fn require_volume(request: &AdminRequest<'_>, id: &str) -> S3Result<VolumeReport> {
    let id = parse_volume_id(id)?;
    let report = request
        .gateway
        .status()
        .find_volume(VolumeId(id))
        .await
        .map_s3_error()?;
    report.ok_or_else(|| s3_error!(NoSuchResource, "volume {id} does not exist"))
}
