//! Faults of one disk of a node that has several.

use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use anyhow::{Context, ensure};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rustix::io::Errno;

use super::checker::ViolationKind;
use super::health::RECOVERY_TIMEOUT;
use super::inject::HealStep;
use super::plan::FaultKind;
use super::reports::Volume;
use super::shim::{ControlField, DISK_COUNT};
use super::storage::SLOT_HEADER_LENGTH;
use super::testbed::Testbed;
use super::write_methods::WriteMethod;

const SECTOR_LENGTH: u64 = 4096;
/// The record size of ZFS.
const BLOCK_LENGTH: u64 = 128 << 10;
/// The time for which a hard disk retries a bad sector.
const SECTOR_RETRY_MS: i64 = 7000;

impl Testbed {
    /// Delays every operation on one disk of each of `victims`.
    pub fn delay_disks(
        &mut self,
        victims: Vec<String>,
        rng: &mut StdRng,
    ) -> anyhow::Result<Vec<HealStep>> {
        for name in &victims {
            let disk = draw_disk(rng);
            let machine = self.get_machine(name);
            let delay_ms = rng.random_range(50..1500);
            (self.workload.history).record_note(format!("disk {disk} of {name}: {delay_ms} ms"));
            machine.set_control(ControlField::FaultyDisk, disk as i64)?;
            machine.set_control(ControlField::DiskDelayMs, delay_ms)?;
        }
        Ok(vec![HealStep::ClearControl(
            victims,
            ControlField::DiskDelayMs,
        )])
    }

    /// Fails the writes to the same disk of every node. No node is restarted afterwards.
    pub async fn fill_disks(&mut self, rng: &mut StdRng) -> anyhow::Result<Vec<HealStep>> {
        let disk = i64::from(rng.random_ratio(1, 4));
        for name in &self.nodes {
            let machine = self.get_machine(name);
            machine.set_control(ControlField::FaultyDisk, disk)?;
            machine.set_control(
                ControlField::DiskWriteErrno,
                Errno::NOSPC.raw_os_error().into(),
            )?;
        }
        self.run_workload(Duration::from_secs(3)).await?;
        Ok(vec![HealStep::ClearControl(
            self.nodes.clone(),
            ControlField::DiskWriteErrno,
        )])
    }

    /// Makes committed sectors of one slot file unreadable until they are written again. Their node
    /// does not count as damaged, so the loss of the whole slot is a violation.
    pub async fn fail_sectors(&mut self, kind: FaultKind, rng: &mut StdRng) -> anyhow::Result<()> {
        let file = self.workload.declare_file(self.volume_size, 1);
        self.workload
            .store_file(0, &file, &WriteMethod::Put)
            .await?;
        let mut volumes: Vec<Volume> = self.wait_for_report("volumes", &[]).await?;
        volumes.retain(|volume| !volume.is_staging());
        let blocks = volumes.iter().flat_map(|volume| {
            let offsets = (BLOCK_LENGTH..volume.committed_length).step_by(BLOCK_LENGTH as usize);
            offsets
                .filter(|&offset| is_block_in_use(volume, offset))
                .map(move |offset| (volume, offset))
        });
        let (volume, offset) = blocks.choose(rng).context("no volume has a whole block")?;
        let index = rng.random_range(0..volume.slots.len());
        let (slot, path) = (
            &volume.slots[index],
            volume.get_slot_path(self.cluster.directory(), index),
        );
        let (sector_count, delay_ms) = match kind {
            FaultKind::SlowBadSectors => (rng.random_range(1..=16), SECTOR_RETRY_MS),
            _ => (BLOCK_LENGTH / SECTOR_LENGTH, 0),
        };
        let machine = self.get_machine(&slot.node);
        (self.workload.history).record_note(format!(
            "{sector_count} bad sectors at offset {offset} of {}",
            path.display()
        ));
        // The file is gone if its slot has just moved.
        let inode = path.metadata().map_or(0, |metadata| metadata.ino());
        machine.set_control(ControlField::BadInode, inode as i64)?;
        machine.set_control(ControlField::BadOffset, offset as i64)?;
        machine.set_control(ControlField::BadSectorDelayMs, delay_ms)?;
        machine.set_control(ControlField::BadSectorMask, (1 << sector_count) - 1)?;
        self.run_scrub().await?;
        let check_repair = async || {
            let mask = machine.get_control(ControlField::BadSectorMask)?;
            let current = self.fetch_volume(volume.id).await?;
            let has_moved = current.slots[index].generation != slot.generation;
            ensure!(
                mask == 0 || has_moved || !is_block_in_use(&current, offset),
                "sectors {mask:#b} at offset {offset} of {} are not rewritten",
                path.display()
            );
            Ok(mask == 0)
        };
        let is_rewritten = (self.workload.history)
            .wait_until(ViolationKind::NoRecovery, RECOVERY_TIMEOUT, check_repair)
            .await?;
        self.counts
            .add_observations("unreadable ranges rewritten in place", is_rewritten.into());
        Ok(machine.set_control(ControlField::BadSectorMask, 0)?)
    }
}

/// Prefers the first disk, which has the Raft store.
pub(super) fn draw_disk(rng: &mut StdRng) -> usize {
    usize::from(rng.random_ratio(1, 3)) * rng.random_range(1..DISK_COUNT)
}

/// Returns whether the block at the file offset `offset` is committed, and no part of it is released.
fn is_block_in_use(volume: &Volume, offset: u64) -> bool {
    let start = offset - SLOT_HEADER_LENGTH as u64;
    let end = start + BLOCK_LENGTH;
    end <= volume.committed_length
        && (volume.released.iter()).all(|range| range.end <= start || end <= range.start)
}
