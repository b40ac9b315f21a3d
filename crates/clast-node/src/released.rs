//! Deallocates the ranges that were released while this node was down or unreachable.

use std::convert::Infallible;
use std::time::Duration;

use clast_metadata::{ExpectedSlot, ExpectedSlotState, MetadataClient, MetadataError, Rejection};
use clast_planner::Generation;
use clast_protocol::Deallocate;
use clast_raft::BootstrapId;

use crate::StorageNode;

const PASS_INTERVAL: Duration = Duration::from_hours(24);
const RETRY_DELAY: Duration = Duration::from_secs(60);

/// Makes a pass over the node's slots now, and again after each [`PASS_INTERVAL`].
pub(crate) async fn deallocate_periodically(
    node: &StorageNode,
    metadata: &MetadataClient,
) -> Infallible {
    loop {
        let delay = match deallocate_released_ranges(node, metadata).await {
            Ok(()) => PASS_INTERVAL,
            Err(error) => {
                tracing::debug!(%error, "cannot list released ranges");
                RETRY_DELAY
            }
        };
        tokio::time::sleep(delay).await;
    }
}

async fn deallocate_released_ranges(
    node: &StorageNode,
    metadata: &MetadataClient,
) -> Result<(), MetadataError> {
    // Read first, so that a recovery during the pass fences the rest of it.
    let history = metadata.raft().get_history();
    let assignment = metadata.get_own_slots().await?;
    if assignment.next_generation == Generation(0) {
        return Err(Rejection::Recovering.into());
    }
    let slots = assignment.slots.into_iter();
    for request in slots.filter_map(|slot| build_request(slot, history)) {
        if let Err(error) = node.deallocate_ranges(request).await {
            tracing::debug!(%error, "cannot deallocate released ranges");
        }
    }
    Ok(())
}

fn build_request(slot: ExpectedSlot, history: Option<BootstrapId>) -> Option<Deallocate> {
    let &(write_epoch, _) = slot.write_epochs.last()?;
    (slot.state == ExpectedSlotState::Active && !slot.released.is_empty()).then_some(Deallocate {
        slot_file: slot.file,
        write_epoch,
        ranges: slot.released,
        history,
    })
}
