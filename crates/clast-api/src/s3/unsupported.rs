//! Refuses requests for features that Clast lacks, so that none of them gets a false success.

use http::{HeaderMap, Uri};
use s3s::{S3Result, s3_error};

use super::error::ErrorDetails;
use super::guard::SIGNATURE_V2_PARAMETERS;
use super::header_parameters::is_header_parameter;
use crate::query::parse_parameters;

const UNSUPPORTED_HEADER_PREFIXES: [&str; 7] = [
    "x-amz-copy-source-server-side-encryption",
    "x-amz-grant-",
    "x-amz-object-lock-",
    "x-amz-rename-",
    "x-amz-server-side-encryption",
    "x-amz-website-redirect-location",
    "x-amz-write-offset-bytes",
];

pub(super) fn reject_unsupported_headers(headers: &HeaderMap) -> S3Result<()> {
    for (name, value) in headers.iter().filter(|(_, value)| !value.is_empty()) {
        let is_supported = match name.as_str() {
            "x-amz-acl" => value == "private" || value == "bucket-owner-full-control",
            "x-amz-bucket-object-lock-enabled" => value.as_bytes().eq_ignore_ascii_case(b"false"),
            name => !UNSUPPORTED_HEADER_PREFIXES
                .iter()
                .any(|prefix| name.starts_with(prefix)),
        };
        if !is_supported {
            return Err(s3_error!(
                NotImplemented,
                "the feature that {name} requests is not supported"
            )
            .with_field("Header", name));
        }
    }
    Ok(())
}

/// s3s ignores a range that `operation` does not define, so other bytes than intended would be stored.
pub(super) fn reject_write_ranges(operation: &str, headers: &HeaderMap) -> S3Result<()> {
    let name = match operation {
        "PutObject" | "UploadPart" => "content-range",
        "CopyObject" => "x-amz-copy-source-range",
        _ => return Ok(()),
    };
    if headers.get_all(name).iter().any(|value| !value.is_empty()) {
        return Err(
            s3_error!(NotImplemented, "{operation} does not support {name}")
                .with_field("Header", name),
        );
    }
    Ok(())
}

/// s3s ignores a subresource that it does not know. `PUT /bucket/key?annotation` would become a
/// PutObject, which permanently stores the annotation under that key.
pub(super) fn reject_unknown_parameters(operation: &str, uri: &Uri) -> S3Result<()> {
    let known_prefixes: &[&str] = match operation {
        "PutObject" | "CopyObject" | "CreateBucket" => &[],
        "GetObject" | "HeadObject" => &["partNumber", "response-", "versionId"],
        // A listing for a host outside `domains` would otherwise look like that of an empty bucket.
        "ListBuckets" => &[
            "bucket-region",
            "continuation-token",
            "max-buckets",
            "prefix",
        ],
        "ListObjects" => &["delimiter", "encoding-type", "marker", "max-keys", "prefix"],
        _ => return Ok(()),
    };
    for (name, _) in parse_parameters(uri) {
        let is_extension = name.starts_with("x-")
            || name.starts_with("X-")
            || is_header_parameter(&name)
            || SIGNATURE_V2_PARAMETERS.contains(&&*name);
        if !is_extension && !known_prefixes.iter().any(|prefix| name.starts_with(prefix)) {
            return Err(s3_error!(
                NotImplemented,
                "the query parameter {name:?} is not supported"
            ));
        }
    }
    Ok(())
}
