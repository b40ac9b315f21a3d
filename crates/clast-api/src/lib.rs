//! The HTTP front ends of a Clast gateway: S3, FDSN, the admin API, `/health` and `/metrics`.

mod admin;
mod fdsn;
mod metrics;
mod monitoring;
mod query;
mod router;
mod s3;
mod server;
mod tls;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use clast_gateway::Gateway;
use tokio_util::sync::CancellationToken;

pub use crate::fdsn::StationProxy;
use crate::router::{Endpoint, Router};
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
}

/// The reason why [`serve`] ended before its shutdown.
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

/// Serves both endpoints until `shutdown` is cancelled, then finishes the requests in flight.
pub async fn serve(
    gateway: Arc<Gateway>,
    config: ApiConfig,
    shutdown: CancellationToken,
) -> Result<(), ServeError> {
    let bind_address = |address| {
        server::bind_listener(address).map_err(|source| ServeError::Bind { address, source })
    };
    let s3_listener = bind_address(config.listen)?;
    let admin_listener = bind_address(config.admin_listen)?;
    let tls = config
        .tls
        .clone()
        .map(TlsFiles::create_acceptor)
        .transpose()?;
    tracing::info!(%config.listen, %config.admin_listen, is_https = tls.is_some(), "serving HTTP");

    let router = Arc::new(Router::new(gateway.clone(), &config));
    let servers = futures::future::join(
        server::serve_endpoint(s3_listener, Endpoint::S3, &tls, &router, &shutdown),
        server::serve_endpoint(admin_listener, Endpoint::Admin, &tls, &router, &shutdown),
    );
    tokio::select! {
        _ = servers => Ok(()),
        () = gateway.wait_until_stopped() => Err(ServeError::Superseded),
    }
}
