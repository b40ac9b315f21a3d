//! A server with one test method.

use std::{net::SocketAddr, time::Duration};

use bytes::Bytes;
use clast_authority::Authority;
use clast_codec::Profile;
use clast_rpc::{
    Bundle, CallError, Client, Identity, Lane, Method, Payload, Peer, Role, Router,
    TransportConfig, serve,
};
use serde::{Deserialize, Serialize};
use tokio::{net::TcpListener, sync::watch};
use tokio_util::sync::CancellationToken;

pub const TIMEOUT: Duration = Duration::from_secs(60);
pub const PLAIN: TransportConfig = TransportConfig {
    encrypt_loopback: false,
};
pub const ENCRYPTED: TransportConfig = TransportConfig {
    encrypt_loopback: true,
};

pub type CallResult = Result<(Identity, Bytes), CallError<String>>;

#[derive(Serialize, Deserialize)]
pub enum Request {
    Echo,
    Fail,
    Panic,
    Hang,
}

impl Method for Request {
    const ID: u16 = 1;
    const LANE: Lane = Lane::Read;
    const CALLERS: &'static [Role] = &[Role::Gateway];
    const CANCELLABLE: bool = true;
    type Response = Identity;
    type Error = String;
}

/// Counts as a running handler until dropped.
struct RunningHandler(watch::Sender<usize>);

impl Drop for RunningHandler {
    fn drop(&mut self) {
        self.0.send_modify(|count| *count -= 1);
    }
}

async fn handle_request(request: Request, payload: Bytes) -> Result<Payload, String> {
    match request {
        Request::Echo => Ok(payload.into()),
        Request::Fail => Err("requested failure".into()),
        Request::Panic => panic!("requested panic"),
        Request::Hang => std::future::pending().await,
    }
}

pub fn generate_authority() -> Authority {
    Authority::generate(Profile::SMALL.group_layout(), 2).unwrap()
}

pub async fn bind_listener() -> (TcpListener, SocketAddr) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    (listener, address)
}

pub struct Fixture {
    pub authority: Authority,
    pub node: Bundle,
    pub gateway: Bundle,
    pub client: Client,
    pub peer: Peer,
    pub shutdown: CancellationToken,
    handler_count: watch::Receiver<usize>,
}

impl Fixture {
    pub async fn start(client_config: TransportConfig, server_config: TransportConfig) -> Self {
        let authority = generate_authority();
        let (count_sender, handler_count) = watch::channel(0);
        let mut router = Router::new();
        router.register(move |caller, request: Request, payload| {
            count_sender.send_modify(|count| *count += 1);
            let running = RunningHandler(count_sender.clone());
            async move {
                let _running = running;
                Ok((
                    Identity::clone(&caller),
                    handle_request(request, payload).await?,
                ))
            }
        });
        let (listener, address) = bind_listener().await;
        let node = authority.issue(Role::Node, "node-0", "site-0").unwrap();
        let gateway = authority
            .issue(Role::Gateway, "gateway-0", "site-1")
            .unwrap();
        let shutdown = CancellationToken::new();
        tokio::spawn(serve(
            listener,
            node.clone(),
            server_config,
            router,
            shutdown.clone(),
        ));
        let client = Client::new(&gateway, client_config);
        Self {
            authority,
            node,
            gateway,
            client,
            peer: Peer::new("node-0", address),
            shutdown,
            handler_count,
        }
    }

    pub async fn send_request(&self, request: Request, payload: &[u8]) -> CallResult {
        self.client
            .call(&self.peer, &request, payload.to_vec().into(), TIMEOUT)
            .await
    }

    pub async fn wait_for_handler_count(&self, expected: usize) {
        let mut count = self.handler_count.clone();
        let reached = tokio::time::timeout(TIMEOUT, count.wait_for(|count| *count == expected));
        reached.await.unwrap().unwrap();
    }
}
