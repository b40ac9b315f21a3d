//! Searches of stated time ranges.

use clast_metadata::*;
use clast_planner::Timestamp;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use wildmatch::WildMatch;

use crate::fixture::*;
use crate::secondary::generate_interval;

async fn insert_range(client: &Client, bucket: &str, key: &str, range: TimeRange) {
    let mut insert = build_insert(bucket, key, build_chunks([]));
    insert.manifest.attributes.time_range = Some(range);
    client.insert_manifest(insert).await.unwrap();
}

/// Returns the keys of all pages, and the number of pages.
async fn find_keys(
    client: &Client,
    selector: &RangeSelector,
    limit: usize,
) -> (Vec<String>, usize) {
    let (mut keys, mut cursor, mut page_count) = (Vec::new(), None, 0);
    while page_count == 0 || cursor.is_some() {
        let search = client.find_time_ranges(selector, cursor.as_ref(), limit);
        let page = search.await.unwrap();
        assert!(page.rows.len() <= limit);
        keys.extend(page.rows.into_iter().map(|row| row.position.key));
        cursor = page.last_position.map(|last_position| RangeCursor {
            last_position,
            started_at: Timestamp::now(),
        });
        page_count += 1;
    }
    (keys, page_count)
}

#[tokio::test]
async fn pages_equal_a_sorted_filter_over_the_included_objects() {
    const SOURCES: [&str; 8] = ["A", "A", "A", "A", "A", "AB", "B", "BA"];
    const PATTERNS: [&str; 9] = ["A", "AB", "BA", "C", "*", "A*", "?B", "B?", "R*"];
    let client = &Fixture::start().await.client;
    let rng = &mut StdRng::seed_from_u64(1);
    let mut included = Vec::new();
    for index in 0..1500 {
        let source = match index % 50 {
            0 => format!("R{index}"),
            _ => SOURCES.choose(rng).unwrap().to_string(),
        };
        let (key, (start, end)) = (format!("key-{index}"), generate_interval(rng).into_inner());
        let range = TimeRange { source, start, end };
        let bucket = [BUCKET, BUCKET, BUCKET, "bucket2", "bucke"][index % 5];
        insert_range(client, bucket, &key, range.clone()).await;
        if rng.random_ratio(1, 10) {
            client.set_exclusion(bucket, &key, true).await.unwrap();
        } else if bucket == BUCKET {
            included.push((start, key, range));
        }
    }
    included.sort_by_key(|(start, key, _)| (*start, key.clone()));
    let mut found_count = 0;
    for _ in 0..150 {
        let pattern_count = rng.random_range(1..=2);
        let patterns = Vec::from_iter(PATTERNS.choose_multiple(rng, pattern_count));
        let selector = RangeSelector {
            bucket: BUCKET.to_owned(),
            sources: patterns.iter().map(ToString::to_string).collect(),
            interval: generate_interval(rng),
            as_of: None,
        };
        let expected = included.iter().filter(|(_, _, range)| {
            range.start <= *selector.interval.end()
                && range.end >= *selector.interval.start()
                && (patterns.iter()).any(|text| WildMatch::new(text).matches(&range.source))
        });
        let expected = Vec::from_iter(expected.map(|(_, key, _)| key.clone()));
        let limit = *[7, 50, 1000].choose(rng).unwrap();
        assert_eq!(
            find_keys(client, &selector, limit).await.0,
            expected,
            "{selector:?}"
        );
        found_count += expected.len();
    }
    assert!(found_count > 5000, "the searches must take several pages");
}

#[tokio::test]
async fn search_of_secondary_rows_finds_no_time_range() {
    let client = &Fixture::start().await.client;
    let (source, start, end) = ("A".to_owned(), 0, 1);
    insert_range(client, BUCKET, "key", TimeRange { source, start, end }).await;
    let selector = RowSelector {
        patterns: [(); 4].map(|()| vec!["*".to_owned()]),
        interval: i64::MIN..=i64::MAX,
        as_of: None,
    };
    let admit_page = |_| Ok::<_, MetadataError>(());
    let (buckets, selectors) = (["*".to_owned()], [selector]);
    let search = client.find_secondary_rows(&buckets, &selectors, 10, admit_page);
    assert_eq!(search.await, Ok(Vec::new()));
}
