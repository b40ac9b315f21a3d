//! Starts and ends each kind of fault.

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rustix::io::Errno;
use tokio::process::Child;
use tokio::task::JoinSet;

use super::LinkRule;
use super::disk_outages::Disk;
use super::plan::Fault;
use super::plan::FaultKind::{self, *};
use super::reports::Volume;
use super::schedule::draw_duration;
use super::shim::ControlField;
use super::testbed::Testbed;
use crate::process::Signal;

const CLOCK_OFFSETS_SECONDS: [i64; 6] = [-2_000_000, -3600, -300, 300, 3600, 2_000_000];

/// One step of ending a fault.
pub(super) enum HealStep {
    /// Starts those of the processes that have exited, as a service manager would.
    Start(Vec<String>),
    /// Restarts nodes, none of which may have exited.
    Restart(Vec<String>),
    Resume(Vec<String>),
    Kill(Vec<String>),
    DropUnsyncedWrites(Vec<String>),
    RestoreImages(Vec<String>),
    ClearControl(Vec<String>, ControlField),
    ClearFault(Vec<String>, &'static str),
    RepairDeadDisk(Disk),
    RemountDisk(Disk),
    RemoveLinkRule(usize),
    KillExtraProcess(Box<Child>),
    AbortTasks(JoinSet<()>),
}

/// Returns those of `names` that are not in `excluded`.
pub(super) fn exclude_names(names: &[String], excluded: &[String]) -> Vec<String> {
    names
        .iter()
        .filter(|name| !excluded.contains(name))
        .cloned()
        .collect()
}

impl Testbed {
    /// Starts `fault` and returns the steps that end it.
    pub async fn inject_fault(
        &mut self,
        fault: Fault,
        rng: &mut StdRng,
    ) -> anyhow::Result<Vec<HealStep>> {
        let victims = self.choose_victims(fault, rng).await;
        let Some(victim) = victims.first() else {
            self.counts
                .add_observations("faults skipped for lack of a victim", 1);
            return Ok(Vec::new());
        };
        *self.counts.faults.entry(fault.kind).or_default() += 1;
        if fault.kind.destroys_data() {
            self.damaged.extend(victims.clone());
        }
        let others = exclude_names(&self.list_processes(), &victims);
        Ok(match fault.kind {
            KillGateway => self.kill_completing_gateway(victim, rng).await,
            KillNodes | KillLeaders | KillSite => {
                vec![HealStep::Start(self.kill_processes(&victims))]
            }
            PauseNodes | PauseLeaders | PauseGateway => {
                self.signal_processes(&victims, Signal::STOP);
                vec![HealStep::Resume(victims)]
            }
            PauseHolders => {
                self.workload.spawn_burst();
                self.run_workload(draw_duration(300, rng)).await?;
                self.signal_processes(&victims, Signal::STOP);
                vec![HealStep::Resume(victims)]
            }
            StallNodes => self.stall_processes(victims, rng),
            SlowLinks | SlowSiteLinks => self.limit_links(&victims, &others, rng),
            DrainDisks => {
                self.start_disk_drains(victims, rng).await;
                Vec::new()
            }
            JoinNodes => {
                self.start_joins(rng)?;
                Vec::new()
            }
            InterruptedDrains | InterruptedJoins => {
                self.interrupt_moves(fault, rng).await?;
                Vec::new()
            }
            SlowDisk => self.delay_disks(victims, rng)?,
            HungDisk | DeadDisk | UnmountedDisk | ReplacedDisk => {
                self.start_disk_outage(fault.kind, victims, rng).await?
            }
            LateMounts => self.start_before_mounts(rng)?,
            PermissionError | DescriptorShortage => {
                let errno = match fault.kind {
                    PermissionError => Errno::ACCESS,
                    _ => Errno::MFILE,
                };
                for name in &victims {
                    (self.get_machine(name))
                        .set_control(ControlField::OpenErrno, errno.raw_os_error().into())?;
                }
                vec![HealStep::ClearControl(victims, ControlField::OpenErrno)]
            }
            FailedSiteLink => {
                let sites = self.list_sites();
                let ends = Vec::from_iter(sites.choose_multiple(rng, 2));
                self.workload
                    .history
                    .record_note(format!("failed link between {ends:?}"));
                self.partition_sides(ends[0], ends[1])
            }
            PartialBackup => {
                self.restore_partial_backup(rng).await?;
                Vec::new()
            }
            FullDisks => self.fill_disks(rng).await?,
            SlowBadSectors | UnreadableBlock => {
                self.fail_sectors(fault.kind, rng).await?;
                Vec::new()
            }
            StaleAppend => self.delay_appends(victim).await,
            PartHoldersLost => self.kill_part_holders(victims, rng).await?,
            PartitionNodes | PartitionLeaders | PartitionCluster => {
                self.partition_sides(&victims, &others)
            }
            PartitionOneWay | PartitionLeadersOneWay => {
                let (senders, receivers) = if rng.random() {
                    (victims, others)
                } else {
                    (others, victims)
                };
                self.workload
                    .history
                    .record_note(format!("blocked senders {}", senders.join(" ")));
                vec![HealStep::RemoveLinkRule(
                    self.block_links(&senders, &receivers),
                )]
            }
            DelaySites => self.delay_sites(rng),
            DelayNodes => self.degrade_links(&victims, &others, rng.random_range(50..2500), 0),
            PacketLoss if rng.random() => {
                self.degrade_links(&victims, &others, 0, rng.random_range(10..60))
            }
            PacketLoss => {
                self.degrade_links(&others, &self.list_processes(), 0, rng.random_range(1..4))
            }
            ClockJump => {
                for name in &victims {
                    let offset = *CLOCK_OFFSETS_SECONDS
                        .choose(rng)
                        .expect("the list is not empty");
                    self.workload
                        .history
                        .record_note(format!("clock of {name}: {offset:+} s"));
                    self.get_machine(name)
                        .set_control(ControlField::ClockOffsetSeconds, offset)?;
                }
                vec![HealStep::ClearControl(
                    victims,
                    ControlField::ClockOffsetSeconds,
                )]
            }
            DiskFull | WriteError | ReadError | SyncError => {
                self.fail_disks(fault.kind, victims, rng)?
            }
            BitRot => {
                self.corrupt_slots(&victims, rng).await?;
                Vec::new()
            }
            RaftRotRunning => {
                self.corrupt_raft_files(&victims, rng)?;
                vec![HealStep::Restart(victims)]
            }
            RaftRotStopped => {
                self.kill_processes(&victims);
                self.corrupt_raft_files(&victims, rng)?;
                self.start_processes(&victims);
                Vec::new()
            }
            UndecodableRecord => {
                self.destroy_record(rng).await?;
                Vec::new()
            }
            UndecodableUntilReturn => {
                self.make_record_unavailable(rng).await?;
                Vec::new()
            }
            UndecodableManifestCopy => {
                self.destroy_manifest_copy(rng).await?;
                Vec::new()
            }
            RepeatedWrites => self.repeat_degraded_writes(rng).await?,
            LostClusterGroup | LostShards | LostAllGroups | LostRaftDirectories => {
                self.run_disaster(fault.kind, rng).await?;
                Vec::new()
            }
            EmptyDisk => {
                self.wipe_nodes(&victims)?;
                if rng.random() {
                    self.start_processes(&victims);
                }
                vec![HealStep::Start(victims)]
            }
            OldDisk | OldDiskWithTail => {
                self.save_images(&victims, fault.kind == OldDiskWithTail)
                    .await?;
                vec![HealStep::RestoreImages(victims)]
            }
            OldDiskInStaleQuorum => self.form_stale_quorum(victim, rng).await?,
            SharedDirectory => self.share_directory(victim).await?,
            SharedNodeCertificate | SharedGatewayCertificate => {
                self.share_certificate(victim, fault.seed).await?
            }
            ForeignNode => self.start_foreign_node(victim, fault.seed).await?,
            PowerLoss => vec![HealStep::Start(self.cut_power(&victims, rng).await?)],
            PowerLossAll => {
                let killed = self.cut_power(&victims, rng).await?;
                self.start_processes(&killed);
                Vec::new()
            }
        })
    }

