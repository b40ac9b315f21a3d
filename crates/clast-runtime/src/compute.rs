//! Limits the CPU-bound jobs that run at once.

use std::num::NonZero;
use std::sync::LazyLock;

use clast_common::task::run_blocking;
use tokio::sync::Semaphore;

/// One permit per core: more jobs at once would only evict each other's chunks from the CPU cache.
static CORE_PERMITS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(std::thread::available_parallelism().map_or(1, NonZero::get)));

/// Runs the CPU-bound `job` off the I/O threads. Jobs start in the order of their arrival.
pub async fn run_job<T: Send + 'static>(job: impl FnOnce() -> T + Send + 'static) -> T {
    let permit = CORE_PERMITS.acquire().await;
    run_blocking(move || {
        let _permit = permit;
        job()
    })
    .await
}
