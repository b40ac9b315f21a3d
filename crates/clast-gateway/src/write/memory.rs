//! Bounds the memory of all chunks between their first byte and their commit.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use clast_codec::Profile;
use clast_node::record::get_record_length;

use super::WriteError;
use crate::admission::{Admission, AdmissionLimits, Permit};

const MAX_WAITERS_PER_KEY: usize = 256;
/// Longer than the time for which a stalled holder blocks the budget.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(10);
const CONTINUATION_TIMEOUT: Duration = Duration::from_secs(30);

/// Grants memory to chunks, fairly between access keys.
pub(super) struct MemoryBudget {
    profile: Profile,
    budget_bytes: usize,
    admission: Arc<Admission>,
}

/// One chunk's share of the budget, which returns to it on drop.
pub(crate) struct Reservation {
    _permit: Permit,
}

/// The bytes of one chunk. Its reservation lasts until the last clone is dropped.
#[derive(Clone)]
pub(crate) struct ChunkData {
    pub(super) bytes: Bytes,
    /// Whether a request cannot proceed until this chunk is committed.
    pub(super) is_awaited: bool,
    _reservation: Arc<Reservation>,
}

impl Reservation {
    /// Ties the reservation to the `bytes` for which it was made.
    pub(crate) fn attach_bytes(self, bytes: Bytes) -> ChunkData {
        ChunkData {
            bytes,
            is_awaited: true,
            _reservation: Arc::new(self),
        }
    }
}

impl MemoryBudget {
    pub(super) fn new(profile: Profile, budget_bytes: usize) -> Self {
        Self {
            profile,
            budget_bytes,
            admission: Arc::new(Admission::new(AdmissionLimits {
                total_bytes: budget_bytes,
                // A slow client cannot keep its memory (see `body`), so no share is held back.
                bytes_per_key: budget_bytes,
                waiters_per_key: MAX_WAITERS_PER_KEY,
                queue_timeout: QUEUE_TIMEOUT,
            })),
        }
    }

    pub(super) fn open_account(&self, access_key: &str) -> MemoryAccount<'_> {
        MemoryAccount {
            budget: self,
            access_key: access_key.into(),
            is_admitted: false,
        }
    }

    /// Returns whether a reservation for a full chunk would have to wait.
    pub(super) fn is_exhausted(&self) -> bool {
        self.admission.get_free_bytes() < self.get_cost(self.profile.chunk_size())
    }

    fn get_cost(&self, chunk_length: usize) -> usize {
        let cost = get_record_length(&self.profile, chunk_length) * self.profile.slot_count();
        cost.min(self.budget_bytes)
    }
}

/// One request's access to the budget.
pub(super) struct MemoryAccount<'budget> {
    pub(super) budget: &'budget MemoryBudget,
    pub(super) access_key: Arc<str>,
    /// Overload refuses new requests, so that those under way can finish.
    pub(super) is_admitted: bool,
}

impl MemoryAccount<'_> {
    /// Reserves the memory of all records of a chunk of `chunk_length` bytes.
    pub(super) async fn reserve(&mut self, chunk_length: usize) -> Result<Reservation, WriteError> {
        let (admission, cost) = (&self.budget.admission, self.budget.get_cost(chunk_length));
        let permit = if std::mem::replace(&mut self.is_admitted, true) {
            let permit = admission.admit_continuation(&self.access_key, cost);
            tokio::time::timeout(CONTINUATION_TIMEOUT, permit)
                .await
                .ok()
        } else {
            admission.admit_request(&self.access_key, cost).await
        };
        Ok(Reservation {
            _permit: permit.ok_or(WriteError::Overloaded)?,
        })
    }
}
