//! The operations on one multipart upload.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use clast_gateway::Gateway;
use clast_gateway::object::{Assembly, Completion, ObjectError, validate_part_number};
use clast_metadata::{Manifest, ObjectAttributes, Part, UniqueId, Upload, UploadRef};
use clast_planner::Timestamp;
use s3s::{S3Error, S3Request, S3Response, S3Result, dto, s3_error};

use super::attributes::parse_attributes;
use super::body::receive_body;
use super::checksum::{self, Algorithm};
use super::conditions::{check_commit, check_write_preconditions};
use super::error::MapS3Error;
use super::list::{MAX_PAGE_SIZE, parse_page_size};

/// Below the usual read timeouts of clients, which are 30 or 60 s.
const KEEP_ALIVE_DELAY: Duration = Duration::from_secs(25);

pub(super) async fn create_upload(
    gateway: &Gateway,
    request: S3Request<dto::CreateMultipartUploadInput>,
) -> S3Result<dto::CreateMultipartUploadOutput> {
    let input = request.input;
    let checksum_options = checksum::parse_upload_checksum(
        input.checksum_algorithm.as_ref().map(|name| name.as_str()),
        input.checksum_type.as_ref().map(|name| name.as_str()),
    )?;
    let upload = Upload {
        bucket: input.bucket,
        key: input.key,
        id: UniqueId::generate(),
        created_at: Timestamp::now(),
        attributes: parse_attributes(&request.headers, input.metadata)?,
        checksum_algorithm: checksum_options.map(|(algorithm, _)| algorithm.name().to_owned()),
        checksum_type: checksum_options.map(|(_, checksum_type)| checksum_type.to_owned()),
    };
    gateway
        .objects()
        .create_upload(upload.clone())
        .await
        .map_s3_error()?;
    Ok(dto::CreateMultipartUploadOutput {
        bucket: Some(upload.bucket),
        key: Some(upload.key),
        upload_id: Some(upload.id.to_string()),
        checksum_algorithm: upload.checksum_algorithm.map(Into::into),
        checksum_type: upload.checksum_type.map(Into::into),
        ..Default::default()
    })
}

pub(super) async fn upload_part(
    gateway: &Gateway,
    mut request: S3Request<dto::UploadPartInput>,
) -> S3Result<S3Response<dto::UploadPartOutput>> {
    let objects = gateway.objects();
    let body = request.input.body.take();
    let input = &request.input;
    let part_number = parse_part_number(input.part_number)?;
    validate_part_number(part_number).map_s3_error()?;
    let upload_ref = parse_upload_ref(&input.bucket, &input.key, &input.upload_id)?;
    let upload = objects.get_upload(&upload_ref).await.map_s3_error()?;
    let algorithm = upload.checksum_algorithm.as_deref().map(Algorithm::parse);

    let (content, digests) = receive_body(gateway, &request, body, algorithm.transpose()?).await?;
    let headers = checksum::build_checksum_headers(digests.checksum.as_ref())?;
    let output = dto::UploadPartOutput {
        e_tag: Some(dto::ETag::Strong(digests.etag.clone())),
        ..Default::default()
    };
    objects
        .commit_part(
            &upload_ref,
            part_number,
            content,
            digests.etag,
            digests.checksum,
        )
        .await
        .map_s3_error()?;
    Ok(S3Response::with_headers(output, headers))
}

/// A completion can take minutes if it must copy or compare content. As on AWS, the response then
/// starts with status 200 and whitespace, and ends with the result or the error.
pub(super) async fn complete_upload(
    gateway: Arc<Gateway>,
    request: S3Request<dto::CompleteMultipartUploadInput>,
) -> S3Result<dto::CompleteMultipartUploadOutput> {
    let mut completion = Box::pin(async move { run_completion(&gateway, request).await });
    match tokio::time::timeout(KEEP_ALIVE_DELAY, &mut completion).await {
        Ok(result) => result,
        Err(_) => Ok(dto::CompleteMultipartUploadOutput {
            future: Some(completion),
            ..Default::default()
        }),
    }
}

async fn run_completion(
    gateway: &Gateway,
    mut request: S3Request<dto::CompleteMultipartUploadInput>,
) -> S3Result<dto::CompleteMultipartUploadOutput> {
    let document = request.input.multipart_upload.take();
    let listed_parts = document
        .and_then(|document| document.parts)
        .unwrap_or_default();
    let part_etags = listed_parts
        .iter()
        .map(parse_listed_part)
        .collect::<S3Result<Vec<_>>>()?;
    let etag = checksum::compute_multipart_etag(part_etags.iter().map(|(_, etag)| etag.as_str()))?;
    let input = &request.input;
    let upload_ref = parse_upload_ref(&input.bucket, &input.key, &input.upload_id)?;
    check_write_preconditions(gateway, &request.headers, &input.bucket, &input.key).await?;

    let completion = gateway.objects().assemble_upload(&upload_ref, &part_etags);
    let manifest = match completion.await.map_s3_error()? {
        Completion::Pending(assembly) => {
            commit_assembly(gateway, request, listed_parts, assembly, etag).await?
        }
        Completion::Done {
            manifest,
            proposed_etag,
        } if proposed_etag == etag => manifest,
        Completion::Done { .. } => {
            return Err(s3_error!(
                NoSuchUpload,
                "the upload was completed with other parts"
            ));
        }
    };
    let fields = checksum::build_checksum_fields(&checksum::get_object_checksum(&manifest));
    Ok(dto::CompleteMultipartUploadOutput {
        bucket: Some(upload_ref.bucket),
        key: Some(upload_ref.key),
        e_tag: Some(dto::ETag::Strong(manifest.etag.clone())),
        checksum_type: fields.checksum_type,
        checksum_crc32: fields.checksum_crc32,
        checksum_crc32c: fields.checksum_crc32c,
        checksum_crc64nvme: fields.checksum_crc64nvme,
        checksum_sha1: fields.checksum_sha1,
        checksum_sha256: fields.checksum_sha256,
        ..Default::default()
    })
}

