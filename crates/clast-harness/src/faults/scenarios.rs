//! Faults that take several steps to reach the state that they test.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::slice;
use std::time::Duration;

use clast_authority::Authority;
use clast_rpc::Role;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use tokio::time::{sleep, timeout};

use super::checker::ViolationKind;
use super::inject::{HealStep, exclude_names};
use super::reports::{Stat, Volume};
use super::staging::get_long_part_length;
use super::storage::SLOT_HEADER_LENGTH;
use super::testbed::Testbed;
use super::workload::BUCKET;
use crate::process::Signal;

const TARGET_GROUP: &str = "catalog-0";
/// Below the 20 s after which a blocked connection fails and loses its frames.
const REOPEN_TIMEOUT: Duration = Duration::from_secs(18);
const TAKEOVER_PERIOD: Duration = Duration::from_secs(15);
const EXIT_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_CORRUPTION_DISTANCE: u64 = 20_000;

impl Testbed {
    /// Holds back the appends of `gateway` and pauses it, until another gateway owns one of its volumes.
    pub async fn delay_appends(&mut self, gateway: &String) -> Vec<HealStep> {
        let mut owned: Vec<Volume> = self.fetch_report("volumes").await.unwrap_or_default();
        owned.retain(|volume| volume.owner.as_ref() == Some(gateway));
        let victims = vec![gateway.clone()];
        let rule = self.block_links(&victims, &self.nodes.clone());
        self.workload.spawn_burst();
        sleep(Duration::from_millis(300)).await;
        self.signal_processes(&victims, Signal::STOP);
        let is_owned = |volume: &Volume| owned.iter().any(|other| other.id == volume.id);
        let mut has_sealed_others = false;
        let wait_until_reopened = async {
            loop {
                sleep(Duration::from_millis(200)).await;
                let Ok(volumes) = self.fetch_report::<Vec<Volume>>("volumes").await else {
                    continue;
                };
                if volumes
                    .iter()
                    .any(|volume| volume.owner.as_ref() == Some(gateway))
                {
                    continue;
                }
                if volumes
                    .iter()
                    .any(|volume| is_owned(volume) && volume.owner.is_some())
                {
                    break;
                }
                // A gateway opens a volume only when it has lost one, as in a restart.
                if !std::mem::replace(&mut has_sealed_others, true) {
                    let reserved = Vec::from_iter(self.reserved.iter().cloned());
                    self.start_processes(
                        &self.kill_processes(&exclude_names(&self.gateways, &reserved)),
                    );
                }
            }
        };
        let is_reopened = timeout(REOPEN_TIMEOUT, wait_until_reopened).await.is_ok();
        self.counts.add_observations(
            "volumes reopened behind a paused gateway",
            is_reopened.into(),
        );
        self.remove_link_rule(rule);
        self.signal_processes(&victims, Signal::CONT);
        Vec::new()
    }

    /// Kills `victims` between the upload of a part and the completion. An acknowledged file must not
    /// depend on them (I8).
    pub async fn kill_part_holders(
        &mut self,
        victims: Vec<String>,
        rng: &mut StdRng,
    ) -> anyhow::Result<Vec<HealStep>> {
        let (workload, gateway) = (
            self.workload.clone(),
            rng.random_range(0..self.gateways.len()),
        );
        let length = if rng.random() {
            600_000
        } else {
            get_long_part_length(self.profile)
        };
        let file = workload.declare_file(length, 1);
        let find_volumes = async {
            let upload = workload.upload_parts(gateway, &file).await?;
            self.kill_processes(&victims);
            workload
                .complete_upload(gateway, &file, &upload)
                .await
                .then_some(())?;
            let client = &workload.clients[gateway];
            let mut volumes: Vec<Volume> = client.get_report("volumes", &[]).await.ok()?;
            let stat: Stat = client
                .get_report("stat", &[("bucket", BUCKET), ("key", &file.key)])
                .await
                .ok()?;
            volumes.retain(|volume| stat.volumes.contains(&volume.id));
            Some(volumes)
        };
        if let Ok(Some(volumes)) = timeout(Duration::from_secs(15), find_volumes).await {
            self.counts
                .add_observations("uploads completed after a loss of nodes", 1);
            for volume in volumes {
                let is_intact = volume
                    .slots
                    .iter()
                    .all(|slot| !victims.contains(&slot.node));
                ViolationKind::InvalidVolume.require_that(is_intact, || {
                    format!(
                        "{} was acknowledged in volume {}, which had lost a holder",
                        file.key, volume.id
                    )
                })?;
            }
        }
        self.kill_processes(&victims);
        Ok(vec![HealStep::Start(victims)])
    }

