//! Bounds the age of the access rules that a gateway applies.
//!
//! Requests are authorized from the local view, so they cost no metadata call and continue through
//! a metadata outage. A gateway cannot distinguish an outage from a partition behind which a key
//! was revoked, so it stops trusting the view `access_cache_ttl` after its last linearizable read.
//!
//! Metadata from a backup lacks later revocations, withdrawals and keys, so it authorizes nothing.

use std::sync::Arc;
use std::time::{Duration, Instant};

use clast_metadata::{ClusterWatcher, MetadataError};
use clast_runtime::history::HistoryGuard;
use parking_lot::RwLock;

const CONFIRMATION_INTERVAL: Duration = Duration::from_secs(2);

/// The start time of the last linearizable read of the access rules.
pub(crate) struct AccessClock {
    watcher: ClusterWatcher,
    pub(crate) history: HistoryGuard,
    access_cache_ttl: Duration,
    confirmed_at: RwLock<Option<Instant>>,
}

impl AccessClock {
    pub(crate) fn new(watcher: ClusterWatcher, access_cache_ttl: Duration) -> Self {
        Self {
            watcher,
            history: HistoryGuard::default(),
            access_cache_ttl,
            confirmed_at: RwLock::default(),
        }
    }

    /// Succeeds if the local view has every change that is older than `access_cache_ttl`.
    /// It waits for the first check of the history, and fails if that is lost.
    pub(crate) async fn require_recent_view(&self) -> Result<(), MetadataError> {
        self.history.confirm_history().await?;
        // The view then misses withdrawals and revocations, and no command waits for this process.
        if self.watcher.has_rolled_back() {
            let message =
                "the cluster group has returned to an earlier state, so this gateway restarts";
            return Err(MetadataError::Unavailable(message.to_owned()));
        }
        let confirmed_at = *self.confirmed_at.read();
        if confirmed_at.is_some_and(|time| time.elapsed() < self.access_cache_ttl) {
            return Ok(());
        }
        self.confirm_view().await
    }

    pub(crate) async fn confirm_view(&self) -> Result<(), MetadataError> {
        let started_at = Some(Instant::now());
        self.watcher.refresh().await?;
        let mut confirmed_at = self.confirmed_at.write();
        *confirmed_at = started_at.max(*confirmed_at);
        Ok(())
    }
}

pub(super) async fn confirm_access_rules(clock: Arc<AccessClock>) {
    loop {
        tokio::time::sleep(CONFIRMATION_INTERVAL).await;
        if let Err(error) = clock.confirm_view().await {
            tracing::debug!(%error, "cannot confirm the access rules");
        }
    }
}
