//! Releases the undecodable ranges to which nothing refers, which makes their volumes healthy again.
//!
//! A request that is still writing may have chunks in such a range. It checks them before its
//! acknowledgement, and the release is rejected if that check may have passed since the search.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Instant;

use clast_codec::Profile;
use clast_metadata::{ClusterView, FileName};
use clast_planner::repair::{
    RepairSchedule, find_rank_deficient_ranges, find_undecodable_ranges, is_usable,
};
use clast_planner::{RangeSet, Timestamp, Volume, VolumeId};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::task::coop::consume_budget;

use super::references::ReferenceSearch;
use super::sweep::get_sweep_pause;
use super::{build_schedule, is_assigned, may_omit_ranges};
use crate::context::Context;
use crate::integrity::MAX_CONCURRENT_LOOKUP_COUNT;
use crate::object::{ObjectError, Objects};
use crate::release::deallocate_ranges;

/// Starts the task, which stops at shutdown.
pub(crate) fn spawn_range_releaser(context: &Arc<Context>, objects: Objects) {
    let releaser = RangeReleaser {
        context: Arc::clone(context),
        objects,
    };
    context.spawn(releaser.run_passes());
}

/// Returns the part of the undecodable `ranges` to which no file refers, after storing the manifest
/// copies that the catalog records there again.
pub(crate) async fn prepare_release(
    context: &Context,
    objects: &Objects,
    volume: VolumeId,
    ranges: RangeSet,
) -> Result<RangeSet, ObjectError> {
    let mut search = ReferenceSearch {
        context,
        volume,
        ranges,
        referring_keys: BTreeSet::new(),
    };
    search.remove_referenced_ranges().await?;
    replace_manifest_copies(context, objects, volume, &search.ranges).await?;
    Ok(search.ranges)
}

async fn replace_manifest_copies(
    context: &Context,
    objects: &Objects,
    volume: VolumeId,
    ranges: &RangeSet,
) -> Result<(), ObjectError> {
    let metadata = &context.metadata;
    for shard in 0..metadata.raft().get_catalog_shard_count() {
        for mut range in ranges.iter() {
            while !range.is_empty() {
                let copies = metadata
                    .list_volume_copies(shard, volume, range.clone())
                    .await?;
                range.start = copies.last().map_or(range.end, |(offset, _)| offset + 1);
                let replace_copy =
                    |(offset, name)| objects.replace_manifest_copy(name, volume, offset);
                stream::iter(copies)
                    .map(Ok)
                    .try_for_each_concurrent(MAX_CONCURRENT_LOOKUP_COUNT, replace_copy)
                    .await?;
            }
        }
    }
    Ok(())
}

/// Returns whether an unreconciled volume has an undecodable range. The catalog then lacks the keys
/// whose manifest copies are there, and their chunks can be in any volume.
async fn may_lack_keys(profile: Profile, view: &ClusterView) -> bool {
    for volume in view.volumes() {
        consume_budget().await;
        if volume.is_unreconciled()
            && !find_undecodable_ranges(profile, view.topology(), volume).is_empty()
        {
            return true;
        }
    }
    false
}

struct RangeReleaser {
    context: Arc<Context>,
    objects: Objects,
}

impl RangeReleaser {
    async fn run_passes(self) {
        let context = &self.context;
        let mut referring_keys = HashMap::new();
        loop {
            let (view, start_time) = (context.cluster.get_view(), Instant::now());
            let schedule = build_schedule(context, &view);
            let may_release = !may_lack_keys(context.profile, &view).await;
            let mut previous_keys = std::mem::take(&mut referring_keys);
            for volume in view.volumes() {
                consume_budget().await;
                let ranges = self.find_candidate_ranges(&view, &schedule, volume);
                if ranges.is_empty() {
                    continue;
                }
                let keys = previous_keys.remove(&volume.id).unwrap_or_default();
                match self
                    .release_unreferenced_ranges(&view, volume, ranges, keys, may_release)
                    .await
                {
                    Ok(keys) => drop(referring_keys.insert(volume.id, keys)),
                    Err(error) => {
                        tracing::debug!(volume = %volume.id, %error, "undecodable ranges will be examined again")
                    }
                }
            }
            tokio::time::sleep(get_sweep_pause(&view) + start_time.elapsed()).await;
        }
    }

    /// Returns the ranges that are undecodable even with the holders whose repair is not yet due.
    fn find_candidate_ranges(
        &self,
        view: &ClusterView,
        schedule: &RepairSchedule<'_>,
        volume: &Volume,
    ) -> RangeSet {
        let context = &self.context;
        if !volume.is_healthy(view.topology())
            && !volume.is_unreconciled()
            && may_omit_ranges(context)
            && is_assigned(context, view, volume.id.0)
            && let Some(assessment) = schedule.assess_volume(volume)
        {
            let due_slots = assessment.get_due_slots(Timestamp::now());
            return find_rank_deficient_ranges(context.profile, volume, |index, slot| {
                is_usable(view.topology(), slot) || !due_slots.contains(&index)
            });
        }
        RangeSet::default()
    }

    /// Returns the `referring_keys` for the next pass.
    async fn release_unreferenced_ranges(
        &self,
        view: &ClusterView,
        volume: &Volume,
        undecodable: RangeSet,
        referring_keys: BTreeSet<FileName>,
        may_release: bool,
    ) -> Result<BTreeSet<FileName>, ObjectError> {
        let mut search = ReferenceSearch {
            context: &self.context,
            volume: volume.id,
            ranges: undecodable.clone(),
            referring_keys,
        };
        search.remove_referenced_ranges().await?;
        // An outage makes whole volumes undecodable, and their copies return with their holders.
        // Releasing only some of the ranges would not let the repair continue.
        let awaits_holders = !volume.has_all_slots(view.topology()) && search.ranges != undecodable;
        if !awaits_holders {
            replace_manifest_copies(&self.context, &self.objects, volume.id, &undecodable).await?;
        }
        if may_release && !awaits_holders && !search.ranges.is_empty() {
            let (metadata, byte_count) = (&self.context.metadata, search.ranges.total_length());
            metadata
                .release_undecodable_ranges(view.topology(), volume, search.ranges.clone())
                .await?;
            deallocate_ranges(&self.context, volume.id, &search.ranges).await?;
            tracing::warn!(volume = %volume.id, byte_count, "released undecodable ranges to which no file refers");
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
        let metadata = &self.context.metadata;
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
