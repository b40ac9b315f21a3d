//! Gateway leases, measured in committed renewals instead of time.
//!
//! A gateway expires another's lease when the log shows several renewals of its own and none of the
//! other's. A clock jump, a pause of the observer or a period without a quorum therefore expires
//! nothing: the observer's own renewals do not advance either.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use clast_metadata::{GatewayRecord, MetadataError, Rejection};
use clast_objects::Objects;
use clast_planner::{GatewayId, GatewaySession};
use clast_rpc::FormatVersion;
use clast_runtime::cluster::{ClusterHandle, wait_for_view};
use clast_runtime::worker::TaskGroup;

use crate::condition::ConditionObserver;

const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
/// The time in which a running gateway commits its next renewal and an observer learns of it.
const RENEWAL_TIMEOUT: Duration = RENEWAL_INTERVAL.saturating_mul(2);
/// The number of the observer's renewals after which an unchanged lease is expired.
const EXPIRY_RENEWAL_COUNT: u64 = 5;
const ROLLBACK_CAUSE: &str = "a rollback of the metadata";

/// Renews this gateway's lease, and expires those of others.
pub(crate) struct LeaseKeeper {
    pub cluster: Arc<ClusterHandle>,
    pub objects: Objects,
    pub cache_address: Option<SocketAddr>,
    pub tasks: TaskGroup,
    pub needs_restart: Arc<AtomicBool>,
}

impl LeaseKeeper {
    /// Renews this gateway's lease and expires those of unresponsive gateways.
    pub(crate) async fn maintain_leases(self) {
        let observer = ConditionObserver::default();
        tokio::select! {
            () = self.renew_periodically(&observer) => {}
            () = observer.repeat_failed_queries(&self.cluster) => {}
        }
    }

    async fn renew_periodically(&self, observer: &ConditionObserver) {
        let mut tracker = LeaseTracker::default();
        loop {
            tokio::time::sleep(RENEWAL_INTERVAL).await;
            // A restored group refuses this process's commands, and the next one needs an open `cluster`.
            if self.cluster.metadata.raft().has_superseded_history()
                && self.cluster.refresh_view().await.is_ok()
            {
                return self.request_restart("a recovery");
            }
            if self.cluster.watcher.has_rolled_back() {
                return self.request_restart(ROLLBACK_CAUSE);
            }
            let session = self.cluster.session;
            let condition = observer.observe_condition(
                &self.cluster.get_view(),
                session.gateway,
                &self.objects,
                (self.cache_address).filter(|_| {
                    self.cluster.rpc.get_active_format() >= FormatVersion::SHARED_CACHE
                }),
            );
            match self.cluster.metadata.renew_lease(session, condition).await {
                Ok(()) if is_removed(&self.cluster) => {
                    return self.request_restart("`clast cluster remove`");
                }
                Ok(()) => expire_overdue_leases(&self.cluster, &mut tracker).await,
                Err(MetadataError::Rejected(Rejection::SessionSuperseded)) => {
                    // Metadata from before this process registered rejects its session too.
                    match has_later_session(&self.cluster).await {
                        Ok(true) => {
                            tracing::error!(
                                "stopping: another process has registered with this bundle"
                            );
                            return self.tasks.cancel_tasks();
                        }
                        Ok(false) => return self.request_restart(ROLLBACK_CAUSE),
                        Err(error) => tracing::warn!(%error, "cannot read the gateway's session"),
                    }
                }
                Err(MetadataError::Rejected(Rejection::SessionEnded)) => {
                    return self.request_restart("a recovery");
                }
                Err(error) => tracing::warn!(%error, "cannot renew the lease"),
            }
        }
    }

    fn request_restart(&self, cause: &str) {
        tracing::warn!("restarting: {cause} has ended this gateway's session");
        self.needs_restart.store(true, Ordering::Release);
        self.tasks.cancel_tasks();
    }
}

/// Returns whether a process has registered with this gateway's name after this one.
async fn has_later_session(cluster: &ClusterHandle) -> Result<bool, MetadataError> {
    let view = cluster.refresh_view().await?;
    let record = view.get_gateway(cluster.session.gateway);
    Ok(record.is_some_and(|record| record.session.number > cluster.session.number))
}

fn is_removed(cluster: &ClusterHandle) -> bool {
    let view = cluster.get_view();
    view.get_gateway(cluster.session.gateway)
        .is_some_and(GatewayRecord::is_removed)
}

/// Tells the other gateways that this one accepts no more requests. Retries until that is committed.
pub(crate) async fn announce_stop(cluster: &ClusterHandle) {
    while let Err(error) = (cluster.metadata.announce_gateway_stop(cluster.session)).await {
        tracing::debug!(%error, "cannot announce the shutdown");
        tokio::time::sleep(RENEWAL_INTERVAL).await;
    }
}

