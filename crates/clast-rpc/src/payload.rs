//! The raw bytes that follow an outgoing message.

use std::{
    fs::File,
    io::{self, IoSliceMut},
    os::unix::fs::FileExt,
    sync::Arc,
};

use bytes::Bytes;
use rustix::io::{ReadWriteFlags, preadv2};

use crate::PooledBuffer;

/// A list of buffers and file ranges. The receiver gets their concatenation.
#[derive(Clone, Debug, Default)]
pub struct Payload {
    pub(crate) segments: Vec<Segment>,
    length: usize,
}

#[derive(Clone, Debug)]
pub(crate) enum Segment {
    Memory(Bytes),
    File(FileRange),
}

#[derive(Clone, Debug)]
pub(crate) struct FileRange {
    pub file: Arc<File>,
    pub offset: u64,
    pub length: usize,
}

impl FileRange {
    pub fn read_bytes(&self) -> io::Result<Bytes> {
        let mut buffer = PooledBuffer::zeroed(self.length);
        self.file.read_exact_at(&mut buffer, self.offset)?;
        Ok(buffer.into_bytes())
    }

    /// Samples the page cache. The last byte shows that the range exists; the middle byte is on a
    /// page that a read of the adjacent range would not have loaded.
    fn is_cached(&self) -> bool {
        #[cfg(feature = "fault-injection")]
        if clast_faults::is_fault_set("cold_page_cache") {
            return false;
        }
        [self.length / 2, self.length - 1]
            .into_iter()
            .all(|position| {
                let offset = self.offset.saturating_add(position as u64);
                let mut byte = [0];
                let slices = &mut [IoSliceMut::new(&mut byte)];
                preadv2(&self.file, slices, offset, ReadWriteFlags::NOWAIT) == Ok(1)
            })
    }
}

impl Payload {
    /// Returns a payload of no bytes.
    pub fn empty() -> Self {
        Self::default()
    }

    /// Appends `bytes` without copying them.
    pub fn push_bytes(&mut self, bytes: Bytes) {
        if !bytes.is_empty() {
            self.length += bytes.len();
            self.segments.push(Segment::Memory(bytes));
        }
    }

    /// Appends `length` bytes of `file` at `offset`, which must not change until they are received.
    ///
    /// A range in the page cache is sent with `sendfile` on an unencrypted connection. Any other
    /// range is first read on a blocking thread, so the caller need not touch the disk.
    pub fn push_file_range(&mut self, file: Arc<File>, offset: u64, length: usize) {
        if length > 0 {
            self.length += length;
            self.segments.push(Segment::File(FileRange {
                file,
                offset,
                length,
            }));
        }
    }

    /// Returns the length in bytes.
    pub fn len(&self) -> usize {
        self.length
    }

    /// Returns whether the length is zero.
    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    /// Reads uncached file ranges into memory, so that the connection never waits for a disk.
    pub(crate) async fn load_uncached_ranges(&mut self) -> io::Result<()> {
        for segment in &mut self.segments {
            if let Segment::File(range) = segment
                && !range.is_cached()
            {
                let range = range.clone();
                let bytes = tokio::task::spawn_blocking(move || range.read_bytes()).await??;
                *segment = Segment::Memory(bytes);
            }
        }
        Ok(())
    }
}

impl FromIterator<Bytes> for Payload {
    fn from_iter<I: IntoIterator<Item = Bytes>>(buffers: I) -> Self {
        let mut payload = Self::empty();
        buffers
            .into_iter()
            .for_each(|bytes| payload.push_bytes(bytes));
        payload
    }
}

impl From<Bytes> for Payload {
    fn from(bytes: Bytes) -> Self {
        Self::from_iter([bytes])
    }
}

impl From<Vec<u8>> for Payload {
    fn from(bytes: Vec<u8>) -> Self {
        Bytes::from(bytes).into()
    }
}

impl From<Vec<Bytes>> for Payload {
    fn from(buffers: Vec<Bytes>) -> Self {
        Self::from_iter(buffers)
    }
}
