//! The S3 front end.
//!
//! A request passes through `guard`, then s3s (signature, routing, XML), then `auth` (permission,
//! existence of the bucket), and then reaches the handler of its operation.

mod attributes;
pub(crate) mod auth;
mod body;
pub(crate) mod bucket;
mod checksum;
mod conditions;
pub(crate) mod error;
pub(crate) mod get;
mod guard;
mod list;
mod multipart;
mod operations;
mod put;
mod unsupported;

use std::sync::Arc;

use clast_gateway::Gateway;
use http::header::{AsHeaderName, CONTENT_RANGE};
use http::{HeaderMap, StatusCode};
use s3s::config::{S3Config, StaticConfigProvider};
use s3s::route::S3Route;
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{HttpRequest, HttpResponse, S3Error, S3ErrorCode, S3Result};

use self::auth::Authorizer;
use self::operations::Operations;

/// A completion that lists 10,000 parts with SHA-256 checksums takes under 2 MiB.
const MAX_XML_BODY_LENGTH: usize = 4 << 20;

/// Serves the requests that carry a SigV4 signature: S3 and one custom route.
pub(crate) struct SignedService(S3Service);

impl SignedService {
    pub(crate) fn new(gateway: Arc<Gateway>, region: String, route: impl S3Route) -> Self {
        let mut config = S3Config::default();
        config.xml_max_body_size = MAX_XML_BODY_LENGTH;
        let authorizer = Authorizer::new(gateway.clone());
        let mut builder = S3ServiceBuilder::new(Operations { gateway, region });
        builder.set_config(Arc::new(StaticConfigProvider::new(Arc::new(config))));
        builder.set_auth(authorizer.clone());
        builder.set_access(authorizer);
        builder.set_route(route);
        Self(builder.build())
    }

    pub(crate) async fn handle_request(&self, request: HttpRequest) -> HttpResponse {
        let result = self.call_service(request).await;
        result
            .or_else(S3Error::to_http_response)
            .expect("serializing an error to memory cannot fail")
    }

    async fn call_service(&self, request: HttpRequest) -> S3Result<HttpResponse> {
        guard::check_request(&request)?;
        let result = self.0.call(body::limit_buffering(request)).await;
        let mut response = result
            .map_err(|error| S3Error::with_source(S3ErrorCode::InternalError, error.into()))?;
        // s3s derives this status for GetObject but not for HeadObject.
        if response.status() == StatusCode::OK && response.headers().contains_key(CONTENT_RANGE) {
            *response.status_mut() = StatusCode::PARTIAL_CONTENT;
        }
        Ok(response)
    }
}

/// Returns the key whose share of the memory `request` uses. Anonymous requests have one share.
fn get_access_key<T>(request: &s3s::S3Request<T>) -> &str {
    (request.credentials.as_ref()).map_or("", |credentials| &credentials.access_key)
}

/// Returns the first value of the header `name` if it is valid UTF-8.
fn get_header(headers: &HeaderMap, name: impl AsHeaderName) -> Option<&str> {
    str::from_utf8(headers.get(name)?.as_bytes()).ok()
}
