//! Finds the ranges of a volume to which nothing in the catalog refers.
//!
//! A chunk passes from a part to a pending key and then to a manifest. The search follows that
//! order, so it cannot miss a reference that moves meanwhile.

use std::collections::BTreeSet;
use std::mem;

use clast_metadata::{ChunkRef, FileName, MAX_PAGE_LENGTH, MetadataError, Rejection};
use clast_planner::{RangeSet, VolumeId};
use futures::{StreamExt, TryStreamExt, stream};

use crate::context::Context;
use crate::integrity::MAX_CONCURRENT_LOOKUP_COUNT;
use crate::object::MAX_PART_NUMBER;
use crate::release::list_open_uploads;

/// The state of one search.
pub(super) struct ReferenceSearch<'a> {
    pub context: &'a Context,
    pub volume: VolumeId,
    /// The ranges in no part of which a reference has been found.
    pub ranges: RangeSet,
    /// For each range that has left `ranges`, at most one key that refers to it. These keys are
    /// examined first, so that a repeated search with the same result does not scan the volume.
    pub referring_keys: BTreeSet<FileName>,
}

impl ReferenceSearch<'_> {
    /// Reduces `ranges` to those that are certainly unreferenced.
    pub async fn remove_referenced_ranges(&mut self) -> Result<(), MetadataError> {
        let metadata = &self.context.metadata;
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
        let metadata = &self.context.metadata;
        let lookups = stream::iter(names).map(|name| metadata.get_key_state(name));
        let mut states = lookups.buffered(MAX_CONCURRENT_LOOKUP_COUNT);
        while !self.ranges.is_empty()
            && let Some(state) = states.try_next().await?
        {
            if let Some(state) = state
                && self.remove_ranges(state.manifest.iter_chunks())
            {
                self.referring_keys.insert(state.manifest.get_name());
            }
        }
        Ok(())
    }

    async fn examine_uploads(&mut self) -> Result<(), MetadataError> {
        let metadata = &self.context.metadata;
        let view = self.context.cluster.refresh().await?;
        let buckets = Vec::from_iter(
            view.buckets()
                .map(|bucket| list_open_uploads(self.context, bucket.name.clone())),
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
                self.remove_ranges(part.stripes.iter_chunks().chain(attachments.copied()));
            }
        }
        Ok(())
    }

    /// Removes each range that contains one of `chunks`, and returns whether there was any.
    fn remove_ranges(&mut self, chunks: impl Iterator<Item = ChunkRef>) -> bool {
        let addresses = chunks
            .map(|chunk| chunk.address)
            .filter(|address| address.volume == self.volume);
        let offsets = BTreeSet::from_iter(addresses.map(|address| address.offset));
        let unreferenced = self
            .ranges
            .iter()
            .filter(|range| offsets.range(range.clone()).next().is_none());
        let unreferenced = RangeSet::from_iter(unreferenced);
        mem::replace(&mut self.ranges, unreferenced) != self.ranges
    }
}
