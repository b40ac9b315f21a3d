//! The manifests of a seismic network, and queries on them.
//!
//! 9,000 stations each write a file of 48 MiB and three channels every 1,000 s, which is 39 TB a
//! day. Keys start with the station, so inserts are scattered over the whole key range.

use std::sync::Arc;

use anyhow::ensure;
use bytes::Bytes;
use clast_codec::Hash;
use clast_metadata::{
    Attachment, ChunkRef, ListRequest, MAX_PAGE_LENGTH, Manifest, ManifestInsert, MetadataClient,
    ObjectAttributes, RowSelector, SecondaryRow, StripeList, TimeRange,
};
use clast_planner::{ChunkAddress, Timestamp, VolumeId, WriteEpoch};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng, random_range};
use serde::{Deserialize, Serialize};

use crate::PROFILE;
use crate::measurement::measure_latency;
use crate::volumes::SLOT_LENGTH;

pub const BUCKET: &str = "waveforms";
pub const STATION_COUNT: u64 = 9000;
pub const CHANNELS: [&str; 3] = ["HHE", "HHN", "HHZ"];
const CHUNKS_PER_FILE: u64 = 12;
const RECORD_LENGTH: u64 = 132_224;
pub const FILE_DURATION_NS: i64 = 1_000_000_000_000;
const FIRST_SAMPLE_TIME_NS: i64 = 1_800_000_000_000_000_000;
const FILES_PER_DAY: u64 = 86;
pub const SAMPLE_RATE: f64 = 100.0;
const SAMPLE_PERIOD_NS: i64 = (1e9 / SAMPLE_RATE) as i64;
const GAP_DURATION_NS: i64 = FILE_DURATION_NS / 100;
/// The files from this index on are the consecutive ones of a single further station.
pub const LONG_STATION_FIRST_INDEX: u64 = 1 << 36;

pub fn format_station(index: u64) -> String {
    match index {
        ..LONG_STATION_FIRST_INDEX => format!("S{:04}", index % STATION_COUNT),
        _ => "LONG".to_owned(),
    }
}

fn get_period(index: u64) -> u64 {
    (index.checked_sub(LONG_STATION_FIRST_INDEX)).unwrap_or(index / STATION_COUNT)
}

/// Returns whether the first samples of the file `index` are missing, as they are once a day.
pub fn follows_gap(index: u64) -> bool {
    SmallRng::seed_from_u64(!index).random_ratio(1, FILES_PER_DAY as u32)
}

pub fn format_key(index: u64) -> String {
    let (station, period) = (format_station(index), get_period(index));
    let (day, part) = (period / FILES_PER_DAY, period % FILES_PER_DAY);
    let (year, day) = (2027 + day / 365, 1 + day % 365);
    format!("BK/{station}/{year}/{day:03}/BK.{station}.00.{year}.{day:03}.{part:02}.mseed")
}

pub fn get_start_time(index: u64) -> i64 {
    FIRST_SAMPLE_TIME_NS + get_period(index) as i64 * FILE_DURATION_NS
}

fn list_names(index: u64, channel: &str) -> [String; 4] {
    ["BK", &format_station(index), "00", channel].map(str::to_owned)
}

/// Builds the manifest of the file `index`, whose chunks alternate between two volumes.
pub fn build_insert(bucket: &str, index: u64) -> ManifestInsert {
    let mut rng = SmallRng::seed_from_u64(index);
    let chunks = Arc::<[_]>::from_iter((0..=CHUNKS_PER_FILE).map(|chunk_index| {
        let number = index * (CHUNKS_PER_FILE + 1) + chunk_index;
        let position = number / 2 * RECORD_LENGTH;
        let address = ChunkAddress {
            volume: VolumeId(1 + position / SLOT_LENGTH * 2 + number % 2),
            write_epoch: WriteEpoch(1),
            offset: position % SLOT_LENGTH,
            length: PROFILE.chunk_size() as u32,
        };
        ChunkRef {
            address,
            hash: Hash(rng.random()),
        }
    }));
    let size = CHUNKS_PER_FILE * PROFILE.chunk_size() as u64;
    let start_time = get_start_time(index);
    let build_row = |channel| {
        let value = serde_json::json!({"V1": {
            "quality": "Data",
            "section": {"start": rng.random::<u16>(), "end": rng.random::<u16>()},
            "sample_rate": SAMPLE_RATE,
        }});
        SecondaryRow {
            names: list_names(index, channel),
            interval: start_time + i64::from(follows_gap(index)) * GAP_DURATION_NS
                ..=start_time + FILE_DURATION_NS - SAMPLE_PERIOD_NS,
            value: clast_rpc::encoding::encode(&value).into(),
        }
    };
    let secondary_rows = CHANNELS.map(build_row).into();
    ManifestInsert {
        manifest: Manifest {
            bucket: bucket.to_owned(),
            key: format_key(index),
            size,
            content_hash: Hash(rng.random()),
            crc64: rng.random(),
            etag: hex::encode(rng.random::<[u8; 16]>()),
            part_sizes: vec![size],
            stripes: StripeList::from_plain_chunks(chunks[1..].iter().copied()),
            created_at: Timestamp(start_time as u64 / 1_000_000 + u64::from(rng.random::<u16>())),
            write_id: hex::encode(rng.random::<[u8; 16]>())
                .parse()
                .expect("an ID is 16 bytes"),
            attributes: ObjectAttributes {
                headers: [("content-type".into(), "application/vnd.fdsn.mseed".into())].into(),
                ..ObjectAttributes::default()
            },
            attachments: vec![Attachment {
                name: "time-index".to_owned(),
                inline: Bytes::new(),
                chunks: chunks[..1].into(),
            }],
            revision: 0,
            attachment_revision: 0,
            recovery_epoch: 0,
            mac: rng.random(),
        },
        owned_chunks: chunks,
        secondary_rows,
    }
}

