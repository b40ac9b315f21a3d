//! The choice of a TCP congestion control algorithm for each connection.
//!
//! Most connections are idle most of the time, and then carry 1 MiB that a client waits for. By
//! default, Linux shrinks the window of an idle connection, with every algorithm except BBR.
//! journal/long-links.md has the measurements.

use std::{
    io,
    sync::{LazyLock, Once},
};

use rustix::net::sockopt::{set_tcp_congestion, tcp_congestion};
use tokio::net::TcpStream;

const IDLE_RESTART_PATH: &str = "/proc/sys/net/ipv4/tcp_slow_start_after_idle";

static HAS_IDLE_RESTART: LazyLock<bool> = LazyLock::new(|| {
    !std::fs::read_to_string(IDLE_RESTART_PATH).is_ok_and(|value| value.trim() == "0")
});

/// Sets the best algorithm that the host allows. `stream` must be connected, because the algorithm
/// of a route replaces one that was set earlier.
pub(crate) fn configure_congestion_control(stream: &TcpStream) -> io::Result<()> {
    static WARNING: Once = Once::new();
    let peer = stream.peer_addr()?.ip();
    let algorithm = if peer.is_loopback() || peer == stream.local_addr()?.ip() {
        Some("reno")
    } else {
        let host_algorithm = tcp_congestion(stream).unwrap_or_default();
        choose_algorithm(&host_algorithm, *HAS_IDLE_RESTART)
    };
    if let Some(algorithm) = algorithm
        && let Err(error) = set_tcp_congestion(stream, algorithm)
        && algorithm == "bbr"
    {
        WARNING.call_once(|| {
            tracing::warn!(
                %error,
                "reads between sites will take several round trips: \
                 net.ipv4.tcp_slow_start_after_idle is not 0, and BBR is unavailable; \
                 install deploy/sysctl.d/60-clast.conf"
            );
        });
    }
    Ok(())
}

/// Returns the algorithm for a connection to another host, or `None` to keep `host_algorithm`.
fn choose_algorithm(host_algorithm: &str, has_idle_restart: bool) -> Option<&'static str> {
    if has_idle_restart {
        (!host_algorithm.starts_with("bbr")).then_some("bbr")
    } else {
        // CUBIC is Linux's default, and any other algorithm is the operator's choice.
        (host_algorithm == "cubic").then_some("reno")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_chosen_algorithm_keeps_the_window_of_an_idle_connection() {
        assert_eq!(choose_algorithm("cubic", true), Some("bbr"));
        assert_eq!(choose_algorithm("reno", true), Some("bbr"));
        assert_eq!(choose_algorithm("bbr3", true), None);
        assert_eq!(choose_algorithm("cubic", false), Some("reno"));
        assert_eq!(choose_algorithm("bbr", false), None);
    }
}
