//! The FDSN web services: dataselect, availability, and a proxy for station.

mod availability;
mod buckets;
mod dataselect;
mod digest;
mod error;
mod path;
mod request;
mod service;
mod station;
mod table;

use std::sync::Arc;

use clast_gateway::Gateway;
use clast_metadata::AccessKey;
use clast_planner::Timestamp;
use clast_waveform::Search;
use futures::FutureExt;
use http::header::{CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use http::{HeaderValue, StatusCode, Uri};
use s3s::{Body, HttpRequest, HttpResponse};

use self::digest::{DigestAuthenticator, VerifiedDigest};
use self::error::FdsnError;
use self::path::ServicePath;
use self::request::{Query, receive_body};
use self::service::Service;
pub use self::station::StationProxy;
use crate::accounting::{self, update_record};
use crate::caller::AnonymousCaller;
use crate::request_id::RequestId;

pub(crate) const PATH_PREFIX: &str = "/fdsnws/";

const TEXT_TYPE: &str = "text/plain; charset=utf-8";

/// A resource that takes a query.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Operation {
    Records,
    Spans,
    Extents,
}

pub(crate) struct FdsnServices {
    gateway: Arc<Gateway>,
    authenticator: DigestAuthenticator,
    station_proxy: Option<StationProxy>,
}

impl FdsnServices {
    pub(crate) fn new(gateway: Arc<Gateway>, station_proxy: Option<StationProxy>) -> Self {
        Self {
            authenticator: DigestAuthenticator::new(gateway.clone()),
            gateway,
            station_proxy,
        }
    }

    /// Answers a request whose path starts with [`PATH_PREFIX`].
    pub(crate) async fn handle_request(&self, mut request: HttpRequest) -> HttpResponse {
        let request_id = RequestId::get_or_assign(&mut request);
        let uri = request.uri().clone();
        let path = ServicePath::parse(uri.path());
        let result = match (path.get_service(), &path.segments[..], &self.station_proxy) {
            (Some(service), [_, "1"], _) => Ok(create_response(
                TEXT_TYPE,
                service.describe_usage(path.base_path),
            )),
            (Some(service), [_, "1", resource], _) => {
                self.handle_resource(&path, service, resource, request)
                    .await
            }
            (None, ["station", "1", resource], Some(proxy)) => {
                match path.find_corrected_base_path() {
                    // ObsPy would take this WADL for that of another service.
                    Some(base_path) if *resource == "application.wadl" => Err(FdsnError::new(
                        StatusCode::NOT_FOUND,
                        format!("the station service needs the base URL {base_path}"),
                    )),
                    _ => proxy.forward_request(resource, request).await,
                }
            }
            _ => Err(FdsnError::new(
                StatusCode::NOT_FOUND,
                "this gateway has no such service",
            )),
        };
        result.unwrap_or_else(|error| error.into_response(&uri, request_id))
    }

    /// Answers a dataselect query whose S3 signature has identified `key`.
    pub(crate) async fn handle_signed_query(
        &self,
        key: AccessKey,
        bucket: Option<&str>,
        uri: &Uri,
    ) -> HttpResponse {
        update_record(|record| record.set_service(accounting::Service::Fdsn));
        let mut request = HttpRequest::default();
        *request.uri_mut() = uri.clone();
        let result = self
            .run_query(Operation::Records, Some(key), None, bucket, request)
            .await;
        result.unwrap_or_else(FdsnError::into_brief_response)
    }

    async fn handle_resource(
        &self,
        path: &ServicePath<'_>,
        service: Service,
        resource: &str,
        mut request: HttpRequest,
    ) -> Result<HttpResponse, FdsnError> {
        let operation = match (service, resource) {
            (_, "version") => {
                return Ok(create_response(TEXT_TYPE, service.get_version().to_owned()));
            }
            (_, "application.wadl") => {
                return Ok(create_response(
                    "application/xml",
                    service.build_wadl(path.base_path),
                ));
            }
            (Service::Dataselect, "query" | "queryauth") => Operation::Records,
            (Service::Availability, "query" | "queryauth") => Operation::Spans,
            (Service::Availability, "extent" | "extentauth") => Operation::Extents,
            _ => return Err(FdsnError::from_unknown_resource(resource)),
        };
        let mut credentials = None;
        if resource.ends_with("auth") {
            let (key, _) = credentials.insert(
                self.authenticator
                    .authenticate_request(&mut request)
                    .await?,
            );
            update_record(|record| record.set_access_key(key));
        }
        let (key, digest) = credentials.unzip();
        self.run_query(
            operation,
            key,
            digest,
            path.get_bucket().as_deref(),
            request,
        )
        .await
    }

    /// `digest` has identified `key`.
    async fn run_query(
        &self,
        operation: Operation,
        key: Option<AccessKey>,
        digest: Option<VerifiedDigest>,
        bucket: Option<&str>,
        request: HttpRequest,
    ) -> Result<HttpResponse, FdsnError> {
        let caller = match &key {
            Some(key) => &key.id,
            None => AnonymousCaller::get_name(request.extensions()),
        };
        let permit = self.gateway.waveforms().admit_query(caller).await?;
        let http_version = request.version();
        let uri = request.uri().clone();
        let body = receive_body(request, Some(&permit)).await?;
        if let Some(digest) = digest {
            self.authenticator.check_nonce(&digest, body.as_deref())?;
        }
        let mut query = Query::parse(&uri, body)?;
        let no_data_status = query.take_choice(
            "nodata",
            &[
                ("204", StatusCode::NO_CONTENT),
                ("404", StatusCode::NOT_FOUND),
            ],
        )?;
        let search = query.take_search(permit, operation == Operation::Records)?;
        if let Some(time) = search.as_of {
            self.gateway.waveforms().finalize_time(time).boxed().await?;
        }
        let answer_query = |search: Search| {
            let query = query.clone();
            async move {
                if operation == Operation::Records {
                    dataselect::select_records(&self.gateway, &search, query, http_version).await
                } else {
                    let is_extent = operation == Operation::Extents;
                    availability::list_availability(&self.gateway, &search, query, is_extent).await
                }
            }
        };
        let response = buckets::run_in_buckets(
            &self.gateway,
            key.as_ref(),
            bucket,
            &search,
            operation != Operation::Records,
            answer_query,
        )
        .await?;
        response.ok_or_else(|| FdsnError::new(no_data_status, "no data matches the request"))
    }
}

fn create_response(content_type: &'static str, body: impl Into<Body>) -> HttpResponse {
    let mut response = HttpResponse::new(body.into());
    let headers = response.headers_mut();
    headers.insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    headers.insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    response
}

fn format_timestamp(timestamp: Timestamp) -> String {
    humantime::format_rfc3339_seconds(timestamp.into()).to_string()
}
