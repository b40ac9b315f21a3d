//! The checks of a whole cluster, between rounds and at the end of a schedule.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};

use super::checker::{Violation, ViolationKind};
use super::manifest_copies::ManifestCopies;
use super::reports::{Status, Volume};
use super::storage::{MissedRelease, check_matrix};
use super::testbed::Testbed;
use super::workload::TestFile;

pub(super) const RECOVERY_TIMEOUT: Duration = Duration::from_secs(150);
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(120);
const READ_TIMEOUT: Duration = Duration::from_secs(60);
const READ_CONCURRENCY: usize = 8;

impl Testbed {
    /// Waits until every gateway reports full health and a new write is acknowledged.
    pub async fn wait_until_healthy(&mut self) -> Result<(), Violation> {
        self.wait_for_healthy_reports().await?;
        self.wait_for_write(ViolationKind::NoRecovery).await?;
        // A node that has only just registered again logs its losses after the first reports.
        self.wait_for_healthy_reports().await?;
        self.damaged.clear();
        Ok(())
    }

    async fn wait_for_healthy_reports(&mut self) -> Result<(), Violation> {
        let workload = self.workload.clone();
        workload
            .history
            .wait_until(ViolationKind::NoRecovery, RECOVERY_TIMEOUT, async || {
                self.check_health().await
            })
            .await
    }

    /// Waits for the acknowledgement of a write that starts after this call.
    pub async fn wait_for_write(&self, kind: ViolationKind) -> Result<(), Violation> {
        let history = &self.workload.history;
        let start_time = history.get_time();
        let check_progress = async || {
            ensure!(
                history.lock_checker().last_write_start > start_time,
                "no write was acknowledged"
            );
            Ok(())
        };
        history
            .wait_until(kind, PROGRESS_TIMEOUT, check_progress)
            .await
    }

    /// Stands in for the periodic scrub, without which undetected damage would add up beyond the tolerance.
    pub async fn run_scrub(&self) -> Result<(), Violation> {
        self.retry_command(&["scrub", "--wait"]).await
    }

    /// Repeats a command of the CLI until it succeeds.
    pub async fn retry_command(&self, arguments: &[&str]) -> Result<(), Violation> {
        let run_command = async || {
            let output = self.run_command(arguments, RECOVERY_TIMEOUT).await?;
            ensure!(
                output.status.success(),
                "`{}` failed: {}",
                arguments.join(" "),
                String::from_utf8_lossy(&output.stderr)
            );
            Ok(())
        };
        self.workload
            .history
            .wait_until(ViolationKind::NoRecovery, RECOVERY_TIMEOUT, run_command)
            .await
    }

