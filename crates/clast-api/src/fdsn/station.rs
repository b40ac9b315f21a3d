//! Forwards fdsnws-station requests to the server that an operator has configured.
//!
//! Only the query string and body are forwarded, so a client's credentials stay here.

use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use clast_client::{ClientError, ConnectionPool, create_pool};
use futures::{TryStreamExt, stream};
use http::header::{CONTENT_LENGTH, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use http::{HeaderValue, Method, Request, Uri};
use http_body::Frame;
use http_body_util::{Full, StreamBody};
use s3s::{Body, HttpRequest, HttpResponse, StdError};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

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
        let mut response = HttpResponse::new(forward_body(body.into(), permit));
        *response.status_mut() = head.status;
        let headers = response.headers_mut();
        for name in [CONTENT_TYPE, CONTENT_LENGTH] {
            headers.extend(head.headers.remove(&name).map(|value| (name, value)));
        }
        headers.insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
        Ok(response)
    }
}

/// Returns `body`, which holds `permit`, and fails if the upstream sends nothing for [`RESPONSE_TIMEOUT`].
fn forward_body(body: Body, permit: OwnedSemaphorePermit) -> Body {
    let frames = stream::try_unfold((body, permit), |(mut body, permit)| async {
        let bytes = tokio::time::timeout(RESPONSE_TIMEOUT, body.try_next()).await??;
        Ok::<_, StdError>(bytes.map(|bytes| (Frame::data(bytes), (body, permit))))
    });
    Body::http_body_unsync(StreamBody::new(frames))
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn stalled_upstream_body_fails_and_frees_its_permit() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let proxy: StationProxy = url.parse().unwrap();
        let send_partial_response = async {
            let mut lines = BufReader::new(listener.accept().await.unwrap().0).lines();
            while !lines.next_line().await.unwrap().unwrap().is_empty() {}
            let response = b"HTTP/1.1 200 OK\r\nContent-Length: 10\r\n\r\nstart";
            lines.get_mut().write_all(response).await.unwrap();
            lines
        };
        let forwarding = proxy.forward_request("query", HttpRequest::default());
        let (response, _connection) = tokio::join!(forwarding, send_partial_response);
        let mut body = response.ok().unwrap().into_body();
        assert_eq!(body.try_next().await.unwrap().unwrap(), "start");

        tokio::time::pause();
        let result = tokio::time::timeout(2 * RESPONSE_TIMEOUT, body.try_next()).await;
        assert!(matches!(result, Ok(Err(_))), "{result:?}");
        assert_eq!(proxy.permits.available_permits(), MAX_REQUEST_COUNT);
    }
}
