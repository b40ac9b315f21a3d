//! No change of what time queries serve takes effect at a final time.

use clast_planner::Timestamp;

use super::*;

#[tokio::test]
async fn only_changes_of_query_answers_are_refused_at_a_final_time() {
    let client = &Fixture::start().await.client;
    let state = publish_state(client, &reserve_key(client, build_write("key", [1])).await).await;
    let time = Timestamp::now();
    assert_eq!(client.is_time_final(time).await, Ok(false));
    client.finalize_time(time).await.unwrap();
    assert_eq!(client.is_time_final(time).await, Ok(true));

    let mut insert = build_write("late", [2]);
    insert.manifest.created_at = time;
    let refusal = expect_rejection(client.reserve_key(insert.clone(), None).await);
    assert!(matches!(refusal, Rejection::FinalTime(final_time) if final_time >= time));
    insert.secondary_rows.clear();
    reserve_key(client, insert).await;

    let withdrawal = CorrectionAction::Withdraw("reason".into());
    for (action, expected) in [(CorrectionAction::Exclude, false), (withdrawal, true)] {
        let mut exclusion = Exclusion {
            revision: 1,
            ..Exclusion::default()
        };
        exclusion.add_correction(Correction {
            time,
            access_key: String::new(),
            action,
        });
        let insert = ManifestInsert {
            manifest: state.manifest.clone(),
            owned_chunks: [].into(),
            secondary_rows: Vec::new(),
        };
        let result = client
            .reserve_change(state.get_version(), insert, exclusion)
            .await;
        assert_eq!(result.is_ok(), expected, "{result:?}");
    }
}

#[tokio::test]
async fn clock_that_is_an_hour_off_can_neither_finalize_nor_supersede() {
    let (client, name) = (&Fixture::start().await.client, FileName::new(BUCKET, "key"));
    let now = Timestamp::now();
    let [earlier, later] = [now.0 - 3_600_000, now.0 + 3_600_000].map(Timestamp);
    assert!(client.finalize_time(later).await.is_err());
    assert_eq!(client.is_time_final(now).await, Ok(false));
    assert!(
        client
            .check_supersession_time(&name, earlier)
            .await
            .is_err()
    );
    assert_eq!(client.check_supersession_time(&name, now).await, Ok(()));
}

#[tokio::test]
async fn clock_that_is_29_minutes_behind_can_supersede() {
    let (client, name) = (&Fixture::start().await.client, FileName::new(BUCKET, "key"));
    let time = Timestamp(Timestamp::now().0 - 29 * 60_000);
    assert_eq!(client.check_supersession_time(&name, time).await, Ok(()));
}

#[tokio::test]
async fn searches_report_a_change_from_its_announcement_to_its_publication() {
    let client = &Fixture::start().await.client;
    let mut insert = build_write("key", [1]);
    let name = insert.manifest.get_name();
    let list_announcements = async || {
        let mut receiver = client.subscribe_to_pending_changes();
        let selector = RowSelector {
            patterns: [(); 4].map(|()| vec!["OTHER".to_owned()]),
            interval: 0..=0,
            as_of: None,
        };
        let (buckets, selectors) = ([BUCKET.to_owned()], [selector]);
        let admit_page = |_| Ok::<_, MetadataError>(());
        (client
            .find_rows_by_name(&buckets, &selectors, 1, admit_page)
            .await)
            .unwrap();
        let changes = receiver.try_recv().unwrap_or_default();
        assert_eq!(client.list_dated_changes().await.unwrap(), *changes);
        Vec::from_iter(changes.iter().map(|change| change.announcement))
    };
    let (manifest, rows) = (insert.manifest.clone(), insert.secondary_rows.clone());
    let announce_change = async || {
        client
            .announce_change(&manifest, Some(&rows))
            .await
            .unwrap()
    };

    let (cancelled_id, _) = announce_change().await;
    assert_eq!(list_announcements().await, [cancelled_id]);
    (client
        .cancel_announcements(name.clone(), cancelled_id.unwrap())
        .await)
        .unwrap();
    assert_eq!(list_announcements().await, []);
    // A writer that loses the race.
    client.announce_change(&manifest, None).await.unwrap();
    let (id, time) = announce_change().await;
    insert.manifest.created_at = time;
    let refusal = client.reserve_announced_key(insert.clone(), None, cancelled_id);
    assert_eq!(expect_rejection(refusal.await), Rejection::FinalTime(time));

    (client.reserve_announced_key(insert, None, id).await).unwrap();
    assert_eq!(list_announcements().await, [None]);
    let state = client.get_key_state(name.clone()).await.unwrap().unwrap();
    publish_state(client, &state).await;
    assert_eq!(list_announcements().await, []);
}
