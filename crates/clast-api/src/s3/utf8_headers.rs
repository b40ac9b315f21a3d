//! Requests with a valid header that s3s 0.14 refuses to parse: UTF-8 in a stored header, a list in
//! several lines, or a date in another form than the preferred one. A `Range` that s3s refuses takes the
//! same path, because RFC 9110 has it served or ignored.
//!
//! s3s verifies the signature of such a header first, and no hook can change a request between those
//! steps. So a custom route takes the verified request, and passes it without its signature and those
//! headers to a second service, whose handlers restore them.

use http::header::{AUTHORIZATION, RANGE};
use http::{Extensions, HeaderMap, HeaderValue, Uri};
use s3s::auth::Credentials;
use s3s::dto::{Range, Timestamp, TimestampFormat};
use s3s::service::S3Service;
use s3s::{Body, HttpRequest, S3Request, S3Response, S3Result, s3_error};

use super::attributes::{STORED_HEADERS, insert_header};
use super::guard::SIGNATURE_PARAMETERS;
use super::{call_service, get_header};
use crate::query::parse_parameters;

/// The request as s3s verified it, without its body. No client can set an extension.
#[derive(Clone)]
struct VerifiedRequest(S3Request<()>);

/// The headers whose lines form one comma-separated list.
const LIST_HEADERS: [&str; 5] = [
    "cache-control",
    "content-encoding",
    "content-language",
    "if-match",
    "if-none-match",
];
/// HTTP permits three forms of a date, and gives a meaning to an invalid one.
const DATE_HEADERS: [&str; 5] = [
    "expires",
    "if-modified-since",
    "if-unmodified-since",
    "x-amz-copy-source-if-modified-since",
    "x-amz-copy-source-if-unmodified-since",
];

pub(super) fn needs_forwarding(uri: &Uri, headers: &HeaderMap) -> bool {
    list_refused_headers(headers).next().is_some()
        || parse_parameters(uri).any(|(name, value)| is_refused_parameter(&name, &value))
}

fn list_refused_headers(headers: &HeaderMap) -> impl Iterator<Item = &'static str> {
    let has_utf8 = |name: &&str| get_header(headers, *name).is_some_and(|value| !value.is_ascii());
    let is_repeated = |name: &&str| headers.get_all(*name).iter().count() > 1;
    let has_other_date = |name: &&str| get_header(headers, *name).is_some_and(is_refused_date);
    (STORED_HEADERS.into_iter().filter(has_utf8))
        .chain(LIST_HEADERS.into_iter().filter(is_repeated))
        .chain(DATE_HEADERS.into_iter().filter(has_other_date))
        .chain(has_refused_range(headers).then_some("range"))
}

fn has_refused_range(headers: &HeaderMap) -> bool {
    let mut values = headers.get_all(RANGE).iter();
    values.next().is_some_and(|value| {
        values.next().is_some() || !value.to_str().is_ok_and(|text| Range::parse(text).is_ok())
    })
}

fn is_refused_parameter(name: &str, value: &str) -> bool {
    name == "response-expires" && is_refused_date(value)
}

fn is_refused_date(text: &str) -> bool {
    Timestamp::parse(TimestampFormat::HttpDate, text).is_err()
}

/// Gives each list in `headers` a single line.
fn join_list_headers(headers: &mut HeaderMap) -> S3Result<()> {
    for name in LIST_HEADERS {
        let lines = Vec::from_iter(headers.get_all(name).iter().map(HeaderValue::as_bytes));
        if lines.len() > 1 {
            let list = String::from_utf8(lines.join(&b", "[..]))
                .map_err(|_| s3_error!(InvalidArgument, "the header {name} is not UTF-8"))?;
            insert_header(headers, name, &list)?;
        }
    }
    Ok(())
}

/// Passes `verified` to `service`, which must have no custom route.
pub(super) async fn forward_request(
    service: &S3Service,
    verified: S3Request<Body>,
) -> S3Result<S3Response<Body>> {
    let mut request = HttpRequest::default();
    let mut verified = verified.map_input(|body| *request.body_mut() = body);
    *request.method_mut() = verified.method.clone();
    *request.uri_mut() = remove_parameters(&verified.uri);
    *request.headers_mut() = verified.headers.clone();
    request.headers_mut().remove(AUTHORIZATION);
    for name in list_refused_headers(&verified.headers) {
        request.headers_mut().remove(name);
    }
    join_list_headers(&mut verified.headers)?;
    request.extensions_mut().insert(VerifiedRequest(verified));

    let (head, body) = call_service(service, request).await?.into_parts();
    let mut response = S3Response::with_status(body, head.status);
    response.headers = head.headers;
    response.extensions = head.extensions;
    Ok(response)
}

/// Removes the signature, and the parameters that s3s refuses.
fn remove_parameters(uri: &Uri) -> Uri {
    let parameters = uri
        .query()
        .unwrap_or_default()
        .split('&')
        .filter(|parameter| {
            !form_urlencoded::parse(parameter.as_bytes()).any(|(name, value)| {
                SIGNATURE_PARAMETERS.contains(&&*name) || is_refused_parameter(&name, &value)
            })
        });
    let target = format!("{}?{}", uri.path(), Vec::from_iter(parameters).join("&"));
    target.parse().unwrap_or_else(|_| uri.clone())
}

/// Returns the credentials of a request that [`forward_request`] has sent.
pub(super) fn find_forwarded_credentials(extensions: &Extensions) -> Option<Credentials> {
    extensions.get::<VerifiedRequest>()?.0.credentials.clone()
}

/// Undoes the changes of [`forward_request`], if it has sent `request`.
pub(super) fn restore_request<T>(mut request: S3Request<T>) -> S3Request<T> {
    match request.extensions.remove() {
        Some(VerifiedRequest(verified)) => verified.map_input(|()| request.input),
        None => request,
    }
}
