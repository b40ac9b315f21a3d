//! What an operator does to a running cluster: drain disks, drain and remove nodes, postpone their repair,
//! and change settings. Also the retirement of nodes that are gone.
//!
//! These operations only commit intent to the `cluster` group. The repair scheduler moves the data.

mod disk_drain;
mod disk_spaces;
mod drain;
mod maintenance;
mod quarantine;
mod report;
mod retirement;
mod settings;

use std::sync::Arc;
use std::time::Duration;

pub use clast_metadata::FileName;
use clast_metadata::MetadataError;
use clast_planner::VolumeId;
use clast_runtime::cluster::ClusterHandle;

pub use self::disk_drain::DiskDrainRequest;
pub use self::drain::{MembershipError, MembershipReport, MembershipRequest, NodeEvacuation};
pub use self::maintenance::{MaintenanceReport, MaintenanceRequest, NodeRequestError};
pub use self::maintenance::{describe_maintenance, format_maintenance_end, list_members};
pub use self::report::{StuckVolumeReport, TransferReport};
pub use self::report::{describe_stuck_volumes, describe_transfers};
pub use self::retirement::create_retirement_worker;
pub use self::settings::{SettingsReport, SettingsUpdate};

/// An operator's commands on nodes and settings.
pub struct MembershipCommands {
    pub cluster: Arc<ClusterHandle>,
    pub default_scrub_interval: Duration,
    pub repair_mode: clast_planner::repair::RepairMode,
}

impl MembershipCommands {
    /// Lists one page of the files after `start_after` that have a chunk in `volume`. The listing
    /// ends with an empty page.
    pub async fn list_volume_files(
        &self,
        volume: VolumeId,
        start_after: FileName,
    ) -> Result<Vec<FileName>, MetadataError> {
        self.cluster
            .metadata
            .list_volume_files(volume, start_after)
            .await
    }
}
