//! Reservation, publication and revision of keys.

mod availability;
mod backfill;
mod confirmations;
mod fenced_ranges;
mod final_time;
mod positions;
mod restored_keys;
mod usage;

use std::sync::Mutex;

use bytes::Bytes;
use clast_metadata::*;
use clast_raft::GroupId;

use crate::fixture::*;
use crate::transport::SHARD_COUNT;
use crate::uploads::build_part;

/// Builds a write with one secondary row. Its first chunk offset also serves as its MAC.
fn build_write<const N: usize>(key: &str, offsets: [u64; N]) -> ManifestInsert {
    let mut insert = build_insert(BUCKET, key, build_chunks(offsets));
    insert.manifest.write_id = UniqueId::generate();
    insert.manifest.mac = [offsets[0] as u8; 32];
    insert.secondary_rows = vec![SecondaryRow {
        names: [(); 4].map(|()| "name".to_owned()),
        interval: offsets[0] as i64..=100,
        value: Bytes::new(),
    }];
    insert
}

/// Builds a revision of `state` that replaces its first chunk by the one at `offset`.
fn build_revision(state: &KeyState, offset: u64) -> ManifestInsert {
    let kept_offset = state.manifest.iter_chunks().nth(1).unwrap().address.offset;
    let mut insert = build_write(&state.manifest.key, [offset, kept_offset]);
    insert.manifest.write_id = state.manifest.write_id;
    insert.manifest.revision = state.manifest.revision + 1;
    insert.manifest.attachment_revision = insert.manifest.revision;
    insert.owned_chunks = build_chunks([offset]);
    insert
}

async fn reserve_key(client: &Client, insert: ManifestInsert) -> KeyState {
    match client.reserve_key(insert, None).await.unwrap() {
        Reservation::Decided(state) => *state,
        other => panic!("expected a decision, got {other:?}"),
    }
}

async fn reserve_revision(client: &Client, state: &KeyState, offset: u64) -> KeyState {
    let insert = build_revision(state, offset);
    let reservation = client.reserve_change(state.get_version(), insert, state.exclusion.clone());
    reservation.await.unwrap()
}

async fn publish_state(client: &Client, state: &KeyState) -> KeyState {
    let copy = StoredCopy {
        version: state.get_version(),
        chunks: build_chunks([99]),
        is_shared: false,
    };
    let publication = client.publish_key(state.manifest.get_name(), copy);
    publication.await.unwrap()
}

/// Closes the shard of "key", and returns its group.
async fn begin_recovery(client: &Client, epoch: u32) -> GroupId {
    let group = GroupId::Catalog(client.compute_shard(BUCKET, "key"));
    let command = encode_recovery_start(group, epoch);
    client.raft().propose(group, command).await.unwrap();
    group
}

/// Returns the interval starts of the visible secondary rows.
async fn list_row_starts(client: &Client) -> Vec<i64> {
    let selectors = [RowSelector {
        as_of: None,
        patterns: [(); 4].map(|()| vec!["*".to_owned()]),
        interval: 0..=100,
    }];
    let (buckets, admit_page) = ([BUCKET.to_owned()], |_| Ok::<_, MetadataError>(()));
    let rows = client.find_secondary_rows(&buckets, &selectors, 100, admit_page);
    let rows = rows.await.unwrap().into_iter();
    rows.map(|(_, found)| *found.row.interval.start()).collect()
}

/// Returns the keys that share a superseded chunk.
async fn resolve_superseded_chunks(client: &Client) -> Vec<String> {
    let keys = Mutex::new(Vec::new());
    for shard in 0..SHARD_COUNT {
        let add_key = async |name: FileName| keys.lock().unwrap().push(name.key);
        let resolution =
            client.resolve_superseded_chunks(shard, false, Default::default(), add_key);
        resolution.await.unwrap();
    }
    keys.into_inner().unwrap()
}

