//! Reads a range of a slot file as verified records and the damaged ranges between them.
//!
//! A damaged record's length cannot be trusted, so the scanner tries each aligned offset after it
//! until a record verifies. A long run of damage is returned as consecutive ranges. Both edges of
//! the whole run are record boundaries.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use clast_common::task::run_blocking;
use clast_planner::RangeSet;
use clast_protocol::record::{RECORD_ALIGNMENT, Record, RecordError};
use clast_protocol::{IoClass, MAX_DAMAGE_SEARCH_LENGTH, SlotError};

use super::header::HEADER_LENGTH;
use super::queue::MAX_OPERATION_LENGTH;
use super::slot_file::SlotFile;
use crate::validator::RecordValidator;

/// Covers a record of the default profile that starts just before the stop offset.
const READ_AHEAD_LENGTH: u64 = 132 << 10;
const DAMAGE_SEARCH_TIMEOUT: Duration = Duration::from_secs(20);

pub enum ScanEntry {
    Record(Record),
    Damaged(Range<u64>),
}

pub struct RecordScanner {
    slot: Arc<SlotFile>,
    class: IoClass,
    parser: Parser,
    /// The ranges that the disk failed to read. The parser has got zeros for them.
    unreadable: RangeSet,
}

impl RecordScanner {
    /// Both ends of `range` must be record boundaries.
    pub fn new(
        slot: Arc<SlotFile>,
        class: IoClass,
        validator: RecordValidator,
        range: Range<u64>,
    ) -> Self {
        let parser = Parser {
            validator: Arc::new(validator),
            remaining: range,
            buffered: Bytes::new(),
            required_length: Some(RECORD_ALIGNMENT as u64),
            damage_start: None,
            searched_length: 0,
        };
        Self {
            slot,
            class,
            parser,
            unreadable: RangeSet::default(),
        }
    }

    /// Returns whether the disk failed to read a part of the scanned `range`.
    pub fn has_read_errors(&self, range: &Range<u64>) -> bool {
        self.unreadable.overlaps(range)
    }

    /// The end of the last entry.
    pub fn position(&self) -> u64 {
        self.parser.remaining.start
    }

    /// Returns the next entries that start before `stop_offset`: those that one disk read
    /// completes, and at least one if there is any.
    pub async fn read_entries(&mut self, stop_offset: u64) -> Result<Vec<ScanEntry>, SlotError> {
        let (mut parser, mut entries) = (self.parser.clone(), Vec::new());
        if self.position() >= stop_offset.min(parser.remaining.end) {
            return Ok(entries);
        }
        let (start_time, mut has_read) = (Instant::now(), false);
        loop {
            if let Some(length) = parser.required_length.take() {
                self.fill_buffer(&mut parser, length, stop_offset).await?;
                has_read = true;
            }
            (parser, entries) = run_blocking(move || {
                parser.parse_entries(stop_offset, &mut entries);
                (parser, entries)
            })
            .await;
            let is_searching =
                parser.damage_start.is_some() && start_time.elapsed() < DAMAGE_SEARCH_TIMEOUT;
            if !is_searching {
                parser.end_damage(&mut entries);
                if parser.required_length.is_none() || (has_read && !entries.is_empty()) {
                    self.parser = parser;
                    return Ok(entries);
                }
            }
        }
    }

    async fn fill_buffer(
        &mut self,
        parser: &mut Parser,
        required_length: u64,
        stop_offset: u64,
    ) -> Result<(), SlotError> {
        let mut length = MAX_OPERATION_LENGTH;
        if parser.damage_start.is_none() {
            let distance = (stop_offset - parser.remaining.start).min(length);
            length =
                length.min(distance.next_multiple_of(RECORD_ALIGNMENT as u64) + READ_AHEAD_LENGTH);
        } else if parser.buffered.is_empty() {
            parser.skip_bytes(self.measure_hole(parser.remaining.start).await?);
        }
        let Range { start, end } = parser.remaining;
        let range = start..end.min(start.saturating_add(length.max(required_length)));
        if !range.is_empty() {
            let queue = self.slot.queue();
            let reading = queue.read_extent(self.class, self.slot.clone(), range.clone());
            let (mut extent, _) = reading.await?;
            parser.buffered = extent.slice_range(&range);
            extent.missing.remove(self.slot.length()..u64::MAX);
            self.unreadable.extend(extent.missing.iter());
        }
        Ok(())
    }

    /// Returns the aligned length of the hole at `offset`. After an error, a hole is read like any
    /// other bytes.
    async fn measure_hole(&self, offset: u64) -> Result<u64, SlotError> {
        let (offset, alignment) = (
            HEADER_LENGTH.saturating_add(offset),
            RECORD_ALIGNMENT as u64,
        );
        let measuring = self.slot.run_operation(self.class, move |slot| {
            Ok(match slot.open_file()?.find_data(offset) {
                Ok(Some(start)) => (start - offset) / alignment * alignment,
                Ok(None) => u64::MAX,
                Err(_) => 0,
            })
        });
        measuring.await
    }
}

/// The part of a scanner that does no I/O.
#[derive(Clone)]
struct Parser {
    validator: Arc<RecordValidator>,
    remaining: Range<u64>,
    /// The bytes at `remaining.start` that have been read already.
    buffered: Bytes,
    /// Set if parsing cannot continue until `buffered` has this length.
    required_length: Option<u64>,
    /// The start of the damaged range whose end has not been found yet.
    damage_start: Option<u64>,
    /// The length of that range without its holes.
    searched_length: u64,
}

impl Parser {
    /// Adds the buffered entries that start before `stop_offset`. CPU-bound.
    fn parse_entries(&mut self, stop_offset: u64, entries: &mut Vec<ScanEntry>) {
        while !self.remaining.is_empty()
            && self.damage_start.unwrap_or(self.remaining.start) < stop_offset
            && self.searched_length < MAX_DAMAGE_SEARCH_LENGTH
        {
            let Range { start, end } = self.remaining;
            match self.validator.verify_record(&self.buffered, start) {
                Ok(_) if self.damage_start.is_some() => self.end_damage(entries),
                Ok(record) => {
                    self.skip_bytes(record.length() as u64);
                    entries.push(ScanEntry::Record(record));
                }
                Err(RecordError::Truncated { required, .. }) if required as u64 <= end - start => {
                    self.required_length = Some(required as u64);
                    return;
                }
                Err(_) => {
                    self.damage_start.get_or_insert(start);
                    self.searched_length += RECORD_ALIGNMENT as u64;
                    self.skip_bytes(RECORD_ALIGNMENT as u64);
                }
            }
        }
        self.end_damage(entries);
    }

    fn end_damage(&mut self, entries: &mut Vec<ScanEntry>) {
        if let Some(start) = self.damage_start.take() {
            entries.push(ScanEntry::Damaged(start..self.remaining.start));
            self.searched_length = 0;
        }
    }

    fn skip_bytes(&mut self, length: u64) {
        (self.buffered).advance(length.min(self.buffered.len() as u64) as usize);
        let Range { start, end } = self.remaining;
        self.remaining.start = end.min(start.saturating_add(length));
    }
}
