//! The S3 front end.
//!
//! A request passes through `guard`, then s3s (signature, routing, XML), then `auth` (permission,
//! existence of the bucket), and then reaches the handler of its operation.

mod addressing;
mod attributes;
pub(crate) mod auth;
mod body;
mod bucket;
mod byte_range;
mod checksum;
mod completion;
mod conditions;
mod copy;
mod delete;
pub(crate) mod error;
mod error_document;
mod get;
mod get_attributes;
pub(crate) mod guard;
mod header_parameters;
mod keep_alive;
mod layout;
mod list;
mod listing_budget;
pub(crate) mod lookup;
mod multipart;
mod operations;
mod put;
mod routes;
mod signature_v2;
mod tagging;
mod unsupported;
mod utf8_headers;
mod xml_text;

use std::sync::Arc;

use clast_gateway::Gateway;
use clast_metadata::Checksum;
use http::header::{AsHeaderName, CONTENT_RANGE};
use http::{HeaderMap, Method, StatusCode};
use s3s::config::{S3Config, StaticConfigProvider};
use s3s::header::X_AMZ_COPY_SOURCE;
use s3s::route::S3Route;
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{HttpRequest, HttpResponse, S3Result, StdError, s3_error};

pub(crate) use self::addressing::Domains;
pub use self::addressing::{InvalidDomain, parse_domain};
use self::auth::Authorizer;
pub(crate) use self::error_document::ErrorContext;
pub use self::layout::{InvalidSiteEndpoint, SiteEndpoint};
use self::listing_budget::ListingBudget;
use self::operations::Operations;
use self::routes::CustomRoutes;
pub(crate) use self::signature_v2::verify_signature_v2;
pub(crate) use self::unsupported::is_common_parameter;
use crate::caller::AnonymousCaller;
use crate::request_body::BodyMonitor;

/// A completion that lists 10,000 parts with SHA-512 checksums takes under 3 MiB.
const MAX_XML_BODY_LENGTH: usize = 4 << 20;

/// Serves the requests that carry an AWS signature: S3 and the admin API.
#[derive(Clone)]
pub(crate) struct SignedService {
    service: S3Service,
    authorizer: Authorizer,
    listings: ListingBudget,
    pub(crate) domains: Domains,
}

impl SignedService {
    pub(crate) fn new(
        gateway: Arc<Gateway>,
        region: String,
        domains: Domains,
        site_endpoints: Vec<SiteEndpoint>,
        admin_route: impl S3Route,
    ) -> Self {
        let mut config = S3Config::default();
        config.xml_max_body_size = MAX_XML_BODY_LENGTH;
        let config = Arc::new(StaticConfigProvider::new(Arc::new(config)));
        let listings = ListingBudget::new(gateway.admission().clone());
        let create_builder = || {
            let mut builder = S3ServiceBuilder::new(Operations {
                gateway: gateway.clone(),
                region: region.clone(),
                domains: domains.clone(),
                site_endpoints: site_endpoints.clone(),
                listings: listings.clone(),
            });
            builder.set_config(config.clone());
            builder.set_auth(Authorizer::new(gateway.clone()));
            builder.set_access(Authorizer::new(gateway.clone()));
            builder.set_host(domains.clone());
            builder
        };
        let mut builder = create_builder();
        builder.set_route(CustomRoutes {
            gateway: gateway.clone(),
            domains: domains.clone(),
            admin_route,
            forwarding_service: create_builder().build(),
        });
        Self {
            service: builder.build(),
            authorizer: Authorizer::new(gateway),
            listings,
            domains,
        }
    }

    pub(crate) async fn handle_request(&self, mut request: HttpRequest) -> HttpResponse {
        if let Err(error) = guard::prepare_request(&mut request, &self.domains) {
            return ErrorContext::new(&mut request, &self.domains).encode_result(Err(error));
        }
        // These operations may have to copy or compare a whole object.
        if completion::is_completion(request.method(), request.uri())
            || request.method() == Method::PUT && request.headers().contains_key(X_AMZ_COPY_SOURCE)
        {
            let service = self.clone();
            let operation = async move { service.build_response(request).await };
            return keep_alive::run_with_keep_alive(operation).await;
        }
        self.build_response(request).await
    }

    async fn build_response(&self, mut request: HttpRequest) -> HttpResponse {
        let context = ErrorContext::new(&mut request, &self.domains);
        let response = context.encode_result(self.run_operation(request).await);
        (self.listings.charge_response(response))
            .unwrap_or_else(|error| context.encode_result(Err(error)))
    }

    async fn run_operation(&self, request: HttpRequest) -> S3Result<HttpResponse> {
        let mut request = verify_signature_v2(request, &self.domains, &self.authorizer).await?;
        let monitor = request.extensions().get::<Arc<BodyMonitor>>().cloned();
        let result = match unsupported::reject_bucket_tags(&mut request, &self.domains).await {
            Ok(()) => call_service(&self.service, request).await,
            Err(error) => Err(error),
        };
        if let Some(error) = monitor.and_then(|monitor| monitor.get_violation()) {
            return Err(error);
        }
        let mut response = result?;
        // s3s derives this status for GetObject but not for HeadObject.
        if response.status() == StatusCode::OK && response.headers().contains_key(CONTENT_RANGE) {
            *response.status_mut() = StatusCode::PARTIAL_CONTENT;
        }
        get_attributes::unquote_etag(&mut response);
        Ok(response)
    }
}

async fn call_service(service: &S3Service, request: HttpRequest) -> S3Result<HttpResponse> {
    let result = service.call(request).await;
    result.map_err(|error| s3_error!(InternalError, "{}", StdError::from(error)))
}

/// Returns the caller whose share of the gateway `request` uses.
fn get_caller<T>(request: &s3s::S3Request<T>) -> &str {
    match &request.credentials {
        Some(credentials) => &credentials.access_key,
        None => AnonymousCaller::get_name(&request.extensions),
    }
}

/// Returns the first value of the header `name` if it is valid UTF-8.
fn get_header(headers: &HeaderMap, name: impl AsHeaderName) -> Option<&str> {
    str::from_utf8(headers.get(name)?.as_bytes()).ok()
}

/// An entry of the part list.
struct ListedPart {
    number: u32,
    etag: String,
    checksums: Vec<Checksum>,
}
