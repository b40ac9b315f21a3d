//! Marks the undecodable ranges to which nothing refers, so that the verdict skips them.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Instant;

use clast_metadata::{ClusterView, FileName};
use clast_objects::{ObjectError, Objects};
use clast_planner::repair::{RepairDelays, RepairSchedule, find_rank_deficient_ranges, is_usable};
use clast_planner::{RangeSet, Timestamp, Volume, VolumeId};
use clast_runtime::cluster::ClusterHandle;
use clast_runtime::worker::Worker;
use tokio::task::coop::consume_budget;

use super::{is_assigned, may_omit_ranges};
use crate::pacing::get_sweep_pause;
use crate::release::{ReferenceSearch, mark_ranges, replace_manifest_copies};

/// Returns the worker that marks undecodable ranges.
pub fn create_range_examiner(
    cluster: &Arc<ClusterHandle>,
    delays: RepairDelays,
    objects: Objects,
) -> Worker {
    let examiner = RangeExaminer {
        cluster: Arc::clone(cluster),
        delays,
        objects,
    };
    Worker::new(examiner.run_passes())
}

struct RangeExaminer {
    cluster: Arc<ClusterHandle>,
    delays: RepairDelays,
    objects: Objects,
}

impl RangeExaminer {
    async fn run_passes(self) {
        let cluster = &self.cluster;
        let mut referring_keys = HashMap::new();
        loop {
            let (view, start_time) = (cluster.get_view(), Instant::now());
            let schedule = RepairSchedule::new(cluster.profile, self.delays, view.topology());
            let mut previous_keys = std::mem::take(&mut referring_keys);
            for volume in view.volumes() {
                consume_budget().await;
                let ranges = self.find_candidate_ranges(&view, &schedule, volume);
                // What lies between acknowledged losses is examined apart, so that it awaits no holder.
                let acknowledged = view.get_acknowledged_loss(volume.id).ranges;
                let parts = [
                    ranges.difference(&acknowledged),
                    ranges.intersection(&acknowledged),
                ];
                for (part_index, ranges) in parts.into_iter().enumerate() {
                    if ranges.is_empty() {
                        continue;
                    }
                    let search_id = (volume.id, part_index);
                    let keys = previous_keys.remove(&search_id).unwrap_or_default();
                    match self.examine_ranges(&view, volume, ranges, keys).await {
                        Ok(keys) => drop(referring_keys.insert(search_id, keys)),
                        Err(error) => {
                            tracing::debug!(volume = %volume.id, %error, "undecodable ranges will be examined again")
                        }
                    }
                }
            }
            tokio::time::sleep(get_sweep_pause(&view) + start_time.elapsed()).await;
        }
    }

    /// Returns the unmarked ranges that are undecodable even with the holders whose repair is not yet due.
    fn find_candidate_ranges(
        &self,
        view: &ClusterView,
        schedule: &RepairSchedule<'_>,
        volume: &Volume,
    ) -> RangeSet {
        let cluster = &self.cluster;
        if !volume.is_healthy(view.topology())
            && !volume.is_awaiting_files()
            && may_omit_ranges(cluster)
            && is_assigned(cluster, view, volume.id.0)
            && let Some(assessment) = schedule.assess_volume(volume)
        {
            let due_slots = assessment.get_due_slots(Timestamp::now());
            return find_rank_deficient_ranges(cluster.profile, volume, |index, slot| {
                is_usable(view.topology(), slot) || !due_slots.contains(&index)
            })
            .difference(&volume.unreferenced);
        }
        RangeSet::default()
    }

    /// Returns the `referring_keys` for the next pass.
    async fn examine_ranges(
        &self,
        view: &ClusterView,
        volume: &Volume,
        undecodable: RangeSet,
        referring_keys: BTreeSet<FileName>,
    ) -> Result<BTreeSet<FileName>, ObjectError> {
        let mut search = ReferenceSearch {
            cluster: &self.cluster,
            volume: volume.id,
            ranges: undecodable.clone(),
            referring_keys,
            referenced_records: None,
        };
        search.remove_referenced_ranges().await?;
        // An outage makes whole volumes undecodable, and their copies return with their holders.
        let awaits_holders = !volume.has_all_slots(view.topology()) && search.ranges != undecodable;
        if !awaits_holders {
            replace_manifest_copies(&self.cluster, &self.objects, volume.id, &undecodable).await?;
            mark_ranges(&self.cluster, volume, search.ranges).await?;
        }
        for name in &search.referring_keys {
            if let Err(error) = self
                .restore_shared_chunks(name, volume.id, &undecodable)
                .await
            {
                tracing::debug!(name.bucket, name.key, %error, "restoring a key will be retried");
            }
        }
        Ok(search.referring_keys)
    }

    /// Restores the key `name` if all its chunks in `ranges` have been uploaded again under another
    /// key, as those of a server-side copy are.
    async fn restore_shared_chunks(
        &self,
        name: &FileName,
        volume: VolumeId,
        ranges: &RangeSet,
    ) -> Result<(), ObjectError> {
        let metadata = &self.cluster.metadata;
        let Some(manifest) = metadata.get_latest_manifest(name.clone()).await? else {
            return Ok(());
        };
        let mut chunks = Vec::from_iter(manifest.iter_chunks());
        chunks.retain(|chunk| {
            chunk.address.volume == volume && ranges.contains(chunk.address.offset)
        });
        for chunk in chunks {
            let replacements = metadata.find_replacement_chunks(chunk.hash).await?;
            if replacements.iter().all(|&address| address == chunk.address) {
                return Ok(());
            }
        }
        self.objects.restore_key(name).await
    }
}
