//! Writes with UTF-8 in a stored header, such as a file name in `Content-Disposition`.
//!
//! s3s 0.14 verifies the signature of such a header and then refuses to parse it, and no hook can
//! change a request between those steps. So a custom route takes the verified request, and passes it
//! without its signature and those headers to a second service, whose handlers restore them.

use http::header::AUTHORIZATION;
use http::{Extensions, HeaderMap, Method, Uri};
use s3s::auth::Credentials;
use s3s::service::S3Service;
use s3s::{Body, HttpRequest, S3Request, S3Response, S3Result};

use super::attributes::STORED_HEADERS;
use super::guard::SIGNATURE_PARAMETERS;
use super::{call_service, get_header};

/// The request as s3s verified it, without its body. No client can set an extension.
#[derive(Clone)]
struct VerifiedRequest(S3Request<()>);

pub(super) fn is_utf8_write(method: &Method, headers: &HeaderMap) -> bool {
    matches!(*method, Method::PUT | Method::POST) && list_utf8_headers(headers).next().is_some()
}

fn list_utf8_headers(headers: &HeaderMap) -> impl Iterator<Item = &'static str> {
    let has_utf8 = |name: &&str| get_header(headers, *name).is_some_and(|value| !value.is_ascii());
    STORED_HEADERS.into_iter().filter(has_utf8)
}

/// Passes `verified` to `service`, which must have no custom route.
pub(super) async fn forward_request(
    service: &S3Service,
    verified: S3Request<Body>,
) -> S3Result<S3Response<Body>> {
    let mut request = HttpRequest::default();
    let verified = verified.map_input(|body| *request.body_mut() = body);
    *request.method_mut() = verified.method.clone();
    *request.uri_mut() = remove_signature(&verified.uri);
    *request.headers_mut() = verified.headers.clone();
    request.headers_mut().remove(AUTHORIZATION);
    for name in list_utf8_headers(&verified.headers) {
        request.headers_mut().remove(name);
    }
    request.extensions_mut().insert(VerifiedRequest(verified));

    let (head, body) = call_service(service, request).await?.into_parts();
    let mut response = S3Response::with_status(body, head.status);
    response.headers = head.headers;
    Ok(response)
}

fn remove_signature(uri: &Uri) -> Uri {
    let parameters = uri
        .query()
        .unwrap_or_default()
        .split('&')
        .filter(|parameter| {
            !form_urlencoded::parse(parameter.as_bytes())
                .any(|(name, _)| SIGNATURE_PARAMETERS.contains(&&*name))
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