    pub async fn heal_fault(
        &mut self,
        steps: Vec<HealStep>,
        rng: &mut StdRng,
    ) -> anyhow::Result<()> {
        for step in steps {
            match step {
                HealStep::Start(names) => self.start_processes(&names),
                HealStep::Restart(names) => {
                    self.require_running(&names)?;
                    self.start_processes(&self.kill_processes(&names));
                }
                HealStep::Resume(names) => self.signal_processes(&names, Signal::CONT),
                HealStep::Kill(names) => drop(self.kill_processes(&names)),
                HealStep::DropUnsyncedWrites(names) => names
                    .iter()
                    .try_for_each(|name| self.drop_unsynced_writes(name, false, rng).map(drop))?,
                HealStep::RestoreImages(names) => {
                    self.kill_processes(&names);
                    names
                        .iter()
                        .try_for_each(|name| self.get_machine(name).restore_image())?;
                    self.start_processes(&names);
                }
                HealStep::ClearControl(names, field) => names
                    .iter()
                    .try_for_each(|name| self.get_machine(name).set_control(field, 0))?,
                HealStep::ClearFault(names, fault) => names
                    .iter()
                    .for_each(|name| self.cluster.clear_fault(name, fault)),
                HealStep::RepairDeadDisk(disk) => self.repair_dead_disk(disk, rng)?,
                HealStep::RemountDisk(disk) => self.remount_disk(&disk)?,
                HealStep::RemoveLinkRule(id) => self.remove_link_rule(id),
                HealStep::KillExtraProcess(mut child) => child.kill().await?,
                HealStep::AbortTasks(mut tasks) => tasks.shutdown().await,
            }
        }
        Ok(())
    }

