use std::collections::HashSet;

use bytes::Bytes;
use clast_codec::{
    AuditProver, AuditSeed, Hash, Matrix, Profile, TagKey, draw_matrix, hash_chunk,
    hash_chunk_bytes, hash_file, hash_symbol, split_chunk,
};

use crate::create_rng;

#[test]
fn values_round_trip_through_json_and_message_pack() {
    type Values = (Profile, Profile, Matrix, Hash, AuditSeed);
    let values: Values = (
        Profile::DEFAULT,
        Profile::SMALL,
        draw_matrix(Profile::SMALL.group_layout(), &mut create_rng(1)),
        hash_symbol(b"x"),
        AuditSeed::generate(),
    );
    let json = serde_json::to_value(&values).unwrap();
    assert_eq!(json[0]["symbol_count"], 32);
    assert_eq!(
        json[3].as_str().unwrap().to_uppercase().parse(),
        Ok(values.3)
    );
    assert_eq!(
        serde_json::from_str::<Values>(&json.to_string()).unwrap(),
        values
    );
    assert_eq!(serde_json::from_value::<Values>(json).unwrap(), values);
    assert_eq!(
        rmp_serde::from_slice::<Values>(&rmp_serde::to_vec_named(&values).unwrap()).unwrap(),
        values
    );
}

#[test]
fn deserialization_rejects_invalid_values() {
    let mut profile = serde_json::to_value(Profile::DEFAULT).unwrap();
    profile["group_size"] = 0.into();
    assert!(
        serde_json::from_value::<Profile>(profile)
            .unwrap_err()
            .to_string()
            .contains("group_size is 0")
    );
    for (row_count, column_count) in [(2, 2), (u64::MAX, 0), (1 << 32, 1u64 << 32)] {
        let matrix = serde_json::json!({"row_count": row_count, "column_count": column_count, "elements": []});
        assert!(
            serde_json::from_value::<Matrix>(matrix)
                .unwrap_err()
                .to_string()
                .contains("invalid matrix")
        );
    }
    for text in ["ab".repeat(16), "ab".repeat(33), "zz".repeat(32)] {
        assert!(serde_json::from_value::<Hash>(text.into()).is_err());
    }
}

#[test]
fn profile_errors_name_the_parameter() {
    for (result, expected) in [
        (
            Profile::new(32, 6, 1, 10, 4 << 20),
            "group_size is 1, but must be from 2 to 16",
        ),
        (
            Profile::new(32, usize::MAX, 8, 10, 4 << 20),
            "but must be from 1 to 8",
        ),
        (
            Profile::new(43, 6, 8, 10, 4 << 20),
            "symbol_count is 43, but must be from 7 to 42",
        ),
        (
            Profile::new(32, 6, 8, 13, 4 << 20),
            "tolerance is 13, but must be from 1 to 11",
        ),
        (
            Profile::new(4, 3, 3, 5, 1024),
            "tolerance is 5, but must be from 1 to 4",
        ),
        (
            Profile::new(32, 6, 8, 10, 0),
            "chunk_size is 0, but must be from 2048",
        ),
        (
            Profile::new(1, 1, 2, 1, 128),
            "chunk_size is 128, but must be from 256",
        ),
        (
            Profile::new(32, 6, 8, 10, 4_000_000),
            "must be a multiple of 2048",
        ),
    ] {
        let message = result.unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn hash_tree_separates_padding_order_and_levels() {
    let [first, second] =
        [&b"a"[..], b"a\0"].map(|chunk| hash_chunk_bytes(Profile::DEFAULT, chunk));
    let hashes = [
        first,
        second,
        hash_file([first]),
        hash_file([first, second]),
        hash_file([second, first]),
        hash_file([]),
        hash_symbol(&first.0),
        hash_symbol(&[]),
    ];
    assert_eq!(HashSet::from(hashes).len(), hashes.len());
}

/// Stored records and peers of other versions depend on these values.
#[test]
fn version_1_hashes_tags_and_proofs_are_stable() {
    let profile = Profile::SMALL;
    let chunk = Bytes::from_iter((0..100_000).map(|index| (index % 251) as u8));
    let symbols = split_chunk(profile, &chunk);
    let chunk_hash = hash_chunk(
        chunk.len(),
        &Vec::from_iter(symbols.iter().map(|symbol| hash_symbol(symbol))),
    );
    assert_eq!(chunk_hash, hash_chunk_bytes(profile, &chunk));
    let tag = TagKey::new(profile, &[1; 32]).tag_fragments(
        b"context",
        &Matrix::from_rows(4, [[0, 1, 0, 0]]),
        &symbols,
    )[0];
    let mut prover = AuditProver::new(&AuditSeed([2; 32]));
    prover.add_record(&symbols[1], tag);

    assert_eq!(
        hash_file([chunk_hash]).to_string(),
        "ebebdb594a85e0463e815bb2c77d7d7453d73b4db02fc49635f7e36ac4353f86"
    );
    assert_eq!(hex::encode(tag.0), "12a069c92b48111e1cd520b1dcb591ca");
    assert_eq!(
        hash_symbol(&prover.finish()).to_string(),
        "34c9a0f839b0d1e8a0b48d9f5a4b747c6ace01426223d2b7ffef126be72fe53a"
    );
}
