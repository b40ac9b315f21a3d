//! Keeps the S3 listener of a gateway open across a restart, in systemd's file descriptor store.
//!
//! An AWS SDK gives up on a closed port within 0.15 s. Connections to an open one wait in its backlog.
//! Without systemd, nothing is inherited and the notifications do nothing.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::os::fd::BorrowedFd;

use listenfd::ListenFd;
use sd_notify::NotifyState;

const NAME: NotifyState<'_> = NotifyState::FdName("s3");

/// Returns the listener of the previous process if it has `address`, and removes any other from the
/// store. This changes the environment, so it must precede all threads.
pub(super) fn take_listener(address: SocketAddr) -> io::Result<Option<TcpListener>> {
    match ListenFd::from_env().take_tcp_listener(0)? {
        Some(listener) if listener.local_addr()? != address => remove_listener().map(|()| None),
        listener => Ok(listener),
    }
}

pub(super) fn store_listener(listener: BorrowedFd<'_>) -> io::Result<()> {
    sd_notify::notify_with_fds(&[NotifyState::FdStore, NAME], &[listener])
}

pub(super) fn remove_listener() -> io::Result<()> {
    sd_notify::notify(&[NotifyState::FdStoreRemove, NAME])
}
