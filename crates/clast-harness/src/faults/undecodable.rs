//! Rot that makes one record undecodable. Only the keys of that record may suffer from it.

use std::collections::BTreeSet;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use anyhow::{Context, ensure};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::{IteratorRandom, SliceRandom};
use serde::de::IgnoredAny;

use super::checker::{Violation, ViolationKind};
use super::health::RECOVERY_TIMEOUT;
use super::reports::{Status, UnreadableFiles, Volume};
use super::storage::{SLOT_HEADER_LENGTH, get_payload_range, is_manifest_copy};
use super::testbed::Testbed;
use super::workload::TestFile;
use super::write_methods::WriteMethod;

/// The record of one chunk, and the files that contain the chunk.
struct Target {
    volume: Volume,
    range: Range<u64>,
    files: Vec<TestFile>,
}

impl Testbed {
    /// Destroys one record, wipes twice the tolerated number of its holders in two steps, and uploads
    /// the record's files again.
    pub async fn destroy_record(&mut self, rng: &mut StdRng) -> anyhow::Result<()> {
        let target = self.store_target(rng).await?;
        let slots = target.volume.draw_fatal_losses(self.profile, rng);
        self.corrupt_record(&target.volume, &target.range, &slots, rng)?;
        // Otherwise the first repair finds the damage.
        if rng.random() {
            self.check_loss_report(&target).await?;
        }
        let mut slots = Vec::from_iter(0..target.volume.slots.len());
        slots.shuffle(rng);
        for lost_slots in slots.chunks(self.profile.tolerance()).take(2) {
            let volume = self.fetch_volume(target.volume.id).await?;
            let holders = volume.get_holders(lost_slots);
            self.wipe_nodes(&holders)?;
            self.start_processes(&holders);
            self.wait_until_healthy().await?;
            self.wait_for_other_records(&target, &[]).await?;
        }
        self.check_loss_report(&target).await?;
        self.read_other_files(&target).await?;

        for file in &target.files {
            let method = if rng.random() {
                WriteMethod::Put
            } else {
                WriteMethod::Multipart
            };
            let gateway = rng.random_range(0..self.gateways.len());
            self.workload.store_file(gateway, file, &method).await?;
        }
        self.undecodable_volume = None;
        Ok(self.read_through_all_gateways(&target.files).await?)
    }

    /// Makes one record undecodable without `tolerance` of its holders, and stops these until their
    /// slots are replaced. Their return must restore the record.
    pub async fn make_record_unavailable(&mut self, rng: &mut StdRng) -> anyhow::Result<()> {
        let target = self.store_target(rng).await?;
        let slots = target.volume.draw_fatal_losses(self.profile, rng);
        let (stopped_slots, corrupted_slots) = slots.split_at(self.profile.tolerance());
        self.corrupt_record(&target.volume, &target.range, corrupted_slots, rng)?;
        let holders = self.kill_processes(&target.volume.get_holders(stopped_slots));
        self.wait_for_other_records(&target, &holders).await?;
        self.check_loss_report(&target).await?;
        self.read_other_files(&target).await?;

        self.start_processes(&holders);
        self.undecodable_volume = None;
        self.wait_until_healthy().await?;
        Ok(self.read_through_all_gateways(&target.files).await?)
    }

    /// Destroys one record of a manifest copy. No key may fail, and the cluster must store the copy again.
    pub async fn destroy_manifest_copy(&mut self, rng: &mut StdRng) -> anyhow::Result<()> {
        let volumes: Vec<Volume> = self.wait_for_report("volumes", &[]).await?;
        let records = volumes.iter().flat_map(|volume| {
            let ranges =
                volume.find_records(self.cluster.directory(), self.profile, is_manifest_copy);
            ranges.into_iter().map(move |range| (volume, range))
        });
        let (volume, range) = records.choose(rng).context("there is no manifest copy")?;
        // The retention check needs this copy too.
        self.retention.lock().scan_files()?;
        let slots = volume.draw_fatal_losses(self.profile, rng);
        self.corrupt_record(volume, &range, &slots, rng)
    }

    /// Stores a file and sometimes a copy of it, among those of the workload.
    async fn store_target(&mut self, rng: &mut StdRng) -> anyhow::Result<Target> {
        let (workload, chunk_size) = (self.workload.clone(), self.profile.chunk_size());
        loop {
            let gateway = rng.random_range(0..self.gateways.len());
            let file = workload.declare_file(rng.random_range(1000..2 * chunk_size as u64), 1);
            workload
                .store_file(gateway, &file, &WriteMethod::Put)
                .await?;
            let mut files = vec![file];
            if rng.random() {
                let copy = workload.declare_copy(&files[0]);
                let method = WriteMethod::Copy(files[0].key.clone());
                workload.store_file(gateway, &copy, &method).await?;
                files.push(copy);
            }
            self.run_workload(Duration::from_secs(2)).await?;
            let addresses = {
                let mut retention = self.retention.lock();
                retention.scan_files()?;
                Vec::from_iter(files.iter().map(|file| retention.list_addresses(&file.key)))
            };
            let address =
                (addresses[0].iter().choose(rng)).context("the file has no manifest copy")?;
            // A copy does not share a chunk that was degraded at the time.
            if addresses.iter().all(|chunks| chunks.contains(address)) {
                let volume = self.fetch_volume(address.volume).await?;
                let range = address.get_range(self.profile);
                self.undecodable_volume = Some(volume.id);
                return Ok(Target {
                    volume,
                    range,
                    files,
                });
            }
        }
    }

