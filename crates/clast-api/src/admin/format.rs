//! The format version of the cluster.

use clast_gateway::activation::ActivateFormatError;
use s3s::{HttpResponse, S3ErrorCode, S3Result};

use super::{AdminRequest, encode_report};
use crate::s3::error::{MapS3Error, ToErrorCode};

impl ToErrorCode for ActivateFormatError {
    fn to_error_code(&self) -> S3ErrorCode {
        match self {
            Self::Outdated(_) | Self::Down(_) => S3ErrorCode::InvalidRequest,
            Self::Metadata(error) => error.to_error_code(),
        }
    }
}

pub(super) async fn describe_format(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    encode_report(
        &request
            .gateway
            .formats()
            .describe_format()
            .await
            .map_s3_error()?,
    )
}

pub(super) async fn hold_format(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    encode_report(
        &request
            .gateway
            .formats()
            .hold_format()
            .await
            .map_s3_error()?,
    )
}

pub(super) async fn activate_format(
    request: &AdminRequest<'_>,
    is_forced: bool,
) -> S3Result<HttpResponse> {
    let result = request.gateway.formats().activate_format(is_forced).await;
    encode_report(&result.map_s3_error()?)
}