    async fn choose_victims(&mut self, fault: Fault, rng: &mut StdRng) -> Vec<String> {
        let processes = self.list_processes();
        let (candidates, count) = match fault.kind {
            DelaySites | FailedSiteLink | PowerLossAll | JoinNodes => return processes,
            StallNodes => (
                self.nodes.clone(),
                rng.random_range(1..=self.nodes.len() / 2),
            ),
            PauseHolders => {
                let volumes: Vec<Volume> = self.fetch_report("volumes").await.unwrap_or_default();
                let open_volumes = volumes.into_iter().filter(|volume| volume.owner.is_some());
                let slots = open_volumes.flat_map(|volume| volume.slots);
                (slots.map(|slot| slot.node).collect(), fault.victim_count)
            }
            kind if kind.is_exclusive() => return processes,
            RaftRotRunning | RaftRotStopped => {
                let groups = self.get_raft_groups().await;
                let Some(group) = groups.choose(rng) else {
                    return Vec::new();
                };
                let leader = group.leader.clone().filter(|_| rng.random());
                let mut victims = self.reserve_victims(Vec::from_iter(leader), 1, rng);
                let count = fault.victim_count - victims.len();
                victims.extend(self.reserve_victims(group.voters.clone(), count, rng));
                return victims;
            }
            PartitionCluster | PartitionOneWay | ClockJump => {
                let count = rng.random_range(2..=processes.len() / 2);
                let victims: Vec<_> = processes.choose_multiple(rng, count).cloned().collect();
                self.workload
                    .history
                    .record_note(format!("side {}", victims.join(" ")));
                return victims;
            }
            KillLeaders | PauseLeaders | PartitionLeaders | PartitionLeadersOneWay => {
                let groups = self.get_raft_groups().await;
                (
                    groups
                        .into_iter()
                        .filter_map(|group| group.leader)
                        .collect(),
                    fault.victim_count,
                )
            }
            KillGateway | PauseGateway | StaleAppend | SharedGatewayCertificate => {
                (self.gateways.clone(), 1)
            }
            KillSite | SlowSiteLinks => (
                self.list_sites()
                    .choose(rng)
                    .expect("the cluster has sites")
                    .clone(),
                usize::MAX,
            ),
            OldDiskInStaleQuorum => (self.list_catalog_followers().await, 1),
            SharedDirectory | SharedNodeCertificate | ForeignNode => (self.nodes.clone(), 1),
            PowerLoss | PartHoldersLost => (self.nodes.clone(), self.profile.tolerance()),
            _ => (self.nodes.clone(), fault.victim_count),
        };
        self.reserve_victims(candidates, count, rng)
    }

