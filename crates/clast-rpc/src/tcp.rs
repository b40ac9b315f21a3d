//! Creation of TCP sockets.

use std::{io, net::SocketAddr};

use rustix::net::sockopt::set_tcp_congestion;
use tokio::net::{TcpListener, TcpSocket, TcpStream};

const LISTEN_BACKLOG: u32 = 4096;

/// Listens on `address`.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = create_socket(address)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

pub(crate) async fn connect_stream(address: SocketAddr) -> io::Result<TcpStream> {
    create_socket(address)?.connect(address).await
}

fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() {
        TcpSocket::new_v4()?
    } else {
        TcpSocket::new_v6()?
    };
    if address.ip().is_loopback() {
        // Loopback has no bottleneck link, and the pacing timers of BBR cost a quarter of a read's
        // CPU time there. Pacing stays on once a connection has started with it. A sandbox may
        // refuse the option, which only costs speed.
        set_tcp_congestion(&socket, "reno").ok();
    }
    Ok(socket)
}
