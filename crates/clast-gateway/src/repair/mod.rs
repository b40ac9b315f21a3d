//! Automatic audited repair.
//!
//! Volumes are divided among the live gateways by rendezvous hashing. A gateway plans and audits
//! the repair of its volumes, and the data flows from node to node. Every step is fenced by the
//! volume's epoch, so two gateways that both take themselves for the coordinator only waste work.
//!
//! | Module | Job |
//! |---|---|
//! | `scheduler`, `queue` | Follow cluster changes, and start due volumes in priority order |
//! | `sweep` | Find slots to move for a drain or for balance |
//! | `stuck` | Publish the volumes whose repair fails |
//! | `throttle` | Bound the traffic per node and per pair of sites |
//! | `concurrency` | Bound the running volumes and chains |
//! | `coordinator` | One volume: begin, transfer, commit, and retry |
//! | `planning` | Choose its newcomers and certified rows |
//! | `receivers` | Spread concurrent repairs over the spare nodes |
//! | `reverification` | Audit its lost, damaged and retained files, if the others do not suffice |
//! | `transfer`, `span` | One group: stream and audit its slots span by span |
//! | `omission` | The ranges that a transfer cannot produce |
//! | `diagnosis`, `failures` | Find the cause of a failed span, and exclude it from plans |
//! | `silence`, `stalls` | Avoid helpers that have stopped answering, or that delay a transfer |
//! | `undecodable` | Mark undecodable ranges to which nothing refers |
//! | `collector` | Delete slot files that can never be current again |
//! | `salvage` | Keep those of them that have fragments of an undecodable range |

mod collector;
mod concurrency;
mod coordinator;
mod diagnosis;
mod failures;
mod metrics;
mod omission;
mod planning;
mod queue;
mod receivers;
mod reverification;
mod salvage;
mod scheduler;
mod silence;
mod span;
mod stalls;
mod stuck;
mod sweep;
mod throttle;
mod transfer;
mod undecodable;

use std::sync::Arc;

use clast_metadata::{ClusterView, MetadataError};
use clast_planner::NodeId;
use clast_planner::repair::{RepairDelays, RepairSchedule, UnrepairableRange};
use clast_rpc::FormatVersion;

pub(crate) use self::concurrency::count_disks_per_gateway;
pub(crate) use self::sweep::get_sweep_pause;
pub(crate) use self::undecodable::spawn_range_examiner;
use crate::context::{Context, is_assigned, wait_for_view};

/// Why the repair of a volume did not commit.
#[derive(Debug, thiserror::Error)]
enum RepairError {
    #[error("no spare node with free space can take the slot of {holder}; add a node to {site}")]
    NoNewcomer { holder: String, site: String },
    #[error("newcomer {node} failed repeatedly")]
    NewcomerFailed { node: NodeId },
    #[error("{failure_count} chains failed at offset {offset}")]
    NoProgress { offset: u64, failure_count: usize },
    #[error("the volume or its nodes changed during the transfer")]
    PlanObsolete,
    #[error("a range turned out to be beyond the tolerance, so the rows must not change")]
    ExactRowsRequired,
    #[error("the remaining damage is in ranges that cannot be decoded")]
    OnlyUndecodableRanges,
    #[error("the helpers that the damaged ranges need did not deliver them")]
    NothingRestored,
    #[error(
        "a range is undecodable, and repairing the rest needs format 2; upgrade every node and gateway"
    )]
    FormatInactive,
    #[error(transparent)]
    Unrepairable(#[from] UnrepairableRange),
    #[error(transparent)]
    Metadata(#[from] MetadataError),
}

/// Starts the repair scheduler and the slot file collector. Both stop at shutdown.
pub(crate) fn spawn(context: &Arc<Context>) {
    context.spawn_after_history_check(scheduler::run_scheduler(Arc::clone(context)));
    context.spawn_after_history_check(collector::run_collector(Arc::clone(context)));
}

/// Returns whether the volume table can record that a transfer omits a range.
fn may_omit_ranges(context: &Context) -> bool {
    #[cfg(feature = "fault-injection")]
    if clast_faults::is_fault_set("bug_stop_repair_at_undecodable_record") {
        return false;
    }
    context.rpc.get_active_format() >= FormatVersion::V2
}

pub(crate) fn build_schedule<'a>(context: &Context, view: &'a ClusterView) -> RepairSchedule<'a> {
    let delays = RepairDelays {
        repair_delay: context.config.repair_delay,
        site_outage_delay: context.config.site_outage_delay,
    };
    RepairSchedule::new(context.profile, delays, view.topology())
}
