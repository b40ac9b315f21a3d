//! Empties the release queues of the catalog.
//!
//! A chunk's range is first marked as released in the volume table, so that audit and repair skip
//! it, then deallocated on the holders, and only then removed from the queue. Every step is
//! idempotent, so another gateway can repeat them all after a crash.

use std::sync::Arc;

use clast_codec::Profile;
use clast_metadata::{ClusterView, MAX_PAGE_LENGTH, MetadataError};
use clast_planner::{ChunkAddress, RangeSet, Volume, VolumeId};
use clast_protocol::record::get_record_length;
use clast_runtime::cluster::ClusterHandle;
use clast_runtime::history::HistoryGuard;
use futures::future::{join_all, try_join_all};
use prometheus_client::metrics::counter::Counter;

use super::deallocation::{MissedDeallocations, deallocate_ranges};
use super::is_responsible;

/// Bounds the size of a volume's entry, which every gateway holds and every change rewrites.
const MAX_RELEASED_RANGE_COUNT: usize = 16_384;

pub(super) async fn drain_queues(
    cluster: Arc<ClusterHandle>,
    missed: MissedDeallocations,
    history: HistoryGuard,
    released_bytes: Counter,
) -> Result<(), MetadataError> {
    // With metadata from a backup, a client can abort an upload that has been completed since.
    if !history.is_history_consistent() {
        return Ok(());
    }
    let shards = 0..cluster.metadata.raft().get_catalog_shard_count();
    let results =
        join_all(shards.map(|shard| drain_queue(&cluster, &missed, shard, &released_bytes))).await;
    results.into_iter().collect()
}

async fn drain_queue(
    cluster: &ClusterHandle,
    missed: &MissedDeallocations,
    shard: u32,
    released_bytes: &Counter,
) -> Result<(), MetadataError> {
    let metadata = &cluster.metadata;
    let mut has_more = true;
    while has_more && is_responsible(cluster, shard.into()) {
        let mut addresses = metadata
            .list_unreferenced_chunks(shard, MAX_PAGE_LENGTH)
            .await?;
        if addresses.is_empty() {
            break;
        }
        has_more = addresses.len() == MAX_PAGE_LENGTH;
        // This view has every chunk that was committed before it was queued.
        let view = cluster.refresh_view().await?;
        addresses.sort_by_key(|address| address.volume);
        let mut releases = Vec::new();
        for group in addresses.chunk_by(|left, right| left.volume == right.volume) {
            releases.push(release_chunks(
                cluster,
                missed,
                &view,
                group[0].volume,
                group,
            ));
        }
        try_join_all(releases).await?;
        let byte_count = addresses
            .iter()
            .map(|address| u64::from(address.length))
            .sum();
        metadata
            .remove_unreferenced_chunks(shard, addresses)
            .await?;
        released_bytes.inc_by(byte_count);
    }
    Ok(())
}

async fn release_chunks(
    cluster: &ClusterHandle,
    missed: &MissedDeallocations,
    view: &ClusterView,
    id: VolumeId,
    addresses: &[ChunkAddress],
) -> Result<(), MetadataError> {
    let Some(volume) = view.get_volume(id) else {
        return Ok(());
    };
    if has_too_many_released_ranges(volume) {
        tracing::warn!(volume = %id, chunk_count = addresses.len(), "keeping unreferenced chunks, because the volume has {MAX_RELEASED_RANGE_COUNT} released ranges");
        return Ok(());
    }
    if volume.is_unreconciled() {
        tracing::warn!(volume = %id, chunk_count = addresses.len(), "keeping unreferenced chunks, because a recovery could not read all of the volume");
        return Ok(());
    }
    let ranges = find_record_ranges(cluster.profile, volume, addresses);
    (cluster.metadata.release_ranges(volume, ranges.clone())).await?;
    missed.add_holders(id, deallocate_ranges(cluster, id, &ranges).await?);
    Ok(())
}

pub(super) fn has_too_many_released_ranges(volume: &Volume) -> bool {
    volume.released.iter().count() >= MAX_RELEASED_RANGE_COUNT
}

/// Returns the records at `addresses`. An address that its write epoch does not cover is omitted:
/// after a recovery from old metadata, its offset may hold another chunk.
pub(super) fn find_record_ranges<M>(
    profile: Profile,
    volume: &Volume<M>,
    addresses: &[ChunkAddress],
) -> RangeSet {
    let mut ranges = RangeSet::default();
    for address in addresses {
        let end = address.offset + get_record_length(&profile, address.length as usize) as u64;
        let committed = volume.get_committed_range(address.write_epoch);
        if committed.is_some_and(|range| range.start <= address.offset && end <= range.end) {
            ranges.insert(address.offset..end);
        }
    }
    ranges
}

#[cfg(test)]
mod tests {
    use clast_planner::WriteEpoch;

    use super::*;

    #[test]
    fn address_outside_its_write_epoch_is_not_released() {
        let record_length = get_record_length(&Profile::SMALL, 100) as u64;
        let volume = Volume {
            committed_length: 2 * record_length,
            write_epochs: vec![(WriteEpoch(1), 0), (WriteEpoch(3), record_length)],
            ..Volume::new(VolumeId(1), (), Vec::new())
        };
        let addresses = [(1, 0), (1, 1), (2, 1), (3, 2)].map(|(epoch, index)| ChunkAddress {
            volume: volume.id,
            write_epoch: WriteEpoch(epoch),
            offset: index * record_length,
            length: 100,
        });
        let ranges = find_record_ranges(Profile::SMALL, &volume, &addresses);
        assert_eq!(ranges, RangeSet::from(vec![(0, record_length)]));
    }
}
