//! Deletes superseded slot files and those of abandoned transfers.
//!
//! Generations are issued only by committed commands and are never reused. If a linearizable read
//! shows that a generation has been issued and is not a slot, a transfer or a retained file, it
//! can never become current, and deleting its file is safe however late the request arrives.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use clast_planner::{Node, NodeId, VolumeId};
use clast_protocol::{DeleteSlot, ListSlots};
use clast_rpc::Payload;
use clast_runtime::cluster::{ClusterHandle, get_peer};
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout_at};

use super::is_assigned;
use super::reinstated::verify_reinstated_file;
use super::salvage::{CollectError, salvage_file};
use crate::integrity::FindingCounters;

/// Batches deletions, and lets reads that were planned on the old generation finish.
const COLLECTION_DELAY: Duration = Duration::from_secs(2);
/// The period of the pass over all nodes. It finds the files that no observed change points to,
/// such as one that a stale coordinator created late.
const FULL_SCAN_INTERVAL: Duration = Duration::from_secs(600);
/// The time until that pass if a file has been created and superseded between two views.
const EARLY_SCAN_DELAY: Duration = Duration::from_secs(20);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_CONCURRENT_NODE_COUNT: usize = 8;

pub(super) async fn run_collector(cluster: Arc<ClusterHandle>, finding_counters: FindingCounters) {
    let mut views = cluster.watcher.subscribe();
    let mut previous = cluster.get_view();
    let mut pending_nodes = BTreeSet::new();
    let mut salvaged_nodes = BTreeMap::<VolumeId, BTreeSet<NodeId>>::new();
    let mut full_scan_time = Instant::now();
    loop {
        let view = Arc::clone(&views.borrow_and_update());
        let superseded = view.find_superseded_files(&previous);
        pending_nodes.extend(superseded.nodes);
        for id in view.diff_volumes(&previous) {
            // The change may have made its salvaged files unnecessary.
            pending_nodes.extend(salvaged_nodes.remove(&id).unwrap_or_default());
        }
        // A node that returns from retirement still has the files of its former slots.
        let nodes = view.topology().nodes().map(|node| node.id);
        pending_nodes.extend(nodes.filter(|&node| previous.topology().get_node(node).is_none()));
        if Instant::now() >= full_scan_time
            || !view
                .iter_working_gateways()
                .eq(previous.iter_working_gateways())
        {
            pending_nodes.extend(view.topology().nodes().map(|node| node.id));
            full_scan_time = Instant::now() + FULL_SCAN_INTERVAL;
        }
        if superseded.has_unknown_nodes {
            full_scan_time = full_scan_time.min(Instant::now() + EARLY_SCAN_DELAY);
        }
        previous = Arc::clone(&view);

        pending_nodes.retain(|&node| {
            view.topology().get_node(node).is_some() && is_assigned(&cluster, &view, node.0.into())
        });
        let nodes = pending_nodes
            .iter()
            .filter_map(|&node| view.topology().get_node(node));
        let nodes: Vec<_> = nodes.filter(|node| node.is_up()).cloned().collect();
        sleep(COLLECTION_DELAY).await;
        if nodes.is_empty() {
            if let Ok(Err(_)) = timeout_at(full_scan_time, views.changed()).await {
                return;
            }
            continue;
        }
        let mut results = stream::iter(nodes)
            .map(|node| async { (collect_node(&cluster, &finding_counters, &node).await, node) })
            .buffer_unordered(MAX_CONCURRENT_NODE_COUNT);
        while let Some((result, node)) = results.next().await {
            match result {
                Ok(volumes) => {
                    pending_nodes.remove(&node.id);
                    for id in volumes {
                        salvaged_nodes.entry(id).or_default().insert(node.id);
                    }
                }
                Err(error) => {
                    tracing::debug!(node = node.name, %error, "slot file collection will be retried")
                }
            }
        }
    }
}

/// Returns the volumes of the files that `node` keeps because they are salvaged.
async fn collect_node(
    cluster: &ClusterHandle,
    finding_counters: &FindingCounters,
    node: &Node,
) -> Result<Vec<VolumeId>, CollectError> {
    let peer = get_peer(node);
    let (mut summaries, _) = cluster
        .rpc
        .call(&peer, &ListSlots, Payload::empty(), REQUEST_TIMEOUT)
        .await?;
    let cached_view = cluster.get_view();
    summaries.retain(|summary| cached_view.is_superseded(summary.slot_file));
    if summaries.is_empty() {
        return Ok(Vec::new());
    }
    let view = cluster.refresh_view().await?;
    summaries.retain(|summary| view.is_superseded(summary.slot_file));
    let (mut salvaged_volumes, mut last_error) = (Vec::new(), None);
    for summary in summaries {
        // A file that cannot be examined is kept, and does not delay the others.
        let result = salvage_file(cluster, node, summary).await;
        if result.map_err(|error| last_error = Some(error)) != Ok(false) {
            salvaged_volumes.push(summary.slot_file.volume);
            continue;
        }
        // No transfer copies a tail, and the absent files of a finalized volume may complete it.
        let has_needed_tail = (view.get_volume(summary.slot_file.volume)).is_some_and(|volume| {
            volume.finalization.is_some() && summary.length > volume.committed_length
        });
        if has_needed_tail || !view.is_deletable(summary.slot_file) {
            continue;
        }
        let slot_file = summary.slot_file;
        let result = verify_reinstated_file(cluster, finding_counters, &view, slot_file).await;
        if let Err(error) = result {
            last_error = Some(error);
            continue;
        }
        // After a recovery, the table can also lack a staging volume that was never deleted (I10).
        if view.get_volume(slot_file.volume).is_none() {
            let used_ids = (cluster.metadata).find_used_staging_volumes(vec![slot_file.volume]);
            if !used_ids.await?.is_empty() {
                continue;
            }
        }
        cluster
            .rpc
            .call(
                &peer,
                &DeleteSlot {
                    slot_file,
                    history: cluster.get_history(),
                },
                Payload::empty(),
                REQUEST_TIMEOUT,
            )
            .await?;
        tracing::info!(
            node = node.name,
            ?slot_file,
            "deleted a superseded slot file"
        );
    }
    last_error.map_or(Ok(salvaged_volumes), Err)
}
