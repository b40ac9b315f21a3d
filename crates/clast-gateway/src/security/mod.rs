//! Access keys, certificate revocation, tag key rotation, and the bound on the age of access rules.

mod certificates;
mod key_changes;
mod key_commands;
mod key_export;
mod key_pair;
mod staleness;
mod tag_keys;

use std::sync::Arc;

use clast_metadata::MetadataError;
use clast_planner::Timestamp;
use clast_runtime::cluster::ClusterHandle;
use clast_runtime::worker::{TaskGroup, Worker};
use prometheus_client::registry::Registry;

pub use self::certificates::{RevocationReport, RevokeCertificates};
pub use self::key_changes::{GrantBuckets, LimitKey, RotateKey};
pub use self::key_commands::{CreateKey, KeyReport, KeyStore, ResumeKeys, RevokeKey};
pub use self::key_export::{ImportOutcome, ImportedKey, KeyExport};
pub use self::key_pair::AccessKeyPair;
pub(crate) use self::staleness::AccessClock;
pub use self::tag_keys::RotationReport;
pub(crate) use self::tag_keys::{check_secret_generation, report_secret_generation};

/// The start of the year 9000, which RFC 3339 can still express.
const MAX_TIME: Timestamp = Timestamp(221_845_392_000_000);

/// The reason why a command was not carried out.
#[derive(Debug, thiserror::Error)]
pub enum SecurityError {
    /// The command is invalid, or unsafe in the cluster's current state.
    #[error("{0}")]
    Refused(String),
    /// The `cluster` group did not accept the command.
    #[error(transparent)]
    Metadata(#[from] MetadataError),
}

/// An operator's commands on certificates and the tag key.
pub struct CredentialCommands {
    pub(crate) cluster: Arc<ClusterHandle>,
}

/// Refuses a `time` for the field `name` that reports could not print.
pub fn check_time(name: &str, time: Option<Timestamp>) -> Result<(), SecurityError> {
    if time.is_some_and(|time| time >= MAX_TIME) {
        return Err(SecurityError::Refused(format!(
            "{name} must be before the year 9000"
        )));
    }
    Ok(())
}

pub(crate) fn create_workers(
    cluster: &Arc<ClusterHandle>,
    access_clock: &Arc<AccessClock>,
    tasks: &TaskGroup,
    registry: &mut Registry,
) -> Vec<Worker> {
    certificates::register_expiry_metric(cluster, registry);
    vec![
        Worker::new(certificates::distribute_revocations(cluster.clone())),
        Worker::new(tag_keys::stop_when_outdated(cluster.clone(), tasks.clone())),
        Worker::new(staleness::confirm_access_rules(access_clock.clone())),
    ]
}
