//! Finds the replacements of superseded chunks, and fences chunks before their release.

use std::collections::{BTreeMap, BTreeSet};

use clast_codec::Hash;
use clast_planner::{ChunkAddress, RangeSet, Volume, VolumeId};
use futures::future::try_join_all;

use super::{MetadataClient, Result, Transport};
use crate::catalog::fenced_ranges::FenceRanges;
use crate::catalog::superseded::{
    AddReplacementChunks, FenceChunks, FindChunkReferences, FindReplacementChunks,
    ListReplacementChunks, ListSupersededChunks, ResolveSupersededChunks,
};
use crate::{ChunkRef, FileName};

impl<T: Transport> MetadataClient<T> {
    /// Makes every shard refuse new references to the ranges of `volume` that are marked `unreferenced`.
    pub async fn fence_unreferenced_ranges(&self, volume: &Volume) -> Result<()> {
        let ranges = volume.write_epochs.iter().filter_map(|&(write_epoch, _)| {
            let committed = RangeSet::from_iter(volume.get_committed_range(write_epoch));
            let marked = volume.unreferenced.intersection(&committed);
            (!marked.is_empty()).then_some((write_epoch, marked))
        });
        let command = FenceRanges {
            volume: volume.id,
            ranges: ranges.collect(),
        };
        let fence_shard = |shard| self.propose_to_shard(shard, command.clone());
        try_join_all((0..self.transport.get_catalog_shard_count()).map(fence_shard)).await?;
        Ok(())
    }

    /// Lets reads find each of `chunks` by its hash.
    pub async fn add_replacement_chunks(&self, chunks: Vec<ChunkRef>) -> Result<()> {
        let mut shards = BTreeMap::<u32, BTreeMap<_, _>>::new();
        for chunk in chunks {
            let shard = self.compute_hash_shard(chunk.hash.as_bytes());
            shards.entry(shard).or_default().insert(chunk.hash, chunk);
        }
        let proposals = shards.into_iter().map(|(shard, chunks)| {
            let chunks = chunks.into_values().collect();
            self.propose_to_shard(shard, AddReplacementChunks { chunks })
        });
        try_join_all(proposals).await.map(drop)
    }

    /// Returns the addresses at which revised manifests have stored a chunk with `hash`. Some may
    /// have been lost or released since.
    pub async fn find_replacement_chunks(&self, hash: Hash) -> Result<Vec<ChunkAddress>> {
        let shard = self.compute_hash_shard(hash.as_bytes());
        let query = FindReplacementChunks { hash };
        self.query_shard(shard, query).await
    }

    /// Returns every address in `volume` that reads can find by a hash. Nodes before format 17
    /// cannot answer.
    pub async fn list_replacement_chunks(&self, volume: VolumeId) -> Result<Vec<ChunkAddress>> {
        let mut addresses = Vec::new();
        for shard in 0..self.transport.get_catalog_shard_count() {
            let mut cursor = Some(Hash([0; Hash::LENGTH]));
            while let Some(start) = cursor {
                let query = ListReplacementChunks { volume, start };
                let (page, next_start) = self.query_shard(shard, query).await?;
                addresses.extend(page);
                cursor = next_start;
            }
        }
        Ok(addresses)
    }

    /// Takes one page of the superseded chunks of `shard`, and queues those for release that no
    /// manifest of any shard refers to. Calls `restore_key` for each key that still does. Returns the
    /// number of chunks that have left the queue. With `may_lack_keys`, an absent copy may share a
    /// chunk, so those without a reference stay in the queue. Those of a volume below `min_releasable_volume`
    /// count as referenced, because the wait for such a copy has no end.
    pub async fn resolve_superseded_chunks<F: Future<Output = ()>>(
        &self,
        shard: u32,
        may_lack_keys: bool,
        min_releasable_volume: VolumeId,
        restore_key: impl Fn(FileName) -> F,
    ) -> Result<usize> {
        let page = self.query_shard(shard, ListSupersededChunks {}).await?;
        let mut resolved_count = 0;
        for chunks in page.chunk_by(|left, right| left.address.volume == right.address.volume) {
            let addresses = BTreeSet::from_iter(chunks.iter().map(|chunk| chunk.address));
            let volume = chunks[0].address.volume;
            let searches = (0..self.transport.get_catalog_shard_count()).map(|shard| {
                self.fence_and_find_references(shard, volume, &addresses, &restore_key)
            });
            let mut referenced =
                BTreeSet::from_iter(try_join_all(searches).await?.into_iter().flatten());
            if volume < min_releasable_volume {
                referenced = addresses;
            }
            let mut chunks = chunks.to_vec();
            chunks.retain(|chunk| !may_lack_keys || referenced.contains(&chunk.address));
            if !chunks.is_empty() {
                resolved_count += chunks.len();
                let command = ResolveSupersededChunks { chunks, referenced };
                self.propose_to_shard(shard, command).await?;
            }
        }
        Ok(resolved_count)
    }

    /// Returns those `addresses` of `volume` that a manifest of `shard` does or will refer to.
    async fn fence_and_find_references<F: Future<Output = ()>>(
        &self,
        shard: u32,
        volume: VolumeId,
        addresses: &BTreeSet<ChunkAddress>,
        restore_key: &impl Fn(FileName) -> F,
    ) -> Result<BTreeSet<ChunkAddress>> {
        let fence = FenceChunks {
            addresses: addresses.clone(),
        };
        self.propose_to_shard(shard, fence).await?;
        let (mut referenced, mut cursor) = (BTreeSet::new(), Some(FileName::default()));
        while let Some(start_after) = cursor {
            let query = FindChunkReferences {
                volume,
                addresses: addresses.clone(),
                start_after,
            };
            let page = self.query_shard(shard, query).await?;
            referenced.extend(page.referenced);
            for name in page.sharing_keys {
                restore_key(name).await;
            }
            cursor = page.last_name;
        }
        Ok(referenced)
    }
}