async fn commit_assembly(
    gateway: &Gateway,
    request: S3Request<dto::CompleteMultipartUploadInput>,
    listed_parts: Vec<dto::CompletedPart>,
    assembly: Box<Assembly>,
    etag: String,
) -> S3Result<Arc<Manifest>> {
    let headers = request.headers.clone();
    // Combining the CRCs of thousands of parts is too slow for an I/O thread.
    let verification = tokio::task::spawn_blocking(move || {
        checksum::verify_completion(&request.headers, &request.input, &listed_parts, &assembly)
            .map(|checksum| (assembly, checksum))
    });
    let (assembly, checksum) = verification.await.map_err(S3Error::internal_error)??;
    let attributes = ObjectAttributes {
        checksum,
        ..assembly.upload.attributes.clone()
    };
    let commit = gateway
        .objects()
        .complete_upload(&assembly, etag, attributes);
    check_commit(&headers, commit.await)
}

pub(super) async fn abort_upload(
    gateway: &Gateway,
    input: dto::AbortMultipartUploadInput,
) -> S3Result<dto::AbortMultipartUploadOutput> {
    let upload_ref = parse_upload_ref(&input.bucket, &input.key, &input.upload_id)?;
    gateway
        .objects()
        .abort_upload(&upload_ref)
        .await
        .map_s3_error()?;
    Ok(dto::AbortMultipartUploadOutput::default())
}

pub(super) async fn list_parts(
    gateway: &Gateway,
    input: dto::ListPartsInput,
) -> S3Result<dto::ListPartsOutput> {
    let upload_ref = parse_upload_ref(&input.bucket, &input.key, &input.upload_id)?;
    let marker = parse_part_number(input.part_number_marker.unwrap_or(0))?;
    let limit = parse_page_size("max-parts", input.max_parts, MAX_PAGE_SIZE)?;
    let listing = gateway
        .objects()
        .list_parts(&upload_ref, marker, limit)
        .await
        .map_s3_error()?;
    Ok(dto::ListPartsOutput {
        bucket: Some(input.bucket),
        key: Some(input.key),
        upload_id: Some(input.upload_id),
        checksum_algorithm: listing.upload.checksum_algorithm.map(Into::into),
        checksum_type: listing.upload.checksum_type.map(Into::into),
        is_truncated: Some(listing.is_truncated),
        max_parts: Some(limit as i32),
        part_number_marker: Some(marker as i32),
        next_part_number_marker: listing.parts.last().map(|part| part.number as i32),
        parts: Some(listing.parts.into_iter().map(describe_part).collect()),
        ..Default::default()
    })
}

fn describe_part(part: Part) -> dto::Part {
    let fields = part
        .checksum
        .as_ref()
        .map(checksum::build_checksum_fields)
        .unwrap_or_default();
    dto::Part {
        part_number: Some(part.number as i32),
        size: Some(part.size as i64),
        e_tag: Some(dto::ETag::Strong(part.etag)),
        last_modified: Some(SystemTime::from(part.created_at).into()),
        checksum_crc32: fields.checksum_crc32,
        checksum_crc32c: fields.checksum_crc32c,
        checksum_crc64nvme: fields.checksum_crc64nvme,
        checksum_sha1: fields.checksum_sha1,
        checksum_sha256: fields.checksum_sha256,
    }
}

fn parse_upload_ref(bucket: &str, key: &str, upload_id: &str) -> S3Result<UploadRef> {
    let id = upload_id.parse().map_err(|_| ObjectError::NoSuchUpload);
    Ok(UploadRef {
        bucket: bucket.to_owned(),
        key: key.to_owned(),
        id: id.map_s3_error()?,
    })
}

fn parse_part_number(part_number: i32) -> S3Result<u32> {
    u32::try_from(part_number)
        .map_err(|_| s3_error!(InvalidArgument, "the part number {part_number} is negative"))
}

fn parse_listed_part(part: &dto::CompletedPart) -> S3Result<(u32, String)> {
    match (part.part_number, &part.e_tag) {
        (Some(part_number), Some(etag)) => {
            Ok((parse_part_number(part_number)?, etag.value().to_owned()))
        }
        _ => Err(s3_error!(
            MalformedXML,
            "each Part needs a PartNumber and an ETag"
        )),
    }
}
