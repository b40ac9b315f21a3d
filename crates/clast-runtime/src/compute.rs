//! Runs CPU-bound jobs and the stages of pipelines concurrently with their callers.

use std::num::NonZero;
use std::sync::LazyLock;

use tokio::sync::Semaphore;
use tokio::task::JoinError;
use tokio_util::task::AbortOnDropHandle;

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

/// Runs `job` off the I/O threads, without waiting for other jobs.
pub async fn run_blocking<T: Send + 'static>(job: impl FnOnce() -> T + Send + 'static) -> T {
    join_task(clast_rpc::spawn_blocking(job)).await
}

/// Starts `task` at once. Dropping the returned future cancels it.
pub fn start_task<F>(task: F) -> impl Future<Output = F::Output>
where
    F: Future<Output: Send> + Send + 'static,
{
    join_task(AbortOnDropHandle::new(tokio::spawn(task)))
}

/// Starts `task` at once. It runs to its end even if the returned future is dropped.
pub fn start_detached_task<F>(task: F) -> impl Future<Output = F::Output>
where
    F: Future<Output: Send> + Send + 'static,
{
    join_task(tokio::spawn(task))
}

async fn join_task<T>(handle: impl Future<Output = Result<T, JoinError>>) -> T {
    match handle.await.map_err(JoinError::try_into_panic) {
        Ok(output) => output,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and is about to drop the caller too.
        Err(Err(_cancelled)) => std::future::pending().await,
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    #[test]
    fn job_that_a_shutdown_cancels_stays_pending() {
        let runtime = tokio::runtime::Builder::new_current_thread().build();
        let handle = runtime.unwrap().handle().clone();
        let _guard = handle.enter();
        assert_eq!(super::run_blocking(|| ()).now_or_never(), None);
    }
}
