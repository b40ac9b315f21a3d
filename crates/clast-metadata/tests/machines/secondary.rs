//! Searches of secondary rows.

use bytes::Bytes;
use clast_metadata::{MetadataError, Rejection, RowSelector, SearchBatcher, SecondaryRow};
use futures::future::try_join_all;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use wildmatch::WildMatch;

use crate::fixture::*;

const NAMES: [&str; 5] = ["", "A", "AB", "B", "BA"];
const PATTERNS: [&str; 10] = ["", "A", "AB", "BA", "C", "*", "*", "A*", "?B", "B?"];

pub fn generate_interval(rng: &mut StdRng) -> std::ops::RangeInclusive<i64> {
    let start = rng.random::<i64>() >> rng.random_range(0..64);
    start..=start.saturating_add_unsigned(rng.random::<u64>() >> rng.random_range(0..64))
}

fn is_selected(row: &SecondaryRow, selector: &RowSelector) -> bool {
    let mut names = row.names.iter().zip(&selector.patterns);
    row.interval.start() <= selector.interval.end()
        && row.interval.end() >= selector.interval.start()
        && names.all(|(name, list)| list.iter().any(|text| WildMatch::new(text).matches(name)))
}

#[tokio::test]
async fn search_equals_a_filter_over_the_rows_of_included_objects() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    let rng = &mut StdRng::seed_from_u64(1);
    let mut included_rows = Vec::new();
    for index in 0..6 {
        let key = format!("key-{index}");
        let mut insert = build_insert(BUCKET, &key, build_chunks([]));
        insert.secondary_rows = Vec::from_iter((0..60).map(|row_index| SecondaryRow {
            names: [(); 4].map(|()| NAMES.choose(rng).unwrap().to_string()),
            interval: generate_interval(rng),
            value: Bytes::from(vec![index as u8, row_index]),
        }));
        client.insert_manifest(insert.clone()).await.unwrap();
        let mut loser = insert.clone();
        loser.secondary_rows.reverse();
        client.insert_manifest(loser).await.unwrap();
        if index < 2 {
            client.set_exclusion(BUCKET, &key, true).await.unwrap();
        }
        if index > 0 {
            included_rows.extend(insert.secondary_rows);
        }
    }
    client.set_exclusion(BUCKET, "key-1", false).await.unwrap();

    let selectors = Vec::from_iter((0..600).map(|_| RowSelector {
        as_of: None,
        patterns: [(); 4].map(|()| {
            PATTERNS
                .choose_multiple(rng, 2)
                .map(ToString::to_string)
                .collect()
        }),
        interval: generate_interval(rng),
    }));
    let mut expected = Vec::new();
    for (index, selector) in selectors.iter().enumerate() {
        let rows = included_rows
            .iter()
            .filter(|row| is_selected(row, selector));
        expected.extend(rows.map(|row| (index, row.value.clone())));
    }
    let find_rows = async |bucket: &str, limit| {
        client
            .find_secondary_rows(&[bucket.to_owned()], &selectors, limit, |_| {
                Ok::<_, clast_metadata::MetadataError>(())
            })
            .await
    };
    let rows = find_rows(BUCKET, expected.len()).await.unwrap();
    let mut actual = Vec::from_iter(
        rows.into_iter()
            .map(|(index, found)| (index, found.row.value)),
    );
    actual.sort();
    assert!(expected.len() > 8000, "the search must take several pages");
    assert!(actual == expected);

    let batcher = SearchBatcher::start(client.clone());
    let buckets = [[BUCKET.to_owned()], ["another".to_owned()]];
    let select_all = RowSelector {
        as_of: None,
        patterns: [(); 4].map(|()| vec!["*".to_owned()]),
        interval: i64::MIN..=i64::MAX,
    };
    let long_search = vec![select_all; 100];
    let searches = (selectors.chunks(3).chain([&long_search[..]]).enumerate())
        .map(|(index, selectors)| batcher.find_rows(&buckets[index % 2], selectors));
    let mut results = try_join_all(searches).await.unwrap();
    assert_eq!(results.pop(), Some(None), "the search must exceed a page");
    assert!(results.iter().step_by(2).flatten().count() > 50);
    for (search_index, rows) in results.into_iter().enumerate() {
        let Some(rows) = rows else { continue };
        let rows = rows
            .into_iter()
            .map(|(index, found)| (3 * search_index + index, found.row.value));
        let mut actual = Vec::from_iter(rows);
        actual.sort();
        let own_rows = expected
            .iter()
            .filter(|(index, _)| index / 3 == search_index && search_index % 2 == 0);
        assert!(actual.iter().eq(own_rows), "search {search_index}");
    }

    assert_eq!(find_rows("another", 10).await, Ok(Vec::new()));
    let rejection = Rejection::TooManyRows { max_row_count: 10 };
    assert_eq!(
        find_rows("*", 10).await,
        Err(MetadataError::Rejected(rejection))
    );
}
