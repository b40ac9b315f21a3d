//! Deallocates the ranges that were released while this node was down or unreachable.

use std::convert::Infallible;
use std::time::Duration;

use clast_metadata::{ExpectedSlot, ExpectedSlotState, MetadataClient};

use crate::StorageNode;
use crate::protocol::Deallocate;

const PASS_INTERVAL: Duration = Duration::from_hours(24);

/// Makes a pass over the node's slots now, and again after each [`PASS_INTERVAL`].
pub(crate) async fn deallocate_periodically(
    node: &StorageNode,
    metadata: &MetadataClient,
) -> Infallible {
    loop {
        match metadata.get_own_slots().await {
            Ok(assignment) => {
                for request in assignment.slots.into_iter().filter_map(build_request) {
                    if let Err(error) = node.deallocate_ranges(request).await {
                        tracing::debug!(%error, "cannot deallocate released ranges");
                    }
                }
            }
            Err(error) => tracing::debug!(%error, "cannot list released ranges"),
        }
        tokio::time::sleep(PASS_INTERVAL).await;
    }
}

fn build_request(slot: ExpectedSlot) -> Option<Deallocate> {
    let &(write_epoch, _) = slot.write_epochs.last()?;
    (slot.state == ExpectedSlotState::Active && !slot.released.is_empty()).then_some(Deallocate {
        slot_file: slot.file,
        write_epoch,
        ranges: slot.released,
    })
}
