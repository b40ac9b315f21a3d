//! The file in which a process keeps the voters of the cluster group.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use crate::storage::write_file;
use crate::types::Member;

/// A hung disk delays a search for the leader by at most this long.
const WRITE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
pub(super) struct PeerCache {
    pub origin: u64,
    pub voters: Vec<Member>,
}

/// The path, whose lock serializes the writes.
pub(super) struct PeerCacheFile(Arc<Mutex<PathBuf>>);

impl PeerCacheFile {
    pub(super) fn new(path: PathBuf) -> Self {
        Self(Arc::new(path.into()))
    }

    /// Writes `cache`. After `WRITE_TIMEOUT`, the write continues in the background.
    pub(super) async fn store_cache(&self, cache: PeerCache) {
        let path = self.0.clone();
        let task = tokio::spawn(async move {
            if let Err(error) = write_file(&path.lock().await, &cache).await {
                tracing::warn!(%error, "cannot write the peer cache");
            }
        });
        let _ = tokio::time::timeout(WRITE_TIMEOUT, task).await;
    }
}
