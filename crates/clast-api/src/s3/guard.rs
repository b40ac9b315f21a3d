//! Checks that run before s3s sees a request, for the cases that s3s 0.14 lets through.

use std::borrow::Cow;

use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::{HeaderMap, Method};
use s3s::{HttpRequest, S3Result, s3_error};

use super::get_header;
use crate::query::find_parameter;

const MAX_HEADER_SECTION_LENGTH: usize = 16 << 10;
/// One week, as on AWS.
const MAX_PRESIGNED_EXPIRY_SECONDS: u64 = 604_800;

pub(super) fn check_request(request: &HttpRequest) -> S3Result<()> {
    check_header_length(request.headers())?;
    reject_form_upload(request)?;
    reject_signature_v2(request)?;
    check_presigned_expiry(request)?;
    reject_unsigned_headers(request)
}

fn check_header_length(headers: &HeaderMap) -> S3Result<()> {
    let length: usize = headers
        .iter()
        .map(|(name, value)| name.as_str().len() + value.len())
        .sum();
    if length > MAX_HEADER_SECTION_LENGTH {
        return Err(s3_error!(
            RequestHeaderSectionTooLarge,
            "the headers take {length} bytes; the limit is {MAX_HEADER_SECTION_LENGTH}"
        ));
    }
    Ok(())
}

/// s3s buffers the whole file of a form in memory.
fn reject_form_upload(request: &HttpRequest) -> S3Result<()> {
    let is_form = request.method() == Method::POST
        && request.headers().get_all(CONTENT_TYPE).iter().any(|value| {
            value
                .as_bytes()
                .to_ascii_lowercase()
                .starts_with(b"multipart/form-data")
        });
    if is_form {
        return Err(s3_error!(
            NotImplemented,
            "POST form uploads are not supported; use a presigned PUT"
        ));
    }
    Ok(())
}

fn reject_signature_v2(request: &HttpRequest) -> S3Result<()> {
    let mut authorizations = request.headers().get_all(AUTHORIZATION).iter();
    if authorizations.any(|value| !value.as_bytes().starts_with(b"AWS4-HMAC-SHA256 "))
        || find_parameter(request.uri(), "Signature").is_some()
    {
        return Err(s3_error!(
            InvalidRequest,
            "only AWS4-HMAC-SHA256 signatures are supported (in boto3: signature_version=\"s3v4\")"
        ));
    }
    Ok(())
}

fn check_presigned_expiry(request: &HttpRequest) -> S3Result<()> {
    if let Some(expiry) = find_parameter(request.uri(), "X-Amz-Expires")
        && !expiry
            .parse()
            .is_ok_and(|seconds: u64| seconds <= MAX_PRESIGNED_EXPIRY_SECONDS)
    {
        return Err(s3_error!(
            AuthorizationQueryParametersError,
            "X-Amz-Expires is {expiry:?}; it must be at most {MAX_PRESIGNED_EXPIRY_SECONDS} seconds"
        ));
    }
    Ok(())
}

/// Whoever relays a request or holds a presigned URL could otherwise add `x-amz-*` headers.
fn reject_unsigned_headers(request: &HttpRequest) -> S3Result<()> {
    let Some(signed_headers) = find_signed_headers(request) else {
        return Ok(());
    };
    for name in request.headers().keys().map(|name| name.as_str()) {
        // The payload hash is part of the canonical request even when it is not listed.
        let must_be_signed = name.starts_with("x-amz-") && name != "x-amz-content-sha256";
        if must_be_signed && !signed_headers.split(';').any(|signed| signed == name) {
            return Err(s3_error!(
                AccessDenied,
                "the header {name} is present but not signed"
            ));
        }
    }
    Ok(())
}

/// Returns the list of signed headers that s3s will verify, or `None` for an anonymous request.
fn find_signed_headers(request: &HttpRequest) -> Option<Cow<'_, str>> {
    if find_parameter(request.uri(), "X-Amz-Signature").is_some() {
        return Some(find_parameter(request.uri(), "X-Amz-SignedHeaders").unwrap_or_default());
    }
    request.headers().get(AUTHORIZATION)?;
    let authorization = get_header(request.headers(), AUTHORIZATION).unwrap_or_default();
    let list = match authorization.split(',').collect::<Vec<_>>()[..] {
        [_credential, list, _signature] => list.trim_start().strip_prefix("SignedHeaders="),
        _ => None,
    };
    Some(list.unwrap_or_default().into())
}
