//! The loss and recovery of Raft groups, with absent holders and stopped gateways.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, ensure};
use clast_harness::faults::ViolationKind::{LostFile, NoRecovery};
use clast_harness::faults::is_ambiguous_tail;
use clast_planner::repair::find_unreferenced_holes;
use clast_planner::{Membership, VolumeId};
use clast_raft::GroupId;
use clast_recovery::{
    FinalizationRequest, Losses, Recovery, RecoveryConfig, RecoveryError, RecoveryOptions,
};
use rand::{random, random_bool, random_range};
use tokio::time::sleep;

use crate::faults::{Schedule, change_membership};
use crate::network::{has_had_faults_since, wait_for_calls};
use crate::random::{choose_item, choose_items, draw_duration};
use crate::slot_files::{list_file_lengths, list_holders};
use crate::system::get_time;

impl Schedule {
    /// Recovers from one to three losses. Some holders are absent throughout, and then return.
    pub async fn run_disaster(self) -> anyhow::Result<()> {
        let (cluster, tolerance) = (self.cluster, self.cluster.profile.tolerance());
        let view = self
            .wait_until(NoRecovery, async || Ok(cluster.observer.load_view()?))
            .await?;
        let volume = choose_item(view.archive_volumes()).context("there is no volume")?;
        let absent_count = match random_range(0..3) {
            0 => 0,
            1 => random_range(1..=tolerance),
            _ => random_range(tolerance + 1..volume.slots.len() - 1),
        };
        let absent = choose_items(list_holders(&view, volume), absent_count);
        let is_tolerated = absent_count <= tolerance;
        cluster.kill_processes(&absent);
        cluster.record_damage(&absent);
        // Their repair may then be pending, under way or complete.
        sleep(draw_duration(0.1..25.0)).await;

        let stopped = choose_items(cluster.gateways.clone(), random_range(0..=1));
        let is_paused = random();
        self.wait_until_busy(&stopped).await;
        match is_paused {
            true => stopped
                .iter()
                .for_each(|name| cluster.get_process(name).set_paused(true)),
            false => cluster.kill_processes(&stopped),
        }
        for _ in 0..random_range(1..=3) {
            let has_lost_cluster = self.destroy_groups();
            sleep(draw_duration(0.1..10.0)).await;
            self.wait_until(NoRecovery, async || self.recover_groups(is_tolerated).await)
                .await?;
            if has_lost_cluster {
                self.cancel_restored_drains().await?;
                self.lift_restored_quarantines().await?;
            }
            if is_tolerated {
                self.wait_for_write().await?;
            }
            let duration = draw_duration(1.0..30.0);
            self.workload.spawn_operations(6, duration);
            sleep(duration).await;
        }
        match is_paused {
            true => stopped
                .iter()
                .for_each(|name| cluster.get_process(name).set_paused(false)),
            false => cluster.start_processes(&stopped),
        }
        self.run_burst().await;

        if is_tolerated && absent_count > 0 && random() {
            self.wipe_nodes(&absent, Duration::ZERO).await?;
            self.finalize_volumes(|_| true).await?;
        } else {
            for name in absent {
                cluster.start_processes(&[name]);
                sleep(draw_duration(0.01..10.0)).await;
            }
            let ids = cluster.finalized_volumes.borrow().clone();
            self.finalize_volumes(|id| ids.contains(&id)).await?;
        }
        if cluster.has_accepted_loss.get() {
            self.wait_until_healed(false).await?;
            cluster.has_accepted_loss.set(false);
            cluster
                .history
                .lock_checker()
                .forbid_absences(cluster.history.get_time());
        }
        Ok(())
    }

    /// Repeats the cancellations that the survivor lacked, as docs/recovery.md tells the operator to.
    /// Every drain of a schedule is cancelled in its own round.
    async fn cancel_restored_drains(self) -> anyhow::Result<()> {
        let view = self.cluster.observer.load_view()?;
        let nodes =
            (view.topology().nodes()).filter(|node| node.membership == Membership::Draining);
        let names = Vec::from_iter(nodes.map(|node| node.name.clone()));
        if !names.is_empty() {
            self.retry_request(|gateway| change_membership(gateway, names, Membership::Active))
                .await?;
        }
        Ok(())
    }

    /// Like [`Self::cancel_restored_drains`]. Every quarantine is lifted in its own round.
    async fn lift_restored_quarantines(self) -> anyhow::Result<()> {
        let view = self.cluster.observer.load_view()?;
        for node in view.topology().nodes().filter(|node| node.quarantined) {
            self.lift_quarantine(&node.name).await?;
        }
        Ok(())
    }

    /// Ends the wait for the files of wiped nodes, as their operator must.
    async fn finalize_volumes(self, is_selected: impl Fn(VolumeId) -> bool) -> anyhow::Result<()> {
        let load_view = async || Ok(self.cluster.observer.load_view()?);
        let view = self.wait_until(NoRecovery, load_view).await?;
        for volume in
            (view.volumes()).filter(|volume| volume.is_awaiting_files() && is_selected(volume.id))
        {
            (self.cluster.finalized_volumes.borrow_mut()).insert(volume.id);
            let (id, request) = (
                volume.id,
                FinalizationRequest {
                    accept_data_loss: true,
                },
            );
            self.retry_request(move |gateway| async move {
                Ok(gateway.finalizer().finalize_volume(id, request).await?)
            })
            .await?;
        }
        Ok(())
    }

