//! Connections, signing, timeouts and retries.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use aws_credential_types::Credentials;
use aws_sigv4::http_request::{
    PayloadChecksumKind, PercentEncodingMode, SignableBody, SignableRequest, SigningSettings,
    UriPathNormalizationMode, sign,
};
use aws_sigv4::sign::v4::SigningParams;
use bytes::Bytes;
use clast_common::retry::Backoff;
use http::{Response, Uri};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::{self, connect::HttpConnector};
use hyper_util::rt::TokioExecutor;

use crate::tls::{create_tls_config, load_certificates};
use crate::{ClientError, Request};

type BoxError = Box<dyn std::error::Error + Send + Sync>;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// Shorter than the idle timeouts of servers, so that a request does not race with the close of its connection.
const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// hyper's default of 408 KiB takes more memory for each connection, and is no faster.
const MAX_HTTP_BUFFER_LENGTH: usize = 128 << 10;
/// The bytes per second below which sending a request's body may time out.
const MIN_UPLOAD_RATE: u64 = 16 << 10;
const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(200);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(3);

/// The endpoint, credentials and retry policy of a [`Client`].
#[derive(Clone)]
pub struct ClientConfig {
    /// `http://HOST[:PORT]` or `https://HOST[:PORT]`.
    pub endpoint: String,
    pub access_key: String,
    pub secret_key: String,
    pub region: String,
    /// PEM file of trusted certificates. `None` trusts those of the operating system.
    pub ca_bundle: Option<PathBuf>,
    /// Limit on attempts per request; 1 disables retries.
    pub max_attempts: u32,
    /// Limit on opening a TCP connection.
    pub connect_timeout: Duration,
    /// Limit on one attempt, up to the last byte of the response.
    pub timeout: Duration,
    /// Limit on each wait for the server, besides the time for sending the request's body.
    pub idle_timeout: Duration,
}

impl ClientConfig {
    /// Creates a configuration with the default region and retry policy.
    pub fn new(endpoint: &str, access_key: &str, secret_key: &str) -> Self {
        Self {
            endpoint: endpoint.to_owned(),
            access_key: access_key.to_owned(),
            secret_key: secret_key.to_owned(),
            region: "us-east-1".to_owned(),
            ca_bundle: None,
            max_attempts: 5,
            connect_timeout: CONNECT_TIMEOUT,
            timeout: Duration::MAX,
            idle_timeout: Duration::from_secs(300),
        }
    }
}

/// A connection pool to one endpoint. Clones share the pool.
#[derive(Clone)]
pub struct Client {
    config: Arc<ClientConfig>,
    pool: ConnectionPool,
}

impl Client {
    /// Validates `config`. Connections are opened on demand.
    pub fn new(mut config: ClientConfig) -> Result<Self, ClientError> {
        config.endpoint = normalize_endpoint(&config.endpoint).ok_or_else(|| {
            ClientError::InvalidInput(format!(
                "invalid endpoint {:?}: expected http://HOST[:PORT] or https://HOST[:PORT]",
                config.endpoint
            ))
        })?;
        let pool = build_pool(
            &config.endpoint,
            config.ca_bundle.as_deref(),
            config.connect_timeout,
        )?;
        Ok(Self {
            config: Arc::new(config),
            pool,
        })
    }

    /// The configuration, with a normalized endpoint.
    pub fn config(&self) -> &ClientConfig {
        &self.config
    }

    /// Sends `request`, with retries, and buffers the response. A status other than 2xx is an error.
    pub async fn send_request(&self, request: &Request) -> Result<Response<Bytes>, ClientError> {
        self.retry_request(|| self.attempt_request(request)).await
    }

    /// Sends `request` once and passes the response body to `consume` as it arrives.
    pub async fn stream_response(
        &self,
        request: &Request,
        mut consume: impl FnMut(&[u8]),
    ) -> Result<(), ClientError> {
        self.apply_timeout(self.config.timeout, async {
            let body = self.open_response(request).await?.into_body();
            self.receive_body(body, |data| consume(&data)).await
        })
        .await?
    }

    pub(crate) async fn retry_request<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> Result<T, ClientError> {
        let mut backoff = Backoff::new(INITIAL_RETRY_DELAY, MAX_RETRY_DELAY);
        for _ in 1..self.config.max_attempts {
            match attempt().await {
                Err(error) if error.is_retryable() => {
                    tokio::time::sleep(backoff.draw_delay()).await
                }
                result => return result,
            }
        }
        attempt().await
    }

    pub(crate) async fn attempt_request(
        &self,
        request: &Request,
    ) -> Result<Response<Bytes>, ClientError> {
        self.apply_timeout(self.config.timeout, async {
            let (head, body) = self.open_response(request).await?.into_parts();
            Ok(Response::from_parts(head, self.collect_body(body).await?))
        })
        .await?
    }

