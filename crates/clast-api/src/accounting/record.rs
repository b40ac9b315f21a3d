//! What is known about the current request of a connection.

mod line;

use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clast_gateway::usage::{Accounting, RateLimiter};
use clast_metadata::{AccessKey, UsageCounts, UsageKey};
use clast_waveform::RecordSource;
use http::header::{CONTENT_LENGTH, RANGE, USER_AGENT};
use http::{HeaderName, Method, StatusCode};
use s3s::{HttpRequest, HttpResponse};
use tokio::sync::oneshot;

use super::AccessLog;
use crate::connection_limit::ConnectionPermit;
use crate::request_id::RequestId;

static LOGGED_HEADERS: [HeaderName; 3] = [
    RANGE,
    USER_AGENT,
    HeaderName::from_static("x-forwarded-for"),
];
/// Bounds the memory that a connection keeps. Every valid object key fits.
const MAX_TEXT_LENGTH: usize = 1024;

/// The front end that a request is for.
#[derive(Clone, Copy, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Service {
    S3,
    Fdsn,
    Admin,
}

pub(crate) struct RequestRecord {
    /// `None` until the gateway has started.
    accounting: Option<Arc<Accounting>>,
    access_log: Option<Arc<AccessLog>>,
    connection: Option<Arc<ConnectionPermit>>,
    pub(super) client: IpAddr,
    /// `None` between requests, and for requests that are neither counted nor logged.
    request: Option<RequestStart>,
    pub(super) progress: Progress,
    pub(super) text: RequestText,
    pub(super) usage_key: UsageKey,
    /// The records that a dataselect response has produced, in their order.
    pub(super) sources: Vec<RecordSource>,
}

pub(super) struct RequestStart {
    pub id: RequestId,
    pub time: Instant,
    pub service: Service,
    pub method: Method,
}

#[derive(Default)]
pub(super) struct Progress {
    pub status: Option<StatusCode>,
    pub rate_limiter: Option<RateLimiter>,
    /// Is closed when the rate limit has allowed the whole request body.
    pub deferred_reservation: Option<oneshot::Receiver<()>>,
    /// Whether the response body counts as read bytes, and is subject to the rate limit.
    pub sends_file_data: bool,
    /// The declared length of the response body, or else its length once it has ended.
    pub body_length: Option<u64>,
    pub sent_bytes: u64,
    pub written_bytes: u64,
    pub authentication_duration: Option<Duration>,
    pub header_duration: Option<Duration>,
    pub storage_wait: Duration,
    pub rate_limit_wait: Duration,
}

/// An empty string is an absent value.
#[derive(Default)]
pub(super) struct RequestText {
    pub access_key: String,
    pub operation: String,
    pub object_key: String,
    pub error_code: String,
    /// Without the query string, which may have a signature.
    pub path: String,
    /// The values of [`LOGGED_HEADERS`].
    pub headers: [String; 3],
}

fn replace_text(buffer: &mut String, text: &str) {
    text[..text.floor_char_boundary(MAX_TEXT_LENGTH)].clone_into(buffer);
}

impl RequestRecord {
    pub(crate) fn new(
        client: IpAddr,
        access_log: Option<Arc<AccessLog>>,
        connection: Option<Arc<ConnectionPermit>>,
    ) -> Self {
        Self {
            accounting: None,
            access_log,
            connection,
            client: client.to_canonical(),
            request: None,
            progress: Progress::default(),
            text: RequestText::default(),
            usage_key: UsageKey::default(),
            sources: Vec::new(),
        }
    }

    pub(crate) fn attach_accounting(&mut self, accounting: &Arc<Accounting>) {
        self.accounting.get_or_insert_with(|| accounting.clone());
    }

    pub(crate) fn start_request(&mut self, request: &HttpRequest, id: RequestId, service: Service) {
        self.request = Some(RequestStart {
            id,
            time: Instant::now(),
            service,
            method: request.method().clone(),
        });
        if self.access_log.is_some() {
            replace_text(&mut self.text.path, request.uri().path());
            for (buffer, name) in self.text.headers.iter_mut().zip(&LOGGED_HEADERS) {
                let value = request.headers().get(name).map(|value| value.as_bytes());
                replace_text(buffer, &String::from_utf8_lossy(value.unwrap_or_default()));
            }
        }
    }

    pub(crate) fn set_service(&mut self, service: Service) {
        if let Some(request) = &mut self.request {
            request.service = service;
        }
    }

    pub(crate) fn set_operation(&mut self, operation: &str, bucket: &str, key: &str) {
        replace_text(&mut self.text.operation, operation);
        replace_text(&mut self.usage_key.bucket, bucket);
        replace_text(&mut self.text.object_key, key);
    }

