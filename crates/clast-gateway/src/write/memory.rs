//! Bounds the memory of all chunks between their first byte and their commit.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use clast_codec::{BufferPool, Profile};
use clast_node::record::get_record_length;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::WriteError;

/// Memory for chunks and their coded fragments: 47 full chunks of the default profile.
pub(super) const BUDGET_BYTES: usize = 288 << 20;

/// A commit frees many buffers at once; keeping them spares the next chunks their page faults.
const MAX_IDLE_BUFFER_BYTES: usize = 96 << 20;

const RESERVATION_TIMEOUT: Duration = Duration::from_secs(30);

/// Grants memory to chunks in the order of their arrival.
pub(super) struct MemoryBudget {
    profile: Profile,
    budget_bytes: usize,
    permits: Arc<Semaphore>,
    buffers: BufferPool,
}

/// One chunk's share of the budget, which returns to it on drop.
pub(crate) struct Reservation {
    _permit: OwnedSemaphorePermit,
}

/// The bytes of one chunk. Its reservation lasts until the last clone is dropped.
#[derive(Clone)]
pub(crate) struct ChunkData {
    pub(super) bytes: Bytes,
    _reservation: Arc<Reservation>,
}

impl Reservation {
    /// Ties the reservation to the `bytes` for which it was made.
    pub(crate) fn attach_bytes(self, bytes: Bytes) -> ChunkData {
        ChunkData {
            bytes,
            _reservation: Arc::new(self),
        }
    }
}

impl MemoryBudget {
    pub(super) fn new(profile: Profile, budget_bytes: usize) -> Self {
        Self {
            profile,
            budget_bytes,
            permits: Arc::new(Semaphore::new(budget_bytes)),
            buffers: BufferPool::new(MAX_IDLE_BUFFER_BYTES),
        }
    }

    pub(super) fn buffers(&self) -> &BufferPool {
        &self.buffers
    }

    /// Reserves the memory of all records of a chunk of `chunk_length` bytes.
    pub(super) async fn reserve(&self, chunk_length: usize) -> Result<Reservation, WriteError> {
        let permits = Arc::clone(&self.permits);
        let acquisition = permits.acquire_many_owned(self.get_cost(chunk_length) as u32);
        match tokio::time::timeout(RESERVATION_TIMEOUT, acquisition).await {
            Ok(Ok(permit)) => Ok(Reservation { _permit: permit }),
            _ => Err(WriteError::Overloaded),
        }
    }

    /// Returns whether a reservation for a full chunk would have to wait.
    pub(super) fn is_exhausted(&self) -> bool {
        self.permits.available_permits() < self.get_cost(self.profile.chunk_size())
    }

    fn get_cost(&self, chunk_length: usize) -> usize {
        let cost = get_record_length(&self.profile, chunk_length) * self.profile.slot_count();
        cost.min(self.budget_bytes)
    }
}
