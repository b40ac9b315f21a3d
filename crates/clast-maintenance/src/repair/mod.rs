//! Automatic audited repair.
//!
//! Volumes are divided among the live gateways by rendezvous hashing. A gateway plans and audits
//! the repair of its volumes, and the data flows from node to node. Every step is fenced by the
//! volume's epoch, so two gateways that both take themselves for the coordinator only waste work.
//!
//! | Module | Job |
//! |---|---|
//! | `scheduler`, `queue` | Follow cluster changes, and start due volumes in priority order |
//! | `downtime` | Add up the outages of a node that keeps restarting |
//! | `sweep` | Find slots to move for a drain or for balance |
//! | `stuck` | Publish the volumes whose repair fails |
//! | `throttle` | Bound the traffic between sites |
//! | `admission` | Obtain a chain's permits from its nodes |
//! | `coordinator` | One volume: begin, transfer, commit, and retry |
//! | `planning` | Choose its newcomers and certified rows |
//! | `receivers` | Spread concurrent repairs over the spare nodes |
//! | `reverification` | Audit its lost, damaged and retained files, if the others do not suffice |
//! | `transfer`, `span` | One group: stream and audit its slots span by span |
//! | `omission` | The ranges that a transfer cannot produce |
//! | `diagnosis`, `failures` | Find the cause of a failed span, and exclude it from plans |
//! | `full_disks` | Start a transfer again if its newcomer has room only on another disk |
//! | `silence`, `stalls` | Avoid helpers that have stopped answering, or that delay a transfer |
//! | `undecodable` | Mark undecodable ranges to which nothing refers |
//! | `collector` | Delete slot files that can never be current again |
//! | `reinstated` | Audit a file that a recovery reinstated, before its replacement is deleted |
//! | `salvage` | Keep those of them, and their nodes, that have fragments of an undecodable range |

mod admission;
mod collector;
mod coordinator;
mod diagnosis;
mod downtime;
mod failures;
mod full_disks;
mod metrics;
mod omission;
mod planning;
mod queue;
mod receivers;
mod reinstated;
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
use std::time::Duration;

use clast_metadata::{MetadataError, RepairCounters};
use clast_planner::NodeId;
use clast_planner::repair::{RepairDelays, RepairMode, UnrepairableRange};
use clast_rpc::FormatVersion;
use clast_runtime::certifier::Certifier;
use clast_runtime::cluster::{ClusterHandle, is_assigned, wait_for_view};
use clast_runtime::history::HistoryGuard;
use clast_runtime::peers::PeerHealth;
use clast_runtime::worker::{TaskGroup, Worker};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;

use self::downtime::UnstableNodes;
use self::metrics::RepairMetrics;
use self::planning::TargetPlanner;
pub(crate) use self::salvage::may_hold_needed_fragments;
use self::throttle::Throttle;
pub use self::undecodable::create_range_examiner;
use crate::clock::measure_clock_lag;
use crate::integrity::FindingCounters;

const CLOCK_MEASUREMENT_INTERVAL: Duration = Duration::from_secs(30);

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

/// Returns whether the volume table can record that a transfer omits a range.
fn may_omit_ranges(cluster: &ClusterHandle) -> bool {
    #[cfg(feature = "fault-injection")]
    if clast_faults::is_fault_set("bug_stop_repair_at_undecodable_record") {
        return false;
    }
    cluster.rpc.get_active_format() >= FormatVersion::V2
}

/// The state that all repairs of this gateway share.
struct Coordinator {
    history: HistoryGuard,
    cluster: Arc<ClusterHandle>,
    delays: RepairDelays,
    peer_health: PeerHealth,
    finding_counters: FindingCounters,
    tasks: TaskGroup,
    metrics: RepairMetrics,
    /// Traffic that the next commit or abort adds to the cluster's counters.
    unreported_traffic: Mutex<RepairCounters>,
    throttle: Throttle,
    planner: TargetPlanner,
    /// How far this gateway's clock is behind those of the nodes.
    clock_lag: Mutex<Duration>,
}

async fn track_clock_lag(coordinator: Arc<Coordinator>) {
    loop {
        if let Some(lag) = measure_clock_lag(&coordinator.cluster).await {
            *coordinator.clock_lag.lock() = lag;
        }
        tokio::time::sleep(CLOCK_MEASUREMENT_INTERVAL).await;
    }
}

/// The settings of repair.
#[derive(Clone, Copy, Debug)]
pub struct RepairConfig {
    /// How long a node or a site is down before its slots are repaired.
    pub delays: RepairDelays,
    /// Whether a lost unit row is restored exactly or replaced by a fresh row.
    pub mode: RepairMode,
}

/// Returns the workers that repair and move slots, and delete superseded slot files.
#[allow(clippy::too_many_arguments)]
pub fn create_workers(
    cluster: &Arc<ClusterHandle>,
    config: RepairConfig,
    history: &HistoryGuard,
    peer_health: &PeerHealth,
    certifier: &Arc<Certifier>,
    finding_counters: &FindingCounters,
    tasks: &TaskGroup,
    registry: &mut Registry,
) -> Vec<Worker> {
    let metrics = RepairMetrics::new(registry);
    let unstable_nodes = UnstableNodes::default();
    let coordinator = Arc::new(Coordinator {
        cluster: cluster.clone(),
        history: history.clone(),
        delays: config.delays,
        peer_health: peer_health.clone(),
        finding_counters: finding_counters.clone(),
        tasks: tasks.clone(),
        planner: TargetPlanner::new(
            cluster.clone(),
            config.mode,
            peer_health.clone(),
            certifier.clone(),
            unstable_nodes.clone(),
        ),
        throttle: Throttle::new(metrics.throttled_milliseconds.clone()),
        metrics,
        unreported_traffic: Mutex::default(),
        clock_lag: Mutex::default(),
    });
    vec![
        Worker::new(track_clock_lag(coordinator.clone())),
        Worker::new(scheduler::run_scheduler(coordinator)).require_history_check(),
        Worker::new(downtime::accumulate_downtimes(
            cluster.clone(),
            config.delays.repair_delay,
            unstable_nodes,
        )),
        Worker::new(collector::run_collector(
            cluster.clone(),
            finding_counters.clone(),
        ))
        .require_history_check(),
    ]
}
