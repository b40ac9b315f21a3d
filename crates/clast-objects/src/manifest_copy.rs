//! Copies manifests into volumes, from which a lost catalog can be rebuilt (I8).

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use clast_metadata::{ChunkRef, Exclusion, KeyState, Manifest, StoredCopy};
use clast_protocol::IoClass;
use clast_protocol::record::ChunkKind;
use clast_rpc::encoding::{decode, encode};
use clast_stripes::pending::PendingChunk;
use serde::{Deserialize, Serialize};

use crate::shared_copy::{SharedCopies, encode_state};
use crate::{ObjectError, Objects, mac};

const FORMAT_VERSION: u32 = 1;

/// An upper bound on the encoded length of a segment without its `bytes` and its exclusion's optional fields.
const SEGMENT_OVERHEAD: usize = 160;
const _: () = assert!(SEGMENT_OVERHEAD < clast_codec::Profile::MIN_CHUNK_SIZE);

/// The content of a chunk of kind [`ChunkKind::ManifestCopy`] for one key. A manifest that exceeds one
/// chunk has several segments, possibly in different volumes.
#[derive(Serialize, Deserialize)]
struct ManifestSegment {
    version: u32,
    /// Identifies the segments that belong together: a hash of the manifest and `exclusion`.
    manifest_hash: Bytes,
    index: usize,
    count: usize,
    bytes: Bytes,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    exclusion: Option<Exclusion>,
}

/// What a volume records about a key.
#[derive(Debug, PartialEq, Eq)]
pub struct ManifestCopy {
    /// The key's manifest.
    pub manifest: Manifest,
    /// Present if the object's exclusion from time queries had ever been changed.
    pub exclusion: Option<Exclusion>,
    /// The number of chunks that the copy takes.
    pub segment_count: usize,
    /// Whether its chunk also has the copies of other keys.
    pub is_shared: bool,
}

impl ManifestCopy {
    /// Returns `manifest`, which must be authentic, as that of `key` in the same bucket.
    pub fn rename_manifest(mac_key: &[u8; 32], mut manifest: Manifest, key: String) -> Manifest {
        manifest.key = key;
        mac::sign_manifest(mac_key, &mut manifest);
        manifest
    }
}

impl Objects {
    /// Commits a copy of the manifest and exclusion of `state`, in chunks of its own.
    pub(crate) async fn store_manifest_copy(
        &self,
        state: &KeyState,
        io_class: IoClass,
    ) -> Result<StoredCopy, ObjectError> {
        let (manifest, exclusion) = encode_state(state);
        let mut chunks = Vec::new();
        for segment in encode_segments(&manifest, exclusion, self.cluster.profile.chunk_size()) {
            chunks.push(self.store_copy_chunk(&segment, io_class).await?);
        }
        Ok(StoredCopy {
            version: state.get_version(),
            chunks: chunks.into(),
            is_shared: false,
        })
    }

    /// Commits `content`, which must fit in one chunk. Only an operator can release that chunk.
    pub(crate) async fn store_copy_chunk(
        &self,
        content: &[u8],
        io_class: IoClass,
    ) -> Result<ChunkRef, ObjectError> {
        #[cfg(feature = "fault-injection")]
        crate::faults::check_fault("fail_manifest_copy")?;
        let chunks = (self.writer).store_chunks(ChunkKind::ManifestCopy, content, io_class);
        let [chunk]: [PendingChunk; 1] =
            (chunks.await?.try_into()).expect("`content` fits in a chunk");
        Ok(chunk.into_retained())
    }
}

/// A chunk is not a segment of an authentic manifest in a supported format.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the chunk is not a valid manifest copy")]
pub struct InvalidManifestCopy;

/// Reassembles manifests from the segments of their copies, in any order.
pub struct ManifestAssembler {
    mac_key: [u8; 32],
    /// The segments of incomplete manifests, by manifest hash and segment index.
    segments: HashMap<Bytes, BTreeMap<usize, Bytes>>,
}

impl ManifestAssembler {
    /// Creates an assembler that accepts the manifests signed with `mac_key`.
    pub fn new(mac_key: [u8; 32]) -> Self {
        Self {
            mac_key,
            segments: HashMap::new(),
        }
    }

