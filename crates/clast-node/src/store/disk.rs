//! Every write and sync of the slot store, so that fault injection has one module to intercept.
//! All functions block.

use std::fs::{self, File, OpenOptions};
use std::io::{self, IoSlice, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;

use clast_buffer::Buffer;
pub use clast_common::file::sync_directory;
pub use clast_common::io_error::{FaultKind, classify_error};
use rustix::fs::{Advice, OFlags, fadvise};

use super::queue::DiskQueue;

/// Marks a file that [`create_file`] has not finished.
pub const TEMPORARY_EXTENSION: &str = "tmp";
/// Direct I/O on a device with sectors of this length needs offsets and lengths that are multiples of it.
const MAX_SECTOR_LENGTH: u64 = 4096;

/// A shared descriptor, open for reading and writing.
#[derive(Clone)]
pub struct DiskFile(Arc<Descriptor>);

/// Closing a file can block, so it is left to the file's own disk, whichever thread drops it.
struct Descriptor {
    /// `None` only during the drop.
    file: Option<File>,
    queue: DiskQueue,
}

impl Drop for Descriptor {
    fn drop(&mut self) {
        let file = self.file.take();
        self.queue.spawn_control(move || drop(file));
    }
}

impl DiskFile {
    pub fn open(path: &Path, queue: &DiskQueue) -> io::Result<Self> {
        let file = File::options().read(true).write(true).open(path)?;
        // Gateways request all that they need. The records that follow belong to other files.
        fadvise(&file, 0, None, Advice::Random)?;
        Ok(Self(Arc::new(Descriptor {
            file: Some(file),
            queue: queue.clone(),
        })))
    }

    /// Returns the descriptor, to be used for reading only.
    pub fn as_reader(&self) -> &File {
        self.0.file.as_ref().expect("file is open until the drop")
    }

    pub fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.as_reader().write_all_at(bytes, offset)
    }

    /// Writes the concatenated `buffers` at `offset`.
    pub fn write_buffers_at(&self, buffers: &[&[u8]], mut offset: u64) -> io::Result<()> {
        for bytes in buffers {
            self.write_all_at(bytes, offset)?;
            offset += bytes.len() as u64;
        }
        Ok(())
    }

    /// Like [`Self::write_buffers_at`], but bypasses the page cache. `path` names this file, and
    /// `buffers` are longer than two sectors. Does not sync.
    ///
    /// Records are aligned to 512 bytes. If the device refuses that, the whole sectors are written from
    /// a copy, and the partial ones at either end go through the page cache. Fails with
    /// [`io::ErrorKind::InvalidInput`] if the file system refuses that too, or has no direct I/O.
    pub fn write_direct(&self, path: &Path, buffers: &[&[u8]], offset: u64) -> io::Result<()> {
        let direct_file = open_direct(File::options().write(true), path)?;
        match write_vectored_at(&direct_file, buffers, offset) {
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {}
            result => return result,
        }
        let sector_length = MAX_SECTOR_LENGTH as usize;
        let start = (offset % MAX_SECTOR_LENGTH) as usize;
        let end = start + buffers.iter().map(|bytes| bytes.len()).sum::<usize>();
        let mut copy = Buffer::acquire(end);
        let mut unfilled = &mut copy[start..];
        (buffers.iter()).try_for_each(|bytes| unfilled.write_all(bytes))?;
        let whole = start.next_multiple_of(sector_length)..end - end % sector_length;
        let get_offset = |index: usize| offset + (index - start) as u64;
        self.write_all_at(&copy[start..whole.start], offset)?;
        direct_file.write_all_at(&copy[whole.clone()], get_offset(whole.start))?;
        self.write_all_at(&copy[whole.end..], get_offset(whole.end))
    }

    pub fn set_length(&self, length: u64) -> io::Result<()> {
        self.as_reader().set_len(length)
    }

    /// Replaces `length` bytes at `offset` with a hole.
    pub fn punch_hole(&self, offset: u64, length: u64) -> io::Result<()> {
        use rustix::fs::{FallocateFlags, fallocate};
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        Ok(fallocate(self.as_reader(), flags, offset, length)?)
    }

    /// Returns the first offset at or after `offset` that is not in a hole, if there is one.
    pub fn find_data(&self, offset: u64) -> io::Result<Option<u64>> {
        match rustix::fs::seek(self.as_reader(), rustix::fs::SeekFrom::Data(offset)) {
            Err(rustix::io::Errno::NXIO) => Ok(None),
            result => Ok(Some(result?)),
        }
    }

    pub fn count_hole_bytes(&self) -> io::Result<u64> {
        use rustix::fs::{SeekFrom, seek};
        let (mut offset, mut data_bytes) = (0, 0);
        while let Some(start) = self.find_data(offset)? {
            offset = seek(self.as_reader(), SeekFrom::Hole(start))?;
            data_bytes += offset - start;
            self.0.queue.record_progress();
        }
        Ok(self
            .as_reader()
            .metadata()?
            .len()
            .saturating_sub(data_bytes))
    }

    /// Makes the content and the length durable.
    pub fn sync_data(&self) -> io::Result<()> {
        self.as_reader().sync_data()
    }
}

/// Opens `path` with `options` for direct I/O.
pub fn open_direct(options: &mut OpenOptions, path: &Path) -> io::Result<File> {
    (options.custom_flags(OFlags::DIRECT.bits() as i32)).open(path)
}

/// Returns the smallest range of whole sectors that contains `range`.
pub fn expand_to_sectors(range: &Range<u64>) -> Range<u64> {
    range.start - range.start % MAX_SECTOR_LENGTH..range.end.next_multiple_of(MAX_SECTOR_LENGTH)
}

/// Writes the concatenated `buffers` at `offset` of `file`, which was opened for direct I/O.
fn write_vectored_at(mut file: &File, buffers: &[&[u8]], offset: u64) -> io::Result<()> {
    file.seek(SeekFrom::Start(offset))?;
    let mut slices = Vec::from_iter(buffers.iter().map(|bytes| IoSlice::new(bytes)));
    let mut remaining = &mut slices[..];
    while !remaining.is_empty() {
        match file.write_vectored(remaining)? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            length => IoSlice::advance_slices(&mut remaining, length),
        }
    }
    Ok(())
}

/// Durably creates or replaces a file. After a crash it is either complete or unchanged.
pub fn create_file(path: &Path, content: &[u8]) -> io::Result<()> {
    let temporary_path = path.with_extension(TEMPORARY_EXTENSION);
    let file = File::create(&temporary_path)?;
    file.write_all_at(content, 0)?;
    file.sync_data()?;
    fs::rename(&temporary_path, path)?;
    sync_parent(path)
}

/// Durably creates the absolute `path` and its missing ancestors.
pub fn create_directory(path: &Path) -> io::Result<()> {
    let missing: Vec<&Path> = path.ancestors().take_while(|path| !path.exists()).collect();
    fs::create_dir_all(path)?;
    missing.into_iter().try_for_each(sync_parent)
}

/// Removes a file if it exists. Not synced: a file that reappears is only removed again.
pub fn remove_file(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

fn sync_parent(path: &Path) -> io::Result<()> {
    sync_directory(path.parent().unwrap_or(path))
}

/// Returns whether a read failed because of the sectors that it covers, or their checksum.
pub fn is_media_error(error: &io::Error) -> bool {
    use rustix::io::Errno;
    // Direct I/O reports a medium error as ENODATA and an integrity error as EILSEQ.
    matches!(
        Errno::from_io_error(error),
        Some(Errno::IO | Errno::NODATA | Errno::ILSEQ)
    )
}
