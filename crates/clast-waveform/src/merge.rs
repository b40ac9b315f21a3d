//! Sorts the records of a channel by start time, and removes duplicates.
//!
//! A channel's blocks are read in the order of their start times. A record is sent once no unread
//! block can precede it, so only the records of blocks that overlap in time are in memory together.

use std::cmp::Ordering;
use std::collections::btree_map::{BTreeMap, Entry};
use std::sync::Arc;

use bytes::Bytes;
use clast_mseed::{Record, Time, convert_record};

use crate::plan::{PlannedFiles, RecordFilter};
use crate::{QueryPermit, RecordOptions, WaveformError};

const MAX_PENDING_BYTES: u64 = 256 << 20;
/// A refusal would abort the response, so only records far out of time order need a reservation.
const UNRESERVED_PENDING_BYTES: usize = 1 << 20;
const SEQUENCE_NUMBER_LENGTH: usize = 6;

/// Consecutive whole records of an answer.
pub struct RecordRun {
    /// The records.
    pub bytes: Bytes,
    /// Where `bytes` come from, in their order.
    pub sources: Vec<RecordSource>,
}

/// The origin of consecutive bytes of an answer.
#[derive(Clone, serde::Serialize)]
pub struct RecordSource {
    /// The network code of the records.
    pub network: String,
    /// The bucket of their files.
    pub bucket: String,
    /// Their length as they are sent.
    pub read_bytes: u64,
}

/// The selected records of one block.
pub(crate) struct BlockRecords {
    /// The block's index in its batch.
    pub index: usize,
    pub records: Vec<SelectedRecord>,
    pub next_start: Option<Time>,
    pub file_index: usize,
    pub filter: Arc<RecordFilter>,
}

/// A record as it is sent. Records that differ only in their sequence number are equal.
pub(crate) struct SelectedRecord {
    start: Time,
    bytes: Vec<u8>,
}

impl SelectedRecord {
    pub fn new(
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

struct Arrival {
    /// Keeps text records of one start time in their stored order.
    number: u64,
    file_index: usize,
}

#[derive(Default)]
pub(crate) struct Merger {
    pending: BTreeMap<SelectedRecord, Arrival>,
    arrival_count: u64,
    pending_bytes: usize,
    reserved_bytes: usize,
}

impl Merger {
    pub fn merge_blocks(
        &mut self,
        blocks: Vec<BlockRecords>,
        files: &PlannedFiles,
        permit: &QueryPermit,
    ) -> Result<RecordRun, WaveformError> {
        let (mut output, mut sources) = (Vec::new(), Vec::<RecordSource>::new());
        for block in blocks {
            let [network, ..] = block.filter.channel.get_codes();
            let ready = self.merge_records(block.records, block.file_index, block.next_start)?;
            for records in
                ready.chunk_by(|(_, first), (_, second)| first.file_index == second.file_index)
            {
                let bucket = &files[&records[0].1.file_index].bucket;
                let read_bytes = records
                    .iter()
                    .map(|(record, _)| record.bytes.len() as u64)
                    .sum::<u64>();
                match sources.last_mut() {
                    Some(last) if last.network == network && last.bucket == *bucket => {
                        last.read_bytes += read_bytes;
                    }
                    _ => sources.push(RecordSource {
                        network: network.to_owned(),
                        bucket: bucket.clone(),
                        read_bytes,
                    }),
                }
            }
            output.extend(ready.into_iter().map(|(record, _)| record.bytes));
        }
        let required_bytes = self.pending_bytes.saturating_sub(UNRESERVED_PENDING_BYTES);
        if required_bytes > self.reserved_bytes {
            permit.reserve_memory(required_bytes - self.reserved_bytes)?;
            self.reserved_bytes = required_bytes;
        }
        Ok(RecordRun {
            bytes: output.concat().into(),
            sources,
        })
    }

    /// Adds `records`, and removes and returns all that start before `next_start`.
    fn merge_records(
        &mut self,
        records: Vec<SelectedRecord>,
        file_index: usize,
        next_start: Option<Time>,
    ) -> Result<Vec<(SelectedRecord, Arrival)>, WaveformError> {
        for record in records {
            if let Entry::Vacant(entry) = self.pending.entry(record) {
                self.pending_bytes += entry.key().bytes.len();
                self.arrival_count += 1;
                entry.insert(Arrival {
                    number: self.arrival_count,
                    file_index,
                });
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
        ready.sort_by_key(|(record, arrival)| (record.start, arrival.number));
        for (record, _) in &ready {
            self.pending_bytes -= record.bytes.len();
        }
        Ok(ready)
    }
}
