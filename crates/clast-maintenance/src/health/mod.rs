//! Failure detection: of nodes by probes and of damaged data by reports.
//!
//! These tasks only commit what they observe to the `cluster` group. Repair and placement react to
//! the committed state.

mod damage;
mod disks;
mod liveness;
mod probe;
mod probers;
mod timeout;

use std::sync::Arc;

use clast_runtime::cluster::ClusterHandle;
use clast_runtime::damage::DamageReport;
use clast_runtime::peers::PeerHealth;
use clast_runtime::worker::{TaskGroup, Worker};
use tokio::sync::mpsc;

pub use self::disks::{commit_disks, iter_valid_directories};
pub(crate) use self::disks::{is_listed_file, reload_drains};
use crate::integrity::FindingCounters;

/// Returns the workers that probe nodes and commit the reports of `damage_receiver`.
pub fn create_workers(
    cluster: &Arc<ClusterHandle>,
    peer_health: PeerHealth,
    damage_receiver: mpsc::Receiver<DamageReport>,
    finding_counters: &FindingCounters,
    tasks: &TaskGroup,
) -> Vec<Worker> {
    let committer = damage::DamageCommitter {
        cluster: cluster.clone(),
        finding_counters: finding_counters.clone(),
        tasks: tasks.clone(),
    };
    vec![
        Worker::new(probe::probe_nodes(
            cluster.clone(),
            peer_health,
            tasks.clone(),
        )),
        Worker::new(committer.commit_reports(damage_receiver)),
    ]
}