#[tokio::test]
async fn reserved_key_is_invisible_and_excludes_other_writers() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    let request = ListRequest {
        bucket: BUCKET.to_owned(),
        limit: 10,
        ..ListRequest::default()
    };
    let state = reserve_key(client, build_write("key", [1])).await;
    assert_eq!(reserve_key(client, build_write("key", [2])).await, state);
    let format1_insert = client.insert_manifest(build_write("key", [3])).await;
    assert_eq!(expect_rejection(format1_insert), Rejection::Conflict);
    assert_eq!(client.get_manifest(BUCKET, "key").await, Ok(None));
    assert_eq!(client.list_objects(&request).await.unwrap().items, []);
    assert!(list_row_starts(client).await.is_empty());
    let shard = client.compute_shard(BUCKET, "key");
    let pending_names = client.list_pending_keys(shard).await.unwrap();
    assert_eq!(pending_names, [state.manifest.get_name()]);

    publish_state(client, &state).await;
    fixture.groups.replay_history();
    assert_eq!(
        client.get_manifest(BUCKET, "key").await,
        Ok(Some(state.manifest))
    );
    assert_eq!(client.list_objects(&request).await.unwrap().items.len(), 1);
    assert_eq!(list_row_starts(client).await, [1]);
    assert_eq!(client.list_pending_keys(shard).await, Ok(Vec::new()));
    assert!(fixture.list_released_offsets().await.is_empty());
}

#[tokio::test]
async fn index_lists_exactly_the_pending_keys() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    // More keys than the index has rows, so that some share one.
    let keys = (0..).map(|index| index.to_string());
    let keys = keys.filter(|key| client.compute_shard(BUCKET, key) == 0);
    let mut states = Vec::new();
    for key in keys.take(300) {
        states.push(reserve_key(client, build_write(&key, [1])).await);
    }
    for state in states.split_off(150) {
        publish_state(client, &state).await;
    }
    let mut expected = Vec::from_iter(states.iter().map(|state| state.manifest.get_name()));
    let mut names = client.list_pending_keys(0).await.unwrap();
    expected.sort();
    names.sort();
    assert_eq!(names, expected);
}

#[tokio::test]
async fn exclusion_takes_effect_at_its_publication() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    let insert = build_write("key", [1]);
    let state = publish_state(client, &reserve_key(client, insert.clone()).await).await;
    let exclusion = Exclusion {
        is_excluded: true,
        revision: 1,
        ..Exclusion::default()
    };
    let reservation = client.reserve_change(state.get_version(), insert, exclusion.clone());
    let pending = reservation.await.unwrap();
    fixture.groups.replay_history();
    assert_eq!(list_row_starts(client).await, [1]);
    publish_state(client, &pending).await;
    fixture.groups.replay_history();
    assert!(list_row_starts(client).await.is_empty());
}

#[tokio::test]
async fn superseded_chunk_is_released_only_after_its_last_reference() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    let build_copy = |key| ManifestInsert {
        owned_chunks: build_chunks([]),
        secondary_rows: Vec::new(),
        ..build_write(key, [1, 2])
    };
    // A duplicate of this command releases those of its chunks that the key does not use.
    let source = client.insert_manifest(build_write("source", [1, 2])).await;
    let source = client.get_key_state(source.unwrap().get_name()).await;
    let source = publish_state(client, &source.unwrap().unwrap()).await;
    let copy = reserve_key(client, build_copy("copy")).await;

    let revised = reserve_revision(client, &source, 3).await;
    assert_eq!(reserve_revision(client, &source, 4).await, revised);
    assert_eq!(list_row_starts(client).await, [1]);
    publish_state(client, &revised).await;
    assert_eq!(resolve_superseded_chunks(client).await, ["copy"]);
    fixture.groups.replay_history();
    assert_eq!(list_row_starts(client).await, [3]);
    assert_eq!(fixture.list_released_offsets().await, [4]);
    assert_eq!(
        client.reserve_key(build_copy("late copy"), None).await,
        Ok(Reservation::SupersededChunks(vec![
            source.manifest.iter_chunks().next().unwrap().address
        ]))
    );

    let copy = publish_state(client, &copy).await;
    publish_state(client, &reserve_revision(client, &copy, 5).await).await;
    assert!(resolve_superseded_chunks(client).await.is_empty());
    fixture.groups.replay_history();
    assert_eq!(fixture.list_released_offsets().await, [1, 4]);
}

