//! The permits and the queue of each disk and I/O class.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use clast_planner::DiskId;
use clast_protocol::{AdmissionMode, IoClass, PermitId};
use tokio::time::Instant;

/// Frees the permits of a gateway that died. A chain starts no batch after 7.5 s.
const PERMIT_LIFETIME: Duration = Duration::from_secs(12);

/// The disk's scheduler divides its time among the classes, so each has its own limit.
pub type PoolId = (DiskId, IoClass);

/// Returns the batches in flight below which a stream is admitted. With twice as many, a batch waits
/// for about 4 s, or 7 s in the background, at the guaranteed share of a saturated hard disk.
fn get_batch_limit(class: IoClass) -> u32 {
    match class {
        IoClass::Background => 8,
        _ => 12,
    }
}

#[derive(Clone, Copy)]
pub struct Stream {
    pub permit: PermitId,
    pub pool: PoolId,
    /// The batches that it has in flight at once.
    pub batch_count: u32,
}

struct QueuedStream {
    stream: Stream,
    margin: i64,
    arrival_time: Instant,
    /// The chain's wait before `arrival_time`.
    elapsed: Duration,
}

#[derive(Default)]
struct Pool {
    /// With the time at which each permit expires.
    running: Vec<(Stream, Instant)>,
    queued: Vec<QueuedStream>,
}

impl Pool {
    fn count_running_batches(&self) -> u32 {
        let streams = self.running.iter();
        streams.map(|(stream, _)| stream.batch_count).sum()
    }

    fn find_next_permit(&self, now: Instant) -> Option<PermitId> {
        let next = self.queued.iter().min_by_key(|entry| {
            let elapsed = entry.elapsed.saturating_add(now - entry.arrival_time);
            (entry.margin, Reverse(elapsed))
        });
        next.map(|entry| entry.stream.permit)
    }
}

#[derive(Default)]
pub struct DiskPermits(BTreeMap<PoolId, Pool>);

impl DiskPermits {
    /// Gives `stream` a permit if its pool has room, and no other stream precedes it in the queue.
    pub fn try_admit_stream(&mut self, stream: Stream, mode: AdmissionMode, now: Instant) -> bool {
        let pool = self.0.entry(stream.pool).or_default();
        pool.running.retain(|&(_, expiry_time)| expiry_time > now);
        let (batch_count, limit) = (pool.count_running_batches(), get_batch_limit(stream.pool.1));
        let is_admitted = if mode == AdmissionMode::Overcommitted {
            batch_count < 2 * limit
        } else {
            batch_count < limit
                && (pool.find_next_permit(now)).is_none_or(|permit| permit == stream.permit)
        };
        if is_admitted {
            pool.running.push((stream, now + PERMIT_LIFETIME));
        }
        is_admitted
    }

    pub fn enqueue_stream(&mut self, stream: Stream, margin: i64, elapsed: Duration, now: Instant) {
        let pool = self.0.entry(stream.pool).or_default();
        pool.queued.push(QueuedStream {
            stream,
            margin,
            arrival_time: now,
            elapsed,
        });
    }

    pub fn dequeue_stream(&mut self, permit: PermitId) {
        for pool in self.0.values_mut() {
            pool.queued.retain(|entry| entry.stream.permit != permit);
        }
    }

    pub fn release_permit(&mut self, permit: PermitId) {
        for pool in self.0.values_mut() {
            pool.running.retain(|(stream, _)| stream.permit != permit);
        }
    }

    /// Returns the batches of the running and the queued streams of `pool`.
    pub fn get_load(&self, pool: PoolId) -> u32 {
        self.0.get(&pool).map_or(0, |pool| {
            let queued = pool.queued.iter().map(|entry| entry.stream.batch_count);
            pool.count_running_batches() + queued.sum::<u32>()
        })
    }
}