    /// Attributes the request to `key`, whose signature must have been verified.
    pub(crate) fn set_access_key(&mut self, key: &AccessKey) {
        if let Some(connection) = &self.connection {
            connection.assign_caller(&key.id);
        }
        replace_text(&mut self.text.access_key, &key.id);
        replace_text(&mut self.usage_key.identity, key.get_identity());
        self.progress.authentication_duration = self.get_elapsed_time();
        if let (Some(accounting), Some(max_rate)) = (&self.accounting, key.max_rate) {
            let limiters = &accounting.rate_limiters;
            self.progress.rate_limiter = Some(limiters.get_limiter(key.get_identity(), max_rate));
        }
    }

    pub(crate) fn set_error_code(&mut self, code: &str) {
        replace_text(&mut self.text.error_code, code);
    }

    pub(crate) fn set_written_bytes(&mut self, length: u64) {
        self.progress.written_bytes = length;
    }

    /// Declares that the response body is file data.
    pub(crate) fn mark_file_data(&mut self) {
        self.progress.sends_file_data = true;
    }

    /// Declares where the next bytes of the response body come from.
    pub(crate) fn add_sources(&mut self, sources: Vec<RecordSource>) {
        self.mark_file_data();
        for source in sources {
            // A response is ordered by network, so only the last network can recur.
            let earlier = (self.sources.iter_mut().rev())
                .take_while(|earlier| earlier.network == source.network)
                .find(|earlier| earlier.bucket == source.bucket);
            match earlier {
                Some(earlier) => earlier.read_bytes += source.read_bytes,
                None => self.sources.push(source),
            }
        }
    }

    /// Takes the sources of the body's first bytes from the extensions of `response`.
    pub(super) fn start_response(&mut self, response: &mut HttpResponse) {
        self.progress.status = Some(response.status());
        self.progress.header_duration = self.get_elapsed_time();
        self.progress.body_length = match &self.request {
            Some(request) if request.method == Method::HEAD => Some(0),
            _ if response.status() == StatusCode::NOT_MODIFIED => Some(0),
            _ => (response.headers().get(CONTENT_LENGTH))
                .and_then(|length| length.to_str().ok()?.parse().ok())
                .or_else(|| http_body::Body::size_hint(response.body()).exact()),
        };
        if let Some(sources) = response.extensions_mut().remove() {
            self.add_sources(sources);
        }
    }

    /// Logs and counts the current request, if there is one, and resets the record.
    pub(super) fn finish_request(&mut self) {
        if let Some(request) = self.request.take() {
            // A client that disconnects receives only the first of the records that were produced.
            let mut remaining_bytes = self.progress.sent_bytes;
            self.sources.retain_mut(|source| {
                source.read_bytes = source.read_bytes.min(remaining_bytes);
                remaining_bytes -= source.read_bytes;
                source.read_bytes > 0
            });
            if let Some(access_log) = &self.access_log {
                access_log.append_line(|buffer| line::encode_line(&request, self, buffer));
            }
            self.count_usage(request.service);
        }
        self.progress = Progress::default();
        self.sources.clear();
        self.usage_key.identity.clear();
        self.usage_key.bucket.clear();
        self.text.access_key.clear();
        self.text.operation.clear();
        self.text.object_key.clear();
        self.text.error_code.clear();
    }

    /// Skips failed requests, with which anyone could create rows for arbitrary bucket names.
    fn count_usage(&mut self, service: Service) {
        let (progress, key) = (&self.progress, &mut self.usage_key);
        let is_counted = service != Service::Admin
            && self.text.error_code.is_empty()
            && (progress.status).is_some_and(|status| status < StatusCode::BAD_REQUEST);
        let Some(accounting) = self.accounting.as_ref().filter(|_| is_counted) else {
            return;
        };
        let add_request = |key: &UsageKey, read_bytes| {
            let counts = UsageCounts {
                request_count: 1,
                read_bytes,
                written_bytes: progress.written_bytes,
            };
            accounting.ledger.add_usage(key, counts);
        };
        if self.sources.is_empty() {
            key.network = (service == Service::Fdsn).then(String::new);
            add_request(
                key,
                progress.sent_bytes * u64::from(progress.sends_file_data),
            );
        }
        for source in self.sources.drain(..) {
            (key.bucket, key.network) = (source.bucket, Some(source.network));
            add_request(key, source.read_bytes);
        }
    }

    fn get_elapsed_time(&self) -> Option<Duration> {
        self.request.as_ref().map(|request| request.time.elapsed())
    }
}

/// Covers a request whose client disconnects before the response.
impl Drop for RequestRecord {
    fn drop(&mut self) {
        self.finish_request();
    }
}
