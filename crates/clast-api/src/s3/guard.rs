//! Checks that run before s3s sees a request, for the cases that s3s 0.14 lets through.

use std::borrow::Cow;
use std::collections::HashSet;

use clast_planner::Timestamp;
use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::{HeaderMap, Method, Uri};
use s3s::header::X_AMZ_CONTENT_SHA256;
use s3s::{HttpRequest, S3Result, s3_error};

use super::addressing::Domains;
use super::error::ErrorDetails;
use super::get_header;
use super::header_parameters::{is_header_parameter, merge_header, parse_header_parameters};
use crate::query::{find_parameter, parse_parameters};

const MAX_HEADER_SECTION_LENGTH: usize = 16 << 10;
/// One week, as on AWS.
const MAX_PRESIGNED_EXPIRY_SECONDS: u64 = 604_800;
pub(super) const SIGNATURE_V2_PARAMETERS: [&str; 3] = ["AWSAccessKeyId", "Expires", "Signature"];
/// The parameters that hold the signature of a SigV2 and of a SigV4 URL.
pub(crate) const SIGNATURE_PARAMETERS: [&str; 2] = ["Signature", "X-Amz-Signature"];
const MAX_CLOCK_SKEW_SECONDS: u64 = clast_maintenance::clock::MAX_SIGNATURE_SKEW.as_secs();

/// Adds the headers that the query string carries to `request`, and checks the result.
pub(crate) fn prepare_request(request: &mut HttpRequest, domains: &Domains) -> S3Result<()> {
    let query_headers = parse_header_parameters(request.uri())?;
    for (name, value) in &query_headers {
        merge_header(request.headers_mut(), name, value)?;
    }
    check_header_length(request.headers())?;
    reject_form_upload(request)?;
    reject_signature_v2_header(request)?;
    if find_parameter(request.uri(), "Signature").is_some() {
        check_signature_v2_expiry(request)?;
        check_signature_v2_coverage(request, domains)?;
    }
    check_presigned_expiry(request)?;
    reject_unsigned_headers(request, &query_headers)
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
        )
        .with_field("MaxSizeAllowed", MAX_HEADER_SECTION_LENGTH));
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

/// s3s does not check the date of such a header, so a request could be replayed forever.
fn reject_signature_v2_header(request: &HttpRequest) -> S3Result<()> {
    let mut authorizations = request.headers().get_all(AUTHORIZATION).iter();
    if authorizations.any(|value| !value.as_bytes().starts_with(b"AWS4-HMAC-SHA256 ")) {
        return Err(s3_error!(
            InvalidRequest,
            "only AWS4-HMAC-SHA256 signatures are supported (in boto3: signature_version=\"s3v4\")"
        ));
    }
    Ok(())
}

fn check_signature_v2_expiry(request: &HttpRequest) -> S3Result<()> {
    let expiry = find_parameter(request.uri(), "Expires").unwrap_or_default();
    let latest = Timestamp::now().0 / 1000 + MAX_PRESIGNED_EXPIRY_SECONDS + MAX_CLOCK_SKEW_SECONDS;
    if !expiry.parse().is_ok_and(|time: u64| time <= latest) {
        return Err(s3_error!(
            AuthorizationQueryParametersError,
            "Expires is {expiry:?}; it must be within {MAX_PRESIGNED_EXPIRY_SECONDS} seconds"
        ));
    }
    Ok(())
}

/// A SigV2 URL, which is boto3's default, signs only some query parameters. Its holder must not be
/// able to select another operation or, for a listing, another prefix.
fn check_signature_v2_coverage(request: &HttpRequest, domains: &Domains) -> S3Result<()> {
    let create_error = |subject: &str| {
        s3_error!(
            InvalidRequest,
            "a SigV2 URL does not sign {subject}; use SigV4 (in boto3: signature_version=\"s3v4\")"
        )
    };
    let headers = request.headers();
    if domains.find_object(headers, request.uri()).is_none() {
        return Err(create_error(
            "the parameters of a request without an object key",
        ));
    }
    // s3s verifies a payload hash and decodes aws-chunked bodies only for SigV4.
    if get_header(headers, X_AMZ_CONTENT_SHA256).is_some_and(|hash| hash != "UNSIGNED-PAYLOAD") {
        return Err(create_error("the body that x-amz-content-sha256 describes"));
    }
    let mut names = HashSet::new();
    for (name, _) in parse_parameters(request.uri()) {
        let is_signed = SIGNATURE_V2_PARAMETERS.contains(&&*name)
            || matches!(&*name, "partNumber" | "uploadId" | "uploads" | "versionId")
            || name.starts_with("response-")
            || is_header_parameter(&name);
        // s3s leaves a repeated parameter or header out of the string to sign.
        if !is_signed || !names.insert(name.clone()) {
            return Err(create_error(&format!("the query parameter {name:?}")));
        }
    }
    for (name, value) in headers {
        let must_be_signed = is_header_parameter(name.as_str());
        if must_be_signed && (value.to_str().is_err() || headers.get_all(name).iter().count() > 1) {
            return Err(create_error(&format!(
                "a repeated or non-ASCII {name} header"
            )));
        }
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
/// `query_headers` are signed as part of the query string.
fn reject_unsigned_headers(request: &HttpRequest, query_headers: &HeaderMap) -> S3Result<()> {
    let Some(signed_headers) = find_signed_headers(request.headers(), request.uri()) else {
        return Ok(());
    };
    for name in request.headers().keys().map(|name| name.as_str()) {
        // The payload hash is part of the canonical request even when it is not listed.
        let must_be_signed = name.starts_with("x-amz-")
            && name != "x-amz-content-sha256"
            && !query_headers.contains_key(name);
        if must_be_signed && !signed_headers.split(';').any(|signed| signed == name) {
            return Err(
                s3_error!(AccessDenied, "the header {name} is present but not signed")
                    .with_field("HeadersNotSigned", name),
            );
        }
    }
    Ok(())
}

/// Returns the list of signed headers that s3s will verify, or `None` without SigV4.
pub(super) fn find_signed_headers<'a>(
    headers: &'a HeaderMap,
    uri: &'a Uri,
) -> Option<Cow<'a, str>> {
    if find_parameter(uri, "X-Amz-Signature").is_some() {
        return Some(find_parameter(uri, "X-Amz-SignedHeaders").unwrap_or_default());
    }
    headers.get(AUTHORIZATION)?;
    let authorization = get_header(headers, AUTHORIZATION).unwrap_or_default();
    let list = match authorization.split(',').collect::<Vec<_>>()[..] {
        [_credential, list, _signature] => list.trim_start().strip_prefix("SignedHeaders="),
        _ => None,
    };
    Some(list.unwrap_or_default().into())
}
