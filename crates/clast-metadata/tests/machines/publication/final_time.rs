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