    /// Copies the disks of `victims`. With `has_tail`, their last appends are never acknowledged, so
    /// a later write epoch stores other records at the same offsets.
    pub async fn save_images(&mut self, victims: &[String], has_tail: bool) -> anyhow::Result<()> {
        let rule = has_tail.then(|| self.block_links(victims, &self.gateways.clone()));
        if has_tail {
            self.workload.spawn_burst();
            sleep(Duration::from_millis(500)).await;
        }
        for name in victims {
            self.save_image(name).await?;
        }
        if let Some(rule) = rule {
            // A restart seals the volumes without the repair that a longer silence would start.
            self.start_processes(&self.kill_processes(victims));
            sleep(Duration::from_secs(1)).await;
            self.remove_link_rule(rule);
            sleep(Duration::from_secs(2)).await;
        }
        Ok(())
    }

    /// Lists the voters of `TARGET_GROUP` that lead no group.
    pub async fn list_catalog_followers(&mut self) -> Vec<String> {
        let groups = self.get_raft_groups().await;
        let leaders: Vec<_> = groups
            .iter()
            .filter_map(|group| group.leader.clone())
            .collect();
        let group = groups.iter().find(|group| group.name == TARGET_GROUP);
        group.map_or_else(Vec::new, |group| exclude_names(&group.voters, &leaders))
    }

    /// Commits writes on a bare quorum that includes `victim`, rolls back the disk of `victim`, and
    /// leaves it with the voters that missed those writes. They are a quorum only if it votes (I7).
    pub async fn form_stale_quorum(
        &mut self,
        victim: &String,
        rng: &mut StdRng,
    ) -> anyhow::Result<Vec<HealStep>> {
        let victims = slice::from_ref(victim);
        let mut stale = exclude_names(&self.list_catalog_followers().await, victims);
        stale.shuffle(rng);
        stale.truncate(self.profile.voter_count() / 2);
        let group = self
            .get_raft_groups()
            .await
            .into_iter()
            .find(|group| group.name == TARGET_GROUP);
        let current = exclude_names(
            &group.map(|group| group.voters).unwrap_or_default(),
            &[&stale, victims].concat(),
        );
        self.save_image(victim).await?;
        // The gateways still reach every holder, so writes continue without a pause.
        let first_partition = self.partition_sides(&stale, &exclude_names(&self.nodes, &stale));
        self.workload.spawn_burst();
        sleep(Duration::from_secs(3)).await;
        let second_partition =
            self.partition_sides(&current, &exclude_names(&self.list_processes(), &current));
        self.heal_fault(vec![HealStep::RestoreImages(victims.to_vec())], rng)
            .await?;
        self.heal_fault(first_partition, rng).await?;
        // Long enough for an election, or for the grace period of a cold start.
        self.run_workload(Duration::from_secs(12)).await?;
        Ok(second_partition)
    }

