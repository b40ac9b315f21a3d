//! The credentials of a process, which the cluster's certificate authority has issued.

mod bundle;
mod certificate;
mod file;
mod identity;
mod keys;
mod revocation;

use std::{io, path::PathBuf};

use clast_codec::{LayoutKind, Profile};
use serde::{Deserialize, Serialize};

pub(crate) use self::keys::TicketVerificationKey;
pub use self::{
    bundle::{Bundle, BundleFile},
    certificate::Certificate,
    file::{load_file, read_secret_file, save_file},
    identity::{ClusterId, Identity, Role, validate_name},
    keys::{
        GatewayKeys, KeyPurpose, MasterSecret, TAG_KEYS_PER_SECRET, Ticket, TicketError,
        get_secret_generation,
    },
    revocation::{Revocation, RevocationList},
};

/// The settings that are fixed when a cluster is created.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterParameters {
    /// Distinguishes this cluster's data and certificates from any other's.
    pub cluster_id: ClusterId,
    /// The shape of the code.
    pub profile: Profile,
    /// The layout of new volumes, unless the cluster's settings name another.
    #[serde(default, skip_serializing_if = "LayoutKind::is_groups")]
    pub initial_layout: LayoutKind,
    /// The number of Raft groups over which manifests are hashed.
    pub catalog_shard_count: u32,
}

/// A credential could not be created, stored or loaded.
#[derive(Debug, thiserror::Error)]
pub enum CredentialError {
    /// A file operation failed.
    #[error("cannot {action} {}: {cause}", path.display())]
    Io {
        /// `read` or `write`.
        action: &'static str,
        /// The credential file.
        path: PathBuf,
        /// The operating system's error.
        cause: io::Error,
    },
    /// A file is not a valid credential of the expected kind.
    #[error("invalid credential file {}: {reason}", path.display())]
    InvalidFile {
        /// The credential file.
        path: PathBuf,
        /// The defect.
        reason: String,
    },
    /// A parameter, key or certificate is invalid.
    #[error("invalid {field}: {reason}")]
    InvalidField {
        /// The name of the parameter or field.
        field: &'static str,
        /// The defect.
        reason: String,
    },
}

impl CredentialError {
    /// Reports that `field` is invalid because of `reason`.
    pub fn for_field(field: &'static str, reason: impl ToString) -> Self {
        Self::InvalidField {
            field,
            reason: reason.to_string(),
        }
    }

    fn for_file(path: impl Into<PathBuf>, reason: impl ToString) -> Self {
        Self::InvalidFile {
            path: path.into(),
            reason: reason.to_string(),
        }
    }
}
