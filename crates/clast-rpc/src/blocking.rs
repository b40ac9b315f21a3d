//! The one entry to tokio's blocking pool for gateways and slot stores, so that the simulation can
//! run them on a single thread.

use tokio::task::JoinHandle;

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
