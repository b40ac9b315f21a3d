//! Refuses requests for features that Clast lacks, so that none of them gets a false success.

use http::{HeaderMap, Method, Uri};
use s3s::{HttpRequest, S3Result, s3_error};

use super::addressing::Domains;
use super::body::find_content_length;
use super::error::ErrorDetails;
use super::guard::SIGNATURE_V2_PARAMETERS;
use super::header_parameters::is_header_parameter;
use crate::query::parse_parameters;

/// The `x-amz-*` headers that an operation implements, without that prefix.
const IMPLEMENTED_HEADERS: [&str; 18] = [
    "content-sha256",
    "copy-source",
    "copy-source-if-match",
    "copy-source-if-modified-since",
    "copy-source-if-none-match",
    "copy-source-if-unmodified-since",
    "copy-source-range",
    "date",
    "decoded-content-length",
    "max-parts",
    "metadata-directive",
    "mp-object-size",
    "object-attributes",
    "part-number-marker",
    "storage-class",
    "tagging",
    "tagging-directive",
    "trailer",
];
/// These describe the client or a proxy, or concern charges, deletions, annotations, restorations or
/// ACLs, which do not exist. No value of theirs could change a result.
const INERT_HEADERS: [&str; 13] = [
    "api-version",
    "bypass-governance-retention",
    "cf-id",
    "if-match-last-modified-time",
    "if-match-size",
    "mfa",
    "object-annotation-directive",
    "object-ownership",
    "optional-object-attributes",
    "request-payer",
    "security-token",
    "te",
    "user-agent",
];
const HEADER_PREFIXES: [&str; 3] = ["checksum-", "meta-", "sdk-"];
/// Exceeds the length of the 50 tags that S3 allows for a bucket.
const MAX_BUCKET_CONFIGURATION_LENGTH: usize = 128 << 10;

/// Fails if `headers` have an `x-amz-*` header that is not known to be implemented or inert.
pub(super) fn reject_unsupported_headers(headers: &HeaderMap) -> S3Result<()> {
    for (name, value) in headers.iter().filter(|(_, value)| !value.is_empty()) {
        let is_supported = match name.as_str().strip_prefix("x-amz-") {
            None => true,
            Some("acl") => value == "private" || value == "bucket-owner-full-control",
            Some("bucket-namespace") => value == "global",
            Some("bucket-object-lock-enabled") => value.as_bytes().eq_ignore_ascii_case(b"false"),
            Some(name) => {
                IMPLEMENTED_HEADERS.contains(&name)
                    || INERT_HEADERS.contains(&name)
                    || (HEADER_PREFIXES.iter()).any(|prefix| name.starts_with(prefix))
            }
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

/// s3s drops the tags in the body of a CreateBucket before any handler can see them.
pub(super) async fn reject_bucket_tags(
    request: &mut HttpRequest,
    domains: &Domains,
) -> S3Result<()> {
    let (headers, uri) = (request.headers(), request.uri());
    if request.method() != Method::PUT
        || !(find_content_length(headers))
            .is_some_and(|length| (1..=MAX_BUCKET_CONFIGURATION_LENGTH as u64).contains(&length))
        || !domains.split_address(headers, uri).1.is_empty()
    {
        return Ok(());
    }
    let read = (request.body_mut()).store_all_limited(MAX_BUCKET_CONFIGURATION_LENGTH);
    let document =
        (read.await).map_err(|error| s3_error!(IncompleteBody, "cannot read the body: {error}"))?;
    if String::from_utf8_lossy(&document).contains("<Tag>") {
        return Err(s3_error!(NotImplemented, "a bucket cannot have tags"));
    }
    Ok(())
}

/// Returns the subresources and query parameters that `operation` implements.
fn list_parameters(operation: &str) -> &'static [&'static str] {
    match operation {
        "AbortMultipartUpload" | "CompleteMultipartUpload" => &["uploadId"],
        "CreateMultipartUpload" => &["uploads"],
        "DeleteObject" => &["versionId"],
        "DeleteObjects" => &["delete"],
        "GetBucketLocation" => &["location"],
        "GetObject" | "HeadObject" => &[
            "partNumber",
            "response-cache-control",
            "response-content-disposition",
            "response-content-encoding",
            "response-content-language",
            "response-content-type",
            "response-expires",
            "versionId",
        ],
        "GetObjectAttributes" => &["attributes", "versionId"],
        "GetObjectTagging" => &["tagging", "versionId"],
        "ListBuckets" => &[
            "bucket-region",
            "continuation-token",
            "max-buckets",
            "prefix",
        ],
        "ListMultipartUploads" => &[
            "delimiter",
            "encoding-type",
            "key-marker",
            "max-uploads",
            "prefix",
            "upload-id-marker",
            "uploads",
        ],
        "ListObjects" => &["delimiter", "encoding-type", "marker", "max-keys", "prefix"],
        "ListObjectsV2" => &[
            "continuation-token",
            "delimiter",
            "encoding-type",
            "fetch-owner",
            "list-type",
            "max-keys",
            // `mc` offers this extension of MinIO to every server, and expects a plain listing from others.
            "metadata",
            "prefix",
            "start-after",
        ],
        "ListParts" => &["max-parts", "part-number-marker", "uploadId"],
        "UploadPart" | "UploadPartCopy" => &["partNumber", "uploadId"],
        _ => &[],
    }
}

/// Returns whether any request may have the query parameter `name`: a part of a signature, a header,
/// or a name that starts with `x-`, which S3 leaves to clients.
pub(crate) fn is_common_parameter(name: &str) -> bool {
    name.starts_with("x-")
        || name.starts_with("X-")
        || is_header_parameter(name)
        || SIGNATURE_V2_PARAMETERS.contains(&name)
}

/// s3s ignores a subresource that it does not know, and routes by the remaining ones.
/// `PUT /bucket/key?annotation` would become a PutObject, and `GET /bucket/key?part&uploadId` a ListParts.
pub(super) fn reject_unknown_parameters(operation: &str, uri: &Uri) -> S3Result<()> {
    let known_names = list_parameters(operation);
    for (name, _) in parse_parameters(uri) {
        let is_layout = operation == "GetObject" && name == "layout";
        if !known_names.contains(&&*name) && !is_layout && !is_common_parameter(&name) {
            return Err(s3_error!(
                NotImplemented,
                "the query parameter {name:?} is not supported"
            ));
        }
    }
    Ok(())
}
