//! The format version of the cluster.

use clast_gateway::activation::ForceActivationError;
use s3s::{HttpResponse, S3ErrorCode, S3Result};

use super::{AdminRequest, encode_report};
use crate::s3::error::{MapS3Error, ToErrorCode};

impl ToErrorCode for ForceActivationError {
    fn to_error_code(&self) -> S3ErrorCode {
        match self {
            Self::Outdated(_) => S3ErrorCode::InvalidRequest,
            Self::Metadata(error) => error.to_error_code(),
        }
    }
}

pub(super) async fn describe_format(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    encode_report(&request.gateway.describe_format().await.map_s3_error()?)
}

pub(super) async fn force_activation(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    encode_report(&request.gateway.force_activation().await.map_s3_error()?)
}
