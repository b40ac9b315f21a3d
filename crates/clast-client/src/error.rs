//! Errors of a request.

use http::StatusCode;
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
    pub(crate) fn from_response(status: StatusCode, body: &[u8]) -> Self {
        let ErrorBody { code, message } = serde_json::from_slice(body)
            .or_else(|_| quick_xml::de::from_reader(body))
            .unwrap_or_else(|_| ErrorBody {
                code: status.canonical_reason().unwrap_or_default().to_owned(),
                message: String::from_utf8_lossy(body).trim().to_owned(),
            });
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
