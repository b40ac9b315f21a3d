//! Parses the `Range` header. s3s refuses the positions from 2^63 on, which RFC 9110 permits.

use http::HeaderMap;
use http::header::RANGE;
use s3s::dto::Range;

/// Returns the single byte range of `headers`, or `None` if `Range` is absent or must be ignored.
pub(super) fn parse_byte_range(headers: &HeaderMap) -> Option<Range> {
    let mut values = headers.get_all(RANGE).iter();
    let value = values.next().filter(|_| values.next().is_none())?;
    let (unit, specification) = value.to_str().ok()?.split_once('=')?;
    if !unit.eq_ignore_ascii_case("bytes") {
        return None;
    }
    let (first, last) = specification.split_once('-')?;
    if first.is_empty() {
        return parse_position(last).map(|length| Range::Suffix { length });
    }
    let first = parse_position(first)?;
    let last = match last {
        "" => None,
        text => Some(parse_position(text).filter(|&last| last >= first)?),
    };
    Some(Range::Int { first, last })
}

/// Parses decimal digits, and saturates at `u64::MAX`, which exceeds the size of every object.
fn parse_position(text: &str) -> Option<u64> {
    let is_number = !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    is_number.then(|| text.parse().unwrap_or(u64::MAX))
}
