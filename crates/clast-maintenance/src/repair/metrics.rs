//! This gateway's repair metrics. The cluster-wide byte counters are in the cluster view.

use clast_runtime::metrics::AddMetric;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

#[derive(Default)]
pub(super) struct RepairMetrics {
    pub queued_volumes: Gauge,
    pub running_volumes: Gauge,
    pub stuck_volumes: Gauge,
    pub moved_slots: Counter,
    pub chain_bytes: Family<[(&'static str, usize); 1], Counter>,
    pub throttled_milliseconds: Counter,
    pub commits: Counter,
    pub chain_failures: Counter,
    pub audit_failures: Counter,
}

impl RepairMetrics {
    pub fn new(registry: &mut Registry) -> Self {
        let registry = registry.sub_registry_with_prefix("repair");
        Self {
            queued_volumes: registry.add_metric("queued_volumes", "Volumes that wait for repair"),
            running_volumes: registry.add_metric("running_volumes", "Volumes under repair"),
            stuck_volumes: registry
                .add_metric("stuck_volumes", "Volumes whose last repair or drain failed"),
            moved_slots: registry.add_metric(
                "moved_slots",
                "Slots moved from a live holder by a drain or for balance",
            ),
            chain_bytes: registry.add_metric(
                "chain_bytes",
                "Bytes that recode chains delivered, by the number of their helpers",
            ),
            throttled_milliseconds: registry.add_metric(
                "throttled_milliseconds",
                "Time for which spans waited for a rate limit",
            ),
            commits: registry.add_metric("commits", "Committed repairs"),
            chain_failures: registry.add_metric("chain_failures", "Recode chains that failed"),
            audit_failures: registry
                .add_metric("audit_failures", "Recoded spans that failed their audit"),
        }
    }
}
