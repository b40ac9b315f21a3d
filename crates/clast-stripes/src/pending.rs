//! Releases the chunks of requests that end before any catalog command names them.
//!
//! Only this process knows such a chunk, so it alone can decide that nothing will refer to it. Once
//! a command has been sent, its outcome may be unknown, and the decision belongs to the catalog.

use std::sync::Arc;

use clast_metadata::{ChunkRef, MAX_PAGE_LENGTH, MetadataError};
use clast_planner::ChunkAddress;
use clast_runtime::cluster::ClusterHandle;
use parking_lot::Mutex;

/// Bounds the list to 24 MiB while the catalog is unavailable. Further chunks keep their space.
const MAX_ABANDONED_CHUNK_COUNT: usize = 1 << 20;

/// Dropped chunks that are not yet in a release queue of the catalog.
#[derive(Clone, Debug, Default)]
pub struct AbandonedChunks(Arc<Mutex<Vec<ChunkAddress>>>);

impl AbandonedChunks {
    /// Takes ownership of the newly committed `chunk`.
    pub fn track_chunk(&self, chunk: ChunkRef) -> PendingChunk {
        PendingChunk {
            chunk,
            owner: Some(self.clone()),
        }
    }

    fn take_page(&self) -> Option<Vec<ChunkAddress>> {
        let mut addresses = self.0.lock();
        let start = addresses.len().saturating_sub(MAX_PAGE_LENGTH);
        (!addresses.is_empty()).then(|| addresses.split_off(start))
    }
}

/// Moves the abandoned chunks to a release queue, where they outlive this process.
pub async fn queue_abandoned_chunks(
    cluster: Arc<ClusterHandle>,
    chunks: AbandonedChunks,
) -> Result<(), MetadataError> {
    let metadata = &cluster.metadata;
    while let Some(addresses) = chunks.take_page() {
        let shard = rand::random_range(0..metadata.raft().get_catalog_shard_count());
        let result = metadata
            .queue_unreferenced_chunks(shard, addresses.clone())
            .await;
        result.inspect_err(|_| chunks.0.lock().extend(addresses))?;
    }
    Ok(())
}

/// A committed chunk on its way into a part or manifest. Dropping it releases its space.
#[derive(Debug)]
pub struct PendingChunk {
    chunk: ChunkRef,
    owner: Option<AbandonedChunks>,
}

impl PendingChunk {
    /// Returns a reference that must not reach the catalog before [`Self::into_retained`].
    pub fn get_reference(&self) -> ChunkRef {
        self.chunk
    }

    /// Gives up the right to release the chunk.
    pub fn into_retained(mut self) -> ChunkRef {
        #[cfg(feature = "fault-injection")]
        if clast_faults::is_fault_set("bug_release_retained_chunks") {
            return self.chunk;
        }
        self.owner = None;
        self.chunk
    }
}

impl Drop for PendingChunk {
    fn drop(&mut self) {
        if let Some(AbandonedChunks(addresses)) = &self.owner {
            let mut addresses = addresses.lock();
            if addresses.len() < MAX_ABANDONED_CHUNK_COUNT {
                addresses.push(self.chunk.address);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use clast_codec::Hash;

    use super::*;

    #[test]
    fn only_a_chunk_that_is_not_retained_is_abandoned() {
        let [dropped, retained] = [1, 2].map(|byte| ChunkRef {
            address: ChunkAddress::from_bytes(&[byte; ChunkAddress::ENCODED_LENGTH]),
            hash: Hash::default(),
        });
        let abandoned = AbandonedChunks::default();
        drop(abandoned.track_chunk(dropped));
        abandoned.track_chunk(retained).into_retained();
        assert_eq!(abandoned.take_page(), Some(vec![dropped.address]));
        assert_eq!(abandoned.take_page(), None);
    }
}
