//! The HTTP front ends of a Clast gateway: S3, FDSN, the admin API, `/health` and `/metrics`.

mod admin;
mod fdsn;
mod metrics;
mod monitoring;
mod query;
mod request_body;
mod router;
mod s3;
mod server;
mod tls;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use clast_gateway::Gateway;
use tokio::net::{TcpListener, TcpSocket};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

pub use crate::fdsn::StationProxy;
use crate::router::{Endpoint, Router};
use crate::server::HttpServer;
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
    /// How long a client may stay idle, or stall a request or response.
    pub client_timeout: Duration,
    /// The number of connections that each endpoint serves. Further ones get 503 `SlowDown`.
    pub max_connection_count: usize,
}

/// The reason why the endpoints did not open, or why [`serve`] ended before its shutdown.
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

impl ApiConfig {
    /// Fails if an address is in use or is not local. Connections to both are still refused, so a
    /// gateway can call this before it waits for its cluster.
    pub fn check_addresses(&self) -> Result<(), ServeError> {
        for address in [self.listen, self.admin_listen] {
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
                .map_err(|source| ServeError::Bind { address, source })?;
        }
        Ok(())
    }

    /// Listens on both addresses and loads the certificate. Connections wait until [`serve`] runs.
    pub fn open_endpoints(self) -> Result<Endpoints, ServeError> {
        let bind_address = |address| {
            clast_rpc::bind_listener(address).map_err(|source| ServeError::Bind { address, source })
        };
        Ok(Endpoints {
            tls: self
                .tls
                .clone()
                .map(TlsFiles::create_acceptor)
                .transpose()?,
            s3_listener: bind_address(self.listen)?,
            admin_listener: bind_address(self.admin_listen)?,
            config: self,
        })
    }
}

/// Everything that [`serve`] needs and that can fail to open.
pub struct Endpoints {
    config: ApiConfig,
    tls: Option<TlsAcceptor>,
    s3_listener: TcpListener,
    admin_listener: TcpListener,
}

/// Serves both endpoints until `shutdown` is cancelled, then finishes the requests in flight.
pub async fn serve(
    gateway: Arc<Gateway>,
    endpoints: Endpoints,
    shutdown: CancellationToken,
) -> Result<(), ServeError> {
    let Endpoints {
        config,
        tls,
        s3_listener,
        admin_listener,
    } = endpoints;
    tracing::info!(%config.listen, %config.admin_listen, is_https = tls.is_some(), "serving HTTP");

    let server = Arc::new(HttpServer {
        router: Router::new(gateway.clone(), &config),
        tls,
        client_timeout: config.client_timeout,
        max_connection_count: config.max_connection_count,
        refusal_count: Default::default(),
    });
    gateway.metrics().lock().register(
        "refused_connections",
        "Connections beyond the limit that got SlowDown",
        server.refusal_count.clone(),
    );
    let servers = futures::future::join(
        server.serve_endpoint(s3_listener, Endpoint::S3, &shutdown),
        server.serve_endpoint(admin_listener, Endpoint::Admin, &shutdown),
    );
    tokio::select! {
        _ = servers => Ok(()),
        () = gateway.wait_until_stopped() => Err(ServeError::Superseded),
    }
}
