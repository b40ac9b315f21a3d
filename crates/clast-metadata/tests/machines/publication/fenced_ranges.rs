//! No command adds a reference to a fenced range.

use clast_codec::Matrix;
use clast_planner::{Volume, VolumeId, WriteEpoch};

use super::*;

/// Fences the chunk at `offset` of the volume of [`build_chunks`].
async fn fence_chunk(client: &Client, write_epoch: u32, offset: u64) {
    let mut volume = Volume::new(VolumeId(1), Matrix::zero(0, 0).into(), Vec::new());
    volume.write_epochs = vec![(WriteEpoch(write_epoch), 0)];
    volume.committed_length = 100;
    volume.unreferenced.insert(offset..offset + 1);
    client.fence_unreferenced_ranges(&volume).await.unwrap();
}

#[tokio::test]
async fn key_with_a_fenced_chunk_stays_absent() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    fence_chunk(client, 1, 2).await;
    fence_chunk(client, 2, 1).await;
    let fenced_addresses = vec![build_chunks([2])[0].address];
    assert_eq!(
        client.reserve_key(build_write("key", [1, 2]), None).await,
        Ok(Reservation::SupersededChunks(fenced_addresses))
    );
    let insert = build_write("key", [1, 3]);
    let state = reserve_key(client, insert.clone()).await;
    assert_eq!(state.manifest, insert.manifest);
}

#[tokio::test]
async fn revision_keeps_a_fenced_chunk_but_adds_none() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    let state = reserve_key(client, build_write("key", [1, 2])).await;
    let state = publish_state(client, &state).await;
    fence_chunk(client, 1, 3).await;
    fence_chunk(client, 1, 2).await;
    assert_eq!(reserve_revision(client, &state, 3).await, state);
    let revised = reserve_revision(client, &state, 4).await;
    assert_eq!(revised.manifest.revision, 1);
}

#[tokio::test]
async fn fenced_manifest_copy_publishes_nothing() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    let state = reserve_key(client, build_write("key", [1])).await;
    fence_chunk(client, 1, 99).await;
    assert_eq!(publish_state(client, &state).await, state);
    assert_eq!(client.get_manifest(BUCKET, "key").await, Ok(None));
    let result = client.record_shared_copy(0, build_chunks([99])[0], Vec::new());
    assert_eq!(expect_rejection(result.await), Rejection::RangeFenced);
}

#[tokio::test]
async fn part_with_a_fenced_chunk_is_rejected_and_released() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    let upload = create_upload(client, BUCKET, "key").await;
    fence_chunk(client, 1, 2).await;
    let result = client.put_part(&upload, build_part(1, [1, 2])).await;
    assert_eq!(expect_rejection(result), Rejection::RangeFenced);
    fixture.groups.replay_history();
    assert_eq!(fixture.list_released_offsets().await, [1, 2]);
}
