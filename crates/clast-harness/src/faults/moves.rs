//! Drains of disks and concurrent joins, alone or with faults of the nodes that their moves involve.

use std::path::PathBuf;
use std::slice;
use std::time::Duration;

use anyhow::{Context, ensure};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::checker::{Violation, ViolationKind};
use super::disk_outages::Disk;
use super::health::RECOVERY_TIMEOUT;
use super::inject::HealStep;
use super::plan::{Fault, FaultKind};
use super::reports::{Status, Volume};
use super::schedule::draw_duration;
use super::shim::{ControlField, DISK_COUNT};
use super::testbed::Testbed;
use super::unfinished_work::{DEFAULT_REPAIR_RATE, MIN_REPAIR_RATE};
use super::write_methods::WriteMethod;

/// Another fault of the round may keep a command from ending.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(15);
/// Longer than the time for which new volumes defer a small imbalance.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(30);
const INTERRUPTION_COUNT: usize = 3;
const MAX_JOINING_NODE_COUNT: usize = 4;
const FORGERIES: [&str; 5] = [
    "FlipPayloadBit",
    "ZeroPayloadAndTag",
    "SubstituteChunk",
    "SubstituteRow",
    "AlterHeader",
];

/// A fault of one process that takes part in a move.
#[derive(Clone, Copy, Debug)]
enum Interruption {
    KillSource,
    KillGateway,
    CutPowerOfNewcomer,
    FillNewcomer,
    ForgeAtSource,
    ForgeAtNewcomer,
}

impl Interruption {
    const ALL: [Self; 6] = [
        Self::KillSource,
        Self::KillGateway,
        Self::CutPowerOfNewcomer,
        Self::FillNewcomer,
        Self::ForgeAtSource,
        Self::ForgeAtNewcomer,
    ];
}

/// The drains and joins of the current round.
#[derive(Default)]
pub(super) struct Moves {
    disks: Vec<Disk>,
    new_nodes: Vec<String>,
}

impl Testbed {
    /// Requests the drain of one disk of each of `victims`. [`Self::finish_moves`] repeats the request.
    pub async fn start_disk_drains(&mut self, victims: Vec<String>, rng: &mut StdRng) {
        for node in victims {
            let index = rng.random_range(0..DISK_COUNT);
            let disk = Disk { node, index };
            let directory = self.get_disk_directory(&disk);
            let arguments = [
                "cluster",
                "drain",
                &disk.node,
                "--disk",
                &directory.to_string_lossy(),
            ];
            let result = self.run_command(&arguments, COMMAND_TIMEOUT).await;
            let is_accepted = result.is_ok_and(|output| output.status.success());
            (self.counts).add_observations("disk drains accepted at once", is_accepted.into());
            self.moves.disks.push(disk);
        }
    }

    /// Starts several new nodes, in one site or in any.
    pub fn start_joins(&mut self, rng: &mut StdRng) -> anyhow::Result<()> {
        let members = self.cluster.load_cluster_file().nodes;
        let (mut site, is_one_site) = (None, rng.random::<bool>());
        for _ in 0..rng.random_range(2..=MAX_JOINING_NODE_COUNT) {
            if site.is_none() || !is_one_site {
                site = members.choose(rng).map(|member| &member.site);
            }
            let site = site.context("the cluster has no node")?;
            let name = format!("node-{}", self.nodes.len());
            let (machine, template) = (self.get_machine(&name), self.get_machine(&self.nodes[0]));
            machine.create_control_file()?;
            for field in [ControlField::DiskCount, ControlField::MountsFirstDisk] {
                machine.set_control(field, template.get_control(field)?)?;
            }
            (self.workload.history).record_note(format!("add {name} to {site}"));
            self.cluster.run_dev("add", &["--site", site]);
            self.nodes.push(name.clone());
            self.moves.new_nodes.push(name);
        }
        Ok(())
    }

    /// Slows the moves of new drains or joins down, and interrupts several of them, one after another.
    pub async fn interrupt_moves(&mut self, fault: Fault, rng: &mut StdRng) -> anyhow::Result<()> {
        let file = self.workload.declare_file(2 * self.volume_size, 1);
        (self.workload.store_file(0, &file, &WriteMethod::Put)).await?;
        self.set_repair_rate(MIN_REPAIR_RATE).await?;
        if fault.kind == FaultKind::InterruptedJoins {
            self.start_joins(rng)?;
        } else {
            let victims = self.reserve_victims(self.nodes.clone(), fault.victim_count, rng);
            self.start_disk_drains(victims, rng).await;
        }
        for &interruption in Interruption::ALL.choose_multiple(rng, INTERRUPTION_COUNT) {
            let Some((source, newcomer)) = self.wait_for_move().await? else {
                break;
            };
            let note = format!("{interruption:?} during a move from {source} to {newcomer}");
            self.workload.history.record_note(note);
            (self.counts).add_observations(&format!("moves interrupted by {interruption:?}"), 1);
            let steps = self
                .interrupt_move(interruption, source, newcomer, rng)
                .await?;
            self.run_workload(Duration::from_secs(2) + draw_duration(5000, rng))
                .await?;
            self.heal_fault(steps, rng).await?;
        }
        Ok(self.set_repair_rate(DEFAULT_REPAIR_RATE).await?)
    }

