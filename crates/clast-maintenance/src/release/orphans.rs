//! Marks the stripes that a gateway had committed for its requests in progress when it was killed.
//!
//! Only that process knew them, so their absence from the catalog is all the evidence there is (I10).
//! The search covers the write epochs that its session had not settled. For an epoch that was opened
//! before format 17, only the view shows the owner, and only until the volume is sealed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use clast_metadata::{ClusterView, MetadataError, OwnedEpoch};
use clast_planner::GatewaySession;
use clast_protocol::record::get_record_length;
use clast_runtime::cluster::{ClusterHandle, is_assigned};
use clast_stripes::pending::AbandonedChunks;
use tokio::time::{Instant, sleep};

use super::references::find_unreferenced_records;
use super::{POLL_INTERVAL, mark_ranges};

/// Lets the session's last commands be applied, and its queued chunks be released.
const SEARCH_DELAY: Duration = Duration::from_secs(20);

/// How often the unsettled epochs are listed.
const LISTING_INTERVAL: Duration = Duration::from_secs(10);

fn iter_owned_epochs(view: &ClusterView) -> impl Iterator<Item = OwnedEpoch> {
    view.open_volumes()
        .filter_map(|volume| OwnedEpoch::from_volume(volume))
}

/// Returns whether `session` has its lease, or `None` if its gateway has registered again.
fn find_lease_state(view: &ClusterView, session: GatewaySession) -> Option<bool> {
    let record = view.get_gateway(session.gateway)?;
    (record.session == session).then_some(record.is_live)
}

/// Settles this gateway's epochs, and searches its share of those of ended sessions. `initial_view` shows
/// the open volumes of its previous session if it precedes the registration.
pub(super) async fn run_orphan_marker(
    cluster: Arc<ClusterHandle>,
    initial_view: Arc<ClusterView>,
    chunks: AbandonedChunks,
) {
    let mut due_times = BTreeMap::new();
    let mut ended_epochs = Vec::from_iter(
        iter_owned_epochs(&initial_view)
            .filter(|epoch| epoch.session.gateway == cluster.session.gateway),
    );
    let (mut previous_view, mut listing_time) = (initial_view, Instant::now());
    let mut idle_epochs = Vec::new();
    loop {
        let view = cluster.get_view();
        let is_own_share = |epoch: &OwnedEpoch| is_assigned(&cluster, &view, epoch.volume.0);
        let is_expired = |epoch: &OwnedEpoch| find_lease_state(&view, epoch.session) == Some(false);
        ended_epochs.extend(
            iter_owned_epochs(&previous_view)
                .filter(is_expired)
                .filter(is_own_share),
        );
        if listing_time <= Instant::now() {
            let epochs = cluster
                .metadata
                .list_unsettled_epochs()
                .await
                .unwrap_or_default();
            idle_epochs = settle_own_epochs(&cluster, &chunks, &epochs, &idle_epochs).await;
            let has_ended =
                |epoch: &OwnedEpoch| find_lease_state(&view, epoch.session) != Some(true);
            ended_epochs.extend(epochs.into_iter().filter(has_ended).filter(is_own_share));
            listing_time = Instant::now() + LISTING_INTERVAL;
        }
        for epoch in ended_epochs.drain(..) {
            due_times
                .entry(epoch)
                .or_insert_with(|| Instant::now() + SEARCH_DELAY);
        }
        previous_view = view;
        if let Some((&epoch, &due_time)) = due_times.iter().min_by_key(|(_, time)| **time)
            && due_time <= Instant::now()
        {
            due_times.remove(&epoch);
            if let Err(error) = mark_orphans(&cluster, epoch).await {
                tracing::debug!(volume = %epoch.volume, %error, "the search for unreferenced stripes will be retried");
                ended_epochs.push(epoch);
            }
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns those of this session's `epochs` that are sealed and have no pending chunk. It settles the ones
/// that were so at the previous listing too, because commits and catalog commands may have been in flight.
async fn settle_own_epochs(
    cluster: &ClusterHandle,
    chunks: &AbandonedChunks,
    epochs: &[OwnedEpoch],
    previous_idle_epochs: &[OwnedEpoch],
) -> Vec<OwnedEpoch> {
    let view = cluster.get_view();
    let is_idle = |epoch: &OwnedEpoch| {
        let is_sealed = view.get_volume(epoch.volume).is_some_and(|volume| {
            volume.current_write_epoch() >= epoch.write_epoch
                && OwnedEpoch::from_volume(volume) != Some(*epoch)
        });
        epoch.session == cluster.session
            && is_sealed
            && !chunks.has_chunks(epoch.volume, epoch.write_epoch)
    };
    let idle_epochs = Vec::from_iter(epochs.iter().copied().filter(is_idle));
    let mut settled_epochs = idle_epochs.clone();
    settled_epochs.retain(|epoch| previous_idle_epochs.contains(epoch));
    if let Err(error) = cluster.metadata.settle_epochs(settled_epochs).await {
        tracing::debug!(%error, "settling write epochs will be retried");
    }
    idle_epochs
}

async fn mark_orphans(cluster: &ClusterHandle, epoch: OwnedEpoch) -> Result<(), MetadataError> {
    let view = cluster.refresh_view().await?;
    // A revived session still knows its chunks, and an unreconciled volume may restore keys.
    if find_lease_state(&view, epoch.session) == Some(true)
        || view.volumes().any(|volume| volume.is_awaiting_files())
    {
        return Ok(());
    }
    if let Some(volume) = view.get_volume(epoch.volume)
        && let Some(range) = volume.get_committed_range(epoch.write_epoch)
    {
        let unreferenced = find_unreferenced_records(cluster, volume.id, range).await?;
        let unreferenced = unreferenced.difference(&volume.released);
        // Shorter ranges, such as replaced manifest copies, are not worth an operator's attention.
        let min_length = get_record_length(&cluster.profile, cluster.profile.chunk_size()) as u64;
        let ranges = unreferenced
            .iter()
            .filter(|range| range.end - range.start >= min_length)
            .collect();
        mark_ranges(cluster, volume, ranges).await?;
    }
    cluster.metadata.settle_epochs(vec![epoch]).await
}
