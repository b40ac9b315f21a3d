//! Reopens a replica after a failed write, if its files are intact and its disk works.
//!
//! The replica is not rebuilt, because the cause, such as a brief lack of space or descriptors, can
//! affect every voter at once. It rejoins with its log, as it does after a restart of the node.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use clast_common::task::run_blocking;
use tokio::time::sleep;

use super::Host;
use crate::replica::Replica;
use crate::space::{MAX_FLUSH_SIZE, compute_opening_size};
use crate::storage::{measure_allocated_size, probe_write, release_ballast};
use crate::{GroupId, StoreError};

const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// Returns whether a write to the store of `replica` has failed, and its disk works or has a transient error.
pub(super) async fn can_reopen(host: &Host, replica: &Replica) -> bool {
    let store = replica.store.clone();
    if !run_blocking(move || store.needs_reopen()).await {
        return false;
    }
    // A smaller write could succeed on a disk that fails every flush.
    let result = probe_disk(host, &replica.directory, MAX_FLUSH_SIZE).await;
    result.err().is_none_or(|error| error.may_be_transient())
}

/// Writes and syncs `size` bytes in `directory`, and releases the ballast if they do not fit.
pub(super) async fn probe_disk(host: &Host, directory: &Path, size: u64) -> Result<(), StoreError> {
    let (root, directory) = (host.config.directory.clone(), directory.to_owned());
    run_blocking(move || {
        let result =
            probe_write(&directory, size as usize).map_err(StoreError::for_path(&directory));
        if result.as_ref().is_err_and(StoreError::may_lack_space) {
            release_ballast(&root);
        }
        result
    })
    .await
}

/// Closes the database of `replica`, which has been shut down, and opens its directory again.
pub(super) async fn reopen_replica(host: &Arc<Host>, replica: Arc<Replica>) {
    let guard = host.replica_set_lock.lock().await;
    let (group, directory) = (replica.group, replica.directory.clone());
    if !(host.get_stored_replica(group)).is_some_and(|stored| Arc::ptr_eq(&stored, &replica)) {
        return;
    }
    tracing::error!(%group, "reopening a replica, because a write to its store failed");
    let cause = format!("a write to {} failed", directory.display());
    host.disk.closed_replicas.write().insert(group, cause);
    host.replicas.write().remove(&group);
    let store_closed = replica.store.closed.clone();
    drop(replica);
    drop(guard);
    store_closed.cancelled().await;
    host.spawn_task(open_when_writable(host.clone(), group, directory));
}

/// Opens the closed replica of `group` in `directory` as soon as no transient error prevents that.
pub(super) async fn open_when_writable(host: Arc<Host>, group: GroupId, directory: PathBuf) {
    loop {
        let attempt = async {
            let path = directory.clone();
            let size = run_blocking(move || measure_allocated_size(&path)).await;
            probe_disk(&host, &directory, compute_opening_size(size)).await?;
            let _guard = host.replica_set_lock.lock().await;
            host.open_or_replace_replica(&directory).await
        };
        match attempt.await {
            Ok(()) => return drop(host.disk.closed_replicas.write().remove(&group)),
            Err(error) if error.may_be_transient() => {
                (host.disk.closed_replicas.write()).insert(group, error.to_string());
            }
            Err(error) => {
                return host.report_failure(format!(
                    "cannot reopen the replica of group {group}: {error}"
                ));
            }
        }
        sleep(RETRY_INTERVAL).await;
    }
}
