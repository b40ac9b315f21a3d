//! Commands that change who may use the cluster.

use clast_gateway::SetAnonymousRead;
use clast_gateway::security::SecurityError;
use s3s::{HttpResponse, S3ErrorCode, S3Result};

use super::{AdminRequest, encode_report};
use crate::s3::bucket::require_bucket;
use crate::s3::error::{MapS3Error, ToErrorCode};

pub(super) async fn get_anonymous_read(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let bucket = request.get_parameter("bucket")?.into_owned();
    require_bucket(request.gateway, &bucket).await?;
    let anonymous_read = request.gateway.allows_anonymous_read(&bucket).await;
    encode_report(&SetAnonymousRead {
        anonymous_read: anonymous_read.map_s3_error()?,
        bucket,
    })
}

pub(super) async fn set_anonymous_read(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let command: SetAnonymousRead = request.parse_command()?;
    require_bucket(request.gateway, &command.bucket).await?;
    request
        .gateway
        .set_anonymous_read(&command)
        .await
        .map_s3_error()?;
    encode_report(&command)
}

pub(super) async fn create_key(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let report = request.gateway.create_access_key(request.parse_command()?);
    encode_report(&report.await.map_s3_error()?)
}

pub(super) async fn list_keys(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    encode_report(&request.gateway.list_access_keys().await.map_s3_error()?)
}

pub(super) async fn revoke_key(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let report = request.gateway.revoke_access_key(request.parse_command()?);
    encode_report(&report.await.map_s3_error()?)
}

pub(super) async fn resume_keys(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let reports = request.gateway.resume_access_keys(request.parse_command()?);
    encode_report(&reports.await.map_s3_error()?)
}

pub(super) async fn revoke_certificates(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let report = request
        .gateway
        .revoke_certificates(request.parse_command()?);
    encode_report(&report.await.map_s3_error()?)
}

pub(super) async fn rotate_tag_key(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    encode_report(&request.gateway.rotate_tag_key().await.map_s3_error()?)
}

impl ToErrorCode for SecurityError {
    fn to_error_code(&self) -> S3ErrorCode {
        match self {
            Self::Refused(_) => S3ErrorCode::InvalidRequest,
            Self::Metadata(error) => error.to_error_code(),
        }
    }
}
