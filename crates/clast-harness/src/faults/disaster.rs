//! The loss of Raft groups under load, with the failures of holders and gateways that accompany it.

use std::collections::BTreeSet;
use std::fs;
use std::time::Duration;

use anyhow::Context;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use tokio::time::{sleep, timeout};

use super::checker::ViolationKind;
use super::inject::{HealStep, exclude_names};
use super::plan::FaultKind;
use super::reports::{RaftGroup, Volume};
use super::schedule::draw_duration;
use super::testbed::Testbed;
use super::unfinished_work::DEFAULT_REPAIR_RATE;
use super::write_methods::WriteMethod;
use crate::process::Signal;

/// A server's default, which `clast dev` overrides.
const DEFAULT_BOOTSTRAP: [(&str, &str); 1] = [("CLAST_MAY_BOOTSTRAP", "true")];
/// The time that nodes without a `raft` directory get to create a new cluster, which they must not.
const BOOTSTRAP_PERIOD: Duration = Duration::from_secs(6);
/// The time that gateways get to restart and to act on a volume that they cannot read.
const ABSENCE_PERIOD: Duration = Duration::from_secs(20);
/// Faults that stop a write before and after its manifest copy.
const FAILED_WRITE_STEPS: [&str; 2] = ["fail_manifest_copy", "fail_publication"];
const LISTING_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_DRAW_COUNT: usize = 200;

/// What remains of the replicas of a lost group.
#[derive(Clone, Debug, PartialEq)]
enum Survivors {
    Minority,
    /// An old copy of the `raft` directory of this node.
    Stale(String),
    Nothing,
}

impl Testbed {
    /// Destroys the Raft groups that `kind` names, recovers them, and checks every key.
    pub async fn run_disaster(&mut self, kind: FaultKind, rng: &mut StdRng) -> anyhow::Result<()> {
        let loses_directories = kind == FaultKind::LostRaftDirectories;
        let lost_names = self.choose_lost_groups(kind, rng);
        let uploads = self.start_unused_uploads().await;
        let survivors = match rng.random_range(0..3) {
            _ if loses_directories => Survivors::Nothing,
            0 => Survivors::Nothing,
            1 => Survivors::Minority,
            _ => Survivors::Stale(self.save_stale_voter(&lost_names[0], rng).await?),
        };
        self.abort_uploads(&uploads).await;
        let mut kept_groups = self.get_raft_groups().await;
        kept_groups.retain(|group| !lost_names.contains(&group.name));
        let absent = self.choose_absent_holders(&kept_groups, rng).await?;
        self.damaged.extend(absent.clone());
        if !absent.is_empty() && rng.random() {
            self.start_slow_repairs(&absent).await?;
        } else {
            // The releases of the aborted uploads may then be queued, under way or complete.
            self.run_workload(draw_duration(3000, rng)).await?;
        }
        let mut lost_groups = self.get_raft_groups().await;
        lost_groups.retain(|group| lost_names.contains(&group.name));
        self.workload.history.record_note(format!(
            "lose {lost_names:?} with survivors {survivors:?} and without {absent:?}"
        ));
        let gateway_steps = match rng.random_range(0..4) {
            0 | 1 if loses_directories => self.wipe_gateways()?,
            0 => Vec::new(),
            2 => self.pause_writing_gateway(rng).await,
            _ => self.kill_writing_gateway(rng).await?,
        };

        self.workload.spawn_burst();
        sleep(draw_duration(300, rng)).await;
        let mut stopped = if loses_directories {
            self.kill_processes(&self.nodes);
            for name in &self.nodes {
                fs::remove_dir_all(self.get_machine(name).get_raft_directory())?;
            }
            self.nodes.clone()
        } else {
            self.delete_replicas(&lost_groups, &survivors, &absent, rng)?
        };
        stopped.retain(|name| !absent.contains(name));
        self.start_with_variables(&stopped, &DEFAULT_BOOTSTRAP);
        if loses_directories {
            self.run_workload(BOOTSTRAP_PERIOD).await?;
        }

        if self.preview_recovery().await? {
            self.recover_groups(&absent, rng).await?;
        } else {
            // A change of voters after the last report can leave a quorum.
            ViolationKind::Misbehaviour.require_that(survivors == Survivors::Minority, || {
                format!("{lost_names:?} were created again, so `cluster recover` refuses to run")
            })?;
        }
        let wiped_volumes = self.resume_service(&absent, gateway_steps, rng).await?;
        self.set_repair_rate(DEFAULT_REPAIR_RATE).await?;
        self.wait_for_absent_keys().await?;
        self.wiped_volumes.extend(wiped_volumes);
        if !self.wiped_volumes.is_empty() {
            self.finalize_volumes(&self.wiped_volumes).await?;
        }
        self.wait_until_healthy().await?;
        Ok(self.check_all_keys().await?)
    }

