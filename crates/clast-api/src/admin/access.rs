//! Commands that change who may use the cluster.

use clast_gateway::security::{SecurityError, check_time};
use clast_gateway::{Gateway, SetAnonymousRead};
use s3s::{HttpResponse, S3ErrorCode, S3Result, s3_error};

use super::{AdminRequest, encode_report};
use crate::s3::error::{MapS3Error, ToErrorCode};
use crate::s3::lookup::{describe_missing_bucket, require_bucket};

pub(super) async fn get_anonymous_read(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    describe_anonymous_read(request.gateway, &request.get_parameter("bucket")?).await
}

async fn describe_anonymous_read(gateway: &Gateway, name: &str) -> S3Result<HttpResponse> {
    let bucket = gateway.buckets().find_bucket(name).await.map_s3_error()?;
    let bucket = bucket.ok_or_else(|| describe_missing_bucket(name))?;
    encode_report(&SetAnonymousRead {
        anonymous_read: gateway
            .buckets()
            .allows_anonymous_read(name)
            .await
            .map_s3_error()?,
        public_from: bucket.public_from,
        bucket: bucket.name,
    })
}

pub(super) async fn set_anonymous_read(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let (gateway, command): (_, SetAnonymousRead) = (request.gateway, request.parse_command()?);
    if command.public_from.is_some() && !command.anonymous_read {
        return Err(s3_error!(
            InvalidArgument,
            "public_from (--from) needs anonymous reads to be on"
        ));
    }
    check_time("public_from", command.public_from).map_s3_error()?;
    require_bucket(gateway, &command.bucket).await?;
    gateway
        .buckets()
        .set_anonymous_read(&command)
        .await
        .map_s3_error()?;
    describe_anonymous_read(gateway, &command.bucket).await
}

pub(super) async fn create_key(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let store = request.gateway.key_store();
    let result = store.create_key(request.parse_command()?).await;
    encode_report(&result.map_s3_error()?)
}

pub(super) async fn list_keys(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let store = request.gateway.key_store();
    let result = store.list_keys().await;
    encode_report(&result.map_s3_error()?)
}

pub(super) async fn grant_buckets(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let store = request.gateway.key_store();
    let result = store.grant_buckets(request.parse_command()?).await;
    encode_report(&result.map_s3_error()?)
}

pub(super) async fn limit_key(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let store = request.gateway.key_store();
    let result = store.limit_key(request.parse_command()?).await;
    encode_report(&result.map_s3_error()?)
}

pub(super) async fn rotate_key(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let store = request.gateway.key_store();
    let result = store.rotate_key(request.parse_command()?).await;
    encode_report(&result.map_s3_error()?)
}

pub(super) async fn revoke_key(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let store = request.gateway.key_store();
    let result = store.revoke_key(request.parse_command()?).await;
    request.gateway.restrictions().flush_restrictions().await;
    encode_report(&result.map_s3_error()?)
}

pub(super) async fn resume_keys(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let store = request.gateway.key_store();
    let result = store.resume_keys(request.parse_command()?).await;
    encode_report(&result.map_s3_error()?)
}

pub(super) async fn export_keys(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let store = request.gateway.key_store();
    let result = store.export_keys().await;
    encode_report(&result.map_s3_error()?)
}

pub(super) async fn import_keys(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let store = request.gateway.key_store();
    let result = store.import_keys(request.parse_command()?).await;
    encode_report(&result.map_s3_error()?)
}

pub(super) async fn revoke_certificates(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let report = request
        .gateway
        .credentials()
        .revoke_certificates(request.parse_command()?);
    encode_report(&report.await.map_s3_error()?)
}

pub(super) async fn rotate_tag_key(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    encode_report(
        &request
            .gateway
            .credentials()
            .rotate_tag_key()
            .await
            .map_s3_error()?,
    )
}

impl ToErrorCode for SecurityError {
    fn to_error_code(&self) -> S3ErrorCode {
        match self {
            Self::Refused(_) => S3ErrorCode::InvalidRequest,
            Self::Metadata(error) => error.to_error_code(),
        }
    }
}
