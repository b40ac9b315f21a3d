//! Calls that free the space of staging volumes.

use std::collections::BTreeSet;

use clast_planner::{ChunkAddress, RangeSet, VolumeId};
use futures::future::try_join_all;

use super::{MetadataClient, Result, Transport};
use crate::MAX_PAGE_LENGTH;
use crate::catalog::staging::{FenceStagingVolumes, FindUsedStagingVolumes, ListStagedChunks};
use crate::cluster::staging::DeleteStagingVolumes;

impl<T: Transport> MetadataClient<T> {
    /// Makes every shard refuse new parts with a chunk in one of the staging volumes `ids`.
    pub async fn fence_staging_volumes(&self, ids: &RangeSet) -> Result<()> {
        let fence_shard =
            |shard| self.propose_to_shard(shard, FenceStagingVolumes { ids: ids.clone() });
        try_join_all((0..self.transport.get_catalog_shard_count()).map(fence_shard)).await?;
        Ok(())
    }

    /// Returns those of `volumes` in which an open upload has a chunk.
    pub async fn find_used_staging_volumes(
        &self,
        volumes: Vec<VolumeId>,
    ) -> Result<BTreeSet<VolumeId>> {
        let query = self.query_all_shards(FindUsedStagingVolumes { volumes });
        Ok(query.await?.into_iter().collect())
    }

    /// Returns the chunks that open uploads have in the staging `volume`.
    pub async fn list_staged_chunks(&self, volume: VolumeId) -> Result<Vec<ChunkAddress>> {
        let shards = 0..self.transport.get_catalog_shard_count();
        let lists = try_join_all(shards.map(|shard| self.list_shard_staged_chunks(shard, volume)));
        Ok(lists.await?.concat())
    }

    async fn list_shard_staged_chunks(
        &self,
        shard: u32,
        volume: VolumeId,
    ) -> Result<Vec<ChunkAddress>> {
        let mut addresses = Vec::new();
        loop {
            let after = addresses.last().copied().unwrap_or(ChunkAddress {
                volume,
                ..ChunkAddress::default()
            });
            let page = self.query_shard(shard, ListStagedChunks { after }).await?;
            addresses.extend(&page);
            if page.len() < MAX_PAGE_LENGTH {
                return Ok(addresses);
            }
        }
    }

    /// Deletes staging volumes, which the caller has fenced and then found unused.
    pub async fn delete_staging_volumes(&self, volumes: Vec<VolumeId>) -> Result<()> {
        self.propose_to_cluster(DeleteStagingVolumes { volumes })
            .await
    }
}
