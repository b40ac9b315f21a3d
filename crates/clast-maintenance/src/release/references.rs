//! Finds the ranges of a volume to which nothing in the catalog refers.
//!
//! A chunk passes from a part to a pending key and then to a manifest. The search follows that
//! order, so it cannot miss a reference that moves meanwhile.

use std::collections::BTreeSet;
use std::mem;
use std::ops::Range;

use clast_metadata::{ChunkRef, FileName, MAX_PAGE_LENGTH, MetadataError, Rejection};
use clast_objects::{MAX_PART_NUMBER, ObjectError, Objects};
use clast_planner::repair::find_rank_deficient_ranges;
use clast_planner::{Membership, RangeSet, SlotState, Volume, VolumeId};
use clast_runtime::cluster::{ClusterHandle, MAX_CONCURRENT_LOOKUP_COUNT};
use clast_stripes::read::get_record_range;
use futures::{StreamExt, TryStreamExt, stream};

use super::drain::find_record_ranges;
use super::expiry::list_open_uploads;

/// Returns those of `ranges` to no part of which a key or an open upload refers.
pub async fn find_unreferenced_ranges(
    cluster: &ClusterHandle,
    volume: VolumeId,
    ranges: RangeSet,
) -> Result<RangeSet, MetadataError> {
    let mut search = ReferenceSearch {
        cluster,
        volume,
        ranges,
        referring_keys: BTreeSet::new(),
        referenced_records: None,
    };
    search.remove_referenced_ranges().await?;
    Ok(search.ranges)
}

/// Returns the parts of `range` that hold no chunk of a key, of its manifest copy or of an open upload.
pub(super) async fn find_unreferenced_records(
    cluster: &ClusterHandle,
    volume: VolumeId,
    range: Range<u64>,
) -> Result<RangeSet, MetadataError> {
    let mut search = ReferenceSearch {
        cluster,
        volume,
        ranges: RangeSet::from_iter(Some(range.clone())),
        referring_keys: BTreeSet::new(),
        referenced_records: Some(Vec::new()),
    };
    search.remove_referenced_ranges().await?;
    for shard in 0..cluster.metadata.raft().get_catalog_shard_count() {
        let mut range = range.clone();
        while !range.is_empty() {
            let copies = list_next_copies(cluster, shard, volume, &mut range).await?;
            search
                .examine_keys(copies.into_iter().map(|(_, name)| name).collect())
                .await?;
        }
    }
    let mut records = search.referenced_records.unwrap_or_default();
    records.sort_unstable_by_key(|record| record.start);
    Ok(search.ranges.difference(&RangeSet::from_iter(records)))
}

/// Returns the marked records of `volume` that reads can find by their hash, and that are not lost
/// for good. After a recovery, a key may depend on one although no manifest has its address.
pub(super) async fn find_marked_replacements(
    cluster: &ClusterHandle,
    volume: &Volume,
) -> Result<RangeSet, MetadataError> {
    let view = cluster.refresh_view().await?;
    let addresses = cluster.metadata.list_replacement_chunks(volume.id).await?;
    let lost_ranges = find_rank_deficient_ranges(cluster.profile, volume, |_, slot| {
        let holder = view.topology().get_node(slot.node);
        slot.state == SlotState::Active
            && holder.is_some_and(|node| node.membership != Membership::Removed)
    });
    let records = find_record_ranges(cluster.profile, volume, &addresses);
    Ok((records.intersection(&volume.unreferenced)).difference(&lost_ranges))
}

/// Returns a page of the manifest copies of `shard` in `range`, and moves the start of `range` beyond it.
async fn list_next_copies(
    cluster: &ClusterHandle,
    shard: u32,
    volume: VolumeId,
    range: &mut Range<u64>,
) -> Result<Vec<(u64, FileName)>, MetadataError> {
    let copies = (cluster.metadata)
        .list_volume_copies(shard, volume, range.clone())
        .await?;
    range.start = copies.last().map_or(range.end, |(offset, _)| offset + 1);
    Ok(copies)
}

/// Stores the manifest copies that the catalog records in `ranges` again. A search ignores those.
pub async fn replace_manifest_copies(
    cluster: &ClusterHandle,
    objects: &Objects,
    volume: VolumeId,
    ranges: &RangeSet,
) -> Result<(), ObjectError> {
    let metadata = &cluster.metadata;
    for shard in 0..metadata.raft().get_catalog_shard_count() {
        for mut range in ranges.iter() {
            while !range.is_empty() {
                let copies = list_next_copies(cluster, shard, volume, &mut range).await?;
                let chunks = copies.chunk_by(|left, right| left.0 == right.0);
                let replacements = Vec::from_iter(chunks.map(|rows| {
                    let names = rows.iter().map(|(_, name)| name.clone()).collect();
                    objects.replace_copy_chunk(shard, names, volume, rows[0].0)
                }));
                stream::iter(replacements)
                    .buffer_unordered(MAX_CONCURRENT_LOOKUP_COUNT)
                    .try_collect::<()>()
                    .await?;
            }
        }
    }
    Ok(())
}

