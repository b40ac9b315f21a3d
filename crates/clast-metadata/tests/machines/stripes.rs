//! The encoding and validation of stripes.

use std::collections::BTreeMap;

use bytes::Bytes;
use clast_codec::Profile;
use clast_metadata::{ChunkRef, Rejection, Stripe, StripeList};
use clast_planner::stripe::{StripeGeometry, StripeLayout};
use clast_rpc::FormatVersion;
use clast_rpc::encoding::{decode, encode};

use crate::fixture::*;

const STRIPE_LENGTH: u64 = 300_000;

pub fn build_geometry(length: u64, depth: u8, rotation: u8) -> StripeGeometry {
    let bytes = [&length.to_be_bytes()[..], &[depth, rotation]].concat();
    StripeGeometry::from_bytes(&bytes.try_into().unwrap())
}

fn pack_chunks(chunks: &[ChunkRef]) -> Bytes {
    chunks.iter().flat_map(|chunk| chunk.to_bytes()).collect()
}

#[test]
fn only_plain_stripes_have_the_encoding_of_format_1() {
    let chunks = build_chunks([1, 2]);
    let plain = StripeList::from_plain_chunks(chunks.iter().copied());
    assert_eq!(encode(&plain), encode(&pack_chunks(&chunks)));
    let stripe = Stripe::new(build_geometry(STRIPE_LENGTH, 2, 1), chunks.iter().copied());
    let mixed = StripeList::from_iter([chunks[0].into(), stripe]);
    assert!(decode::<Bytes>(&encode(&mixed)).is_err());
    for (stripes, format) in [
        (plain, FormatVersion::V1),
        (mixed, FormatVersion::INTERLEAVED_STRIPES),
    ] {
        assert_eq!(stripes.get_required_format(), format);
        assert_eq!(decode::<StripeList>(&encode(&stripes)).unwrap(), stripes);
    }
}

#[test]
fn inconsistent_encodings_are_refused() {
    for (stripes, expected) in [
        (&[(9, 3, 0)][..], "depths do not match"),
        (&[(9, 1, 1)], "depths do not match"),
        (&[(9, 0, 0), (9, 2, 0)], "depths do not match"),
        (&[(u64::MAX, 1, 1), (1, 1, 0)], "lengths overflow"),
        (&[(9, 1, 0), (9, 1, 0)], "explicit geometries"),
    ] {
        let geometries =
            Bytes::from_iter((stripes.iter()).flat_map(|&(length, depth, rotation)| {
                build_geometry(length, depth, rotation).to_bytes()
            }));
        let chunks = pack_chunks(&build_chunks([1, 2]));
        let encoded = encode(&BTreeMap::from([
            ("geometries", geometries),
            ("chunks", chunks),
        ]));
        let error = decode::<StripeList>(&encoded).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[tokio::test]
async fn stripes_must_fit_the_profile_and_their_chunks() {
    let fixture = Fixture::start().await;
    let valid = build_geometry(STRIPE_LENGTH, 2, 3);
    let valid_length = StripeLayout::new(Profile::SMALL, valid).chunk_length() as u32;
    let insert_stripe = async |geometry: StripeGeometry, chunk_length| {
        let mut chunks = build_chunks(0..geometry.depth() as u64).to_vec();
        for chunk in &mut chunks {
            chunk.address.length = chunk_length;
        }
        let mut insert = build_insert("bucket", "key", build_chunks([]));
        insert.manifest.size = STRIPE_LENGTH;
        insert.manifest.stripes = StripeList::from_iter([Stripe::new(geometry, chunks)]);
        fixture.client.reserve_key(insert, None).await
    };
    for (geometry, chunk_length) in [
        (valid, valid_length - 1),
        (build_geometry(STRIPE_LENGTH, 2, 4), valid_length),
        (build_geometry(STRIPE_LENGTH, 3, 0), valid_length),
        (build_geometry(STRIPE_LENGTH - 1, 2, 0), valid_length),
    ] {
        let rejection = expect_rejection(insert_stripe(geometry, chunk_length).await);
        assert!(matches!(rejection, Rejection::InvalidArgument(_)));
    }
    insert_stripe(valid, valid_length).await.unwrap();
}
