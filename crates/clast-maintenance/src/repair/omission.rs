//! The ranges that transfers leave out because their helpers lack rank.
//!
//! At the commit they become the new slot's damaged ranges, and the old file is retained for them.

use std::collections::BTreeMap;

use clast_metadata::{MetadataError, Rejection};
use clast_planner::{Generation, RangeSet, SlotState, Volume, VolumeId};
use clast_protocol::Deallocate;
use clast_rpc::Payload;
use clast_runtime::cluster::{ClusterHandle, get_peer};

use super::stalls::HOP_TIMEOUT;

/// The omitted ranges of each staged generation that has any.
pub(super) type Omissions = BTreeMap<Generation, RangeSet>;

/// Removes the unaudited records that failed chains may have left in the omitted ranges of the staged
/// `generations` of volume `id`.
///
/// The ranges come from the volume table, because no coordinator fills those. Any other may have been
/// filled and committed by one that took over, before this request arrives.
///
/// A node's failure is tolerated, because neither scrub nor repair reads an omitted range.
pub(super) async fn deallocate_omitted_ranges(
    cluster: &ClusterHandle,
    id: VolumeId,
    generations: &[Generation],
) -> Result<(), MetadataError> {
    let view = cluster.refresh_view().await?;
    let volume = view.get_volume(id).ok_or(Rejection::NoSuchVolume(id))?;
    for transfer in &volume.transfers {
        if generations.contains(&transfer.generation)
            && let Some(node) = view.topology().get_node(transfer.node)
        {
            let request = Deallocate {
                history: cluster.get_history(),
                slot_file: volume.get_transfer_file(transfer),
                write_epoch: volume.current_write_epoch(),
                ranges: transfer.omitted.clone(),
            };
            let peer = get_peer(node);
            let call = (cluster.rpc).call(&peer, &request, Payload::empty(), HOP_TIMEOUT);
            if let Err(error) = call.await {
                tracing::warn!(node = node.name, %error, "cannot deallocate omitted ranges");
            }
        }
    }
    Ok(())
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