/// Expires this gateway's own lease, and returns whether it is expired.
pub(crate) async fn release_lease(cluster: &ClusterHandle) -> Result<bool, MetadataError> {
    let view = cluster.refresh_view().await?;
    let record = view.get_gateway(cluster.session.gateway);
    let renewal_count = record.map_or(0, |record| record.renewal_count);
    cluster
        .metadata
        .expire_lease(cluster.session, renewal_count)
        .await
}

/// Returns the entry that follows a renewal of `record`, or `None` after `RENEWAL_TIMEOUT`.
/// This is how one gateway probes another, whose cache may be off or unreachable.
pub(crate) async fn wait_for_renewal(
    cluster: &ClusterHandle,
    record: &GatewayRecord,
) -> Option<GatewayRecord> {
    if !record.is_live {
        return None;
    }
    let renewal = wait_for_view(cluster, |view| {
        let current = view.get_gateway(record.session.gateway)?;
        let is_renewed = current.is_live
            && !current.is_removed()
            && current.session == record.session
            && current.renewal_count > record.renewal_count;
        is_renewed.then(|| current.clone())
    });
    tokio::time::timeout(RENEWAL_TIMEOUT, renewal).await.ok()
}

/// Returns whether the lease of `record` is renewed twice. One renewal may have been in flight when
/// its process ended.
pub(crate) async fn is_lease_maintained(cluster: &ClusterHandle, record: &GatewayRecord) -> bool {
    match wait_for_renewal(cluster, record).await {
        Some(renewed) => wait_for_renewal(cluster, &renewed).await.is_some(),
        None => false,
    }
}

async fn expire_overdue_leases(cluster: &ClusterHandle, tracker: &mut LeaseTracker) {
    let view = cluster.get_view();
    let Some(observer) = view.get_gateway(cluster.session.gateway) else {
        return;
    };
    let overdue: Vec<_> = view
        .gateways()
        .filter(|record| record.is_live && tracker.is_overdue(record, observer.renewal_count))
        .collect();
    for record in overdue {
        match cluster
            .metadata
            .expire_lease(record.session, record.renewal_count)
            .await
        {
            Ok(true) => tracing::warn!(gateway = record.name, "expired the lease of a gateway"),
            Ok(false) => {}
            Err(error) => tracing::warn!(gateway = record.name, %error, "cannot expire a lease"),
        }
    }
}

#[derive(Default)]
struct LeaseTracker {
    last_changes: HashMap<GatewayId, LeaseChange>,
}

#[derive(Clone, Copy)]
struct LeaseChange {
    lease: (GatewaySession, u64),
    observer_renewal_count: u64,
}

impl LeaseTracker {
    /// Records the state of a lease and returns whether it has been unchanged for too long.
    fn is_overdue(&mut self, record: &GatewayRecord, observer_renewal_count: u64) -> bool {
        let current = LeaseChange {
            lease: (record.session, record.renewal_count),
            observer_renewal_count,
        };
        let last_change = self
            .last_changes
            .entry(record.session.gateway)
            .or_insert(current);
        if last_change.lease != current.lease {
            *last_change = current;
        }
        observer_renewal_count >= last_change.observer_renewal_count + EXPIRY_RENEWAL_COUNT
    }
}

#[cfg(test)]
mod tests {
    use clast_planner::SiteId;

    use super::*;

    fn create_record(session_number: u64, renewal_count: u64) -> GatewayRecord {
        GatewayRecord {
            session: GatewaySession {
                gateway: GatewayId(1),
                number: session_number,
            },
            name: "gateway-1".to_owned(),
            site: SiteId(0),
            renewal_count,
            is_live: true,
            is_stopping: false,
            condition: None,
        }
    }

    #[test]
    fn unchanged_lease_is_overdue_after_the_observer_has_renewed() {
        let mut tracker = LeaseTracker::default();
        let record = create_record(1, 3);
        assert!(!tracker.is_overdue(&record, 100));
        assert!(!tracker.is_overdue(&record, 99 + EXPIRY_RENEWAL_COUNT));
        assert!(tracker.is_overdue(&record, 100 + EXPIRY_RENEWAL_COUNT));
    }

    #[test]
    fn renewal_or_new_session_restarts_the_count() {
        let mut tracker = LeaseTracker::default();
        assert!(!tracker.is_overdue(&create_record(1, 3), 0));
        assert!(!tracker.is_overdue(&create_record(1, 4), EXPIRY_RENEWAL_COUNT));
        assert!(!tracker.is_overdue(&create_record(2, 4), 2 * EXPIRY_RENEWAL_COUNT));
    }
}
