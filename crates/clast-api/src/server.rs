//! Accepts and serves HTTP/1.1 connections.

use std::convert::Infallible;
use std::io;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use clast_gateway::admission::run_attempt;
use clast_tls::TlsStream;
use http::header::{AUTHORIZATION, CONNECTION};
use http::{HeaderValue, Method, Request};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use prometheus_client::metrics::counter::Counter;
use rustix::net::sockopt::set_tcp_user_timeout;
use s3s::{Body, HttpRequest, HttpResponse, s3_error};
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SetOnce};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::accounting::{AccessLog, MeteredBody, RequestRecord, track_requests, update_record};
use crate::caller::{AnonymousCaller, find_client_address};
use crate::connection_limit::{ConnectionLimit, ConnectionPermit, MAX_REPLACED_COUNT};
use crate::cors::{self, CorsPolicy};
use crate::request_id::RequestId;
use crate::retries::{insert_retry_delay, parse_attempt_number};
use crate::router::{Endpoint, Router, find_service};
use crate::s3::{Domains, ErrorContext};
use crate::startup::StartupRouter;

/// Connections beyond the limit that are being refused. Yet more wait in the listen backlog.
const MAX_REFUSAL_COUNT: usize = 256;
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(3);
/// `TCP_NOTSENT_LOWAT`. By default, the kernel holds up to 4 MiB for each slow client.
const MAX_UNSENT_LENGTH: u32 = 1 << 20;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const TLS_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(15);
const LINGER_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a request waits for a gateway that is starting. It covers an ordinary registration.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(1);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(30);

/// What the connections of both endpoints share.
pub(crate) struct HttpServer {
    /// Set once the gateway has joined its cluster.
    pub(crate) router: SetOnce<Router>,
    pub(crate) startup_router: StartupRouter,
    pub(crate) domains: Domains,
    pub(crate) cors: CorsPolicy,
    pub(crate) trusted_proxies: Vec<IpAddr>,
    pub(crate) access_log: Option<Arc<AccessLog>>,
    pub(crate) tls: Option<Arc<rustls::ServerConfig>>,
    pub(crate) client_timeout: Duration,
    pub(crate) max_connection_count: usize,
    pub(crate) refusal_count: Counter,
}

impl HttpServer {
    /// Serves connections until `shutdown` is cancelled, then waits for the requests in flight.
    /// It drops those that exceed [`DRAIN_TIMEOUT`], which counts them and abandons their chunks.
    pub(crate) async fn serve_endpoint(
        self: &Arc<Self>,
        listener: TcpListener,
        endpoint: Endpoint,
        shutdown: &CancellationToken,
    ) {
        let socket_permits = Arc::new(Semaphore::new(
            self.max_connection_count + MAX_REPLACED_COUNT + MAX_REFUSAL_COUNT,
        ));
        let limit = ConnectionLimit::new(self.max_connection_count);
        let (connections, abort) = (TaskTracker::new(), CancellationToken::new());
        while let Some((stream, peer, socket_permit)) = shutdown
            .run_until_cancelled(accept_connection(&listener, &socket_permits))
            .await
        {
            // A child token has its own lock, which every poll of the connection takes.
            let shutdown = shutdown.child_token();
            let peer_name = AnonymousCaller::from_address(peer);
            let mut connection = Connection {
                server: self.clone(),
                endpoint,
                service_permit: (limit.try_admit_connection(&peer_name.0, shutdown.clone()))
                    .map(Arc::new),
                peer_name,
                shutdown,
            };
            let (abort, limit) = (abort.child_token(), limit.clone());
            connections.spawn(async move {
                if connection.service_permit.is_none() {
                    let wait =
                        limit.wait_for_admission(&connection.peer_name.0, &connection.shutdown);
                    connection.service_permit = wait.await.map(Arc::new);
                }
                let service = abort.run_until_cancelled(connection.serve_stream(stream, peer));
                if let Some(Err(error)) = service.await {
                    tracing::debug!(%error, "an HTTP connection failed");
                }
                drop(socket_permit);
            });
        }
        drop(listener);
        connections.close();
        if timeout(DRAIN_TIMEOUT, connections.wait()).await.is_err() {
            tracing::warn!(
                connection_count = connections.len(),
                "stopping with requests in flight"
            );
            abort.cancel();
            connections.wait().await;
        }
    }

    /// Adds the request ID and the CORS headers to every response, and a retry delay to every refusal.
    async fn handle_request(
        &self,
        connection: &Connection,
        peer: IpAddr,
        request: Request<Incoming>,
    ) -> HttpResponse {
        let mut request = request.map(Body::from);
        let request_id = RequestId::get_or_assign(&mut request);
        if let Some(service) = find_service(connection.endpoint, &request, &self.domains) {
            update_record(|record| record.start_request(&request, request_id, service));
        }
        let has_cors = connection.endpoint == Endpoint::S3;
        let allowed_origin = self.cors.find_allowed_origin(&request, &self.domains);
        let attempt_number = parse_attempt_number(request.headers());
        let mut response = match &connection.service_permit {
            None => self.create_refusal(&ErrorContext::new(&mut request, &self.domains)),
            Some(_) if has_cors && cors::find_preflight_method(&request).is_some() => {
                self.attach_accounting();
                let result = cors::answer_preflight(&request, allowed_origin.is_some());
                ErrorContext::new(&mut request, &self.domains).encode_result(result)
            }
            Some(permit) => {
                let service = self.serve_request(connection, permit, peer, request);
                run_attempt(attempt_number, service).await
            }
        };
        insert_retry_delay(&mut response, attempt_number);
        if has_cors {
            cors::insert_headers(&mut response, allowed_origin);
        }
        request_id.insert_header(&mut response);
        response
    }

