//! Writes of existing keys whose volume has lost holders. Each acknowledgement must mean P1.

use anyhow::{Context, ensure};
use futures::future::{join_all, try_join_all};
use rand::Rng;
use rand::rngs::StdRng;

use super::checker::{Violation, ViolationKind};
use super::health::RECOVERY_TIMEOUT;
use super::inject::HealStep;
use super::reports::{Status, Volume};
use super::testbed::Testbed;
use super::workload::TestFile;
use super::write_methods::WriteMethod;

/// Repair would restore the redundancy that an acknowledgement lacked.
const DELAYED_REPAIR: [(&str, &str); 2] = [
    ("CLAST_REPAIR_DELAY", "1h"),
    ("CLAST_SITE_OUTAGE_DELAY", "1h"),
];

impl Testbed {
    /// Kills some holders of a volume, writes its keys again, and kills `tolerance` more holders, so
    /// that the volume cannot be decoded. The keys must stay readable.
    pub async fn repeat_degraded_writes(
        &mut self,
        rng: &mut StdRng,
    ) -> anyhow::Result<Vec<HealStep>> {
        let (workload, gateway_count) = (self.workload.clone(), self.gateways.len());
        self.start_with_variables(&self.kill_processes(&self.gateways), &DELAYED_REPAIR);
        self.wait_until_healthy().await?;
        let first_gateway = rng.random_range(0..gateway_count);
        let mut degraded_writes = self.prepare_writes(first_gateway, rng).await?;
        let unreadable_writes = self.prepare_writes(first_gateway, rng).await?;
        let mut files = Vec::from_iter(degraded_writes.iter().map(|(file, _)| file.clone()));
        // Every gateway caches the first manifests.
        self.read_through_all_gateways(&files).await?;
        // A new key that would share the degraded chunks.
        let copy = workload.declare_copy(&files[0]);
        degraded_writes.push((copy.clone(), WriteMethod::Copy(files[0].key.clone())));
        files.push(copy);

        let volume = self.find_volume(&files[0]).await?;
        let holders = volume.get_holders(&volume.draw_fatal_losses(self.profile, rng));
        let (first_victims, last_victims) =
            holders.split_at(holders.len() - self.profile.tolerance());
        workload.history.record_note(format!(
            "volume {} loses {first_victims:?} before the writes and {last_victims:?} after them",
            volume.id
        ));
        self.kill_processes(first_victims);
        // Otherwise the writes precede the detection of the failures.
        if rng.random() {
            self.wait_for_voter_replacement(first_victims).await?;
        }
        try_join_all(degraded_writes.iter().map(|(file, method)| {
            workload.store_file(rng.random_range(0..gateway_count), file, method)
        }))
        .await?;
        self.wait_for_voter_replacement(first_victims).await?;
        self.kill_processes(last_victims);
        self.read_through_all_gateways(&files).await?;
        self.check_surviving_copies(&files, &holders).await?;
        self.counts
            .add_observations("repeated writes of degraded keys", files.len());

        // The remaining nodes may be too few for a new volume, so these writes may be refused.
        let results = join_all(unreadable_writes.iter().map(|(file, method)| {
            workload.write_file(rng.random_range(0..gateway_count), file, method)
        }))
        .await;
        files = (unreadable_writes.into_iter().zip(results))
            .filter_map(|((file, _), is_acknowledged)| is_acknowledged.then_some(file))
            .collect();
        self.read_through_all_gateways(&files).await?;
        self.counts
            .add_observations("repeated writes of unreadable keys", files.len());
        Ok(vec![
            HealStep::Start(holders),
            HealStep::Kill(self.gateways.clone()),
            HealStep::Start(self.gateways.clone()),
        ])
    }

    /// Stores files through `gateway`, and returns each with the method of its second write.
    async fn prepare_writes(
        &self,
        gateway: usize,
        rng: &mut StdRng,
    ) -> Result<Vec<(TestFile, WriteMethod)>, Violation> {
        use WriteMethod::*;
        let workload = &self.workload;
        let mut declare_file = || {
            let max_length = if rng.random_ratio(1, 5) {
                600_000
            } else {
                20_000
            };
            workload.declare_file(rng.random_range(16..max_length), 1)
        };
        let source = declare_file();
        workload.store_file(gateway, &source, &Put).await?;
        let copy = Copy(source.key.clone());
        let mut cases = vec![
            (declare_file(), Put, Put),
            (declare_file(), Put, Multipart),
            (declare_file(), Multipart, Put),
            (declare_file(), Multipart, Multipart),
            (workload.declare_copy(&source), copy.clone(), copy.clone()),
            (workload.declare_copy(&source), copy.clone(), Put),
            (workload.declare_copy(&source), Put, copy),
        ];
        let file = declare_file();
        if let Some(upload) = workload.upload_parts(gateway, &file).await {
            cases.push((file, Completion(upload.clone()), Completion(upload)));
        }
        let mut writes = Vec::new();
        for (file, first_method, second_method) in cases {
            workload.store_file(gateway, &file, &first_method).await?;
            writes.push((file, second_method));
        }
        Ok(writes)
    }

    /// Checks that a recovery without `lost_nodes` would find the manifests of `files`.
    async fn check_surviving_copies(
        &self,
        files: &[TestFile],
        lost_nodes: &[String],
    ) -> Result<(), Violation> {
        // A range may be released between the report and the reading of the files.
        let check_copies = async || {
            let mut volumes: Vec<Volume> = self.query_gateways("volumes", &[]).await?;
            volumes.retain(|volume| volume.survives_losses(self.profile, lost_nodes));
            self.check_volumes(&volumes, files)
                .with_context(|| format!("without {lost_nodes:?}"))
        };
        (self.workload.history)
            .wait_until(
                ViolationKind::InvalidSlotFile,
                RECOVERY_TIMEOUT,
                check_copies,
            )
            .await
    }

    /// Waits until none of `names` is a voter, so that every group tolerates further losses.
    async fn wait_for_voter_replacement(&self, names: &[String]) -> Result<(), Violation> {
        let check_voters = async || {
            for group in self
                .query_gateways::<Status>("status", &[])
                .await?
                .raft_groups
            {
                ensure!(
                    group.leader.is_some() && group.count_voters(names) == 0,
                    "{group:?} has not replaced {names:?}"
                );
            }
            Ok(())
        };
        (self.workload.history)
            .wait_until(ViolationKind::NoRecovery, RECOVERY_TIMEOUT, check_voters)
            .await
    }
}
