//! Limits the blocking threads on which a host runs the queries of clients.
//!
//! One read barrier releases all waiting queries at once, and tokio would start a thread for each.
//! Every thread keeps allocator pages of its own. journal/leader-memory.md has the measurements.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use clast_common::task::run_blocking;
use tokio::sync::Semaphore;
use tokio::time::timeout;

const MAX_QUERY_COUNT: usize = 24;
/// The limit on the queries that have run for less than [`LONG_QUERY_DURATION`]. The remaining
/// threads keep scans from blocking lookups.
const MAX_SHORT_QUERY_COUNT: usize = 6;
const LONG_QUERY_DURATION: Duration = Duration::from_millis(50);

pub(super) struct QueryThreads {
    all: Arc<Semaphore>,
    short: Semaphore,
}

impl Default for QueryThreads {
    fn default() -> Self {
        Self {
            all: Arc::new(Semaphore::new(MAX_QUERY_COUNT)),
            short: Semaphore::new(MAX_SHORT_QUERY_COUNT),
        }
    }
}

impl QueryThreads {
    /// Waits until the limits allow another query, and runs `query` on a blocking thread.
    pub(super) async fn run_query<T: Send + 'static>(
        &self,
        query: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let short_permit = self.short.acquire().await;
        let permit = self.all.clone().acquire_owned().await;
        // The thread keeps `permit` even if the caller is cancelled.
        let mut task = pin!(run_blocking(move || (query(), permit)));
        if let Ok((output, _)) = timeout(LONG_QUERY_DURATION, &mut task).await {
            return output;
        }
        drop(short_permit);
        task.await.0
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::sync::atomic::{AtomicUsize, Ordering};

    use futures::future::join_all;

    use super::*;

    async fn measure_concurrency(query_duration: Duration) -> usize {
        let (threads, running_count) = (QueryThreads::default(), Arc::new(AtomicUsize::new(0)));
        let queries = (0..2 * MAX_QUERY_COUNT).map(|_| {
            let running_count = running_count.clone();
            threads.run_query(move || {
                running_count.fetch_add(1, Ordering::SeqCst);
                std::thread::sleep(query_duration);
                running_count.fetch_sub(1, Ordering::SeqCst)
            })
        });
        join_all(queries).await.into_iter().max().unwrap()
    }

    /// The paused clock does not advance while blocking work runs, so no query becomes long.
    #[tokio::test(start_paused = true)]
    async fn short_queries_are_limited() {
        assert!(measure_concurrency(Duration::from_millis(10)).await <= MAX_SHORT_QUERY_COUNT);
    }

    #[tokio::test]
    async fn long_queries_are_limited() {
        assert!(measure_concurrency(LONG_QUERY_DURATION * 20).await <= MAX_QUERY_COUNT);
    }

    #[tokio::test]
    async fn long_queries_do_not_block_later_ones() {
        let threads = QueryThreads::default();
        let barrier = Arc::new(Barrier::new(MAX_QUERY_COUNT));
        let queries = (0..MAX_QUERY_COUNT).map(|_| {
            let barrier = barrier.clone();
            threads.run_query(move || barrier.wait())
        });
        let results = timeout(Duration::from_secs(60), join_all(queries)).await;
        assert!(results.is_ok(), "the later queries never started");
    }
}
