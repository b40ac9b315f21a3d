//! One record is destroyed beyond repair. That must harm no other record, be reported exactly, and
//! end with an upload of the affected keys.

use std::time::Duration;

use anyhow::{Context, ensure};
use clast_gateway::status::Safety;
use clast_harness::faults::ViolationKind::{NoRecovery, WrongReport};
use clast_metadata::ChunkRef;
use rand::random_range;

use crate::cluster::Cluster;
use crate::faults::Schedule;
use crate::invariants::load_keys;
use crate::random::{choose_item, choose_items};
use crate::requests::File;
use crate::slot_files::{
    flip_bit, get_record_range, get_slot_path, list_holders, parse_record, read_image,
};

impl Schedule {
    pub async fn destroy_record(self) -> anyhow::Result<()> {
        let _guard = self.workload.suspend_operations().await;
        self.wait_until_healed(false).await?;
        let (cluster, profile) = (self.cluster, self.cluster.profile);
        let (view, states) = (cluster.observer.load_view()?, load_keys(cluster));
        let chunk = choose_item(states.iter().flat_map(|state| state.manifest.iter_chunks()))
            .context("no key has a chunk")?;
        let files = list_files_with(cluster, chunk);
        let lost_keys = Vec::from_iter(files.iter().map(|file| file.key.clone()));
        tracing::info!(?chunk.address, ?lost_keys, "destroying a record");

        let volume = view
            .get_volume(chunk.address.volume)
            .context("the volume does not exist")?;
        cluster.record_damage(&list_holders(&view, volume));
        let range = get_record_range(profile, chunk.address);
        let paths = volume
            .iter_slots()
            .map(|(index, _)| get_slot_path(&view, volume, index));
        let intact_paths = choose_items(paths, random_range(0..profile.symbol_count()));
        // Superseded files that are not yet deleted would restore the record.
        for name in &cluster.nodes {
            for (path, content) in read_image(name)? {
                let record = parse_record(profile, &content, range.start);
                if record.is_some_and(|record| record.identity().address == chunk.address)
                    && !intact_paths.contains(&path)
                {
                    flip_bit(&path, range.clone())?;
                }
            }
        }
        if rand::random() {
            self.run_scrub().await?;
        }
        for _ in 0..2 {
            self.replace_holders(chunk).await?;
        }
        self.run_scrub().await?;
        self.read_all_files(&lost_keys).await?;
        self.wait_until(WrongReport, async || self.check_loss_report(chunk).await)
            .await?;
        for file in &files {
            self.store_file(file).await?;
        }
        Ok(())
    }

    /// Wipes the tolerated number of holders of `chunk`, and waits for the repair of all other records.
    async fn replace_holders(self, chunk: ChunkRef) -> anyhow::Result<()> {
        let (cluster, id) = (self.cluster, chunk.address.volume);
        let view = cluster.observer.load_view()?;
        let volume = view.get_volume(id).context("the volume does not exist")?;
        let names = choose_items(list_holders(&view, volume), cluster.profile.tolerance());
        self.wipe_nodes(&names, Duration::ZERO).await?;
        let lost_range = get_record_range(cluster.profile, chunk.address);
        let check_repair = async || {
            let (lost_files, view) = (cluster.probe_nodes().await?, cluster.observer.load_view()?);
            for volume in view.volumes() {
                for (index, slot) in volume.iter_slots() {
                    let mut damage = volume.get_referenced_damage(slot);
                    if volume.id == id {
                        damage.remove(lost_range.clone());
                    }
                    let is_repaired = slot.is_available(view.topology())
                        && damage.is_empty()
                        && !lost_files.contains(&volume.get_slot_file(index));
                    ensure!(
                        is_repaired,
                        "volume {} is not repaired: {slot:?}",
                        volume.id
                    );
                }
            }
            Ok(())
        };
        Ok(self.wait_until(NoRecovery, check_repair).await?)
    }

    async fn check_loss_report(self, chunk: ChunkRef) -> anyhow::Result<()> {
        // A gateway restores the keys by itself if another chunk has the same hash.
        let lost_keys = Vec::from_iter(
            list_files_with(self.cluster, chunk)
                .into_iter()
                .map(|file| file.key),
        );
        let index = self.cluster.choose_gateway();
        ensure!(
            lost_keys.is_empty() || self.get_status(index).await?.verdict.safety != Safety::Safe,
            "the verdict is safe without {lost_keys:?}"
        );
        let page = self.cluster.call_gateway(index, |gateway| async move {
            Ok(gateway
                .integrity()
                .list_unreadable_files(Default::default())
                .await?)
        });
        let named_keys = Vec::from_iter(page.await?.files.into_iter().map(|file| file.name.key));
        ensure!(
            named_keys == lost_keys,
            "the report names {named_keys:?} instead of {lost_keys:?}"
        );
        Ok(())
    }
}

fn list_files_with(cluster: &Cluster, chunk: ChunkRef) -> Vec<File> {
    (load_keys(cluster).iter())
        .filter(|state| state.manifest.iter_chunks().any(|other| other == chunk))
        .map(|state| File::from_manifest(&state.manifest))
        .collect()
}