    /// Identifies an anonymous caller. Refuses a GET if another connection replaces its own meanwhile.
    async fn serve_request(
        &self,
        connection: &Connection,
        permit: &ConnectionPermit,
        peer: IpAddr,
        mut request: HttpRequest,
    ) -> HttpResponse {
        let caller = match find_client_address(peer, request.headers(), &self.trusted_proxies) {
            address if address == peer => connection.peer_name.clone(),
            address => AnonymousCaller::from_address(address),
        };
        if !request.headers().contains_key(AUTHORIZATION) {
            permit.assign_caller(&caller.0);
        }
        request.extensions_mut().insert(caller);
        if request.method() != Method::GET {
            return self.route_request(connection.endpoint, peer, request).await;
        }
        let context = ErrorContext::new(&mut request, &self.domains);
        let service = pin!(self.route_request(connection.endpoint, peer, request));
        let response = permit.run_until_replaced(service).await;
        response.unwrap_or_else(|| self.create_refusal(&context))
    }

    async fn route_request(
        &self,
        endpoint: Endpoint,
        peer: IpAddr,
        request: HttpRequest,
    ) -> HttpResponse {
        match timeout(STARTUP_TIMEOUT, self.router.wait()).await {
            Ok(router) => {
                self.attach_accounting();
                router.handle_request(endpoint, peer, request).await
            }
            Err(_) => self.startup_router.handle_request(endpoint, request).await,
        }
    }

    /// Lets the current request count as usage, if the gateway has started.
    fn attach_accounting(&self) {
        if let Some(router) = self.router.get() {
            update_record(|record| record.attach_accounting(router.gateway.accounting()));
        }
    }

    fn create_refusal(&self, context: &ErrorContext<'_>) -> HttpResponse {
        self.refusal_count.inc();
        let limit = self.max_connection_count;
        let error = s3_error!(
            SlowDown,
            "the gateway is at its limit of {limit} connections"
        );
        let mut response = context.encode_result(Err(error));
        response
            .headers_mut()
            .insert(CONNECTION, HeaderValue::from_static("close"));
        response
    }
}

async fn accept_connection(
    listener: &TcpListener,
    permits: &Arc<Semaphore>,
) -> (TcpStream, IpAddr, OwnedSemaphorePermit) {
    let permit = permits
        .clone()
        .acquire_owned()
        .await
        .expect("the semaphore is never closed");
    loop {
        match listener.accept().await {
            Ok((stream, address)) => return (stream, address.ip(), permit),
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

struct Connection {
    server: Arc<HttpServer>,
    endpoint: Endpoint,
    /// Also cancelled if another connection replaces this one.
    shutdown: CancellationToken,
    /// `None` for a connection beyond the limit.
    service_permit: Option<Arc<ConnectionPermit>>,
    /// The caller of an anonymous request that no trusted proxy has forwarded.
    peer_name: AnonymousCaller,
}

impl Connection {
    async fn serve_stream(self, stream: TcpStream, peer: IpAddr) -> io::Result<()> {
        stream.set_nodelay(true)?;
        // The kernel closes a connection whose client accepts no response bytes for this long.
        let send_timeout_ms = self.server.client_timeout.as_millis().min(i32::MAX as u128);
        set_tcp_user_timeout(&stream, send_timeout_ms as u32)?;
        SockRef::from(&stream).set_tcp_notsent_lowat(MAX_UNSENT_LENGTH)?;
        let record = RequestRecord::new(
            peer,
            self.server.access_log.clone(),
            self.service_permit.clone(),
        );
        let requests = track_requests(record, async {
            let Some(config) = self.server.tls.clone() else {
                return self.serve_requests(stream, peer).await;
            };
            let stream =
                timeout(TLS_HANDSHAKE_TIMEOUT, TlsStream::accept(config, stream)).await??;
            self.serve_requests(stream, peer).await
        });
        match &self.service_permit {
            Some(permit) => tokio::select! {
                biased;
                result = requests => result,
                () = self.wait_until_obsolete(permit) => Ok(()),
            },
            None => timeout(REFUSAL_TIMEOUT, requests).await?,
        }
    }

    /// A graceful shutdown of a replaced connection would wait for an incomplete handshake or header.
    async fn wait_until_obsolete(&self, permit: &ConnectionPermit) {
        self.shutdown.cancelled().await;
        loop {
            tokio::time::sleep(REFUSAL_TIMEOUT).await;
            if permit.is_obsolete() {
                return;
            }
        }
    }

    /// An error in a response body closes the connection before `Content-Length` bytes were sent,
    /// so a failed read never looks complete.
    async fn serve_requests(
        &self,
        mut stream: impl AsyncRead + AsyncWrite + Unpin,
        peer: IpAddr,
    ) -> io::Result<()> {
        let Self {
            server, shutdown, ..
        } = self;
        let service = service_fn(move |request| async move {
            let guard = self
                .service_permit
                .as_deref()
                .map(ConnectionPermit::start_request);
            let response = server.handle_request(self, peer, request).await;
            Ok::<_, Infallible>(MeteredBody::wrap_response(response, guard))
        });
        {
            let mut connection = pin!(
                http1::Builder::new()
                    .timer(TokioTimer::new())
                    // Covers both the wait for the next request and the arrival of its headers.
                    .header_read_timeout(server.client_timeout)
                    // A client may shut down its sending side after a request. One that has closed
                    // both sides is therefore noticed only when its response is written.
                    .half_close(true)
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
