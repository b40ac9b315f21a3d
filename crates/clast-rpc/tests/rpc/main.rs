//! Tests of the transport over loopback sockets, and of the credentials.

mod activation;
mod calls;
mod credentials;
mod fixture;
mod handshake;
mod revocation;
