//! Sets `unreferenced` marks, and clears those to which the catalog turns out to refer (I10).
//!
//! A reference can appear when a recovery or a reconciliation restores a key, or when a write is
//! acknowledged between a search and its mark. The search is repeated after each of these.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use clast_codec::Profile;
use clast_metadata::{ClusterView, MetadataError};
use clast_planner::repair::find_unreferenced_holes;
use clast_planner::{RangeSet, Volume, VolumeId};
use clast_runtime::cluster::ClusterHandle;
use clast_runtime::names::format_names;
use tokio::task::coop::consume_budget;
use tokio::time::{Instant, sleep};

use super::is_responsible;
use super::references::find_unreferenced_ranges;
use crate::pacing::get_sweep_pause;

/// Up to this bound, the interval between two searches is the time since the last relevant change.
const MAX_SEARCH_INTERVAL: Duration = Duration::from_hours(24);

/// Marks `ranges` of `volume`.
pub async fn mark_ranges(
    cluster: &ClusterHandle,
    volume: &Volume,
    ranges: RangeSet,
) -> Result<(), MetadataError> {
    let byte_count = ranges.total_length();
    if byte_count > 0 {
        (cluster
            .metadata
            .set_unreferenced_marks(volume, ranges, true))
        .await?;
        tracing::info!(volume = %volume.id, byte_count, "marked ranges as unreferenced");
    }
    Ok(())
}

/// Clears the marks of `volume` to which the catalog refers, and returns the others.
pub(super) async fn verify_marks(
    cluster: &ClusterHandle,
    volume: &Volume,
) -> Result<RangeSet, MetadataError> {
    let confirmed =
        find_unreferenced_ranges(cluster, volume.id, volume.unreferenced.clone()).await?;
    let referenced = volume.unreferenced.difference(&confirmed);
    let byte_count = referenced.total_length();
    if byte_count > 0 {
        (cluster
            .metadata
            .set_unreferenced_marks(volume, referenced, false))
        .await?;
        tracing::warn!(volume = %volume.id, byte_count, "cleared the unreferenced mark of ranges to which a file refers");
    }
    Ok(confirmed)
}

/// Returns the status notice about the marked ranges that may be released, if there are any.
pub fn describe_marked_volumes(profile: Profile, view: &ClusterView) -> Option<String> {
    let min_volume = view.find_min_releasable_volume();
    let volumes = view.volumes().filter(|volume| {
        !volume.unreferenced.is_empty()
            && (volume.id >= min_volume
                // Only the release finds out whether retained or salvaged files can decode these.
                || !(volume.is_unreconciled() || find_unreferenced_holes(profile, volume).is_empty()))
    });
    let ids = format_names(&Vec::from_iter(volumes.map(|volume| volume.id.to_string())))?;
    Some(format!(
        "No file seems to refer to some ranges of these volumes: {ids}. They are kept, and the \
         verdict skips them. `clast volume release-unreferenced ID` frees them permanently, \
         except those from before a recovery that the slot files may be able to decode."
    ))
}

/// When the marks of one volume are verified.
struct Schedule {
    marks: RangeSet,
    change_time: Instant,
    due_time: Instant,
}

/// Verifies the marks of this gateway's volumes, until the gateway shuts down.
pub(super) async fn run_mark_verifier(cluster: Arc<ClusterHandle>) {
    let mut schedules = HashMap::<VolumeId, Schedule>::new();
    let mut previous_unreconciled = Vec::new();
    loop {
        let (view, now) = (cluster.get_view(), Instant::now());
        let (mut marked, mut unreconciled) = (Vec::new(), Vec::new());
        for volume in view.volumes() {
            consume_budget().await;
            marked.extend((!volume.unreferenced.is_empty()).then(|| Arc::clone(volume)));
            unreconciled.extend(
                volume
                    .is_unreconciled()
                    .then_some((volume.id, volume.epoch)),
            );
        }
        if unreconciled != previous_unreconciled {
            schedules.clear();
            previous_unreconciled = unreconciled;
        }
        let mut previous_schedules = std::mem::take(&mut schedules);
        for volume in (marked.iter()).filter(|volume| is_responsible(&cluster, volume.id.0)) {
            let mut schedule = (previous_schedules.remove(&volume.id))
                .filter(|schedule| schedule.marks == volume.unreferenced)
                .unwrap_or_else(|| Schedule {
                    marks: volume.unreferenced.clone(),
                    change_time: now,
                    due_time: now,
                });
            if schedule.due_time <= now {
                match verify_marks(&cluster, volume).await {
                    Ok(_) => {
                        schedule.due_time =
                            now + MAX_SEARCH_INTERVAL.min(now - schedule.change_time)
                    }
                    Err(error) => {
                        tracing::debug!(volume = %volume.id, %error, "verifying marks will be retried")
                    }
                }
            }
            schedules.insert(volume.id, schedule);
        }
        sleep(get_sweep_pause(&view) + now.elapsed()).await;
    }
}
