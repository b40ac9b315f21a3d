//! Client for S3 endpoints and the Clast admin API.
//!
//! The CLI, the load generator and the tests share it. It addresses every legal key, which URL-normalizing clients
//! cannot, and its retries can be turned off, which a load generator needs.

mod admin;
mod client;
mod cluster_file;
mod error;
mod layout;
mod request;
mod s3;
mod tls;

pub use client::{Client, ClientConfig, ConnectionPool, create_pool, normalize_endpoint};
pub use cluster_file::{ClusterFile, ClusterFileError, GatewayEntry, NodeEntry};
pub use error::ClientError;
pub use layout::{FileLayout, RoutedRange, SiteRange, SiteRouter};
pub use request::{Request, encode_path};
pub use s3::{BucketEntry, ObjectEntry, UploadAttributes, UploadedPart};
