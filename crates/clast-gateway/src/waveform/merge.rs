//! Sorts the records of a channel by start time, and removes duplicates.
//!
//! A channel's blocks are read in the order of their start times. A record is sent once no unread
//! block can precede it, so only the records of blocks that overlap in time are in memory together.

use std::cmp::Ordering;
use std::collections::btree_map::{BTreeMap, Entry};

use bytes::Bytes;
use clast_mseed::{Record, Time, convert_record};

use super::{QueryPermit, RecordOptions, WaveformError};

const MAX_PENDING_BYTES: u64 = 256 << 20;
/// A refusal would abort the response, so only records far out of time order need a reservation.
const UNRESERVED_PENDING_BYTES: usize = 1 << 20;
const SEQUENCE_NUMBER_LENGTH: usize = 6;

/// The selected records of one block.
pub(super) struct BlockRecords {
    /// The block's index in its batch.
    pub index: usize,
    pub records: Vec<SelectedRecord>,
    pub next_start: Option<Time>,
}

/// A record as it is sent. Records that differ only in their sequence number are equal.
pub(super) struct SelectedRecord {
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

#[derive(Default)]
pub(super) struct Merger {
    /// With its arrival number, which keeps text records of one start time in their stored order.
    pending: BTreeMap<SelectedRecord, u64>,
    arrival_count: u64,
    pending_bytes: usize,
    reserved_bytes: usize,
}

impl Merger {
    pub fn merge_blocks(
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
