//! Multipart uploads and the release of their chunks.

use std::collections::BTreeSet;
use std::sync::Arc;

use clast_metadata::*;
use clast_planner::Timestamp;
use proptest::prelude::*;
use proptest::sample::Index;

use crate::fixture::*;

pub fn build_part(number: u32, offsets: impl IntoIterator<Item = u64>) -> Part {
    build_part_from_chunks(number, build_chunks(offsets))
}

pub fn build_part_from_chunks(number: u32, chunks: Arc<[ChunkRef]>) -> Part {
    Part {
        number,
        id: UniqueId::generate(),
        size: chunks.len() as u64,
        crc64: 0,
        etag: "etag".to_owned(),
        checksum: None,
        stripes: StripeList::from_plain_chunks(chunks.iter().copied()),
        section_hashes: Vec::new(),
        attachments: Vec::new(),
        created_at: Timestamp(1),
        shares_chunks: false,
        stripe_offset: None,
        mac: [0; 32],
    }
}

fn build_completion(upload: &UploadRef, parts: &[Part]) -> (Vec<(u32, UniqueId)>, ManifestInsert) {
    let chunks = parts
        .iter()
        .flat_map(|part| part.stripes.iter_chunks())
        .collect();
    let insert = ManifestInsert {
        owned_chunks: build_chunks([]),
        ..build_insert(&upload.bucket, &upload.key, chunks)
    };
    (
        parts.iter().map(|part| (part.number, part.id)).collect(),
        insert,
    )
}

pub async fn complete_upload(
    client: &Client,
    upload: &UploadRef,
    parts: &[Part],
) -> Result<Manifest, MetadataError> {
    let (part_ids, insert) = build_completion(upload, parts);
    client.complete_upload(upload, part_ids, insert).await
}

#[tokio::test]
async fn completion_keeps_its_parts_releases_the_others_and_can_be_repeated() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    let upload = create_upload(client, BUCKET, "key").await;
    let parts = [
        build_part(1, [10, 11]),
        build_part(2, [20]),
        build_part(300, [30]),
    ];
    for part in parts.iter().rev() {
        client.put_part(&upload, part.clone()).await.unwrap();
    }
    let page = client.list_parts(&upload, 1, 1).await.unwrap();
    assert_eq!((&page.parts[..], page.is_truncated), (&parts[1..2], true));
    assert!(!client.list_parts(&upload, 0, 3).await.unwrap().is_truncated);

    let manifest = complete_upload(client, &upload, &parts[..2]).await.unwrap();
    assert_eq!(
        Vec::from_iter(manifest.iter_chunks()),
        *build_chunks([10, 11, 20])
    );
    assert_eq!(
        expect_rejection(client.abort_upload(&upload).await),
        Rejection::NoSuchUpload
    );
    fixture.groups.replay_history();
    assert_eq!(
        complete_upload(client, &upload, &parts[..2]).await.unwrap(),
        manifest
    );
    let state = client.get_upload(&upload).await.unwrap();
    assert!(
        matches!(state, UploadState::Completed { size: 3, winner, .. } if winner.stripes == manifest.stripes)
    );
    assert_eq!(fixture.list_released_offsets().await, [30]);
}

#[tokio::test]
async fn chunks_shared_with_the_source_of_a_copy_are_never_released() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    let build_shared_part = |number, offset| Part {
        shares_chunks: true,
        ..build_part(number, [offset])
    };
    for must_abort in [true, false] {
        let upload = create_upload(client, BUCKET, "key").await;
        // Replaced, listed and omitted.
        let parts = [
            build_shared_part(1, 1),
            build_shared_part(1, 2),
            build_shared_part(2, 3),
        ];
        for part in &parts {
            client.put_part(&upload, part.clone()).await.unwrap();
        }
        if must_abort {
            client.abort_upload(&upload).await.unwrap();
        } else {
            complete_upload(client, &upload, &parts[1..2])
                .await
                .unwrap();
        }
        expect_rejection(client.put_part(&upload, build_shared_part(3, 4)).await);
    }
    fixture.groups.replay_history();
    assert!(fixture.list_released_offsets().await.is_empty());
}

