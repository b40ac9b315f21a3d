//! Limits how slowly a request body may arrive, and how much of it a parser may hold.
//!
//! s3s holds a whole aws-chunked chunk or XML document in memory. Counting the bytes that enter a
//! parser needs no second parser that could disagree with the first.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use clast_common::byte_limit::{ByteLimit, ByteReservation};
use futures::{TryStreamExt, stream};
use http_body::Frame;
use http_body_util::StreamBody;
use s3s::{Body, HttpRequest, S3Error, S3ErrorCode, StdError};
use tokio::time::{Instant, timeout};

/// A client must send this many bytes in each timeout, so that single bytes cannot keep it alive.
const MIN_PROGRESS_LENGTH: usize = 16 << 10;
const MAX_AWS_CHUNK_LENGTH: usize = 16 << 20;
/// Allows for chunk headers and for the start of the next chunk in the same read.
const MAX_BUFFERED_LENGTH: usize = MAX_AWS_CHUNK_LENGTH + (1 << 20);
/// Every request may buffer this much. SDKs send aws-chunked chunks of 64 KiB to 1 MiB.
const GUARANTEED_BUFFER_LENGTH: usize = 1536 << 10;
/// What all requests together may buffer beyond their guaranteed length.
const SHARED_BUFFER_LENGTH: usize = 128 << 20;

/// The limits on the request bodies of one gateway.
pub(crate) struct BodyLimits {
    client_timeout: Duration,
    shared_buffer: ByteLimit,
}

impl BodyLimits {
    pub(crate) fn new(client_timeout: Duration) -> Self {
        Self {
            client_timeout,
            shared_buffer: ByteLimit::new(SHARED_BUFFER_LENGTH),
        }
    }

    /// Makes the body fail at a limit, and adds an `Arc<BodyMonitor>` to the extensions.
    pub(crate) fn limit_body(&self, mut request: HttpRequest) -> HttpRequest {
        let monitor = Arc::<BodyMonitor>::default();
        request.extensions_mut().insert(monitor.clone());
        request.map(|body| {
            let body = LimitedBody {
                body,
                monitor,
                shared_buffer: self.shared_buffer.clone(),
                client_timeout: self.client_timeout,
                wait_duration: Duration::ZERO,
                progress_length: 0,
            };
            let frames = stream::try_unfold(body, |mut body| async {
                let bytes = body.receive_bytes().await?;
                Ok::<_, StdError>(bytes.map(|bytes| (Frame::data(bytes), body)))
            });
            Body::http_body_unsync(StreamBody::new(frames))
        })
    }
}

/// The state that a body shares with the handler of its request.
#[derive(Default)]
pub(crate) struct BodyMonitor {
    /// The bytes that have entered the parser since its last output.
    buffered_length: AtomicUsize,
    /// Kept until the request ends, because the parsed bytes outlive the body.
    reservation: Mutex<ByteReservation>,
    violation: OnceLock<(S3ErrorCode, String)>,
}

impl BodyMonitor {
    /// Records that the parser has passed on what it held.
    pub(crate) fn reset_buffered_length(&self) {
        self.buffered_length.store(0, Ordering::Relaxed);
    }

    /// Returns the limit at which the body failed. s3s reports it as an internal error.
    pub(crate) fn get_violation(&self) -> Option<S3Error> {
        let (code, message) = self.violation.get()?.clone();
        Some(S3Error::with_message(code, message))
    }

    fn record_violation(&self, code: S3ErrorCode, message: String) -> StdError {
        self.violation
            .get_or_init(|| (code, message))
            .1
            .as_str()
            .into()
    }
}

struct LimitedBody {
    body: Body,
    monitor: Arc<BodyMonitor>,
    shared_buffer: ByteLimit,
    client_timeout: Duration,
    /// The time spent waiting for the last `progress_length` bytes. It excludes backpressure.
    wait_duration: Duration,
    progress_length: usize,
}

