//! Leaves holes and short files in a cluster that is about to lose its metadata. A recovery must take
//! neither as evidence about other records.

use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::join_all;
use serde::de::IgnoredAny;
use serde_json::json;

use super::checker::{Violation, ViolationKind};
use super::health::RECOVERY_TIMEOUT;
use super::reports::Volume;
use super::staging::get_long_part_length;
use super::testbed::Testbed;
use super::workload::PendingUpload;

/// The lowest rate, at which the repair of one slot takes several spans.
pub(super) const MIN_REPAIR_RATE: u64 = 64 << 10;
pub(super) const DEFAULT_REPAIR_RATE: u64 = 256 << 20;
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(20);

impl Testbed {
    /// Stores the part of an upload in the open volume of each gateway, followed by other files.
    pub async fn start_unused_uploads(&self) -> Vec<(String, PendingUpload)> {
        let length = get_long_part_length(self.profile);
        let uploads = (0..self.gateways.len())
            .map(|gateway| self.workload.start_unused_upload(gateway, length));
        let uploads = join_all(uploads).await;
        self.workload.spawn_burst();
        uploads.into_iter().flatten().collect()
    }

    pub async fn abort_uploads(&mut self, uploads: &[(String, PendingUpload)]) {
        for (gateway, (key, upload)) in uploads.iter().enumerate() {
            let is_aborted = self.workload.abort_upload(gateway, key, upload).await;
            (self.counts).add_observations("uploads aborted before a disaster", is_aborted.into());
        }
    }

    /// Slows repair down, kills all but the last of `holders`, or fewer if a quorum needs them, and
    /// waits until the replacements of some volume's slots are partly written.
    pub async fn start_slow_repairs(&mut self, holders: &[String]) -> Result<(), Violation> {
        self.set_repair_rate(MIN_REPAIR_RATE).await?;
        let mut victims = holders[..holders.len().max(2) - 1].to_vec();
        let (groups, tolerance) = (self.get_raft_groups().await, self.profile.tolerance());
        while (groups.iter()).any(|group| group.count_voters(&victims) > tolerance) {
            victims.pop();
        }
        self.kill_processes(&victims);
        let check_transfers = async || {
            let volumes: Vec<Volume> = self.fetch_report("volumes").await?;
            let counts = volumes
                .iter()
                .map(|volume| volume.count_partial_files(self.cluster.directory()));
            let count = counts.max().context("there is no volume")?;
            ensure!(
                count >= victims.len(),
                "no volume has more than {count} partial files"
            );
            Ok(())
        };
        // Too few nodes may be left for that many transfers, so a timeout is no violation.
        let history = &self.workload.history;
        let wait = history.wait_until(ViolationKind::NoRecovery, TRANSFER_TIMEOUT, check_transfers);
        let is_repairing = wait.await.is_ok();
        (self.counts).add_observations("disasters during unfinished repairs", is_repairing.into());
        history.check_consistency()
    }

    pub async fn set_repair_rate(&self, bytes_per_second: u64) -> Result<(), Violation> {
        let (workload, settings) = (
            &self.workload,
            json!({"node_repair_rate": bytes_per_second}),
        );
        let post_settings = async || {
            workload.clients[0]
                .post_command::<IgnoredAny>("settings", &settings)
                .await?;
            Ok(())
        };
        (workload.history)
            .wait_until(ViolationKind::NoRecovery, RECOVERY_TIMEOUT, post_settings)
            .await
    }
}
