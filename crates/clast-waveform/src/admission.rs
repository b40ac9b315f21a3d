//! Bounds the number and the memory of the queries in progress, so that no caller can take all.
//!
//! Small queries have a pool of their own, and large ones queue for theirs. A query learns its size
//! while it is planned. If its reservation cannot grow at once, it releases all of it and queues for
//! a larger one, because queries that each hold a part of the pool would wait for each other.

use std::sync::Arc;

use clast_runtime::admission::{Admission, Demand, Permit, Resource};
use parking_lot::Mutex;

use crate::{WaveformError, Waveforms};

/// What a query holds while it waits. It covers the start of its body.
const REQUEST_BYTES: usize = 32 << 10;
/// What it holds until its request is parsed, because that cannot wait for more.
const PARSING_BYTES: usize = 1 << 20;
/// A query that runs holds at least this much, which limits their number.
const BASE_BYTES: usize = 1 << 20;
const MAX_SMALL_BYTES: usize = 8 << 20;
/// Enough for a minute of 1,000 stations.
const WIDE_QUERY_BYTES: usize = 16 << 20;
/// Enough for the largest query.
const MAX_QUERY_BYTES: usize = 640 << 20;
const MAX_INDEX_CHANGE_COUNT: usize = 5;

impl Waveforms {
    /// Admits a waveform query of `caller`.
    pub async fn admit_query(&self, caller: &str) -> Result<Arc<QueryPermit>, WaveformError> {
        QueryPermit::admit(&self.admission, caller)
            .await
            .map(Arc::new)
    }
}

/// Counts as one query, with the memory that it has reserved, until it is dropped.
pub struct QueryPermit {
    admission: Admission,
    pub(crate) access_key: Arc<str>,
    memory: Mutex<QueryMemory>,
}

#[derive(Default)]
struct QueryMemory {
    /// Held until the query ends, even while it is queued.
    request_permits: Vec<Permit>,
    /// The unused bytes of the first of them.
    spare_request_bytes: usize,
    /// They cover `used_bytes`.
    permits: Vec<Permit>,
    used_bytes: usize,
}

impl QueryMemory {
    fn get_capacity(&self) -> usize {
        self.permits.iter().map(Permit::get_byte_count).sum()
    }
}

/// Returns the pool of a query that needs `byte_count` bytes in all.
fn select_pool(byte_count: usize) -> Resource {
    match byte_count {
        ..=MAX_SMALL_BYTES => Resource::SmallQueries,
        _ => Resource::LargeQueries,
    }
}

impl QueryPermit {
    async fn admit(admission: &Admission, caller: &str) -> Result<Self, WaveformError> {
        let access_key = Arc::from(caller);
        let demand = Demand::new(Resource::QueryRequests, PARSING_BYTES);
        let permit = admission.admit_request(&access_key, demand).await;
        Ok(Self {
            admission: admission.clone(),
            access_key,
            memory: Mutex::new(QueryMemory {
                request_permits: vec![permit.ok_or(WaveformError::Overloaded)?],
                spare_request_bytes: PARSING_BYTES - REQUEST_BYTES,
                ..Default::default()
            }),
        })
    }

    /// Accounts for `byte_count` bytes of the request, until the query ends.
    pub fn reserve_request(&self, byte_count: usize) -> Result<(), WaveformError> {
        let mut memory = self.memory.lock();
        if let Some(missing_bytes @ 1..) = byte_count.checked_sub(memory.spare_request_bytes) {
            let demand = Demand::new(Resource::QueryRequests, missing_bytes);
            let permit = self.admission.try_admit_growth(&self.access_key, demand);
            (memory.request_permits).push(permit.ok_or(WaveformError::Overloaded)?);
        }
        memory.spare_request_bytes = memory.spare_request_bytes.saturating_sub(byte_count);
        Ok(())
    }

    /// Releases what the parsed request has not needed.
    pub(crate) fn shrink_request(&self) {
        let mut memory = self.memory.lock();
        let spare_bytes = std::mem::take(&mut memory.spare_request_bytes);
        memory.request_permits[0].release_bytes(spare_bytes);
    }

    /// Queues for memory and runs `plan_query`, and again for more whenever [`Self::reserve_memory`] fails
    /// in it. A run during which an index has changed is repeated too.
    pub(crate) async fn run_with_memory<T, F: Future<Output = Result<T, WaveformError>>>(
        &self,
        is_narrow: bool,
        plan_query: impl Fn() -> F,
    ) -> Result<T, WaveformError> {
        let mut byte_count = self.choose_initial_bytes(is_narrow);
        let mut index_change_count = 0;
        loop {
            self.shrink_memory(0);
            if self.memory.lock().get_capacity() < byte_count {
                self.memory.lock().permits.clear();
                let demand = Demand::new(select_pool(byte_count), byte_count);
                let permit = self.admission.admit_request(&self.access_key, demand).await;
                (self.memory.lock().permits).push(permit.ok_or(WaveformError::Overloaded)?);
            }
            match plan_query().await {
                Err(WaveformError::Overloaded) if byte_count < MAX_QUERY_BYTES => {}
                Err(WaveformError::IndexChanged) if index_change_count < MAX_INDEX_CHANGE_COUNT => {
                    index_change_count += 1;
                    continue;
                }
                result => return result,
            }
            let used_bytes = self.memory.lock().used_bytes;
            byte_count = (2 * used_bytes.max(byte_count)).min(MAX_QUERY_BYTES);
        }
    }

