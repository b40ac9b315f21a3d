//! Stores the manifest copies of many published keys in one chunk.
//!
//! A chunk costs a record, a seek and a sync on every holder, however short it is. No chunk of copies is
//! released when one of its keys gets another copy, so the others keep theirs (I10).

use bytes::Bytes;
use clast_metadata::{ChunkRef, Exclusion, FileName, KeyState, MetadataError, Rejection};
use clast_planner::VolumeId;
use clast_protocol::IoClass;
use clast_rpc::encoding::{decode, encode};
use clast_runtime::cluster::MAX_CONCURRENT_LOOKUP_COUNT;
use clast_runtime::compute::run_job;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::{ObjectError, Objects};

/// Version 1 is the segment of a single copy.
const FORMAT_VERSION: u32 = 2;

/// An upper bound on the encoded length of [`SharedCopies`] without its entries.
const HEADER_LENGTH: usize = 32;

/// The content of a chunk of kind `ManifestCopy` for several keys.
#[derive(Serialize, Deserialize)]
pub(crate) struct SharedCopies {
    version: u32,
    pub copies: Vec<CopyEntry>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CopyEntry {
    /// The encoded manifest.
    pub bytes: Bytes,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub exclusion: Option<Exclusion>,
}

impl SharedCopies {
    pub fn decode(chunk: &[u8]) -> Option<Self> {
        (decode::<Self>(chunk).ok()).filter(|shared| shared.version == FORMAT_VERSION)
    }
}

impl Objects {
    /// Stores and records a copy of each of the published `states` of `shard`, in as few chunks as
    /// their order allows.
    pub(crate) async fn store_shared_copies(
        &self,
        shard: u32,
        states: Vec<KeyState>,
        io_class: IoClass,
    ) -> Result<(), ObjectError> {
        let (metadata, chunk_size) = (&self.cluster.metadata, self.cluster.profile.chunk_size());
        let (groups, states) = run_job(move || {
            let entries = (states.iter().map(encode_state))
                .map(|(bytes, exclusion)| CopyEntry { bytes, exclusion });
            (group_entries(entries, chunk_size), states)
        })
        .await;
        let mut remaining_states = &states[..];
        for group in groups {
            let states;
            (states, remaining_states) = remaining_states.split_at(group.copies.len());
            if let [state] = states {
                let copy = self.store_manifest_copy(state, io_class).await?;
                let recorded = metadata
                    .publish_key(state.manifest.get_name(), copy.clone())
                    .await?;
                if recorded.get_version() == copy.version && recorded.copy_chunks != copy.chunks {
                    return Err(MetadataError::from(Rejection::RangeFenced).into());
                }
            } else {
                let chunk = self.store_copy_chunk(&encode(&group), io_class).await?;
                let keys = Vec::from_iter(
                    (states.iter()).map(|state| (state.manifest.get_name(), state.get_version())),
                );
                metadata.record_shared_copy(shard, chunk, keys).await?;
            }
        }
        Ok(())
    }

    /// Stores the copies of those `names` of `shard` again that have a segment at `offset` of `volume`.
    ///
    /// The new chunk has the hash of the old one unless a key has left it, which tells a recovery that
    /// the old one is no loss.
    pub async fn replace_copy_chunk(
        &self,
        shard: u32,
        names: Vec<FileName>,
        volume: VolumeId,
        offset: u64,
    ) -> Result<(), ObjectError> {
        let find_state = |name: FileName| async move {
            let is_replaced =
                |chunk: &ChunkRef| (chunk.address.volume, chunk.address.offset) == (volume, offset);
            (self.cluster.metadata.get_key_state(name.clone()).await?)
                .filter(|state| state.copy_chunks.iter().any(is_replaced))
                .map(|state| self.authenticate_state(&name, state))
                .transpose()
        };
        let lookups = stream::iter(names).map(find_state);
        let states: Vec<_> = lookups
            .buffered(MAX_CONCURRENT_LOOKUP_COUNT)
            .try_collect()
            .await?;
        let states = Vec::from_iter(states.into_iter().flatten());
        self.store_shared_copies(shard, states, IoClass::Append)
            .await
    }
}

/// Splits `entries` into consecutive groups, each of which fits in a chunk or has only one entry.
fn group_entries(entries: impl Iterator<Item = CopyEntry>, chunk_size: usize) -> Vec<SharedCopies> {
    let (mut groups, mut group_length) = (Vec::<SharedCopies>::new(), 0);
    for entry in entries {
        let entry_length = encode(&entry).len();
        group_length += entry_length;
        match groups.last_mut() {
            Some(group) if group_length <= chunk_size => group.copies.push(entry),
            _ => {
                group_length = HEADER_LENGTH + entry_length;
                groups.push(SharedCopies {
                    version: FORMAT_VERSION,
                    copies: vec![entry],
                });
            }
        }
    }
    groups
}

/// Returns the encoded manifest of `state`, and its exclusion if that has ever been changed.
pub(crate) fn encode_state(state: &KeyState) -> (Bytes, Option<Exclusion>) {
    let exclusion = (state.exclusion != Exclusion::default()).then(|| state.exclusion.clone());
    (encode(&state.manifest).into(), exclusion)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn groups_keep_the_order_and_fit_in_a_chunk_unless_one_entry_exceeds_it() {
        let lengths = [300, 300, 300, 300, 5000, 10, 10];
        for chunk_size in 900..1300 {
            let entries = lengths.iter().map(|&length| CopyEntry {
                bytes: vec![0; length].into(),
                exclusion: None,
            });
            let mut decoded_lengths = Vec::new();
            let groups = group_entries(entries, chunk_size);
            assert!(groups.len() <= 4);
            for chunk in groups.iter().map(encode) {
                let copies = SharedCopies::decode(&chunk).unwrap().copies;
                assert!(chunk.len() <= chunk_size || copies.len() == 1);
                decoded_lengths.extend(copies.iter().map(|entry| entry.bytes.len()));
            }
            assert_eq!(decoded_lengths, lengths);
        }
    }
}
