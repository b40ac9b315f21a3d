//! Reads what a disk holds, and not what the page cache does. Every function blocks.
//!
//! The two differ after damage to the medium, and after a failed sync: Linux then keeps the
//! unwritten pages as clean, so reads return them and no later sync writes them.

use std::fs::File;
use std::io::{self, BufRead, Read};
use std::ops::Range;
use std::path::Path;

use rustix::fs::{Advice, OFlags, fadvise, fcntl_setfl};

use super::StoreError;

pub(super) const READ_SIZE: usize = 256 << 10;
const DIRECT_IO_ALIGNMENT: usize = 4096;

/// Is called with the length of each read. It may sleep, or cancel the reading with an error.
pub(crate) type Throttle<'a> = &'a dyn Fn(usize) -> io::Result<()>;

/// Writes the dirty pages of the file `path`, and then drops its pages from the page cache.
pub(crate) fn evict_file(path: &Path) -> Result<(), StoreError> {
    let file = File::open(path).map_err(StoreError::for_path(path))?;
    // The caller's next read shows whether the disk lacks anything that matters.
    if let Err(error) = file.sync_data() {
        tracing::warn!(path = %path.display(), %error, "cannot sync a file before reading it");
    }
    drop_clean_pages(&file).map_err(StoreError::for_path(path))
}

fn drop_clean_pages(file: &File) -> io::Result<()> {
    Ok(fadvise(file, 0, None, Advice::DontNeed)?)
}

/// Returns the contents of the file `path`.
pub(super) fn read_uncached(path: &Path) -> Result<Vec<u8>, StoreError> {
    let mut bytes = Vec::new();
    UncachedReader::open(path, &|_| Ok(()))
        .and_then(|mut reader| reader.read_to_end(&mut bytes))
        .map_err(StoreError::for_path(path))?;
    Ok(bytes)
}

/// Reads a file with direct I/O, which leaves a running store its cached pages. On a file system
/// without direct I/O, it drops them first.
pub(super) struct UncachedReader<'a> {
    file: File,
    throttle: Throttle<'a>,
    buffer: Vec<u8>,
    unread_range: Range<usize>,
    is_direct: bool,
    is_at_end: bool,
}

impl<'a> UncachedReader<'a> {
    pub(super) fn open(path: &Path, throttle: Throttle<'a>) -> io::Result<Self> {
        let mut reader = Self {
            file: File::open(path)?,
            throttle,
            buffer: vec![0; READ_SIZE + DIRECT_IO_ALIGNMENT],
            unread_range: 0..0,
            is_direct: true,
            is_at_end: false,
        };
        if fcntl_setfl(&reader.file, OFlags::DIRECT).is_err() {
            reader.disable_direct_io()?;
        }
        Ok(reader)
    }

    fn disable_direct_io(&mut self) -> io::Result<()> {
        self.is_direct = false;
        fcntl_setfl(&self.file, OFlags::empty())?;
        drop_clean_pages(&self.file)
    }
}

impl BufRead for UncachedReader<'_> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        while self.unread_range.is_empty() && !self.is_at_end {
            let start = self.buffer.as_ptr().align_offset(DIRECT_IO_ALIGNMENT);
            match self.file.read(&mut self.buffer[start..start + READ_SIZE]) {
                Err(error) if self.is_direct && error.kind() == io::ErrorKind::InvalidInput => {
                    self.disable_direct_io()?;
                }
                result => {
                    let length = result?;
                    // A direct read is unaligned only at the end of the file, and none can follow it.
                    self.is_at_end =
                        length == 0 || (self.is_direct && length % DIRECT_IO_ALIGNMENT != 0);
                    self.unread_range = start..start + length;
                    (self.throttle)(length)?;
                }
            }
        }
        Ok(&self.buffer[self.unread_range.clone()])
    }

    fn consume(&mut self, length: usize) {
        self.unread_range.start += length;
    }
}

impl Read for UncachedReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.fill_buf()?.read(buffer)?;
        self.consume(length);
        Ok(length)
    }
}

#[cfg(test)]
mod tests;
