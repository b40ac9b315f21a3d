//! Accepts and serves HTTP/1.1 connections.

use std::convert::Infallible;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use rustix::net::sockopt::set_tcp_user_timeout;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::router::{Endpoint, Router};

/// Further connections wait in the listen backlog.
const MAX_CONNECTION_COUNT: usize = 8192;
const LISTEN_BACKLOG: u32 = 4096;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Limits both the wait for the next request on a connection and the arrival of its headers.
const HEADER_TIMEOUT: Duration = Duration::from_secs(120);
/// The kernel closes a connection whose client accepts no response bytes for this long.
const SEND_TIMEOUT_MS: u32 = 120_000;
const TLS_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(15);
const LINGER_TIMEOUT: Duration = Duration::from_secs(10);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() {
        TcpSocket::new_v4()?
    } else {
        TcpSocket::new_v6()?
    };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Serves connections until `shutdown` is cancelled, then waits for the requests in flight.
pub(crate) async fn serve_endpoint(
    listener: TcpListener,
    endpoint: Endpoint,
    tls: &Option<TlsAcceptor>,
    router: &Arc<Router>,
    shutdown: &CancellationToken,
) {
    let permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
    let connections = TaskTracker::new();
    while let Some((stream, permit)) = shutdown
        .run_until_cancelled(accept_connection(&listener, &permits))
        .await
    {
        // A child token has its own lock, which every poll of the connection takes.
        let (router, shutdown) = (router.clone(), shutdown.child_token());
        let tls = tls.clone();
        connections.spawn(async move {
            if let Err(error) = serve_connection(stream, tls, endpoint, router, shutdown).await {
                tracing::debug!(%error, "an HTTP connection failed");
            }
            drop(permit);
        });
    }
    drop(listener);
    connections.close();
    if timeout(DRAIN_TIMEOUT, connections.wait()).await.is_err() {
        tracing::warn!(
            connection_count = connections.len(),
            "stopping with requests in flight"
        );
    }
}

async fn accept_connection(
    listener: &TcpListener,
    permits: &Arc<Semaphore>,
) -> (TcpStream, OwnedSemaphorePermit) {
    let permit = permits
        .clone()
        .acquire_owned()
        .await
        .expect("the semaphore is never closed");
    loop {
        match listener.accept().await {
            Ok((stream, _)) => return (stream, permit),
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

async fn serve_connection(
    stream: TcpStream,
    tls: Option<TlsAcceptor>,
    endpoint: Endpoint,
    router: Arc<Router>,
    shutdown: CancellationToken,
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    set_tcp_user_timeout(&stream, SEND_TIMEOUT_MS)?;
    let peer = stream.peer_addr()?.ip();
    let Some(acceptor) = tls else {
        return serve_requests(stream, peer, endpoint, router, shutdown).await;
    };
    let stream = timeout(TLS_HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await??;
    serve_requests(stream, peer, endpoint, router, shutdown).await
}

/// Serves one connection. An error in a response body closes it before `Content-Length` bytes
/// were sent, so a failed read never looks complete.
async fn serve_requests(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    peer: IpAddr,
    endpoint: Endpoint,
    router: Arc<Router>,
    shutdown: CancellationToken,
) -> io::Result<()> {
    let service = service_fn(move |request| {
        let router = router.clone();
        async move { Ok::<_, Infallible>(router.handle_request(endpoint, peer, request).await) }
    });
    {
        let mut connection = pin!(
            http1::Builder::new()
                .timer(TokioTimer::new())
                .header_read_timeout(HEADER_TIMEOUT)
                // Verified symbols go from their buffers to the socket without a copy.
                .writev(true)
                .serve_connection(TokioIo::new(&mut stream), service)
        );
        let result = match shutdown.run_until_cancelled(connection.as_mut()).await {
            Some(result) => result,
            None => {
                connection.as_mut().graceful_shutdown();
                connection.await
            }
        };
        result.map_err(io::Error::other)?;
    }
    shutdown
        .run_until_cancelled(discard_input(stream))
        .await
        .unwrap_or(Ok(()))
}

/// Reads the rest of a refused upload. Closing a socket with unread input resets the connection,
/// and the client would see the reset instead of the error response.
async fn discard_input(mut stream: impl AsyncRead + AsyncWrite + Unpin) -> io::Result<()> {
    stream.shutdown().await?;
    timeout(
        LINGER_TIMEOUT,
        tokio::io::copy(&mut stream, &mut tokio::io::sink()),
    )
    .await?
    .map(drop)
}
