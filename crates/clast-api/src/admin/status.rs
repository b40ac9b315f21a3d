//! `/health`, `/metrics` and the check before a stop.

use clast_gateway::Gateway;
use clast_gateway::status::StopRequest;
use http::StatusCode;
use s3s::{HttpResponse, S3Result, s3_error};

use super::AdminRequest;
use super::response::{create_response, create_text_response, encode_report};

/// Answers 200 when a write would succeed, and otherwise 503 with the reason.
pub(crate) async fn check_health(gateway: &Gateway) -> HttpResponse {
    create_health_response(gateway, gateway.objects().check_ready()).await
}

/// Answers 200 while the gateway can serve reads, and otherwise 503 with the reason.
pub(crate) async fn check_read_health(gateway: &Gateway) -> HttpResponse {
    create_health_response(gateway, gateway.status().check_read_readiness()).await
}

async fn create_health_response(
    gateway: &Gateway,
    check: impl Future<Output = Result<(), impl std::fmt::Display>>,
) -> HttpResponse {
    match tokio::join!(check, gateway.status().check_clock()) {
        (Ok(()), Ok(())) => create_text_response(StatusCode::OK, "ok"),
        (Err(error), _) => create_text_response(StatusCode::SERVICE_UNAVAILABLE, error),
        (_, Err(error)) => create_text_response(StatusCode::SERVICE_UNAVAILABLE, error),
    }
}

pub(super) async fn check_stop(request: &AdminRequest<'_>) -> S3Result<HttpResponse> {
    let command: StopRequest = request.parse_command()?;
    if command.names.is_empty() == command.site.is_none() {
        return Err(s3_error!(InvalidArgument, "give either names or site"));
    }
    let result = request.gateway.status().check_stop(command).await;
    encode_report(&result.map_err(|error| s3_error!(InvalidArgument, "{error}"))?)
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
