//! Measures availability queries and wide searches, and the migration to their indices.
//!
//! The catalog has the last hours of all stations, and years of one more. A file follows a gap
//! with a probability that gives each channel one gap a day.

use std::ops::RangeInclusive;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use bytesize::ByteSize;
use clast_metadata::{
    AvailabilityRequest, ChannelRows, IndexCursor, MetadataClient, ObjectRow, RowSelector, RowSpans,
};
use clast_mseed::{AvailabilityOptions, Interval, Time, TimeSpan};
use clast_planner::Timestamp;
use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use rand::random_range;
use walkdir::WalkDir;

use crate::Options;
use crate::bulk_load::load_manifests;
use crate::catalog::{
    BUCKET, CHANNELS, Content, FILE_DURATION_NS, LONG_STATION_FIRST_INDEX, SAMPLE_RATE,
    STATION_COUNT, follows_gap, format_station, get_start_time,
};
use crate::local_shards::LocalShards;
use crate::measurement::{describe_latencies, print_result, read_cpu_time};

const MINUTE_NS: i64 = 60_000_000_000;
const ALL_TIMES: RangeInclusive<i64> = i64::MIN..=i64::MAX;
const REPETITION_COUNT: u32 = 7;
/// Has the number of stations whose files are loaded.
const PROGRESS_FILE: &str = "loaded-stations";
const STATIONS_PER_STEP: u64 = 100;

pub type Client = MetadataClient<LocalShards>;

/// Prints the latency of `operation`, and the CPU time of all nodes and the client for one run.
pub async fn measure_query(
    name: &str,
    operation: impl AsyncFn() -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let (mut latencies, initial_cpu_time) = (Vec::new(), read_cpu_time()?);
    for _ in 0..REPETITION_COUNT {
        let start = Instant::now();
        operation().await.context(name.to_owned())?;
        latencies.push(start.elapsed());
    }
    let cpu_time = (read_cpu_time()? - initial_cpu_time) / REPETITION_COUNT;
    print_result(
        name,
        format!("{}; CPU {cpu_time:.2?}", describe_latencies(latencies)),
    );
    Ok(())
}

fn load_spans(ObjectRow { row, .. }: ObjectRow) -> BoxFuture<'static, Option<RowSpans>> {
    let span = TimeSpan {
        interval: Interval {
            start: Time(*row.interval.start()),
            end: Time(*row.interval.end()),
        },
        sample_rate: SAMPLE_RATE,
    };
    let spans = RowSpans {
        quality: 'D',
        spans: vec![span],
    };
    std::future::ready(Some(spans)).boxed()
}

fn build_selector(station: &str, interval: RangeInclusive<i64>) -> RowSelector {
    RowSelector {
        patterns: ["BK", station, "*", "*"].map(|pattern| vec![pattern.to_owned()]),
        interval,
        as_of: None,
    }
}

async fn measure_searches(client: &Client, period_count: u64) -> anyhow::Result<()> {
    let stations = Vec::from_iter((0..STATION_COUNT).map(format_station));
    for (name, patterns, station_count) in [
        (
            "A minute of all, by wildcard",
            &["S*".to_owned()][..],
            STATION_COUNT,
        ),
        (
            "A minute of all, in 9,000 lines",
            &stations[..],
            STATION_COUNT,
        ),
        ("A minute of 1,000 stations", &stations[..1000], 1000),
        ("A minute of 32 stations", &stations[..32], 32),
    ] {
        measure_query(name, async || {
            let start =
                get_start_time(random_range(..period_count) * STATION_COUNT) + FILE_DURATION_NS / 2;
            let selectors = Vec::from_iter(
                (patterns.iter()).map(|station| build_selector(station, start..=start + MINUTE_NS)),
            );
            let buckets = [BUCKET.to_owned()];
            let rows =
                client.find_secondary_rows(&buckets, &selectors, usize::MAX, |_| anyhow::Ok(()));
            ensure!(rows.await?.len() == station_count as usize * CHANNELS.len());
            Ok(())
        })
        .await?;
    }
    Ok(())
}

async fn find_availability(
    client: &Client,
    selector: &RowSelector,
    is_extent: bool,
) -> anyhow::Result<Vec<ChannelRows>> {
    let request = AvailabilityRequest {
        buckets: [(BUCKET.to_owned(), true)].into(),
        quality_codes: "D".to_owned(),
        as_of: selector.as_of,
        options: AvailabilityOptions {
            is_extent,
            merges_qualities: false,
            merges_rates: false,
            max_gap: None,
            includes_restricted: true,
        },
    };
    let selectors = std::slice::from_ref(selector);
    let load_spans = |row| -> BoxFuture<'_, _> { load_spans(row) };
    let channels =
        client.find_availability(&request, selectors, &[], &load_spans, |_| anyhow::Ok(()));
    channels.await.map_err(|error| anyhow!("{error:?}"))
}

/// Returns the number of spans in the consecutive files `indices` of one station.
fn count_spans(indices: impl Iterator<Item = u64>) -> usize {
    CHANNELS.len() * (1 + indices.skip(1).filter(|&index| follows_gap(index)).count())
}

