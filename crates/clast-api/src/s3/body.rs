//! Limits request bodies, and stores and verifies those of PutObject and UploadPart.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use clast_gateway::Gateway;
use clast_gateway::write::Content;
use futures::{StreamExt, TryStreamExt};
use http::HeaderMap;
use http::header::CONTENT_LENGTH;
use http_body::Frame;
use http_body_util::StreamBody;
use s3s::header::X_AMZ_DECODED_CONTENT_LENGTH;
use s3s::{Body, HttpRequest, S3ErrorCode, S3Request, S3Result, StdError, dto, s3_error};

use super::checksum::{Algorithm, BodyDigests, ChecksumVerifier};
use super::error::{MapS3Error, ToErrorCode};
use super::{MAX_XML_BODY_LENGTH, get_access_key, get_header};

/// s3s holds each aws-chunked chunk in memory until it is complete. SDKs send 64 KiB to 1 MiB.
const MAX_AWS_CHUNK_LENGTH: usize = 16 << 20;
/// Allows for chunk headers and for the start of the next chunk in the same read.
const MAX_BUFFERED_LENGTH: usize = MAX_AWS_CHUNK_LENGTH + (1 << 20);

/// The number of bytes that have entered the aws-chunked decoder since its last output.
#[derive(Clone, Default)]
struct BufferedLength(Arc<AtomicUsize>);

/// Makes an aws-chunked body fail once the decoder holds too much of it. Counting around the
/// decoder needs no second parser that could disagree with the first.
pub(super) fn limit_buffering(mut request: HttpRequest) -> HttpRequest {
    // s3s refuses an aws-chunked body without this header.
    if !request.headers().contains_key(X_AMZ_DECODED_CONTENT_LENGTH) {
        return request;
    }
    let buffered_length = BufferedLength::default();
    request.extensions_mut().insert(buffered_length.clone());
    let count_frame = move |result: Result<Bytes, StdError>| -> Result<_, StdError> {
        let bytes = result?;
        let length = bytes.len() + size_of::<Bytes>();
        if buffered_length.0.fetch_add(length, Ordering::Relaxed) + length > MAX_BUFFERED_LENGTH {
            return Err(
                format!("an aws-chunked chunk exceeds {MAX_AWS_CHUNK_LENGTH} bytes").into(),
            );
        }
        Ok(Frame::data(bytes))
    };
    request.map(|body| Body::http_body(StreamBody::new(body.map(count_frame))))
}

/// Returns the declared length of the body without aws-chunked framing.
fn find_content_length(headers: &HeaderMap) -> Option<u64> {
    get_header(headers, X_AMZ_DECODED_CONTENT_LENGTH)
        .or_else(|| get_header(headers, CONTENT_LENGTH))
        .and_then(|length| length.parse().ok())
}

/// s3s enforces the same limit, but reports it as an internal error, which clients retry.
pub(super) fn check_xml_length(operation: &str, headers: &HeaderMap) -> S3Result<()> {
    if !matches!(operation, "PutObject" | "UploadPart")
        && let Some(length) = find_content_length(headers)
        && length > MAX_XML_BODY_LENGTH as u64
    {
        return Err(s3_error!(
            MaxMessageLengthExceeded,
            "the XML body has {length} bytes; the limit is {MAX_XML_BODY_LENGTH}"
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
    required_algorithm: Option<Algorithm>,
) -> S3Result<(Content, BodyDigests)> {
    let size = find_content_length(&request.headers)
        .ok_or_else(|| s3_error!(MissingContentLength, "Content-Length is required"))?;
    let verifier = ChecksumVerifier::new(&request.headers, required_algorithm)?;
    let buffered_length = request
        .extensions
        .get::<BufferedLength>()
        .cloned()
        .unwrap_or_default();
    let stream = body
        .map_or_else(Body::empty, Body::from)
        .inspect_ok(move |_| buffered_length.0.store(0, Ordering::Relaxed))
        .map_err(|error| BodyError(error.to_string()));
    let (content, verifier) = gateway
        .objects()
        .write_content(stream, size, get_access_key(request), verifier)
        .await
        .map_s3_error()?;
    let trailers = request
        .trailing_headers
        .as_ref()
        .and_then(|trailers| trailers.take());
    let digests = verifier.verify(&trailers.unwrap_or_default())?;
    Ok((content, digests))
}

/// A failure of the request body stream.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct BodyError(String);

impl ToErrorCode for BodyError {
    /// The stream error types of s3s are private, so their messages identify them.
    fn to_error_code(&self) -> S3ErrorCode {
        if self.0.ends_with("Sha256Mismatch") {
            S3ErrorCode::BadDigest
        } else if self.0.ends_with("SignatureMismatch") {
            S3ErrorCode::SignatureDoesNotMatch
        } else if self.0.contains("aws-chunked chunk exceeds") {
            S3ErrorCode::EntityTooLarge
        } else {
            S3ErrorCode::IncompleteBody
        }
    }
}