    fn choose_lost_groups(&self, kind: FaultKind, rng: &mut StdRng) -> Vec<String> {
        let mut names = Vec::from_iter(self.raft_groups.iter().map(|group| group.name.clone()));
        match kind {
            FaultKind::LostClusterGroup => names.retain(|name| name == "cluster"),
            FaultKind::LostShards => {
                names.retain(|name| name != "cluster");
                names.shuffle(rng);
                names.truncate(rng.random_range(1..=names.len()));
            }
            _ => {}
        }
        names
    }

    /// Copies the disk of a voter of `group_name`, fills a volume that the copy lacks, and returns the voter.
    async fn save_stale_voter(&self, group_name: &str, rng: &mut StdRng) -> anyhow::Result<String> {
        let group = (self.raft_groups.iter()).find(|group| group.name == group_name);
        let voter = group
            .and_then(|group| group.voters.choose(rng))
            .with_context(|| format!("{group_name} has no voter"))?;
        self.save_image(voter).await?;
        let file = self.workload.declare_file(2 * self.volume_size, 1);
        self.workload
            .store_file(0, &file, &WriteMethod::Put)
            .await?;
        Ok(voter.clone())
    }

    /// Kills every gateway and deletes its peer cache, so that none remembers the cluster.
    fn wipe_gateways(&self) -> anyhow::Result<Vec<HealStep>> {
        for name in self.kill_processes(&self.gateways) {
            let directory = self.get_machine(&name).data_directory;
            fs::remove_file(directory.with_extension("peers"))?;
        }
        Ok(vec![HealStep::Start(self.gateways.clone())])
    }

    /// Pauses a gateway with writes and releases in progress.
    async fn pause_writing_gateway(&mut self, rng: &mut StdRng) -> Vec<HealStep> {
        let victims = self.reserve_victims(self.gateways.clone(), 1, rng);
        self.workload.spawn_burst();
        // The chunks of the losers are released.
        self.workload.race_writers(300_000).await;
        self.signal_processes(&victims, Signal::STOP);
        self.counts
            .add_observations("disasters with a paused gateway", 1);
        vec![HealStep::Resume(victims)]
    }

    /// Kills a gateway between the steps of its writes, and lets a client see the keys that it leaves.
    async fn kill_writing_gateway(&mut self, rng: &mut StdRng) -> anyhow::Result<Vec<HealStep>> {
        let victims = self.reserve_victims(self.gateways.clone(), 1, rng);
        let steps = if let Some(fault) = FAILED_WRITE_STEPS.get(rng.random_range(0..3)) {
            self.cluster.set_fault(&victims[0], fault, true);
            vec![HealStep::ClearFault(victims.clone(), fault)]
        } else {
            self.degrade_links(&victims, &self.nodes.clone(), 100, 0)
        };
        for _ in 0..4 {
            self.workload.spawn_burst();
            sleep(draw_duration(600, rng)).await;
        }
        self.kill_processes(&victims);
        self.heal_fault(steps, rng).await?;
        let other_gateway = usize::from(victims[0] == self.gateways[0]);
        let _ = timeout(LISTING_TIMEOUT, self.workload.list_files(other_gateway, "")).await;
        self.counts
            .add_observations("disasters with a killed gateway", 1);
        Ok(vec![HealStep::Start(victims)])
    }

