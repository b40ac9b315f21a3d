//! Has the holders of a volume free its released ranges, and repeats that for those that missed it.
//!
//! The list of those is only in memory. A node also catches up from the volume table, daily and when it starts.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use clast_metadata::MetadataError;
use clast_planner::{NodeId, RangeSet, SlotState, VolumeId};
use clast_protocol::{Deallocate, SlotError};
use clast_rpc::{CallError, Payload};
use clast_runtime::cluster::{ClusterHandle, get_peer};
use futures::future::join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_RETRIES: usize = 16;

/// The holders that have missed a request for a volume. Clones share them.
#[derive(Clone, Default)]
pub(super) struct MissedDeallocations(Arc<Mutex<BTreeSet<(VolumeId, NodeId)>>>);

impl MissedDeallocations {
    pub(super) fn add_holders(&self, id: VolumeId, holders: impl IntoIterator<Item = NodeId>) {
        (self.0.lock()).extend(holders.into_iter().map(|holder| (id, holder)));
    }

    pub(super) async fn run_retries(self, cluster: Arc<ClusterHandle>) {
        let retry_holder = async |(id, holder)| {
            self.add_holders(id, deallocate_slot(&cluster, id, holder, None).await.err());
        };
        loop {
            tokio::time::sleep(RETRY_INTERVAL).await;
            let holders = stream::iter(std::mem::take(&mut *self.0.lock()));
            (holders.for_each_concurrent(MAX_CONCURRENT_RETRIES, &retry_holder)).await;
        }
    }
}

/// Asks each holder of volume `id` once to free the released `ranges`, and returns those that missed it.
pub(super) async fn deallocate_ranges(
    cluster: &ClusterHandle,
    id: VolumeId,
    ranges: &RangeSet,
) -> Result<Vec<NodeId>, MetadataError> {
    let view = cluster.refresh_view().await?;
    let slots = view
        .get_volume(id)
        .into_iter()
        .flat_map(|volume| &volume.slots);
    let calls =
        Vec::from_iter(slots.map(|slot| deallocate_slot(cluster, id, slot.node, Some(ranges))));
    Ok(join_all(calls)
        .await
        .into_iter()
        .filter_map(Result::err)
        .collect())
}

/// Asks `holder` to free the released ranges of volume `id` that overlap `selected`, or else all.
/// Returns `holder` as the error if a later request may succeed.
pub(crate) async fn deallocate_slot(
    cluster: &ClusterHandle,
    id: VolumeId,
    holder: NodeId,
    selected: Option<&RangeSet>,
) -> Result<(), NodeId> {
    let view = cluster.get_view();
    let Some(volume) = (view.get_volume(id)).filter(|volume| !volume.released.is_empty()) else {
        return Ok(());
    };
    let Some((index, slot)) = volume.iter_slots().find(|(_, slot)| slot.node == holder) else {
        return Ok(());
    };
    let node = (view.topology().get_node(holder)).filter(|node| node.is_up());
    let node = node.ok_or(holder)?;
    // Whole released ranges also free the disk blocks that straddle two records.
    let ranges = (volume.released.iter())
        .filter(|range| selected.is_none_or(|selected| selected.overlaps(range)));
    let request = Deallocate {
        slot_file: volume.get_slot_file(index),
        write_epoch: volume.current_write_epoch(),
        ranges: RangeSet::from_iter(ranges),
        history: cluster.get_history(),
    };
    let peer = get_peer(node);
    let call = (cluster.rpc).call(&peer, &request, Payload::empty(), REQUEST_TIMEOUT);
    match call.await {
        Err(error @ CallError::Remote(SlotError::Disk { .. })) => {
            tracing::warn!(node = node.name, %error, "cannot deallocate released ranges");
            Ok(())
        }
        // A repair replaces a lost slot.
        Err(_) if slot.state == SlotState::Active => Err(holder),
        _ => Ok(()),
    }
}
