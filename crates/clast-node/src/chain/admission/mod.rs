//! Limits the recode chains that use this node's disks and link. See docs/repair.md.
//!
//! The disks' queues protect client reads. These limits keep repair's own queues short enough for its
//! timeouts and its memory, whichever gateways run the chains. `disks` and `link` have the rules, and
//! take the time as an argument.

mod disks;
mod link;

use std::time::Duration;

use clast_planner::DiskId;
use clast_protocol::{
    Admission, AdmissionMode, AdmitStream, IoClass, MAX_ADMISSION_WAIT, PermitId,
};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use self::disks::{DiskPermits, Stream};
use self::link::LinkBudget;
use super::{BATCH_LENGTH, MAX_CONCURRENT_BATCH_COUNT};

/// How often a queued request checks for expired permits.
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct StreamAdmission {
    permits: Mutex<DiskPermits>,
    link: Mutex<LinkBudget>,
    /// Signals that a permit or a queue entry has been removed.
    change: Notify,
}

/// Removes a queue entry when dropped.
struct QueueGuard<'a> {
    admission: &'a StreamAdmission,
    permit: PermitId,
}

impl Drop for QueueGuard<'_> {
    fn drop(&mut self) {
        self.admission.permits.lock().dequeue_stream(self.permit);
        self.admission.change.notify_waiters();
    }
}

impl StreamAdmission {
    /// Implements [`AdmitStream`] for a file on `disk`.
    pub async fn admit_stream(&self, disk: DiskId, request: AdmitStream) -> Admission {
        let is_urgent = request.class == IoClass::UrgentRepair;
        let backlog_bytes = request.reservation.map_or(0, |reservation| {
            (self.link.lock()).reserve_bytes(reservation, is_urgent, Instant::now())
        });
        let batch_count = request.length.div_ceil(BATCH_LENGTH);
        let stream = Stream {
            permit: request.permit,
            pool: (disk, request.class),
            batch_count: batch_count.clamp(1, MAX_CONCURRENT_BATCH_COUNT as u64) as u32,
        };
        let is_admitted = match request.mode {
            AdmissionMode::Queued { margin, elapsed } => {
                let waiting = self.wait_for_permit(stream, margin, elapsed);
                timeout(MAX_ADMISSION_WAIT, waiting).await.is_ok()
            }
            mode => (self.permits.lock()).try_admit_stream(stream, mode, Instant::now()),
        };
        Admission {
            refusal_load: (!is_admitted).then(|| self.permits.lock().get_load(stream.pool)),
            backlog_bytes,
        }
    }

    /// Implements [`ReleaseStream`](clast_protocol::ReleaseStream).
    pub fn release_permit(&self, permit: PermitId) {
        self.permits.lock().release_permit(permit);
        self.change.notify_waiters();
    }

    async fn wait_for_permit(&self, stream: Stream, margin: i64, elapsed: Duration) {
        (self.permits.lock()).enqueue_stream(stream, margin, elapsed, Instant::now());
        let _guard = QueueGuard {
            admission: self,
            permit: stream.permit,
        };
        let mode = AdmissionMode::Queued { margin, elapsed };
        loop {
            let change = self.change.notified();
            if (self.permits.lock()).try_admit_stream(stream, mode, Instant::now()) {
                return;
            }
            timeout(EXPIRY_CHECK_INTERVAL, change).await.ok();
        }
    }
}

#[cfg(test)]
mod tests;
