//! The list of disks, and their replacement.

use clast_gateway::status::DiskError;
use s3s::{HttpResponse, S3ErrorCode, S3Result};

use super::{AdminRequest, encode_report};
use crate::s3::error::{MapS3Error, ToErrorCode};

impl ToErrorCode for DiskError {
    fn to_error_code(&self) -> S3ErrorCode {
        match self {
            Self::NoSuchNode(_) => S3ErrorCode::NoSuchResource,
            Self::Refused { .. } => S3ErrorCode::InvalidRequest,
            Self::Metadata(error) => error.to_error_code(),
        }
    }
}

pub(super) async fn list_disks(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let name = request.find_parameter("node");
    let result = request.gateway.disks().list_disks(name.as_deref()).await;
    encode_report(&result.map_s3_error()?)
}

pub(super) async fn replace_disk(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let result = request
        .gateway
        .disks()
        .replace_disk(request.parse_command()?)
        .await;
    encode_report(&result.map_s3_error()?)
}
