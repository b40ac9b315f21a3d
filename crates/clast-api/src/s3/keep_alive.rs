//! Keeps a client waiting for an operation that may take minutes.
//!
//! As on AWS, the response then starts with status 200 and whitespace, and ends with the document
//! of the result or of the error.

use std::time::Duration;

use bytes::Bytes;
use clast_common::task::start_task;
use futures::{StreamExt, stream};
use http::HeaderValue;
use http::header::CONTENT_TYPE;
use http_body::Frame;
use http_body_util::{BodyExt, StreamBody};
use s3s::{Body, HttpResponse, StdError};
use tokio::time::timeout;

use crate::accounting::share_record;

/// Below the usual read timeouts of clients, which are 15 s or more.
const KEEP_ALIVE_DELAY: Duration = Duration::from_secs(12);
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(2);
const XML_DECLARATION: &[u8] = br#"<?xml version="1.0" encoding="UTF-8"?>"#;
const ERROR_END_TAG: &[u8] = b"</Error>";
/// minio-go, and so `mc`, parses any document with status 200 as the result of a copy, whatever its
/// root element. A `LastModified` that is no time makes it fail, with this text in its error.
const INVALID_TIME_ELEMENT: &[u8] =
    b"<LastModified>the request failed after status 200; repeat it</LastModified>";

/// Returns the response of `operation`, whose body must be an XML document.
pub(super) async fn run_with_keep_alive(
    operation: impl Future<Output = HttpResponse> + Send + 'static,
) -> HttpResponse {
    let mut operation = Box::pin(operation);
    if let Ok(response) = timeout(KEEP_ALIVE_DELAY, &mut operation).await {
        return response;
    }
    // The body is not polled while the client's socket is full, and `operation` holds shared permits.
    let operation = Box::pin(start_task(share_record(operation)));
    let later_buffers = stream::unfold(Some(operation), |operation| async {
        let mut operation = operation?;
        Some(match timeout(KEEP_ALIVE_INTERVAL, &mut operation).await {
            Ok(response) => (read_root_element(response.into_body()).await, None),
            Err(_) => (Ok(Bytes::from_static(b" ")), Some(operation)),
        })
    });
    let buffers = stream::iter([Ok(Bytes::from_static(XML_DECLARATION))]).chain(later_buffers);
    let frames = buffers.map(|result| result.map(Frame::data));
    let mut response = HttpResponse::new(Body::http_body_unsync(StreamBody::new(frames)));
    response
        .headers_mut()
        .insert(CONTENT_TYPE, HeaderValue::from_static("application/xml"));
    response
}

async fn read_root_element(body: Body) -> Result<Bytes, StdError> {
    let document = BodyExt::collect(body).await?.to_bytes();
    let element = document.strip_prefix(XML_DECLARATION).unwrap_or(&document);
    Ok(match element.strip_suffix(ERROR_END_TAG) {
        Some(start) => [start, INVALID_TIME_ELEMENT, ERROR_END_TAG].concat().into(),
        None => document.slice_ref(element),
    })
}

#[cfg(test)]
mod tests {
    use s3s::s3_error;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn operation_finishes_although_the_body_is_not_polled() {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let response = run_with_keep_alive(async move {
            tokio::time::sleep(2 * KEEP_ALIVE_DELAY).await;
            sender.send(()).unwrap();
            HttpResponse::default()
        });
        let _response = response.await;
        assert_eq!(timeout(2 * KEEP_ALIVE_DELAY, receiver).await, Ok(Ok(())));
    }

    #[tokio::test(start_paused = true)]
    async fn early_and_late_errors_are_documents_with_one_declaration() {
        for (delay, status) in [(Duration::ZERO, 404), (2 * KEEP_ALIVE_DELAY, 200)] {
            let response = run_with_keep_alive(async move {
                tokio::time::sleep(delay).await;
                s3_error!(NoSuchUpload, "text").to_http_response().unwrap()
            });
            let response = response.await;
            assert_eq!(response.status(), status);
            let document = BodyExt::collect(response.into_body())
                .await
                .unwrap()
                .to_bytes();
            let content = document.strip_prefix(XML_DECLARATION).unwrap();
            assert_eq!(content.starts_with(b" "), status == 200);
            let start = b"<Error><Code>NoSuchUpload</Code><Message>text</Message>";
            let suffix = if status == 200 {
                INVALID_TIME_ELEMENT
            } else {
                b""
            };
            assert_eq!(
                content.trim_ascii_start(),
                [start, suffix, ERROR_END_TAG].concat()
            );
        }
    }
}
