//! The copies of manifests in volumes.

use bytes::Bytes;
use clast_codec::Profile;
use clast_gateway::object::ManifestAssembler;
use clast_metadata::{ChunkRef, Manifest, Stripe, StripeList};
use clast_planner::stripe::StripeGeometry;
use clast_rpc::encoding::encode;
use serde::Serialize;

use crate::Target;
use crate::wire::check_round_trip;

/// The input is tried as a segment and as the manifest within segments. It has no valid MAC, so it
/// must never come out as a manifest.
pub const MANIFEST_COPY: Target = Target {
    name: "manifest_copy",
    build_examples: || vec![build_manifest(), encode_segment(0, &build_manifest())],
    check_input: |input| {
        let (first, second) = input.split_at(input.len() / 2);
        let mut assembler = ManifestAssembler::new([1; 32]);
        assert_eq!(assembler.add_segment(&encode_segment(1, second)), Ok(None));
        assert!(assembler.add_segment(&encode_segment(0, first)).is_err());
        let result = assembler
            .add_segment(input)
            .map(|manifest| assert_eq!(manifest, None));
        result.is_ok() | check_round_trip::<Manifest>(input)
    },
};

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
