//! Gateway leases, measured in committed renewals instead of time.
//!
//! A gateway expires another's lease when the log shows several renewals of its own and none of the
//! other's. A clock jump, a pause of the observer or a period without a quorum therefore expires
//! nothing: the observer's own renewals do not advance either.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use clast_metadata::{GatewayRecord, MetadataError, Rejection};
use clast_planner::{GatewayId, GatewaySession};

use crate::context::{Context, wait_for_view};

const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
/// The time in which a running gateway commits its next renewal and an observer learns of it.
const RENEWAL_TIMEOUT: Duration = RENEWAL_INTERVAL.saturating_mul(2);
/// The number of the observer's renewals after which an unchanged lease is expired.
const EXPIRY_RENEWAL_COUNT: u64 = 5;

/// Renews this gateway's lease and expires those of unresponsive gateways.
pub(super) async fn maintain_leases(context: Arc<Context>) {
    let mut tracker = LeaseTracker::default();
    loop {
        tokio::time::sleep(RENEWAL_INTERVAL).await;
        // A restored group refuses this process's commands, and the next one needs an open `cluster`.
        if context.metadata.raft().has_superseded_history()
            && context.cluster.refresh().await.is_ok()
        {
            return request_restart(&context, "a recovery");
        }
        if context.cluster.has_rolled_back() {
            return request_restart(&context, "a rollback of the metadata");
        }
        match context.metadata.renew_lease(context.session).await {
            Ok(()) if is_removed(&context) => {
                return request_restart(&context, "`clast cluster remove`");
            }
            Ok(()) => expire_overdue_leases(&context, &mut tracker).await,
            Err(MetadataError::Rejected(Rejection::SessionSuperseded)) => {
                tracing::error!("stopping: another process has registered with this bundle");
                context.shutdown.cancel();
                return;
            }
            Err(MetadataError::Rejected(Rejection::SessionEnded)) => {
                return request_restart(&context, "a recovery");
            }
            Err(error) => tracing::warn!(%error, "cannot renew the lease"),
        }
    }
}

fn is_removed(context: &Context) -> bool {
    let view = context.cluster.get_view();
    view.get_gateway(context.session.gateway)
        .is_some_and(GatewayRecord::is_removed)
}

fn request_restart(context: &Context, cause: &str) {
    tracing::warn!("restarting: {cause} has ended this gateway's session");
    context.needs_restart.store(true, Ordering::Release);
    context.shutdown.cancel();
}

/// Expires this gateway's own lease, and returns whether it is expired.
pub(crate) async fn release_lease(context: &Context) -> Result<bool, MetadataError> {
    let view = context.cluster.refresh().await?;
    let record = view.get_gateway(context.session.gateway);
    let renewal_count = record.map_or(0, |record| record.renewal_count);
    context
        .metadata
        .expire_lease(context.session, renewal_count)
        .await
}

/// Returns the entry that follows a renewal of `record`, or `None` after `RENEWAL_TIMEOUT`.
/// Gateways have no RPC listener, so this is how one probes another.
pub(crate) async fn wait_for_renewal(
    context: &Context,
    record: &GatewayRecord,
) -> Option<GatewayRecord> {
    if !record.is_live {
        return None;
    }
    let renewal = wait_for_view(context, |view| {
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
pub(crate) async fn is_lease_maintained(context: &Context, record: &GatewayRecord) -> bool {
    match wait_for_renewal(context, record).await {
        Some(renewed) => wait_for_renewal(context, &renewed).await.is_some(),
        None => false,
    }
}

async fn expire_overdue_leases(context: &Context, tracker: &mut LeaseTracker) {
    let view = context.cluster.get_view();
    let Some(observer) = view.get_gateway(context.session.gateway) else {
        return;
    };
    let overdue: Vec<_> = view
        .gateways()
        .filter(|record| record.is_live && tracker.is_overdue(record, observer.renewal_count))
        .collect();
    for record in overdue {
        match context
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
