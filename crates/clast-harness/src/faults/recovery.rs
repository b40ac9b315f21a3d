//! The operator's procedure of docs/recovery.md.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, ensure};
use rand::Rng;
use rand::rngs::StdRng;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use super::checker::{Violation, ViolationKind};
use super::health::RECOVERY_TIMEOUT;
use super::reports::Volume;
use super::schedule::draw_duration;
use super::testbed::Testbed;
use super::workload::BUCKET;

/// Longer than the command's own timeout for a group, so that it reports its error.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(240);
const RETRY_TIMEOUT: Duration = Duration::from_secs(200);

#[derive(Deserialize)]
struct Plan {
    reachable_nodes: Vec<String>,
}

#[derive(Deserialize)]
struct Report {
    is_complete: bool,
    recovered_groups: Vec<String>,
    losses: BTreeMap<String, Vec<serde_json::Value>>,
}

impl Testbed {
    /// Waits until every running node answers the preview. Returns false if there is nothing to recover.
    pub async fn preview_recovery(&self) -> Result<bool, Violation> {
        let running = Vec::from_iter(self.find_running(&self.nodes).into_keys());
        let check_plan = async || {
            self.require_running(&running)?;
            let Some(Plan { reachable_nodes }) = self.run_recovery_command(&[]).await? else {
                return Ok(false);
            };
            for name in &running {
                ensure!(
                    reachable_nodes.contains(name),
                    "{name} does not answer `cluster recover`"
                );
            }
            Ok(true)
        };
        (self.workload.history)
            .wait_until(ViolationKind::NoRecovery, RETRY_TIMEOUT, check_plan)
            .await
    }

    /// Recovers the lost groups. The `absent` nodes are started, or absent keys allowed, only beyond the tolerance.
    pub async fn recover_groups(
        &mut self,
        absent: &[String],
        rng: &mut StdRng,
    ) -> Result<(), Violation> {
        let mut options = vec!["--apply"];
        let label = if absent.len() > self.profile.tolerance() {
            match self.run_recovery_command::<Report>(&options).await {
                Ok(Some(report)) if report.is_complete => "recoveries without some holders",
                Ok(Some(report)) if rng.random_ratio(3, 4) => {
                    options.extend(["--accept-data-loss", "--accept-lost-withdrawals"]);
                    // The files of an unreadable volume are kept, and only lost shards lack its keys.
                    if report.recovered_groups == ["cluster"] {
                        "recoveries that accepted an unreadable volume"
                    } else {
                        self.workload.history.lock_checker().allow_absences();
                        "recoveries that accepted absent keys"
                    }
                }
                _ => {
                    self.start_processes(absent);
                    self.preview_recovery().await?;
                    "recoveries continued after holders returned"
                }
            }
        } else if rng.random_ratio(1, 3)
            && timeout(
                draw_duration(4000, rng),
                self.run_recovery_command::<Report>(&options),
            )
            .await
            .is_err()
        {
            "recoveries continued after an interruption"
        } else if absent.is_empty() {
            "recoveries with every holder"
        } else {
            "recoveries without some holders"
        };
        let mut interrupted_append_count = 0;
        let complete_recovery = async || {
            let mut report = self.run_recovery_command::<Report>(&options).await?;
            // The checker allows no absent key, so the option cannot hide a real loss.
            if report.as_ref().is_some_and(|report| {
                !report.is_complete && self.has_only_interrupted_appends(&report.losses)
            }) {
                interrupted_append_count += 1;
                report = (self.run_recovery_command(&["--apply", "--accept-data-loss"])).await?;
            }
            if let Some(report) = report {
                ensure!(
                    report.is_complete,
                    "`cluster recover` reports losses: {:.1000}",
                    serde_json::to_string(&report.losses)?
                );
            }
            Ok(())
        };
        (self.workload.history)
            .wait_until(ViolationKind::NoRecovery, RETRY_TIMEOUT, complete_recovery)
            .await?;
        self.counts.add_observations(label, 1);
        (self.counts)
            .add_observations("reports of an interrupted append", interrupted_append_count);
        Ok(())
    }

    /// Waits until the keys whose loss a recovery has accepted have returned with their holders.
    pub async fn wait_for_absent_keys(&self) -> Result<(), Violation> {
        let (history, files) = (&self.workload.history, self.workload.list_visible_files());
        let check_listing = async || {
            let entries = self.workload.clients[0].list_objects(BUCKET, "").await?;
            for file in &files {
                let position = entries.binary_search_by(|entry| entry.key.cmp(&file.key));
                ensure!(
                    position.is_ok(),
                    "{} has not returned with its holders",
                    file.key
                );
            }
            Ok(())
        };
        history
            .wait_until(ViolationKind::MissingKey, RECOVERY_TIMEOUT, check_listing)
            .await?;
        history.lock_checker().forbid_absences(history.get_time());
        Ok(())
    }

    /// Finalizes those of the volumes `ids` that wait for missing slot files. Any other reason must end
    /// without an operator.
    pub async fn finalize_volumes(&self, ids: &BTreeSet<u64>) -> Result<(), Violation> {
        let volumes: Vec<Volume> = self.wait_for_report("volumes", &[]).await?;
        for volume in volumes
            .iter()
            .filter(|volume| volume.is_unreconciled && ids.contains(&volume.id))
        {
            let check_reason = async || self.check_wait_reason(volume.id).await;
            (self.workload.history)
                .wait_until(ViolationKind::NoRecovery, RECOVERY_TIMEOUT, check_reason)
                .await?;
            let id = volume.id.to_string();
            (self.retry_command(&["volume", "finalize", &id, "--accept-data-loss"])).await?;
        }
        Ok(())
    }

    /// Fails unless volume `id` is reconciled, or its latest attempt lacked slot files. Status explains
    /// only a few volumes, so the reason is read from the gateways' logs.
    async fn check_wait_reason(&self, id: u64) -> anyhow::Result<()> {
        if !self.fetch_volume(id).await?.is_unreconciled {
            return Ok(());
        }
        let (prefix, mut lines) = (format!("will be retried volume={id} reason="), Vec::new());
        for name in &self.gateways {
            let log = self.read_current_log(name)?;
            let is_attempt =
                |line: &&str| line.contains("reconciliation") && line.contains(&prefix);
            lines.extend(log.lines().rfind(is_attempt).map(str::to_owned));
        }
        // Each line starts with its time.
        let latest = lines.into_iter().max().unwrap_or_default();
        ensure!(
            latest.contains("no node has shown the file"),
            "volume {id} is unreconciled, but does not wait for slot files: {latest:?}"
        );
        Ok(())
    }

    /// Returns the output of `cluster recover`, or `None` if every group has a quorum and is open.
    async fn run_recovery_command<T: DeserializeOwned>(
        &self,
        options: &[&str],
    ) -> anyhow::Result<Option<T>> {
        let arguments = [&["cluster", "recover", "--json"], options].concat();
        let output = self.run_command(&arguments, COMMAND_TIMEOUT).await?;
        let message = String::from_utf8_lossy(&output.stderr);
        if message.contains("still has a quorum") {
            return Ok(None);
        }
        (serde_json::from_slice(&output.stdout).ok().map(Some))
            .with_context(|| format!("`cluster recover` failed: {message}"))
    }
}