    /// Returns the copies that `chunk` contains or completes. An invalid one does not affect the others.
    pub fn add_chunk(&mut self, chunk: &[u8]) -> Vec<Result<ManifestCopy, InvalidManifestCopy>> {
        let Some(shared) = SharedCopies::decode(chunk) else {
            return Vec::from_iter(self.add_segment(chunk).transpose());
        };
        Vec::from_iter(shared.copies.into_iter().map(|entry| {
            Ok(ManifestCopy {
                manifest: self.decode_manifest(&entry.bytes)?,
                exclusion: entry.exclusion,
                segment_count: 1,
                is_shared: true,
            })
        }))
    }

    /// Returns the copy that the segment in `chunk` completes, if any.
    fn add_segment(&mut self, chunk: &[u8]) -> Result<Option<ManifestCopy>, InvalidManifestCopy> {
        let segment: ManifestSegment = decode(chunk).map_err(|_| InvalidManifestCopy)?;
        if segment.version != FORMAT_VERSION || segment.index >= segment.count {
            return Err(InvalidManifestCopy);
        }
        let mut segments = self
            .segments
            .remove(&segment.manifest_hash)
            .unwrap_or_default();
        segments.insert(segment.index, segment.bytes);
        if segments.len() < segment.count {
            self.segments.insert(segment.manifest_hash, segments);
            return Ok(None);
        }
        let encoded = Vec::from_iter(segments.into_values()).concat();
        Ok(Some(ManifestCopy {
            manifest: self.decode_manifest(&encoded)?,
            exclusion: segment.exclusion,
            segment_count: segment.count,
            is_shared: false,
        }))
    }

    fn decode_manifest(&self, encoded: &[u8]) -> Result<Manifest, InvalidManifestCopy> {
        let manifest: Manifest = decode(encoded).map_err(|_| InvalidManifestCopy)?;
        mac::verify_manifest(&self.mac_key, &manifest.bucket, &manifest.key, &manifest)
            .map_err(|_| InvalidManifestCopy)?;
        Ok(manifest)
    }
}

fn encode_segments(
    encoded_manifest: &Bytes,
    exclusion: Option<Exclusion>,
    chunk_size: usize,
) -> Vec<Bytes> {
    let mut hasher = blake3::Hasher::new();
    hasher.update(encoded_manifest).update(&encode(&exclusion));
    let manifest_hash = Bytes::copy_from_slice(hasher.finalize().as_bytes());
    let history = exclusion
        .as_ref()
        .map(|exclusion| &exclusion.history)
        .filter(|history| !history.is_empty());
    let history_length = history.map_or(0, |history| encode(&("history", history)).len());
    let withdrawal = exclusion
        .as_ref()
        .and_then(|exclusion| exclusion.withdrawal);
    let withdrawal_length = withdrawal.map_or(0, |state| encode(&("withdrawal", state)).len());
    let slices =
        encoded_manifest.chunks(chunk_size - SEGMENT_OVERHEAD - history_length - withdrawal_length);
    let count = slices.len();
    let encode_segment = |(index, slice)| {
        Bytes::from(encode(&ManifestSegment {
            version: FORMAT_VERSION,
            manifest_hash: manifest_hash.clone(),
            index,
            count,
            bytes: encoded_manifest.slice_ref(slice),
            exclusion: exclusion.clone(),
        }))
    };
    slices.enumerate().map(encode_segment).collect()
}

#[cfg(test)]
mod tests {
    use clast_metadata::{Correction, CorrectionAction, WithdrawalState};
    use clast_planner::Timestamp;

    use super::*;

    #[derive(Deserialize)]
    struct DecodedSegment {
        index: usize,
        count: usize,
        bytes: Bytes,
    }

    #[test]
    fn large_manifest_is_split_into_segments_that_fit_in_chunks() {
        let chunk_size = 100_000;
        let manifest: Bytes = (0..250_000).map(|index| (index % 251) as u8).collect();
        let exclusion = Some(Exclusion {
            is_excluded: true,
            revision: u64::MAX,
            history: vec![
                Correction {
                    time: Timestamp(1),
                    access_key: "key".into(),
                    action: CorrectionAction::Exclude
                };
                100
            ],
            withdrawal: Some(WithdrawalState {
                revision: u64::MAX,
                is_withdrawn: true,
            }),
        });
        let mut reassembled = Vec::new();
        for (index, encoded) in encode_segments(&manifest, exclusion, chunk_size)
            .iter()
            .enumerate()
        {
            assert!(encoded.len() <= chunk_size);
            let segment: DecodedSegment = decode(encoded).unwrap();
            assert_eq!((segment.index, segment.count), (index, 3));
            reassembled.extend(segment.bytes);
        }
        assert!(reassembled == manifest);
    }
}
