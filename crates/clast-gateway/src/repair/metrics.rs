//! This gateway's repair metrics. The cluster-wide byte counters are in the cluster view.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

#[derive(Default)]
pub(super) struct RepairMetrics {
    pub queued_volumes: Gauge,
    pub running_volumes: Gauge,
    pub stuck_volumes: Gauge,
    pub moved_slots: Counter,
    pub throttled_milliseconds: Counter,
    pub commits: Counter,
    pub chain_failures: Counter,
    pub audit_failures: Counter,
}

impl RepairMetrics {
    pub fn new(registry: &mut Registry) -> Self {
        let metrics = Self::default();
        let registry = registry.sub_registry_with_prefix("repair");
        registry.register(
            "queued_volumes",
            "Volumes that wait for repair",
            metrics.queued_volumes.clone(),
        );
        registry.register(
            "running_volumes",
            "Volumes under repair",
            metrics.running_volumes.clone(),
        );
        registry.register(
            "stuck_volumes",
            "Volumes whose last repair or drain failed",
            metrics.stuck_volumes.clone(),
        );
        registry.register(
            "moved_slots",
            "Slots moved from a live holder by a drain or for balance",
            metrics.moved_slots.clone(),
        );
        registry.register(
            "throttled_milliseconds",
            "Time for which spans waited for a rate limit",
            metrics.throttled_milliseconds.clone(),
        );
        registry.register("commits", "Committed repairs", metrics.commits.clone());
        registry.register(
            "chain_failures",
            "Recode chains that failed",
            metrics.chain_failures.clone(),
        );
        registry.register(
            "audit_failures",
            "Recoded spans that failed their audit",
            metrics.audit_failures.clone(),
        );
        metrics
    }
}
