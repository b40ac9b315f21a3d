//! Marks the stripes that a gateway had committed for its requests in progress when it was killed.
//!
//! Only that process knew them, so their absence from the catalog is all the evidence there is (I10).
//! The search covers the write epochs that the end of its session sealed. It is not stored: if the
//! searching gateway stops too, the stripes stay ordinary data.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use clast_metadata::{ClusterView, MetadataError};
use clast_planner::{GatewaySession, VolumeId, WriteEpoch};
use clast_protocol::record::get_record_length;
use clast_rpc::FormatVersion;
use clast_runtime::cluster::{ClusterHandle, is_assigned};
use tokio::time::{Instant, sleep};

use super::references::find_unreferenced_records;
use super::{POLL_INTERVAL, mark_ranges};

/// Lets the session's last commands be applied, and its queued chunks be released.
const SEARCH_DELAY: Duration = Duration::from_secs(20);

/// An archive volume that `session` has appended to.
#[derive(Clone, Copy)]
struct OwnedEpoch {
    session: GatewaySession,
    volume: VolumeId,
    write_epoch: WriteEpoch,
}

fn iter_owned_epochs(view: &ClusterView) -> impl Iterator<Item = OwnedEpoch> {
    let volumes = view.open_volumes().filter(|volume| !volume.id.is_staging());
    volumes.filter_map(|volume| {
        Some(OwnedEpoch {
            session: volume.owner?,
            volume: volume.id,
            write_epoch: volume.current_write_epoch(),
        })
    })
}

/// Returns whether `session` has its lease, or `None` if its gateway has registered again.
fn find_lease_state(view: &ClusterView, session: GatewaySession) -> Option<bool> {
    let record = view.get_gateway(session.gateway)?;
    (record.session == session).then_some(record.is_live)
}

/// Searches the volumes of this gateway's previous session, which `initial_view` shows if it precedes
/// the registration, and then its share of the volumes of each expired lease.
pub(super) async fn run_orphan_marker(cluster: Arc<ClusterHandle>, initial_view: Arc<ClusterView>) {
    let schedule_search = |epoch| (Instant::now() + SEARCH_DELAY, epoch);
    let mut searches = VecDeque::from_iter(
        iter_owned_epochs(&initial_view)
            .filter(|epoch| epoch.session.gateway == cluster.session.gateway)
            .map(schedule_search),
    );
    let mut previous_view = initial_view;
    loop {
        sleep(POLL_INTERVAL).await;
        let view = cluster.get_view();
        let is_expired = |epoch: &OwnedEpoch| {
            find_lease_state(&view, epoch.session) == Some(false)
                && is_assigned(&cluster, &view, epoch.volume.0)
        };
        searches.extend(
            iter_owned_epochs(&previous_view)
                .filter(is_expired)
                .map(schedule_search),
        );
        previous_view = view;
        if let Some((_, epoch)) = searches.pop_front_if(|(due_time, _)| *due_time <= Instant::now())
            && let Err(error) = mark_orphans(&cluster, epoch).await
        {
            tracing::debug!(volume = %epoch.volume, %error, "the search for unreferenced stripes will be retried");
            searches.push_back(schedule_search(epoch));
        }
    }
}

async fn mark_orphans(cluster: &ClusterHandle, epoch: OwnedEpoch) -> Result<(), MetadataError> {
    let view = cluster.refresh_view().await?;
    // A revived session still knows its chunks, and an unreconciled volume may restore keys.
    if find_lease_state(&view, epoch.session) == Some(true)
        || cluster.rpc.get_active_format() < FormatVersion::UNREFERENCED_MARKS
        || view.volumes().any(|volume| volume.is_unreconciled())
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
    Ok(())
}
