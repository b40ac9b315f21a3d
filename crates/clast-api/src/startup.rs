//! Answers requests while the gateway waits for its cluster: the status report, and otherwise 503.

use std::sync::Arc;

use async_trait::async_trait;
use clast_gateway::status::{STARTING_MESSAGE, StartupMonitor};
use http::header::CONNECTION;
use http::{Extensions, HeaderMap, HeaderValue, Method, StatusCode, Uri};
use s3s::auth::{S3Auth, SecretKey};
use s3s::route::S3Route;
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{
    Body, HttpRequest, HttpResponse, S3, S3Error, S3Request, S3Response, S3Result, s3_error,
};

use crate::admin::response::{convert_response, create_text_response, encode_report};
use crate::router::Endpoint;
use crate::s3::guard::prepare_request;
use crate::s3::{Domains, ErrorContext, verify_signature_v2};
use crate::{admin, fdsn};

pub(crate) struct StartupRouter {
    status_route: StatusRoute,
    status_service: S3Service,
}

impl StartupRouter {
    pub(crate) fn new(monitor: Arc<StartupMonitor>) -> Self {
        let route = StatusRoute(monitor);
        let mut builder = S3ServiceBuilder::new(route.clone());
        builder.set_auth(route.clone());
        builder.set_route(route.clone());
        Self {
            status_route: route,
            status_service: builder.build(),
        }
    }

    pub(crate) async fn handle_request(
        &self,
        endpoint: Endpoint,
        mut request: HttpRequest,
    ) -> HttpResponse {
        let domains = Domains::new(&[]);
        let context = ErrorContext::new(&mut request, &domains);
        let path = request.uri().path();
        let is_status_request = request.method() == Method::GET
            && path.strip_prefix(admin::PATH_PREFIX) == Some("status");
        let result = if is_status_request {
            self.get_status(request, &domains).await
        } else if endpoint == Endpoint::Admin || path.starts_with(fdsn::PATH_PREFIX) {
            let status = StatusCode::SERVICE_UNAVAILABLE;
            Ok(create_text_response(status, STARTING_MESSAGE))
        } else {
            Err(create_refusal())
        };
        let mut response = context.encode_result(result);
        // The body of the request is unread.
        (response.headers_mut()).insert(CONNECTION, HeaderValue::from_static("close"));
        response
    }

    async fn get_status(
        &self,
        mut request: HttpRequest,
        domains: &Domains,
    ) -> S3Result<HttpResponse> {
        prepare_request(&mut request, domains)?;
        let request = verify_signature_v2(request, domains, &self.status_route).await?;
        let response = self.status_service.call(request.map(|_| Body::empty()));
        response.await.map_err(|_| create_refusal())
    }
}

fn create_refusal() -> S3Error {
    s3_error!(ServiceUnavailable, "{STARTING_MESSAGE}")
}

/// Serves the status report to a request that is signed with the gateway's initial key.
#[derive(Clone)]
struct StatusRoute(Arc<StartupMonitor>);

impl S3 for StatusRoute {}

#[async_trait]
impl S3Auth for StatusRoute {
    async fn get_secret_key(&self, access_key: &str) -> S3Result<SecretKey> {
        let key = (self.0.get_initial_key()).filter(|key| key.access_key == access_key);
        Ok(key.ok_or_else(create_refusal)?.secret_key.as_str().into())
    }
}

/// The default `check_access` refuses a request without a signature.
#[async_trait]
impl S3Route for StatusRoute {
    fn is_match(&self, _: &Method, _: &Uri, _: &HeaderMap, _: &mut Extensions) -> bool {
        true
    }

    async fn call(&self, _: S3Request<Body>) -> S3Result<S3Response<Body>> {
        encode_report(&self.0.get_status().await).map(convert_response)
    }
}
