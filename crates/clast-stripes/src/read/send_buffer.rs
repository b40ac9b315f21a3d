//! Bounds the memory of the bytes that connections have taken but not sent, which no eviction frees.
//!
//! A symbol is a slice of its run, and keeps all of that allocated. So a connection gets copies.

use bytes::Bytes;
use clast_runtime::admission::Permit;

use super::window::copy_symbol;

/// The write buffer of an HTTP connection, rounded up to whole symbols.
const SEND_BUFFER_LENGTH: u64 = 512 << 10;

/// The reservation of one download.
pub(super) struct SendBuffer {
    _permit: Permit,
    /// A download that fits into its connection's buffer fetches no more than it reserves.
    needs_copies: bool,
}

impl SendBuffer {
    /// Returns the bytes that a download of `length` bytes must reserve.
    pub fn compute_cost(length: u64) -> usize {
        length.min(SEND_BUFFER_LENGTH) as usize
    }

    pub fn new(permit: Permit, length: u64) -> Self {
        Self {
            _permit: permit,
            needs_copies: length > SEND_BUFFER_LENGTH,
        }
    }

    /// Returns `buffer` in a form that the reservation covers.
    pub fn prepare_buffer(&self, buffer: Bytes) -> Bytes {
        if self.needs_copies {
            copy_symbol(&buffer)
        } else {
            buffer
        }
    }
}

#[cfg(test)]
mod tests {
    use clast_runtime::admission::{Admission, Demand, Resource};

    use super::*;

    #[test]
    fn buffer_of_a_long_download_keeps_no_run_allocated() {
        let demand = Demand::new(Resource::SendBuffers, 1);
        let permit = Admission::new(Default::default()).try_admit_growth(&"key".into(), demand);
        let download = SendBuffer::new(permit.unwrap(), 1 << 30);
        let run = Bytes::from(vec![7; 2 << 20]);
        let buffer = download.prepare_buffer(run.slice(..128 << 10));
        assert!(run.is_unique());
        assert_eq!(buffer, run[..128 << 10]);
    }
}
