//! The socket on which other gateways reach this one's cache.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

use clast_metadata::ClusterView;
use tokio::net::TcpListener;

use crate::config::GatewayConfig;
use crate::error::StartError;

/// A smaller cache cannot hold the longest runs, which the others would send again and again.
const MIN_SHARED_CACHE_SIZE: u64 = 16 << 20;

pub(crate) struct CacheListener {
    pub listener: TcpListener,
    pub address: SocketAddr,
}

impl CacheListener {
    /// Listens on `config.cache_listen`, unless this gateway does not share its cache.
    pub fn bind(config: &GatewayConfig, view: &ClusterView) -> Result<Option<Self>, StartError> {
        let is_large = config.cache_size >= MIN_SHARED_CACHE_SIZE;
        let Some(address) = config.cache_listen.filter(|_| is_large) else {
            return Ok(None);
        };
        let bind = || {
            let ip = match address.ip() {
                ip if ip.is_unspecified() => {
                    let nodes = view.topology().nodes().map(|node| node.address);
                    find_source_address(nodes.chain(config.seeds.iter().copied()))?
                }
                ip => ip,
            };
            let listener = clast_rpc::bind_listener((ip, address.port()).into())?;
            let address = listener.local_addr()?;
            Ok(Some(Self { listener, address }))
        };
        bind().map_err(|error| StartError::CacheListen { address, error })
    }
}

/// Returns the address from which this machine reaches the first of `nodes` that has a route.
/// Connecting a UDP socket sends nothing.
fn find_source_address(mut nodes: impl Iterator<Item = SocketAddr>) -> io::Result<IpAddr> {
    let source = nodes.find_map(|node| {
        let unspecified: IpAddr = match node {
            SocketAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        };
        let socket = UdpSocket::bind((unspecified, 0)).ok()?;
        socket.connect(node).ok()?;
        Some(socket.local_addr().ok()?.ip())
    });
    source.ok_or_else(|| io::Error::other("this machine has no route to a node"))
}
