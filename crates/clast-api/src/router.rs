//! Dispatches a request to S3, FDSN, the admin API, `/health` or `/metrics`.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Instant;

use clast_gateway::Gateway;
use http::header::{CONNECTION, EXPECT};
use http::{HeaderValue, StatusCode};
use http_body::Body as _;
use s3s::{HttpRequest, HttpResponse};

use crate::accounting::{Service, delay_upload_response};
use crate::admin::basic_auth::BasicAuth;
use crate::admin::response::create_text_response;
use crate::fdsn::{self, FdsnServices};
use crate::metrics::HttpMetrics;
use crate::request_body::BodyLimits;
use crate::s3::{Domains, SignedService};
use crate::{ApiConfig, admin, monitoring};

/// The listener on which a request arrived.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Endpoint {
    S3,
    Admin,
}

/// Returns whether a `request` to the S3 endpoint is for an FDSN service.
pub(crate) fn is_fdsn_request(request: &HttpRequest, domains: &Domains) -> bool {
    request.uri().path().starts_with(fdsn::PATH_PREFIX)
        && !domains.is_virtual_host(request.headers())
}

/// Returns the service of `request`, or `None` for health checks, metrics and the status page.
pub(crate) fn find_service(
    endpoint: Endpoint,
    request: &HttpRequest,
    domains: &Domains,
) -> Option<Service> {
    let has_admin_path = request.uri().path().starts_with(admin::PATH_PREFIX);
    match endpoint {
        _ if has_admin_path && !domains.is_virtual_host(request.headers()) => Some(Service::Admin),
        Endpoint::Admin if !has_admin_path => None,
        Endpoint::S3 if is_fdsn_request(request, domains) => Some(Service::Fdsn),
        _ => Some(Service::S3),
    }
}

pub(crate) struct Router {
    pub(crate) gateway: Arc<Gateway>,
    signed_service: SignedService,
    body_limits: BodyLimits,
    fdsn: Arc<FdsnServices>,
    s3_metrics: HttpMetrics,
    fdsn_metrics: HttpMetrics,
    basic_auth: BasicAuth,
}

impl Router {
    pub(crate) fn new(gateway: Arc<Gateway>, config: &ApiConfig) -> Self {
        let [s3_metrics, fdsn_metrics] = ["s3", "fdsn"]
            .map(|service| HttpMetrics::register(&mut gateway.metrics().lock(), service));
        let fdsn = Arc::new(FdsnServices::new(
            gateway.clone(),
            config.station_proxy.clone(),
        ));
        let admin_api = admin::AdminApi::new(gateway.clone(), fdsn.clone());
        Self {
            signed_service: SignedService::new(
                gateway.clone(),
                config.region.clone(),
                Domains::new(&config.domains),
                config.site_endpoints.clone(),
                admin_api,
            ),
            body_limits: BodyLimits::new(config.client_timeout),
            gateway,
            fdsn,
            s3_metrics,
            fdsn_metrics,
            basic_auth: BasicAuth::new(config),
        }
    }

    pub(crate) async fn handle_request(
        &self,
        endpoint: Endpoint,
        peer: IpAddr,
        mut request: HttpRequest,
    ) -> HttpResponse {
        let has_body = !request.body().is_end_stream();
        let expects_continue = request.headers().contains_key(EXPECT);
        if has_body {
            request = self.body_limits.limit_body(request);
        }
        let mut response = match endpoint {
            Endpoint::S3 => self.handle_s3_request(request).await,
            Endpoint::Admin => self.handle_admin_request(peer, request).await,
        };
        // The body of a refused request may be unread. And hyper sends no `100 Continue` for an
        // empty body, after which botocore misparses the next response on that connection.
        let must_close = if has_body {
            !response.status().is_success()
        } else {
            expects_continue
        };
        if must_close {
            response
                .headers_mut()
                .insert(CONNECTION, HeaderValue::from_static("close"));
        }
        response
    }

    async fn handle_s3_request(&self, request: HttpRequest) -> HttpResponse {
        let start_time = Instant::now();
        let method = request.method().clone();
        let (response, metrics) = if is_fdsn_request(&request, &self.signed_service.domains) {
            (self.fdsn.handle_request(request).await, &self.fdsn_metrics)
        } else {
            (
                self.signed_service.handle_request(request).await,
                &self.s3_metrics,
            )
        };
        metrics.record_request(&method, response.status(), start_time.elapsed());
        delay_upload_response(response).await
    }

    async fn handle_admin_request(&self, peer: IpAddr, request: HttpRequest) -> HttpResponse {
        match request.uri().path() {
            "/health" => admin::status::check_health(&self.gateway).await,
            "/health/read" => admin::status::check_read_health(&self.gateway).await,
            path if path.starts_with(admin::PATH_PREFIX) => {
                self.signed_service.handle_request(request).await
            }
            path => {
                let check = self
                    .basic_auth
                    .find_refusal(&self.gateway, peer, request.headers());
                match check.await {
                    Some(refusal) => refusal,
                    None => self.get_monitoring_resource(path).await,
                }
            }
        }
    }

    async fn get_monitoring_resource(&self, path: &str) -> HttpResponse {
        let response = monitoring::get_resource(&self.gateway, path).await;
        response.unwrap_or_else(|| {
            create_text_response(StatusCode::NOT_FOUND, "the admin endpoint has no such path")
        })
    }
}
