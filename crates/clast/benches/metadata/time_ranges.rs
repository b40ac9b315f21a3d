//! Measures searches of stated time ranges. Each station is a source.

use std::path::Path;
use std::time::Duration;

use anyhow::ensure;
use clast_metadata::{MetadataClient, RangeCursor, RangeSelector};
use clast_planner::Timestamp;

use crate::Options;
use crate::bulk_load::load_manifests;
use crate::catalog::{BUCKET, Content, LONG_STATION_FIRST_INDEX, STATION_COUNT, get_start_time};
use crate::local_shards::LocalShards;
use crate::time_queries::{Client, measure_query, measure_step};

/// As in `clast find`.
const PAGE_LENGTH: usize = 10_000;

async fn count_files(client: &Client, selector: &RangeSelector) -> anyhow::Result<u64> {
    let (mut count, mut cursor) = (0, None);
    loop {
        let page = (client.find_time_ranges(selector, cursor.as_ref(), PAGE_LENGTH)).await?;
        count += page.rows.len() as u64;
        let Some(last_position) = page.last_position else {
            return Ok(count);
        };
        cursor = Some(RangeCursor {
            last_position,
            started_at: Timestamp::now(),
        });
    }
}

pub async fn measure_time_ranges(options: &Options, directory: &Path) -> anyhow::Result<()> {
    let mut shards = LocalShards::open(directory, options.shards)?;
    let (period_count, long_count) = (options.files / STATION_COUNT, options.long_station_files);
    let file_count = period_count * STATION_COUNT;
    println!("{file_count} files of {STATION_COUNT} sources, and {long_count} of one more");
    let indices = (0..file_count).chain((LONG_STATION_FIRST_INDEX..).take(long_count as usize));
    let client = &MetadataClient::new(shards.clone());
    let loading = load_manifests(client, indices, Content::TimeRange);
    measure_step("Loading", directory, loading).await?;

    shards.round_trip_time = Duration::from_millis(options.round_trip_ms);
    let client = &MetadataClient::new(shards);
    let time = get_start_time(file_count / 2);
    let (instant, all_times) = (time..=time, i64::MIN..=i64::MAX);
    for (name, pattern, interval, expected_count) in [
        ("One source, one time", "S4500", &instant, 1),
        ("One source, all times", "S4500", &all_times, period_count),
        ("Ten sources, one time", "S450?", &instant, 10),
        (
            "Ten sources, all times",
            "S450?",
            &all_times,
            10 * period_count,
        ),
        ("A suffix of nine, one time", "S?500", &instant, 9),
        (
            "A suffix of nine, all times",
            "S?500",
            &all_times,
            9 * period_count,
        ),
        ("All sources, one time", "S*", &instant, STATION_COUNT),
        ("All sources, no file", "*", &(0..=0), 0),
        ("The long source, all times", "L*", &all_times, long_count),
    ] {
        let selector = RangeSelector {
            bucket: BUCKET.to_owned(),
            sources: vec![pattern.to_owned()],
            interval: interval.clone(),
            as_of: None,
        };
        measure_query(&format!("{name} ({expected_count})"), async || {
            let count = count_files(client, &selector).await?;
            ensure!(
                count == expected_count,
                "{count} files, expected {expected_count}"
            );
            Ok(())
        })
        .await?;
    }
    Ok(())
}