    /// Frees the marked ranges, as an operator does once every node has returned.
    async fn release_unreferenced_ranges(&self) -> anyhow::Result<()> {
        let volumes: Vec<Volume> = self.fetch_report("volumes").await?;
        if volumes.iter().all(|volume| volume.unreferenced.is_empty()) {
            return Ok(());
        }
        let arguments = ["volume", "release-unreferenced", "--all"];
        let output = self.run_command(&arguments, RECOVERY_TIMEOUT).await?;
        let message = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "{arguments:?} failed: {message}");
        Ok(())
    }

    /// Fails with the notices of all gateways, because each explains only the volumes that it reconciles.
    async fn require_reconciled_volumes(&self) -> anyhow::Result<()> {
        let mut messages = BTreeSet::new();
        for client in &self.workload.clients {
            let mut notices = client.get_report::<Status>("status", &[]).await?.notices;
            notices.retain(|notice| notice.kind == "unreconciled_volumes");
            messages.extend(notices.into_iter().map(|notice| notice.message));
        }
        ensure!(
            messages.is_empty(),
            "volumes are unreconciled: {messages:?}"
        );
        Ok(())
    }

    async fn check_health(&mut self) -> anyhow::Result<()> {
        // Read first, so that `check_processes` sees the losses of every node that counts as ready.
        let mut logs = BTreeMap::new();
        for name in &self.nodes {
            logs.insert(name.clone(), self.read_current_log(name)?);
        }
        self.check_processes()?;
        // The reports list a restarting node as up, with intact slots, until its probes time out.
        for (name, log) in &logs {
            ensure!(
                log.contains("node is ready"),
                "{name} has not finished its restart check"
            );
            // A node deletes a damaged replica once its group is whole again.
            let path = self.get_machine(name).get_raft_directory().join("damaged");
            ensure!(
                std::fs::read_dir(path).map_or(0, Iterator::count) == 0,
                "{name} still keeps a damaged replica"
            );
        }
        for client in &self.workload.clients {
            let status: Status = client.get_report("status", &[]).await?;
            ensure!(status.is_current, "the cluster group does not answer");
            ensure!(
                status.nodes.len() == self.nodes.len(),
                "the members are {:?}",
                status.nodes
            );
            for member in status.nodes.iter().chain(&status.gateways) {
                ensure!(member.is_up, "{} is down", member.name);
                if member.is_quarantined && self.forgers.contains(&member.name) {
                    self.run_command(&["integrity", "lift", &member.name], RECOVERY_TIMEOUT)
                        .await?;
                }
                ensure!(!member.is_quarantined, "{} is in quarantine", member.name);
            }
            for node in &status.nodes {
                let field = format!("address={}\n", node.address);
                ensure!(
                    logs[&node.name].contains(&field),
                    "{} is registered at the address of another process",
                    node.name
                );
            }
            for disk in &status.faulty_disks {
                ensure!(
                    ["healthy", "slow"].contains(&&*disk.state),
                    "{disk:?} is not in use"
                );
            }
            for group in &status.raft_groups {
                let voter_count = BTreeSet::from_iter(&group.voters).len();
                ensure!(
                    group.leader.is_some() && voter_count == status.profile.voter_count(),
                    "{group:?} is incomplete"
                );
                // A wiped voter keeps its name until it is replaced, and the verdict may be skipped below.
                ensure!(
                    group.quorum_margin >= Some(status.profile.tolerance() as i64),
                    "{group:?} would not survive the next round"
                );
            }
            self.raft_groups = status.raft_groups;
            if self.undecodable_volume.is_some() {
                continue;
            }
            let counts = [
                status.degraded_volume_count,
                status.damaged_volume_count,
                status.repair.active_transfer_count,
            ];
            ensure!(
                counts == [0; 3],
                "the degraded volumes, damaged volumes and transfers number {counts:?}; stuck: {}",
                serde_json::Value::from(status.stuck_volumes)
            );
            let verdict = status.verdict;
            ensure!(
                verdict.is_safe(),
                "the verdict is {}: {}",
                verdict.safety,
                verdict.explanation
            );
        }
        self.require_reconciled_volumes().await?;
        // A release could hide a slot that is not repaired, so the slots are checked before it too.
        self.check_slots(&logs, true).await?;
        self.release_unreferenced_ranges().await?;
        self.check_slots(&logs, false).await
    }

    /// Checks that every slot is active and undamaged. With `may_lack_marked_ranges`, it may lack
    /// as many bytes as its volume has marked as unreferenced.
    async fn check_slots(
        &self,
        logs: &BTreeMap<String, String>,
        may_lack_marked_ranges: bool,
    ) -> anyhow::Result<()> {
        for volume in self.fetch_report::<Vec<Volume>>("volumes").await? {
            // The marked ranges of a finalized volume are never released.
            let marked_ranges = volume
                .unreferenced
                .iter()
                .filter(|_| may_lack_marked_ranges || volume.is_finalized);
            let max_damaged_bytes = marked_ranges.map(|range| range.end - range.start).sum();
            volume
                .check_placement(self.profile)
                .map_err(|error| describe_invalid_volume(&volume, error))?;
            for (index, slot) in volume.slots.iter().enumerate() {
                let path = volume.get_slot_path(self.cluster.directory(), index);
                ensure!(
                    slot.state == "active"
                        && (slot.damaged_bytes <= max_damaged_bytes
                            || self.undecodable_volume == Some(volume.id)),
                    "{} is {} with {} damaged bytes",
                    path.display(),
                    slot.state,
                    slot.damaged_bytes
                );
                // A missing file may be reported in any of the node's directories.
                let name = format!("/{}", path.file_name().unwrap_or_default().display());
                let is_loss =
                    |line: &str| line.contains("slot file is lost") && line.contains(&name);
                ensure!(
                    !logs[&slot.node].lines().any(is_loss),
                    "{} is lost and has not been replaced",
                    path.display()
                );
            }
        }
        Ok(())
    }

    /// Checks that every server runs, that none has panicked, and that only damaged nodes lost slots.
    fn check_processes(&mut self) -> anyhow::Result<()> {
        let names = self.list_processes();
        let running = self.find_running(&names);
        for name in names {
            let log = std::fs::read_to_string(self.get_log_path(&name))?;
            let end = log.rfind('\n').unwrap_or(0);
            let start = self.log_offsets.insert(name.clone(), end).unwrap_or(0);
            for line in log[start..end].lines() {
                let describe_line = || format!("{name} logged: {line}");
                ViolationKind::Misbehaviour
                    .require_that(!line.contains("panicked"), describe_line)?;
                ViolationKind::LostSlot.require_that(
                    !line.contains("slot file is lost") || self.damaged.contains(&name),
                    describe_line,
                )?;
            }
            // A gateway exits some time after a second one has used its certificate.
            if !running.contains_key(&name)
                && self.duplicated_gateways.contains(&name)
                && log
                    .lines()
                    .rev()
                    .take(10)
                    .any(|line| line.contains("another process has registered"))
            {
                self.start_processes(&[name]);
                bail!("a superseded gateway has exited");
            }
            if !running.contains_key(&name) {
                self.require_running(&[name])?;
            }
        }
        Ok(())
    }

    /// Fails if one of `names` has exited.
    pub fn require_running(&self, names: &[String]) -> Result<(), Violation> {
        let running = self.find_running(names);
        names.iter().try_for_each(|name| {
            ViolationKind::Misbehaviour.require_that(running.contains_key(name), || {
                let log = self.read_current_log(name).unwrap_or_default();
                format!("{name} exited: {}", log.lines().last().unwrap_or_default())
            })
        })
    }

    /// Reads each of `files` in full through every gateway.
    pub async fn read_through_all_gateways(&self, files: &[TestFile]) -> Result<(), Violation> {
        for gateway in 0..self.gateways.len() {
            self.read_files(files, &[gateway]).await?;
        }
        Ok(())
    }

    /// Reads each of `files` in full, through one of `gateways` in turn.
    pub async fn read_files(
        &self,
        files: &[TestFile],
        gateways: &[usize],
    ) -> Result<(), Violation> {
        let workload = &self.workload;
        let reads = files
            .iter()
            .zip(gateways.iter().cycle())
            .map(|(file, &gateway)| {
                workload.history.wait_until(
                    ViolationKind::LostFile,
                    READ_TIMEOUT,
                    async move || {
                        ensure!(
                            workload.read_file(gateway, file, 0..file.length).await,
                            "gateway {gateway} cannot read {}: {}",
                            file.key,
                            workload.history.get_last_error(&file.key)
                        );
                        Ok(())
                    },
                )
            });
        stream::iter(reads)
            .buffer_unordered(READ_CONCURRENCY)
            .try_collect()
            .await
    }

    /// Lists every key through every gateway, and reads every file.
    pub async fn check_all_keys(&self) -> Result<(), Violation> {
        let gateways = Vec::from_iter(0..self.gateways.len());
        self.wait_for_listings(&gateways, ViolationKind::NoRecovery)
            .await?;
        self.read_files(&self.workload.list_visible_files(), &gateways)
            .await
    }

    /// Lists every key through each of `gateways`, or fails with `kind`.
    pub async fn wait_for_listings(
        &self,
        gateways: &[usize],
        kind: ViolationKind,
    ) -> Result<(), Violation> {
        let workload = &self.workload;
        for &gateway in gateways {
            let list_files = async || {
                ensure!(
                    workload.list_files(gateway, "").await,
                    "gateway {gateway} cannot list the bucket"
                );
                Ok(())
            };
            workload
                .history
                .wait_until(kind, READ_TIMEOUT, list_files)
                .await?;
        }
        Ok(())
    }

    /// Checks every key, matrix and slot file.
    pub async fn check_final_state(&mut self) -> anyhow::Result<()> {
        self.check_all_keys().await?;
        let workload = self.workload.clone();
        // A slot may move, or a range may be released, between the report and the reading of the files.
        let (history, kind) = (&workload.history, ViolationKind::InvalidSlotFile);
        let find_missed_release = async || match self.check_storage().await {
            Err(error) if error.is::<MissedRelease>() => Ok(true),
            result => result.map(|()| false),
        };
        if history
            .wait_until(kind, READ_TIMEOUT, find_missed_release)
            .await?
        {
            // A recovery may miss a release that freed no disk block (docs/recovery.md). The scrub
            // must then find it, and a gateway marks the range only if nothing refers to it.
            self.counts
                .add_observations("releases that a recovery missed", 1);
            self.run_scrub().await?;
            self.wait_for_healthy_reports().await?;
            let check_storage = async || self.check_storage().await;
            history
                .wait_until(kind, READ_TIMEOUT, check_storage)
                .await?;
            self.check_all_keys().await?;
        }
        Ok(())
    }

    /// Checks the slot files of `volumes`, which must hold a manifest copy of each of `files`.
    pub fn check_volumes(&self, volumes: &[Volume], files: &[TestFile]) -> anyhow::Result<()> {
        let mut copies = ManifestCopies::default();
        // A missed release is reported last, because the scrub that follows could hide other damage.
        let mut missed_release = Ok(());
        for volume in volumes {
            let result = volume
                .check_slot_files(self.cluster.directory(), self.profile, &mut copies)
                .with_context(|| format!("volume {}", volume.id));
            match result {
                Err(error) if error.is::<MissedRelease>() => missed_release = Err(error),
                result => result?,
            }
        }
        copies.check_files(files, &self.workload.history)?;
        missed_release
    }

    async fn check_storage(&mut self) -> anyhow::Result<()> {
        let files = self.workload.list_visible_files();
        let repair = self.fetch_report::<Status>("status").await?.repair;
        let volumes: Vec<Volume> = self.fetch_report("volumes").await?;
        self.check_volumes(&volumes, &files)?;
        let mut matrices = HashSet::new();
        for volume in &volumes {
            let matrix = volume.build_matrix(self.profile);
            self.counts.add_observations(
                &format!("volumes checked with the layout {}", volume.layout),
                1,
            );
            if matrices.insert(matrix.compute_hash()) {
                check_matrix(volume.get_layout(self.profile)?, &matrix)
                    .map_err(|error| describe_invalid_volume(volume, error))?;
            }
        }
        self.counts.add_observations(
            "slots recoded",
            repair.fresh_slot_count + repair.exact_slot_count,
        );
        Ok(())
    }
}

fn describe_invalid_volume(volume: &Volume, error: anyhow::Error) -> Violation {
    ViolationKind::InvalidVolume.with_message(format!("volume {}: {error:#}", volume.id))
}
