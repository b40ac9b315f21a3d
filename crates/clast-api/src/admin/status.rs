//! `/health` and `/metrics`.

use clast_gateway::Gateway;
use http::StatusCode;
use s3s::HttpResponse;

use super::response::{create_response, create_text_response};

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
