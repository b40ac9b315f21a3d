//! Direct reads for chains, audits and probes.
//!
//! They read each byte once. Caching it would cost a page allocation and a copy, and would evict
//! what clients are reading. A cached copy would also hide damage to the medium from an audit.

use std::fs::File;
use std::io::{self};
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::fs::{Advice, OFlags, SeekFrom, fadvise, fcntl_setfl, seek};
use rustix::io::Errno;

use super::disk::{expand_to_sectors, is_media_error, open_direct};

const MIN_DIRECT_LENGTH: u64 = 64 << 10;
const PROBE_LENGTH: usize = 4096;
/// The largest unit of the page cache. The kernel evicts only whole units.
const MAX_FOLIO_LENGTH: u64 = 2 << 20;

#[repr(align(4096))]
struct ProbeBuffer([u8; PROBE_LENGTH]);

/// Reads the first allocated block at or after `offset`, or else the first block of the file, from
/// the device. Blocks.
pub fn read_probe_block(path: &Path, offset: u64) -> io::Result<()> {
    let file = File::open(path)?;
    // A read of a hole does not reach the device.
    let offset = match seek(&file, SeekFrom::Data(offset)) {
        Err(Errno::NXIO) => 0,
        result => result.unwrap_or(offset),
    };
    let mut buffer = ProbeBuffer([0; PROBE_LENGTH]);
    let mut read_block = |flags| {
        fcntl_setfl(&file, flags)?;
        match file.read_at(&mut buffer.0, offset - offset % PROBE_LENGTH as u64)? {
            0 => Err(io::Error::from(io::ErrorKind::UnexpectedEof)),
            _ => Ok(()),
        }
    };
    match read_block(OFlags::DIRECT) {
        // The file system has no direct I/O, or needs a larger alignment.
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
            let length = NonZeroU64::new(MAX_FOLIO_LENGTH);
            fadvise(
                &file,
                offset - offset % MAX_FOLIO_LENGTH,
                length,
                Advice::DontNeed,
            )?;
            fadvise(&file, 0, None, Advice::Random)?;
            read_block(OFlags::empty())
        }
        result => result,
    }
}

/// Reads the whole sectors that contain `range` into `sectors` with direct I/O, and returns the
/// number of bytes that it read of `range`. Blocks.
///
/// Returns `None` if the range is short, or if direct I/O is not possible.
pub fn read_uncached(
    path: &Path,
    sectors: &mut [u8],
    range: Range<u64>,
) -> Option<io::Result<usize>> {
    if range.end - range.start < MIN_DIRECT_LENGTH {
        return None;
    }
    let file = open_direct(File::options().read(true), path).ok()?;
    let offset = expand_to_sectors(&range).start;
    match file.read_at(sectors, offset) {
        Ok(length) => {
            let end = (offset + length as u64).clamp(range.start, range.end);
            Some(Ok((end - range.start) as usize))
        }
        Err(error) => is_media_error(&error).then_some(Err(error)),
    }
}