#[tokio::test]
async fn completion_loses_a_race_with_a_replacement_or_an_abort() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    let upload = create_upload(client, BUCKET, "key").await;
    let parts = [build_part(1, [1]), build_part(1, [2])];
    for part in &parts {
        client.put_part(&upload, part.clone()).await.unwrap();
    }
    let result = complete_upload(client, &upload, &parts[..1]).await;
    assert_eq!(
        expect_rejection(result),
        Rejection::PartChanged { part_number: 1 }
    );
    assert_eq!(fixture.list_released_offsets().await, [1]);

    client.abort_upload(&upload).await.unwrap();
    assert_eq!(
        expect_rejection(complete_upload(client, &upload, &parts[1..]).await),
        Rejection::NoSuchUpload
    );
    assert_eq!(
        expect_rejection(client.put_part(&upload, build_part(2, [3])).await),
        Rejection::NoSuchUpload
    );
    fixture.groups.replay_history();
    assert_eq!(
        expect_rejection(client.get_upload(&upload).await),
        Rejection::NoSuchUpload
    );
    assert_eq!(client.get_manifest(BUCKET, "key").await.unwrap(), None);
    assert_eq!(fixture.list_released_offsets().await, [1, 2, 3]);
}

#[tokio::test]
async fn part_refused_for_size_stays_refused_when_the_upload_shrinks() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    let upload = create_upload(client, BUCKET, "key").await;
    let limit = MAX_CHUNK_COUNT as u64;
    for part in [
        build_part(1, 0..1),
        build_part(2, 1..limit),
        build_part(3, limit..2 * limit),
    ] {
        client.put_part(&upload, part).await.unwrap();
    }
    let refused = build_part(4, [2 * limit]);
    expect_rejection(client.put_part(&upload, refused.clone()).await);
    client.put_part(&upload, build_part(1, [])).await.unwrap();
    expect_rejection(client.put_part(&upload, refused).await);
    assert_eq!(fixture.list_released_offsets().await, [0, 2 * limit]);
}

/// A step of the gateways that work on two uploads of one key.
#[derive(Clone, Debug)]
enum Step {
    PutPart(u32),
    /// Reads the parts for a later completion.
    ListParts,
    /// Completes with the parts last read, optionally with a relocated copy of the first chunk.
    Complete {
        relocates: bool,
    },
    Abort,
    PutObject,
    Duplicate(Index),
}

fn generate_steps() -> impl Strategy<Value = Vec<(usize, Step)>> {
    let step = prop_oneof![
        10 => (1..4_u32).prop_map(Step::PutPart),
        6 => Just(Step::ListParts),
        3 => any::<bool>().prop_map(|relocates| Step::Complete { relocates }),
        1 => Just(Step::Abort),
        1 => Just(Step::PutObject),
        8 => any::<Index>().prop_map(Step::Duplicate),
    ];
    prop::collection::vec((0..2_usize, step), 0..40)
}

/// Rejections are expected and ignored: the caller checks the resulting state.
async fn execute_step(
    fixture: &Fixture,
    (upload, listed_parts): &mut (UploadRef, Vec<Part>),
    step: Step,
    chunk_count: &mut u64,
) {
    let client = &fixture.client;
    let mut write_chunk = || [std::mem::replace(chunk_count, *chunk_count + 1)];
    let result = match step {
        Step::PutPart(number) => {
            client
                .put_part(upload, build_part(number, write_chunk()))
                .await
        }
        Step::ListParts => client
            .list_parts(upload, 0, 10)
            .await
            .map(|page| *listed_parts = page.parts),
        Step::Complete { .. } if listed_parts.is_empty() => Ok(()),
        Step::Complete { relocates } => {
            let (part_ids, mut insert) = build_completion(upload, listed_parts);
            if relocates {
                insert.owned_chunks = build_chunks(write_chunk());
                let kept_chunks = insert.manifest.stripes.iter_chunks().skip(1);
                let chunks = insert.owned_chunks.iter().copied().chain(kept_chunks);
                insert.manifest.stripes = StripeList::from_plain_chunks(chunks);
            }
            client
                .complete_upload(upload, part_ids, insert)
                .await
                .map(drop)
        }
        Step::Abort => client.abort_upload(upload).await,
        Step::PutObject => client
            .insert_manifest(build_insert(
                BUCKET,
                &upload.key,
                build_chunks(write_chunk()),
            ))
            .await
            .map(drop),
        Step::Duplicate(index) => {
            fixture
                .groups
                .apply_proposal(index.get(&fixture.groups.history.lock()))
                .unwrap();
            Ok(())
        }
    };
    if result.is_err() {
        assert!(matches!(
            expect_rejection(result),
            Rejection::NoSuchUpload | Rejection::PartChanged { .. }
        ));
    }
}

