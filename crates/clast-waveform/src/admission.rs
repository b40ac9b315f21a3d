//! Bounds the number and the memory of the queries in progress, so that no caller can take all.
//!
//! Small queries have a pool of their own, and large ones queue for theirs. A query learns its size
//! while it is planned. If its reservation cannot grow at once, it releases all of it and queues for
//! a larger one, because queries that each hold a part of the pool would wait for each other.

use std::sync::Arc;
use std::time::Duration;

use clast_runtime::admission::{Admission, AdmissionLimits, Permit};
use parking_lot::Mutex;

use crate::{WaveformError, Waveforms};

/// Shorter than ObsPy's timeout of 120 s.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(100);
/// Nothing waits for this pool.
const SMALL_POOL_LIMITS: AdmissionLimits = AdmissionLimits {
    total_bytes: 1 << 30,
    bytes_per_key: 512 << 20,
    waiters_per_key: 0,
    queue_timeout: Duration::ZERO,
};
const LARGE_POOL_LIMITS: AdmissionLimits = AdmissionLimits {
    total_bytes: 1536 << 20,
    // Enough for the largest query.
    bytes_per_key: 640 << 20,
    waiters_per_key: SMALL_POOL_LIMITS.bytes_per_key / BASE_BYTES,
    queue_timeout: QUEUE_TIMEOUT,
};
/// Every query holds this much of the small pool, which limits their number.
const BASE_BYTES: usize = 1 << 20;
const MAX_SMALL_BYTES: usize = 8 << 20;
/// Enough for a minute of 1,000 stations.
const MIN_QUEUED_BYTES: usize = 16 << 20;
const MAX_INDEX_CHANGE_COUNT: usize = 5;

#[derive(Clone)]
pub(crate) struct QueryAdmission {
    small_pool: Arc<Admission>,
    large_pool: Arc<Admission>,
}

impl QueryAdmission {
    pub fn new() -> Self {
        Self {
            small_pool: Arc::new(Admission::new(SMALL_POOL_LIMITS)),
            large_pool: Arc::new(Admission::new(LARGE_POOL_LIMITS)),
        }
    }

    fn admit_query(&self, access_key: &str) -> Result<QueryPermit, WaveformError> {
        let permit = QueryPermit {
            admission: self.clone(),
            access_key: access_key.into(),
            memory: Mutex::default(),
        };
        permit.reserve_request(BASE_BYTES).map(|()| permit)
    }
}

impl Waveforms {
    /// Admits a waveform query of `access_key`.
    pub fn admit_query(&self, access_key: &str) -> Result<Arc<QueryPermit>, WaveformError> {
        self.admission.admit_query(access_key).map(Arc::new)
    }
}

/// Counts as one query, with the memory that it has reserved, until it is dropped.
pub struct QueryPermit {
    admission: QueryAdmission,
    pub(crate) access_key: Arc<str>,
    memory: Mutex<QueryMemory>,
}

#[derive(Default)]
struct QueryMemory {
    /// Held until the query ends, even while it is queued.
    request_permits: Vec<Permit>,
    /// Each with its remaining bytes. They cover `used_bytes` beyond [`BASE_BYTES`].
    permits: Vec<(Permit, usize)>,
    used_bytes: usize,
}

impl QueryMemory {
    fn get_capacity(&self) -> usize {
        BASE_BYTES
            + self
                .permits
                .iter()
                .map(|(_, byte_count)| byte_count)
                .sum::<usize>()
    }
}

impl QueryPermit {
    /// Accounts for `byte_count` bytes of the request, until the query ends.
    pub fn reserve_request(&self, byte_count: usize) -> Result<(), WaveformError> {
        let permit = self
            .admission
            .small_pool
            .try_admit_request(&self.access_key, byte_count);
        let permit = permit.ok_or(WaveformError::Overloaded)?;
        self.memory.lock().request_permits.push(permit);
        Ok(())
    }

    /// Runs `plan_query`, and again after queueing whenever [`Self::reserve_memory`] fails in it.
    /// Unless the query `is_narrow`, it also queues before the first run. A run during which an index
    /// has changed is repeated too.
    pub(crate) async fn run_with_memory<T, F: Future<Output = Result<T, WaveformError>>>(
        &self,
        is_narrow: bool,
        plan_query: impl Fn() -> F,
    ) -> Result<T, WaveformError> {
        let max_bytes = LARGE_POOL_LIMITS.bytes_per_key;
        let mut byte_count = if is_narrow { 0 } else { MIN_QUEUED_BYTES };
        let mut index_change_count = 0;
        loop {
            self.shrink_memory(0);
            if byte_count > 0 {
                let permit = self
                    .admission
                    .large_pool
                    .admit_request(&self.access_key, byte_count);
                let permit = permit.await.ok_or(WaveformError::Overloaded)?;
                self.memory.lock().permits.push((permit, byte_count));
            }
            match plan_query().await {
                Err(WaveformError::Overloaded) if byte_count < max_bytes => {}
                Err(WaveformError::IndexChanged) if index_change_count < MAX_INDEX_CHANGE_COUNT => {
                    index_change_count += 1;
                    continue;
                }
                result => return result,
            }
            let used_bytes = self.memory.lock().used_bytes;
            byte_count = (2 * used_bytes.max(byte_count)).clamp(MIN_QUEUED_BYTES, max_bytes);
        }
    }

