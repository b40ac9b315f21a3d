//! The rate at which a client takes the bytes of a download, without its waits for the nodes.

use std::time::Duration;

/// A longer pause counts as this long, so that a client that resumes soon has its new rate.
const MAX_PAUSE: Duration = Duration::from_secs(1);
/// Older samples lose half their weight whenever the pauses add up to this.
const DECAY_DURATION: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Default)]
pub(super) struct ClientRate {
    byte_count: u64,
    /// The time that the client has spent between receiving a buffer and asking for the next.
    pub client_time: Duration,
}

impl ClientRate {
    pub fn record_bytes(&mut self, byte_count: usize) {
        self.byte_count += byte_count as u64;
    }

    pub fn record_pause(&mut self, duration: Duration) {
        self.client_time += duration.min(MAX_PAUSE);
        if self.client_time >= DECAY_DURATION {
            self.byte_count /= 2;
            self.client_time /= 2;
        }
    }

    /// Estimates the bytes that the client takes in `duration`.
    pub fn estimate_length(self, duration: Duration) -> u64 {
        // The cast saturates for a client that has never paused.
        (self.byte_count as f64 * duration.div_duration_f64(self.client_time)) as u64
    }
}
