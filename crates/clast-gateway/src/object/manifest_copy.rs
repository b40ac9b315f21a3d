//! Copies manifests into volumes, from which a lost catalog can be rebuilt (I8).

use bytes::Bytes;
use clast_metadata::Manifest;
use clast_node::record::ChunkKind;
use clast_rpc::encoding::encode;
use serde::Serialize;

use super::{ObjectError, Objects};

const FORMAT_VERSION: u32 = 1;

/// An upper bound on the encoded length of a segment without its `bytes`.
const SEGMENT_OVERHEAD: usize = 160;
const _: () = assert!(SEGMENT_OVERHEAD < clast_codec::Profile::MIN_CHUNK_SIZE);

/// The content of a chunk of kind [`ChunkKind::ManifestCopy`]. A manifest that exceeds one chunk
/// has several segments, possibly in different volumes.
#[derive(Serialize)]
struct ManifestSegment {
    version: u32,
    /// The BLAKE3 hash of the encoded manifest, which identifies the segments that belong together.
    manifest_hash: Bytes,
    index: usize,
    count: usize,
    bytes: Bytes,
}

impl Objects {
    /// Returns once a copy of `manifest` is committed.
    pub(super) async fn store_manifest_copy(&self, manifest: &Manifest) -> Result<(), ObjectError> {
        let chunk_size = self.context.profile.chunk_size();
        for segment in encode_segments(&encode(manifest).into(), chunk_size) {
            let reservation = self.writer.reserve_memory(segment.len()).await?;
            let data = reservation.attach_bytes(segment);
            self.writer
                .store_chunk(ChunkKind::ManifestCopy, data)
                .await?;
        }
        Ok(())
    }
}

fn encode_segments(encoded_manifest: &Bytes, chunk_size: usize) -> Vec<Bytes> {
    let manifest_hash = Bytes::copy_from_slice(blake3::hash(encoded_manifest).as_bytes());
    let slices = encoded_manifest.chunks(chunk_size - SEGMENT_OVERHEAD);
    let count = slices.len();
    let encode_segment = |(index, slice)| {
        Bytes::from(encode(&ManifestSegment {
            version: FORMAT_VERSION,
            manifest_hash: manifest_hash.clone(),
            index,
            count,
            bytes: encoded_manifest.slice_ref(slice),
        }))
    };
    slices.enumerate().map(encode_segment).collect()
}

#[cfg(test)]
mod tests {
    use clast_rpc::encoding::decode;
    use serde::Deserialize;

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
        let mut reassembled = Vec::new();
        for (index, encoded) in encode_segments(&manifest, chunk_size).iter().enumerate() {
            assert!(encoded.len() <= chunk_size);
            let segment: DecodedSegment = decode(encoded).unwrap();
            assert_eq!((segment.index, segment.count), (index, 3));
            reassembled.extend(segment.bytes);
        }
        assert!(reassembled == manifest);
    }
}
