//! Unlinked temporary files that hold the stripes of slow requests, within a size limit.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use clast_runtime::compute::JobLimit;
use crc_fast::{CrcAlgorithm, Digest};
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;

use super::stripe::StripeBuffer;

const MAX_DEFAULT_CAPACITY: u64 = 4 << 30;

/// Bounds the copy that each operation makes, which is outside the memory budget.
const FILE_BUFFER_BYTES: usize = 128 << 10;

/// Bounds the threads that a hung directory takes from the pool, which all CPU-bound work needs.
const MAX_CONCURRENT_OPERATIONS: usize = 16;
/// Half of the time for which other uploads wait for the memory that the caller may hold.
const OPERATION_TIMEOUT: Duration = Duration::from_secs(5);

/// The space of all spool files.
pub(super) struct Spool {
    capacity: u64,
    used_bytes: Gauge<u64, AtomicU64>,
    job_limit: JobLimit,
    /// Is alive while an operation that has timed out is still running, or no other could start.
    hung_operation: Mutex<Weak<()>>,
}

impl Spool {
    /// The default `capacity` is half of the free space of the temporary directory, up to a limit.
    pub(super) fn new(capacity: Option<u64>, used_bytes: Gauge<u64, AtomicU64>) -> Self {
        let capacity = capacity.unwrap_or_else(|| {
            let statistics = rustix::fs::statvfs(std::env::temp_dir()).inspect_err(
                |error| tracing::warn!(%error, "cannot use the temporary directory for slow uploads"),
            );
            let free_bytes = statistics.map_or(0, |space| space.f_bavail * space.f_frsize);
            MAX_DEFAULT_CAPACITY.min(free_bytes / 2)
        });
        Self {
            capacity,
            used_bytes,
            job_limit: JobLimit::new(MAX_CONCURRENT_OPERATIONS),
            hung_operation: Mutex::default(),
        }
    }

    fn is_hung(&self) -> bool {
        self.hung_operation.lock().strong_count() > 0
    }

    /// Drops `value` once an operation could start, and on its thread.
    fn drop_in_job(&self, value: impl Send + 'static) {
        let job_limit = self.job_limit.clone();
        tokio::spawn(async move { job_limit.run_job(|| drop(value)).await });
    }

    /// Runs the blocking `operation`, and fails if it takes [`OPERATION_TIMEOUT`].
    async fn run_operation<T: Send + 'static>(
        &self,
        operation: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let guard = Arc::new(());
        let job_guard = Arc::clone(&guard);
        let job = self.job_limit.run_job(move || {
            let _guard = job_guard;
            operation()
        });
        let result = tokio::time::timeout(OPERATION_TIMEOUT, job).await;
        result.unwrap_or_else(|_| {
            if !self.is_hung() {
                *self.hung_operation.lock() = Arc::downgrade(&guard);
                // `operation` may not have started, because others hang in every thread.
                self.drop_in_job(guard);
            }
            let message = format!("an operation did not end within {OPERATION_TIMEOUT:?}");
            Err(io::Error::new(io::ErrorKind::TimedOut, message))
        })
    }

    /// Copies `slices` to a new file. Returns `None` if the spool has no space for them, or is hung.
    pub(super) async fn create_file(
        &self,
        slices: Vec<&[u8]>,
    ) -> io::Result<Option<SpoolFile<'_>>> {
        let mut allocation = Allocation {
            spool: self,
            length: 0,
        };
        if self.is_hung() || !allocation.try_extend(slices.iter().map(|slice| slice.len()).sum()) {
            return Ok(None);
        }
        let mut file = SpoolFile {
            file: Some(Arc::new(self.run_operation(tempfile::tempfile).await?)),
            allocation,
            digest: create_digest(),
        };
        let mut offset = 0;
        let slices = slices.into_iter();
        for bytes in Vec::from_iter(slices.flat_map(|slice| slice.chunks(FILE_BUFFER_BYTES))) {
            file.write_bytes(Bytes::copy_from_slice(bytes), offset)
                .await?;
            offset += bytes.len();
        }
        Ok(Some(file))
    }
}

