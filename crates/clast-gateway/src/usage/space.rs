//! Used space, its growth, and the time until the nodes are full.
//!
//! Growth comes from the lengths of volumes, because a node's free space is committed only in steps
//! of 5%, and also changes when nodes join or leave.

use std::time::Duration;

use clast_metadata::{
    ClusterView, ClusterWatcher, Day, MetadataClient, MetadataError, SpaceSample,
};
use clast_planner::capacity::compute_reserve_bytes;
use clast_planner::{Membership, Timestamp};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

const DAY: Duration = Duration::from_hours(24);

/// The space of the cluster. All sizes include redundancy.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SpaceReport {
    /// The size of the file systems of all member nodes.
    pub capacity_bytes: u64,
    /// The part of `capacity_bytes` that is not free.
    pub used_bytes: u64,
    /// The committed and unreleased bytes of all slot files.
    pub stored_bytes: u64,
    /// The free space of the active nodes outside quarantine, without their reserves.
    pub available_bytes: u64,
    /// The mean change of `stored_bytes` over up to 30 days, or `None` before the first sample.
    pub growth_bytes_per_day: Option<i64>,
    /// The days that `available_bytes` last at that growth, if it is positive.
    pub days_until_full: Option<u64>,
}

pub(crate) struct SpaceTracker {
    metadata: MetadataClient,
    cluster: ClusterWatcher,
    /// The day of this gateway's last sample, and the sample that growth is measured from.
    baseline: Mutex<Option<(Day, SpaceSample)>>,
}

impl SpaceTracker {
    pub(super) fn new(metadata: MetadataClient, cluster: ClusterWatcher) -> Self {
        Self {
            metadata,
            cluster,
            baseline: Mutex::default(),
        }
    }

    pub(super) async fn record_daily_sample(&self) -> Result<(), MetadataError> {
        let today = Day::from(Timestamp::now());
        if self.baseline.lock().is_none_or(|(day, _)| day != today) {
            let sample = take_sample(&*self.cluster.refresh().await?);
            let baseline = self.metadata.record_space(sample).await?;
            *self.baseline.lock() = Some((today, baseline));
        }
        Ok(())
    }

    /// Visits every node and volume of the local view.
    pub(crate) fn describe_space(&self) -> SpaceReport {
        let view = self.cluster.get_view();
        let sample = take_sample(&view);
        let baseline = *self.baseline.lock();
        let mut report = SpaceReport {
            stored_bytes: sample.stored_bytes,
            growth_bytes_per_day: baseline.map(|(_, baseline)| compute_growth(baseline, sample)),
            ..SpaceReport::default()
        };
        let nodes = view.topology().nodes();
        for node in nodes.filter(|node| node.membership != Membership::Removed) {
            // Nodes are untrusted, so their sizes may overflow a sum.
            let add_bytes = |sum: &mut u64, bytes| *sum = sum.saturating_add(bytes);
            let (capacity, free) = (node.capacity_bytes, node.free_bytes);
            add_bytes(&mut report.capacity_bytes, capacity);
            add_bytes(&mut report.used_bytes, capacity.saturating_sub(free));
            if node.membership == Membership::Active && !node.quarantined {
                let available = free.saturating_sub(compute_reserve_bytes(capacity));
                add_bytes(&mut report.available_bytes, available);
            }
        }
        report.days_until_full = (report.growth_bytes_per_day)
            .and_then(|growth| report.available_bytes.checked_div(growth.try_into().ok()?));
        report
    }
}

fn take_sample(view: &ClusterView) -> SpaceSample {
    SpaceSample {
        time: Timestamp::now(),
        stored_bytes: (view.volumes())
            .map(|volume| volume.get_stored_length() * volume.slots.len() as u64)
            .sum(),
    }
}

/// Returns bytes per day. A shorter period counts as a day, so that one upload is not extrapolated.
fn compute_growth(baseline: SpaceSample, current: SpaceSample) -> i64 {
    let period = current.time.saturating_duration_since(baseline.time);
    let change = current.stored_bytes as f64 - baseline.stored_bytes as f64;
    (change / period.max(DAY).div_duration_f64(DAY)) as i64
}
