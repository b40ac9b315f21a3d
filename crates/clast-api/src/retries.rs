//! The headers with which the AWS SDKs and the gateway coordinate retries.

use std::ops::RangeInclusive;

use http::header::RETRY_AFTER;
use http::{HeaderMap, StatusCode};
use s3s::HttpResponse;

/// botocore ignores `Retry-After`, and makes its three attempts within 0.15 s unless the error is
/// `SlowDown`. It follows this header, in milliseconds, for up to 5 s.
const RETRY_AFTER_MS: &str = "x-amz-retry-after";
/// The delays differ, so that the clients of one burst do not return together.
const FIRST_DELAY_MS: RangeInclusive<u32> = 1000..=3000;
const LATER_DELAY_MS: RangeInclusive<u32> = 4500..=5000;

/// Returns the number in a header such as `amz-sdk-request: attempt=2; max=3`, or else 1.
pub(crate) fn parse_attempt_number(headers: &HeaderMap) -> u32 {
    let value = (headers.get("amz-sdk-request")).and_then(|value| value.to_str().ok());
    let mut fields = value.unwrap_or_default().split(';');
    let number = fields.find_map(|field| field.trim().strip_prefix("attempt=")?.parse().ok());
    number.unwrap_or(1).max(1)
}

/// Says how long to wait if `response` refuses attempt `attempt_number` of a request.
pub(crate) fn insert_retry_delay(response: &mut HttpResponse, attempt_number: u32) {
    if response.status() == StatusCode::SERVICE_UNAVAILABLE {
        let delay_ms = rand::random_range(match attempt_number {
            1 => FIRST_DELAY_MS,
            _ => LATER_DELAY_MS,
        });
        let headers = response.headers_mut();
        headers.insert(RETRY_AFTER_MS, delay_ms.into());
        headers.insert(RETRY_AFTER, delay_ms.div_ceil(1000).into());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn malformed_attempt_number_counts_as_the_first() {
        for (value, expected) in [
            ("ttl=20270110T181602Z; attempt=2; max=3", 2),
            ("attempt=0", 1),
            ("attempt=99999999999", 1),
            ("max=3", 1),
        ] {
            let mut headers = HeaderMap::new();
            headers.insert("amz-sdk-request", value.parse().unwrap());
            assert_eq!(parse_attempt_number(&headers), expected);
        }
    }
}