/// What the manifests of the files have.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Content {
    Chunks,
    /// No chunks and constant hashes, so that more files fit on a disk. Time queries read only their rows.
    Empty,
    /// The same, with a stated time range instead of the rows.
    TimeRange,
}

impl Content {
    pub fn build_insert(self, index: u64) -> ManifestInsert {
        let insert = build_insert(BUCKET, index);
        match self {
            Self::Chunks => insert,
            Self::TimeRange => {
                let (mut insert, start) = (Self::Empty.build_insert(index), get_start_time(index));
                insert.secondary_rows.clear();
                insert.manifest.attributes.time_range = Some(TimeRange {
                    source: format_station(index),
                    start,
                    end: start + FILE_DURATION_NS - SAMPLE_PERIOD_NS,
                });
                insert
            }
            Self::Empty => ManifestInsert {
                manifest: Manifest {
                    size: 0,
                    content_hash: Hash::default(),
                    crc64: 0,
                    etag: String::new(),
                    part_sizes: Vec::new(),
                    stripes: StripeList::default(),
                    attachments: Vec::new(),
                    mac: Default::default(),
                    ..insert.manifest
                },
                owned_chunks: Arc::default(),
                ..insert
            },
        }
    }
}

pub async fn measure_queries(client: &MetadataClient, file_count: u64) -> anyhow::Result<()> {
    measure_latency("Lookup", 5000, async || {
        let key = format_key(random_range(..file_count));
        let manifest = client.get_manifest(BUCKET, &key).await?;
        ensure!(manifest.is_some_and(|manifest| manifest.key == key));
        Ok(())
    })
    .await?;
    measure_latency("Lookup of an absent key", 200, async || {
        let key = format_key(file_count + random_range(..file_count));
        ensure!(client.get_manifest(BUCKET, &key).await?.is_none());
        Ok(())
    })
    .await?;
    for (name, delimiter) in [
        ("Listing of 1,000 keys", None),
        ("Listing of 1,000 prefixes", Some("/")),
    ] {
        measure_latency(name, 30, async || {
            let request = ListRequest {
                bucket: BUCKET.to_owned(),
                prefix: "BK/".to_owned(),
                delimiter: delimiter.map(str::to_owned),
                start_after: Some(format_key(random_range(
                    ..STATION_COUNT - MAX_PAGE_LENGTH as u64,
                ))),
                limit: MAX_PAGE_LENGTH,
            };
            let page = client.list_objects(&request).await?;
            ensure!(page.items.len() + page.common_prefixes.len() == MAX_PAGE_LENGTH);
            Ok(())
        })
        .await?;
    }
    measure_latency("Time query of one channel", 200, async || {
        let index = random_range(..file_count);
        let selector = RowSelector {
            as_of: None,
            patterns: list_names(index, CHANNELS[0]).map(|name| vec![name]),
            interval: get_start_time(index)..=get_start_time(index) + FILE_DURATION_NS / 2,
        };
        let rows = client
            .find_secondary_rows(&[BUCKET.to_owned()], &[selector], 1, |_| anyhow::Ok(()))
            .await?;
        ensure!(
            rows.first()
                .is_some_and(|(_, row)| row.key == format_key(index))
        );
        Ok(())
    })
    .await
}
