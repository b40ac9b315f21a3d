//! A semaphore whose permits are bytes.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A bound on bytes in use. An item above the bound is admitted alone.
#[derive(Clone)]
pub(crate) struct ByteLimit {
    semaphore: Arc<Semaphore>,
    capacity: usize,
}

impl ByteLimit {
    pub fn new(capacity: usize) -> Self {
        Self {
            semaphore: Arc::new(Semaphore::new(capacity)),
            capacity,
        }
    }

    pub async fn reserve_bytes(&self, byte_count: usize) -> OwnedSemaphorePermit {
        let permit_count = byte_count.min(self.capacity) as u32;
        let permit = self
            .semaphore
            .clone()
            .acquire_many_owned(permit_count)
            .await;
        permit.expect("semaphore is never closed")
    }
}
