//! Divides `read_memory` between its uses, and each use between access keys.
//!
//! The uses do not borrow from each other. A read reserves a send buffer, then its data, then
//! recovery memory, so an earlier use that took all memory would block the reads that hold it.

use std::time::Duration;

use clast_runtime::admission::AdmissionLimits;

/// The default grows with the threads, as the achievable read rate does.
const DEFAULT_BYTES_PER_THREAD: usize = 168 << 20;
const MIN_DEFAULT_BYTES: usize = 896 << 20;

const DATA_SHARES: usize = 2;
const RECOVERY_SHARES: usize = 1;
const SEND_BUFFER_SHARES: usize = 4;

const MAX_WAITERS_PER_KEY: usize = 1024;
const QUEUE_TIMEOUT: Duration = Duration::from_secs(5);

/// Limits whose sum is at most `read_memory`.
pub(super) struct ReadBudget {
    /// The segments that are being fetched or await their client.
    pub data: AdmissionLimits,
    /// The additional records of segments that must be decoded.
    pub recovery_bytes: usize,
    /// The bytes that connections have taken but not sent.
    pub send_buffers: AdmissionLimits,
}

impl ReadBudget {
    pub fn new(read_memory: Option<usize>, thread_count: usize) -> Self {
        let default_bytes = (thread_count * DEFAULT_BYTES_PER_THREAD).max(MIN_DEFAULT_BYTES);
        let share_bytes = read_memory.unwrap_or(default_bytes)
            / (DATA_SHARES + RECOVERY_SHARES + SEND_BUFFER_SHARES);
        let create_limits = |total_bytes: usize| AdmissionLimits {
            total_bytes,
            bytes_per_key: total_bytes / 4 * 3,
            waiters_per_key: MAX_WAITERS_PER_KEY,
            queue_timeout: QUEUE_TIMEOUT,
        };
        Self {
            data: create_limits(DATA_SHARES * share_bytes),
            recovery_bytes: RECOVERY_SHARES * share_bytes,
            send_buffers: create_limits(SEND_BUFFER_SHARES * share_bytes),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_limits(read_memory: Option<usize>, thread_count: usize) -> [usize; 3] {
        let budget = ReadBudget::new(read_memory, thread_count);
        [
            budget.data.total_bytes,
            budget.recovery_bytes,
            budget.send_buffers.total_bytes,
        ]
    }

    #[test]
    fn limits_add_up_to_the_setting() {
        for read_memory in [64 << 10, 28 << 20, 1_000_000_000, 64 << 30] {
            let total_bytes: usize = list_limits(Some(read_memory), 8).iter().sum();
            assert!((read_memory - 6..=read_memory).contains(&total_bytes));
        }
    }

    #[test]
    fn default_limits_are_those_of_the_benchmarks() {
        assert_eq!(list_limits(None, 2), [256 << 20, 128 << 20, 512 << 20]);
        assert_eq!(list_limits(None, 8), [384 << 20, 192 << 20, 768 << 20]);
    }
}
