//! ListObjects in both versions, and ListMultipartUploads.

use std::time::SystemTime;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use clast_gateway::Gateway;
use clast_metadata::{ListRequest, ObjectSummary, Upload};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use s3s::{S3Result, dto, s3_error};

use super::attributes::get_modification_time;
use super::error::MapS3Error;
use super::xml_text::restore_marker;

pub(super) const MAX_PAGE_SIZE: usize = 1000;
/// Objects belong to the archive, and a public listing must not reveal access keys.
const OWNER_NAME: &str = "clast";
const ENCODED_CHARACTERS: &AsciiSet = &NON_ALPHANUMERIC
    .remove(b'/')
    .remove(b'-')
    .remove(b'_')
    .remove(b'.');

/// Returns the value of the query parameter `name`, capped at `max_page_size`.
pub(super) fn parse_page_size(
    name: &str,
    value: Option<i32>,
    max_page_size: usize,
) -> S3Result<usize> {
    let Some(value) = value else {
        return Ok(max_page_size);
    };
    let page_size = usize::try_from(value).map_err(|_| {
        s3_error!(
            InvalidArgument,
            "{name} is {value}; it must not be negative"
        )
    })?;
    Ok(page_size.min(max_page_size))
}

pub(super) async fn list_objects_v2(
    gateway: &Gateway,
    input: dto::ListObjectsV2Input,
) -> S3Result<dto::ListObjectsV2Output> {
    let encoding = KeyEncoding::parse(input.encoding_type.as_ref())?;
    let start_after = match input.continuation_token.as_deref() {
        None | Some("") => encoding.decode_marker(input.start_after.clone()),
        Some(token) => Some(decode_token(token)?),
    };
    let limit = parse_page_size("max-keys", input.max_keys, MAX_PAGE_SIZE)?;
    let request = build_request(
        input.bucket,
        input.prefix,
        input.delimiter,
        start_after,
        limit,
    );
    let listing = gateway
        .objects()
        .list_objects(&request)
        .await
        .map_s3_error()?;
    Ok(dto::ListObjectsV2Output {
        name: Some(request.bucket),
        prefix: Some(encoding.encode(request.prefix)),
        delimiter: request.delimiter.map(|text| encoding.encode(text)),
        start_after: input.start_after.map(|key| encoding.encode(key)),
        max_keys: Some(limit as i32),
        key_count: Some((listing.items.len() + listing.common_prefixes.len()) as i32),
        continuation_token: input.continuation_token,
        is_truncated: Some(listing.next_marker.is_some()),
        next_continuation_token: listing
            .next_marker
            .map(|key| BASE64_URL_SAFE_NO_PAD.encode(key)),
        contents: Some(encoding.encode_objects(listing.items, input.fetch_owner == Some(true))),
        common_prefixes: Some(encoding.encode_prefixes(listing.common_prefixes)),
        encoding_type: input.encoding_type,
        request_charged: None,
    })
}

pub(super) async fn list_objects(
    gateway: &Gateway,
    input: dto::ListObjectsInput,
) -> S3Result<dto::ListObjectsOutput> {
    let encoding = KeyEncoding::parse(input.encoding_type.as_ref())?;
    let limit = parse_page_size("max-keys", input.max_keys, MAX_PAGE_SIZE)?;
    let request = build_request(
        input.bucket,
        input.prefix,
        input.delimiter,
        encoding.decode_marker(input.marker),
        limit,
    );
    let listing = gateway
        .objects()
        .list_objects(&request)
        .await
        .map_s3_error()?;
    Ok(dto::ListObjectsOutput {
        name: Some(request.bucket),
        prefix: Some(encoding.encode(request.prefix)),
        delimiter: request.delimiter.map(|text| encoding.encode(text)),
        marker: Some(encoding.encode(request.start_after.unwrap_or_default())),
        max_keys: Some(limit as i32),
        is_truncated: Some(listing.next_marker.is_some()),
        next_marker: listing.next_marker.map(|key| encoding.encode(key)),
        contents: Some(encoding.encode_objects(listing.items, true)),
        common_prefixes: Some(encoding.encode_prefixes(listing.common_prefixes)),
        encoding_type: input.encoding_type,
        request_charged: None,
    })
}

