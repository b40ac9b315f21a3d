//! Intervals and shares of work that several workers derive from the cluster view.

use std::time::Duration;

use clast_metadata::ClusterView;
use clast_runtime::cluster::ClusterHandle;

pub(crate) const MIN_SWEEP_PAUSE: Duration = Duration::from_secs(2);

/// The pause between sweeps grows with the volume table, so their share of the CPU does not.
const PAUSE_PER_VOLUME: Duration = Duration::from_millis(2);

/// Returns the pause between two passes over the volume table of `view`.
pub(crate) fn get_sweep_pause(view: &ClusterView) -> Duration {
    MIN_SWEEP_PAUSE + PAUSE_PER_VOLUME * view.volume_count() as u32
}

/// Divides the disks of the nodes that are up among the live gateways.
pub(crate) fn count_disks_per_gateway(view: &ClusterView) -> usize {
    let nodes = view.topology().nodes().filter(|node| node.is_up());
    let disk_count: usize = nodes.map(|node| node.disks.entries.len().max(1)).sum();
    disk_count.div_ceil(view.live_gateways().count().max(1))
}

/// Returns the duration of one scrub pass: the cluster's setting, or else `default_interval`.
pub(crate) fn get_scrub_interval(cluster: &ClusterHandle, default_interval: Duration) -> Duration {
    let interval = cluster.get_view().settings().scrub_interval;
    interval.unwrap_or(default_interval)
}
