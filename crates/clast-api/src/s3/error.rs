//! Maps the errors of the gateway to S3 error codes.
//!
//! Every failure to reach enough nodes becomes a 503, which clients retry. A 404 only ever comes
//! from a linearizable read.

use std::fmt::Display;

use clast_gateway::{AccessKeyError, CreateBucketError};
use clast_metadata::MetadataError;
use clast_objects::{MIN_PART_SIZE, ObjectError};
use clast_stripes::read::ReadError;
use clast_stripes::write::{MAX_CONTENT_SIZE, ReceiveError, WriteError};
use http::header::IntoHeaderName;
use http::{HeaderValue, StatusCode};
use s3s::{S3Error, S3ErrorCode, S3Result};

/// Holds one form-encoded field of an error document. It is never sent.
pub(super) const FIELD_HEADER: &str = "clast-error-field";

/// S3 has no code for a write-once conflict.
const OBJECT_ALREADY_EXISTS: &str = "ObjectAlreadyExists";
/// The code of Ceph's gateway. SDKs do not retry its status, 403.
const QUOTA_EXCEEDED: &str = "QuotaExceeded";

/// An error that has an S3 error code.
pub(crate) trait ToErrorCode: Display {
    fn to_error_code(&self) -> S3ErrorCode;

    /// Adds the fields that AWS sends with that code to `error`.
    fn add_fields(&self, error: S3Error) -> S3Error {
        error
    }
}

/// Converts the error of a result to an S3 error with the same message.
pub(crate) trait MapS3Error<T> {
    fn map_s3_error(self) -> S3Result<T>;
}

impl<T, E: ToErrorCode> MapS3Error<T> for Result<T, E> {
    fn map_s3_error(self) -> S3Result<T> {
        self.map_err(|cause| {
            let mut error = S3Error::with_message(cause.to_error_code(), cause.to_string());
            match error.code() {
                code if code.as_str() == OBJECT_ALREADY_EXISTS => {
                    error.set_status_code(StatusCode::CONFLICT)
                }
                code if code.as_str() == QUOTA_EXCEEDED => {
                    error.set_status_code(StatusCode::FORBIDDEN)
                }
                S3ErrorCode::Custom(_) => error.set_status_code(StatusCode::BAD_REQUEST),
                _ => {}
            }
            tracing::debug!(%cause, "a request was refused");
            cause.add_fields(error)
        })
    }
}

/// Creates an error whose code s3s does not know.
pub(crate) fn create_custom_error(code: &str, status: StatusCode, message: String) -> S3Error {
    let mut error = S3Error::with_message(S3ErrorCode::Custom(code.into()), message);
    error.set_status_code(status);
    error
}

impl ToErrorCode for MetadataError {
    fn to_error_code(&self) -> S3ErrorCode {
        match self {
            Self::Unavailable { .. } => S3ErrorCode::ServiceUnavailable,
            _ => S3ErrorCode::InternalError,
        }
    }
}

impl ToErrorCode for AccessKeyError {
    fn to_error_code(&self) -> S3ErrorCode {
        match self {
            Self::NotFound(_) | Self::Suspended(_) | Self::Expired(_) => {
                S3ErrorCode::InvalidAccessKeyId
            }
            Self::Undecryptable(_) => S3ErrorCode::InternalError,
            Self::Metadata(error) => error.to_error_code(),
        }
    }

    fn add_fields(&self, error: S3Error) -> S3Error {
        match self {
            Self::NotFound(id) | Self::Suspended(id) | Self::Expired(id) => {
                error.with_field("AWSAccessKeyId", id)
            }
            _ => error,
        }
    }
}

impl ToErrorCode for CreateBucketError {
    fn to_error_code(&self) -> S3ErrorCode {
        match self {
            Self::InvalidName(_) => S3ErrorCode::InvalidBucketName,
            Self::Metadata(error) => error.to_error_code(),
        }
    }
}

