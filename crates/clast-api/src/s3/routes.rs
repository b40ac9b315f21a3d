//! The requests that s3s authenticates but does not parse.

use std::sync::Arc;

use async_trait::async_trait;
use clast_gateway::Gateway;
use http::{Extensions, HeaderMap, Method, Uri};
use s3s::route::S3Route;
use s3s::service::S3Service;
use s3s::{Body, S3Request, S3Response, S3Result, s3_error};

use super::addressing::Domains;
use super::completion::{complete_upload, is_completion};
use super::utf8_headers::{forward_request, needs_forwarding};

pub(super) struct CustomRoutes<R> {
    pub(super) gateway: Arc<Gateway>,
    pub(super) domains: Domains,
    pub(super) admin_route: R,
    pub(super) forwarding_service: S3Service,
}

impl<R: S3Route> CustomRoutes<R> {
    fn is_admin_request(&self, method: &Method, uri: &Uri, headers: &HeaderMap) -> bool {
        self.admin_route
            .is_match(method, uri, headers, &mut Extensions::new())
            && !self.domains.is_virtual_host(headers)
    }
}

#[async_trait]
impl<R: S3Route> S3Route for CustomRoutes<R> {
    fn is_match(
        &self,
        method: &Method,
        uri: &Uri,
        headers: &HeaderMap,
        _: &mut Extensions,
    ) -> bool {
        self.is_admin_request(method, uri, headers)
            || is_completion(method, uri)
            || needs_forwarding(uri, headers)
    }

    /// The second service authorizes a forwarded request, which may be an anonymous read.
    async fn check_access(&self, request: &mut S3Request<Body>) -> S3Result<()> {
        let (method, uri) = (&request.method, &request.uri);
        if self.is_admin_request(method, uri, &request.headers) {
            return self.admin_route.check_access(request).await;
        }
        if request.credentials.is_none() && is_completion(method, uri) {
            return Err(s3_error!(AccessDenied, "Signature is required"));
        }
        Ok(())
    }

    async fn call(&self, request: S3Request<Body>) -> S3Result<S3Response<Body>> {
        if self.is_admin_request(&request.method, &request.uri, &request.headers) {
            self.admin_route.call(request).await
        } else if is_completion(&request.method, &request.uri) {
            complete_upload(&self.gateway, &self.domains, request).await
        } else {
            forward_request(&self.forwarding_service, request).await
        }
    }
}
