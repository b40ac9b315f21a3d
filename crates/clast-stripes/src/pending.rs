//! Releases the chunks of requests that end before any catalog command names them.
//!
//! Only this process knows such a chunk, so it alone can decide that nothing will refer to it. Once
//! a command has been sent, its outcome may be unknown, and the decision belongs to the catalog.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use clast_metadata::{ChunkRef, MAX_PAGE_LENGTH, MetadataError};
use clast_planner::{ChunkAddress, VolumeId, WriteEpoch};
use clast_runtime::cluster::ClusterHandle;
use parking_lot::Mutex;

/// Bounds the list to 24 MiB while the catalog is unavailable. Further chunks keep their space.
const MAX_ABANDONED_CHUNK_COUNT: usize = 1 << 20;

/// Dropped chunks that are not yet in a release queue of the catalog.
#[derive(Clone, Debug, Default)]
pub struct AbandonedChunks(Arc<Mutex<ChunkTable>>);

#[derive(Debug, Default)]
struct ChunkTable {
    addresses: Vec<ChunkAddress>,
    /// The number of [`PendingChunk`]s in each write epoch that has any.
    pending_counts: BTreeMap<(VolumeId, WriteEpoch), usize>,
}

impl AbandonedChunks {
    /// Takes ownership of the newly committed `chunk`.
    pub fn track_chunk(&self, chunk: ChunkRef) -> PendingChunk {
        let epoch = (chunk.address.volume, chunk.address.write_epoch);
        *self.0.lock().pending_counts.entry(epoch).or_default() += 1;
        PendingChunk {
            chunk,
            owner: self.clone(),
            is_retained: false,
        }
    }

    /// Returns whether `write_epoch` of `volume` has a chunk that only this process knows.
    pub fn has_chunks(&self, volume: VolumeId, write_epoch: WriteEpoch) -> bool {
        let table = self.0.lock();
        table.pending_counts.contains_key(&(volume, write_epoch))
            || table
                .addresses
                .iter()
                .any(|address| address.volume == volume)
    }

    fn take_page(&self) -> Option<Vec<ChunkAddress>> {
        let addresses = &mut self.0.lock().addresses;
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
        result.inspect_err(|_| chunks.0.lock().addresses.extend(addresses))?;
    }
    Ok(())
}

/// A committed chunk on its way into a part or manifest. Dropping it releases its space.
#[derive(Debug)]
pub struct PendingChunk {
    chunk: ChunkRef,
    owner: AbandonedChunks,
    is_retained: bool,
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
        self.is_retained = true;
        self.chunk
    }
}

impl Drop for PendingChunk {
    fn drop(&mut self) {
        let (mut table, address) = (self.owner.0.lock(), self.chunk.address);
        if let Entry::Occupied(mut count) = table
            .pending_counts
            .entry((address.volume, address.write_epoch))
        {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
        if !self.is_retained && table.addresses.len() < MAX_ABANDONED_CHUNK_COUNT {
            table.addresses.push(address);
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
        let has_chunks =
            || abandoned.has_chunks(retained.address.volume, retained.address.write_epoch);
        assert!(!has_chunks());
        let _pending = abandoned.track_chunk(retained);
        assert!(has_chunks());
    }
}
