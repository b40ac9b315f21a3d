//! Deletes superseded slot files and those of abandoned transfers.
//!
//! Generations are issued only by committed commands and are never reused. If a linearizable read
//! shows that a generation has been issued and is neither a slot nor a transfer, it can never
//! become current, and deleting its file is safe however late the request arrives.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use clast_metadata::{ClusterView, MetadataError};
use clast_node::protocol::{DeleteSlot, ListSlots, SlotError};
use clast_planner::{Node, NodeId, SlotFileId, Volume};
use clast_rpc::{CallError, Payload};
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout_at};

use super::is_assigned;
use crate::context::{Context, get_peer};

/// Batches deletions, and lets reads that were planned on the old generation finish.
const COLLECTION_DELAY: Duration = Duration::from_secs(2);
/// The period of the pass over all nodes. It finds the files that no observed change points to,
/// such as one that a stale coordinator created late.
const FULL_SCAN_INTERVAL: Duration = Duration::from_secs(600);
/// The time until that pass if a file has been created and superseded between two views.
const EARLY_SCAN_DELAY: Duration = Duration::from_secs(20);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_CONCURRENT_NODE_COUNT: usize = 8;

#[derive(Debug, thiserror::Error)]
enum CollectError {
    #[error(transparent)]
    Node(#[from] CallError<SlotError>),
    #[error(transparent)]
    Metadata(#[from] MetadataError),
}

pub(super) async fn run_collector(context: Arc<Context>) {
    let mut views = context.cluster.subscribe();
    let mut previous = context.cluster.get_view();
    let mut pending_nodes = BTreeSet::new();
    let mut full_scan_time = Instant::now();
    loop {
        let view = Arc::clone(&views.borrow_and_update());
        pending_nodes.extend(find_superseded_holders(&view, &previous));
        // A node that returns from retirement still has the files of its former slots.
        let nodes = view.topology().nodes().map(|node| node.id);
        pending_nodes.extend(nodes.filter(|&node| previous.topology().get_node(node).is_none()));
        if Instant::now() >= full_scan_time || !view.live_gateways().eq(previous.live_gateways()) {
            pending_nodes.extend(view.topology().nodes().map(|node| node.id));
            full_scan_time = Instant::now() + FULL_SCAN_INTERVAL;
        }
        if has_unobserved_files(&view, &previous) {
            full_scan_time = full_scan_time.min(Instant::now() + EARLY_SCAN_DELAY);
        }
        previous = Arc::clone(&view);

        pending_nodes.retain(|&node| {
            view.topology().get_node(node).is_some() && is_assigned(&context, &view, node.0.into())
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
            .map(|node| async { (collect_node(&context, &node).await, node) })
            .buffer_unordered(MAX_CONCURRENT_NODE_COUNT);
        while let Some((result, node)) = results.next().await {
            if let Err(error) = result {
                tracing::debug!(node = node.name, %error, "slot file collection will be retried");
            } else {
                pending_nodes.remove(&node.id);
            }
        }
    }
}

async fn collect_node(context: &Context, node: &Node) -> Result<(), CollectError> {
    let peer = get_peer(node);
    let (mut summaries, _) = context
        .rpc
        .call(&peer, &ListSlots, Payload::empty(), REQUEST_TIMEOUT)
        .await?;
    let cached_view = context.cluster.get_view();
    summaries.retain(|summary| is_superseded(&cached_view, summary.slot_file));
    if summaries.is_empty() {
        return Ok(());
    }
    let view = context.cluster.refresh().await?;
    summaries.retain(|summary| is_superseded(&view, summary.slot_file));
    for summary in summaries {
        let slot_file = summary.slot_file;
        context
            .rpc
            .call(
                &peer,
                &DeleteSlot { slot_file },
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
    Ok(())
}

/// A file of an unknown volume or an unissued generation is kept: it means that the metadata was
/// recovered from an old replica, and the file may be the evidence of what that replica missed.
fn is_superseded(view: &ClusterView, file: SlotFileId) -> bool {
    file.generation < view.next_generation()
        && view
            .get_volume(file.volume)
            .is_some_and(|volume| !has_file(volume, file))
}

fn has_file(volume: &Volume, file: SlotFileId) -> bool {
    iter_files(volume).any(|(current, _)| current == file)
}

/// Returns the files of the volume's slots and transfers, with their holders.
fn iter_files(volume: &Volume) -> impl Iterator<Item = (SlotFileId, NodeId)> {
    let slots = volume
        .iter_slots()
        .map(|(index, slot)| (volume.get_slot_file(index), slot.node));
    let transfers = volume
        .transfers
        .iter()
        .map(|transfer| (volume.get_transfer_file(transfer), transfer.node));
    slots.chain(transfers)
}

/// Returns whether a generation that was issued after `previous` is no longer current in `view`.
/// Neither view names the holder of its file.
fn has_unobserved_files(view: &ClusterView, previous: &ClusterView) -> bool {
    let first_generation = previous.next_generation();
    let observed_count = (view.diff_volumes(previous).into_iter())
        .filter_map(|id| view.get_volume(id))
        .flat_map(|volume| iter_files(volume))
        .filter(|(file, _)| file.generation >= first_generation)
        .count();
    first_generation.0 + (observed_count as u64) < view.next_generation().0
}

/// Returns the holders of the files that are current in `previous` but not in `view`.
fn find_superseded_holders(view: &ClusterView, previous: &ClusterView) -> Vec<NodeId> {
    view.diff_volumes(previous)
        .into_iter()
        .filter_map(|id| previous.get_volume(id))
        .flat_map(|volume| iter_files(volume))
        .filter_map(|(file, node)| is_superseded(view, file).then_some(node))
        .collect()
}
