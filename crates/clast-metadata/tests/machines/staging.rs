//! Staging volumes, and the references of parts to them.

use std::collections::BTreeSet;
use std::sync::Arc;

use clast_metadata::*;
use clast_planner::*;

use crate::fixture::*;
use crate::repair::begin_repair;
use crate::uploads::{build_group, build_part, build_part_from_chunks, complete_upload};

const VOLUME: VolumeId = VolumeId(VolumeId::STAGING_BASE.0 + 1);

pub async fn create_staging_volume(fixture: &Fixture) -> Result<Volume, MetadataError> {
    let (matrix, holders) = (Arc::clone(&fixture.matrix), HOLDERS.map(NodeId).into());
    (fixture.client)
        .create_volume(
            fixture.session,
            VolumeClass::Staging,
            Default::default(),
            matrix,
            holders,
        )
        .await
}

pub fn build_staged_part(number: u32, offsets: impl IntoIterator<Item = u64>) -> Part {
    let mut chunks = build_chunks(offsets).to_vec();
    for chunk in &mut chunks {
        chunk.address.volume = VOLUME;
    }
    build_part_from_chunks(number, chunks.into())
}

async fn list_staged_offsets(client: &Client) -> Vec<u64> {
    let addresses = client.list_staged_chunks(VOLUME).await.unwrap();
    addresses.iter().map(|address| address.offset).collect()
}

#[tokio::test]
async fn deletion_reaches_views_and_nodes_and_supersedes_every_file() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    let archive = fixture.create_volume(512).await;
    let kept = create_staging_volume(&fixture).await.unwrap();
    let volume = create_staging_volume(&fixture).await.unwrap();
    assert!(fixture.advance_length(&volume, 512).await);
    let volume = fixture.seal_volume(&volume).await;
    expect_rejection(fixture.reopen_volume(&volume).await);
    let volume = begin_repair(&fixture, &volume, &[(0, 4)]).await.unwrap();
    let watcher = fixture.start_watcher().await;
    let before = watcher.get_view();

    expect_rejection(client.delete_staging_volumes(vec![archive.id]).await);
    for _ in 0..2 {
        client
            .delete_staging_volumes(vec![volume.id])
            .await
            .unwrap();
    }
    let after = watcher.refresh().await.unwrap();
    assert_eq!(after, fixture.load_view().await);
    let ids = Vec::from_iter(after.volumes().map(|volume| volume.id));
    assert_eq!(ids, [archive.id, kept.id]);
    assert!(
        volume
            .iter_files()
            .all(|(file, _)| after.is_deletable(file))
    );
    assert!(!kept.iter_files().any(|(file, _)| after.is_deletable(file)));
    let superseded = after.find_superseded_files(&before);
    assert_eq!(superseded.nodes, volume.iter_nodes().collect());
    assert!(fixture.register_node(4).await.slots.is_empty());

    // A report that also names a deleted file still takes effect.
    let files = [&volume, &archive].map(|volume| volume.get_slot_file(SlotIndex(1)));
    client.mark_slots_lost(files.into()).await.unwrap();
    let archive = fixture.reload_volume(&archive).await;
    assert_eq!(archive.slots[1].state, SlotState::Lost);
}

#[tokio::test]
async fn staging_volume_keeps_the_tag_key_of_its_creation() {
    let fixture = Fixture::start().await;
    let older = create_staging_volume(&fixture).await.unwrap();
    let rotation = UpdateSecurity::RotateTagKey(1);
    fixture.client.update_security(rotation).await.unwrap();
    let newer = create_staging_volume(&fixture).await.unwrap();
    let view = fixture.load_view().await;
    let key_ids = [older.id, newer.id].map(|id| view.security().get_tag_key_id(id));
    assert_eq!(key_ids, [0, 1]);
}

#[tokio::test]
async fn references_follow_the_current_parts_and_never_grow_after_a_fence() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    let upload = create_upload(client, BUCKET, "key").await;
    let offsets = 1..MAX_PAGE_LENGTH as u64 + 2;
    for part in [
        build_staged_part(1, [0]),
        build_staged_part(1, offsets.clone()),
    ] {
        client.put_part(&upload, part).await.unwrap();
    }
    let fence = RangeSet::from(vec![(VOLUME.0, VOLUME.0 + 1)]);
    client.fence_staging_volumes(&fence).await.unwrap();
    let result = client.put_part(&upload, build_staged_part(1, [9000])).await;
    assert_eq!(expect_rejection(result), Rejection::StagingVolumeFenced);
    fixture.groups.replay_history();
    assert_eq!(list_staged_offsets(client).await, Vec::from_iter(offsets));
    let volumes = vec![VolumeId(VOLUME.0 - 1), VOLUME, VolumeId(VOLUME.0 + 1)];
    let used = client.find_used_staging_volumes(volumes.clone()).await;
    assert_eq!(used.unwrap(), BTreeSet::from([VOLUME]));

    client.abort_upload(&upload).await.unwrap();
    fixture.groups.replay_history();
    let used = client.find_used_staging_volumes(volumes).await;
    assert_eq!(used.unwrap(), BTreeSet::new());
    assert!(fixture.list_released_offsets().await.is_empty());
}

#[tokio::test]
async fn staged_stripe_of_a_group_is_referenced_until_its_last_part_is_replaced() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    let upload = create_upload(client, BUCKET, "key").await;
    let group = build_group(&build_staged_part(0, 0..2), &[1, 2]);
    client.put_parts(&upload, group).await.unwrap();
    let fence = RangeSet::from(vec![(VOLUME.0, VOLUME.0 + 1)]);
    client.fence_staging_volumes(&fence).await.unwrap();
    let late_group = build_group(&build_staged_part(0, 2..4), &[2, 3]);
    let result = client.put_parts(&upload, late_group).await;
    assert_eq!(expect_rejection(result), Rejection::StagingVolumeFenced);
    for (number, expected) in [(1, &[0, 1][..]), (2, &[])] {
        let part = build_part(number, [number.into()]);
        client.put_part(&upload, part).await.unwrap();
        fixture.groups.replay_history();
        assert_eq!(list_staged_offsets(client).await, expected);
    }
}

#[tokio::test]
async fn no_command_stores_a_manifest_with_a_staged_chunk() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    let upload = create_upload(client, BUCKET, "key").await;
    let part = build_staged_part(1, [0]);
    client.put_part(&upload, part.clone()).await.unwrap();
    let insert = build_insert(BUCKET, "key", part.stripes.iter_chunks().collect());
    for rejection in [
        expect_rejection(client.insert_manifest(insert.clone()).await),
        expect_rejection(client.reserve_key(insert, None).await),
        expect_rejection(complete_upload(client, &upload, &[part]).await),
    ] {
        assert!(rejection.to_string().contains("in staging volumes"));
    }
    assert_eq!(list_staged_offsets(client).await, [0]);
}