    /// Chooses no holders of a volume, a tolerated number, or so many that it is unreadable.
    /// Each of `kept_groups` retains enough voters for a cold start.
    async fn choose_absent_holders(
        &self,
        kept_groups: &[RaftGroup],
        rng: &mut StdRng,
    ) -> anyhow::Result<Vec<String>> {
        let tolerance = self.profile.tolerance();
        let max_count = [
            0,
            rng.random_range(1..=tolerance),
            tolerance,
            usize::MAX,
            usize::MAX,
        ][rng.random_range(0..5)];
        let mut volumes: Vec<Volume> = self.wait_for_report("volumes", &[]).await?;
        volumes.retain(|volume| !volume.is_staging());
        for _ in 0..MAX_DRAW_COUNT {
            let volume = volumes.choose(rng).context("there is no volume")?;
            let mut holders = volume.get_holders(&volume.draw_fatal_losses(self.profile, rng));
            holders.truncate(max_count);
            if (kept_groups.iter()).all(|group| group.count_voters(&holders) <= tolerance) {
                return Ok(holders);
            }
        }
        Ok(Vec::new())
    }

    /// Kills `absent` and the nodes that lose a replica of `groups`, deletes those replicas, and returns
    /// the killed nodes.
    fn delete_replicas(
        &self,
        groups: &[RaftGroup],
        survivors: &Survivors,
        absent: &[String],
        rng: &mut StdRng,
    ) -> anyhow::Result<Vec<String>> {
        let choose_victims = |group: &RaftGroup| {
            if *survivors != Survivors::Minority {
                return self.nodes.clone();
            }
            let voter_count = self.profile.voter_count();
            let count = rng.random_range(voter_count / 2 + 1..voter_count);
            group.voters.choose_multiple(rng, count).cloned().collect()
        };
        let victims = Vec::from_iter(groups.iter().map(choose_victims));
        let killed = self.kill_processes(&[&victims.concat(), absent].concat());
        // These return as voters of the lost group, and must be fenced.
        let spared = if rng.random() { absent } else { &[] };
        for (group, names) in groups.iter().zip(victims) {
            for name in exclude_names(&names, spared) {
                let directory = self.get_machine(&name).get_raft_directory();
                for entry in fs::read_dir(directory.join("replicas"))? {
                    let path = entry?.path();
                    if group.has_replica(&path) {
                        fs::remove_dir_all(path)?;
                    }
                }
            }
        }
        if let Survivors::Stale(name) = survivors {
            self.get_machine(name).restore_raft_directory()?;
        }
        Ok(killed)
    }

    /// Lets the recovered cluster run without `absent`, and then returns these nodes and the gateways.
    /// Returns the volumes that have lost a file with the disks of those nodes.
    async fn resume_service(
        &mut self,
        absent: &[String],
        mut gateway_steps: Vec<HealStep>,
        rng: &mut StdRng,
    ) -> anyhow::Result<BTreeSet<u64>> {
        // A paused gateway stays paused until new writes have used the recovered volumes.
        if let [HealStep::Start(_)] = gateway_steps[..] {
            self.heal_fault(std::mem::take(&mut gateway_steps), rng)
                .await?;
        }
        let is_tolerated = absent.len() <= self.profile.tolerance();
        if is_tolerated {
            self.wait_for_write(ViolationKind::Unavailable).await?;
        } else if self.find_running(absent).is_empty() {
            self.run_workload(ABSENCE_PERIOD).await?;
        }
        self.run_workload(draw_duration(6000, rng)).await?;
        self.heal_fault(gateway_steps, rng).await?;
        let mut wiped_volumes = BTreeSet::new();
        if is_tolerated && rng.random() && !absent.is_empty() {
            self.kill_processes(absent);
            wiped_volumes.extend(
                self.list_stored_files(absent)
                    .iter()
                    .map(|file| file.volume),
            );
            self.wipe_nodes(absent)?;
        }
        self.start_with_variables(absent, &DEFAULT_BOOTSTRAP);
        Ok(wiped_volumes)
    }
}
