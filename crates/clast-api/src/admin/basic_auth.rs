//! Guards the pages and metrics of the admin endpoint with HTTP Basic authentication, which
//! browsers and Prometheus support, unlike SigV4.
//!
//! The listen address decides whether credentials are needed, not the client's address, because a
//! reverse proxy on the same machine makes every client look local.

use std::net::IpAddr;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use base64::prelude::{BASE64_STANDARD, Engine};
use clast_gateway::{AccessKeyError, Gateway};
use clast_metadata::KeyScope;
use http::header::{AUTHORIZATION, HOST, WWW_AUTHENTICATE};
use http::uri::Authority;
use http::{HeaderMap, HeaderValue, StatusCode};
use s3s::HttpResponse;

use super::response::create_text_response;
use crate::ApiConfig;

pub(crate) struct BasicAuth {
    is_loopback_listener: bool,
    is_https: bool,
}

impl BasicAuth {
    pub(crate) fn new(config: &ApiConfig) -> Self {
        Self {
            is_loopback_listener: config.admin_listen.ip().to_canonical().is_loopback(),
            is_https: config.tls.is_some(),
        }
    }

    /// Returns the response that refuses a request from `peer`, or `None` if it may proceed.
    pub(crate) async fn find_refusal(
        &self,
        gateway: &Gateway,
        peer: IpAddr,
        headers: &HeaderMap,
    ) -> Option<HttpResponse> {
        if self.is_loopback_listener && has_loopback_host(headers) {
            return None;
        }
        if !self.is_https && !peer.to_canonical().is_loopback() {
            return Some(create_text_response(
                StatusCode::FORBIDDEN,
                "this path needs a password, which is accepted over HTTPS only; set tls_certificate and tls_key",
            ));
        }
        match verify_password(gateway, headers).await {
            Ok(true) => None,
            Err(AccessKeyError::Metadata(_)) => Some(create_text_response(
                StatusCode::SERVICE_UNAVAILABLE,
                "cannot verify the access key: metadata is unavailable",
            )),
            _ => Some(create_challenge()),
        }
    }
}

/// A web page whose DNS name was rebound to a loopback address still sends its own name.
fn has_loopback_host(headers: &HeaderMap) -> bool {
    let authority = headers
        .get(HOST)
        .and_then(|host| Authority::try_from(host.as_bytes()).ok());
    authority.is_some_and(|authority| {
        let host = authority.host().trim_matches(['[', ']']);
        host.eq_ignore_ascii_case("localhost")
            || host
                .parse()
                .is_ok_and(|address: IpAddr| address.is_loopback())
    })
}

fn decode_credentials(headers: &HeaderMap) -> Option<String> {
    let (scheme, encoded) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    let decoded = BASE64_STANDARD.decode(encoded.trim()).ok()?;
    String::from_utf8(decoded)
        .ok()
        .filter(|_| scheme.eq_ignore_ascii_case("basic"))
}

async fn verify_password(gateway: &Gateway, headers: &HeaderMap) -> Result<bool, AccessKeyError> {
    let credentials = decode_credentials(headers).unwrap_or_default();
    let Some((access_key, password)) = credentials.split_once(':') else {
        return Ok(false);
    };
    let secret_key = gateway.access_keys().get_secret_key(access_key).await?;
    if verify_slices_are_equal(secret_key.as_bytes(), password.as_bytes()).is_err() {
        return Ok(false);
    }
    let key = gateway.access_keys().get_operator_key(access_key).await?;
    Ok(matches!(key.scope, KeyScope::Admin | KeyScope::Monitor))
}

fn create_challenge() -> HttpResponse {
    let mut response = create_text_response(
        StatusCode::UNAUTHORIZED,
        "use a monitor or administrator access key as the user name, and its secret key as the password",
    );
    let challenge = HeaderValue::from_static("Basic realm=\"Clast\"");
    response.headers_mut().insert(WWW_AUTHENTICATE, challenge);
    response
}
