//! The `history` file of each data directory: which cluster wrote the data, and the fences of its
//! recoveries.
//!
//! It is outside the Raft directory so that it lasts as long as the data. It vetoes a bootstrap,
//! keeps the node out of any other cluster, and lets a recovery choose an epoch that is unused.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{Host, HostError, RaftHost};
use crate::StoreError;
use crate::fences::FenceTicket;
use crate::storage::{read_file, write_file};
use crate::types::{BootstrapId, continues_origin};

const HISTORY_FILE: &str = "history";
const WRITE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct HistoryRecord {
    /// The [`BootstrapId::origin`] of the cluster that the node has joined.
    origin: Option<u64>,
    fences: Vec<FenceTicket>,
}

/// What the `history` files of a node hold.
#[derive(Default)]
pub(super) struct StoredHistory {
    origin: Mutex<Option<u64>>,
    is_member: AtomicBool,
    /// The data directories that were opened after the start.
    added_directories: Mutex<HashSet<PathBuf>>,
    /// The files that are being written.
    pending_paths: Arc<Mutex<HashSet<PathBuf>>>,
    /// The record that this process last wrote to every file.
    written_record: tokio::sync::Mutex<Option<HistoryRecord>>,
}

impl StoredHistory {
    pub(super) fn get_origin(&self) -> Option<u64> {
        *self.origin.lock()
    }
}

impl RaftHost {
    /// Returns whether the node's data is known to belong to the cluster that the client has found:
    /// there is none, a `history` file says so, or a recovery has taken it over.
    pub fn is_data_of_cluster(&self) -> bool {
        let host = &self.0;
        host.config.data.recovery_epoch.is_none()
            || host.history.get_origin().is_some()
            || (host.client.get_history()).is_some_and(|history| history.recovery_epoch > 0)
    }

    /// Records that the node's data belongs to the cluster that the client has found.
    pub async fn record_membership(&self) {
        *self.0.history.origin.lock() = self.0.client.discovery.get_origin();
        self.0.history.is_member.store(true, Ordering::Release);
        self.0.store_history().await;
    }

    /// Returns whether [`Self::record_membership`] has been called.
    pub fn has_recorded_membership(&self) -> bool {
        self.0.history.is_member.load(Ordering::Acquire)
    }

    /// Gives a `history` file to a data `directory` that was opened after
    /// [`Self::record_membership`], unless it has that of another cluster.
    pub async fn add_data_directory(&self, directory: &Path) -> Result<(), HostError> {
        let (host, path) = (&self.0, directory.join(HISTORY_FILE));
        let file_path = path.clone();
        let task = (host.runtime).spawn_blocking(move || read_file::<HistoryRecord>(&file_path));
        let record = match task.await {
            Ok(Err(error)) if error.may_be_transient() => return Err(error.into()),
            // As at start-up, a damaged file is replaced.
            result => result.ok().and_then(|result| result.ok()?),
        };
        if let Some(record) = record {
            let origins = host.history.get_origin().zip(record.origin);
            if origins.is_some_and(|(origin, earlier)| !continues_origin(origin, earlier)) {
                return Err(HostError::ForeignHistory(path));
            }
            host.peers.fences.receive_tickets(record.fences).await;
        }
        if !(host.config.data.directories.iter()).any(|initial| initial == directory) {
            (host.history.added_directories.lock()).insert(directory.to_owned());
        }
        *host.history.written_record.lock().await = None;
        host.store_history().await;
        Ok(())
    }
}

impl Host {
    fn list_history_paths(&self) -> Vec<PathBuf> {
        let added = self.history.added_directories.lock();
        let directories = self.config.data.directories.iter().chain(&*added);
        directories.map(|path| path.join(HISTORY_FILE)).collect()
    }

    /// Reads the `history` files. Their origin overrides that of the peer cache.
    pub(super) async fn load_history(&self) -> Result<(), HostError> {
        let mut origins = Vec::new();
        for path in self.list_history_paths() {
            match read_file::<HistoryRecord>(&path) {
                Ok(None) => continue,
                Ok(Some(record)) => {
                    self.peers.fences.receive_tickets(record.fences).await;
                    origins.extend(record.origin.map(|origin| (origin, path)));
                }
                Err(error) => tracing::warn!(%error, "ignoring an unreadable history file"),
            }
            self.peers.mark_cluster_seen();
        }
        if self.config.data.recovery_epoch.is_some()
            || !self.peers.fences.list_tickets().is_empty()
            || !self.tombstones.read().is_empty()
        {
            self.peers.mark_cluster_seen();
        }
        origins.sort_by_key(|&(origin, _)| origin == BootstrapId::REBUILT_ORIGIN);
        let Some((origin, path)) = origins.pop() else {
            return Ok(());
        };
        origins.retain(|&(earlier, _)| !continues_origin(origin, earlier));
        if let Some((_, other_path)) = origins.pop() {
            return Err(HostError::MixedHistories(path, other_path));
        }
        *self.history.origin.lock() = Some(origin);
        self.client.discovery.set_origin(origin);
        Ok(())
    }

    /// Brings the `history` files up to date. The next call repeats a write that fails.
    pub(super) async fn store_history(&self) {
        let mut written_record = self.history.written_record.lock().await;
        let record = HistoryRecord {
            origin: self.history.get_origin(),
            fences: self.peers.fences.list_tickets(),
        };
        if written_record.as_ref() == Some(&record) {
            return;
        }
        let paths = self.list_history_paths().into_iter();
        let results = join_all(paths.map(|path| self.write_history(path, record.clone()))).await;
        *written_record = (!results.contains(&false)).then_some(record);
    }

    /// Returns whether `record` was written in time. A hung disk occupies one thread at most.
    async fn write_history(&self, path: PathBuf, record: HistoryRecord) -> bool {
        let pending_paths = self.history.pending_paths.clone();
        if !pending_paths.lock().insert(path.clone()) {
            return false;
        }
        let required_path = path.with_file_name(&self.config.data.required_entry);
        let task = self.runtime.spawn(async move {
            let result = match tokio::fs::metadata(&required_path).await {
                Ok(_) => write_file(&path, &record).await,
                Err(error) => Err(StoreError::File(required_path, error)),
            };
            pending_paths.lock().remove(&path);
            result.inspect_err(|error| tracing::warn!(%error, "cannot write a history file"))
        });
        matches!(
            tokio::time::timeout(WRITE_TIMEOUT, task).await,
            Ok(Ok(Ok(())))
        )
    }
}
