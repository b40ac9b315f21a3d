//! The return of some Raft groups to a backup, with which they keep a quorum.

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::schedule::draw_duration;
use super::testbed::Testbed;
use super::write_methods::WriteMethod;

impl Testbed {
    /// Takes a backup, writes more keys, restores some groups, and follows docs/recovery.md.
    pub async fn restore_partial_backup(&mut self, rng: &mut StdRng) -> anyhow::Result<()> {
        self.kill_processes(&self.nodes);
        for name in &self.nodes {
            self.get_machine(name).save_image()?;
        }
        self.start_processes(&self.nodes);
        self.wait_until_healthy().await?;
        let file = self.workload.declare_file(2 * self.volume_size, 1);
        self.workload
            .store_file(0, &file, &WriteMethod::Put)
            .await?;
        self.run_workload(draw_duration(5000, rng)).await?;

        let count = rng.random_range(1..=self.raft_groups.len());
        let groups = Vec::from_iter(self.raft_groups.choose_multiple(rng, count).cloned());
        let names = Vec::from_iter(groups.iter().map(|group| &*group.name));
        self.workload
            .history
            .record_note(format!("restore {names:?} from the backup"));
        self.kill_processes(&self.list_processes());
        for name in &self.nodes {
            (self.get_machine(name))
                .restore_replicas(|path| groups.iter().any(|group| group.has_replica(path)))?;
        }
        if names.contains(&"cluster") {
            // The old volume table names files that have since been replaced and deleted.
            self.damaged.extend(self.nodes.clone());
        }
        self.start_processes(&self.nodes);
        if self.preview_recovery().await? {
            self.recover_groups(&[], rng).await?;
        }
        self.start_processes(&self.gateways);
        self.wait_until_healthy().await?;
        Ok(self.check_all_keys().await?)
    }
}
