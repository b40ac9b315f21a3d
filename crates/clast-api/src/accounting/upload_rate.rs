//! Paces the bodies of uploads.
//!
//! A client starts its read timeout when the end of its body is in the socket buffers, which hold
//! several MiB. So a slow upload reads its tail at once, and spends the delay of those *deferred*
//! bytes in the body of its response, where whitespace keeps the client waiting. If the client leaves
//! instead, they are *abandoned*, and too many of those end the deferrals of its identity.

use std::time::Duration;

use bytes::Bytes;
use clast_gateway::usage::RateLimiter;
use futures::{StreamExt, TryStreamExt, stream};
use http::HeaderValue;
use http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use http_body::{Body as _, Frame};
use http_body_util::StreamBody;
use s3s::{Body, HttpResponse, StdError};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use super::update_record;

/// An upload defers no bytes before it has lasted this long.
const DEFERRAL_DELAY: Duration = Duration::from_secs(5);
/// By default, Linux buffers up to 4 MiB in the sender and 6 MiB in the receiver.
const MAX_TAIL_LENGTH: u64 = 16 << 20;
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// botocore parses the body of any response, and takes whitespace alone for an error.
const EMPTY_DOCUMENT: &[u8] = br#"<?xml version="1.0" encoding="UTF-8"?><UploadResult/>"#;

struct UploadPacer {
    limiter: RateLimiter,
    start_time: Instant,
    remaining_length: u64,
    deferred_lengths: UnboundedSender<usize>,
}

impl UploadPacer {
    async fn pace_bytes(&mut self, mut length: usize) {
        self.remaining_length = self.remaining_length.saturating_sub(length as u64);
        while length > 0 {
            if self.remaining_length < MAX_TAIL_LENGTH
                && self.start_time.elapsed() >= DEFERRAL_DELAY
                && self.limiter.permits_deferral()
            {
                // The receiver ends early only with the runtime.
                let _ = self.deferred_lengths.send(length);
                return;
            }
            let piece_length = take_piece(&self.limiter, &mut length);
            let delay = self.limiter.reserve_bytes(piece_length);
            update_record(|record| record.progress.rate_limit_wait += delay);
            sleep_unless_zero(delay).await;
        }
    }
}

async fn sleep_unless_zero(delay: Duration) {
    if !delay.is_zero() {
        sleep(delay).await;
    }
}

/// Runs in a task of its own, so that the bytes count even if the client disconnects. The request or
/// its response holds the receiver of `completion`.
async fn reserve_deferred_bytes(
    limiter: RateLimiter,
    mut lengths: UnboundedReceiver<usize>,
    completion: oneshot::Sender<()>,
) {
    let mut abandoned_length = 0;
    while let Some(mut length) = lengths.recv().await {
        while length > 0 && !completion.is_closed() {
            sleep_unless_zero(limiter.reserve_bytes(take_piece(&limiter, &mut length))).await;
        }
        limiter.add_abandoned_bytes(length);
        abandoned_length += length;
    }
    while abandoned_length > 0 {
        let piece_length = take_piece(&limiter, &mut abandoned_length);
        sleep_unless_zero(limiter.reserve_abandoned_bytes(piece_length)).await;
    }
}

/// Subtracts the next piece from `length`, and returns its length.
fn take_piece(limiter: &RateLimiter, length: &mut usize) -> usize {
    let piece_length = limiter.get_piece_length().min(*length);
    *length -= piece_length;
    piece_length
}

/// Returns `body`, which has `length` bytes, delayed according to the rate limit of the current
/// request. The response must pass through [`delay_upload_response`].
pub(crate) fn limit_upload_rate(body: Body, length: u64) -> Body {
    let Some(limiter) = update_record(|record| record.progress.rate_limiter.clone()).flatten()
    else {
        return body;
    };
    let (sender, receiver) = unbounded_channel();
    let (completion, task) = oneshot::channel();
    tokio::spawn(reserve_deferred_bytes(
        limiter.clone(),
        receiver,
        completion,
    ));
    update_record(|record| record.progress.deferred_reservation = Some(task));
    let pacer = UploadPacer {
        limiter,
        start_time: Instant::now(),
        remaining_length: length,
        deferred_lengths: sender,
    };
    let frames = stream::try_unfold((body, pacer), |(mut body, mut pacer)| async {
        let Some(bytes) = body.try_next().await? else {
            return Ok::<_, StdError>(None);
        };
        pacer.pace_bytes(bytes.len()).await;
        Ok(Some((Frame::data(bytes), (body, pacer))))
    });
    Body::http_body_unsync(StreamBody::new(frames))
}

/// Makes `response` end only when the rate limit has allowed the deferred bytes of its request.
pub(crate) async fn delay_upload_response(mut response: HttpResponse) -> HttpResponse {
    let task = update_record(|record| record.progress.deferred_reservation.take());
    let Some(task) = task.flatten() else {
        return response;
    };
    let Some(task) = wait_for_interval(task).await else {
        return response;
    };
    response.headers_mut().remove(CONTENT_LENGTH);
    let content_type = HeaderValue::from_static("application/xml");
    response.headers_mut().insert(CONTENT_TYPE, content_type);
    response.map(|mut document| {
        if document.is_end_stream() {
            document = Bytes::from_static(EMPTY_DOCUMENT).into();
        }
        let whitespace = stream::unfold(task, |task| async {
            Some((Ok(Bytes::from_static(b" ")), wait_for_interval(task).await?))
        });
        let frames = document.chain(whitespace).map_ok(Frame::data);
        Body::http_body_unsync(StreamBody::new(frames))
    })
}

/// Returns `task` unless it ends within [`KEEP_ALIVE_INTERVAL`].
async fn wait_for_interval(mut task: oneshot::Receiver<()>) -> Option<oneshot::Receiver<()>> {
    let start_time = Instant::now();
    let result = timeout(KEEP_ALIVE_INTERVAL, &mut task).await;
    update_record(|record| record.progress.rate_limit_wait += start_time.elapsed());
    result.is_err().then_some(task)
}
