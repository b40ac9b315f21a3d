//! Stores and verifies the bodies of PutObject and UploadPart, and limits the size of the others.

use std::sync::Arc;

use clast_gateway::Gateway;
use clast_stripes::write::{Content, ContentTarget};
use futures::TryStreamExt;
use http::HeaderMap;
use http::header::{CONTENT_ENCODING, CONTENT_LENGTH, TRANSFER_ENCODING};
use s3s::header::{X_AMZ_CONTENT_SHA256, X_AMZ_DECODED_CONTENT_LENGTH};
use s3s::{Body, S3ErrorCode, S3Request, S3Result, dto, s3_error};

use super::checksum::{Algorithm, BodyDigests, ChecksumVerifier};
use super::error::{MapS3Error, ToErrorCode};
use super::{MAX_XML_BODY_LENGTH, get_caller, get_header};
use crate::accounting::{limit_upload_rate, update_record};
use crate::request_body::BodyMonitor;

/// Returns the declared length of the body without aws-chunked framing.
pub(super) fn find_content_length(headers: &HeaderMap) -> Option<u64> {
    get_header(headers, X_AMZ_DECODED_CONTENT_LENGTH)
        .or_else(|| get_header(headers, CONTENT_LENGTH))
        .and_then(|length| length.parse().ok())
}

/// s3s enforces the same limit, but reports it as an internal error, which clients retry.
pub(super) fn check_xml_length(operation: &str, headers: &HeaderMap) -> S3Result<()> {
    match find_content_length(headers) {
        _ if matches!(operation, "PutObject" | "UploadPart") => Ok(()),
        Some(length) if length > MAX_XML_BODY_LENGTH as u64 => Err(s3_error!(
            MaxMessageLengthExceeded,
            "the XML body has {length} bytes; the limit is {MAX_XML_BODY_LENGTH}"
        )),
        None if operation == "CompleteMultipartUpload"
            && headers.contains_key(TRANSFER_ENCODING) =>
        {
            Err(s3_error!(
                MissingContentLength,
                "Content-Length is required"
            ))
        }
        _ => Ok(()),
    }
}

/// s3s decodes a body only if its payload hash says so. The framing of any other would be stored.
fn reject_undecoded_chunks(headers: &HeaderMap) -> S3Result<()> {
    let is_chunked = (headers.get_all(CONTENT_ENCODING).iter())
        .flat_map(|value| value.as_bytes().split(|&byte| byte == b','))
        .any(|coding| coding.trim_ascii().eq_ignore_ascii_case(b"aws-chunked"));
    let payload_hash = get_header(headers, X_AMZ_CONTENT_SHA256).unwrap_or_default();
    if is_chunked && !payload_hash.starts_with("STREAMING-") {
        return Err(s3_error!(
            InvalidArgument,
            "Content-Encoding aws-chunked needs a STREAMING- value in x-amz-content-sha256"
        ));
    }
    Ok(())
}

/// Stores `body` and verifies it. The content is not visible until the caller commits it.
///
/// `required_algorithm` is the checksum algorithm of the multipart upload, if it has one.
pub(super) async fn receive_body<T>(
    gateway: &Gateway,
    request: &S3Request<T>,
    body: Option<dto::StreamingBlob>,
    target: ContentTarget,
    required_algorithm: Option<Algorithm>,
) -> S3Result<(Content, BodyDigests)> {
    reject_undecoded_chunks(&request.headers)?;
    let size = find_content_length(&request.headers)
        .ok_or_else(|| s3_error!(MissingContentLength, "Content-Length is required"))?;
    let mut verifier = ChecksumVerifier::new(&request.headers, required_algorithm)?;
    verifier.ignore_presigned_placeholder(&request.uri);
    let monitor = request
        .extensions
        .get::<Arc<BodyMonitor>>()
        .cloned()
        .unwrap_or_default();
    let stream = limit_upload_rate(body.map_or_else(Body::empty, Body::from), size)
        .inspect_ok(move |_| monitor.reset_buffered_length())
        .map_err(|error| BodyError(error.to_string()));
    let (content, verifier) = gateway
        .objects()
        .write_content(stream, size, target, get_caller(request), verifier)
        .await
        .map_s3_error()?;
    let trailers = request
        .trailing_headers
        .as_ref()
        .and_then(|trailers| trailers.take());
    let digests = verifier.verify(content.md5, &trailers.unwrap_or_default())?;
    update_record(|record| record.set_written_bytes(size));
    Ok((content, digests))
}

/// Reads an XML body that has passed [`check_xml_length`].
pub(super) async fn receive_document(body: &mut Body) -> S3Result<bytes::Bytes> {
    let result = body.store_all_limited(MAX_XML_BODY_LENGTH).await;
    result
        .map_err(|error| BodyError(error.to_string()))
        .map_s3_error()
}

/// A failure of the request body stream.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct BodyError(String);

impl ToErrorCode for BodyError {
    /// The stream error types of s3s are private, so their messages identify them.
    fn to_error_code(&self) -> S3ErrorCode {
        if self.0.ends_with("Sha256Mismatch") {
            S3ErrorCode::Custom("XAmzContentSHA256Mismatch".into())
        } else if self.0.ends_with("SignatureMismatch") {
            S3ErrorCode::SignatureDoesNotMatch
        } else {
            S3ErrorCode::IncompleteBody
        }
    }
}
