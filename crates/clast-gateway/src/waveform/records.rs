//! Streams the records of a query by channel and start time, without duplicates.
//!
//! A channel's blocks are read in the order of their start times. A record is sent once no unread
//! block can precede it, so only the records of blocks that overlap in time are in memory together.

use std::cmp::Ordering;
use std::collections::btree_map::{BTreeMap, Entry};
use std::sync::Arc;

use bytes::Bytes;
use clast_mseed::{Record, Time, convert_record, parse_header, split_block, trim_record};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, future, stream};

use super::batch::{BlockRead, RangeRead, list_batches};
use super::plan::{ChannelPlan, PlannedBlock};
use super::planned_file::PlannedFile;
use super::{QueryPermit, RecordOptions, Search, WaveformError};
use crate::Gateway;
use crate::compute::start_task;
use crate::object::ObjectError;

const MAX_CONCURRENT_BATCHES: usize = 2;
const MAX_CONCURRENT_READS: usize = 16;
const MAX_PENDING_BYTES: u64 = 256 << 20;
/// A refusal would abort the response, so only records far out of time order need a reservation.
const UNRESERVED_PENDING_BYTES: usize = 1 << 20;
/// The estimated memory of a planned channel or file, without its blocks.
const PLAN_ENTRY_BYTES: usize = 768;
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
        let (plans, files) = self.plan_reads(search, options).await?;
        let plan_bytes = plans.iter().map(ChannelPlan::get_memory_size);
        search.permit.shrink_memory(
            plan_bytes.sum::<usize>() + (plans.len() + files.len()) * PLAN_ENTRY_BYTES,
        );
        let reader = Arc::new(BlockReader {
            gateway: self.clone(),
            permit: search.permit.clone(),
            files,
            options,
        });
        let (mut merger, permit) = (Merger::default(), search.permit.clone());
        // Each batch is a task, so that it completes while a slow client does not poll the stream.
        let start_batch =
            move |(index, reads)| start_task(reader.clone().read_batch(reads, index == 0));
        let records = stream::iter(list_batches(plans).enumerate())
            .map(start_batch)
            .buffered(MAX_CONCURRENT_BATCHES)
            .and_then(move |blocks| future::ready(merger.merge_blocks(blocks, &permit)))
            .try_filter(|bytes| future::ready(!bytes.is_empty()));
        Ok(records.boxed())
    }
}

/// The selected records of one block.
struct BlockRecords {
    index: usize,
    records: Vec<SelectedRecord>,
    next_start: Option<Time>,
}

/// What all reads of one query share.
struct BlockReader {
    gateway: Arc<Gateway>,
    permit: Arc<QueryPermit>,
    files: Vec<PlannedFile>,
    options: RecordOptions,
}

impl BlockReader {
    /// Only the first batch can be refused, because a later one would abort the response.
    async fn read_batch(
        self: Arc<Self>,
        reads: Vec<RangeRead>,
        is_first_batch: bool,
    ) -> Result<Vec<BlockRecords>, WaveformError> {
        let start_read = move |read| start_task(self.clone().read_blocks(read, is_first_batch));
        let results = stream::iter(reads).map(start_read);
        let mut blocks = results
            .buffer_unordered(MAX_CONCURRENT_READS)
            .try_concat()
            .await?;
        blocks.sort_unstable_by_key(|block| block.index);
        Ok(blocks)
    }

    async fn read_blocks(
        self: Arc<Self>,
        read: RangeRead,
        is_first_batch: bool,
    ) -> Result<Vec<BlockRecords>, WaveformError> {
        let (file, start) = (&self.files[read.file_index], read.range.start);
        let (stripes, range) = file.locate_range(read.range);
        let (reader, access_key) = (self.gateway.reader(), &self.permit.access_key);
        let bytes = if is_first_batch {
            reader.read_bytes(stripes, range, access_key).await
        } else {
            reader.read_continuation(stripes, range, access_key).await
        };
        let channel = &read.blocks[0].1.filter.channel;
        let bytes = bytes.map_err(|cause| file.describe_failure(channel, cause.into()))?;
        let blocks = read.blocks.into_iter().map(|(index, read)| {
            let block = read.planned.block;
            let bytes = &bytes[(block.offset - start) as usize..][..block.length as usize];
            Ok(BlockRecords {
                index,
                records: read.select_records(file, bytes, self.options)?,
                next_start: read.next_start,
            })
        });
        blocks.collect()
    }
}

impl BlockRead {
    fn select_records(
        &self,
        file: &PlannedFile,
        bytes: &[u8],
        options: RecordOptions,
    ) -> Result<Vec<SelectedRecord>, WaveformError> {
        let PlannedBlock {
            index_version,
            quality,
            block,
            ..
        } = self.planned;
        let Some(records) =
            split_block(bytes, &block, index_version, &self.filter.channel, quality)
        else {
            let cause = ObjectError::Unavailable(format!(
                "bytes {:?} disagree with the time index; \
                 `clast waveform reindex` corrects an index of version 1",
                block.get_range()
            ));
            return Err(file.describe_failure(&self.filter.channel, cause));
        };
        let mut selected = Vec::new();
        for record in records {
            if !self
                .filter
                .is_selected(quality, record.header.get_span().interval)
            {
                continue;
            }
            if options.trims_records
                && let Some(pieces) = trim_record(record, &self.filter.windows)
            {
                for bytes in &pieces {
                    let header = parse_header(bytes).expect("trim_record checks its headers");
                    selected.push(SelectedRecord::new(Record { header, bytes }, options)?);
                }
            } else {
                selected.push(SelectedRecord::new(record, options)?);
            }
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
        record @ Record { header, bytes }: Record<'_>,
        options: RecordOptions,
    ) -> Result<Self, WaveformError> {
        let start = header.start;
        if header.version == 2 || !options.converts_to_version2 {
            return Ok(Self {
                start,
                bytes: bytes.to_vec(),
            });
        }
        let bytes = convert_record(record).map_err(|cause| WaveformError::Unconvertible {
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
    reserved_bytes: usize,
}

impl Merger {
    fn merge_blocks(
        &mut self,
        blocks: Vec<BlockRecords>,
        permit: &QueryPermit,
    ) -> Result<Bytes, WaveformError> {
        let mut output = Vec::new();
        for block in blocks {
            self.merge_records(block.records, block.next_start, &mut output)?;
        }
        let required_bytes = self.pending_bytes.saturating_sub(UNRESERVED_PENDING_BYTES);
        if required_bytes > self.reserved_bytes {
            permit.reserve_memory(required_bytes - self.reserved_bytes)?;
            self.reserved_bytes = required_bytes;
        }
        Ok(output.concat().into())
    }

    /// Adds `records`, and moves all that start before `next_start` to `output`.
    fn merge_records(
        &mut self,
        records: Vec<SelectedRecord>,
        next_start: Option<Time>,
        output: &mut Vec<Vec<u8>>,
    ) -> Result<(), WaveformError> {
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
        for (record, _) in ready {
            self.pending_bytes -= record.bytes.len();
            output.push(record.bytes);
        }
        Ok(())
    }
}
