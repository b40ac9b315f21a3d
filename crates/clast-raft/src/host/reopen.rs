//! Reopens a replica whose store is poisoned although its files are intact and its disk works.
//!
//! The replica is not rebuilt, because the cause, such as a disk that was briefly full, can affect
//! every voter at once. It rejoins with its log, as it does after a restart of the node.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;

use super::Host;
use crate::replica::Replica;
use crate::storage::{probe_write, run_blocking};

/// The size of a flushed memtable. A smaller write could succeed on a disk that fails every flush.
const PROBE_SIZE: usize = 8 << 20;
/// Longer than the requests in progress, which keep the database open.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(30);

/// Returns whether the store of `replica` is poisoned, and its disk accepts a synced write.
pub(super) async fn can_reopen(replica: &Replica) -> bool {
    let (store, directory) = (replica.store.clone(), replica.directory.clone());
    run_blocking(move || store.is_poisoned() && probe_write(&directory, PROBE_SIZE).is_ok()).await
}

/// Closes the database of `replica`, which has been shut down, and opens its directory again.
pub(super) async fn reopen_replica(host: &Arc<Host>, replica: Arc<Replica>) {
    let _guard = host.replica_set_lock.lock().await;
    let (group, directory) = (replica.group, replica.directory.clone());
    if !(host.get_stored_replica(group)).is_some_and(|stored| Arc::ptr_eq(&stored, &replica)) {
        return;
    }
    tracing::error!(%group, "reopening a replica, because a write to its store failed");
    host.replicas.write().remove(&group);
    let store_closed = replica.store.closed.clone();
    drop(replica);
    let result = match timeout(CLOSE_TIMEOUT, store_closed.cancelled()).await {
        Ok(()) => host.open_or_replace_replica(&directory).await,
        Err(_) => Err(fjall::Error::Locked.into()),
    };
    if let Err(error) = result {
        host.report_failure(format!(
            "cannot reopen the replica of group {group}: {error}"
        ));
    }
}