    /// Inverts a byte of the record's payload in each of `slots`, and in half of them one of its header.
    fn corrupt_record(
        &self,
        volume: &Volume,
        range: &Range<u64>,
        slots: &[usize],
        rng: &mut StdRng,
    ) -> anyhow::Result<()> {
        self.workload.history.record_note(format!(
            "corrupt offsets {range:?} of volume {} in slots {slots:?}",
            volume.id
        ));
        let payload = get_payload_range(self.profile, 1);
        for &index in slots {
            let path = volume.get_slot_path(self.cluster.directory(), index);
            // A slot that has just moved keeps its record, which `check_loss_report` allows for.
            let Ok(file) = File::options().read(true).write(true).open(path) else {
                continue;
            };
            let fields = [payload.clone(), 0..payload.start];
            for field in fields.into_iter().take(rng.random_range(1..=2)) {
                let offset = range.start + (SLOT_HEADER_LENGTH + rng.random_range(field)) as u64;
                let mut byte = [0];
                file.read_exact_at(&mut byte, offset)?;
                file.write_all_at(&[!byte[0]], offset)?;
            }
        }
        Ok(())
    }

    /// Waits until the volume has no slot on `stopped_nodes`, and each slot file has every other record.
    async fn wait_for_other_records(
        &self,
        target: &Target,
        stopped_nodes: &[String],
    ) -> Result<(), Violation> {
        let id = target.volume.id;
        let check_slots = async || {
            let mut volume = self.fetch_volume(id).await?;
            for slot in &volume.slots {
                ensure!(
                    !stopped_nodes.contains(&slot.node),
                    "volume {id} still has a slot on {}",
                    slot.node
                );
            }
            volume.released.push(target.range.clone());
            volume
                .check_slot_files(
                    self.cluster.directory(),
                    self.profile,
                    &mut Default::default(),
                )
                .with_context(|| format!("volume {id} is not repaired"))
        };
        (self.workload.history)
            .wait_until(ViolationKind::NoRecovery, RECOVERY_TIMEOUT, check_slots)
            .await
    }

    /// Starts a scrub, and checks that every gateway then names exactly the keys of the record, and
    /// does not call the data safe.
    async fn check_loss_report(&mut self, target: &Target) -> Result<(), Violation> {
        let (expected, mut has_started_scrub) = (target.list_keys(), false);
        let clients = &self.workload.clients;
        // A transfer that had read the record before the rot makes it decodable again, and so does a
        // repair from a superseded slot file.
        let is_record_decodable = async || {
            let volume = self.fetch_volume(target.volume.id).await?;
            anyhow::Ok(volume.is_decodable(self.cluster.directory(), self.profile, &target.range))
        };
        let check_reports = async || {
            if !has_started_scrub {
                clients[0].post_command::<IgnoredAny>("scrub", &()).await?;
                has_started_scrub = true;
            }
            for (gateway, client) in clients.iter().enumerate() {
                let earlier_status: Status = client.get_report("status", &[]).await?;
                if is_record_decodable().await? {
                    return Ok(false);
                }
                let report: UnreadableFiles = client.get_report("unreadable-files", &[]).await?;
                let named = BTreeSet::from_iter(report.files.into_iter().map(|file| file.key));
                let describe_keys =
                    || format!("gateway {gateway} names {named:?} as lost, expected {expected:?}");
                ViolationKind::WrongReport
                    .require_that(named.is_subset(&expected), describe_keys)?;
                ensure!(named == expected, describe_keys());
                let status: Status = client.get_report("status", &[]).await?;
                // A repair may have committed since the slot files were read. It excuses only a
                // verdict whose own report counts it.
                if status.verdict.is_safe()
                    && status.repair.restored_bytes > earlier_status.repair.restored_bytes
                    && is_record_decodable().await?
                {
                    return Ok(false);
                }
                ViolationKind::WrongReport.require_that(!status.verdict.is_safe(), || {
                    format!("gateway {gateway} calls the data safe without {expected:?}")
                })?;
            }
            Ok(true)
        };
        let is_named = (self.workload.history)
            .wait_until(ViolationKind::WrongReport, RECOVERY_TIMEOUT, check_reports)
            .await?;
        self.counts
            .add_observations("reports of undecodable records checked", is_named.into());
        Ok(())
    }

    /// Reads every file. Those of the record may get an explicit error.
    async fn read_other_files(&self, target: &Target) -> Result<(), Violation> {
        let (gateways, keys) = (Vec::from_iter(0..self.gateways.len()), target.list_keys());
        for (file, &gateway) in target.files.iter().cycle().zip(&gateways) {
            self.workload.read_file(gateway, file, 0..file.length).await;
        }
        let mut files = self.workload.list_visible_files();
        files.retain(|file| !keys.contains(&file.key));
        self.read_files(&files, &gateways).await
    }
}

impl Target {
    fn list_keys(&self) -> BTreeSet<String> {
        self.files.iter().map(|file| file.key.clone()).collect()
    }
}
