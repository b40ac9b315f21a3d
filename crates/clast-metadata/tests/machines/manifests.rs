//! Write-once manifests and secondary rows.

use bytes::Bytes;
use clast_metadata::*;

use crate::fixture::*;

#[tokio::test]
async fn first_insert_wins_and_only_chunks_owned_by_a_loser_are_released() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    assert_eq!(client.get_manifest(BUCKET, "key").await.unwrap(), None);
    let mut winner = build_insert(BUCKET, "key", build_chunks([1, 2]));
    winner.manifest.attachments = vec![Attachment {
        name: "index".to_owned(),
        chunks: build_chunks([3]),
    }];
    winner.owned_chunks = build_chunks([1, 2, 3]);
    let loser = build_insert(BUCKET, "key", build_chunks([4, 5]));
    let losing_copy = ManifestInsert {
        owned_chunks: build_chunks([]),
        ..build_insert(BUCKET, "key", build_chunks([6]))
    };
    for insert in [winner.clone(), loser, losing_copy] {
        assert_eq!(
            client.insert_manifest(insert).await.unwrap(),
            winner.manifest
        );
    }
    fixture.groups.replay_history();
    assert_eq!(
        client.get_manifest(BUCKET, "key").await.unwrap(),
        Some(winner.manifest)
    );
    assert_eq!(fixture.list_released_offsets().await, [4, 5]);
}

#[tokio::test]
async fn invalid_insert_stores_nothing() {
    let fixture = Fixture::start().await;
    let mut wrong_size = build_insert(BUCKET, "key", build_chunks([1]));
    wrong_size.manifest.size = 2;
    let mut oversized_row = build_insert(BUCKET, "key", build_chunks([1]));
    oversized_row.secondary_rows = vec![SecondaryRow {
        key: vec![0; 70_000].into(),
        value: Bytes::new(),
    }];
    for insert in [
        wrong_size,
        oversized_row,
        build_insert(BUCKET, "", build_chunks([1])),
        build_insert(BUCKET, &"k".repeat(70_000), build_chunks([1])),
        build_insert(BUCKET, "key", build_chunks(0..=MAX_CHUNK_COUNT as u64)),
    ] {
        let rejection = expect_rejection(fixture.client.insert_manifest(insert).await);
        assert!(matches!(rejection, Rejection::InvalidArgument(_)));
    }
    assert_eq!(
        fixture.client.get_manifest(BUCKET, "key").await.unwrap(),
        None
    );
}

#[tokio::test]
async fn secondary_rows_of_winners_are_merged_across_shards() {
    let fixture = Fixture::start().await;
    for index in 0..20_u8 {
        let mut insert = build_insert(BUCKET, &format!("key-{}", index / 2), build_chunks([]));
        insert.secondary_rows = vec![SecondaryRow {
            key: vec![index].into(),
            value: Bytes::new(),
        }];
        fixture.client.insert_manifest(insert).await.unwrap();
    }
    let scan_keys = async |start, end, limit| {
        let rows = fixture
            .client
            .scan_secondary_rows(vec![start]..vec![end], limit)
            .await;
        Vec::from_iter(rows.unwrap().iter().map(|row| row.key[0]))
    };
    assert_eq!(scan_keys(2, 12, 100).await, [2, 4, 6, 8, 10]);
    assert_eq!(scan_keys(1, 255, 3).await, [2, 4, 6]);
    assert!(scan_keys(12, 2, 100).await.is_empty());
}
