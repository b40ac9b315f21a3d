//! The query for files by their stated time range. A public bucket offers it without a signature.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use clast_metadata::{RangeCursor, RangeSelector};
use clast_objects::MAX_KEY_LENGTH;
use clast_rpc::encoding::{decode, encode};
use clast_waveform::time_ranges::{InvalidRange, RangeReport, parse_patterns, parse_window};
use clast_waveform::{AS_OF_SYNTAX, WaveformError, parse_as_of};
use futures::FutureExt;
use s3s::{HttpResponse, S3ErrorCode, S3Result, s3_error};

use super::{AdminRequest, encode_report};
use crate::s3::auth::Requirement;
use crate::s3::error::{MapS3Error, ToErrorCode};
use crate::s3::lookup::require_bucket;

pub(super) const RESOURCE: &str = "time-ranges";
const DEFAULT_LIMIT: usize = 1000;
const MAX_LIMIT: usize = 10_000;

pub(super) async fn find_files(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let (gateway, bucket) = (request.gateway, request.get_parameter("bucket")?);
    let is_anonymous = !request.is_signed()
        && (gateway.buckets().allows_anonymous_read(&bucket).await).map_s3_error()?;
    let caller = match is_anonymous {
        true => request.get_anonymous_caller().to_owned(),
        false => (request.authorize(Requirement::ReadObjects(&bucket)).await?).id,
    };
    require_bucket(gateway, &bucket).await?;
    let [sources, start, end] = ["source", "start", "end"].map(|name| request.find_parameter(name));
    let window = parse_window(start.as_deref(), end.as_deref()).map_s3_error()?;
    let selector = RangeSelector {
        bucket: bucket.into_owned(),
        sources: parse_patterns(sources.as_deref().unwrap_or("*")).map_s3_error()?,
        interval: window.start.0..=window.end.0,
        as_of: parse_parameter(request, "asof", AS_OF_SYNTAX, parse_as_of)?,
    };
    let cursor = parse_parameter(request, "cursor", "a next_cursor", parse_cursor)?;
    let limit = parse_parameter(request, "limit", &format!("1 to {MAX_LIMIT}"), |text| {
        (text.parse().ok()).filter(|limit| (1..=MAX_LIMIT).contains(limit))
    })?;
    request.reject_unused_parameters()?;
    request.reject_repeated_parameters()?;
    let limit = limit.unwrap_or(DEFAULT_LIMIT);
    let search = (gateway.waveforms()).find_files(&selector, cursor.as_ref(), limit, &caller);
    let (files, next_cursor) = search.boxed().await.map_s3_error()?;
    encode_report(&RangeReport {
        files,
        next_cursor: next_cursor.map(|cursor| BASE64_URL_SAFE_NO_PAD.encode(encode(&cursor))),
    })
}

fn parse_parameter<T>(
    request: &AdminRequest<'_>,
    name: &str,
    expected: &str,
    parse_text: impl Fn(&str) -> Option<T>,
) -> S3Result<Option<T>> {
    let value = request.find_parameter(name).map(|text| {
        parse_text(&text)
            .ok_or_else(|| s3_error!(InvalidArgument, "{name} is {text:?}; expected {expected}"))
    });
    value.transpose()
}

fn parse_cursor(text: &str) -> Option<RangeCursor> {
    let cursor: RangeCursor = decode(&BASE64_URL_SAFE_NO_PAD.decode(text).ok()?).ok()?;
    (cursor.last_position.key.len() <= MAX_KEY_LENGTH).then_some(cursor)
}

impl ToErrorCode for InvalidRange {
    fn to_error_code(&self) -> S3ErrorCode {
        S3ErrorCode::InvalidArgument
    }
}

impl ToErrorCode for WaveformError {
    fn to_error_code(&self) -> S3ErrorCode {
        match self {
            Self::Overloaded => S3ErrorCode::SlowDown,
            _ => S3ErrorCode::ServiceUnavailable,
        }
    }
}
