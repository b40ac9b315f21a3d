//! Errors at the start of a gateway.

use std::path::PathBuf;

use clast_runtime::cluster::ConnectError;

/// The reason why a gateway cannot start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The socket of the shared cache cannot be opened.
    #[error("cannot listen on cache_listen {address}: {error}")]
    CacheListen {
        /// The configured address.
        address: std::net::SocketAddr,
        /// The cause.
        error: std::io::Error,
    },
    /// The bundle is unusable, or the cluster rejected it.
    #[error(transparent)]
    Connect(#[from] ConnectError),
    /// The bundle lacks the secret of the current tag key.
    #[error(
        "the tag key was rotated; this gateway needs a bundle issued with --secret-generation {secret_generation}"
    )]
    OutdatedBundle {
        /// The generation of the current key's secret.
        secret_generation: u16,
    },
    /// Another process renews the lease of this gateway's name.
    #[error("gateway {name} is already running in another process; stop that one first")]
    AlreadyRunning {
        /// The name in the bundle's certificate.
        name: String,
    },
    /// Another process has the same `peer_cache`.
    #[error("{path} is locked: a gateway with this peer_cache is already running")]
    Locked {
        /// The lock file.
        path: PathBuf,
    },
    /// The directory of `peer_cache` is unusable.
    #[error("cannot write {path} in the directory of peer_cache")]
    StateDirectory {
        /// The lock file.
        path: PathBuf,
        /// The error of the operating system.
        source: std::io::Error,
    },
}