#[test]
fn a_chunk_is_released_exactly_when_it_becomes_unreachable() {
    check_property(generate_steps(), async |fixture, steps| {
        let client = &fixture.client;
        fixture.clear_release_queues().await;
        fixture.groups.history.lock().clear();
        let key = UniqueId::generate().to_string();
        let mut uploads = Vec::new();
        for _ in 0..2 {
            uploads.push((create_upload(client, BUCKET, &key).await, Vec::new()));
        }
        let mut chunk_count = 0;
        for (index, step) in steps {
            execute_step(fixture, &mut uploads[index], step, &mut chunk_count).await;
            let manifest = client.get_manifest(BUCKET, &key).await.unwrap();
            let mut chunk_lists = Vec::from_iter(manifest.map(|manifest| manifest.stripes));
            for (upload, _) in &uploads {
                let parts = client
                    .list_parts(upload, 0, 10)
                    .await
                    .into_iter()
                    .flat_map(|page| page.parts);
                chunk_lists.extend(parts.map(|part| part.stripes));
            }
            let reachable = BTreeSet::from_iter(
                chunk_lists
                    .iter()
                    .flat_map(StripeList::iter_chunks)
                    .map(|chunk| chunk.address.offset),
            );
            // The queue only grows here, so this also shows that no released chunk returns.
            let expected =
                Vec::from_iter((0..chunk_count).filter(|offset| !reachable.contains(offset)));
            assert_eq!(fixture.list_released_offsets().await, expected);
        }
    });
}

#[tokio::test]
async fn part_with_a_stripe_offset_must_lie_within_shared_stripes() {
    let client = Fixture::start().await.client;
    let upload = create_upload(&client, "bucket", "key").await;
    for (offset, shares_chunks, is_valid) in [
        (1, true, true),
        (2, true, false),
        (u64::MAX, true, false),
        (1, false, false),
    ] {
        let mut part = build_part_from_chunks(1, build_chunks([1, 2]));
        part.size -= 1;
        (part.stripe_offset, part.shares_chunks) = (Some(offset), shares_chunks);
        assert_eq!(client.put_part(&upload, part).await.is_ok(), is_valid);
    }
}

/// Returns a part of one byte for each of `numbers`, which own the stripes of `whole` together.
pub fn build_group(whole: &Part, numbers: &[u32]) -> Vec<Part> {
    Vec::from_iter((0..).zip(numbers).map(|(offset, &number)| Part {
        number,
        id: UniqueId::generate(),
        size: 1,
        stripe_offset: Some(offset),
        ..whole.clone()
    }))
}

#[tokio::test]
async fn stripes_of_a_group_are_released_with_its_last_part() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    let upload = create_upload(client, BUCKET, "key").await;
    let put_group = async |offsets, numbers: &[u32]| {
        let group = build_group(&build_part(0, offsets), numbers);
        client.put_parts(&upload, group).await
    };
    put_group(0..3, &[1, 2, 3]).await.unwrap();
    client.put_part(&upload, build_part(1, [9])).await.unwrap();
    put_group(10..13, &[2, 4, 4]).await.unwrap();
    fixture.groups.replay_history();
    assert!(fixture.list_released_offsets().await.is_empty());
    put_group(20..22, &[3, 5]).await.unwrap();
    fixture.groups.replay_history();
    assert_eq!(fixture.list_released_offsets().await, [0, 1, 2]);

    let parts = client.list_parts(&upload, 0, 10).await.unwrap().parts;
    let offsets = Vec::from_iter(parts.iter().map(|part| part.stripe_offset));
    assert_eq!(offsets, [None, Some(0), Some(0), Some(2), Some(1)]);
    complete_upload(client, &upload, &parts[..2]).await.unwrap();
    let rejection = expect_rejection(put_group(30..32, &[6, 7]).await);
    assert_eq!(rejection, Rejection::NoSuchUpload);
    fixture.groups.replay_history();
    assert_eq!(
        fixture.list_released_offsets().await,
        [0, 1, 2, 20, 21, 30, 31]
    );
}

#[tokio::test]
async fn group_with_an_invalid_part_adds_none() {
    let client = Fixture::start().await.client;
    let upload = create_upload(&client, BUCKET, "key").await;
    let mut different_stripes = build_group(&build_part(0, 0..2), &[1, 2]);
    different_stripes[1].stripes = build_part(0, 2..4).stripes;
    let beyond_stripes = build_group(&build_part(0, 0..2), &[1, 2, 3]);
    for group in [different_stripes, beyond_stripes, Vec::new()] {
        let rejection = expect_rejection(client.put_parts(&upload, group).await);
        assert!(matches!(rejection, Rejection::InvalidArgument(_)));
    }
    assert_eq!(client.list_parts(&upload, 0, 10).await.unwrap().parts, []);
}
