//! Usage, growth, bucket totals and changes of access keys, under repeated commands.

use bytes::Bytes;
use clast_metadata::*;
use clast_planner::Timestamp;

use crate::fixture::*;

#[tokio::test]
async fn usage_counts_each_batch_once_and_is_listed_by_day_across_pages() {
    let fixture = Fixture::start().await;
    let rows = Vec::from_iter((0..9000).map(|index| DailyUsage {
        day: Day(index % 4),
        key: UsageKey {
            network: (index >= 4).then(|| index.to_string()),
            ..UsageKey::default()
        },
        counts: UsageCounts {
            request_count: 1,
            ..UsageCounts::default()
        },
    }));
    for sender in [UniqueId::generate(), UniqueId::generate()] {
        let batch = UsageBatch {
            sender,
            sequence_number: 1,
            rows: rows.clone(),
        };
        fixture.client.record_usage(batch).await.unwrap();
    }
    fixture.groups.replay_history();
    let mut request_counts = Vec::new();
    let add_row = |row: DailyUsage| request_counts.push(row.counts.request_count);
    fixture
        .client
        .scan_usage(Day(1)..=Day(2), add_row)
        .await
        .unwrap();
    assert_eq!(request_counts, [2; 4500]);
}

#[tokio::test]
async fn growth_is_measured_from_the_first_sample_of_the_last_30_days() {
    let fixture = Fixture::start().await;
    for (day, stored_bytes, expected) in [(1, 10, 10), (1, 20, 10), (31, 30, 10), (32, 40, 30)] {
        let time = Timestamp(day * 86_400_000);
        let baseline = fixture
            .client
            .record_space(SpaceSample { time, stored_bytes });
        assert_eq!(baseline.await.unwrap().stored_bytes, expected);
    }
}

#[tokio::test]
async fn totals_include_each_key_once_wherever_the_cursor_was_at_its_publication() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    let size = build_insert(BUCKET, "key", build_chunks([1])).manifest.size;
    let insert_keys = async |bucket: &str, prefix: &str, key_count: usize| {
        let keys = (0..).map(|index| format!("{prefix}{index}"));
        for key in keys
            .filter(|key| client.compute_shard(bucket, key) == 0)
            .take(key_count)
        {
            let insert = build_insert(bucket, &key, build_chunks([1]));
            client.insert_manifest(insert).await.unwrap();
        }
    };
    insert_keys("first", "m", 2).await;
    insert_keys("second", "m", 2050).await;
    let cursor = client.advance_totals(0, TotalsCursor::Start).await.unwrap();
    assert!(matches!(cursor, TotalsCursor::Before(_)));
    insert_keys("second", "a", 1).await;
    insert_keys("second", "z", 1).await;
    assert_eq!(
        client.advance_totals(0, cursor).await.unwrap(),
        TotalsCursor::End
    );
    insert_keys("first", "m", 3).await;
    assert_eq!(
        client.advance_totals(0, TotalsCursor::Start).await.unwrap(),
        TotalsCursor::End
    );
    let expected = [("first", 3), ("second", 2052)].map(|(bucket, object_count)| {
        let size = size * object_count;
        (bucket.to_owned(), BucketTotals { object_count, size })
    });
    assert_eq!(client.get_totals(0).await.unwrap().buckets, expected.into());
}

#[tokio::test]
async fn key_update_undoes_neither_a_later_update_nor_a_revocation() {
    let fixture = Fixture::start().await;
    let update_key = |expected_revision, revision: u64| {
        let key = AccessKey {
            revision,
            encrypted_secret: Bytes::from(revision.to_string()),
            ..AccessKey::new("KEY".to_owned(), KeyScope::Monitor, Timestamp(1))
        };
        fixture.client.update_access_keys(vec![KeyUpdate {
            expected_revision,
            key,
        }])
    };
    update_key(None, 1).await.unwrap();
    update_key(Some(1), 2).await.unwrap();
    assert_eq!(
        expect_rejection(update_key(Some(1), 3).await),
        Rejection::Conflict
    );
    fixture.client.revoke_access_key("KEY").await.unwrap();
    assert_eq!(
        expect_rejection(update_key(Some(2), 3).await),
        Rejection::Conflict
    );
    fixture.groups.replay_history();
    let view = fixture.load_view().await;
    let states = Vec::from_iter(view.access_keys().map(|key| (key.revision, key.revoked)));
    assert_eq!(states, [(2, true)]);
}
