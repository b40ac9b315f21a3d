//! PutObject.

use clast_gateway::Gateway;
use clast_metadata::FileName;
use clast_objects::QuotaSubject;
use clast_stripes::write::ContentTarget;
use s3s::{S3Request, S3Response, S3Result, dto};

use super::attributes::parse_attributes;
use super::body::{find_content_length, receive_body};
use super::checksum::build_checksum_headers;
use super::conditions::{check_commit, check_write_preconditions};
use super::error::MapS3Error;
use super::tagging::parse_tags;

pub(super) async fn put_object(
    gateway: &Gateway,
    mut request: S3Request<dto::PutObjectInput>,
) -> S3Result<S3Response<dto::PutObjectOutput>> {
    let body = request.input.body.take();
    let mut attributes = parse_attributes(&request.headers, request.input.metadata.take())?;
    attributes.tags = parse_tags(&request.headers)?;
    let dto::PutObjectInput { bucket, key, .. } = &request.input;
    check_write_preconditions(gateway, &request.headers, bucket, key).await?;
    let (name, size) = (
        FileName::new(bucket, key),
        find_content_length(&request.headers),
    );
    let check = (gateway.objects()).check_quota(QuotaSubject::Object(&name), size.unwrap_or(0));
    check.await.map_s3_error()?;

    let (content, digests) =
        receive_body(gateway, &request, body, ContentTarget::Object, None).await?;
    let headers = build_checksum_headers(digests.checksum.as_ref())?;
    attributes.checksum = digests.checksum;
    let result = gateway
        .objects()
        .commit_object(bucket, key, content, digests.etag, attributes)
        .await;
    let manifest = check_commit(&request.headers, result)?;
    let output = dto::PutObjectOutput {
        e_tag: Some(dto::ETag::Strong(manifest.etag.clone())),
        ..Default::default()
    };
    Ok(S3Response::with_headers(output, headers))
}
