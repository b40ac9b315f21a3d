//! This gateway's repair metrics. The cluster-wide byte counters are in the cluster view.

use std::sync::atomic::AtomicU64;
use std::time::Instant;

use clast_planner::VolumeId;
use clast_runtime::metrics::AddMetric;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

type PhaseLabels = [(&'static str, &'static str); 1];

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
    phases: Family<PhaseLabels, Counter>,
    phase_seconds: Family<PhaseLabels, Counter<f64, AtomicU64>>,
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
            phases: registry.add_metric("phases", "Finished phases of repairs and moves"),
            phase_seconds: registry.add_metric("phase_seconds", "Time in those phases"),
        }
    }

    /// Awaits `work`, and records its duration as that of `phase`.
    pub async fn measure_phase<T>(
        &self,
        volume: VolumeId,
        phase: &'static str,
        work: impl Future<Output = T>,
    ) -> T {
        let start_time = Instant::now();
        let output = work.await;
        let (labels, seconds) = ([("phase", phase)], start_time.elapsed().as_secs_f64());
        self.phases.get_or_create(&labels).inc();
        self.phase_seconds.get_or_create(&labels).inc_by(seconds);
        tracing::debug!(%volume, phase, seconds, "repair phase ended");
        output
    }
}
