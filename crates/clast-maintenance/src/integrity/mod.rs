//! Finds damaged and forged fragments, and records the evidence. docs/integrity.md has the rules.
//!
//! | Module | Job |
//! |---|---|
//! | `inspection` | Audit a range of an active slot, and commit what is wrong with it |
//! | `findings` | Log, count and commit findings |
//! | `scrub`, `scrub_schedule`, `scrub_request` | Inspect every slot once per interval, or on request |
//! | `unreadable`, `lost_ranges` | Name the files that have a chunk in an undecodable range, and what they lack |
//! | `acknowledgement` | Record the losses that an operator knows of |
//! | `report` | The documents of the admin API |

mod acknowledgement;
mod findings;
mod inspection;
mod lost_ranges;
mod report;
mod scrub;
mod scrub_request;
mod scrub_schedule;
mod unreadable;

use std::sync::Arc;
use std::time::Duration;

pub use clast_metadata::FindingKind;
use clast_objects::Objects;
use clast_runtime::cluster::ClusterHandle;
use clast_runtime::metrics::AddMetric;
use clast_runtime::worker::Worker;
use clast_stripes::read::Reader;
use prometheus_client::registry::Registry;

pub use self::acknowledgement::VolumeLoss;
pub use self::acknowledgement::{AcknowledgementError, AcknowledgementRequest};
pub use self::findings::FindingCounters;
pub(crate) use self::findings::ObservedSlot;
pub(crate) use self::inspection::visit_valid_ranges;
pub use self::report::describe_retained_files;
pub use self::report::{
    FindingReport, FindingsReport, QuarantineReport, QuarantineRequest, RetainedFileReport,
    ScrubReport, ScrubTarget, describe_findings, describe_scrub,
};
pub use self::scrub_request::ScrubError;
pub use self::unreadable::{UnreadableFile, UnreadableFileCursor, UnreadableFilePage};

/// An operator's commands on scrubs, findings and losses.
pub struct IntegrityCommands {
    pub cluster: Arc<ClusterHandle>,
    pub reader: Reader,
    pub objects: Objects,
    pub default_scrub_interval: Duration,
}

/// Returns the workers that scrub volumes and expire acknowledgements.
pub fn create_workers(
    cluster: &Arc<ClusterHandle>,
    default_scrub_interval: Duration,
    finding_counters: &FindingCounters,
    registry: &mut Registry,
) -> Vec<Worker> {
    let scrubber = scrub::Scrubber {
        cluster: cluster.clone(),
        default_scrub_interval,
        finding_counters: finding_counters.clone(),
        overdue_volumes: registry.add_metric(
            "scrub_overdue_volumes",
            "Volumes without a complete scrub pass in the last two intervals",
        ),
    };
    vec![
        Worker::new(acknowledgement::expire_acknowledgements(cluster.clone())),
        Worker::new(async move { scrubber.run_passes().await }).require_history_check(),
    ]
}
