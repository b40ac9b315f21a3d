//! Bounds the age of the access rules that a gateway applies.
//!
//! Requests are authorized from the local view, so they cost no metadata call and continue through
//! a metadata outage. A gateway cannot distinguish an outage from a partition behind which a key
//! was revoked, so it stops trusting the view `access_cache_ttl` after its last linearizable read.

use std::sync::Arc;
use std::time::{Duration, Instant};

use clast_metadata::MetadataError;
use parking_lot::RwLock;

use crate::context::Context;

const CONFIRMATION_INTERVAL: Duration = Duration::from_secs(2);

/// The start time of the last linearizable read of the access rules.
#[derive(Default)]
pub(crate) struct AccessClock(RwLock<Option<Instant>>);

impl Context {
    /// Succeeds if the local view has every change that is older than `access_cache_ttl`.
    pub(crate) async fn require_recent_view(&self) -> Result<(), MetadataError> {
        let confirmed_at = *self.access_clock.0.read();
        if confirmed_at.is_some_and(|time| time.elapsed() < self.config.access_cache_ttl) {
            return Ok(());
        }
        self.confirm_view().await
    }

    pub(crate) async fn confirm_view(&self) -> Result<(), MetadataError> {
        let started_at = Some(Instant::now());
        self.cluster.refresh().await?;
        let mut confirmed_at = self.access_clock.0.write();
        *confirmed_at = started_at.max(*confirmed_at);
        Ok(())
    }
}

pub(super) async fn confirm_access_rules(context: Arc<Context>) {
    loop {
        tokio::time::sleep(CONFIRMATION_INTERVAL).await;
        if let Err(error) = context.confirm_view().await {
            tracing::debug!(%error, "cannot confirm the access rules");
        }
    }
}
