//! Direct reads for chains and audits.
//!
//! They read each byte once. Caching it would cost a page allocation and a copy, and would evict
//! what clients are reading.

use std::fs::File;
use std::io::IoSliceMut;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use clast_codec::Buffer;
use rustix::fs::{Advice, OFlags, fadvise, fcntl_setfl};
use rustix::io::{Errno, ReadWriteFlags, preadv2};

use super::header::HEADER_LENGTH;
use super::slot_file::SlotFile;

const MIN_DIRECT_LENGTH: usize = 64 << 10;

impl SlotFile {
    /// Reads `length` bytes at `offset` in record space with direct I/O. Blocks.
    ///
    /// Returns `None` if the range is short or cached, or on any error. The caller then reads it
    /// through the page cache, which also locates damage.
    pub fn read_uncached(&self, offset: u64, length: usize) -> Option<Bytes> {
        if length < MIN_DIRECT_LENGTH || offset.saturating_add(length as u64) > self.length() {
            return None;
        }
        let (file, start) = (File::open(self.get_path()).ok()?, HEADER_LENGTH + offset);
        // A miss then loads only the sampled page, which a later sample is unlikely to hit.
        fadvise(&file, 0, None, Advice::Random).ok()?;
        let sample_offset = start + rand::random_range(0..length as u64);
        let mut byte = [0];
        let slices = &mut [IoSliceMut::new(&mut byte)];
        if preadv2(&file, slices, sample_offset, ReadWriteFlags::NOWAIT) != Err(Errno::AGAIN) {
            return None;
        }
        fcntl_setfl(&file, OFlags::DIRECT).ok()?;
        let mut buffer = Buffer::acquire(length);
        file.read_exact_at(&mut buffer, start).ok()?;
        Some(buffer.into_bytes())
    }
}
