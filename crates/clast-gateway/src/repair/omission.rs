//! The ranges that transfers leave out because their helpers lack rank.
//!
//! At the commit they become the new slot's damaged ranges, and the old file is retained for them.

use std::collections::BTreeMap;

use clast_node::protocol::Deallocate;
use clast_planner::{Generation, RangeSet, SlotState, Transfer, Volume};
use clast_rpc::Payload;

use super::span::HOP_TIMEOUT;
use crate::context::{Context, get_peer};

/// The omitted ranges of each staged generation that has any.
pub(super) type Omissions = BTreeMap<Generation, RangeSet>;

/// Removes the unaudited records that failed chains may have left in the omitted `ranges`.
///
/// A failure is tolerated, because neither scrub nor repair reads an omitted range.
pub(super) async fn deallocate_omitted_ranges(
    context: &Context,
    volume: &Volume,
    transfer: &Transfer,
    ranges: RangeSet,
) {
    let view = context.cluster.get_view();
    let Some(node) = view.topology().get_node(transfer.node) else {
        return;
    };
    let request = Deallocate {
        history: context.get_history(),
        slot_file: volume.get_transfer_file(transfer),
        write_epoch: volume.current_write_epoch(),
        ranges,
    };
    let peer = get_peer(node);
    if let Err(error) = context
        .rpc
        .call(&peer, &request, Payload::empty(), HOP_TIMEOUT)
        .await
    {
        tracing::warn!(node = node.name, %error, "cannot deallocate omitted ranges");
    }
}

/// Returns whether every transfer of `volume` only rewrote a slot on its holder with the same damage.
pub(super) fn has_restored_nothing(volume: &Volume, omitted: &Omissions) -> bool {
    volume.transfers.iter().all(|transfer| {
        let slot = &volume.slots[transfer.slot.as_usize()];
        let ranges = omitted.get(&transfer.generation);
        (slot.node, slot.state) == (transfer.node, SlotState::Active)
            && ranges.is_some_and(|ranges| slot.damaged.difference(ranges).is_empty())
    })
}