    async fn open_response(&self, request: &Request) -> Result<Response<Incoming>, ClientError> {
        let signed = self.sign_request(request).map_err(|error| {
            ClientError::InvalidInput(format!("cannot sign the request: {error}"))
        })?;
        let upload_duration = Duration::from_secs(request.body.len() as u64 / MIN_UPLOAD_RATE);
        let timeout = self.config.idle_timeout.saturating_add(upload_duration);
        let response = self
            .apply_timeout(timeout, self.pool.request(signed))
            .await?
            .map_err(|error| self.wrap_error(error))?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let body = self.collect_body(body).await.unwrap_or_default();
        Err(ClientError::from_response(status, &head.headers, &body))
    }

    fn sign_request(&self, request: &Request) -> Result<http::Request<Full<Bytes>>, BoxError> {
        let ClientConfig {
            endpoint,
            access_key,
            secret_key,
            region,
            ..
        } = &*self.config;
        let mut settings = SigningSettings::default();
        settings.percent_encoding_mode = PercentEncodingMode::Single;
        settings.uri_path_normalization_mode = UriPathNormalizationMode::Disabled;
        settings.payload_checksum_kind = PayloadChecksumKind::XAmzSha256;
        let identity = Credentials::new(access_key, secret_key, None, None, "clast").into();
        let parameters = SigningParams::builder()
            .identity(&identity)
            .region(region)
            .name("s3")
            .time(SystemTime::now())
            .settings(settings)
            .build()?;

        let uri = format!("{endpoint}{}", request.path_and_query);
        let headers = request
            .headers
            .iter()
            .map(|(name, value)| (&**name, value.as_str()));
        let body = if request.method == http::Method::PUT {
            // Uploads carry a signed checksum header, which is cheaper than a SHA-256.
            SignableBody::UnsignedPayload
        } else {
            SignableBody::Bytes(&request.body)
        };
        let signable = SignableRequest::new(request.method.as_str(), &uri, headers.clone(), body)?;
        let (instructions, _) = sign(signable, &parameters.into())?.into_parts();

        let builder = http::Request::builder().method(&request.method).uri(&uri);
        let mut signed = headers
            .fold(builder, |builder, (name, value)| {
                builder.header(name, value)
            })
            .body(Full::new(request.body.clone()))?;
        instructions.apply_to_request_http1x(&mut signed);
        Ok(signed)
    }

    async fn receive_body(
        &self,
        mut body: Incoming,
        mut consume: impl FnMut(Bytes),
    ) -> Result<(), ClientError> {
        let timeout = self.config.idle_timeout;
        while let Some(frame) = self.apply_timeout(timeout, body.frame()).await? {
            if let Ok(data) = frame.map_err(|error| self.wrap_error(error))?.into_data() {
                consume(data);
            }
        }
        Ok(())
    }

    async fn collect_body(&self, body: Incoming) -> Result<Bytes, ClientError> {
        let mut buffers = Vec::new();
        self.receive_body(body, |data| buffers.push(data)).await?;
        Ok(buffers.concat().into())
    }

    async fn apply_timeout<F: Future>(
        &self,
        timeout: Duration,
        future: F,
    ) -> Result<F::Output, ClientError> {
        tokio::time::timeout(timeout, future)
            .await
            .map_err(|error| self.wrap_error(error))
    }

    fn wrap_error(&self, source: impl Into<BoxError>) -> ClientError {
        ClientError::Transport {
            endpoint: self.config.endpoint.clone(),
            source: source.into(),
        }
    }
}

/// Pooled HTTP or HTTPS connections, without signing or retries.
pub type ConnectionPool = legacy::Client<HttpsConnector<HttpConnector>, Full<Bytes>>;

/// Creates a pool for `url` that trusts `ca_bundle`, or else the operating system's certificates.
pub fn create_pool(url: &str, ca_bundle: Option<&Path>) -> Result<ConnectionPool, ClientError> {
    build_pool(url, ca_bundle, CONNECT_TIMEOUT)
}

fn build_pool(
    url: &str,
    ca_bundle: Option<&Path>,
    connect_timeout: Duration,
) -> Result<ConnectionPool, ClientError> {
    let certificates = match url.starts_with("https") {
        true => load_certificates(ca_bundle)?,
        false => Vec::new(),
    };
    let mut tcp_connector = HttpConnector::new();
    tcp_connector.enforce_http(false);
    tcp_connector.set_nodelay(true);
    tcp_connector.set_connect_timeout(Some(connect_timeout));
    let connector = HttpsConnectorBuilder::new()
        .with_tls_config(create_tls_config(certificates))
        .https_or_http()
        .enable_http1()
        .wrap_connector(tcp_connector);
    let pool = legacy::Client::builder(TokioExecutor::new())
        .pool_idle_timeout(POOL_IDLE_TIMEOUT)
        .http1_max_buf_size(MAX_HTTP_BUFFER_LENGTH)
        .build(connector);
    Ok(pool)
}

/// Returns `endpoint` as `SCHEME://HOST[:PORT]` in lower case, if it is such a URL of HTTP or HTTPS.
pub fn normalize_endpoint(endpoint: &str) -> Option<String> {
    let uri: Uri = endpoint.trim().to_ascii_lowercase().parse().ok()?;
    let scheme = uri
        .scheme_str()
        .filter(|scheme| ["http", "https"].contains(scheme))?;
    let authority = uri.authority()?;
    (uri.path() == "/" && uri.query().is_none()).then(|| format!("{scheme}://{authority}"))
}
