//! GetObjectAttributes.

use clast_gateway::Gateway;
use clast_metadata::Manifest;
use s3s::dto::ObjectAttributes;
use s3s::{HttpResponse, S3ErrorCode, S3Request, S3Response, S3Result, dto, s3_error};

use super::attributes::get_modification_time;
use super::checksum::{build_checksum_fields, get_object_checksum};
use super::conditions::{check_preconditions, is_not_modified};
use super::get::is_multipart;
use super::list::{MAX_PAGE_SIZE, parse_page_size};
use super::lookup::{check_version, require_manifest};

/// Marks a response for [`unquote_etag`].
#[derive(Clone)]
struct UnquotedEtag(String);

pub(super) async fn get_object_attributes(
    gateway: &Gateway,
    request: S3Request<dto::GetObjectAttributesInput>,
) -> S3Result<S3Response<dto::GetObjectAttributesOutput>> {
    let input = &request.input;
    check_version(input.version_id.as_deref())?;
    let manifest = require_manifest(gateway, &input.bucket, &input.key).await?;
    check_preconditions(&request.headers, &manifest)?;
    if is_not_modified(&request.headers, &manifest) {
        return Err(S3ErrorCode::NotModified.into());
    }
    let mut output = dto::GetObjectAttributesOutput {
        last_modified: Some(get_modification_time(manifest.created_at).into()),
        ..Default::default()
    };
    // s3s does not split the header's list.
    for name in input
        .object_attributes
        .iter()
        .flat_map(|list| list.as_str().split(','))
    {
        match name.trim() {
            ObjectAttributes::CHECKSUM => output.checksum = Some(describe_checksum(&manifest)),
            ObjectAttributes::ETAG => output.e_tag = Some(dto::ETag::Strong(manifest.etag.clone())),
            ObjectAttributes::OBJECT_PARTS => {
                output.object_parts =
                    is_multipart(&manifest).then_some(describe_parts(&manifest, input)?);
            }
            ObjectAttributes::OBJECT_SIZE => output.object_size = Some(manifest.size as i64),
            ObjectAttributes::STORAGE_CLASS => {
                output.storage_class =
                    Some(dto::StorageClass::from_static(dto::StorageClass::STANDARD));
            }
            other => {
                return Err(s3_error!(
                    InvalidArgument,
                    "x-amz-object-attributes has the unknown name {other:?}"
                ));
            }
        }
    }
    let mut response = S3Response::new(output);
    response
        .extensions
        .insert(UnquotedEtag(manifest.etag.clone()));
    Ok(response)
}

/// s3s quotes every ETag, but AWS sends that of this operation without quotes.
pub(super) fn unquote_etag(response: &mut HttpResponse) {
    if let Some(UnquotedEtag(etag)) = response.extensions_mut().remove()
        && let Some(document) = response.body().bytes()
    {
        let document = String::from_utf8_lossy(&document).replace(&format!("\"{etag}\""), &etag);
        *response.body_mut() = document.into();
    }
}

/// As on AWS, a composite checksum has no part count here.
fn describe_checksum(manifest: &Manifest) -> dto::Checksum {
    let mut checksum = get_object_checksum(manifest);
    let checksum_type = build_checksum_fields(&checksum).checksum_type;
    if let Some(suffix_index) = checksum.value.find('-') {
        checksum.value.truncate(suffix_index);
    }
    dto::Checksum {
        checksum_type,
        ..build_checksum_fields(&checksum)
    }
}

fn describe_parts(
    manifest: &Manifest,
    input: &dto::GetObjectAttributesInput,
) -> S3Result<dto::GetObjectAttributesParts> {
    let marker = input.part_number_marker.unwrap_or(0);
    let limit = parse_page_size("x-amz-max-parts", input.max_parts, MAX_PAGE_SIZE)?;
    let mut remaining_parts = (1..)
        .zip(&manifest.part_sizes)
        .filter(|&(number, _)| number > marker);
    let parts = Vec::from_iter(remaining_parts.by_ref().take(limit).map(|(number, &size)| {
        dto::ObjectPart {
            part_number: Some(number),
            size: Some(size as i64),
            ..Default::default()
        }
    }));
    Ok(dto::GetObjectAttributesParts {
        is_truncated: Some(remaining_parts.next().is_some()),
        max_parts: Some(limit as i32),
        next_part_number_marker: parts.last().and_then(|part| part.part_number),
        part_number_marker: Some(marker),
        parts: Some(parts),
        total_parts_count: Some(manifest.part_sizes.len() as i32),
    })
}
