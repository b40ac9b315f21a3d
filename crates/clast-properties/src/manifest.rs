//! The copies of manifests in volumes.

use bytes::Bytes;
use clast_codec::Profile;
use clast_metadata::{ChunkRef, Manifest, Stripe, StripeList};
use clast_objects::ManifestAssembler;
use clast_planner::stripe::StripeGeometry;
use clast_rpc::encoding::encode;
use serde::Serialize;

use crate::Target;
use crate::wire::check_round_trip;

/// The input is tried as a chunk, and as the manifest within segments and within a shared chunk. It has
/// no valid MAC, so it must never come out as a manifest.
pub const MANIFEST_COPY: Target = Target {
    name: "manifest_copy",
    build_examples: || {
        let manifest = build_manifest();
        vec![
            encode_segment(0, &manifest),
            encode_shared_chunk(&manifest),
            manifest,
        ]
    },
    check_input: |input| {
        let (first, second) = input.split_at(input.len() / 2);
        let mut assembler = ManifestAssembler::new([1; 32]);
        let mut count_errors = |chunk: &[u8]| {
            let copies = assembler.add_chunk(chunk);
            assert!(copies.iter().all(Result::is_err));
            copies.len()
        };
        assert_eq!(count_errors(&encode_segment(1, second)), 0);
        assert_eq!(count_errors(&encode_segment(0, first)), 1);
        assert_eq!(count_errors(&encode_shared_chunk(input)), 2);
        // A malformed chunk gives one error.
        (count_errors(input) != 1) | check_round_trip::<Manifest>(input)
    },
};

/// Encodes a chunk with two copies of the manifest `bytes`.
fn encode_shared_chunk(bytes: &[u8]) -> Vec<u8> {
    #[derive(Serialize)]
    struct Entry {
        bytes: Bytes,
    }
    #[derive(Serialize)]
    struct SharedChunk<'entry> {
        version: u32,
        copies: [&'entry Entry; 2],
    }
    let bytes = Bytes::copy_from_slice(bytes);
    encode(&SharedChunk {
        version: 2,
        copies: [&Entry { bytes }; 2],
    })
}

/// Encodes one of two segments.
fn encode_segment(index: usize, bytes: &[u8]) -> Vec<u8> {
    #[derive(Serialize)]
    struct Segment {
        version: u32,
        manifest_hash: Bytes,
        index: usize,
        count: usize,
        bytes: Bytes,
    }
    encode(&Segment {
        version: 1,
        manifest_hash: Bytes::from_static(&[0; 32]),
        index,
        count: 2,
        bytes: Bytes::copy_from_slice(bytes),
    })
}

fn build_manifest() -> Vec<u8> {
    let chunk = ChunkRef {
        address: Default::default(),
        hash: Default::default(),
    };
    let geometry = StripeGeometry::new(Profile::SMALL, 300_000, 1);
    encode(&Manifest {
        bucket: "archive".into(),
        key: "day.mseed".into(),
        size: 0,
        content_hash: Default::default(),
        crc64: 0,
        etag: "etag".into(),
        part_sizes: vec![0, 0],
        stripes: StripeList::from_iter([Stripe::new(geometry, [chunk; 2]), chunk.into()]),
        created_at: Default::default(),
        write_id: Default::default(),
        attributes: Default::default(),
        attachments: Vec::new(),
        revision: 0,
        attachment_revision: 0,
        recovery_epoch: 0,
        mac: [0; 32],
    })
}
