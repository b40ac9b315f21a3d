//! CopyObject and UploadPartCopy.

use std::ops::Range;
use std::sync::Arc;
use std::time::SystemTime;

use clast_gateway::Gateway;
use clast_metadata::{Checksum, Manifest};
use http::{HeaderMap, HeaderName};
use s3s::dto::CopySource;
use s3s::header::{X_AMZ_COPY_SOURCE, X_AMZ_METADATA_DIRECTIVE, X_AMZ_TAGGING_DIRECTIVE};
use s3s::{S3Request, S3Result, dto, s3_error};

use super::attributes::{get_modification_time, parse_attributes};
use super::auth::{Requirement, authorize_request};
use super::checksum::{Algorithm, ChecksumVerifier, build_checksum_fields, get_object_checksum};
use super::conditions::{
    check_commit, check_conflict, check_source_preconditions, check_write_preconditions,
    requires_absent_key,
};
use super::error::MapS3Error;
use super::lookup::{check_version, require_bucket, require_manifest};
use super::multipart::{PartTarget, parse_upload_ref};
use super::tagging::parse_tags;
use super::{get_caller, get_header};

pub(super) async fn copy_object(
    gateway: &Gateway,
    request: S3Request<dto::CopyObjectInput>,
) -> S3Result<dto::CopyObjectOutput> {
    let (input, headers) = (&request.input, &request.headers);
    let source = require_source(gateway, &request).await?;
    let mut attributes = match is_replaced(headers, X_AMZ_METADATA_DIRECTIVE)? {
        true => parse_attributes(headers, input.metadata.clone())?,
        false => source.attributes.clone(),
    };
    attributes.tags = match is_replaced(headers, X_AMZ_TAGGING_DIRECTIVE)? {
        true => parse_tags(headers)?,
        false => source.attributes.tags.clone(),
    };
    reject_self_copy(&source, &input.bucket, &input.key)?;
    check_write_preconditions(gateway, headers, &input.bucket, &input.key).await?;
    let check = gateway.objects().check_copy_destination(
        &source,
        &input.bucket,
        &input.key,
        requires_absent_key(headers),
    );
    check_conflict(headers, check.await)?;
    attributes.checksum = match &input.checksum_algorithm {
        Some(name) => {
            compute_checksum(
                gateway,
                &source,
                Algorithm::parse(name.as_str())?,
                get_caller(&request),
            )
            .await?
        }
        None => source.attributes.checksum.clone(),
    };

    let copy = gateway
        .objects()
        .copy_object(&source, &input.bucket, &input.key, attributes);
    let manifest = check_commit(headers, copy.await)?;
    let fields = build_checksum_fields(&get_object_checksum(&manifest));
    Ok(dto::CopyObjectOutput {
        copy_object_result: Some(dto::CopyObjectResult {
            e_tag: Some(dto::ETag::Strong(manifest.etag.clone())),
            last_modified: Some(get_modification_time(manifest.created_at).into()),
            checksum_type: fields.checksum_type,
            checksum_crc32: fields.checksum_crc32,
            checksum_crc32c: fields.checksum_crc32c,
            checksum_crc64nvme: fields.checksum_crc64nvme,
            checksum_sha1: fields.checksum_sha1,
            checksum_sha256: fields.checksum_sha256,
        }),
        ..Default::default()
    })
}

