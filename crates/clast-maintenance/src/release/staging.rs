//! Deletes the staging volumes that no open upload uses, and trims those that stay in use.
//!
//! Both steps follow a fence, after which the references to a volume only decrease. They depend on no
//! report from a writer, so they also free what a killed gateway has staged. The delays only avoid
//! needless work and retries.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clast_metadata::{ClusterView, MetadataError};
use clast_planner::{RangeSet, Volume, VolumeId};
use clast_runtime::cluster::ClusterHandle;
use prometheus_client::metrics::counter::Counter;

use super::deallocation::{MissedDeallocations, deallocate_ranges};
use super::drain::{find_record_ranges, has_too_many_released_ranges};
use super::is_responsible;

const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Leaves time to free the parts of a closed upload within 90 s.
const MAX_CHECK_INTERVAL: Duration = Duration::from_mins(1);
/// Between those bounds, the interval is the time since the seal divided by this.
const CHECK_INTERVAL_DIVISOR: u32 = 8;
/// The time after the seal in which the volume's last parts reach the catalog.
const FENCE_DELAY: Duration = Duration::from_secs(3);
/// Most uploads close within this time after the seal, and a deletion costs less than a trim.
const TRIM_DELAY: Duration = Duration::from_secs(15);
/// A writer seals its volume long before this, unless it does not know that it owns it.
const MAX_OPEN_DURATION: Duration = Duration::from_mins(3);

/// When one staging volume is examined.
struct Schedule {
    is_sealed: bool,
    /// When this gateway first saw the current value of `is_sealed`.
    observed_at: Instant,
    check_time: Instant,
}

impl Schedule {
    fn new(is_sealed: bool, now: Instant) -> Self {
        let delay = if is_sealed {
            FENCE_DELAY
        } else {
            MAX_OPEN_DURATION
        };
        Self {
            is_sealed,
            observed_at: now,
            check_time: now + delay,
        }
    }
}

/// Frees the space of all staging volumes, while this gateway is responsible for that.
pub(super) struct StagingCollector {
    cluster: Arc<ClusterHandle>,
    missed: MissedDeallocations,
    schedules: BTreeMap<VolumeId, Schedule>,
    deleted_count: Counter,
}

impl StagingCollector {
    pub(super) fn new(
        cluster: Arc<ClusterHandle>,
        missed: MissedDeallocations,
        deleted_count: Counter,
    ) -> Self {
        Self {
            cluster,
            missed,
            schedules: BTreeMap::new(),
            deleted_count,
        }
    }

    pub(super) async fn run_passes(mut self) {
        loop {
            tokio::time::sleep(MIN_CHECK_INTERVAL).await;
            let view = self.cluster.get_view();
            self.update_schedules(&view);
            if is_responsible(&self.cluster, VolumeId::STAGING_BASE.0)
                && let Err(error) = self.collect_due_volumes(&view).await
            {
                tracing::debug!(%error, "collecting staging volumes will be retried");
            }
        }
    }

    fn update_schedules(&mut self, view: &ClusterView) {
        let mut previous = std::mem::take(&mut self.schedules);
        for volume in view.staging_volumes() {
            let is_sealed = volume.owner.is_none();
            let schedule = (previous.remove(&volume.id))
                .filter(|schedule| schedule.is_sealed == is_sealed)
                .unwrap_or_else(|| Schedule::new(is_sealed, Instant::now()));
            self.schedules.insert(volume.id, schedule);
        }
    }

    async fn collect_due_volumes(&mut self, view: &ClusterView) -> Result<(), MetadataError> {
        let (metadata, now) = (&self.cluster.metadata, Instant::now());
        let mut due_ids = Vec::new();
        for volume in view.staging_volumes() {
            let schedule = &self.schedules[&volume.id];
            if schedule.check_time > now {
                continue;
            }
            if schedule.is_sealed {
                due_ids.push(volume.id);
            } else {
                (metadata.seal_volume(volume.id, volume.current_write_epoch())).await?;
            }
        }
        if due_ids.is_empty() {
            return Ok(());
        }
        let used_ids = metadata.find_used_staging_volumes(due_ids.clone()).await?;
        let is_ready = |id: &VolumeId| {
            !used_ids.contains(id) || now - self.schedules[id].observed_at >= TRIM_DELAY
        };
        let ready_ids = Vec::from_iter(due_ids.iter().copied().filter(is_ready));
        if !ready_ids.is_empty() {
            self.free_volumes(view, ready_ids).await?;
        }
        for schedule in (self.schedules.values_mut()).filter(|schedule| schedule.check_time <= now)
        {
            let interval = (now - schedule.observed_at) / CHECK_INTERVAL_DIVISOR;
            schedule.check_time = now + interval.min(MAX_CHECK_INTERVAL);
        }
        Ok(())
    }

    /// Deletes or trims each of the sealed volumes `ids`.
    async fn free_volumes(
        &self,
        view: &ClusterView,
        mut ids: Vec<VolumeId>,
    ) -> Result<(), MetadataError> {
        let metadata = &self.cluster.metadata;
        let fence = build_fence(self.schedules.keys().copied(), &ids);
        metadata.fence_staging_volumes(&fence).await?;
        let used_ids = metadata.find_used_staging_volumes(ids.clone()).await?;
        ids.retain(|id| !used_ids.contains(id));
        if !ids.is_empty() {
            let deleted_count = ids.len() as u64;
            metadata.delete_staging_volumes(ids).await?;
            self.deleted_count.inc_by(deleted_count);
        }
        for volume in used_ids.into_iter().filter_map(|id| view.get_volume(id)) {
            self.trim_volume(volume).await?;
        }
        Ok(())
    }

    /// Releases what no part uses of the fenced `volume`. That includes an uncommitted tail which a
    /// recovery has restored from too few files, and which would fail every repair from salvaged files.
    async fn trim_volume(&self, volume: &Volume) -> Result<(), MetadataError> {
        let cluster = &self.cluster;
        let addresses = cluster.metadata.list_staged_chunks(volume.id).await?;
        let stored = RangeSet::from_iter(volume.released.find_gaps(0..volume.committed_length));
        let unused = stored.difference(&find_record_ranges(cluster.profile, volume, &addresses));
        if unused.is_empty() || has_too_many_released_ranges(volume) {
            return Ok(());
        }
        (cluster.metadata.release_ranges(volume, unused.clone())).await?;
        tracing::debug!(volume = %volume.id, ?unused, "trimmed a staging volume");
        let holders = deallocate_ranges(cluster, volume.id, &unused).await?;
        self.missed.add_holders(volume.id, holders);
        Ok(())
    }
}

/// Returns the IDs to fence for `selected_ids`. They include all lower IDs that are not among
/// `existing_ids`, so a shard's fence has at most one range for each existing volume.
fn build_fence(
    existing_ids: impl Iterator<Item = VolumeId>,
    selected_ids: &[VolumeId],
) -> RangeSet {
    let end = selected_ids.iter().map(|id| id.0 + 1).max();
    let mut fence = RangeSet::from_iter(end.map(|end| 0..end));
    for id in existing_ids.filter(|id| !selected_ids.contains(id)) {
        fence.remove(id.0..id.0 + 1);
    }
    fence
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fence_covers_deleted_volumes_but_no_other_existing_or_future_one() {
        let existing_ids = [3, 5, 8, 9].map(VolumeId).into_iter();
        let fence = build_fence(existing_ids, &[3, 8].map(VolumeId));
        assert_eq!(fence, RangeSet::from(vec![(0, 5), (6, 9)]));
    }
}
