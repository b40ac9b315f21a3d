//! JSON and text responses.

use std::fmt::Display;

use crate::accounting::update_record;
use clast_gateway::status::ErrorReport;
use http::header::CONTENT_TYPE;
use http::{HeaderValue, StatusCode};
use s3s::{Body, HttpResponse, S3Error, S3Response, S3Result};
use serde::Serialize;

const JSON_CONTENT_TYPE: &str = "application/json";

/// Returns a 200 response with `report` as JSON.
pub(crate) fn encode_report(report: &impl Serialize) -> S3Result<HttpResponse> {
    let json = serde_json::to_string(report).map_err(S3Error::internal_error)?;
    Ok(create_response(StatusCode::OK, JSON_CONTENT_TYPE, json))
}

pub(crate) fn create_error_response(error: S3Error) -> HttpResponse {
    let report = ErrorReport {
        code: error.code().as_str().to_owned(),
        message: error.message().unwrap_or_default().to_owned(),
    };
    update_record(|record| record.set_error_code(&report.code));
    let status = error
        .status_code()
        .unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
    if status == StatusCode::INTERNAL_SERVER_ERROR {
        tracing::error!(cause = report.message, "an admin request failed");
    }
    let json = serde_json::to_string(&report).expect("an error report has only strings");
    create_response(status, JSON_CONTENT_TYPE, json)
}

/// Converts `response` to the type that a custom route of s3s returns.
pub(crate) fn convert_response(response: HttpResponse) -> S3Response<Body> {
    let (parts, body) = response.into_parts();
    S3Response {
        status: Some(parts.status),
        extensions: parts.extensions,
        ..S3Response::with_headers(body, parts.headers)
    }
}

pub(crate) fn create_text_response(status: StatusCode, text: impl Display) -> HttpResponse {
    create_response(status, "text/plain; charset=utf-8", format!("{text}\n"))
}

pub(crate) fn create_response(
    status: StatusCode,
    content_type: &'static str,
    body: impl Into<Body>,
) -> HttpResponse {
    let mut response = HttpResponse::new(body.into());
    *response.status_mut() = status;
    response
        .headers_mut()
        .insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}
