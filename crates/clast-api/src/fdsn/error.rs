//! Error responses in the plain-text layout that the FDSN services share.

use std::fmt::Display;

use clast_planner::Timestamp;
use clast_waveform::WaveformError;
use http::header::WWW_AUTHENTICATE;
use http::{HeaderValue, StatusCode, Uri};
use s3s::HttpResponse;

use super::path::ServicePath;
use super::service::Service;
use super::{TEXT_TYPE, create_response, format_timestamp};
use crate::request_id::RequestId;

/// A detail may quote the request, and no budget covers an error response.
const MAX_DETAIL_LENGTH: usize = 8 << 10;

#[derive(Debug)]
pub(super) struct FdsnError {
    status: StatusCode,
    detail: String,
    challenge: Option<HeaderValue>,
}

impl FdsnError {
    pub(super) fn new(status: StatusCode, detail: impl Display) -> Self {
        Self {
            status,
            detail: shorten_detail(detail.to_string()),
            challenge: None,
        }
    }

    pub(super) fn from_invalid(detail: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, detail)
    }

    pub(super) fn from_too_large(detail: impl Display) -> Self {
        Self::new(StatusCode::PAYLOAD_TOO_LARGE, detail)
    }

    pub(super) fn from_unavailable(detail: impl Display) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, detail)
    }

    pub(super) fn from_unknown_resource(resource: &str) -> Self {
        Self::new(
            StatusCode::NOT_FOUND,
            format!("the service has no resource {resource:?}"),
        )
    }

    pub(super) fn from_challenge(challenge: HeaderValue, detail: &str) -> Self {
        Self {
            challenge: Some(challenge),
            ..Self::new(StatusCode::UNAUTHORIZED, detail)
        }
    }

    pub(super) fn into_response(self, uri: &Uri, request_id: RequestId) -> HttpResponse {
        let path = ServicePath::parse(uri.path());
        let service = path.get_service().unwrap_or(Service::Dataselect);
        let detail = format!(
            "Error {}: {}\n\n{}\nRequest ID: {request_id}\n\n\
             Usage details are available from {}{}\n\nRequest:\n{uri}\n\n\
             Request Submitted:\n{}\n\nService version:\n{}\n",
            self.status.as_u16(),
            self.status.canonical_reason().unwrap_or_default(),
            self.detail,
            path.base_path,
            service.get_path(),
            format_timestamp(Timestamp::now()),
            service.get_version(),
        );
        Self { detail, ..self }.into_brief_response()
    }

    /// Returns a response whose body is the detail alone.
    pub(super) fn into_brief_response(self) -> HttpResponse {
        let mut response = match self.status {
            StatusCode::NO_CONTENT => HttpResponse::default(),
            _ => create_response(TEXT_TYPE, self.detail),
        };
        *response.status_mut() = self.status;
        let headers = response.headers_mut();
        headers.extend(self.challenge.map(|value| (WWW_AUTHENTICATE, value)));
        response
    }
}

/// Omits the middle of a long `detail`. Its start names the input, and its end says what was expected.
fn shorten_detail(detail: String) -> String {
    if detail.len() <= MAX_DETAIL_LENGTH {
        return detail;
    }
    let head = &detail[..detail.floor_char_boundary(MAX_DETAIL_LENGTH / 2)];
    let tail = &detail[detail.ceil_char_boundary(detail.len() - MAX_DETAIL_LENGTH / 2)..];
    let omitted_length = detail.len() - head.len() - tail.len();
    format!("{head}[{omitted_length} bytes omitted]{tail}")
}

impl From<WaveformError> for FdsnError {
    fn from(error: WaveformError) -> Self {
        match error {
            WaveformError::TooLarge { .. } => Self::from_too_large(error),
            WaveformError::Unconvertible { .. } => Self::from_invalid(error),
            WaveformError::Overloaded
            | WaveformError::IndexChanged
            | WaveformError::Unreadable { .. }
            | WaveformError::Unavailable(_) => Self::from_unavailable(error),
        }
    }
}
