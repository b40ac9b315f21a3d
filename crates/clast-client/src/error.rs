//! Errors of a request.

use http::{HeaderMap, StatusCode};
use serde::Deserialize;

/// The reason that a request failed.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// The endpoint, the credentials or the request cannot be used. Nothing was sent.
    #[error("{0}")]
    InvalidInput(String),
    /// No complete response arrived. The request may have taken effect.
    #[error("request to {endpoint} failed")]
    Transport {
        endpoint: String,
        source: Box<dyn std::error::Error + Send + Sync>,
    },
    /// The server answered with an error status.
    #[error("{message} (HTTP {} {code})", status.as_u16())]
    Status {
        status: StatusCode,
        code: String,
        message: String,
    },
    /// The server answered with a success status and a malformed response.
    #[error("invalid response: {0}")]
    InvalidResponse(String),
}

/// The body of an S3 error (XML) or an admin API error (JSON).
#[derive(Deserialize)]
struct ErrorBody {
    #[serde(alias = "Code")]
    code: String,
    #[serde(alias = "Message", default)]
    message: String,
}

impl ClientError {
    pub(crate) fn from_response(status: StatusCode, headers: &HeaderMap, body: &[u8]) -> Self {
        // The error of a HEAD request has no body.
        let get_header = |name: &str| headers.get(name)?.to_str().ok();
        let ErrorBody { code, mut message } = serde_json::from_slice(body)
            .or_else(|_| quick_xml::de::from_reader(body))
            .unwrap_or_else(|_| ErrorBody {
                code: get_header("x-amz-error-code")
                    .or(status.canonical_reason())
                    .unwrap_or_default()
                    .to_owned(),
                message: get_header("x-amz-error-message")
                    .unwrap_or(String::from_utf8_lossy(body).trim())
                    .to_owned(),
            });
        if message.is_empty() {
            message.push_str("the response names no cause");
            if status == StatusCode::FORBIDDEN {
                message.push_str("; check the credentials and this machine's time");
            }
        }
        Self::Status {
            status,
            code,
            message,
        }
    }

    /// The HTTP status, if the server answered with an error.
    pub fn status(&self) -> Option<StatusCode> {
        match self {
            Self::Status { status, .. } => Some(*status),
            _ => None,
        }
    }

    /// Whether the same request may succeed later.
    pub fn is_retryable(&self) -> bool {
        matches!(self, Self::Transport { .. })
            || self.status().is_some_and(|status| {
                status.is_server_error() && status != StatusCode::NOT_IMPLEMENTED
            })
    }
}
