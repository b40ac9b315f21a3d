//! Runs rounds of faults on one cluster under load.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use clast_codec::{LayoutKind, Profile};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tokio::time::{sleep, timeout};

use super::Counts;
use super::checker::{Violation, ViolationKind};
use super::plan::{Fault, FaultKind};
use super::reports::Status;
use super::testbed::Testbed;
use super::write_methods::WriteMethod;

/// The number of stored files that are read while a tolerated fault is active.
const SAMPLED_FILE_COUNT: usize = 40;
/// Makes each Raft store flush a table every few seconds.
const SMALL_MEMTABLE_SIZE: u64 = 32 << 10;
const REPAIR_START_TIMEOUT: Duration = Duration::from_secs(5);

/// A cluster and the faults to run on it.
pub struct Schedule {
    /// A `fault-injection` build of `clast`.
    pub program: PathBuf,
    /// [`Profile::SMALL`] or [`Profile::DEFAULT`].
    pub profile: Profile,
    /// Determines the cluster's options and the clients' requests.
    pub seed: u64,
    /// The faults of one round overlap.
    pub rounds: Vec<Vec<Fault>>,
    /// The name of a fault to set in every process.
    pub planted_bug: Option<&'static str>,
}

/// The result of a schedule.
pub struct Outcome {
    pub counts: Counts,
    /// The faults of the last round that began.
    pub last_round: Vec<FaultKind>,
    /// A [`Violation`] or an error of the harness, and the directory with the history and the logs.
    pub failure: Option<(anyhow::Error, PathBuf)>,
}

impl Schedule {
    pub(super) fn has_fresh_repairs(&self) -> bool {
        self.seed % 3 == 2
    }

    /// Returns the layout of new volumes before and after the large files are stored.
    pub(super) fn get_layouts(&self) -> [LayoutKind; 2] {
        match self.seed % 4 {
            _ if self.has_fresh_repairs() => [LayoutKind::Groups; 2],
            0 => [LayoutKind::Groups, LayoutKind::Grid],
            1 => [LayoutKind::Groups; 2],
            _ => [LayoutKind::Grid; 2],
        }
    }

    /// Runs the schedule up to its first violation. Blocks.
    pub fn run_rounds(&self) -> anyhow::Result<Outcome> {
        // The clients run on the worker threads, so faults may block this one.
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(2)
            .enable_all()
            .build()?;
        runtime.block_on(async {
            let mut testbed = Testbed::start(self).await?;
            let failure = match testbed.run_schedule(self).await {
                Ok(()) => None,
                Err(error) => Some((error, testbed.preserve_logs(self.seed).await?)),
            };
            let mut counts = testbed.counts;
            for (label, count) in &testbed.workload.history.lock_checker().event_counts {
                counts.add_observations(label, *count);
            }
            Ok(Outcome {
                counts,
                last_round: testbed.last_round,
                failure,
            })
        })
    }
}

impl Testbed {
    async fn run_schedule(&mut self, schedule: &Schedule) -> anyhow::Result<()> {
        if let Some(bug) = schedule.planted_bug {
            self.list_processes()
                .iter()
                .for_each(|name| self.cluster.set_fault(name, bug, true));
        }
        let mut faults = schedule.rounds.iter().flatten();
        // A Raft store opens files only when it flushes.
        let needs_flushes =
            |fault: &Fault| fault.kind.is_raft_rot() || fault.kind == FaultKind::DescriptorShortage;
        if schedule.seed % 2 == 1 || faults.any(needs_flushes) {
            for name in &self.nodes {
                self.cluster
                    .set_fault(name, "raft_memtable_size", SMALL_MEMTABLE_SIZE);
            }
        }
        let mut rng = StdRng::seed_from_u64(schedule.seed);
        let mut clients = self.workload.spawn_clients(&mut rng);
        self.spawn_retention_check(&mut clients);
        self.store_large_files(&mut rng).await?;
        let [first_layout, layout] = schedule.get_layouts();
        if layout != first_layout {
            (self.cluster).run_command(&["cluster", "set", "--layout", layout.name()]);
        }
        self.run_workload(Duration::from_secs(2)).await?;
        self.wait_until_healthy().await?;
        for round in &schedule.rounds {
            self.run_round(round, &mut rng).await?;
            self.wait_until_healthy().await?;
            self.repeat_interrupted_completions().await?;
            self.finish_moves(&mut rng).await?;
            if round.iter().any(|fault| fault.kind.is_slot_rot()) {
                self.run_scrub().await?;
                self.wait_until_healthy().await?;
            }
            let candidates = std::mem::take(&mut self.nodes_with_raft_rot);
            if !candidates.is_empty() {
                self.query_as_leaders(&candidates).await;
                self.wait_until_healthy().await?;
            }
        }
        if let Some(result) = clients.try_join_next() {
            result?;
        }
        clients.shutdown().await;
        self.wait_for_staging_deletion().await?;
        self.check_final_state().await?;
        self.finish_retention_check().await
    }

