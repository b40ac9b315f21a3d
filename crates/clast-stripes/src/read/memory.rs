//! Divides `read_memory` between its uses.
//!
//! The uses do not borrow from each other. A read reserves a send buffer and its data, then recovery
//! memory, so an earlier use that took all memory would block the reads that hold it.

use clast_runtime::admission::MemoryLimits;

use super::ReadConfig;

/// The default grows with the threads, as the achievable read rate does.
const DEFAULT_BYTES_PER_THREAD: usize = 168 << 20;
const MIN_DEFAULT_BYTES: usize = 896 << 20;

/// For the segments that are being fetched or await their client.
const DATA_SHARES: usize = 2;
/// For the additional records of segments that must be decoded.
const RECOVERY_SHARES: usize = 1;
/// For the bytes that connections have taken but not sent.
const SEND_BUFFER_SHARES: usize = 4;

fn compute_share_bytes(read_memory: Option<usize>, thread_count: usize) -> usize {
    let default_bytes = (thread_count * DEFAULT_BYTES_PER_THREAD).max(MIN_DEFAULT_BYTES);
    read_memory.unwrap_or(default_bytes) / (DATA_SHARES + RECOVERY_SHARES + SEND_BUFFER_SHARES)
}

impl ReadConfig {
    /// Returns the limits of reads on the current runtime, and none for writes.
    pub fn compute_memory_limits(&self) -> MemoryLimits {
        MemoryLimits {
            read_data: DATA_SHARES * self.get_share_bytes(),
            send_buffers: SEND_BUFFER_SHARES * self.get_share_bytes(),
            write_data: 0,
        }
    }

    pub(super) fn compute_recovery_bytes(&self) -> usize {
        RECOVERY_SHARES * self.get_share_bytes()
    }

    fn get_share_bytes(&self) -> usize {
        let thread_count = tokio::runtime::Handle::current().metrics().num_workers();
        compute_share_bytes(self.read_memory, thread_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn limits_add_up_to_the_setting() {
        for read_memory in [64 << 10, 28 << 20, 1_000_000_000, 64 << 30] {
            let config = ReadConfig {
                read_memory: Some(read_memory),
                ..Default::default()
            };
            let limits = config.compute_memory_limits();
            let total = limits.read_data + limits.send_buffers + config.compute_recovery_bytes();
            assert!((read_memory - 6..=read_memory).contains(&total));
        }
    }

    #[test]
    fn default_limits_are_those_of_the_benchmarks() {
        assert_eq!(compute_share_bytes(None, 2), 128 << 20);
        assert_eq!(compute_share_bytes(None, 8), 192 << 20);
    }
}
