//! Listings against a model that filters and rolls up a sorted set of keys.

use std::collections::BTreeSet;

use clast_metadata::*;
use proptest::prelude::*;

use crate::fixture::*;

/// A key or common prefix, with the upload ID if it is an upload.
type Entry = (String, Option<UniqueId>);

/// Includes NUL, its successor, and two characters whose UTF-8 and UTF-16 orders differ.
fn generate_text(lengths: std::ops::Range<usize>) -> impl Strategy<Value = String> {
    let alphabet = vec!['\0', '\u{1}', '/', '/', 'a', 'a', '\u{ffff}', '\u{10ffff}'];
    prop::collection::vec(prop::sample::select(alphabet), lengths).prop_map(String::from_iter)
}

fn generate_case() -> impl Strategy<Value = (Vec<String>, ListRequest)> {
    let request = (
        generate_text(0..2),
        prop::option::of(generate_text(0..3)),
        prop::option::of(generate_text(0..4)),
        1..6_usize,
    );
    let request = request.prop_map(|(prefix, delimiter, start_after, limit)| ListRequest {
        bucket: UniqueId::generate().to_string(),
        prefix,
        delimiter,
        start_after,
        limit,
    });
    (prop::collection::vec(generate_text(1..5), 0..30), request)
}

/// Returns the items and the common prefixes of all pages.
fn list_model(stored: BTreeSet<Entry>, request: &ListRequest) -> (Vec<Entry>, Vec<String>) {
    let delimiter = request.delimiter.clone().unwrap_or_default();
    let (mut items, mut prefixes) = (Vec::new(), BTreeSet::new());
    for (key, id) in stored {
        match key
            .strip_prefix(&request.prefix)
            .map(|rest| rest.split_once(&delimiter))
        {
            None => {}
            Some(Some((name, _))) if !delimiter.is_empty() => {
                prefixes.insert(format!("{}{name}{delimiter}", request.prefix));
            }
            Some(_) => items.push((key, id)),
        }
    }
    let marker = request.start_after.clone().unwrap_or_default();
    items.retain(|(key, _)| *key > marker);
    prefixes.retain(|prefix| *prefix > marker);
    (items, Vec::from_iter(prefixes))
}

/// Follows the markers, and checks that only the last page is short and that it is not empty.
async fn list_all_pages<T>(
    mut request: ListRequest,
    list_page: impl AsyncFn(&ListRequest, Option<UniqueId>) -> Listing<T>,
    to_entry: impl Fn(T) -> Entry,
) -> (Vec<Entry>, Vec<String>) {
    let (mut items, mut prefixes) = (Vec::<Entry>::new(), Vec::new());
    loop {
        let last_item = items
            .last()
            .filter(|(key, _)| Some(key) == request.start_after.as_ref());
        let page = list_page(&request, last_item.and_then(|&(_, id)| id)).await;
        let page_length = page.items.len() + page.common_prefixes.len();
        assert!(page_length <= request.limit);
        assert!(page_length > 0 || items.len() + prefixes.len() == 0);
        items.extend(page.items.into_iter().map(&to_entry));
        prefixes.extend(page.common_prefixes);
        if page.next_marker.is_none() {
            return (items, prefixes);
        }
        assert_eq!(page_length, request.limit);
        request.start_after = page.next_marker;
    }
}

#[test]
fn object_pages_match_the_model() {
    check_property(generate_case(), async |fixture, (keys, request)| {
        let client = &fixture.client;
        for key in &keys {
            for bucket in [request.bucket.clone(), format!("{}a", request.bucket)] {
                client
                    .insert_manifest(build_insert(&bucket, key, build_chunks([])))
                    .await
                    .unwrap();
            }
        }
        let expected = list_model(keys.into_iter().map(|key| (key, None)).collect(), &request);
        let list_page =
            async |request: &ListRequest, _| client.list_objects(request).await.unwrap();
        assert_eq!(
            list_all_pages(request, list_page, |object| (object.key, None)).await,
            expected
        );
    });
}

#[test]
fn upload_pages_match_the_model() {
    check_property(generate_case(), async |fixture, (keys, request)| {
        let client = &fixture.client;
        let mut stored = BTreeSet::new();
        for key in keys.iter().chain(keys.iter().step_by(2)) {
            stored.insert((
                key.clone(),
                Some(create_upload(client, &request.bucket, key).await.id),
            ));
        }
        let expected = list_model(stored, &request);
        let list_page =
            async |request: &ListRequest, id| client.list_uploads(request, id).await.unwrap();
        assert_eq!(
            list_all_pages(request, list_page, |upload| (upload.key, Some(upload.id))).await,
            expected
        );
    });
}

#[tokio::test]
async fn page_length_is_capped_and_may_be_zero() {
    let fixture = Fixture::start().await;
    for index in 0..=MAX_PAGE_LENGTH {
        let insert = build_insert(BUCKET, &format!("{index:04}"), build_chunks([]));
        fixture.client.insert_manifest(insert).await.unwrap();
    }
    for (limit, item_count, marker) in [(usize::MAX, 1000, Some("0999")), (0, 0, None)] {
        let request = ListRequest {
            bucket: BUCKET.to_owned(),
            limit,
            ..ListRequest::default()
        };
        let page = fixture.client.list_objects(&request).await.unwrap();
        assert_eq!(
            (page.items.len(), page.next_marker.as_deref()),
            (item_count, marker)
        );
    }
}

#[tokio::test]
async fn a_page_is_complete_when_one_shard_holds_all_of_it() {
    let client = Fixture::start().await.client;
    let generate_keys = |prefix| (1000..).map(move |index| format!("{prefix}{index}"));
    let skewed_keys = generate_keys('a').filter(|key| client.compute_shard(BUCKET, key) == 0);
    let keys = Vec::from_iter(skewed_keys.take(250).chain(generate_keys('b').take(200)));
    for key in &keys {
        let insert = build_insert(BUCKET, key, build_chunks([]));
        client.insert_manifest(insert).await.unwrap();
    }
    let request = ListRequest {
        bucket: BUCKET.to_owned(),
        limit: 200,
        ..ListRequest::default()
    };
    let list_page = async |request: &ListRequest, _| client.list_objects(request).await.unwrap();
    let (items, _) = list_all_pages(request, list_page, |object| (object.key, None)).await;
    assert_eq!(Vec::from_iter(items.into_iter().map(|(key, _)| key)), keys);
}

#[tokio::test]
async fn files_of_a_volume_are_listed_in_pages() {
    let client = Fixture::start().await.client;
    let keys: Vec<_> = (0..=MAX_PAGE_LENGTH)
        .map(|index| format!("{index:04}"))
        .collect();
    for key in &keys {
        client
            .insert_manifest(build_insert(BUCKET, key, build_chunks([1, 2])))
            .await
            .unwrap();
    }
    let list_page = async |id, start_after| {
        client
            .list_volume_files(clast_planner::VolumeId(id), start_after)
            .await
            .unwrap()
    };
    let mut names = list_page(1, FileName::default()).await;
    names.extend(list_page(1, names[MAX_PAGE_LENGTH - 1].clone()).await);
    assert!(names.into_iter().map(|name| name.key).eq(keys));
    assert_eq!(list_page(2, FileName::default()).await, []);
}