    /// Stores files that span volumes, and several stripes in the small profile, so that every fault
    /// meets some. The clients rarely draw such a length.
    async fn store_large_files(&self, rng: &mut StdRng) -> Result<(), Violation> {
        let workload = &self.workload;
        for (gateway, method) in [WriteMethod::Put, WriteMethod::Multipart]
            .iter()
            .enumerate()
        {
            let length = rng.random_range(self.volume_size * 5 / 4..self.volume_size * 3 / 2);
            (workload.store_file(gateway, &workload.declare_file(length, 1), method)).await?;
        }
        Ok(())
    }

    async fn run_round(&mut self, round: &[Fault], rng: &mut StdRng) -> anyhow::Result<()> {
        self.last_round = round.iter().map(|fault| fault.kind).collect();
        let mut active_faults = Vec::new();
        for (index, &fault) in round.iter().enumerate() {
            let mut fault_rng = StdRng::seed_from_u64(fault.seed);
            if index > 0 && fault_rng.random() {
                self.wait_for_repair().await;
            } else if index > 0 {
                self.run_workload(draw_duration(3000, &mut fault_rng))
                    .await?;
            }
            self.workload
                .history
                .record_note(format!("inject {:?}", fault.kind));
            active_faults.push((
                fault.kind,
                self.inject_fault(fault, &mut fault_rng).await?,
                fault_rng,
            ));
            // After another fault, no gateway may be able to report or repair.
            if index == 0 && !self.unusable_disks.is_empty() && (round.len() == 1 || rng.random()) {
                self.check_disk_reports().await?;
            }
        }
        self.run_workload(draw_duration(8000, rng)).await?;
        if let [(kind, _, fault_rng)] = &mut active_faults[..]
            && kind.preserves_service()
        {
            self.check_service(fault_rng).await?;
        }
        active_faults.shuffle(rng);
        for (kind, steps, mut fault_rng) in active_faults {
            self.workload.history.record_note(format!("heal {kind:?}"));
            self.heal_fault(steps, &mut fault_rng).await?;
            self.run_workload(draw_duration(1000, rng)).await?;
        }
        self.reserved.clear();
        self.unusable_disks.clear();
        Ok(self.confirm_replacements().await?)
    }

    /// Lets the clients run for `duration`, or until the history has a violation.
    pub async fn run_workload(&self, duration: Duration) -> Result<(), Violation> {
        let deadline = Instant::now() + duration;
        while let Some(remaining) = deadline.checked_duration_since(Instant::now()) {
            sleep(remaining.min(Duration::from_millis(200))).await;
            self.workload.history.check_consistency()?;
        }
        Ok(())
    }

    /// Returns while a transfer is under way, or after `REPAIR_START_TIMEOUT`.
    async fn wait_for_repair(&mut self) {
        let wait_for_transfer = async {
            while !self
                .fetch_report::<Status>("status")
                .await
                .is_ok_and(|status| status.repair.active_transfer_count > 0)
            {
                sleep(Duration::from_millis(30)).await;
            }
        };
        let is_repairing = timeout(REPAIR_START_TIMEOUT, wait_for_transfer)
            .await
            .is_ok();
        self.counts
            .add_observations("faults triggered by a repair transfer", is_repairing.into());
    }

    /// Checks that reads, listings and writes continue without the current victims.
    pub async fn check_service(&mut self, rng: &mut StdRng) -> Result<(), Violation> {
        let gateways = Vec::from_iter(
            (0..self.gateways.len())
                .filter(|&index| !self.reserved.contains(&self.gateways[index])),
        );
        let files = Vec::from_iter(
            self.workload
                .list_visible_files()
                .choose_multiple(rng, SAMPLED_FILE_COUNT)
                .cloned(),
        );
        self.read_files(&files, &gateways).await?;
        self.wait_for_listings(&gateways, ViolationKind::Unavailable)
            .await?;
        self.counts
            .add_observations("service checks during a fault", 1);
        self.wait_for_write(ViolationKind::Unavailable).await
    }
}

pub(super) fn draw_duration(max_milliseconds: u64, rng: &mut StdRng) -> Duration {
    Duration::from_millis(rng.random_range(0..max_milliseconds))
}
