//! Forwards fdsnws-station requests to the server that an operator has configured.
//!
//! Only the query string and body are forwarded, so a client's credentials stay here.

use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use clast_client::{ClientError, ConnectionPool, create_pool};
use http::header::{CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use http::{HeaderValue, Method, Request, Uri};
use http_body_util::{BodyExt, Full};
use s3s::{Body, HttpRequest, HttpResponse};
use tokio::sync::Semaphore;

use super::error::FdsnError;
use super::request::receive_body;

const SERVICE_PATH: &str = "/fdsnws/station/1";
/// Below the 120 s timeout of ObsPy, so that it shows the cause.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(110);
const MAX_REQUEST_COUNT: usize = 64;

/// A client of an upstream fdsnws-station service, parsed from its base URL.
#[derive(Clone, Debug)]
pub struct StationProxy {
    service_url: String,
    client: ConnectionPool,
    permits: Arc<Semaphore>,
}

impl FromStr for StationProxy {
    type Err = ClientError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let base_url = text
            .trim()
            .trim_end_matches('/')
            .trim_end_matches(SERVICE_PATH);
        let uri = Uri::from_str(base_url)
            .ok()
            .filter(|uri| uri.query().is_none());
        let Some(scheme @ ("http" | "https")) = uri.as_ref().and_then(Uri::scheme_str) else {
            let message = "expected http://HOST[:PORT][/PATH] or https://HOST[:PORT][/PATH]";
            return Err(ClientError::InvalidInput(message.to_owned()));
        };
        Ok(Self {
            service_url: format!("{base_url}{SERVICE_PATH}"),
            client: create_pool(scheme, None)?,
            permits: Arc::new(Semaphore::new(MAX_REQUEST_COUNT)),
        })
    }
}

impl StationProxy {
    pub(super) async fn forward_request(
        &self,
        resource: &str,
        request: HttpRequest,
    ) -> Result<HttpResponse, FdsnError> {
        if !matches!(resource, "query" | "version" | "application.wadl") {
            return Err(FdsnError::from_unknown_resource(resource));
        }
        let permit = self.permits.clone().try_acquire_owned().map_err(|_| {
            FdsnError::from_unavailable(format!(
                "{MAX_REQUEST_COUNT} station requests are in progress"
            ))
        })?;
        let query = request.uri().query().map(|query| format!("?{query}"));
        let url = format!(
            "{}/{resource}{}",
            self.service_url,
            query.unwrap_or_default()
        );
        let body = receive_body(request, None).await?;
        let upstream_request = Request::builder()
            .method(if body.is_some() {
                Method::POST
            } else {
                Method::GET
            })
            .uri(url)
            .header(CONTENT_TYPE, "text/plain")
            .body(Full::new(body.unwrap_or_default()))
            .map_err(FdsnError::from_invalid)?;
        let upstream =
            match tokio::time::timeout(RESPONSE_TIMEOUT, self.client.request(upstream_request))
                .await
            {
                Ok(Ok(response)) if !response.status().is_redirection() => Ok(response),
                Ok(Ok(_)) => {
                    Err("it answered with a redirect; station_url must be its final URL".to_owned())
                }
                Ok(Err(error)) => Err(format!("{error:?}")),
                Err(_) => Err(format!("it did not answer within {RESPONSE_TIMEOUT:?}")),
            };
        let describe_failure = |cause| {
            FdsnError::from_unavailable(format!("the upstream station service failed: {cause}"))
        };
        let (mut head, body) = upstream.map_err(describe_failure)?.into_parts();
        let mut response = HttpResponse::new(Body::http_body(body.map_err(move |error| {
            let _permit = &permit;
            error
        })));
        *response.status_mut() = head.status;
        let headers = response.headers_mut();
        headers.extend(
            head.headers
                .remove(CONTENT_TYPE)
                .map(|value| (CONTENT_TYPE, value)),
        );
        headers.insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
        Ok(response)
    }
}
