//! Bounds the memory of the bytes that connections have taken but not sent, which no eviction frees.
//!
//! A symbol is a slice of its run, and keeps all of that allocated. So a connection gets copies.

use std::sync::Arc;

use bytes::Bytes;
use clast_runtime::admission::{Admission, Permit};

use super::{ReadError, window::copy_symbol};

/// The write buffer of an HTTP connection, rounded up to whole symbols.
const SEND_BUFFER_LENGTH: u64 = 512 << 10;

/// The reservation of one download.
pub(super) struct SendBuffer {
    _permit: Permit,
    /// A download that fits into its connection's buffer fetches no more than it reserves.
    needs_copies: bool,
}

impl SendBuffer {
    /// Reserves the buffer of a download of `length` bytes.
    pub fn reserve_bytes(
        admission: &Arc<Admission>,
        access_key: &Arc<str>,
        length: u64,
    ) -> Result<Self, ReadError> {
        let byte_count = length.min(SEND_BUFFER_LENGTH) as usize;
        let permit = admission.try_admit_request(access_key, byte_count);
        Ok(Self {
            _permit: permit.ok_or(ReadError::SlowDown)?,
            needs_copies: length > SEND_BUFFER_LENGTH,
        })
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
    use super::super::memory::ReadBudget;
    use super::*;

    #[test]
    fn buffer_of_a_long_download_keeps_no_run_allocated() {
        let admission = Arc::new(Admission::new(ReadBudget::new(None, 8).send_buffers));
        let download = SendBuffer::reserve_bytes(&admission, &Arc::from("key"), 1 << 30).unwrap();
        let run = Bytes::from(vec![7; 2 << 20]);
        let buffer = download.prepare_buffer(run.slice(..128 << 10));
        assert!(run.is_unique());
        assert_eq!(buffer, run[..128 << 10]);
    }
}
