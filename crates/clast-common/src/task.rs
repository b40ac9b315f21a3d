//! Runs blocking work and futures concurrently with their callers.
//!
//! Simulated code must enter tokio's blocking pool only here, because the simulation has one thread.

use tokio::task::{JoinError, JoinHandle};
use tokio_util::task::AbortOnDropHandle;

/// Does what [`tokio::task::spawn_blocking`] does. In the simulation, `work` runs as a task.
pub fn spawn_blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<T> {
    #[cfg(feature = "fault-injection")]
    if clast_faults::is_simulated() {
        return tokio::spawn(async { work() });
    }
    tokio::task::spawn_blocking(work)
}

/// Runs `work` on a blocking thread, and propagates its panic.
pub async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    join_task(spawn_blocking(work)).await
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