    /// Returns the processes of each site.
    fn list_sites(&self) -> Vec<Vec<String>> {
        let file = self.cluster.load_cluster_file();
        let nodes = file.nodes.into_iter().map(|node| (node.site, node.name));
        let mut members = Vec::from_iter(
            nodes.chain(
                file.gateways
                    .into_iter()
                    .map(|gateway| (gateway.site, gateway.name)),
            ),
        );
        members.sort();
        members
            .chunk_by(|left, right| left.0 == right.0)
            .map(|site| site.iter().map(|(_, name)| name.clone()).collect())
            .collect()
    }

    pub fn partition_sides(&mut self, left: &[String], right: &[String]) -> Vec<HealStep> {
        [(left, right), (right, left)]
            .map(|(senders, receivers)| {
                HealStep::RemoveLinkRule(self.block_links(senders, receivers))
            })
            .into()
    }

    pub fn degrade_links(
        &mut self,
        left: &[String],
        right: &[String],
        delay_ms: u64,
        loss_percent: u32,
    ) -> Vec<HealStep> {
        let add_rule = |(senders, receivers): (&[String], &[String])| {
            let rule = LinkRule {
                senders: senders.to_vec(),
                delay_ms,
                loss_percent,
                ..LinkRule::default()
            };
            HealStep::RemoveLinkRule(self.add_link_rule(receivers, rule))
        };
        [(left, right), (right, left)].map(add_rule).into()
    }

    fn delay_sites(&mut self, rng: &mut StdRng) -> Vec<HealStep> {
        let (sites, mut steps) = (self.list_sites(), Vec::new());
        for (index, left) in sites.iter().enumerate() {
            for right in &sites[..index] {
                steps.extend(self.degrade_links(left, right, rng.random_range(5..120), 0));
            }
        }
        steps
    }

    pub fn fail_disks(
        &mut self,
        kind: FaultKind,
        victims: Vec<String>,
        rng: &mut StdRng,
    ) -> anyhow::Result<Vec<HealStep>> {
        let (field, errno) = match kind {
            DiskFull => (ControlField::WriteErrno, Errno::NOSPC),
            WriteError => (ControlField::WriteErrno, Errno::IO),
            ReadError => (ControlField::ReadErrno, Errno::IO),
            _ => (ControlField::SyncErrno, Errno::IO),
        };
        // A node does not use a failed Raft store or directory until it restarts.
        let mut restarted = Vec::new();
        for name in &victims {
            let (machine, spares_raft_store) = (self.get_machine(name), rng.random::<bool>());
            machine.set_control(ControlField::SparesRaftStore, spares_raft_store.into())?;
            machine.set_control(field, errno.raw_os_error().into())?;
            if kind != DiskFull || !spares_raft_store {
                restarted.push(name.clone());
            }
        }
        let unsynced = if kind == SyncError {
            victims.clone()
        } else {
            Vec::new()
        };
        Ok(vec![
            HealStep::Kill(restarted),
            HealStep::DropUnsyncedWrites(unsynced),
            HealStep::ClearControl(victims.clone(), field),
            HealStep::Start(victims),
        ])
    }
}
