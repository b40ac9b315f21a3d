//! Access keys, certificate revocation, tag key rotation, and the bound on the age of access rules.

mod certificates;
mod key_commands;
mod staleness;
mod tag_keys;

use std::sync::Arc;

use clast_metadata::MetadataError;

pub use self::certificates::{RevocationReport, RevokeCertificates};
pub use self::key_commands::{CreateKey, KeyReport, ResumeKeys, RevokeKey};
pub(crate) use self::staleness::AccessClock;
pub use self::tag_keys::RotationReport;
pub(crate) use self::tag_keys::{check_secret_generation, report_secret_generation};
use crate::context::Context;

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

pub(crate) fn spawn(context: &Arc<Context>) {
    certificates::register_expiry_metric(context);
    context.spawn(certificates::distribute_revocations(context.clone()));
    context.spawn(tag_keys::stop_when_outdated(context.clone()));
    context.spawn(staleness::confirm_access_rules(context.clone()));
}
