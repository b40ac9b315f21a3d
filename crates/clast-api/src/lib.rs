//! The HTTP front ends of a Clast gateway: S3, FDSN, the admin API, `/health` and `/metrics`.

mod accounting;
mod admin;
mod admitted;
mod caller;
mod connection_limit;
mod cors;
mod fdsn;
mod metrics;
mod monitoring;
mod query;
mod request_body;
mod request_id;
mod retries;
mod router;
mod s3;
mod server;
mod startup;
mod tls;

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use clast_gateway::Gateway;
use clast_gateway::status::StartupMonitor;
use tokio::net::{TcpListener, TcpSocket};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

pub use crate::accounting::AccessLog;
pub use crate::cors::{CorsOrigin, CorsPolicy, InvalidCorsOrigin};
pub use crate::fdsn::StationProxy;
use crate::router::{Endpoint, Router};
pub use crate::s3::{InvalidDomain, InvalidSiteEndpoint, SiteEndpoint, parse_domain};
use crate::server::HttpServer;
use crate::startup::StartupRouter;
pub use crate::tls::{TlsError, TlsFiles};

/// The settings of the HTTP front ends.
#[derive(Clone, Debug)]
pub struct ApiConfig {
    /// The address of the S3 endpoint.
    pub listen: SocketAddr,
    /// The address of the admin endpoint.
    pub admin_listen: SocketAddr,
    /// The certificate of both endpoints. Without one they serve plain HTTP.
    pub tls: Option<TlsFiles>,
    /// The region that buckets report. Requests may be signed for any region.
    pub region: String,
    /// The upstream of `/fdsnws/station/`, if that service is offered.
    pub station_proxy: Option<StationProxy>,
    /// The domains whose subdomains name buckets.
    pub domains: Vec<String>,
    /// Where clients reach the gateways of each site.
    pub site_endpoints: Vec<SiteEndpoint>,
    /// Which web pages may use the S3 endpoint.
    pub cors: CorsPolicy,
    /// The reverse proxies whose `X-Forwarded-For` names the client.
    pub trusted_proxies: Vec<IpAddr>,
    /// Receives a line for each request.
    pub access_log: Option<Arc<AccessLog>>,
    /// How long a client may stay idle, or stall a request or response.
    pub client_timeout: Duration,
    /// The number of connections that each endpoint serves. Further ones get 503 `SlowDown`.
    pub max_connection_count: usize,
}

/// The reason why the endpoints did not open, or why they closed before their shutdown.
#[derive(Debug, thiserror::Error)]
pub enum ServeError {
    /// An address could not be bound.
    #[error("cannot listen on {address}")]
    Bind {
        /// The configured address.
        address: SocketAddr,
        /// The error of the operating system.
        source: io::Error,
    },
    /// The HTTPS certificate is unusable.
    #[error(transparent)]
    Tls(#[from] TlsError),
    /// The gateway lost its session, or lacks the current tag key. It has logged which.
    #[error("another process has registered with this gateway's bundle, or the bundle is outdated")]
    Superseded,
}

/// Fails if `address` is in use or is not local. Connections to it are still refused, so a gateway
/// can call this before it waits for its cluster.
pub fn check_address(address: SocketAddr) -> Result<(), ServeError> {
    let socket = match address {
        SocketAddr::V4(_) => TcpSocket::new_v4(),
        SocketAddr::V6(_) => TcpSocket::new_v6(),
    };
    socket
        .and_then(|socket| {
            socket
                .set_reuseaddr(true)
                .and_then(|()| socket.bind(address))
        })
        .map_err(|source| ServeError::Bind { address, source })
}

/// Listens on `address`.
pub fn bind_address(address: SocketAddr) -> Result<TcpListener, ServeError> {
    clast_rpc::bind_listener(address).map_err(|source| ServeError::Bind { address, source })
}

impl ApiConfig {
    /// Loads the certificate, and serves `s3_listener` and the admin address until `shutdown` is cancelled. Before
    /// [`Endpoints::serve_gateway`], they offer only the status report of `monitor`.
    pub fn open_endpoints(
        self,
        s3_listener: TcpListener,
        monitor: Arc<StartupMonitor>,
        shutdown: CancellationToken,
    ) -> Result<Endpoints, ServeError> {
        let server = Arc::new(HttpServer {
            router: Default::default(),
            startup_router: StartupRouter::new(monitor),
            domains: s3::Domains::new(&self.domains),
            cors: self.cors.clone(),
            trusted_proxies: self.trusted_proxies.clone(),
            access_log: self.access_log.clone(),
            tls: (self.tls.clone().map(TlsFiles::create_server_config)).transpose()?,
            client_timeout: self.client_timeout,
            max_connection_count: self.max_connection_count,
            refusal_count: Default::default(),
        });
        let admin_listener = bind_address(self.admin_listen)?;
        Ok(Endpoints {
            config: self,
            server: server.clone(),
            task: AbortOnDropHandle::new(tokio::spawn(async move {
                tokio::join!(
                    server.serve_endpoint(s3_listener, Endpoint::S3, &shutdown),
                    server.serve_endpoint(admin_listener, Endpoint::Admin, &shutdown),
                );
            })),
        })
    }
}

/// The open S3 and admin endpoints.
pub struct Endpoints {
    config: ApiConfig,
    server: Arc<HttpServer>,
    task: AbortOnDropHandle<()>,
}

impl Endpoints {
    /// Passes requests to `gateway` until the shutdown, then finishes the requests in flight.
    pub async fn serve_gateway(self, gateway: Arc<Gateway>) -> Result<(), ServeError> {
        let Self {
            config,
            server,
            task,
        } = self;
        gateway.metrics().lock().register(
            "refused_connections",
            "Connections beyond the limit that got SlowDown",
            server.refusal_count.clone(),
        );
        if let Some(access_log) = &config.access_log {
            gateway.metrics().lock().register(
                "access_log_dropped_lines",
                "Lines that a slow or failing access log lacks",
                access_log.dropped_line_count.clone(),
            );
        }
        let _ = server.router.set(Router::new(gateway.clone(), &config));
        tracing::info!(%config.listen, %config.admin_listen, is_https = config.tls.is_some(), "serving HTTP");
        let result = tokio::select! {
            result = task => {
                result.expect("the accept loops do not panic");
                Ok(())
            }
            () = gateway.wait_until_stopped() => Err(ServeError::Superseded),
        };
        if let Some(access_log) = &config.access_log {
            access_log.flush().await;
        }
        result
    }
}
