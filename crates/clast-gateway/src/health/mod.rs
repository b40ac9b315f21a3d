//! Failure detection: of nodes by probes, of gateways by leases, and of damaged data by reports.
//!
//! These tasks only commit what they observe to the `cluster` group. Repair and placement react to
//! the committed state.

mod damage;
mod disks;
mod lease;
mod liveness;
mod probe;
mod timeout;

use std::sync::Arc;

use tokio::sync::mpsc;

pub(crate) use self::disks::{commit_disks, iter_valid_directories};
pub(crate) use self::lease::{is_lease_maintained, release_lease, wait_for_renewal};
use crate::context::{Context, DamageReport};

/// Starts the failure detection tasks, which stop at shutdown.
pub(crate) fn spawn(context: &Arc<Context>, damage_receiver: mpsc::Receiver<DamageReport>) {
    context.spawn(lease::maintain_leases(context.clone()));
    context.spawn(crate::membership::retire_nodes(context.clone()));
    context.spawn(probe::probe_nodes(context.clone()));
    context.spawn(damage::commit_reports(context.clone(), damage_receiver));
}
