//! Multiplexed unary RPC over mutual TLS, and the credentials that it rests on.
//!
//! A frame is a fixed header, a MessagePack message and a raw payload. Fragments travel in the
//! payload, so they are never serialized: the sender writes them from their own buffers,
//! and the receiver reads them into a recycled buffer.
//!
//! A [`Method`] describes a call, a [`Client`] makes it, and [`serve`] answers it with the handlers
//! of a [`Router`]. Both ends authenticate with a [`Bundle`] from the cluster's certificate authority.

mod bootstrap_id;
mod client;
mod congestion;
mod credentials;
pub mod encoding;
mod error;
#[cfg(feature = "fault-injection")]
mod faults;
mod format;
mod frame;
mod gateway_verifier;
mod handshake;
mod hashing;
mod link;
mod method;
mod pacer;
mod payload;
mod receive_clock;
mod send_queue;
mod server;
#[cfg(feature = "fault-injection")]
pub mod simulation;
mod socket;
mod tcp;
mod warm_up;

pub use bootstrap_id::BootstrapId;
pub use client::{ByteCounts, Client, ConnectionMonitor, Peer};
pub use credentials::{
    Bundle, Certificate, ClusterId, ClusterParameters, CredentialError, GatewayKeys, Identity,
    KeyPurpose, Revocation, RevocationList, Role, TAG_KEYS_PER_SECRET, Ticket, TicketError,
    get_secret_generation, read_secret_file,
};
pub use error::{CallError, TransportError};
pub use format::{Activation, ActivationError, ActiveFormat, FormatVersion};
pub use frame::{FrameReader, MAX_MESSAGE_LENGTH, MAX_PAYLOAD_LENGTH};
pub use handshake::TransportConfig;
pub use hashing::HashedPayload;
pub use method::{Lane, Method};
pub use payload::Payload;
pub use server::{Router, serve};
pub use tcp::bind_listener;

/// The stored form of credentials, for the certificate authority.
pub mod credential_format {
    pub use crate::credentials::{BundleFile, MasterSecret, load_file, save_file, validate_name};
    pub use crate::handshake::NODE_SERVER_NAME;
}
