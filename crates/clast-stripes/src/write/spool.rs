//! Unlinked temporary files that hold the incomplete stripes of slow bodies, within a size limit.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};

use clast_common::task::spawn_blocking;
use prometheus_client::metrics::gauge::Gauge;
use tokio::fs::File;
use tokio::io::{AsyncReadExt, AsyncSeekExt, AsyncWriteExt};

use super::stripe::StripeBuffer;

const MAX_DEFAULT_CAPACITY: u64 = 4 << 30;

/// Bounds the buffer that tokio keeps for each file, which is outside the memory budget.
const FILE_BUFFER_BYTES: usize = 128 << 10;

/// The space of all spool files.
pub(super) struct Spool {
    capacity: u64,
    used_bytes: Gauge<u64, AtomicU64>,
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
        }
    }

    /// Copies `buffer` to a new file. Returns `None` if the spool has no space for it.
    pub(super) async fn create_file(
        &self,
        buffer: &StripeBuffer,
    ) -> io::Result<Option<SpoolFile<'_>>> {
        let mut allocation = Allocation {
            spool: self,
            length: 0,
        };
        if !allocation.try_extend(buffer.filled_length()) {
            return Ok(None);
        }
        let mut file = File::from_std(spawn_blocking(tempfile::tempfile).await??);
        file.set_max_buf_size(FILE_BUFFER_BYTES);
        for bytes in Vec::from_iter(buffer.iter_filled_slices()) {
            file.write_all(bytes).await?;
        }
        file.flush().await?;
        Ok(Some(SpoolFile { file, allocation }))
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
    file: File,
    allocation: Allocation<'spool>,
}

impl SpoolFile<'_> {
    pub(super) fn length(&self) -> usize {
        self.allocation.length
    }

    /// Appends `bytes`. Returns `false` if the spool has no space for them.
    pub(super) async fn try_append(&mut self, bytes: &[u8]) -> io::Result<bool> {
        if !self.allocation.try_extend(bytes.len()) {
            return Ok(false);
        }
        self.file.write_all(bytes).await?;
        Ok(true)
    }

    /// Moves the bytes to `buffer`, which must be empty.
    pub(super) async fn restore_buffer(mut self, buffer: &mut StripeBuffer) -> io::Result<()> {
        self.file.flush().await?;
        self.file.rewind().await?;
        while buffer.filled_length() < self.length() {
            let output = buffer.extend_section(self.length() - buffer.filled_length());
            self.file.read_exact(output).await?;
        }
        Ok(())
    }
}
