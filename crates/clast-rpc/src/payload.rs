//! The raw bytes that follow an outgoing message.

use std::{
    fs::File,
    io::{self, IoSliceMut},
    os::unix::fs::FileExt,
    sync::Arc,
};

use bytes::Bytes;
use clast_codec::Buffer;
use rustix::io::{ReadWriteFlags, preadv2};
use smallvec::SmallVec;

const PAGE_SIZE: u64 = 4096;

/// A list of buffers and file ranges. The receiver gets their concatenation.
#[derive(Clone, Debug, Default)]
pub struct Payload {
    pub(crate) segments: SmallVec<[Segment; 1]>,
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
    /// Reads the part of `buffer` that the page cache has, and starts a disk read for the rest.
    fn read_cached(&self, buffer: &mut [u8], offset: u64) -> usize {
        #[cfg(feature = "fault-injection")]
        if clast_faults::is_fault_set("cold_page_cache") {
            return 0;
        }
        let slices = &mut [IoSliceMut::new(buffer)];
        preadv2(&self.file, slices, offset, ReadWriteFlags::NOWAIT).unwrap_or(0)
    }

    /// Samples the page cache from the byte before the last page to the end. The end shows that the
    /// range exists, and a read of the adjacent range would have loaded only the last page.
    fn is_cached(&self) -> bool {
        let end = self.offset.saturating_add(self.length as u64);
        let last_page = (end - 1) / PAGE_SIZE * PAGE_SIZE;
        let start = last_page.saturating_sub(1).max(self.offset);
        let sample = &mut [0; PAGE_SIZE as usize + 1][..(end - start) as usize];
        self.read_cached(sample, start) == sample.len()
    }

    async fn read_bytes(&self) -> io::Result<Bytes> {
        let mut buffer = Buffer::acquire(self.length);
        let cached_length = self.read_cached(&mut buffer, self.offset);
        if cached_length == self.length {
            return Ok(buffer.into_bytes());
        }
        let (file, offset) = (self.file.clone(), self.offset + cached_length as u64);
        tokio::task::spawn_blocking(move || {
            file.read_exact_at(&mut buffer[cached_length..], offset)?;
            Ok(buffer.into_bytes())
        })
        .await?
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
    /// A cached range of a response is sent with `sendfile` on an unencrypted connection. An
    /// uncached range is first read on a blocking thread, so the caller need not touch the disk.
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

    /// Reads into memory the file ranges that the connection could not send, or not without waiting
    /// for a disk.
    pub(crate) async fn load_file_ranges(&mut self, can_send_files: bool) -> io::Result<()> {
        for segment in &mut self.segments {
            if let Segment::File(range) = segment
                && !(can_send_files && range.is_cached())
            {
                *segment = Segment::Memory(Box::pin(range.read_bytes()).await?);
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
