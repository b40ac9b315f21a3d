//! The operations on one multipart upload.

use std::time::SystemTime;

use clast_gateway::Gateway;
use clast_metadata::{ObjectAttributes, Part, UniqueId, Upload, UploadRef};
use clast_objects::{IncomingPart, ObjectError, QuotaSubject};
use clast_planner::Timestamp;
use clast_stripes::write::{Content, ContentTarget, FileId};
use s3s::{S3Request, S3Response, S3Result, dto, s3_error};

use super::attributes::parse_attributes;
use super::body::{find_content_length, receive_body};
use super::checksum::{self, Algorithm, BodyDigests};
use super::error::MapS3Error;
use super::list::{MAX_PAGE_SIZE, parse_page_size};
use super::tagging::parse_tags;
use super::xml_text::check_new_key;

/// A valid part number of an open upload, whose bucket has room for the part.
pub(super) struct PartTarget {
    part: IncomingPart,
    /// The checksum algorithm of the upload.
    pub(super) algorithm: Option<Algorithm>,
}

impl PartTarget {
    pub(super) async fn resolve(
        gateway: &Gateway,
        upload: UploadRef,
        number: i32,
        size: u64,
    ) -> S3Result<Self> {
        let number = parse_part_number(number)?;
        let objects = gateway.objects();
        let part = objects.start_part(upload, number).map_s3_error()?;
        let state = objects.get_upload(part.upload()).await.map_s3_error()?;
        let check = objects.check_quota(QuotaSubject::Part(part.upload(), number), size);
        check.await.map_s3_error()?;
        let algorithm = state.checksum_algorithm.as_deref().map(Algorithm::parse);
        Ok(Self {
            part,
            algorithm: algorithm.transpose()?,
        })
    }

    pub(super) async fn commit_part(
        self,
        gateway: &Gateway,
        content: Content,
        digests: BodyDigests,
    ) -> S3Result<()> {
        let BodyDigests { etag, checksum } = digests;
        gateway
            .objects()
            .commit_part(self.part, content, etag, checksum)
            .await
            .map_s3_error()
    }
}

pub(super) async fn create_upload(
    gateway: &Gateway,
    request: S3Request<dto::CreateMultipartUploadInput>,
) -> S3Result<dto::CreateMultipartUploadOutput> {
    let input = request.input;
    check_new_key(gateway, &input.bucket, &input.key).await?;
    let checksum_options = checksum::parse_upload_checksum(
        input.checksum_algorithm.as_ref().map(|name| name.as_str()),
        input.checksum_type.as_ref().map(|name| name.as_str()),
    )?;
    let upload = Upload {
        bucket: input.bucket,
        key: input.key,
        id: UniqueId::generate(),
        created_at: Timestamp::now(),
        attributes: ObjectAttributes {
            tags: parse_tags(&request.headers)?,
            ..parse_attributes(&request.headers, input.metadata)?
        },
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
    let body = request.input.body.take();
    let input = &request.input;
    let upload = parse_upload_ref(&input.bucket, &input.key, &input.upload_id)?;
    let size = find_content_length(&request.headers).unwrap_or(0);
    let target = PartTarget::resolve(gateway, upload, input.part_number, size).await?;
    let file_id = FileId::from_identity(&input.upload_id);
    let (content, digests) = receive_body(
        gateway,
        &request,
        body,
        ContentTarget::Part(file_id),
        target.algorithm,
    )
    .await?;
    let headers = checksum::build_checksum_headers(digests.checksum.as_ref())?;
    let output = dto::UploadPartOutput {
        e_tag: Some(dto::ETag::Strong(digests.etag.clone())),
        ..Default::default()
    };
    target.commit_part(gateway, content, digests).await?;
    Ok(S3Response::with_headers(output, headers))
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

pub(super) fn parse_upload_ref(bucket: &str, key: &str, upload_id: &str) -> S3Result<UploadRef> {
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
