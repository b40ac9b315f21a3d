//! Background tasks, which end when the gateway stops.

use std::time::Duration;

use clast_metadata::MetadataError;
use futures::future::BoxFuture;
use tokio_util::sync::CancellationToken;

use crate::history::{HistoryGuard, HistoryState};

/// Tasks that are cancelled together. A clone refers to the same group.
#[derive(Clone, Default)]
pub struct TaskGroup(CancellationToken);

impl TaskGroup {
    /// Runs `task` until it ends or the group is cancelled.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.0.clone().run_until_cancelled_owned(task));
    }

    /// Drops every running task, and any that is spawned later.
    pub fn cancel_tasks(&self) {
        self.0.cancel();
    }

    /// Resolves after [`Self::cancel_tasks`].
    pub async fn wait_until_cancelled(&self) {
        self.0.cancelled().await;
    }
}

/// A background task that a subsystem describes, and the gateway starts.
#[must_use]
pub struct Worker {
    task: BoxFuture<'static, ()>,
    requires_history_check: bool,
}

impl Worker {
    /// Creates a worker for a `task` that has its own loop.
    pub fn new(task: impl Future<Output = ()> + Send + 'static) -> Self {
        Self {
            task: Box::pin(task),
            requires_history_check: false,
        }
    }

    /// Creates a worker that alternates between sleeping for `interval` and `run_pass`. Errors are
    /// logged with `name`.
    pub fn from_pass<F>(
        name: &'static str,
        interval: Duration,
        run_pass: impl Fn() -> F + Send + 'static,
    ) -> Self
    where
        F: Future<Output = Result<(), MetadataError>> + Send,
    {
        Self::new(async move {
            loop {
                tokio::time::sleep(interval).await;
                let pass = run_pass();
                if let Err(error) = pass.await {
                    tracing::debug!(worker = name, %error, "a pass will be retried");
                }
            }
        })
    }

    /// Delays the worker until the history of the metadata is checked, and stops it if that is lost.
    pub fn require_history_check(mut self) -> Self {
        self.requires_history_check = true;
        self
    }

    /// Runs the worker in `tasks`.
    pub fn spawn(self, tasks: &TaskGroup, history: &HistoryGuard) {
        if !self.requires_history_check {
            return tasks.spawn(self.task);
        }
        let history = history.clone();
        tasks.spawn(async move {
if history.confirm_history().await.is_ok() {
                tokio::select! {
                    () = history.wait_for_history(|state| matches!(state, HistoryState::Lost(_))) => {}
                    () = self.task => {}
                }
} });
    }
}