    /// Inverts committed bytes throughout the slot files of `victims`.
    pub async fn corrupt_slots(
        &mut self,
        victims: &[String],
        rng: &mut StdRng,
    ) -> anyhow::Result<()> {
        for volume in self
            .fetch_report::<Vec<Volume>>("volumes")
            .await
            .unwrap_or_default()
        {
            for index in
                (0..volume.slots.len()).filter(|&index| victims.contains(&volume.slots[index].node))
            {
                let path = volume.get_slot_path(self.cluster.directory(), index);
                let Ok(file) = File::options().read(true).write(true).open(path) else {
                    continue;
                };
                let mut byte = [0];
                let mut offset = SLOT_HEADER_LENGTH as u64 + rng.random_range(0..2000);
                while offset < SLOT_HEADER_LENGTH as u64 + volume.committed_length
                    && file.read_at(&mut byte, offset)? == 1
                {
                    file.write_all_at(&[!byte[0]], offset)?;
                    self.counts.add_observations("bytes corrupted", 1);
                    offset += rng.random_range(1..MAX_CORRUPTION_DISTANCE);
                }
            }
        }
        Ok(())
    }

    pub async fn share_directory(&mut self, name: &String) -> anyhow::Result<Vec<HealStep>> {
        let mut child = self.spawn_extra_process(name, &["--listen", "127.0.0.1:0"])?;
        let status = timeout(EXIT_TIMEOUT, child.wait()).await;
        let log = fs::read_to_string(self.get_log_path(&format!("{name}-extra")))?;
        let is_refused =
            matches!(status, Ok(Ok(status)) if !status.success()) && log.contains("is locked");
        ViolationKind::Misbehaviour.require_that(is_refused, || {
            format!("a second process on the directory of {name} was not refused: {log}")
        })?;
        Ok(Vec::new())
    }

    /// In half of the cases `name` is paused at first, because only then may the second process take over.
    pub async fn share_certificate(
        &mut self,
        name: &String,
        seed: u64,
    ) -> anyhow::Result<Vec<HealStep>> {
        let path = format!("data/extra-{seed}");
        let options: &[&str] = if self.nodes.contains(name) {
            &["--data-directories", &path]
        } else {
            self.duplicated_gateways.insert(name.clone());
            &["--admin-listen", "127.0.0.1:0", "--peer-cache", &path]
        };
        let child =
            self.spawn_extra_process(name, &[&["--listen", "127.0.0.1:0"], options].concat())?;
        if seed.is_multiple_of(2) {
            self.signal_processes(slice::from_ref(name), Signal::STOP);
            self.run_workload(TAKEOVER_PERIOD).await?;
            self.signal_processes(slice::from_ref(name), Signal::CONT);
        }
        Ok(vec![
            HealStep::KillExtraProcess(Box::new(child)),
            HealStep::Start(vec![name.clone()]),
        ])
    }

    /// Replaces the node `name` with one of another cluster, and checks that it is given no data.
    pub async fn start_foreign_node(
        &mut self,
        name: &String,
        seed: u64,
    ) -> anyhow::Result<Vec<HealStep>> {
        let directory = self
            .cluster
            .directory()
            .join(format!("data/foreign-{seed}"));
        let bundle_path = directory.with_extension("toml");
        Authority::generate(self.profile.group_layout(), 2)?
            .issue(Role::Node, name, "site-0")?
            .save(&bundle_path)?;
        let killed = self.kill_processes(slice::from_ref(name));
        let child = self.spawn_extra_process(
            name,
            &[
                "--bundle",
                &bundle_path.to_string_lossy(),
                "--data-directories",
                &directory.to_string_lossy(),
            ],
        )?;
        self.run_workload(Duration::from_secs(3)).await?;
        for subdirectory in ["volumes", "raft/replicas"] {
            let entry_count = fs::read_dir(directory.join(subdirectory)).map_or(0, Iterator::count);
            ViolationKind::Misbehaviour.require_that(entry_count == 0, || {
                format!("a foreign {name} has {entry_count} entries in {subdirectory}")
            })?;
        }
        Ok(vec![
            HealStep::KillExtraProcess(Box::new(child)),
            HealStep::Start(killed),
        ])
    }
}
