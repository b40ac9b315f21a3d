//! Streams the records of a query by channel and start time, without duplicates.
//!
//! A channel's blocks are read in the order of their start times. A record is sent once no unread
//! block can precede it, so only the records of blocks that overlap in time are in memory together.

use std::cmp::Ordering;
use std::collections::btree_map::{BTreeMap, Entry};
use std::sync::Arc;

use bytes::Bytes;
use clast_mseed::{Header, Record, Time, convert_to_version2, iter_records};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, future, stream};

use super::plan::{ChannelPlan, PlannedBlock, RecordFilter};
use super::{RecordOptions, Search, WaveformError};
use crate::Gateway;
use crate::object::ObjectError;
use crate::write::start_task;

const MAX_CONCURRENT_READS: usize = 16;
const MAX_PENDING_BYTES: u64 = 256 << 20;
const SEQUENCE_NUMBER_LENGTH: usize = 6;

/// Nonempty runs of whole records. The answer is incomplete if an item is an error.
pub type RecordStream = BoxStream<'static, Result<Bytes, WaveformError>>;

impl Gateway {
    /// Returns the records that overlap the windows of `search`.
    pub async fn read_records(
        self: &Arc<Self>,
        search: &Search,
        options: RecordOptions,
    ) -> Result<RecordStream, WaveformError> {
        let plans = self.plan_reads(search, options).await?;
        let (gateway, access_key) = (self.clone(), Arc::<str>::from(&*search.access_key));
        let mut merger = Merger::default();
        // Each read is a task, so that it completes while a slow client does not poll the stream.
        let start_read = move |read: BlockRead| {
            let (gateway, access_key) = (gateway.clone(), access_key.clone());
            start_task(async move {
                let PlannedBlock {
                    manifest, block, ..
                } = &read.planned;
                let bytes = gateway
                    .reader()
                    .read_bytes(manifest.chunks.clone(), block.get_range(), &access_key)
                    .await?;
                Ok((read.select_records(&bytes, options)?, read.next_start))
            })
        };
        let records = stream::iter(plans.into_iter().flat_map(list_reads))
            .map(start_read)
            .buffered(MAX_CONCURRENT_READS)
            .and_then(move |(records, next_start)| {
                future::ready(merger.merge_records(records, next_start))
            })
            .try_filter(|bytes| future::ready(!bytes.is_empty()));
        Ok(records.boxed())
    }
}

struct BlockRead {
    filter: Arc<RecordFilter>,
    planned: PlannedBlock,
    /// No later block of the channel has a record that starts before this. `None` for the last.
    next_start: Option<Time>,
}

fn list_reads(ChannelPlan { filter, blocks }: ChannelPlan) -> impl Iterator<Item = BlockRead> {
    let mut blocks = blocks.into_iter().peekable();
    std::iter::from_fn(move || {
        Some(BlockRead {
            filter: filter.clone(),
            planned: blocks.next()?,
            next_start: blocks.peek().map(|next| next.block.get_interval().start),
        })
    })
}

impl BlockRead {
    fn select_records(
        &self,
        bytes: &[u8],
        options: RecordOptions,
    ) -> Result<Vec<SelectedRecord>, WaveformError> {
        let PlannedBlock {
            manifest,
            quality,
            block,
        } = &self.planned;
        let mut known_source = None;
        let mut is_in_channel = |header: &Header<'_>| {
            if known_source.as_deref() != Some(header.source)
                && header.get_channel() == self.filter.channel
            {
                known_source = Some(header.source.to_vec());
            }
            known_source.as_deref() == Some(header.source)
        };
        let (mut selected, mut record_bytes) = (Vec::new(), 0);
        for record in iter_records(bytes).filter(|record| {
            record.header.sample_count > 0
                && record.header.quality == *quality
                && is_in_channel(&record.header)
        }) {
            record_bytes += record.bytes.len();
            if self
                .filter
                .is_selected(*quality, record.header.get_span().interval)
            {
                selected.push(SelectedRecord::new(record, options)?);
            }
        }
        if record_bytes != block.record_bytes as usize {
            let (bucket, key, range) = (&manifest.bucket, &manifest.key, block.get_range());
            tracing::error!(bucket, key, ?range, "a file disagrees with its time index");
            let message = format!(
                "bytes {range:?} of {key:?} in bucket {bucket} disagree with the time index"
            );
            return Err(ObjectError::Unavailable(message).into());
        }
        Ok(selected)
    }
}

/// A record as it is sent. Records that differ only in their sequence number are equal.
struct SelectedRecord {
    start: Time,
    bytes: Vec<u8>,
}

impl SelectedRecord {
    fn new(
        Record { header, bytes }: Record<'_>,
        options: RecordOptions,
    ) -> Result<Self, WaveformError> {
        let start = header.start;
        if header.version == 2 || !options.converts_to_version2 {
            return Ok(Self {
                start,
                bytes: bytes.to_vec(),
            });
        }
        let bytes = convert_to_version2(bytes).map_err(|cause| WaveformError::Unconvertible {
            channel: header.get_channel().into(),
            start,
            cause: cause.into(),
        })?;
        Ok(Self { start, bytes })
    }

    /// In version 3, the CRC covers the omitted bytes.
    fn get_sort_key(&self) -> (Time, &[u8]) {
        (self.start, &self.bytes[SEQUENCE_NUMBER_LENGTH..])
    }
}

impl Ord for SelectedRecord {
    fn cmp(&self, other: &Self) -> Ordering {
        self.get_sort_key().cmp(&other.get_sort_key())
    }
}

impl PartialOrd for SelectedRecord {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for SelectedRecord {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for SelectedRecord {}

#[derive(Default)]
struct Merger {
    /// With its arrival number, which keeps text records of one start time in their stored order.
    pending: BTreeMap<SelectedRecord, u64>,
    arrival_count: u64,
    pending_bytes: usize,
}

impl Merger {
    /// Adds `records`, and returns all that start before `next_start`.
    fn merge_records(
        &mut self,
        records: Vec<SelectedRecord>,
        next_start: Option<Time>,
    ) -> Result<Bytes, WaveformError> {
        for record in records {
            if let Entry::Vacant(entry) = self.pending.entry(record) {
                self.pending_bytes += entry.key().bytes.len();
                self.arrival_count += 1;
                entry.insert(self.arrival_count);
            }
        }
        WaveformError::check_limit(
            self.pending_bytes as u64,
            MAX_PENDING_BYTES,
            "bytes of records that are out of time order",
        )?;
        let mut ready = Vec::new();
        while let Some(entry) = self.pending.first_entry()
            && next_start.is_none_or(|start| entry.key().start < start)
        {
            ready.push(entry.remove_entry());
        }
        ready.sort_by_key(|(record, arrival_number)| (record.start, *arrival_number));
        let output = Vec::from_iter(ready.into_iter().map(|(record, _)| record.bytes)).concat();
        self.pending_bytes -= output.len();
        Ok(output.into())
    }
}
