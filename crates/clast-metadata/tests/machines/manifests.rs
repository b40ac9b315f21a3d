//! Write-once manifests.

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
        inline: Bytes::new(),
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
        names: [(); 4].map(|()| "n".repeat(70_000)),
        interval: 0..=0,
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
