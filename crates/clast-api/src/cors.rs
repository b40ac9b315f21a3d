//! Cross-origin resource sharing on the S3 endpoint, for S3 and FDSN alike.
//!
//! No response allows credentials, so a page can never use a password that its browser has cached.

use std::str::FromStr;

use http::header::{
    ACCESS_CONTROL_ALLOW_HEADERS, ACCESS_CONTROL_ALLOW_METHODS, ACCESS_CONTROL_ALLOW_ORIGIN,
    ACCESS_CONTROL_EXPOSE_HEADERS, ACCESS_CONTROL_MAX_AGE, ACCESS_CONTROL_REQUEST_HEADERS,
    ACCESS_CONTROL_REQUEST_METHOD, AUTHORIZATION, ORIGIN, VARY,
};
use http::{HeaderValue, Method, StatusCode, Uri};
use s3s::{HttpRequest, HttpResponse, S3Result};

use crate::query::parse_parameters;
use crate::router::is_fdsn_request;
use crate::s3::Domains;
use crate::s3::error::create_custom_error;
use crate::s3::guard::SIGNATURE_PARAMETERS;

const PREFLIGHT_MAX_AGE_SECONDS: u32 = 3600;

/// `*`, or the origin of web pages in the form in which browsers send it.
#[derive(Clone, Debug)]
pub struct CorsOrigin(String);

/// The text is not a [`CorsOrigin`].
#[derive(Debug, thiserror::Error)]
#[error("expected *, http://HOST[:PORT] or https://HOST[:PORT]")]
pub struct InvalidCorsOrigin;

impl FromStr for CorsOrigin {
    type Err = InvalidCorsOrigin;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = text.trim().to_ascii_lowercase();
        if text == "*" {
            return Ok(Self(text));
        }
        let uri = Uri::from_str(&text).map_err(|_| InvalidCorsOrigin)?;
        let default_port = match uri.scheme_str() {
            Some("http") => ":80",
            Some("https") => ":443",
            _ => return Err(InvalidCorsOrigin),
        };
        if uri.path() != "/" || text.contains(['*', '@', '?', '#']) {
            return Err(InvalidCorsOrigin);
        }
        Ok(Self(
            text.trim_end_matches('/')
                .trim_end_matches(default_port)
                .to_owned(),
        ))
    }
}

/// Which web pages may use the S3 endpoint.
#[derive(Clone, Debug)]
pub struct CorsPolicy {
    /// The origins that may send any request.
    pub origins: Vec<CorsOrigin>,
    /// Whether every origin may send reads without credentials.
    pub allows_public_reads: bool,
}

impl CorsPolicy {
    /// Returns the `Access-Control-Allow-Origin` of `request`, or of the request that it announces.
    pub(crate) fn find_allowed_origin(
        &self,
        request: &HttpRequest,
        domains: &Domains,
    ) -> Option<HeaderValue> {
        let origin = request.headers().get(ORIGIN)?;
        if (self.origins.iter()).any(|allowed| allowed.0 == "*" || *origin == allowed.0) {
            return Some(origin.clone());
        }
        (self.allows_public_reads && is_anonymous_read(request, domains))
            .then(|| HeaderValue::from_static("*"))
    }
}

/// Returns the announced method if `request` is a preflight request.
pub(crate) fn find_preflight_method(request: &HttpRequest) -> Option<&HeaderValue> {
    (request.headers().get(ACCESS_CONTROL_REQUEST_METHOD))
        .filter(|_| request.method() == Method::OPTIONS)
}

fn is_anonymous_read(request: &HttpRequest, domains: &Domains) -> bool {
    let method = find_preflight_method(request)
        .map_or(request.method().as_str().as_bytes(), HeaderValue::as_bytes);
    let is_read = matches!(method, b"GET" | b"HEAD")
        || method == b"POST" && is_fdsn_request(request, domains);
    let headers = request.headers();
    let mut announced_headers = (headers.get_all(ACCESS_CONTROL_REQUEST_HEADERS).iter())
        .flat_map(|list| list.as_bytes().split(|&byte| byte == b','));
    let has_credentials = headers.contains_key(AUTHORIZATION)
        || announced_headers.any(|name| name.trim_ascii().eq_ignore_ascii_case(b"authorization"))
        || parse_parameters(request.uri()).any(|(name, _)| SIGNATURE_PARAMETERS.contains(&&*name));
    is_read && !has_credentials
}

/// Permits the method and headers that `request` announces, if `is_allowed` is set.
pub(crate) fn answer_preflight(request: &HttpRequest, is_allowed: bool) -> S3Result<HttpResponse> {
    if !is_allowed {
        let message = "the request needs an Origin that is in the gateway's cors_origins";
        return Err(create_custom_error(
            "AccessForbidden",
            StatusCode::FORBIDDEN,
            message.into(),
        ));
    }
    let mut response = HttpResponse::default();
    let headers = response.headers_mut();
    headers.insert(ACCESS_CONTROL_MAX_AGE, PREFLIGHT_MAX_AGE_SECONDS.into());
    for (request_name, response_name) in [
        (ACCESS_CONTROL_REQUEST_METHOD, ACCESS_CONTROL_ALLOW_METHODS),
        (ACCESS_CONTROL_REQUEST_HEADERS, ACCESS_CONTROL_ALLOW_HEADERS),
    ] {
        for value in request.headers().get_all(request_name) {
            headers.append(&response_name, value.clone());
        }
    }
    Ok(response)
}

/// Lets pages of `allowed_origin` read `response` and all of its headers.
pub(crate) fn insert_headers(response: &mut HttpResponse, allowed_origin: Option<HeaderValue>) {
    let headers = response.headers_mut();
    // A cache must not answer a cross-origin request with the response to a navigation.
    headers.append(VARY, HeaderValue::from_static("Origin"));
    if let Some(origin) = allowed_origin {
        headers.insert(ACCESS_CONTROL_ALLOW_ORIGIN, origin);
        headers.insert(ACCESS_CONTROL_EXPOSE_HEADERS, HeaderValue::from_static("*"));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn origin_is_normalized_to_the_form_of_browsers() {
        for (text, expected) in [
            ("*", Some("*")),
            ("HTTPS://Portal.test:443/", Some("https://portal.test")),
            ("http://portal.test:8080", Some("http://portal.test:8080")),
            ("portal.test", None),
            ("https://portal.test/app", None),
            ("https://*.portal.test", None),
        ] {
            let origin = CorsOrigin::from_str(text).ok();
            assert_eq!(origin.map(|origin| origin.0).as_deref(), expected, "{text}");
        }
    }
}
