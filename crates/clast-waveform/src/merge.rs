//! Turns the stored records of a channel into those of the answer: by start time, without duplicates.
//!
//! A channel's blocks are read in the order of their start times. A record is sent once no unread
//! block can precede it, so only the records of blocks that overlap in time are in memory together.
//! Trimming and conversion can multiply the length of a record, so they wait until it is due.

use std::cmp::{Ordering, Reverse};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::vec;

use bytes::Bytes;
use clast_mseed::{Interval, Record, Time, convert_to_version2, trim_record};
use futures::stream::BoxStream;

use crate::plan::{PlannedFiles, RecordFilter};
use crate::{QueryPermit, RecordOptions, WaveformError};

const MAX_PENDING_BYTES: u64 = 256 << 20;
/// A refusal would abort the response, so only records that are far out of time order, or that grow
/// far beyond their stored length, need a reservation.
const UNRESERVED_PENDING_BYTES: usize = 1 << 20;
/// A run ends with the record that reaches this length.
const RUN_LENGTH: usize = 256 << 10;
const SEQUENCE_NUMBER_LENGTH: usize = 6;

/// Nonempty runs of whole records. The answer is incomplete if an item is an error.
pub type RecordStream = BoxStream<'static, Result<RecordRun, WaveformError>>;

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

/// What happens next to a record. Among records of one start time, those to send come last, when all
/// their duplicates exist.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Trim,
    ResumeTrimming,
    Convert,
    Send,
}

/// A record of the answer, or the source of some. Those that differ only in their sequence number are equal.
pub(crate) struct SelectedRecord {
    /// No record that results from this one starts earlier.
    start: Time,
    step: Step,
    step_after_trimming: Step,
    bytes: Vec<u8>,
}

impl SelectedRecord {
    pub fn new(
        Record { header, bytes }: Record<'_>,
        windows: &[Interval],
        options: RecordOptions,
    ) -> Self {
        let step_after_trimming = match header.version {
            3 if options.converts_to_version2 => Step::Convert,
            _ => Step::Send,
        };
        let interval = header.get_span().interval;
        let needs_trimming =
            options.trims_records && interval.intersect_all(windows).next() != Some(interval);
        Self {
            start: header.start,
            step: if needs_trimming {
                Step::Trim
            } else {
                step_after_trimming
            },
            step_after_trimming,
            bytes: bytes.to_vec(),
        }
    }

    /// Performs `step`, and returns the records that replace this one.
    fn perform_step(self, filter: &RecordFilter) -> Result<Vec<Self>, WaveformError> {
        let resume_time = match self.step {
            Step::Trim => None,
            Step::ResumeTrimming => Some(self.start),
            Step::Convert => {
                let bytes = convert_to_version2(&self.bytes).map_err(|cause| {
                    WaveformError::Unconvertible {
                        channel: filter.channel.clone().into(),
                        start: self.start,
                        cause: cause.into(),
                    }
                })?;
                return Ok(vec![Self {
                    step: Step::Send,
                    bytes,
                    ..self
                }]);
            }
            Step::Send => return Ok(vec![self]),
        };
        let step = self.step_after_trimming;
        let Some(trimmed) = trim_record(&self.bytes, &filter.windows, resume_time) else {
            return Ok(vec![Self { step, ..self }]);
        };
        let create_record = |(start, bytes)| Self {
            start,
            step,
            step_after_trimming: step,
            bytes,
        };
        let remainder = trimmed.next_start.map(|start| Self {
            start,
            step: Step::ResumeTrimming,
            ..self
        });
        Ok(trimmed
            .records
            .into_iter()
            .map(create_record)
            .chain(remainder)
            .collect())
    }