#[tokio::test]
async fn returning_copy_is_restored_if_its_shared_chunk_was_released() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    let source = reserve_key(client, build_write("source", [1, 2])).await;
    publish_state(client, &source).await;
    publish_state(client, &reserve_revision(client, &source, 3).await).await;
    assert!(resolve_superseded_chunks(client).await.is_empty());
    assert_eq!(fixture.list_released_offsets().await, [1]);

    // The retry of a restore answers `Present` instead of `Inserted`.
    *fixture.groups.skips_retries.lock() = true;
    let copy = build_write("copy", [1, 2]);
    let restoration = client.restore_manifest(OPEN_SHARD_EPOCH, copy, None, None, None);
    restoration.await.unwrap();
    assert_eq!(resolve_superseded_chunks(client).await, ["copy"]);
}

#[tokio::test]
async fn requested_copy_does_not_undo_what_is_restored_to_an_open_shard() {
    let fixture = Fixture::start().await;
    *fixture.groups.skips_retries.lock() = true;
    let (client, name) = (&fixture.client, FileName::new(BUCKET, "key"));
    let load_state = async || client.get_key_state(name.clone()).await.unwrap().unwrap();
    let restore_manifest = |insert, replaced, copy| {
        client.restore_manifest(OPEN_SHARD_EPOCH, insert, replaced, copy, None)
    };
    let original = build_write("key", [1, 2]);
    restore_manifest(original.clone(), None, None)
        .await
        .unwrap();
    let stale_state = load_state().await;
    let revision = build_revision(&stale_state, 3);
    let copy = StoredCopy {
        version: KeyVersion::new(&revision.manifest, &Exclusion::default()),
        chunks: build_chunks([98]),
        is_shared: false,
    };
    restore_manifest(revision.clone(), Some(original), Some(copy))
        .await
        .unwrap();
    assert_eq!(
        publish_state(client, &stale_state).await.manifest,
        revision.manifest
    );

    let exclusion = Exclusion {
        is_excluded: true,
        revision: 1,
        ..Exclusion::default()
    };
    let restoration =
        client.restore_exclusion(OPEN_SHARD_EPOCH, &stale_state.manifest, exclusion.clone());
    restoration.await.unwrap();
    let shard = client.compute_shard(BUCKET, "key");
    assert_eq!(
        client.list_pending_keys(shard).await,
        Ok(vec![name.clone()])
    );
    assert_eq!(
        load_state().await.get_version(),
        KeyVersion::new(&revision.manifest, &exclusion)
    );
}

#[tokio::test]
async fn recovery_discards_a_pending_completion_without_releasing_it() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    let (upload, part) = (
        create_upload(client, BUCKET, "key").await,
        build_part(1, [1]),
    );
    client.put_part(&upload, part.clone()).await.unwrap();
    let insert = ManifestInsert {
        owned_chunks: build_chunks([]),
        ..build_write("key", [1])
    };
    let completed = CompletedParts {
        upload: upload.clone(),
        parts: vec![(1, part.id)],
    };
    client.reserve_key(insert, Some(completed)).await.unwrap();
    fixture.groups.replay_history();
    assert!(fixture.list_released_offsets().await.is_empty());
    let state = client.get_upload(&upload).await;
    assert!(matches!(state, Ok(UploadState::Completed { .. })));

    let group = begin_recovery(client, 1).await;
    client.finish_recovery(group, 1).await.unwrap();
    let rejection = expect_rejection(client.get_upload(&upload).await);
    assert_eq!(rejection, Rejection::NoSuchUpload);
    let mut later = build_write("key", [2]);
    let refusal = client.reserve_key(later.clone(), None).await;
    assert_eq!(refusal, Ok(Reservation::StaleRecoveryEpoch(1)));
    later.manifest.recovery_epoch = 1;
    assert_eq!(
        reserve_key(client, later.clone()).await.manifest,
        later.manifest
    );
    assert!(fixture.list_released_offsets().await.is_empty());
}
