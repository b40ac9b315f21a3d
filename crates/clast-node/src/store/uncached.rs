//! Direct reads for chains and audits.
//!
//! They read each byte once. Caching it would cost a page allocation and a copy, and would evict
//! what clients are reading.

use std::fs::File;
use std::io::{self, IoSliceMut};
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::fs::{Advice, OFlags, fadvise, fcntl_setfl};
use rustix::io::{Errno, ReadWriteFlags, preadv2};

use super::disk::is_media_error;

const MIN_DIRECT_LENGTH: usize = 64 << 10;

/// Reads into `buffer` at `offset` with direct I/O, and returns the number of bytes read. Blocks.
///
/// Returns `None` if the range is short or cached, or if direct I/O is not possible.
pub fn read_uncached(path: &Path, buffer: &mut [u8], offset: u64) -> Option<io::Result<usize>> {
    if buffer.len() < MIN_DIRECT_LENGTH {
        return None;
    }
    let file = File::open(path).ok()?;
    // A miss then loads only the sampled page, which a later sample is unlikely to hit.
    fadvise(&file, 0, None, Advice::Random).ok()?;
    let sample_offset = offset + rand::random_range(0..buffer.len() as u64);
    let mut byte = [0];
    let slices = &mut [IoSliceMut::new(&mut byte)];
    if preadv2(&file, slices, sample_offset, ReadWriteFlags::NOWAIT) != Err(Errno::AGAIN) {
        return None;
    }
    fcntl_setfl(&file, OFlags::DIRECT).ok()?;
    match file.read_at(buffer, offset) {
        Err(error) if !is_media_error(&error) => None,
        result => Some(result),
    }
}
