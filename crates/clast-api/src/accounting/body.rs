//! Counts the bytes of response bodies, and paces their file data.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::Bytes;
use clast_gateway::usage::RateLimiter;
use futures::StreamExt;
use http::Response;
use http_body::{Frame, SizeHint};
use s3s::{Body, HttpResponse, StdError};
use tokio::time::{Sleep, sleep};

use super::{RequestRecord, update_record};
use crate::connection_limit::RequestGuard;

fn reserve_bytes(limiter: &RateLimiter, length: usize) -> Duration {
    let delay = limiter.reserve_bytes(length);
    update_record(|record| record.progress.rate_limit_wait += delay);
    delay
}

/// The body of the current request's response. Dropping it finishes the request's record.
pub(crate) struct MeteredBody {
    body: Body,
    /// When `body` first returned `Pending` for its next frame.
    pending_since: Option<Instant>,
    rate_limiter: Option<RateLimiter>,
    /// The part of the last frame that the rate limit has not released yet.
    unsent: Bytes,
    /// The length of the next piece of `unsent`, and a timer if that must wait.
    reservation: Option<(usize, Option<Pin<Box<Sleep>>>)>,
    _request_guard: Option<RequestGuard>,
}

impl MeteredBody {
    pub(crate) fn wrap_response(
        mut response: HttpResponse,
        guard: Option<RequestGuard>,
    ) -> Response<Self> {
        let rate_limiter = update_record(|record| {
            record.start_response(&mut response);
            let progress = &mut record.progress;
            (progress.rate_limiter.take()).filter(|_| progress.sends_file_data)
        });
        response.map(|body| Self {
            body,
            pending_since: None,
            rate_limiter: rate_limiter.flatten(),
            unsent: Bytes::new(),
            reservation: None,
            _request_guard: guard,
        })
    }

    /// Returns the next piece of `unsent` once the rate limit allows it.
    fn poll_piece(&mut self, context: &mut Context<'_>) -> Poll<Bytes> {
        let Some(limiter) = &self.rate_limiter else {
            return Poll::Ready(std::mem::take(&mut self.unsent));
        };
        let (length, timer) = self.reservation.get_or_insert_with(|| {
            let length = limiter.get_piece_length().min(self.unsent.len());
            let delay = reserve_bytes(limiter, length);
            (length, (!delay.is_zero()).then(|| Box::pin(sleep(delay))))
        });
        if let Some(timer) = timer {
            ready!(timer.as_mut().poll(context));
        }
        let length = *length;
        self.reservation = None;
        Poll::Ready(self.unsent.split_to(length))
    }
}

impl http_body::Body for MeteredBody {
    type Data = Bytes;
    type Error = StdError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, StdError>>> {
        if self.unsent.is_empty() {
            let Poll::Ready(result) = self.body.poll_next_unpin(context) else {
                self.pending_since.get_or_insert_with(Instant::now);
                return Poll::Pending;
            };
            if let Some(time) = self.pending_since.take() {
                update_record(|record| record.progress.storage_wait += time.elapsed());
            }
            match result.transpose()? {
                Some(bytes) => self.unsent = bytes,
                None => {
                    update_record(|record| {
                        record.progress.body_length = Some(record.progress.sent_bytes)
                    });
                    return Poll::Ready(None);
                }
            }
        }
        let bytes = ready!(self.poll_piece(context));
        update_record(|record| record.progress.sent_bytes += bytes.len() as u64);
        Poll::Ready(Some(Ok(Frame::data(bytes))))
    }

    fn is_end_stream(&self) -> bool {
        self.unsent.is_empty() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        match http_body::Body::size_hint(&self.body).exact() {
            Some(length) => SizeHint::with_exact(length + self.unsent.len() as u64),
            None => SizeHint::default(),
        }
    }
}

impl Drop for MeteredBody {
    fn drop(&mut self) {
        update_record(RequestRecord::finish_request);
    }
}
