//! The revisions and exclusions of keys across a recovery.
//!
//! The retry of a restore answers `Present` instead of `Inserted`, so these tests set `skips_retries`.

use super::*;

#[tokio::test]
async fn recovery_releases_no_chunk_of_an_earlier_revision() {
    for survivor_has_revision in [false, true] {
        let fixture = Fixture::start().await;
        *fixture.groups.skips_retries.lock() = true;
        let (client, original) = (&fixture.client, build_write("key", [1, 2]));
        let state = publish_state(client, &reserve_key(client, original.clone()).await).await;
        if survivor_has_revision {
            publish_state(client, &reserve_revision(client, &state, 3).await).await;
        }
        let (group, revision) = (begin_recovery(client, 1).await, build_revision(&state, 3));
        let restoration = client.restore_manifest(1, revision.clone(), Some(original), None, None);
        restoration.await.unwrap();
        client.finish_recovery(group, 1).await.unwrap();
        resolve_superseded_chunks(client).await;
        let manifest = client.get_manifest(BUCKET, "key").await;
        assert_eq!(manifest, Ok(Some(revision.manifest)));
        assert!(fixture.list_released_offsets().await.is_empty());
    }
}

#[tokio::test]
async fn restored_exclusion_applies_only_to_the_content_of_its_copy() {
    let exclusion = Some(Exclusion {
        is_excluded: true,
        revision: 1,
        ..Exclusion::default()
    });
    for has_same_content in [false, true] {
        for is_lost_write_first in [false, true] {
            let fixture = Fixture::start().await;
            *fixture.groups.skips_retries.lock() = true;
            let client = &fixture.client;
            let (lost, mut later) = (build_write("key", [1]), build_write("key", [2]));
            later.manifest.content_hash.0[0] ^= u8::from(!has_same_content);
            let mut copies = [
                (later, Some(lost.clone()), None),
                (lost, None, exclusion.clone()),
            ];
            if is_lost_write_first {
                copies.reverse();
            }
            let group = begin_recovery(client, 1).await;
            for (insert, replaced, exclusion) in copies {
                let restoration = client.restore_manifest(1, insert, replaced, None, exclusion);
                restoration.await.unwrap();
            }
            client.finish_recovery(group, 1).await.unwrap();
            let expected = Vec::from_iter((!has_same_content).then_some(2));
            assert_eq!(list_row_starts(client).await, expected);
        }
    }
}

#[tokio::test]
async fn revision_after_a_recovery_exceeds_those_of_the_lost_history() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    let state = publish_state(client, &reserve_key(client, build_write("key", [1])).await).await;
    let lost_revision = (0..1000).fold(0, |revision, _| state.compute_next_revision(revision));
    let group = begin_recovery(client, 1).await;
    client.finish_recovery(group, 1).await.unwrap();
    let state = client.get_key_state(state.manifest.get_name()).await;
    assert!(state.unwrap().unwrap().compute_next_revision(0) > lost_revision);
}

#[tokio::test]
async fn returning_correction_is_merged_with_those_made_in_its_absence() {
    use CorrectionAction::{Reinstate, Supersede, Withdraw};
    let build_exclusion = |revision: u64, actions: Vec<CorrectionAction>| {
        let mut exclusion = Exclusion {
            revision,
            ..Exclusion::default()
        };
        for action in actions {
            exclusion.add_correction(Correction {
                time: clast_planner::Timestamp(revision),
                access_key: String::new(),
                action,
            });
        }
        exclusion
    };
    let lost = build_exclusion(1, vec![Supersede("new".into())]);
    let later = build_exclusion(1 << 40, vec![Withdraw("reason".into()), Reinstate]);
    for exclusions in [[&lost, &later, &lost], [&later, &lost, &later]] {
        let fixture = Fixture::start().await;
        *fixture.groups.skips_retries.lock() = true;
        let (client, insert) = (&fixture.client, build_write("key", [1]));
        let group = begin_recovery(client, 1).await;
        for exclusion in exclusions.map(Clone::clone) {
            let restoration =
                client.restore_manifest(1, insert.clone(), None, None, Some(exclusion));
            restoration.await.unwrap();
        }
        client.finish_recovery(group, 1).await.unwrap();
        let merged = client.get_exclusion(BUCKET, "key").await.unwrap();
        assert_eq!(merged.history, [&lost.history[..], &later.history].concat());
        assert!(merged.is_excluded && merged.revision > later.revision);
    }
}

#[tokio::test]
async fn chunk_that_a_returning_copy_shares_is_released_after_its_revision() {
    let fixture = Fixture::start().await;
    *fixture.groups.skips_retries.lock() = true;
    let client = &fixture.client;
    let source = reserve_key(client, build_write("source", [1, 2])).await;
    publish_state(client, &source).await;
    publish_state(client, &reserve_revision(client, &source, 3).await).await;
    let revise_key = async |name| {
        let state = client.get_key_state(name).await.unwrap().unwrap();
        publish_state(client, &reserve_revision(client, &state, 4).await).await;
    };
    // The copy has the shard of its source, whose search then finds the chunk referenced too.
    let shard = client.compute_shard(BUCKET, "source");
    let mut keys = (0..).map(|index| format!("copy-{index}"));
    let key = keys.find(|key| client.compute_shard(BUCKET, key) == shard);
    let copy = ManifestInsert {
        owned_chunks: build_chunks([]),
        ..build_write(&key.unwrap(), [1, 2])
    };
    let restoration = client.restore_manifest(OPEN_SHARD_EPOCH, copy, None, None, None);
    restoration.await.unwrap();
    let mut resolved_counts = Vec::new();
    for _ in 0..2 {
        let resolution =
            client.resolve_superseded_chunks(shard, false, Default::default(), revise_key);
        resolved_counts.push(resolution.await.unwrap());
    }
    assert_eq!(resolved_counts, [2, 1]);
    assert_eq!(fixture.list_released_offsets().await, [1]);
}
