//! A Clast gateway: the stateless, trusted process that encodes, verifies and decodes file data,
//! detects failures, and plans and audits repair.
//!
//! [`Gateway`] is the entry point. `wiring` gives each subsystem the handles that it uses.

mod access_keys;
pub mod activation;
mod bucket_name;
mod buckets;
mod cache_listener;
mod condition;
mod config;
mod connections;
mod error;
mod gateway;
mod lease;
mod registration;
pub mod security;
mod session_lock;
pub mod status;
pub mod usage;
mod wiring;

pub use clast_runtime::admission;

pub use access_keys::AccessKeyError;
pub use error::StartError;
pub use gateway::Gateway;
pub use registration::UnregisteredGateway;
pub use security::AccessKeyPair;

pub use bucket_name::check_bucket_name;
pub use buckets::{CreateBucketError, SetAnonymousRead, SetQuota};
pub use config::GatewayConfig;