/// The state of one search.
pub(crate) struct ReferenceSearch<'a> {
    pub cluster: &'a ClusterHandle,
    pub volume: VolumeId,
    /// The ranges in no part of which a reference has been found.
    pub ranges: RangeSet,
    /// For each range that has left `ranges`, at most one key that refers to it. These keys are
    /// examined first, so that a repeated search with the same result does not scan the volume.
    pub referring_keys: BTreeSet<FileName>,
    /// If present, it collects all referenced records and manifest copies, and `ranges` is not reduced.
    pub referenced_records: Option<Vec<Range<u64>>>,
}

impl ReferenceSearch<'_> {
    /// Reduces `ranges` to those to which nothing in the catalog refers.
    pub async fn remove_referenced_ranges(&mut self) -> Result<(), MetadataError> {
        let metadata = &self.cluster.metadata;
        let known_keys = Vec::from_iter(mem::take(&mut self.referring_keys));
        self.examine_keys(known_keys).await?;
        if !self.ranges.is_empty() {
            // In an outage this decides nearly every volume, without a pass over all uploads for each.
            let names = metadata.list_volume_files(self.volume, FileName::default());
            self.examine_keys(names.await?).await?;
        }
        if self.ranges.is_empty() {
            return Ok(());
        }
        self.examine_uploads().await?;
        for shard in 0..metadata.raft().get_catalog_shard_count() {
            let names = metadata.list_pending_keys(shard).await?;
            if names.len() == MAX_PAGE_LENGTH {
                // The list is truncated, so a later search must decide.
                self.ranges = RangeSet::default();
                return Ok(());
            }
            self.examine_keys(names).await?;
        }
        let mut cursor = Some(FileName::default());
        while let Some(start_after) = cursor.filter(|_| !self.ranges.is_empty()) {
            let names = metadata.list_volume_files(self.volume, start_after).await?;
            cursor = names.get(MAX_PAGE_LENGTH - 1).cloned();
            self.examine_keys(names).await?;
        }
        Ok(())
    }

    async fn examine_keys(&mut self, names: Vec<FileName>) -> Result<(), MetadataError> {
        let metadata = &self.cluster.metadata;
        let lookups = stream::iter(names).map(|name| metadata.get_key_state(name));
        let mut states = lookups.buffered(MAX_CONCURRENT_LOOKUP_COUNT);
        while !self.ranges.is_empty()
            && let Some(state) = states.try_next().await?
        {
            let Some(state) = state else { continue };
            if self.referenced_records.is_some() {
                self.remove_ranges(state.iter_chunks());
            } else if self.remove_ranges(state.manifest.iter_chunks()) {
                self.referring_keys.insert(state.manifest.get_name());
            }
        }
        Ok(())
    }

    async fn examine_uploads(&mut self) -> Result<(), MetadataError> {
        let metadata = &self.cluster.metadata;
        let view = self.cluster.refresh_view().await?;
        let buckets = Vec::from_iter(
            view.buckets()
                .map(|bucket| list_open_uploads(self.cluster, bucket.name.clone())),
        );
        let mut uploads = stream::iter(buckets).flatten().boxed();
        while let Some(upload) = uploads.try_next().await? {
            let parts = match metadata
                .list_parts(&upload.to_ref(), 0, MAX_PART_NUMBER as usize)
                .await
            {
                Err(MetadataError::Rejected(Rejection::NoSuchUpload)) => continue,
                listing => listing?.parts,
            };
            for part in parts {
                let attachments = part
                    .attachments
                    .iter()
                    .flat_map(|attachment| attachment.chunks.iter());
                // Shared chunks belong to their key, which releases them once it has replaced them.
                let chunks = part.stripes.iter_chunks().filter(|_| !part.shares_chunks);
                self.remove_ranges(chunks.chain(attachments.copied()));
            }
        }
        Ok(())
    }

    /// Removes each range that overlaps one of `chunks`, and returns whether there was any.
    fn remove_ranges(&mut self, chunks: impl Iterator<Item = ChunkRef>) -> bool {
        let records = chunks
            .filter(|chunk| chunk.address.volume == self.volume)
            .map(|chunk| get_record_range(self.cluster.profile, &chunk));
        if let Some(referenced_records) = &mut self.referenced_records {
            referenced_records.extend(records);
            return false;
        }
        let records = RangeSet::from_iter(records);
        let unreferenced = self.ranges.iter().filter(|range| !records.overlaps(range));
        let unreferenced = RangeSet::from_iter(unreferenced);
        mem::replace(&mut self.ranges, unreferenced) != self.ranges
    }
}
