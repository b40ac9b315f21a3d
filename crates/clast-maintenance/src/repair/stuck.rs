//! Publishes the volumes whose last repair failed, for `clast status` on any gateway.
//!
//! One cause, such as a site without a spare node, can stop thousands of volumes, and each is
//! retried every minute. The log therefore gets one line when the list gains a volume and one when
//! it becomes empty, and none for a retry.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use clast_metadata::{MetadataError, StuckVolumes};
use clast_planner::VolumeId;
use clast_runtime::cluster::ClusterHandle;
use parking_lot::Mutex;

const PUBLICATION_INTERVAL: Duration = Duration::from_secs(2);
const MAX_PUBLISHED_VOLUME_COUNT: usize = 100;

/// The last error of each stuck volume of this gateway.
pub(super) type StuckReasons = Arc<Mutex<BTreeMap<VolumeId, String>>>;

pub(super) async fn run_publisher(cluster: Arc<ClusterHandle>, reasons: StuckReasons) {
    loop {
        tokio::time::sleep(PUBLICATION_INTERVAL).await;
        if let Err(error) = publish_changes(&cluster, &reasons).await {
            tracing::debug!(%error, "cannot publish the stuck volumes");
        }
    }
}

async fn publish_changes(
    cluster: &ClusterHandle,
    reasons: &StuckReasons,
) -> Result<(), MetadataError> {
    let gateway = cluster.session.gateway;
    let published = cluster.get_view().get_stuck_volumes(gateway).cloned();
    let published = published.unwrap_or_default();
    let mut current = summarize_reasons(&reasons.lock(), published.revision);
    if current == published {
        return Ok(());
    }
    current.revision += 1;
    cluster
        .metadata
        .report_stuck_volumes(gateway, current.clone())
        .await?;
    let mut entries = current.reasons.iter();
    if let Some((volume, reason)) = entries.find(|(id, _)| !published.reasons.contains_key(id)) {
        let stuck_volume_count = current.count;
        tracing::warn!(stuck_volume_count, %volume, reason, "repair is stuck and will be retried");
    } else if current.count == 0 {
        tracing::info!("no repair of this gateway is stuck any longer");
    }
    cluster.refresh_view().await.map(drop)
}

fn summarize_reasons(reasons: &BTreeMap<VolumeId, String>, revision: u64) -> StuckVolumes {
    let entries = reasons.iter().take(MAX_PUBLISHED_VOLUME_COUNT);
    StuckVolumes {
        count: reasons.len(),
        reasons: entries.map(|(&id, reason)| (id, reason.clone())).collect(),
        revision,
    }
}