    /// Leaves some groups with no replica, or with one whose log may end at any command. Returns
    /// whether `cluster` is among them.
    fn destroy_groups(self) -> bool {
        let groups = self.cluster.groups.list_groups();
        let lost_count = random_range(1..=groups.len());
        let lost_groups = choose_items(groups, lost_count);
        if lost_groups.contains(&GroupId::Cluster) {
            self.record_lost_findings();
        }
        for &group in &lost_groups {
            let log_length = self.cluster.groups.get_log_length(group);
            let kept_length = match random_range(0..3) {
                0 => None,
                1 => Some(log_length.saturating_sub(random_range(0..20))),
                _ => Some(random_range(0..=log_length)),
            };
            tracing::info!(%group, log_length, ?kept_length, "destroying a quorum");
            let survivor =
                kept_length.map(|length| (self.cluster.choose_available_node().clone(), length));
            self.cluster.groups.destroy_quorum(group, survivor);
        }
        // Requests in progress may still be acknowledged on the lost state.
        self.cluster
            .last_loss_time
            .set(self.cluster.history.get_time());
        lost_groups.contains(&GroupId::Cluster)
    }

    /// Records what only `cluster` knows about the slot files, before that group is lost.
    fn record_lost_findings(self) {
        let cluster = self.cluster;
        // A stale survivor can reinstate a replaced file, whose rot is then undetected again (I2).
        (cluster.damaged_nodes.borrow_mut()).extend(cluster.corrupted_nodes.borrow().clone());
        let Ok(view) = cluster.observer.load_view() else {
            return;
        };
        for volume in view.volumes() {
            (cluster
                .unreferenced_holes
                .borrow_mut()
                .entry(volume.id)
                .or_default())
            .extend(find_unreferenced_holes(cluster.profile, volume).iter());
            let mut lengths = cluster.lost_lengths.borrow_mut();
            let length = lengths.entry(volume.id).or_default();
            *length = volume.committed_length.max(*length);
        }
    }

    /// Returns whether `losses` has only ranges that were undecodable and marked before the disaster, or
    /// ambiguous interrupted appends. Without the volume table, such a manifest copy looks like one that was lost.
    fn has_only_known_holes(self, losses: &Losses) -> bool {
        let holes = self.cluster.unreferenced_holes.borrow();
        let mut unknown_losses = losses.clone();
        unknown_losses.unreadable_ranges.retain(|range| {
            !self.is_ambiguous_append(range.volume, range.start..range.end)
                && !(holes.get(&range.volume))
                    .is_some_and(|holes| holes.find_gaps(range.start..range.end).is_empty())
        });
        unknown_losses.is_empty()
    }

    /// Returns whether `range` was never committed, and the running nodes' files cannot show that.
    fn is_ambiguous_append(self, volume: VolumeId, range: Range<u64>) -> bool {
        let (cluster, profile) = (self.cluster, self.cluster.profile);
        let nodes = (cluster.nodes.iter()).filter(|name| cluster.get_process(name).is_alive());
        let lengths = nodes.flat_map(|name| list_file_lengths(name, volume));
        (cluster.lost_lengths.borrow().get(&volume)).is_some_and(|&length| range.start >= length)
            && is_ambiguous_tail(
                profile.min_slot_count(),
                profile.tolerance(),
                lengths,
                range.end,
            )
    }

    /// Accepts a loss only if the recovery reports one, which it may not if the absences are tolerated.
    async fn recover_groups(self, is_tolerated: bool) -> anyhow::Result<()> {
        let start_time = get_time();
        if let Some(losses) = self.run_recovery(false).await? {
            ensure!(
                !has_had_faults_since(start_time),
                "a link fault may explain {losses:?}"
            );
            if !(is_tolerated && self.has_only_known_holes(&losses)) {
                LostFile
                    .require_that(!is_tolerated, || format!("the recovery reports {losses:?}"))?;
                self.cluster.history.lock_checker().allow_absences();
                self.cluster.has_accepted_loss.set(true);
            }
            ensure!(
                self.run_recovery(true).await?.is_none(),
                "the groups stay closed"
            );
        }
        self.cluster.lost_lengths.borrow_mut().clear();
        Ok(())
    }

    /// Runs `cluster recover`, which may be killed, and returns the losses that keep it from finishing.
    async fn run_recovery(self, accept_data_loss: bool) -> anyhow::Result<Option<Losses>> {
        let (config, process) = (
            self.cluster.create_gateway_config(0)?,
            self.cluster.spawn_process("recovery"),
        );
        let config = RecoveryConfig {
            bundle: config.bundle,
            seeds: config.seeds,
            transport: config.transport,
        };
        let options = RecoveryOptions {
            accept_data_loss,
            // No client withdraws a file.
            accept_lost_withdrawals: accept_data_loss,
            skip_release_scan: random_bool(0.2),
            ignore_checkpoints: false,
        };
        let task = process.spawn_task(async move {
            let recovery = Recovery::survey_cluster(config, |step| tracing::info!(step)).await?;
            // An earlier run was killed after its last command.
            if let Err(RecoveryError::HasQuorum(_)) = recovery.plan_recovery().await {
                return Ok(None);
            }
            let report = recovery.run(options, |step| tracing::info!(step)).await?;
            tracing::info!(?report, "the recovery has ended");
            Ok((!report.is_complete).then_some(report.losses))
        });
        let result = tokio::select! {
            result = task => result,
            () = wait_for_calls(process, random_range(1..400)), if random_bool(0.25) => None,
        };
        process.kill();
        result.context("the recovery was killed")?
    }
}
