//! A Clast gateway: the stateless, trusted process that encodes, verifies and decodes file data,
//! detects failures, and plans and audits repair.
//!
//! [`Gateway`] is the entry point. Every subsystem is built from one shared `Context`.

mod access_keys;
pub mod activation;
mod admission;
mod audit;
mod bucket_name;
mod buckets;
pub mod certifier;
mod compute;
mod config;
mod connections;
pub mod context;
mod export;
mod gateway;
mod health;
pub mod integrity;
pub mod keys;
pub mod membership;
mod metrics;
pub mod object;
pub mod peers;
pub mod read;
pub mod recovery;
mod release;
mod repair;
pub mod security;
mod session_lock;
pub mod status;
pub mod usage;
pub mod waveform;
pub mod write;

pub use access_keys::{AccessKeyError, AccessKeyPair};
pub use bucket_name::check_bucket_name;
pub use buckets::{CreateBucketError, SetAnonymousRead};
pub use config::GatewayConfig;
pub use export::ExportError;
pub use gateway::{Gateway, StartError, UnregisteredGateway};
pub use release::ReleaseError;
