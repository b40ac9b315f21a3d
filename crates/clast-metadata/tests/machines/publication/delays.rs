//! A change that is published late counts for a past time only from its publication.

use std::time::Duration;

use clast_planner::Timestamp;
use clast_rpc::{FormatVersion, Role};

use super::*;
use crate::transport::LocalGroups;

/// Publishes `state` as a gateway does, which states the current time.
async fn publish_now(client: &Client, state: &KeyState) -> KeyState {
    let copy = StoredCopy {
        version: state.get_version(),
        chunks: build_chunks([99]),
        is_shared: false,
    };
    client.publish_state(state, copy).await.unwrap()
}

async fn reserve_correction(client: &Client, state: &KeyState, time: u64) -> KeyState {
    let mut exclusion = state.exclusion.clone();
    exclusion.revision = state.compute_next_revision(exclusion.revision);
    exclusion.add_correction(Correction {
        time: Timestamp(time),
        access_key: String::new(),
        action: CorrectionAction::Exclude,
    });
    let insert = ManifestInsert {
        manifest: state.manifest.clone(),
        owned_chunks: [].into(),
        secondary_rows: Vec::new(),
    };
    let reservation = client.reserve_change(state.get_version(), insert, exclusion);
    reservation.await.unwrap()
}

async fn is_served(client: &Client, time: u64) -> bool {
    !list_row_starts_at(client, Some(Timestamp(time)))
        .await
        .is_empty()
}

#[tokio::test]
async fn late_upload_counts_from_its_publication_whatever_the_order_of_its_copies() {
    let client = &Fixture::start().await.client;
    let insert = build_write("key", [1]);
    let reserved = reserve_key(client, insert.clone()).await;
    let (start, min_end) = (insert.manifest.created_at, Timestamp::now());
    let pending = publish_now(client, &reserved).await;
    assert!(pending.copy_chunks.is_empty());
    assert_eq!(list_row_starts(client).await, [1]);
    let published = publish_now(client, &pending).await;
    assert!(!published.copy_chunks.is_empty());
    assert_eq!(publish_now(client, &reserved).await, published);
    assert_eq!(published.manifest, insert.manifest);
    let end = published.exclusion.delays[&start];
    assert!(end >= min_end);
    let check_answers = async |client| {
        for (time, expected) in [(start.0, false), (end.0 - 1, false), (end.0, true)] {
            assert_eq!(is_served(client, time).await, expected, "{time}");
        }
    };
    check_answers(client).await;

    // The last of these is a change that was made while the copy with the delay was absent.
    let later = Exclusion {
        revision: u64::MAX / 2,
        ..Exclusion::default()
    };
    let (delayed, later) = (Some(published.exclusion), Some(later));
    let orders = [[&None, &delayed], [&delayed, &None], [&later, &delayed]];
    let fixtures = futures::future::join_all(orders.map(|_| Fixture::start())).await;
    for (exclusions, fixture) in orders.into_iter().zip(&fixtures) {
        *fixture.groups.skips_retries.lock() = true;
        let (client, group) = (&fixture.client, begin_recovery(&fixture.client, 1).await);
        for exclusion in exclusions.map(Clone::clone) {
            let restoration = client.restore_manifest(1, insert.clone(), None, None, exclusion);
            restoration.await.unwrap();
        }
        client.finish_recovery(group, 1).await.unwrap();
        check_answers(client).await;
    }
}

#[tokio::test]
async fn late_correction_counts_from_its_publication() {
    let client = &Fixture::start().await.client;
    let state = publish_state(client, &reserve_key(client, build_write("key", [1])).await).await;
    let reserved = reserve_correction(client, &state, 1000).await;
    let published = publish_now(client, &publish_now(client, &reserved).await).await;
    assert_eq!(published.exclusion.history, reserved.exclusion.history);
    let end = published.exclusion.delays[&Timestamp(1000)].0;
    for (time, expected) in [(999, true), (1000, true), (end - 1, true), (end, false)] {
        assert_eq!(is_served(client, time).await, expected, "{time}");
    }
}

#[tokio::test]
async fn other_publications_need_no_second_copy() {
    let fixture = Fixture::start().await;
    let publish_once = async |client, reserved: KeyState| {
        let published = publish_now(client, &reserved).await;
        assert_eq!(published.get_version(), reserved.get_version());
        assert!(!published.copy_chunks.is_empty());
        published
    };
    let (client, future_time) = (&fixture.client, Timestamp::now().0 + 3_600_000);
    let [mut prompt, mut unindexed] = ["prompt", "unindexed"].map(|key| build_write(key, [1, 2]));
    prompt.manifest.created_at = Timestamp(future_time);
    unindexed.secondary_rows.clear();
    let state = publish_once(client, reserve_key(client, prompt).await).await;
    publish_once(
        client,
        reserve_correction(client, &state, future_time).await,
    )
    .await;
    let state = publish_once(client, reserve_key(client, unindexed).await).await;
    publish_once(client, reserve_revision(client, &state, 3).await).await;

    let groups = LocalGroups::open_in_format_1(PROFILE).into();
    let client = &connect_client(&groups, Role::Gateway, "gateway-1", "site-0");
    groups.activate_format(FormatVersion::V17);
    publish_once(client, reserve_key(client, build_write("key", [1])).await).await;
}

#[tokio::test]
#[should_panic(expected = "the file is served for a time before its publication")]
async fn known_issue_delayed_publication_command_counts_from_its_arrival() {
    let (sender, receiver) = (Fixture::start().await, Fixture::start().await);
    let mut insert = build_write("key", [1]);
    insert.manifest.created_at = Timestamp::now();
    reserve_key(&receiver.client, insert.clone()).await;
    publish_now(&sender.client, &reserve_key(&sender.client, insert).await).await;
    let command = sender.groups.history.lock().pop().unwrap();

    tokio::time::sleep(Duration::from_millis(2100)).await;
    let time = Timestamp::now().0;
    receiver.groups.apply_proposal(&command).unwrap();
    let state = receiver.client.get_key_state(FileName::new(BUCKET, "key"));
    publish_now(&receiver.client, &state.await.unwrap().unwrap()).await;
    assert!(
        !is_served(&receiver.client, time).await,
        "the file is served for a time before its publication"
    );
}
