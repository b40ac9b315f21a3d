//! Reads of a slot file, and the ranges that its disk cannot read.
//!
//! A disk takes seconds to give up on a bad sector. So a read skips the rest of a block after an
//! error, and later reads of that block fail without touching the disk.

use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use clast_buffer::Buffer;
use clast_planner::RangeSet;
use clast_protocol::{IoClass, IoReport, SlotError};

use super::condition::Condition;
use super::disk::{expand_to_sectors, is_media_error};
use super::header::HEADER_LENGTH;
use super::queue::{Extent, MAX_OPERATION_LENGTH, ReadSource};
use super::slot_file::SlotFile;
use super::uncached::read_uncached;

/// The unit in which errors are located, aligned in the file. It is the record size of ZFS.
const BLOCK_LENGTH: u64 = 128 << 10;
const MAX_SKIPPED_LENGTH: u64 = 64 << 20;
/// A slot file with more read errors than this is lost.
const MAX_ERROR_COUNT: usize = 64;
/// The disk is asked again this long after the last error, which may have been transient.
const ERROR_RETENTION: Duration = Duration::from_mins(10);

/// The recent read errors of one slot file.
#[derive(Default)]
pub(super) struct ReadErrors {
    ranges: RangeSet,
    count: usize,
    last_time: Option<Instant>,
}

impl ReadErrors {
    fn get_ranges(&mut self) -> &RangeSet {
        if (self.last_time).is_some_and(|time| time.elapsed() > ERROR_RETENTION) {
            *self = Self::default();
        }
        &self.ranges
    }

    /// Returns whether the file has used up its errors until they expire.
    fn is_exhausted(&mut self) -> bool {
        self.get_ranges();
        self.count >= MAX_ERROR_COUNT
    }

    /// Marks the rest of the block at `offset`. Consecutive errors double the marked range, so that
    /// the time to pass a long run of bad sectors is logarithmic in its length.
    fn insert_error(&mut self, offset: u64) {
        let preceding = self.ranges.iter().find(|range| range.end == offset);
        let length = preceding.map_or(1, |range| range.end - range.start);
        let end = get_block_end(offset + length.min(MAX_SKIPPED_LENGTH) - 1);
        self.ranges.insert(offset..end);
        self.count += 1;
        self.last_time = Some(Instant::now());
    }
}

fn get_block_end(offset: u64) -> u64 {
    (HEADER_LENGTH + offset + 1).next_multiple_of(BLOCK_LENGTH) - HEADER_LENGTH
}

impl SlotFile {
    /// Returns the unverified bytes of `range` in record space. A long range takes consecutive
    /// operations, between which the disk serves other requests.
    pub async fn read_range(
        self: &Arc<Self>,
        class: IoClass,
        range: Range<u64>,
    ) -> Result<(Bytes, IoReport), SlotError> {
        let length = self.length();
        if range.start > range.end || range.end > length {
            return Err(SlotError::OutOfRange { length });
        }
        if self.read_errors.lock().get_ranges().overlaps(&range) {
            return Err(SlotError::Unreadable);
        }
        let total_length = (range.end - range.start) as usize;
        if total_length <= MAX_OPERATION_LENGTH as usize {
            return self.read_short_range(class, range).await;
        }
        let mut buffer = Buffer::acquire(total_length);
        let (mut offset, mut total) = (range.start, IoReport::default());
        for part in buffer.chunks_mut(MAX_OPERATION_LENGTH as usize) {
            let end = offset + part.len() as u64;
            let (bytes, report) = self.read_short_range(class, offset..end).await?;
            part.copy_from_slice(&bytes);
            total.queue_delay = total.queue_delay.max(report.queue_delay);
            total.service_time += report.service_time;
            offset = end;
        }
        Ok((buffer.into_bytes(), total))
    }

    async fn read_short_range(
        self: &Arc<Self>,
        class: IoClass,
        range: Range<u64>,
    ) -> Result<(Bytes, IoReport), SlotError> {
        let reading = self.queue().read_extent(class, self.clone(), range.clone());
        let (extent, report) = reading.await?;
        if extent.missing.overlaps(&range) {
            return Err(SlotError::Unreadable);
        }
        Ok((extent.slice_range(&range), report))
    }

    /// Reads `extent` in record space through `read_at`. Blocks.
    ///
    /// `read_at` takes a range in file offsets, and an aligned buffer for the whole sectors that
    /// contain it. It returns the number of bytes that it read of that range.
    pub(super) fn fill_extent(
        &self,
        extent: Range<u64>,
        mut read_at: impl FnMut(&mut [u8], Range<u64>) -> io::Result<usize>,
    ) -> Result<Extent, SlotError> {
        // `HEADER_LENGTH` is a multiple of the sector length.
        let sectors = expand_to_sectors(&extent);
        let mut buffer = Buffer::acquire((sectors.end - sectors.start) as usize);
        let get_indices = |range: &Range<u64>| {
            (range.start - sectors.start) as usize..(range.end - sectors.start) as usize
        };
        let mut missing = RangeSet::default();
        missing.insert(extent.clone());
        let (mut remaining, mut has_failed) = (extent.start..extent.end.min(self.length()), false);
        if self.get_condition() >= Condition::Lost && self.read_errors.lock().is_exhausted() {
            return Err(SlotError::Unreadable);
        }
        while !remaining.is_empty() {
            let gaps = (self.read_errors.lock().get_ranges()).find_gaps(remaining.clone());
            let Some(mut range) = gaps.into_iter().next() else {
                break;
            };
            let block_end = get_block_end(range.start);
            if has_failed {
                range.end = range.end.min(block_end);
                self.queue().record_progress();
            }
            match read_at(
                &mut buffer[get_indices(&expand_to_sectors(&range))],
                HEADER_LENGTH + range.start..HEADER_LENGTH + range.end,
            ) {
                Ok(0) => break,
                Ok(length) => {
                    remaining.start = range.start + length as u64;
                    missing.remove(range.start..remaining.start);
                }
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) if is_media_error(&error) && !self.read_errors.lock().is_exhausted() => {
                    self.queue().record_error();
                    // A request of several blocks can fail as a whole, so it locates nothing.
                    if range.end <= block_end {
                        self.read_errors.lock().insert_error(range.start);
                        tracing::warn!(path = %self.get_path().display(), offset = range.start,
                            %error, "slot file has an unreadable block");
                    }
                    if !std::mem::replace(&mut has_failed, true) {
                        self.queue().check_writable();
                    }
                    if self.directory().is_failed() {
                        return Err(SlotError::NotFound);
                    }
                }
                Err(error) => return Err(self.handle_error(error)),
            }
        }
        for range in missing.iter() {
            buffer[get_indices(&range)].fill(0);
        }
        Ok(Extent {
            offset: extent.start,
            bytes: buffer.into_bytes().slice(get_indices(&extent)),
            missing,
        })
    }
}

impl ReadSource for SlotFile {
    fn read_extent(&self, range: Range<u64>, bypasses_cache: bool) -> Result<Extent, SlotError> {
        let file = self.open_file()?;
        self.fill_extent(range, |sectors, range| {
            if bypasses_cache
                && let Some(result) = read_uncached(&self.get_path(), sectors, range.clone())
            {
                return result;
            }
            let start = (range.start - expand_to_sectors(&range).start) as usize;
            let buffer = &mut sectors[start..][..(range.end - range.start) as usize];
            file.as_reader().read_at(buffer, range.start)
        })
    }
}