    /// Adds `byte_count` to the query's memory, unless it would have to wait.
    pub(crate) fn reserve_memory(&self, byte_count: usize) -> Result<(), WaveformError> {
        let mut memory = self.memory.lock();
        memory.used_bytes += byte_count;
        if let Some(missing_bytes @ 1..) = memory.used_bytes.checked_sub(memory.get_capacity()) {
            let pool = match memory.used_bytes {
                ..=MAX_SMALL_BYTES => &self.admission.small_pool,
                _ => &self.admission.large_pool,
            };
            let byte_count = missing_bytes.next_multiple_of(BASE_BYTES);
            let permit = pool.try_admit_request(&self.access_key, byte_count);
            memory
                .permits
                .push((permit.ok_or(WaveformError::Overloaded)?, byte_count));
        }
        Ok(())
    }

    /// Like [`Self::reserve_memory`], but the query can use the bytes again once the result is dropped.
    pub(crate) fn reserve_temporary_memory(
        &self,
        byte_count: usize,
    ) -> Result<TemporaryMemory<'_>, WaveformError> {
        self.reserve_memory(byte_count)?;
        Ok(TemporaryMemory {
            permit: self,
            byte_count,
        })
    }

    /// Sets the query's memory to `byte_count`, unless it would have to wait.
    pub(crate) fn resize_memory(&self, byte_count: usize) -> Result<(), WaveformError> {
        self.shrink_memory(byte_count);
        self.reuse_memory();
        self.reserve_memory(byte_count)
    }

    /// Makes all of the query's memory available to its later reservations.
    pub(crate) fn reuse_memory(&self) {
        self.memory.lock().used_bytes = 0;
    }

    /// Releases all of the query's memory above `retained_bytes`.
    pub fn shrink_memory(&self, retained_bytes: usize) {
        let mut memory = self.memory.lock();
        memory.used_bytes = memory.used_bytes.min(retained_bytes);
        let mut excess_bytes = memory.get_capacity().saturating_sub(retained_bytes);
        memory.permits.retain_mut(|(permit, byte_count)| {
            let released_bytes = excess_bytes.min(*byte_count);
            permit.release_bytes(released_bytes);
            excess_bytes -= released_bytes;
            *byte_count -= released_bytes;
            *byte_count > 0
        });
    }
}

/// A part of a query's memory.
pub(crate) struct TemporaryMemory<'a> {
    permit: &'a QueryPermit,
    byte_count: usize,
}

impl Drop for TemporaryMemory<'_> {
    fn drop(&mut self) {
        let mut memory = self.permit.memory.lock();
        memory.used_bytes = memory.used_bytes.saturating_sub(self.byte_count);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::try_join_all;
    use futures::{FutureExt, poll};

    use super::*;

    const KEY_LIMIT: usize = LARGE_POOL_LIMITS.bytes_per_key;

    async fn start_query(
        admission: &QueryAdmission,
        byte_count: usize,
    ) -> Result<QueryPermit, WaveformError> {
        let permit = admission.admit_query("key")?;
        permit
            .run_with_memory(true, || async { permit.reserve_memory(byte_count) })
            .await?;
        Ok(permit)
    }

    #[test]
    fn key_at_its_limit_is_refused_until_a_query_ends() {
        let admission = QueryAdmission::new();
        let mut permits = Vec::from_iter(std::iter::from_fn(|| admission.admit_query("busy").ok()));
        assert_eq!(permits.len(), 512);
        assert!(admission.admit_query("other").is_ok());
        permits.pop();
        assert!(admission.admit_query("busy").is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn exhausted_memory_delays_only_large_queries() {
        let admission = QueryAdmission::new();
        let first = start_query(&admission, KEY_LIMIT).await.unwrap();
        assert!(start_query(&admission, MAX_SMALL_BYTES + 1).await.is_err());
        let mut second = Box::pin(start_query(&admission, MAX_SMALL_BYTES + 1));
        assert!(poll!(&mut second).is_pending());
        assert!(
            start_query(&admission, MAX_SMALL_BYTES)
                .now_or_never()
                .unwrap()
                .is_ok()
        );
        first.shrink_memory(KEY_LIMIT / 2);
        assert!(second.await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn queries_that_grow_together_all_finish_within_the_limit() {
        const STEP_BYTES: usize = KEY_LIMIT / 10;
        let (admission, total_bytes) = (QueryAdmission::new(), Cell::new(0));
        let run_query = async || {
            let permit = admission.admit_query("key")?;
            let plan_query = || async {
                let (mut byte_count, mut result) = (0, Ok(()));
                for _ in 0..7 {
                    result = permit.reserve_memory(STEP_BYTES);
                    if result.is_err() {
                        break;
                    }
                    byte_count += STEP_BYTES;
                    total_bytes.set(total_bytes.get() + STEP_BYTES);
                    assert!(total_bytes.get() <= KEY_LIMIT);
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
                total_bytes.set(total_bytes.get() - byte_count);
                result
            };
            permit.run_with_memory(false, plan_query).await
        };
        try_join_all((0..300).map(|_| run_query())).await.unwrap();
        assert_eq!(
            admission.large_pool.get_free_bytes(),
            LARGE_POOL_LIMITS.total_bytes
        );
    }
}