pub(super) async fn list_uploads(
    gateway: &Gateway,
    input: dto::ListMultipartUploadsInput,
) -> S3Result<dto::ListMultipartUploadsOutput> {
    let encoding = KeyEncoding::parse(input.encoding_type.as_ref())?;
    let limit = parse_page_size("max-uploads", input.max_uploads, MAX_PAGE_SIZE)?;
    let id_marker = match input.upload_id_marker.as_deref() {
        None | Some("") => None,
        Some(id) => Some(id.parse().map_err(|_| {
            s3_error!(
                InvalidArgument,
                "upload-id-marker {id:?} is not an upload ID"
            )
        })?),
    };
    let request = build_request(
        input.bucket,
        input.prefix,
        input.delimiter,
        encoding.decode_marker(input.key_marker),
        limit,
    );
    let listing = gateway
        .objects()
        .list_uploads(&request, id_marker)
        .await
        .map_s3_error()?;
    let last_upload = listing
        .items
        .last()
        .filter(|upload| listing.next_marker.as_ref() == Some(&upload.key));
    Ok(dto::ListMultipartUploadsOutput {
        bucket: Some(request.bucket),
        prefix: Some(encoding.encode(request.prefix)),
        delimiter: request.delimiter.map(|text| encoding.encode(text)),
        key_marker: request.start_after.map(|key| encoding.encode(key)),
        upload_id_marker: input.upload_id_marker,
        max_uploads: Some(limit as i32),
        is_truncated: Some(listing.next_marker.is_some()),
        next_upload_id_marker: last_upload.map(|upload| upload.id.to_string()),
        next_key_marker: listing.next_marker.map(|key| encoding.encode(key)),
        uploads: Some(encoding.encode_uploads(listing.items)),
        common_prefixes: Some(encoding.encode_prefixes(listing.common_prefixes)),
        encoding_type: input.encoding_type,
        request_charged: None,
    })
}

fn build_request(
    bucket: String,
    prefix: Option<String>,
    delimiter: Option<String>,
    start_after: Option<String>,
    limit: usize,
) -> ListRequest {
    ListRequest {
        bucket,
        prefix: prefix.unwrap_or_default(),
        delimiter: delimiter.filter(|delimiter| !delimiter.is_empty()),
        start_after: start_after.filter(|key| !key.is_empty()),
        limit,
    }
}

fn decode_token(token: &str) -> S3Result<String> {
    let bytes = BASE64_URL_SAFE_NO_PAD.decode(token).ok();
    let key = bytes.and_then(|bytes| String::from_utf8(bytes).ok());
    key.ok_or_else(|| s3_error!(InvalidArgument, "continuation-token {token:?} is not valid"))
}

/// The encoding of keys in a listing. XML 1.0 cannot carry every character that a key may have.
#[derive(Clone, Copy)]
enum KeyEncoding {
    Plain,
    Url,
}

impl KeyEncoding {
    fn parse(encoding_type: Option<&dto::EncodingType>) -> S3Result<Self> {
        match encoding_type.map(dto::EncodingType::as_str) {
            None => Ok(Self::Plain),
            Some(dto::EncodingType::URL) => Ok(Self::Url),
            Some(other) => Err(s3_error!(
                InvalidArgument,
                "encoding-type is {other:?}; only \"url\" is supported"
            )),
        }
    }

    fn encode(self, key: String) -> String {
        match self {
            Self::Plain => key,
            Self::Url => utf8_percent_encode(&key, ENCODED_CHARACTERS).to_string(),
        }
    }

    fn decode_marker(self, marker: Option<String>) -> Option<String> {
        match self {
            Self::Plain => marker.as_deref().map(restore_marker),
            Self::Url => marker,
        }
    }

    fn encode_objects(self, objects: Vec<ObjectSummary>, includes_owner: bool) -> Vec<dto::Object> {
        let encode_object = |object: ObjectSummary| dto::Object {
            key: Some(self.encode(object.key)),
            size: Some(object.size as i64),
            e_tag: Some(dto::ETag::Strong(object.etag)),
            last_modified: Some(get_modification_time(object.created_at).into()),
            owner: includes_owner.then(|| dto::Owner {
                id: Some(OWNER_NAME.to_owned()),
                display_name: Some(OWNER_NAME.to_owned()),
            }),
            storage_class: Some(dto::ObjectStorageClass::from_static(
                dto::ObjectStorageClass::STANDARD,
            )),
            ..Default::default()
        };
        objects.into_iter().map(encode_object).collect()
    }

    fn encode_uploads(self, uploads: Vec<Upload>) -> Vec<dto::MultipartUpload> {
        let encode_upload = |upload: Upload| dto::MultipartUpload {
            key: Some(self.encode(upload.key)),
            upload_id: Some(upload.id.to_string()),
            initiated: Some(SystemTime::from(upload.created_at).into()),
            checksum_algorithm: upload.checksum_algorithm.map(Into::into),
            checksum_type: upload.checksum_type.map(Into::into),
            ..Default::default()
        };
        uploads.into_iter().map(encode_upload).collect()
    }

    fn encode_prefixes(self, prefixes: Vec<String>) -> Vec<dto::CommonPrefix> {
        let encode_prefix = |prefix| dto::CommonPrefix {
            prefix: Some(self.encode(prefix)),
        };
        prefixes.into_iter().map(encode_prefix).collect()
    }
}
