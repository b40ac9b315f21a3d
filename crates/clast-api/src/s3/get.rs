//! GetObject and HeadObject.

use std::ops::Range;
use std::time::Instant;

use clast_client::encode_path;
use clast_gateway::Gateway;
use clast_metadata::{CorrectionStatus, Manifest};
use clast_stripes::read::RangeEnd;
use futures::TryStreamExt;
use http::header::{ACCEPT_RANGES, CONTENT_LENGTH, CONTENT_RANGE};
use http::{HeaderMap, StatusCode};
use s3s::header::{X_AMZ_CHECKSUM_MODE, X_AMZ_MP_PARTS_COUNT};
use s3s::{S3Error, S3ErrorCode, S3Request, S3Response, S3Result, dto, s3_error};

use super::attributes::{build_object_headers, insert_header, select_user_metadata};
use super::byte_range::parse_byte_range;
use super::checksum::insert_object_checksum;
use super::conditions::{check_preconditions, is_not_modified, is_range_applicable};
use super::error::{ErrorDetails, MapS3Error, create_custom_error};
use super::lookup::{check_version, require_manifest_and_status};
use super::tagging::insert_tag_headers;
use super::{get_caller, get_header};
use crate::accounting::update_record;
use crate::query::find_parameter;

pub(super) async fn get_object(
    gateway: &Gateway,
    request: S3Request<dto::GetObjectInput>,
) -> S3Result<S3Response<dto::GetObjectOutput>> {
    let input = &request.input;
    let start_time = Instant::now();
    let (manifest, status) =
        require_manifest_and_status(gateway, &input.bucket, &input.key).await?;
    (gateway.reader().metrics().manifest_latencies).observe(start_time.elapsed().as_secs_f64());
    let (range, mut headers) = prepare_response(&request, &manifest, &status, input.part_number)?;
    let metadata = Some(select_user_metadata(&manifest, &mut headers));

    let range_end = match parse_byte_range(&request.headers) {
        Some(dto::Range::Int { last: None, .. }) => RangeEnd::Open,
        _ => RangeEnd::Closed,
    };
    // This waits for the first chunk, so an unreadable object gets a 503 and not a broken body.
    let stream = gateway
        .reader()
        .open_download(
            manifest.stripes.clone(),
            range,
            range_end,
            get_caller(&request),
        )
        .await
        .map_s3_error()?;
    update_record(|record| record.mark_file_data());
    let stream = stream.inspect_err(move |error| {
        tracing::warn!(manifest.bucket, manifest.key, %error, "aborting a response");
    });
    let output = dto::GetObjectOutput {
        body: Some(dto::StreamingBlob::wrap(stream)),
        metadata,
        ..Default::default()
    };
    Ok(S3Response::with_headers(output, headers))
}

pub(super) async fn head_object(
    gateway: &Gateway,
    request: S3Request<dto::HeadObjectInput>,
) -> S3Result<S3Response<dto::HeadObjectOutput>> {
    let input = &request.input;
    let (manifest, status) =
        require_manifest_and_status(gateway, &input.bucket, &input.key).await?;
    let (_, mut headers) = prepare_response(&request, &manifest, &status, input.part_number)?;
    let output = dto::HeadObjectOutput {
        metadata: Some(select_user_metadata(&manifest, &mut headers)),
        ..Default::default()
    };
    Ok(S3Response::with_headers(output, headers))
}

pub(super) fn is_multipart(manifest: &Manifest) -> bool {
    manifest.etag.contains('-')
}

/// Evaluates the conditions of `request`, and returns the selected bytes and the response headers.
fn prepare_response<T>(
    request: &S3Request<T>,
    manifest: &Manifest,
    status: &CorrectionStatus,
    part_number: Option<i32>,
) -> S3Result<(Range<u64>, HeaderMap)> {
    check_version(find_parameter(&request.uri, "versionId").as_deref())?;
    check_preconditions(&request.headers, manifest)?;
    let mut headers = build_object_headers(manifest, &request.uri)?;
    insert_correction_headers(&mut headers, status)?;
    if is_not_modified(&request.headers, manifest) {
        let mut error = S3Error::new(S3ErrorCode::NotModified);
        error.set_headers(headers);
        return Err(error);
    }

    let range = parse_byte_range(&request.headers)
        .filter(|_| is_range_applicable(&request.headers, manifest));
    let selection = select_bytes(manifest, range, part_number)?;
    if let Some(range) = &selection {
        let content_range = format!("bytes {}-{}/{}", range.start, range.end - 1, manifest.size);
        insert_header(&mut headers, CONTENT_RANGE, &content_range)?;
    } else if get_header(&request.headers, X_AMZ_CHECKSUM_MODE) == Some("ENABLED") {
        insert_object_checksum(&mut headers, manifest)?;
    }
    if part_number.is_some() && is_multipart(manifest) {
        headers.insert(X_AMZ_MP_PARTS_COUNT, manifest.part_sizes.len().into());
    }
    insert_tag_headers(&mut headers, &manifest.attributes.tags, &request.headers)?;
    let range = selection.unwrap_or(0..manifest.size);
    headers.insert(CONTENT_LENGTH, (range.end - range.start).into());
    insert_header(&mut headers, ACCEPT_RANGES, "bytes")?;
    Ok((range, headers))
}

fn insert_correction_headers(headers: &mut HeaderMap, status: &CorrectionStatus) -> S3Result<()> {
    if status.is_excluded {
        insert_header(headers, "x-clast-excluded", "true")?;
    }
    match &status.successor {
        Some(key) => insert_header(headers, "x-clast-superseded-by", &encode_path(key)),
        None => Ok(()),
    }
}

/// Returns the nonempty range of a partial response, or `None` for the whole object.
fn select_bytes(
    manifest: &Manifest,
    range: Option<dto::Range>,
    part_number: Option<i32>,
) -> S3Result<Option<Range<u64>>> {
    let size = manifest.size;
    let selection = match (range, part_number) {
        (None, None) => return Ok(None),
        (Some(range), None) => range.check(size).ok(),
        (None, Some(part_number)) => find_part_range(&manifest.part_sizes, part_number),
        (Some(_), Some(_)) => {
            return Err(s3_error!(
                InvalidRequest,
                "Range and partNumber cannot be combined"
            ));
        }
    };
    match selection {
        Some(range) if !range.is_empty() => Ok(Some(range)),
        Some(_) if size == 0 => Ok(None),
        _ => Err(describe_empty_selection(manifest, part_number)),
    }
}

fn describe_empty_selection(manifest: &Manifest, part_number: Option<i32>) -> S3Error {
    let (size, part_count) = (manifest.size, manifest.part_sizes.len());
    let error = match part_number {
        None => s3_error!(
            InvalidRange,
            "Range selects none of the object's {size} bytes"
        )
        .with_field("ActualObjectSize", size),
        Some(number) => create_custom_error(
            "InvalidPartNumber",
            StatusCode::RANGE_NOT_SATISFIABLE,
            format!("partNumber {number} selects no bytes of the object's {part_count} parts"),
        )
        .with_field("PartNumberRequested", number)
        .with_field("ActualPartCount", part_count),
    };
    let content_range = format!("bytes */{size}").try_into();
    error.with_header(CONTENT_RANGE, content_range.expect("the value is ASCII"))
}

fn find_part_range(part_sizes: &[u64], part_number: i32) -> Option<Range<u64>> {
    let (size, earlier_sizes) = part_sizes
        .get(..usize::try_from(part_number).ok()?)?
        .split_last()?;
    let start: u64 = earlier_sizes.iter().sum();
    Some(start..start + size)
}