/// Bytes of the capacity, which return to it on drop.
struct Allocation<'spool> {
    spool: &'spool Spool,
    length: usize,
}

impl Allocation<'_> {
    fn try_extend(&mut self, length: usize) -> bool {
        let add_length =
            |used| Some(used + length as u64).filter(|&sum| sum <= self.spool.capacity);
        let used_bytes = self.spool.used_bytes.inner();
        let result = used_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add_length);
        result.inspect(|_| self.length += length).is_ok()
    }
}

impl Drop for Allocation<'_> {
    fn drop(&mut self) {
        self.spool.used_bytes.dec_by(self.length as u64);
    }
}

/// The first bytes of one stripe.
pub(super) struct SpoolFile<'spool> {
    /// Is `None` only during the drop.
    file: Option<Arc<File>>,
    allocation: Allocation<'spool>,
    /// Some of the bytes have been checksummed and hashed before they were written.
    digest: Box<Digest>,
}

fn create_digest() -> Box<Digest> {
    Box::new(Digest::new(CrcAlgorithm::Crc64Nvme))
}

impl SpoolFile<'_> {
    pub(super) fn length(&self) -> usize {
        self.allocation.length
    }

    /// Appends `bytes`. Returns `false` if the spool has no space for them.
    pub(super) async fn try_append(&mut self, bytes: Bytes) -> io::Result<bool> {
        let offset = self.length();
        if !self.allocation.try_extend(bytes.len()) {
            return Ok(false);
        }
        self.write_bytes(bytes, offset).await?;
        Ok(true)
    }

    /// Moves the bytes to `buffer`, which must be empty.
    pub(super) async fn restore_buffer(self, buffer: &mut StripeBuffer) -> io::Result<()> {
        let mut digest = create_digest();
        for offset in (0..self.length()).step_by(FILE_BUFFER_BYTES) {
            let mut bytes = vec![0; FILE_BUFFER_BYTES.min(self.length() - offset)];
            let read_bytes = move |file: &File| {
                file.read_exact_at(&mut bytes, offset as u64)
                    .map(|()| bytes)
            };
            let bytes = self.access_file(read_bytes).await?;
            digest.update(&bytes);
            buffer.append_bytes(&bytes);
        }
        if digest.finalize() != self.digest.finalize() {
            let message = "a spool file does not match the CRC of the bytes that were written";
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(())
    }

    async fn write_bytes(&mut self, bytes: Bytes, offset: usize) -> io::Result<()> {
        self.digest.update(&bytes);
        self.access_file(move |file| file.write_all_at(&bytes, offset as u64))
            .await
    }

    async fn access_file<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&File) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let file = self.file.clone().expect("the file is open");
        (self.allocation.spool)
            .run_operation(move || operation(&file))
            .await
    }
}

impl Drop for SpoolFile<'_> {
    /// Closing an unlinked file writes to its file system, so it can hang too.
    fn drop(&mut self) {
        self.allocation.spool.drop_in_job(self.file.take());
    }
}

#[cfg(test)]
impl Spool {
    /// Makes every operation hang until the returned sender is dropped.
    pub(super) fn block_operations(&mut self) -> std::sync::mpsc::Sender<()> {
        let (sender, receiver) = std::sync::mpsc::channel();
        self.job_limit = JobLimit::new(1);
        futures::FutureExt::now_or_never(self.job_limit.run_job(move || receiver.recv()));
        sender
    }
}

#[cfg(test)]
mod tests {
    use clast_codec::Profile;

    use super::super::memory::MemoryBudget;
    use super::*;

    #[tokio::test]
    async fn corrupt_file_is_not_restored() {
        let spool = Spool::new(Some(3), Gauge::default());
        let file = spool.create_file(vec![b"abc"]).await.unwrap().unwrap();
        file.file.as_ref().unwrap().write_all_at(b"x", 1).unwrap();
        let memory = MemoryBudget::with_size(Profile::SMALL, 1);
        let mut buffer = memory.open_account("key").reserve_buffer(3).await.unwrap();
        let error = file.restore_buffer(&mut buffer).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::InvalidData);
    }
}
