//! Scrub, findings, losses and quarantine.

use clast_maintenance::integrity::{
    AcknowledgementError, QuarantineRequest, ScrubError, ScrubTarget, UnreadableFileCursor,
};
use s3s::{HttpResponse, S3ErrorCode, S3Result};

use super::membership::parse_start_after;
use super::request::AdminRequest;
use super::response::encode_report;
use super::volumes::parse_volume_id;
use crate::s3::error::{MapS3Error, ToErrorCode};

impl ToErrorCode for AcknowledgementError {
    fn to_error_code(&self) -> S3ErrorCode {
        match self {
            Self::NoSuchKey => S3ErrorCode::NoSuchKey,
            Self::NotLost => S3ErrorCode::InvalidRequest,
            Self::Metadata(error) => error.to_error_code(),
        }
    }
}

impl ToErrorCode for ScrubError {
    fn to_error_code(&self) -> S3ErrorCode {
        match self {
            Self::NoSuchTarget(_) => S3ErrorCode::NoSuchResource,
            Self::TooManyKeys(_) => S3ErrorCode::InvalidRequest,
            Self::OtherTarget(_) => S3ErrorCode::OperationAborted,
            Self::Object(error) => error.to_error_code(),
        }
    }
}

pub(super) async fn describe_scrub(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    encode_report(
        &request
            .gateway
            .integrity()
            .get_scrub_report()
            .await
            .map_s3_error()?,
    )
}

pub(super) async fn request_scrub(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let report = request
        .gateway
        .integrity()
        .request_scrub(parse_scrub_target(request)?);
    encode_report(&report.await.map_s3_error()?)
}

pub(super) async fn cancel_scrub(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let report = request
        .gateway
        .integrity()
        .cancel_scrub(parse_scrub_target(request)?);
    encode_report(&report.await.map_s3_error()?)
}

/// An empty body and `null` select all volumes.
fn parse_scrub_target(request: &AdminRequest<'_>) -> S3Result<ScrubTarget> {
    if !request.has_body() {
        return Ok(ScrubTarget::All);
    }
    Ok(request.parse_command::<Option<_>>()?.unwrap_or_default())
}

pub(super) async fn list_findings(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    encode_report(
        &request
            .gateway
            .integrity()
            .list_findings()
            .await
            .map_s3_error()?,
    )
}

pub(super) async fn list_unreadable_files(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let start_after = UnreadableFileCursor {
        name: parse_start_after(request),
        volume: request
            .find_parameter("after-volume")
            .map_or(Ok(0), |text| parse_volume_id(&text))?,
    };
    let page = request
        .gateway
        .integrity()
        .list_unreadable_files(start_after)
        .await;
    encode_report(&page.map_s3_error()?)
}

pub(super) async fn set_acknowledgement(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let result = (request.gateway)
        .integrity()
        .set_acknowledgement(request.parse_command()?);
    encode_report(&result.await.map_s3_error()?)
}

pub(super) async fn set_quarantine(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let QuarantineRequest {
        node,
        is_quarantined,
    } = request.parse_command()?;
    encode_report(
        &request
            .gateway
            .integrity()
            .set_quarantine(&node, is_quarantined)
            .await
            .map_s3_error()?,
    )
}
