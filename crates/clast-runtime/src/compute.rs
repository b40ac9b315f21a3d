//! Limits the CPU-bound jobs that run at once.

use std::num::NonZero;
use std::sync::{Arc, LazyLock};

use clast_common::task::{run_blocking, start_task};
use tokio::sync::Semaphore;

/// One permit per core: more jobs at once would only evict each other's chunks from the CPU cache.
static CORE_LIMIT: LazyLock<JobLimit> =
    LazyLock::new(|| JobLimit::new(std::thread::available_parallelism().map_or(1, NonZero::get)));

/// Runs the CPU-bound `job` off the I/O threads, with at most one job per core.
pub async fn run_job<T: Send + 'static>(job: impl FnOnce() -> T + Send + 'static) -> T {
    CORE_LIMIT.run_job(job).await
}

/// A bound on the jobs that run at once. Clones share it.
#[derive(Clone)]
pub struct JobLimit(Arc<Semaphore>);

impl JobLimit {
    pub fn new(job_count: usize) -> Self {
        Self(Arc::new(Semaphore::new(job_count)))
    }

    /// Queues `job` at the first poll, and runs it without another. Dropping the future cancels a
    /// job that has not started.
    pub async fn run_job<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        // The thread owns the permit, because it keeps running if the caller is cancelled.
        let run_with_permit = |permit| {
            run_blocking(move || {
                let _permit = permit;
                job()
            })
        };
        if let Ok(permit) = Arc::clone(&self.0).try_acquire_owned() {
            return run_with_permit(Ok(permit)).await;
        }
        // A waiter keeps its granted permit until it is polled, and the consumer of a buffered
        // stream polls no item while it awaits a job of its own. So the waiter is a task.
        let permit = Arc::clone(&self.0).acquire_owned();
        start_task(async { run_with_permit(permit.await).await }).await
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use futures::poll;

    use super::*;

    #[tokio::test]
    async fn queued_job_that_is_not_polled_blocks_no_later_job() {
        let limit = JobLimit::new(1);
        let (sender, receiver) = mpsc::channel::<()>();
        let mut running_job = Box::pin(limit.run_job(move || receiver.recv()));
        let mut queued_job = Box::pin(limit.run_job(|| 1));
        assert!(poll!(&mut running_job).is_pending() && poll!(&mut queued_job).is_pending());
        drop(sender);
        let later_job = tokio::time::timeout(Duration::from_secs(30), limit.run_job(|| 2));
        assert_eq!(later_job.await, Ok(2));
        assert_eq!(queued_job.await, 1);
    }
}
