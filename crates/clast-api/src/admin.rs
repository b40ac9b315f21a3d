//! The admin API, `/health` and `/metrics`.
//!
//! The admin API is a custom route of the S3 service, so its requests are signed like S3 requests.

use std::fmt::Display;
use std::sync::Arc;

use async_trait::async_trait;
use clast_gateway::Gateway;
use clast_gateway::status::{ErrorReport, StatReport, VolumeReport};
use clast_metadata::Permission;
use clast_planner::VolumeId;
use http::header::CONTENT_TYPE;
use http::{Extensions, HeaderMap, HeaderValue, Method, StatusCode, Uri};
use s3s::route::S3Route;
use s3s::{Body, HttpResponse, S3Error, S3Request, S3Response, S3Result, s3_error};
use serde::Serialize;

use crate::query::find_parameter;
use crate::s3::auth::{Requirement, authorize_request};
use crate::s3::bucket::require_bucket;
use crate::s3::error::MapS3Error;
use crate::s3::get::require_manifest;

pub(crate) const PATH_PREFIX: &str = "/clast-admin/v1/";

pub(crate) struct AdminApi {
    gateway: Arc<Gateway>,
}

impl AdminApi {
    pub(crate) fn new(gateway: Arc<Gateway>) -> Self {
        Self { gateway }
    }

    async fn handle_request(&self, request: &S3Request<Body>) -> S3Result<HttpResponse> {
        let gateway = &self.gateway;
        let resource = &request.uri.path()[PATH_PREFIX.len()..];
        if request.method != Method::GET {
            return Err(s3_error!(
                MethodNotAllowed,
                "the admin API supports only GET, not {}",
                request.method
            ));
        }
        if resource == "stat" {
            return Ok(create_json_response(
                StatusCode::OK,
                &self.describe_object(request).await?,
            ));
        }
        authorize_request(gateway, request.credentials.as_ref(), Requirement::Admin).await?;
        Ok(match resource.split('/').collect::<Vec<_>>()[..] {
            ["status"] => create_json_response(StatusCode::OK, &gateway.get_status().await),
            ["volumes"] => create_json_response(
                StatusCode::OK,
                &gateway.list_volumes().await.map_s3_error()?,
            ),
            ["volumes", id] => {
                create_json_response(StatusCode::OK, &self.describe_volume(id).await?)
            }
            ["metrics"] => encode_metrics(gateway),
            _ => {
                return Err(s3_error!(
                    NoSuchResource,
                    "the admin API has no resource {resource:?}"
                ));
            }
        })
    }

    async fn describe_volume(&self, id: &str) -> S3Result<VolumeReport> {
        let id = id
            .parse()
            .map_err(|_| s3_error!(InvalidArgument, "the volume ID {id:?} is not a number"))?;
        let report = self
            .gateway
            .find_volume(VolumeId(id))
            .await
            .map_s3_error()?;
        report.ok_or_else(|| s3_error!(NoSuchResource, "volume {id} does not exist"))
    }

    async fn describe_object(&self, request: &S3Request<Body>) -> S3Result<StatReport> {
        let gateway = &self.gateway;
        let get_parameter = |name| {
            find_parameter(&request.uri, name)
                .ok_or_else(|| s3_error!(InvalidArgument, "the query parameter {name} is missing"))
        };
        let (bucket, key) = (get_parameter("bucket")?, get_parameter("key")?);
        let requirement = Requirement::Bucket(&bucket, Permission::Read);
        authorize_request(gateway, request.credentials.as_ref(), requirement).await?;
        require_bucket(gateway, &bucket).await?;
        let manifest = require_manifest(gateway, &bucket, &key).await?;
        Ok(gateway.describe_object(&manifest))
    }
}

#[async_trait]
impl S3Route for AdminApi {
    fn is_match(&self, _: &Method, uri: &Uri, _: &HeaderMap, _: &mut Extensions) -> bool {
        uri.path().starts_with(PATH_PREFIX)
    }

    async fn call(&self, request: S3Request<Body>) -> S3Result<S3Response<Body>> {
        let response = self
            .handle_request(&request)
            .await
            .unwrap_or_else(create_error_response);
        let (parts, body) = response.into_parts();
        Ok(S3Response {
            status: Some(parts.status),
            ..S3Response::with_headers(body, parts.headers)
        })
    }
}

/// Answers 200 when a write would succeed, and otherwise 503 with the reason.
pub(crate) async fn check_health(gateway: &Gateway) -> HttpResponse {
    match gateway.objects().check_ready().await {
        Ok(()) => create_text_response(StatusCode::OK, "ok"),
        Err(error) => create_text_response(StatusCode::SERVICE_UNAVAILABLE, error),
    }
}

pub(crate) fn encode_metrics(gateway: &Gateway) -> HttpResponse {
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &gateway.metrics().lock())
        .expect("writing to a String cannot fail");
    create_response(
        StatusCode::OK,
        "application/openmetrics-text; version=1.0.0; charset=utf-8",
        text,
    )
}

pub(crate) fn create_text_response(status: StatusCode, text: impl Display) -> HttpResponse {
    create_response(status, "text/plain; charset=utf-8", format!("{text}\n"))
}

fn create_error_response(error: S3Error) -> HttpResponse {
    let report = ErrorReport {
        code: error.code().as_str().to_owned(),
        message: error.message().unwrap_or_default().to_owned(),
    };
    create_json_response(
        error
            .status_code()
            .unwrap_or(StatusCode::INTERNAL_SERVER_ERROR),
        &report,
    )
}

fn create_json_response(status: StatusCode, report: &impl Serialize) -> HttpResponse {
    let json = serde_json::to_string(report).expect("reports have only string keys");
    create_response(status, "application/json", json)
}

fn create_response(status: StatusCode, content_type: &'static str, body: String) -> HttpResponse {
    let mut response = HttpResponse::new(Body::from(body));
    *response.status_mut() = status;
    response
        .headers_mut()
        .insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}