impl LimitedBody {
    async fn receive_bytes(&mut self) -> Result<Option<Bytes>, StdError> {
        let start_time = Instant::now();
        let remaining = self.client_timeout.saturating_sub(self.wait_duration);
        let Ok(result) = timeout(remaining, self.body.try_next()).await else {
            let message = format!(
                "fewer than {MIN_PROGRESS_LENGTH} bytes of the body arrived in {:?}",
                self.client_timeout
            );
            return Err(self
                .monitor
                .record_violation(S3ErrorCode::RequestTimeout, message));
        };
        let Some(bytes) = result? else {
            return Ok(None);
        };
        self.wait_duration += start_time.elapsed();
        self.progress_length += bytes.len();
        if self.progress_length >= MIN_PROGRESS_LENGTH {
            (self.wait_duration, self.progress_length) = (Duration::ZERO, 0);
        }
        self.reserve_buffer(bytes.len() + size_of::<Bytes>())?;
        Ok(Some(bytes))
    }

    fn reserve_buffer(&mut self, added_length: usize) -> Result<(), StdError> {
        let monitor = &self.monitor;
        let length = monitor
            .buffered_length
            .fetch_add(added_length, Ordering::Relaxed)
            + added_length;
        if length > MAX_BUFFERED_LENGTH {
            let message = format!("an aws-chunked chunk exceeds {MAX_AWS_CHUNK_LENGTH} bytes");
            return Err(monitor.record_violation(S3ErrorCode::EntityTooLarge, message));
        }
        if let Some(excess_length @ 1..) = length.checked_sub(GUARANTEED_BUFFER_LENGTH) {
            let mut reservation = monitor.reservation.lock().expect("no holder panics");
            if !(self.shared_buffer).try_grow_reservation(&mut reservation, excess_length) {
                let message = "too many large aws-chunked chunks or documents are in progress";
                return Err(monitor.record_violation(S3ErrorCode::SlowDown, message.into()));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use futures::StreamExt;

    use super::*;

    /// Buffers a body of 16 frames of `frame_length` bytes, which arrive 1 s apart.
    async fn buffer_body(limits: &BodyLimits, frame_length: usize) -> Arc<BodyMonitor> {
        let frames = stream::repeat(Bytes::from(vec![0; frame_length]))
            .take(16)
            .then(|bytes| async {
                tokio::time::sleep(Duration::from_secs(1)).await;
                Ok::<_, StdError>(Frame::data(bytes))
            });
        let request = HttpRequest::new(Body::http_body_unsync(StreamBody::new(frames)));
        let (mut parts, body) = limits.limit_body(request).into_parts();
        let monitor: Arc<BodyMonitor> = parts.extensions.remove().unwrap();
        let result = body.try_collect::<Vec<_>>().await;
        assert_eq!(result.is_err(), monitor.get_violation().is_some());
        monitor
    }

    #[tokio::test(start_paused = true)]
    async fn timeout_applies_to_the_rate_and_not_to_the_whole_body() {
        let limits = BodyLimits::new(Duration::from_secs(5));
        assert!(buffer_body(&limits, 4096).await.get_violation().is_none());
        let violation = buffer_body(&limits, 2048).await.get_violation().unwrap();
        assert_eq!(*violation.code(), S3ErrorCode::RequestTimeout);
    }

    #[tokio::test(start_paused = true)]
    async fn large_buffers_share_a_budget_that_small_ones_do_not_need() {
        let limits = BodyLimits::new(Duration::from_secs(5));
        let mut monitors = Vec::new();
        for _ in 0..9 {
            monitors.push(buffer_body(&limits, 1 << 20).await);
        }
        assert!(monitors[7].get_violation().is_none());
        assert_eq!(
            *monitors[8].get_violation().unwrap().code(),
            S3ErrorCode::SlowDown
        );
        assert!(
            buffer_body(&limits, 64 << 10)
                .await
                .get_violation()
                .is_none()
        );
        drop(monitors);
        assert!(
            buffer_body(&limits, 1 << 20)
                .await
                .get_violation()
                .is_none()
        );
    }
}
