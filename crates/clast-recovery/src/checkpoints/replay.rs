//! Restores the manifest copies in checkpoints, in place of a scan of their records.

use std::collections::BTreeMap;

use clast_metadata::{ClusterView, MetadataError, StripeList};
use clast_objects::ManifestCopy;
use clast_planner::repair::find_all_undecodable_ranges;
use clast_planner::{RangeSet, VolumeId};
use clast_raft::GroupId;
use clast_runtime::admission::INTERNAL_ACCESS_KEY;
use clast_runtime::compute::run_job;
use clast_stripes::read::Reader;
use futures::{StreamExt, TryStreamExt, stream};

use super::{Checkpoint, CheckpointedCopy, decode_section};
use crate::catalog::Rebuild;
use crate::retry_request;

/// The checkpoints that are read while an earlier one is restored.
const MAX_CONCURRENT_READ_COUNT: usize = 8;
/// Enough commands for large Raft batches, on a link between sites.
const MAX_CONCURRENT_KEY_COUNT: usize = 1024;

/// Ranges of records, by volume.
type Coverage = BTreeMap<VolumeId, RangeSet>;

impl Rebuild<'_> {
    /// Restores the copies of the closed shards from every usable checkpoint, and returns the ranges that
    /// need no scan. The `cluster` group must be open.
    pub(crate) async fn replay_checkpoints(&self) -> Result<Coverage, MetadataError> {
        let cluster = self.cluster;
        let entries = retry_request(|| cluster.metadata.list_checkpoints()).await?;
        let view = &retry_request(|| cluster.refresh_view()).await?;
        let shard_count = cluster.metadata.raft().get_catalog_shard_count();
        let shards = (0..shard_count).filter(|&id| self.epochs.contains_key(&GroupId::Catalog(id)));
        let indices = &Vec::from_iter(shards.chain([shard_count]));
        let mut covered = Coverage::new();
        let copies = stream::iter(entries)
            .map(|entry| async move {
                let checkpoint = Checkpoint::verify_entry(&cluster.keys.manifest_mac, &entry)
                    .filter(|checkpoint| {
                        checkpoint.section_ends.len() == shard_count as usize + 1
                    })?;
                // This stream is not polled while the commands of a checkpoint wait, and reads have timeouts.
                let read = read_sections(self.reader.clone(), checkpoint, indices.clone());
                let (checkpoint, copies) = tokio::spawn(read).await.ok()??;
                Some((self.find_usable_ranges(view, &checkpoint), copies))
            })
            .buffer_unordered(MAX_CONCURRENT_READ_COUNT)
            .flat_map(|content| {
                let mut report = self.report.lock();
                report.used_checkpoint_count += u64::from(content.is_some());
                report.unusable_checkpoint_count += u64::from(content.is_none());
                let (usable, mut copies) = content.unwrap_or_default();
                copies.retain(|copy| {
                    let address = copy.chunk.address;
                    (usable.get(&address.volume))
                        .is_some_and(|ranges| ranges.contains(address.offset))
                });
                for (id, ranges) in usable {
                    covered.entry(id).or_default().extend(ranges.iter());
                }
                stream::iter(copies.into_iter().map(Ok))
            });
        copies
            .try_for_each_concurrent(MAX_CONCURRENT_KEY_COUNT, |copy| {
                let manifest_copy = ManifestCopy {
                    manifest: copy.manifest,
                    exclusion: copy.exclusion,
                    segment_count: 1,
                    is_shared: copy.is_shared,
                };
                self.restore_key(manifest_copy, copy.chunk, copy.directory)
            })
            .await?;
        Ok(covered)
    }

    /// Returns the ranges of `checkpoint` that `view` shows as ordinary ones. The scan decides about
    /// the others, so it reports their losses, and no key records a copy that is gone.
    fn find_usable_ranges(&self, view: &ClusterView, checkpoint: &Checkpoint) -> Coverage {
        let mut usable = Coverage::new();
        for records in &checkpoint.records {
            let volume = view.get_volume(records.volume);
            let Some(volume) = volume.filter(|volume| !volume.is_unreconciled()) else {
                continue;
            };
            let undecodable =
                find_all_undecodable_ranges(self.cluster.profile, view.topology(), volume);
            let ranges = (records.find_committed_ranges(volume))
                .difference(&volume.released)
                .difference(&volume.unreferenced)
                .difference(&undecodable);
            usable.entry(volume.id).or_default().extend(ranges.iter());
        }
        usable
    }
}

/// Returns `checkpoint` and the copies in its sections `indices`, unless one of them is unreadable.
async fn read_sections(
    reader: Reader,
    checkpoint: Checkpoint,
    indices: Vec<u32>,
) -> Option<(Checkpoint, Vec<CheckpointedCopy>)> {
    let stripes = StripeList::from_plain_chunks(checkpoint.chunks.iter().copied());
    let mut copies = Vec::new();
    for index in indices {
        let range = checkpoint.get_section_range(index as usize);
        if !range.is_empty() {
            let read = reader.read_bytes(stripes.clone(), range, INTERNAL_ACCESS_KEY);
            let section = read.await.ok()?;
            copies.extend(run_job(move || decode_section(&section)).await?);
        }
    }
    Some((checkpoint, copies))
}