async fn measure_availability(
    client: &Client,
    period_count: u64,
    long_file_count: u64,
) -> anyhow::Result<()> {
    let count_network_spans = |first_period: u64, last_period: u64| {
        let list_files = |station| {
            (first_period..=last_period).map(move |period| period * STATION_COUNT + station)
        };
        (0..STATION_COUNT)
            .map(|station| count_spans(list_files(station)))
            .sum()
    };
    let get_middle = |index| get_start_time(index) + FILE_DURATION_NS / 2;
    let (first, last) = (period_count / 4, period_count * 3 / 4);
    let window = get_middle(first * STATION_COUNT)..=get_middle(last * STATION_COUNT);
    let count_long_spans =
        |file_count| count_spans(LONG_STATION_FIRST_INDEX..LONG_STATION_FIRST_INDEX + file_count);
    let long_station = build_selector(&format_station(LONG_STATION_FIRST_INDEX), ALL_TIMES);
    let middle_time = get_middle(LONG_STATION_FIRST_INDEX + long_file_count / 2);
    let past_long_station = RowSelector {
        as_of: Some(Timestamp(middle_time as u64 / 1_000_000)),
        ..long_station.clone()
    };
    for (name, selector, expected_count) in [
        (
            "all stations",
            build_selector("S*", ALL_TIMES),
            count_network_spans(0, period_count - 1),
        ),
        (
            "all, half of the time",
            build_selector("S*", window),
            count_network_spans(first, last),
        ),
        (
            "the long station",
            long_station,
            count_long_spans(long_file_count),
        ),
        (
            "that, as of its middle",
            past_long_station,
            count_long_spans(long_file_count / 2 + 1),
        ),
    ] {
        for (resource, is_extent) in [("Extent", true), ("Spans", false)] {
            measure_query(&format!("{resource} of {name}"), async || {
                let channels = find_availability(client, &selector, is_extent).await?;
                let rows = channels.iter().flat_map(|(_, rows)| rows);
                let count: usize = rows.map(|row| row.span_count).sum();
                ensure!(
                    count == expected_count,
                    "{count} spans, expected {expected_count}"
                );
                Ok(())
            })
            .await?;
        }
        print_result("... spans in that answer", expected_count);
    }
    Ok(())
}

async fn build_indices(client: &Client, shard_count: u32) -> anyhow::Result<()> {
    client.ensure_index_generation().await?;
    let tasks = (0..shard_count).map(|shard| {
        let client = client.clone();
        tokio::spawn(async move {
            let load_spans = |row| -> BoxFuture<'_, _> { load_spans(row) };
            let update_shard = || client.update_availability(shard, 0, &load_spans);
            while update_shard().await?.cursor != IndexCursor::End {}
            anyhow::Ok(())
        })
    });
    try_join_all(tasks).await?.into_iter().collect()
}

/// Loads the files of the stations that an earlier run in `directory` has not.
async fn load_stations(client: &Client, options: &Options, directory: &Path) -> anyhow::Result<()> {
    let path = directory.join(PROGRESS_FILE);
    let loaded_count = match path.exists() {
        true => std::fs::read_to_string(&path)?.parse()?,
        false => 0,
    };
    if loaded_count == 0 {
        let indices = (LONG_STATION_FIRST_INDEX..).take(options.long_station_files as usize);
        load_manifests(client, indices, Content::Empty).await?;
    }
    for first in (loaded_count..STATION_COUNT).step_by(STATIONS_PER_STEP as usize) {
        let stations = first..STATION_COUNT.min(first + STATIONS_PER_STEP);
        let indices = stations.clone().flat_map(|station| {
            (0..options.files / STATION_COUNT).map(move |period| period * STATION_COUNT + station)
        });
        load_manifests(client, indices, Content::Empty).await?;
        std::fs::write(&path, stations.end.to_string())?;
    }
    Ok(())
}

/// Prints the duration and the CPU time of `step`, and then the size of the tables in `directory`.
pub async fn measure_step(
    name: &str,
    directory: &Path,
    step: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    let (start, initial_cpu_time) = (Instant::now(), read_cpu_time()?);
    step.await?;
    let (duration, cpu_time) = (start.elapsed(), read_cpu_time()? - initial_cpu_time);
    let sizes = (WalkDir::new(directory).into_iter().flatten())
        .filter(|entry| entry.path().iter().any(|name| name == "keyspaces"))
        .filter_map(|entry| Some(entry.metadata().ok()?.len()));
    let size = ByteSize(sizes.sum());
    print_result(
        name,
        format!("{duration:.1?}; CPU {cpu_time:.1?}; tables {size}"),
    );
    Ok(())
}

pub async fn measure_time_queries(options: &Options, directory: &Path) -> anyhow::Result<()> {
    let mut shards = LocalShards::open(directory, options.shards)?;
    let (client, period_count) = (&Client::new(shards.clone()), options.files / STATION_COUNT);
    let long_file_count = options.long_station_files;
    let file_count = period_count * STATION_COUNT;
    println!("{file_count} files of {STATION_COUNT} stations, and {long_file_count} of one more");
    let loading = load_stations(client, options, directory);
    measure_step("Loading", directory, loading).await?;
    let migration = build_indices(client, options.shards);
    measure_step("Migration", directory, migration).await?;

    shards.round_trip_time = Duration::from_millis(options.round_trip_ms);
    let client = &Client::new(shards);
    measure_searches(client, period_count).await?;
    measure_availability(client, period_count, long_file_count).await
}