pub(super) async fn copy_part(
    gateway: &Gateway,
    request: S3Request<dto::UploadPartCopyInput>,
) -> S3Result<dto::UploadPartCopyOutput> {
    let input = &request.input;
    let source = require_source(gateway, &request).await?;
    reject_self_copy(&source, &input.bucket, &input.key)?;
    let range = parse_source_range(input.copy_source_range.as_deref(), source.size)?;
    let upload = parse_upload_ref(&input.bucket, &input.key, &input.upload_id)?;
    let target =
        PartTarget::resolve(gateway, upload, input.part_number, range.end - range.start).await?;

    let verifier = ChecksumVerifier::new(&HeaderMap::new(), target.algorithm)?;
    let copy = gateway
        .objects()
        .copy_content(&source, range, get_caller(&request), verifier);
    let (content, verifier) = copy.await.map_s3_error()?;
    let digests = verifier.verify(content.md5, &HeaderMap::new())?;
    let fields = digests
        .checksum
        .as_ref()
        .map(build_checksum_fields)
        .unwrap_or_default();
    let result = dto::CopyPartResult {
        e_tag: Some(dto::ETag::Strong(digests.etag.clone())),
        last_modified: Some(SystemTime::now().into()),
        checksum_crc32: fields.checksum_crc32,
        checksum_crc32c: fields.checksum_crc32c,
        checksum_crc64nvme: fields.checksum_crc64nvme,
        checksum_sha1: fields.checksum_sha1,
        checksum_sha256: fields.checksum_sha256,
    };
    target.commit_part(gateway, content, digests).await?;
    Ok(dto::UploadPartCopyOutput {
        copy_part_result: Some(result),
        ..Default::default()
    })
}

/// The only purpose of such a copy is to change the object or its metadata, so a success would be false.
fn reject_self_copy(source: &Manifest, bucket: &str, key: &str) -> S3Result<()> {
    if source.bucket == bucket && source.key == key {
        return Err(s3_error!(
            NotImplemented,
            "an object cannot be copied onto itself, because its metadata is immutable"
        ));
    }
    Ok(())
}

/// Returns whether the header `directive` selects the request's values instead of the source's.
fn is_replaced(headers: &HeaderMap, directive: HeaderName) -> S3Result<bool> {
    match get_header(headers, &directive).unwrap_or_default() {
        "" | "COPY" => Ok(false),
        "REPLACE" => Ok(true),
        other => Err(s3_error!(
            InvalidArgument,
            "{directive} is {other:?}; expected COPY or REPLACE"
        )),
    }
}

/// Returns the manifest of the source if the caller may read it and its conditions hold.
async fn require_source<T>(gateway: &Gateway, request: &S3Request<T>) -> S3Result<Arc<Manifest>> {
    // s5cmd encodes a space as `+`, which s3s does not decode.
    let header = get_header(&request.headers, X_AMZ_COPY_SOURCE).unwrap_or_default();
    let source = &CopySource::parse(&header.replace('+', "%20"))
        .map_err(|_| s3_error!(InvalidArgument, "x-amz-copy-source {header:?} is invalid"))?;
    let CopySource::Bucket {
        bucket,
        key,
        version_id,
    } = source
    else {
        return Err(s3_error!(
            NotImplemented,
            "x-amz-copy-source must be BUCKET/KEY"
        ));
    };
    let requirement = Requirement::ReadObjects(bucket);
    authorize_request(gateway, request.credentials.as_ref(), requirement).await?;
    check_version(version_id.as_deref())?;
    require_bucket(gateway, bucket).await?;
    let manifest = require_manifest(gateway, bucket, key).await?;
    check_source_preconditions(&request.headers, &manifest)?;
    Ok(manifest)
}

/// Returns the checksum of all of `source`, which is read only if it does not have that checksum.
async fn compute_checksum(
    gateway: &Gateway,
    source: &Manifest,
    algorithm: Algorithm,
    access_key: &str,
) -> S3Result<Option<Checksum>> {
    let stored = get_object_checksum(source);
    if stored.algorithm == algorithm.name() {
        return Ok(Some(stored));
    }
    let verifier = ChecksumVerifier::new(&HeaderMap::new(), Some(algorithm))?;
    let verifier = gateway
        .objects()
        .observe_object(source, access_key, verifier);
    Ok(verifier.await.map_s3_error()?.take_checksum())
}

fn parse_source_range(header: Option<&str>, size: u64) -> S3Result<Range<u64>> {
    let Some(header) = header else {
        return Ok(0..size);
    };
    match dto::Range::parse(header) {
        Ok(dto::Range::Int {
            first,
            last: Some(last),
        }) if first <= last && last < size => Ok(first..last + 1),
        _ => Err(s3_error!(
            InvalidArgument,
            "x-amz-copy-source-range is {header:?}; expected bytes=FIRST-LAST within {size} bytes"
        )),
    }
}