    /// In version 3, the CRC covers the omitted bytes.
    fn get_sort_key(&self) -> (Time, Step, &[u8]) {
        (self.start, self.step, &self.bytes[SEQUENCE_NUMBER_LENGTH..])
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

#[derive(Clone, Copy)]
struct Arrival {
    /// Keeps text records of one start time in their stored order.
    number: u64,
    file_index: usize,
}

#[derive(Default)]
pub(crate) struct Merger {
    /// The blocks of the current batch whose records are not yet in `pending`.
    blocks: vec::IntoIter<BlockRecords>,
    /// The `filter` and the `next_start` of the latest block whose records are.
    position: Option<(Arc<RecordFilter>, Option<Time>)>,
    pending: BTreeMap<SelectedRecord, Arrival>,
    /// The records of one start time that are sent next, in reverse order.
    ready: Vec<(SelectedRecord, Arrival)>,
    arrival_count: u64,
    /// The length of `pending` and `ready`.
    pending_bytes: usize,
    /// What the current batch has added to `pending`. The reservation of the batch covers that much.
    batch_bytes: usize,
    /// The most that one step has added to `pending_bytes`. An unsent run may still hold that much.
    max_growth_bytes: usize,
    reserved_bytes: usize,
}

impl Merger {
    /// Adds the next batch, once [`Self::take_run`] has returned `None`.
    pub fn add_batch(&mut self, blocks: Vec<BlockRecords>) {
        self.blocks = blocks.into_iter();
    }

    /// Returns the next records of the answer, or `None` if they depend on a later batch.
    pub fn take_run(
        &mut self,
        files: &PlannedFiles,
        permit: &QueryPermit,
    ) -> Result<Option<RecordRun>, WaveformError> {
        let (mut output, mut sources, mut length) = (Vec::new(), Vec::<RecordSource>::new(), 0);
        while length < RUN_LENGTH {
            if self.ready.is_empty() {
                self.fill_ready(permit)?;
            }
            let Some(((record, arrival), (filter, _))) =
                self.ready.pop().zip(self.position.as_ref())
            else {
                break;
            };
            let [network, ..] = filter.channel.get_codes();
            let bucket = &files[&arrival.file_index].bucket;
            let read_bytes = record.bytes.len() as u64;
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
            self.pending_bytes -= record.bytes.len();
            length += record.bytes.len();
            output.push(record.bytes);
        }
        Ok((length > 0).then(|| RecordRun {
            bytes: output.concat().into(),
            sources,
        }))
    }

    /// Moves the records of the next start time to `ready`, unless they depend on a later batch.
    fn fill_ready(&mut self, permit: &QueryPermit) -> Result<(), WaveformError> {
        loop {
            if let Some((filter, next_start)) = &self.position
                && let Some(entry) = self.pending.first_entry()
                && next_start.is_none_or(|start| entry.key().start < start)
            {
                let (record, arrival) = entry.remove_entry();
                if record.step == Step::Send {
                    let start = record.start;
                    self.ready.push((record, arrival));
                    while let Some(entry) = self.pending.first_entry()
                        && entry.key().start == start
                    {
                        self.ready.push(entry.remove_entry());
                    }
                    self.ready
                        .sort_by_key(|(_, arrival)| Reverse(arrival.number));
                    return Ok(());
                }
                let previous_bytes = self.pending_bytes;
                self.pending_bytes -= record.bytes.len();
                for result in record.perform_step(filter)? {
                    self.insert_record(result, arrival);
                }
                let growth_bytes = self.pending_bytes.saturating_sub(previous_bytes);
                self.max_growth_bytes = self.max_growth_bytes.max(growth_bytes);
            } else if let Some(block) = self.blocks.next() {
                self.add_block(block);
            } else {
                self.batch_bytes = 0;
                return self.reserve_memory(permit);
            }
            self.reserve_memory(permit)?;
        }
    }

    fn add_block(&mut self, block: BlockRecords) {
        for record in block.records {
            self.batch_bytes += record.bytes.len();
            self.arrival_count += 1;
            let arrival = Arrival {
                number: self.arrival_count,
                file_index: block.file_index,
            };
            self.insert_record(record, arrival);
        }
        self.position = Some((block.filter, block.next_start));
    }

    /// Of equal records, keeps the one whose source arrived first.
    fn insert_record(&mut self, record: SelectedRecord, arrival: Arrival) {
        match self.pending.remove_entry(&record) {
            Some((other, other_arrival)) if other_arrival.number < arrival.number => {
                self.pending.insert(other, other_arrival);
            }
            other => {
                self.pending_bytes += other.map_or(record.bytes.len(), |_| 0);
                self.pending.insert(record, arrival);
            }
        }
    }

    fn reserve_memory(&mut self, permit: &QueryPermit) -> Result<(), WaveformError> {
        WaveformError::check_limit(
            self.pending_bytes as u64,
            MAX_PENDING_BYTES,
            "bytes of records that are out of time order",
        )?;
        let required_bytes = (self.pending_bytes + self.max_growth_bytes)
            .saturating_sub(UNRESERVED_PENDING_BYTES + self.batch_bytes);
        if required_bytes > self.reserved_bytes {
            permit.reserve_memory(required_bytes - self.reserved_bytes)?;
            self.reserved_bytes = required_bytes;
        }
        Ok(())
    }
}
