//! The time at which a connection last received bytes, by which a caller tells slow from silent.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Clones share the time.
#[derive(Clone, Default)]
pub(crate) struct ReceiveClock(Arc<Mutex<Option<Instant>>>);

impl ReceiveClock {
    pub fn record_receipt(&self) {
        *self.0.lock() = Some(Instant::now());
    }

    pub fn get_time(&self) -> Option<Instant> {
        *self.0.lock()
    }
}
