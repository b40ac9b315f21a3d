//! Reads a range of a slot file as verified records and the damaged ranges between them.
//!
//! A damaged record's length cannot be trusted, so the scanner tries each aligned offset after it
//! until a record verifies. A long run of damage is returned as consecutive ranges. Both edges of
//! the whole run are record boundaries.

use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use clast_codec::Buffer;
use rustix::io::Errno;

use super::disk::DiskFile;
use super::header::HEADER_LENGTH;
use super::slot_file::SlotFile;
use crate::protocol::{MAX_DAMAGE_SEARCH_LENGTH, SlotError};
use crate::record::{RECORD_ALIGNMENT, Record, RecordError};
use crate::validator::RecordValidator;

/// An unreadable page is damage. More than this many in one read is a failed slot.
const MAX_UNREADABLE_PAGE_COUNT: usize = 16;
const PAGE_LENGTH: u64 = 4096;

/// Slightly more than eight full records of the default profile.
const READ_LENGTH: usize = (1 << 20) + (16 << 10);

pub enum ScanEntry {
    Record(Record),
    Damaged(Range<u64>),
}

pub struct RecordScanner {
    slot: Arc<SlotFile>,
    file: DiskFile,
    validator: RecordValidator,
    remaining: Range<u64>,
    /// The bytes at `remaining.start` that have been read already.
    buffered: Bytes,
}

impl RecordScanner {
    /// Both ends of `range` must be record boundaries.
    pub fn new(
        slot: Arc<SlotFile>,
        file: DiskFile,
        validator: RecordValidator,
        range: Range<u64>,
    ) -> Self {
        Self {
            slot,
            file,
            validator,
            remaining: range,
            buffered: Bytes::new(),
        }
    }

    /// The end of the last entry.
    pub fn position(&self) -> u64 {
        self.remaining.start
    }

    /// Returns the next entry if it starts before `stop_offset`. Blocks.
    pub fn read_entry(&mut self, stop_offset: u64) -> Result<Option<ScanEntry>, SlotError> {
        let start = self.position();
        if start >= stop_offset.min(self.remaining.end) {
            return Ok(None);
        }
        if let Some(record) = self.peek_record()? {
            self.skip_bytes(record.length());
            return Ok(Some(ScanEntry::Record(record)));
        }
        let mut searched_length = 0;
        while searched_length < MAX_DAMAGE_SEARCH_LENGTH
            && !self.remaining.is_empty()
            && self.peek_record()?.is_none()
        {
            self.skip_bytes(RECORD_ALIGNMENT);
            searched_length += RECORD_ALIGNMENT as u64;
            if self.buffered.is_empty() {
                self.skip_hole();
            }
        }
        Ok(Some(ScanEntry::Damaged(start..self.position())))
    }

    /// After an error, the hole is read like any other bytes.
    fn skip_hole(&mut self) {
        let offset = HEADER_LENGTH.saturating_add(self.position());
        match self.file.find_data(offset) {
            Ok(Some(start)) => {
                self.skip_bytes((start - offset) as usize / RECORD_ALIGNMENT * RECORD_ALIGNMENT)
            }
            Ok(None) => self.remaining.start = self.remaining.end,
            Err(_) => {}
        }
    }

    fn peek_record(&mut self) -> Result<Option<Record>, SlotError> {
        let remaining_length = self.remaining.end - self.position();
        loop {
            match self
                .validator
                .verify_record(&self.buffered, self.position())
            {
                Err(RecordError::Truncated { required, .. })
                    if required as u64 <= remaining_length =>
                {
                    let length = remaining_length.min(required.max(READ_LENGTH) as u64);
                    self.fill_buffer(length as usize)?;
                }
                result => return Ok(result.ok()),
            }
        }
    }

    fn skip_bytes(&mut self, length: usize) {
        self.buffered.advance(length.min(self.buffered.len()));
        self.remaining.start = self
            .remaining
            .end
            .min(self.position().saturating_add(length as u64));
    }

    fn fill_buffer(&mut self, length: usize) -> Result<(), SlotError> {
        if let Some(bytes) = self.slot.read_uncached(self.position(), length) {
            self.buffered = bytes;
            return Ok(());
        }
        let mut buffer = Buffer::acquire(length);
        let stored_length = self.slot.length().saturating_sub(self.position());
        let (stored, missing) = buffer.split_at_mut(stored_length.min(length as u64) as usize);
        missing.fill(0);
        read_or_zero(
            &self.file,
            stored,
            HEADER_LENGTH.saturating_add(self.position()),
        )
        .map_err(|error| self.slot.handle_error(error))?;
        self.buffered = buffer.into_bytes();
        Ok(())
    }
}

/// Fills `buffer`, with zeros for unreadable pages and for what lies beyond the end of the file.
fn read_or_zero(file: &DiskFile, mut buffer: &mut [u8], mut offset: u64) -> io::Result<()> {
    let mut unreadable_page_count = 0;
    while !buffer.is_empty() {
        let length = match file.as_reader().read_at(buffer, offset) {
            Ok(0) => {
                buffer.fill(0);
                buffer.len()
            }
            Ok(length) => length,
            Err(error) => match Errno::from_io_error(&error) {
                Some(Errno::INTR) => 0,
                Some(Errno::IO) if unreadable_page_count < MAX_UNREADABLE_PAGE_COUNT => {
                    unreadable_page_count += 1;
                    let length = buffer
                        .len()
                        .min((PAGE_LENGTH - offset % PAGE_LENGTH) as usize);
                    buffer[..length].fill(0);
                    length
                }
                _ => return Err(error),
            },
        };
        buffer = &mut buffer[length..];
        offset += length as u64;
    }
    Ok(())
}