    /// Returns the holder and the newcomer of a transfer of the current drains or joins, unless none begins.
    async fn wait_for_move(&self) -> Result<Option<(String, String)>, Violation> {
        let find_move = async || {
            let volumes: Vec<Volume> = self.fetch_report("volumes").await?;
            let mut moves = volumes.iter().flat_map(|volume| {
                let transfers = volume.transfers.iter();
                transfers.map(|transfer| (&volume.slots[transfer.slot], &transfer.node))
            });
            let (slot, newcomer) = moves
                .find(|(slot, newcomer)| {
                    slot.state == "active"
                        && (self.moves.new_nodes.contains(newcomer)
                            || self.moves.disks.iter().any(|disk| disk.node == slot.node))
                })
                .context("no slot is moving")?;
            Ok((slot.node.clone(), newcomer.clone()))
        };
        // The disks may be empty by now, so a timeout is no violation.
        let history = &self.workload.history;
        let result = history.wait_until(ViolationKind::NoRecovery, TRANSFER_TIMEOUT, find_move);
        let nodes = result.await.ok();
        history.check_consistency().map(|()| nodes)
    }

    async fn interrupt_move(
        &mut self,
        interruption: Interruption,
        source: String,
        newcomer: String,
        rng: &mut StdRng,
    ) -> anyhow::Result<Vec<HealStep>> {
        let (forger, behavior) = match interruption {
            Interruption::KillSource => {
                return Ok(vec![HealStep::Start(self.kill_processes(&[source]))]);
            }
            Interruption::KillGateway => {
                let gateway = self.gateways.choose(rng).context("there is no gateway")?;
                return Ok(vec![HealStep::Start(
                    self.kill_processes(slice::from_ref(gateway)),
                )]);
            }
            Interruption::CutPowerOfNewcomer => {
                return Ok(vec![HealStep::Start(
                    self.cut_power(&[newcomer], rng).await?,
                )]);
            }
            Interruption::FillNewcomer => {
                return self.fail_disks(FaultKind::DiskFull, vec![newcomer], rng);
            }
            Interruption::ForgeAtSource => (source, "ForgeSentOutput"),
            Interruption::ForgeAtNewcomer => (newcomer, "ForgeDeliveries"),
        };
        let forgery = FORGERIES.choose(rng).expect("the list is not empty");
        self.cluster
            .set_fault(&forger, "forgery", (behavior, forgery));
        self.forgers.insert(forger.clone());
        Ok(vec![HealStep::ClearFault(vec![forger], "forgery")])
    }

    /// Waits until the drains and joins of the round have finished, and checks their results.
    pub async fn finish_moves(&mut self, rng: &mut StdRng) -> anyhow::Result<()> {
        let Moves { disks, new_nodes } = std::mem::take(&mut self.moves);
        if disks.is_empty() && new_nodes.is_empty() {
            return Ok(());
        }
        for disk in disks {
            self.finish_disk_drain(disk, rng).await?;
        }
        let check_balance = async || {
            let status: Status = self.fetch_report("status").await?;
            ensure!(
                status.disk_drains.is_empty(),
                "{:?} have not ended",
                status.disk_drains
            );
            for name in &new_nodes {
                let node = (status.nodes.iter().find(|node| node.name == *name))
                    .with_context(|| format!("{name} has not joined"))?;
                let members = status.nodes.iter().filter(|other| other.site == node.site);
                let slot_count: usize = members.clone().map(|member| member.slot_count).sum();
                let share = slot_count as f64 / members.count() as f64;
                ensure!(
                    node.slot_count as f64 >= share - (share / 10.0).max(2.0),
                    "{name} has {} slots of its share of {share:.1}",
                    node.slot_count
                );
            }
            Ok(())
        };
        let history = &self.workload.history;
        (history.wait_until(ViolationKind::NoRecovery, RECOVERY_TIMEOUT, check_balance)).await?;
        self.counts
            .add_observations("new nodes filled", new_nodes.len());
        Ok(self.wait_until_healthy().await?)
    }

    /// Destroys or activates `disk` once it is safe to switch off. Its node does not count as damaged,
    /// so a slot that is lost with the disk is a violation.
    async fn finish_disk_drain(&mut self, disk: Disk, rng: &mut StdRng) -> anyhow::Result<()> {
        let directory = self.get_disk_directory(&disk);
        let selection = [&disk.node, "--disk", &directory.to_string_lossy()];
        self.retry_command(&[&["cluster", "drain", "--wait"], &selection[..]].concat())
            .await?;
        for _ in 0..2 {
            let paths =
                std::fs::read_dir(directory.join("volumes"))?.map(|entry| Ok(entry?.path()));
            let paths = paths.collect::<std::io::Result<Vec<PathBuf>>>()?;
            ViolationKind::WrongReport.require_that(paths.is_empty(), || {
                format!("{disk:?} is called safe to switch off, but has {paths:?}")
            })?;
            self.workload.spawn_burst();
            self.run_workload(Duration::from_millis(500)).await?;
        }
        // The first disk contains the mount points of the others.
        if disk.index > 0 && rng.random_ratio(2, 3) {
            (self.workload.history).record_note(format!("replace the drained {disk:?}"));
            self.get_machine(&disk.node).replace_disk(disk.index)?;
            self.counts.add_observations("drained disks destroyed", 1);
            self.replaced_disks.push(disk);
            return Ok(self.confirm_replacements().await?);
        }
        self.counts
            .add_observations("drained disks activated again", 1);
        Ok(self
            .retry_command(&[&["cluster", "activate"], &selection[..]].concat())
            .await?)
    }
}