impl ToErrorCode for ReadError {
    fn to_error_code(&self) -> S3ErrorCode {
        match self {
            Self::SlowDown => S3ErrorCode::SlowDown,
            Self::Unavailable(_) => S3ErrorCode::ServiceUnavailable,
            Self::InvalidRange { .. } => S3ErrorCode::InvalidRange,
        }
    }
}

impl ToErrorCode for WriteError {
    fn to_error_code(&self) -> S3ErrorCode {
        match self {
            Self::Overloaded => S3ErrorCode::SlowDown,
            Self::Unavailable(_) => S3ErrorCode::ServiceUnavailable,
        }
    }
}

impl<E: ToErrorCode> ToErrorCode for ReceiveError<E>
where
    Self: Display,
{
    fn to_error_code(&self) -> S3ErrorCode {
        match self {
            Self::Body(error) => error.to_error_code(),
            Self::LengthMismatch { .. } => S3ErrorCode::IncompleteBody,
            Self::TooLarge { .. } | Self::IndexTooLarge(_) => S3ErrorCode::EntityTooLarge,
            Self::Write(error) => error.to_error_code(),
        }
    }

    fn add_fields(&self, error: S3Error) -> S3Error {
        match self {
            Self::TooLarge { size } => error
                .with_field("ProposedSize", size)
                .with_field("MaxSizeAllowed", MAX_CONTENT_SIZE),
            _ => error,
        }
    }
}

impl ToErrorCode for ObjectError {
    fn to_error_code(&self) -> S3ErrorCode {
        match self {
            Self::Unavailable(_) => S3ErrorCode::ServiceUnavailable,
            Self::Overloaded => S3ErrorCode::SlowDown,
            Self::Conflict | Self::TimeRangeConflict => {
                S3ErrorCode::Custom(OBJECT_ALREADY_EXISTS.into())
            }
            Self::QuotaExceeded { .. } => S3ErrorCode::Custom(QUOTA_EXCEEDED.into()),
            Self::NoSuchUpload => S3ErrorCode::NoSuchUpload,
            Self::InvalidPartNumber { .. } => S3ErrorCode::InvalidArgument,
            Self::InvalidPart { .. } => S3ErrorCode::InvalidPart,
            Self::InvalidPartOrder => S3ErrorCode::InvalidPartOrder,
            Self::PartTooSmall { .. } => S3ErrorCode::EntityTooSmall,
            Self::ObjectTooLarge { .. } | Self::UploadTooLarge(_) | Self::IndexTooLarge(_) => {
                S3ErrorCode::EntityTooLarge
            }
            Self::InvalidKey { .. } => S3ErrorCode::KeyTooLongError,
            Self::Unauthentic => S3ErrorCode::InternalError,
        }
    }

    fn add_fields(&self, error: S3Error) -> S3Error {
        match self {
            Self::InvalidPartNumber { part_number } => error
                .with_field("ArgumentName", "partNumber")
                .with_field("ArgumentValue", part_number),
            Self::InvalidPart { part_number } => error.with_field("PartNumber", part_number),
            Self::PartTooSmall { part_number, size } => error
                .with_field("PartNumber", part_number)
                .with_field("ProposedSize", size)
                .with_field("MinSizeAllowed", MIN_PART_SIZE),
            Self::ObjectTooLarge { size } => error.with_field("ProposedSize", size),
            _ => error,
        }
    }
}

/// Adds details to the response of an [`S3Error`].
pub(super) trait ErrorDetails {
    /// Adds the element `name` to the error document.
    fn with_field(self, name: &str, value: impl Display) -> Self;
    fn with_header(self, name: impl IntoHeaderName, value: HeaderValue) -> Self;
}

impl ErrorDetails for S3Error {
    fn with_field(self, name: &str, value: impl Display) -> Self {
        let mut field = form_urlencoded::Serializer::new(String::new());
        let field = field.append_pair(name, &value.to_string()).finish();
        self.with_header(FIELD_HEADER, field.try_into().expect("the field is ASCII"))
    }

    fn with_header(mut self, name: impl IntoHeaderName, value: HeaderValue) -> Self {
        let mut headers = self.headers().cloned().unwrap_or_default();
        headers.append(name, value);
        self.set_headers(headers);
        self
    }
}
