//! Disks that hang, die, or are unmounted or replaced, while their nodes keep answering.

use std::path::PathBuf;
use std::slice;
use std::time::{Duration, Instant};

use anyhow::anyhow;
use rand::Rng;
use rand::rngs::StdRng;
use rustix::io::Errno;

use super::checker::{Violation, ViolationKind};
use super::disks::draw_disk;
use super::health::RECOVERY_TIMEOUT;
use super::inject::HealStep;
use super::plan::FaultKind::{self, *};
use super::reports::{Status, Volume};
use super::shim::{ControlField, DISK_COUNT};
use super::testbed::Testbed;

/// The time for which status may count the slots of a disk that does not work (I11).
const DETECTION_TIMEOUT: Duration = Duration::from_secs(40);

/// One disk of a node.
#[derive(Clone, Debug)]
pub(super) struct Disk {
    pub node: String,
    pub index: usize,
}

impl Testbed {
    /// Applies the fault `kind` to one disk of each of `victims`.
    pub async fn start_disk_outage(
        &mut self,
        kind: FaultKind,
        victims: Vec<String>,
        rng: &mut StdRng,
    ) -> anyhow::Result<Vec<HealStep>> {
        let mut steps = Vec::new();
        for node in victims {
            let index = match kind {
                HungDisk | DeadDisk => draw_disk(rng),
                // The first disk contains the mount points of the others.
                _ => rng.random_range(1..DISK_COUNT),
            };
            let (machine, names) = (self.get_machine(&node), vec![node.clone()]);
            let disk = Disk { node, index };
            let is_restarted = index > 0 && rng.random_ratio(1, 3);
            self.workload
                .history
                .record_note(format!("{kind:?} of {disk:?}"));
            if is_restarted {
                self.kill_processes(&names);
            }
            machine.set_control(ControlField::FaultyDisk, index as i64)?;
            match kind {
                HungDisk => {
                    machine.set_control(ControlField::DiskDelayMs, i64::MAX)?;
                    steps.push(HealStep::ClearControl(
                        names.clone(),
                        ControlField::DiskDelayMs,
                    ));
                }
                DeadDisk => {
                    machine
                        .set_control(ControlField::DiskErrno, Errno::IO.raw_os_error().into())?;
                    steps.push(HealStep::RepairDeadDisk(disk.clone()));
                }
                UnmountedDisk => {
                    machine.unmount_disk(index)?;
                    steps.push(HealStep::RemountDisk(disk.clone()));
                }
                _ => machine.replace_disk(index)?,
            }
            if is_restarted {
                self.start_processes(&names);
            }
            if kind != ReplacedDisk {
                self.unusable_disks.push(disk);
            } else if !is_restarted {
                self.replaced_disks.push(disk);
            }
        }
        Ok(steps)
    }

    /// Restarts some or all nodes with an empty mount point in place of their disks.
    pub fn start_before_mounts(&mut self, rng: &mut StdRng) -> anyhow::Result<Vec<HealStep>> {
        let count = rng.random_range(1..=2 * self.nodes.len());
        let victims = self.reserve_victims(self.nodes.clone(), count, rng);
        self.kill_processes(&victims);
        for name in &victims {
            self.get_machine(name).unmount_disk(0)?;
        }
        self.start_processes(&victims);
        let remount_disk = |node| HealStep::RemountDisk(Disk { node, index: 0 });
        Ok(victims.into_iter().map(remount_disk).collect())
    }

    /// Replaces `disk`, or restarts its node with the same disk, which has lost its unsynced writes.
    pub fn repair_dead_disk(&mut self, disk: Disk, rng: &mut StdRng) -> anyhow::Result<()> {
        let (machine, names) = (self.get_machine(&disk.node), slice::from_ref(&disk.node));
        if disk.index > 0 && rng.random() {
            machine.replace_disk(disk.index)?;
            machine.set_control(ControlField::DiskErrno, 0)?;
        } else {
            self.kill_processes(names);
            self.drop_unsynced_writes(&disk.node, false, rng)?;
            machine.set_control(ControlField::DiskErrno, 0)?;
            self.start_processes(names);
        }
        self.replaced_disks.push(disk);
        Ok(())
    }

    /// Mounts `disk` again, and checks that its mount point was given no data.
    pub fn remount_disk(&self, disk: &Disk) -> anyhow::Result<()> {
        let paths = self.get_machine(&disk.node).remount_disk(disk.index)?;
        Ok(
            ViolationKind::Misbehaviour.require_that(paths.is_empty(), || {
                format!("{paths:?} were written while {disk:?} was unmounted")
            })?,
        )
    }

    /// Runs `cluster replace-disk` for the disks that the last round has replaced or repaired.
    pub async fn confirm_replacements(&mut self) -> Result<(), Violation> {
        for disk in std::mem::take(&mut self.replaced_disks) {
            let directory = self.get_disk_directory(&disk);
            let arguments = [
                "cluster",
                "replace-disk",
                &disk.node,
                &directory.to_string_lossy(),
            ];
            self.retry_command(&arguments).await?;
        }
        Ok(())
    }

    /// Waits until every gateway names the unusable disks and their slots are repaired. After
    /// `DETECTION_TIMEOUT`, no gateway may call the data safe while one of them still has a slot.
    pub async fn check_disk_reports(&mut self) -> Result<(), Violation> {
        let deadline = Instant::now() + DETECTION_TIMEOUT;
        let directories = Vec::from_iter(
            self.unusable_disks
                .iter()
                .map(|disk| self.get_disk_directory(disk)),
        );
        let check_reports = async || {
            let (is_overdue, mut last_problem) = (Instant::now() > deadline, None);
            for (gateway, client) in self.workload.clients.iter().enumerate() {
                let status: Status = client.get_report("status", &[]).await?;
                // A slot that is still there after the verdict was also there before it.
                let volumes: Vec<Volume> = client.get_report("volumes", &[]).await?;
                for directory in &directories {
                    if status
                        .faulty_disks
                        .iter()
                        .all(|disk| disk.directory != *directory)
                    {
                        last_problem =
                            Some(format!("status does not name {}", directory.display()));
                    }
                    let mut paths = self.iter_slot_paths(&volumes);
                    if let Some(path) =
                        paths.find(|path| path.starts_with(directory.join("volumes")))
                    {
                        ViolationKind::WrongReport.require_that(!is_overdue || !status.verdict.is_safe(), || {
                            format!("gateway {gateway} calls the data safe, but {} has been unusable for {DETECTION_TIMEOUT:?}", path.display())
                        })?;
                        last_problem = Some(format!("{} is not repaired", path.display()));
                    }
                }
            }
            last_problem.map_or(Ok(()), |problem| Err(anyhow!(problem)))
        };
        (self.workload.history)
            .wait_until(ViolationKind::NoRecovery, RECOVERY_TIMEOUT, check_reports)
            .await?;
        (self.counts).add_observations("unusable disks reported and repaired", directories.len());
        Ok(())
    }

    /// Iterates over the slot files of those `volumes` that have records.
    fn iter_slot_paths(&self, volumes: &[Volume]) -> impl Iterator<Item = PathBuf> {
        let directory = self.cluster.directory();
        (volumes.iter().filter(|volume| volume.has_records())).flat_map(move |volume| {
            (0..volume.slots.len()).map(move |index| volume.get_slot_path(directory, index))
        })
    }

    pub fn get_disk_directory(&self, disk: &Disk) -> PathBuf {
        self.get_machine(&disk.node).get_disk_directory(disk.index)
    }
}
