//! The headers and user metadata that are stored with an object and returned with it.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use clast_metadata::{Manifest, ObjectAttributes};
use clast_planner::Timestamp;
use clast_waveform::time_ranges::parse_metadata;
use http::header::{CONTENT_TYPE, ETAG, IntoHeaderName, LAST_MODIFIED};
use http::{HeaderMap, HeaderValue, Uri};
use s3s::header::X_AMZ_MISSING_META;
use s3s::{S3Result, dto, s3_error};

use super::error::{ErrorDetails, MapS3Error};
use crate::query::find_parameter;

pub(super) const STORED_HEADERS: [&str; 6] = [
    "cache-control",
    "content-disposition",
    "content-encoding",
    "content-language",
    "content-type",
    "expires",
];
const DEFAULT_CONTENT_TYPE: &str = "binary/octet-stream";
/// The limit of AWS on the names and values of user metadata together.
const MAX_USER_METADATA_LENGTH: usize = 2048;
/// Python's `http.client` refuses a response with more header fields.
const MAX_RESPONSE_FIELD_COUNT: usize = 99;
/// The server adds `Date`, `Vary` and the request ID.
const ADDED_FIELD_COUNT: usize = 3;
/// Leaves room for the other fields of a response, and for those that a proxy adds.
const MAX_USER_METADATA_COUNT: usize = 75;
/// The limit of AWS on the headers of a PUT. Node.js refuses a response with twice as much.
const MAX_STORED_HEADER_LENGTH: usize = 8 << 10;

pub(super) fn parse_attributes(
    headers: &HeaderMap,
    user_metadata: Option<dto::Metadata>,
) -> S3Result<ObjectAttributes> {
    reject_mixed_words(headers)?;
    let user_metadata: BTreeMap<_, _> = user_metadata.into_iter().flatten().collect();
    let length: usize = user_metadata
        .iter()
        .map(|(name, value)| name.len() + value.len())
        .sum();
    if length > MAX_USER_METADATA_LENGTH {
        return Err(s3_error!(
            MetadataTooLarge,
            "the user metadata takes {length} bytes; the limit is {MAX_USER_METADATA_LENGTH}"
        )
        .with_field("Size", length)
        .with_field("MaxSizeAllowed", MAX_USER_METADATA_LENGTH));
    }
    if user_metadata.len() > MAX_USER_METADATA_COUNT {
        return Err(s3_error!(
            MetadataTooLarge,
            "the user metadata has {} entries; the limit is {MAX_USER_METADATA_COUNT}",
            user_metadata.len()
        ));
    }
    let stored_headers = STORED_HEADERS.into_iter().filter_map(|name| {
        let value = super::get_header(headers, name)?;
        let value = if name == "content-encoding" {
            remove_transport_encoding(value)
        } else {
            value.to_owned()
        };
        (!value.is_empty()).then(|| (name.to_owned(), value))
    });
    let headers: BTreeMap<_, _> = stored_headers.collect();
    let length: usize = headers.values().map(String::len).sum();
    if length > MAX_STORED_HEADER_LENGTH {
        return Err(s3_error!(
            RequestHeaderSectionTooLarge,
            "the stored headers take {length} bytes; the limit is {MAX_STORED_HEADER_LENGTH}"
        ));
    }
    Ok(ObjectAttributes {
        headers,
        time_range: parse_metadata(&user_metadata).map_s3_error()?,
        user_metadata,
        ..Default::default()
    })
}

/// s3s decodes user metadata that starts and ends with an RFC 2047 word, and drops the plain words
/// between them.
fn reject_mixed_words(headers: &HeaderMap) -> S3Result<()> {
    let is_encoded = |word: &str| word.starts_with("=?") && word.ends_with("?=");
    for (name, value) in headers {
        if !name.as_str().starts_with("x-amz-meta-") {
            continue;
        }
        let value = String::from_utf8_lossy(value.as_bytes());
        let words = value.split_whitespace().map(is_encoded);
        let encoded_count = words.clone().filter(|&is_encoded| is_encoded).count();
        if is_encoded(value.trim()) && encoded_count > 0 && encoded_count < words.count() {
            return Err(s3_error!(
                InvalidArgument,
                "{name} has plain words between RFC 2047 words; encode the whole value"
            ));
        }
    }
    Ok(())
}

/// `aws-chunked` describes the request body, not the object.
fn remove_transport_encoding(content_encoding: &str) -> String {
    let codings: Vec<_> = content_encoding
        .split(',')
        .filter(|coding| coding.trim() != "aws-chunked")
        .collect();
    codings.join(",").trim().to_owned()
}

/// Returns the time of an object in whole seconds, the resolution of HTTP dates, so that listings,
/// `Last-Modified` and conditional requests agree.
pub(super) fn get_modification_time(created_at: Timestamp) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_secs(created_at.0 / 1000)
}

/// Returns the validators and stored headers of an object, with the `response-*` overrides of `uri`.
pub(super) fn build_object_headers(manifest: &Manifest, uri: &Uri) -> S3Result<HeaderMap> {
    let mut headers = HeaderMap::new();
    let modification_time = get_modification_time(manifest.created_at);
    insert_header(&mut headers, ETAG, &format!("\"{}\"", manifest.etag))?;
    insert_header(
        &mut headers,
        LAST_MODIFIED,
        &httpdate::fmt_http_date(modification_time),
    )?;
    insert_header(&mut headers, CONTENT_TYPE, DEFAULT_CONTENT_TYPE)?;
    for name in STORED_HEADERS {
        let requested = find_parameter(uri, &format!("response-{name}"));
        let stored = manifest.attributes.headers.get(name).map(String::as_str);
        if let Some(value) = requested.as_deref().or(stored) {
            insert_header(&mut headers, name, value)?;
        }
    }
    Ok(headers)
}

/// Returns the user metadata for a response with `headers`.
///
/// An object of format 2 can have more entries than clients accept. `x-amz-missing-meta` then
/// counts the omitted ones.
pub(super) fn select_user_metadata(manifest: &Manifest, headers: &mut HeaderMap) -> dto::Metadata {
    let entries = &manifest.attributes.user_metadata;
    let mut count = entries.len();
    if headers.len() + ADDED_FIELD_COUNT + count > MAX_RESPONSE_FIELD_COUNT {
        count = count.min(MAX_USER_METADATA_COUNT);
        headers.insert(X_AMZ_MISSING_META, (entries.len() - count).into());
    }
    entries.clone().into_iter().take(count).collect()
}

pub(super) fn insert_header(
    headers: &mut HeaderMap,
    name: impl IntoHeaderName,
    value: &str,
) -> S3Result<()> {
    let value = HeaderValue::from_bytes(value.as_bytes())
        .map_err(|_| s3_error!(InvalidArgument, "{value:?} is not a valid header value"))?;
    headers.insert(name, value);
    Ok(())
}
