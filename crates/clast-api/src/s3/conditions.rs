//! Conditional requests, evaluated in the order of RFC 9110, section 13.2.2.

use std::sync::Arc;
use std::time::SystemTime;

use clast_gateway::Gateway;
use clast_metadata::Manifest;
use clast_objects::{Committed, ObjectError};
use http::header::{IF_MATCH, IF_MODIFIED_SINCE, IF_NONE_MATCH, IF_RANGE, IF_UNMODIFIED_SINCE};
use http::{HeaderMap, HeaderName};
use s3s::{S3Error, S3Result, s3_error};

use super::attributes::get_modification_time;
use super::error::{ErrorDetails, MapS3Error};
use super::get_header;
use super::lookup::require_manifest;
use super::xml_text::check_new_key;

/// Fails with 412 unless `If-Match` or, in its absence, `If-Unmodified-Since` holds.
pub(super) fn check_preconditions(headers: &HeaderMap, manifest: &Manifest) -> S3Result<()> {
    if let Some(list) = get_header(headers, IF_MATCH) {
        if !split_etags(list).any(|etag| matches_etag(etag, manifest)) {
            return Err(create_precondition_error("If-Match"));
        }
    } else if parse_date(headers, IF_UNMODIFIED_SINCE)
        .is_some_and(|date| get_modification_time(manifest.created_at) > date)
    {
        return Err(create_precondition_error("If-Unmodified-Since"));
    }
    Ok(())
}

/// Returns whether `If-None-Match` or, in its absence, `If-Modified-Since` asks for a 304.
pub(super) fn is_not_modified(headers: &HeaderMap, manifest: &Manifest) -> bool {
    match get_header(headers, IF_NONE_MATCH) {
        Some(list) => {
            split_etags(list).any(|etag| matches_etag(etag.trim_start_matches("W/"), manifest))
        }
        None => parse_date(headers, IF_MODIFIED_SINCE)
            .is_some_and(|date| get_modification_time(manifest.created_at) <= date),
    }
}

/// Fails with 412 unless the `x-amz-copy-source-if-*` conditions hold for `source`.
pub(super) fn check_source_preconditions(headers: &HeaderMap, source: &Manifest) -> S3Result<()> {
    let names = [
        IF_MATCH,
        IF_UNMODIFIED_SINCE,
        IF_NONE_MATCH,
        IF_MODIFIED_SINCE,
    ];
    let conditions = HeaderMap::from_iter(names.into_iter().filter_map(|name| {
        let value = headers.get(format!("x-amz-copy-source-{name}"))?;
        Some((name, value.clone()))
    }));
    if check_preconditions(&conditions, source).is_err() || is_not_modified(&conditions, source) {
        return Err(s3_error!(
            PreconditionFailed,
            "an x-amz-copy-source-if condition does not hold"
        ));
    }
    Ok(())
}

/// Returns whether `If-Range` is absent or identifies this object.
pub(super) fn is_range_applicable(headers: &HeaderMap, manifest: &Manifest) -> bool {
    get_header(headers, IF_RANGE).is_none_or(|validator| {
        matches_etag(validator, manifest)
            || parse_date(headers, IF_RANGE) == Some(get_modification_time(manifest.created_at))
    })
}

/// Checks the conditions of a write that can be decided before it. Objects are immutable, so an
/// `If-Match` that holds now still holds at the commit.
pub(super) async fn check_write_preconditions(
    gateway: &Gateway,
    headers: &HeaderMap,
    bucket: &str,
    key: &str,
) -> S3Result<()> {
    if headers.get(IF_NONE_MATCH).is_some_and(|value| value != "*") {
        return Err(s3_error!(
            NotImplemented,
            "a write supports only If-None-Match: *"
        ));
    }
    if headers.contains_key(IF_MATCH) {
        let manifest = require_manifest(gateway, bucket, key).await?;
        check_preconditions(headers, &manifest)?;
    }
    check_new_key(gateway, bucket, key).await
}

/// Applies `If-None-Match: *` to the result of the atomic insert, and returns the stored manifest.
pub(super) fn check_commit(
    headers: &HeaderMap,
    result: Result<Committed, ObjectError>,
) -> S3Result<Arc<Manifest>> {
    let committed = check_conflict(headers, result)?;
    if !committed.created && requires_absent_key(headers) {
        return Err(create_precondition_error("If-None-Match"));
    }
    Ok(committed.manifest)
}

/// Converts the error of a write. With `If-None-Match: *`, a conflict is a failed precondition.
pub(super) fn check_conflict<T>(
    headers: &HeaderMap,
    result: Result<T, ObjectError>,
) -> S3Result<T> {
    match result {
        Err(ObjectError::Conflict | ObjectError::TimeRangeConflict)
            if requires_absent_key(headers) =>
        {
            Err(create_precondition_error("If-None-Match"))
        }
        result => result.map_s3_error(),
    }
}

pub(super) fn requires_absent_key(headers: &HeaderMap) -> bool {
    headers.contains_key(IF_NONE_MATCH)
}

fn split_etags(list: &str) -> impl Iterator<Item = &str> {
    list.split(',').map(str::trim)
}

/// S3 also accepts an entity tag without its quotes.
fn matches_etag(etag: &str, manifest: &Manifest) -> bool {
    etag == "*" || etag.trim_matches('"') == manifest.etag
}

fn parse_date(headers: &HeaderMap, name: HeaderName) -> Option<SystemTime> {
    httpdate::parse_http_date(get_header(headers, name)?).ok()
}

fn create_precondition_error(header: &str) -> S3Error {
    s3_error!(
        PreconditionFailed,
        "the condition in the header {header} does not hold"
    )
    .with_field("Condition", header)
}
