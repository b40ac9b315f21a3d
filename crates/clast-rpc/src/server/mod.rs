//! The answering side: the accept loop, with one task per connection.

mod connection;
mod router;

use std::{io, sync::Arc, time::Duration};

use tokio::{
    net::{TcpListener, TcpStream},
    task::JoinSet,
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

pub(crate) use self::connection::MAX_RUNNING_REQUESTS;
pub use self::router::Router;
use crate::{Bundle, TransportConfig, warm_up::WarmUp};

/// Further connections wait in the listen backlog.
const MAX_CONNECTIONS: usize = 16_384;
/// Keeps the loop from spinning while the process is out of file descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Answers calls on `listener` with the handlers of `router` until `shutdown` is cancelled.
///
/// All connections close when this function returns or its future is dropped.
pub async fn serve(
    listener: TcpListener,
    bundle: Bundle,
    config: TransportConfig,
    mut router: Router,
    shutdown: CancellationToken,
) {
    WarmUp::register_handler(&mut router);
    let router = Arc::new(router);
    let mut connections = JoinSet::new();
    loop {
        let accepted = tokio::select! {
            () = shutdown.cancelled() => break,
            Some(_) = connections.join_next() => continue,
            accepted = listener.accept(), if connections.len() < MAX_CONNECTIONS => accepted,
        };
        match accepted {
            Ok((stream, address)) => {
                let (bundle, router) = (bundle.clone(), router.clone());
                connections.spawn(async move {
                    if let Err(error) = serve_stream(stream, &bundle, config, router).await {
                        tracing::debug!(%address, %error, "incoming connection closed");
                    }
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
    drop(listener);
    connections.shutdown().await;
}

async fn serve_stream(
    stream: TcpStream,
    bundle: &Bundle,
    config: TransportConfig,
    router: Arc<Router>,
) -> io::Result<()> {
    let (certificate, link) = bundle
        .tls_endpoint()
        .accept_handshake(stream, config)
        .await?;
    let caller = Arc::new(certificate.identity.clone());
    // In its own task, so that a request does not poll the revocation list.
    let connection = tokio::spawn(connection::serve_connection(link, caller, router));
    tokio::select! {
        error = bundle.revocations().wait_until_invalid(&certificate) => Err(error),
        result = AbortOnDropHandle::new(connection) => result?,
    }
}