    /// Slow downloads can fill the pool of large queries for hours. A wide query may turn out to be
    /// small, so it then starts in the first half of the other pool.
    fn choose_initial_bytes(&self, is_narrow: bool) -> usize {
        let get_free_bytes = |pool| self.admission.get_free_bytes(pool);
        let small_bytes = self.admission.get_limit(Resource::SmallQueries).total_bytes;
        if is_narrow {
            BASE_BYTES
        } else if get_free_bytes(Resource::LargeQueries) < WIDE_QUERY_BYTES
            && get_free_bytes(Resource::SmallQueries) > small_bytes / 2
        {
            MAX_SMALL_BYTES
        } else {
            WIDE_QUERY_BYTES
        }
    }

    /// Adds `byte_count` to the query's memory, unless it would have to wait.
    pub(crate) fn reserve_memory(&self, byte_count: usize) -> Result<(), WaveformError> {
        let mut memory = self.memory.lock();
        memory.used_bytes += byte_count;
        if let Some(missing_bytes @ 1..) = memory.used_bytes.checked_sub(memory.get_capacity()) {
            let byte_count = missing_bytes.next_multiple_of(BASE_BYTES);
            let demand = Demand::new(select_pool(memory.used_bytes), byte_count);
            let permit = self.admission.try_admit_growth(&self.access_key, demand);
            (memory.permits).push(permit.ok_or(WaveformError::Overloaded)?);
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

    /// Releases all of the query's memory above `retained_bytes` and the minimum of a query.
    pub fn shrink_memory(&self, retained_bytes: usize) {
        let mut memory = self.memory.lock();
        memory.used_bytes = memory.used_bytes.min(retained_bytes);
        let mut excess_bytes =
            (memory.get_capacity()).saturating_sub(retained_bytes.max(BASE_BYTES));
        memory.permits.retain_mut(|permit| {
            let released_bytes = excess_bytes.min(permit.get_byte_count());
            permit.release_bytes(released_bytes);
            excess_bytes -= released_bytes;
            permit.get_byte_count() > 0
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
    use std::time::Duration;

    use futures::future::try_join_all;
    use futures::{FutureExt, poll};

    use super::*;

    const KEY_LIMIT: usize = 1152 << 20;

    async fn start_query(
        admission: &Admission,
        byte_count: usize,
    ) -> Result<QueryPermit, WaveformError> {
        let permit = QueryPermit::admit(admission, "key").await?;
        permit
            .run_with_memory(true, || async { permit.reserve_memory(byte_count) })
            .await?;
        Ok(permit)
    }

    #[tokio::test(start_paused = true)]
    async fn thousands_of_wide_queries_wait_without_delaying_a_narrow_one() {
        let admission = Admission::new(Default::default());
        let run_query = async |caller: String, is_narrow| {
            let permit = QueryPermit::admit(&admission, &caller).await?;
            permit.reserve_request(24 << 10)?;
            permit.shrink_request();
            let result = permit.run_with_memory(is_narrow, || async { Ok(()) }).await;
            tokio::time::sleep(Duration::from_secs(1)).await;
            result
        };
        let wide_queries = try_join_all((0..5000).map(|index| run_query(index.to_string(), false)));
        let narrow_query = async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            tokio::time::timeout(
                Duration::from_millis(1001),
                run_query("narrow".into(), true),
            )
            .await
        };
        let results = tokio::join!(wide_queries, narrow_query);
        assert!(matches!(results, (Ok(_), Ok(Ok(())))));
    }

    #[tokio::test(start_paused = true)]
    async fn requests_beyond_their_pool_wait_instead_of_failing_to_grow() {
        let admission = Admission::new(Default::default());
        let run_query = async |_| {
            let permit = QueryPermit::admit(&admission, "key").await?;
            tokio::time::sleep(Duration::from_millis(1)).await;
            permit.reserve_request(PARSING_BYTES / 2)?;
            permit.shrink_request();
            tokio::time::sleep(Duration::from_secs(1)).await;
            Ok::<_, WaveformError>(())
        };
        try_join_all((0..5000).map(run_query)).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn wide_query_with_a_small_answer_passes_a_full_pool_of_large_ones() {
        let admission = Admission::new(Default::default());
        let demand = Demand::new(Resource::LargeQueries, 1536 << 20);
        let _downloads = admission.try_admit_growth(&"slow".into(), demand).unwrap();
        let permit = QueryPermit::admit(&admission, "key").await.unwrap();
        let query = permit.run_with_memory(false, || async { permit.reserve_memory(4 << 20) });
        query.now_or_never().unwrap().unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn exhausted_memory_delays_only_large_queries() {
        let admission = Admission::new(Default::default());
        let first = start_query(&admission, KEY_LIMIT / 2).await.unwrap();
        let _other = start_query(&admission, KEY_LIMIT / 2).await.unwrap();
        assert!(start_query(&admission, MAX_SMALL_BYTES + 1).await.is_err());
        let mut second = Box::pin(start_query(&admission, MAX_SMALL_BYTES + 1));
        assert!(poll!(&mut second).is_pending());
        assert!(
            start_query(&admission, MAX_SMALL_BYTES)
                .now_or_never()
                .unwrap()
                .is_ok()
        );
        first.shrink_memory(KEY_LIMIT / 4);
        assert!(second.await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn queries_that_grow_together_all_finish_within_the_limit() {
        const STEP_BYTES: usize = MAX_QUERY_BYTES / 10;
        let (admission, total_bytes) = (Admission::new(Default::default()), Cell::new(0));
        let run_query = async || {
            let permit = QueryPermit::admit(&admission, "key").await?;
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
            admission.get_free_bytes(Resource::LargeQueries),
            admission.get_limit(Resource::LargeQueries).total_bytes
        );
    }
}
